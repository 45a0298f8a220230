// The blocks that one worker has loaded, whether it runs them or not. They outlast a generation and its
// placement, as long as the dataset, the settings and the block map stay the same.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "training/graph_block.h"
#include "training/setup_log.h"

namespace halograph {

struct LoadedBlock {
  std::unique_ptr<GraphBlock> block;
  std::optional<SetupLog> log;
  uint64_t load = 0;  // as PartitionSize::load
  // Of its nodes, or of its pairs if the dataset has any.
  uint64_t row_count = 0;
  uint64_t training_count = 0;
};

// Not thread-safe, except for build_block_alone.
class BlockStore {
 public:
  // The limit is that of one block's log, by default get_max_setup_log_bytes.
  explicit BlockStore(std::optional<int64_t> max_log_bytes = {}) : max_log_bytes_(max_log_bytes) {}

  // A collective call, which precedes build_missing_blocks unless every partition's store is empty. A block
  // is missing if its partition has not loaded it. If one is, and the other blocks' logs cannot supply its
  // set-up, all stores are emptied.
  void agree_on_missing_blocks(Transport& transport, std::span<const PartitionId> block_partitions);

  // Those of `blocks` that are not loaded.
  std::vector<BlockId> list_missing_blocks(std::span<const BlockId> blocks) const;

  // A collective call. `missing_shards` has the shards of list_missing_blocks(get_partition_blocks(...)).
  // Every call has the same `spec`, `dataset`, `pool` and block map. `pool` must outlive the store.
  void build_missing_blocks(const ModelSpec& spec, const DatasetInfo& dataset, const PartitionMap& map,
                            std::vector<ShardData> missing_shards, Transport& transport, ThreadPool& pool);

  // Another thread may call it while the loaded blocks run. The arguments are as in
  // SetupLog::record_setup_alone. Requires has_logs() on every partition.
  LoadedBlock build_block_alone(BlockId block, ShardData shards, std::span<const ByteView> payloads,
                                const std::atomic<bool>& is_cancelled) const;

  void add_block(BlockId block, LoadedBlock loaded) { blocks_.emplace(block, std::move(loaded)); }
  void remove_block(BlockId block) { blocks_.erase(block); }
  // Removes blocks other than `needed_blocks`, until it has at most `max_block_count` with all of those.
  void remove_surplus_blocks(std::span<const BlockId> needed_blocks, size_t max_block_count);

  const std::map<BlockId, LoadedBlock>& get_blocks() const { return blocks_; }
  // Whether every block has its log, and if so their signature. Otherwise it is 0.
  bool has_logs() const;
  uint32_t get_log_signature() const { return has_logs() ? common_log_.compute_signature() : 0; }

  // The whole graph's measure_cut_edge_share, or 0 unless the job needs it.
  double get_cut_edge_share() const { return cut_edge_share_; }

  // As in RunReport, of the loaded `blocks`.
  float compute_training_density(std::span<const BlockId> blocks) const;

 private:
  struct Inputs {
    ModelSpec spec;
    DatasetInfo dataset;
    PartitionMap block_map;
    std::vector<GlobalNodeId> negative_candidates;
    ThreadPool& pool;
  };

  // Fills all of `loaded` but its log, and returns the cut edge share.
  double build_block(ShardData shards, BlockCollective& collective, LoadedBlock& loaded) const;

  std::optional<int64_t> max_log_bytes_;
  std::optional<const Inputs> inputs_;
  std::vector<bool> is_missing_;  // by block, or empty if all are
  SetupLog common_log_;
  double cut_edge_share_ = 0;
  std::map<BlockId, LoadedBlock> blocks_;
};

}  // namespace halograph
