// The blocks that one worker runs.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "collective/block_router.h"
#include "training/graph_block.h"

namespace halograph {

// The constructor and every method that is not const are collective calls of the job's partitions.
class BlockGroup {
 public:
  // `block_shards` is the result of read_partition_blocks. `spec` and `pool` must outlive the group.
  BlockGroup(const ModelSpec& spec, const DatasetInfo& dataset, const PartitionMap& map,
             std::vector<ShardData> block_shards, Transport& transport, ThreadPool& pool);

  size_t get_size() const { return blocks_.size(); }

  // The whole graph's measure_cut_edge_share, or 0 unless the job needs it.
  double get_cut_edge_share() const { return cut_edge_share_; }

  // For what all blocks have in common, such as has_caches().
  const GraphBlock& get_first_block() const { return *blocks_.front(); }

  // As in GraphBlock.
  void start_generation(Transport& transport, Generation generation,
                        const RowTrace::LineWriter& write_trace_line);
  void end_generation();

  // Calls body(block, index) for each block. Another block runs whenever one communicates, so `body` must not
  // use the Transport itself.
  void run_blocks(const std::function<void(GraphBlock& block, size_t index)>& body);

 private:
  std::vector<PartitionId> block_partitions_;
  double cut_edge_share_ = 0;
  std::optional<BlockRouter> router_;
  std::vector<std::unique_ptr<GraphBlock>> blocks_;
};

}  // namespace halograph
