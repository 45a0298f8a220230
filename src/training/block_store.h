// The blocks that one worker has loaded, whether it runs them or not. They outlast a generation and its
// placement, as long as the dataset, the settings and the block map stay the same.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "collective/all_to_all.h"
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
  double cut_edge_share = 0;  // of the whole graph, or 0 unless the job needs it
};
using LoadedBlocks = std::map<BlockId, LoadedBlock>;

// The exchange of the output of BlockStore::encode_logs between all partitions. It does not communicate.
AllToAll make_log_exchange(Transport& transport);

// Not thread-safe, except for encode_logs and build_blocks_alone.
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

  // Precedes the building of blocks, and ignores later calls. `pool` must outlive the store.
  void set_inputs(const ModelSpec& spec, const DatasetInfo& dataset, const PartitionMap& map,
                  ThreadPool& pool);

  // A collective call. `missing_shards` has the shards of list_missing_blocks(get_partition_blocks(...)).
  // Unless all blocks are missing, the logs travel in one round, and only partitions that build wait.
  void build_missing_blocks(std::span<const PartitionId> block_partitions,
                            std::vector<ShardData> missing_shards, Transport& transport);

  // What the logs of the loaded `senders`, or of all loaded blocks, have for the ascending `receivers`. With
  // `includes_calls`, also what a store without blocks lacks. The result is not empty. Requires has_logs().
  Bytes encode_logs(std::optional<std::span<const BlockId>> senders, std::span<const BlockId> receivers,
                    bool includes_calls = false) const;

  // Builds the ascending `blocks` without communication, also on another thread while the loaded blocks run.
  // `messages` are results of encode_logs for them. Throws kUnavailable unless those cover all other blocks.
  LoadedBlocks build_blocks_alone(std::span<const BlockId> blocks, std::vector<ShardData> shards,
                                  std::span<const Bytes> messages,
                                  const std::atomic<bool>& is_cancelled) const;

  void add_blocks(LoadedBlocks blocks);
  void remove_block(BlockId block);
  // Removes blocks other than `needed_blocks`, until it has at most `max_block_count` with all of those.
  void remove_surplus_blocks(std::span<const BlockId> needed_blocks, size_t max_block_count);

  uint32_t get_block_count() const { return inputs_.value().block_map.partition_count; }  // of the job
  const LoadedBlocks& get_blocks() const { return blocks_; }
  // Whether every block has its log, and if so their signature. Otherwise it is 0.
  bool has_logs() const;
  uint32_t get_log_signature() const;

  // The whole graph's measure_cut_edge_share, or 0 unless the job needs it.
  double get_cut_edge_share() const { return blocks_.begin()->second.cut_edge_share; }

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

  Bytes serialize_calls() const;
  // Fills all of `loaded` but its log.
  void build_block(ShardData shards, BlockCollective& collective, LoadedBlock& loaded) const;
  LoadedBlocks build_all_blocks(std::span<const PartitionId> block_partitions, std::vector<ShardData> shards,
                                Transport& transport) const;
  // Returns the messages for this partition's missing blocks.
  std::vector<Bytes> exchange_logs(std::span<const PartitionId> block_partitions, Transport& transport) const;
  // A collective call of `builders`, whose partition block_builders[i] builds missing_blocks[i].
  LoadedBlocks rebuild_blocks(Transport& builders, std::span<const BlockId> missing_blocks,
                              std::vector<PartitionId> block_builders, std::vector<ShardData> shards,
                              std::span<const Bytes> messages, const std::atomic<bool>& is_cancelled) const;

  std::optional<int64_t> max_log_bytes_;
  std::optional<const Inputs> inputs_;
  // The result of agree_on_missing_blocks: nothing if all are, and the partitions whose stores are empty.
  std::optional<std::vector<BlockId>> missing_blocks_;
  std::vector<bool> is_store_empty_;
  mutable std::mutex mutex_;  // held by changes of blocks_, and by other threads that read it
  LoadedBlocks blocks_;
};

}  // namespace halograph
