// The blocks that one worker runs.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "collective/block_router.h"
#include "training/block_store.h"

namespace halograph {

// Every method that is not const is a collective call of the job's partitions.
class BlockGroup {
 public:
  // `store` has the blocks of `partition`, and must outlive the group.
  BlockGroup(BlockStore& store, std::vector<PartitionId> block_partitions, PartitionId partition);
  BlockGroup(const BlockGroup&) = delete;
  BlockGroup& operator=(const BlockGroup&) = delete;
  ~BlockGroup() { end_generation(); }

  size_t get_size() const { return blocks_.size(); }
  // Ascending. The `index` of run_blocks counts them.
  const std::vector<BlockId>& get_block_ids() const { return block_ids_; }
  const std::vector<PartitionId>& get_block_partitions() const { return block_partitions_; }

  // For what all blocks have in common, such as has_caches().
  const GraphBlock& get_first_block() const { return *blocks_.front(); }

  GraphBlock& get_block(size_t index) { return *blocks_.at(index); }

  // As in GraphBlock.
  void start_generation(Transport& transport, Generation generation, RowTrace::LineWriter write_trace_line);
  void end_generation();

  // Continues the generation on another placement, without communication. The store has this partition's new
  // blocks, and Trainer::can_move_blocks holds.
  void move_blocks(std::vector<PartitionId> block_partitions);

  // As in BlockRouter, until the generation ends.
  void set_slow_partitions(std::span<const PartitionId> partitions) {
    router_->set_slow_partitions(partitions);
  }
  const std::vector<PartitionId>& get_slow_partitions() const { return router_->get_slow_partitions(); }

  // Calls body(block, index) for each block. Another block runs whenever one communicates, so `body` must not
  // use the Transport itself.
  void run_blocks(const std::function<void(GraphBlock& block, size_t index)>& body);

 private:
  void select_blocks();
  void connect_blocks(std::optional<RoutePlan> route_plan);

  BlockStore& store_;
  const PartitionId partition_;
  std::vector<PartitionId> block_partitions_;
  std::vector<BlockId> block_ids_;
  std::vector<GraphBlock*> blocks_;

  Transport* transport_ = nullptr;
  Generation generation_ = 0;
  RowTrace::LineWriter write_trace_line_;
  std::optional<BlockRouter> router_;
};

}  // namespace halograph
