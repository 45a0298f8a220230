#include "training/block_group.h"

namespace halograph {

BlockGroup::BlockGroup(BlockStore& store, std::vector<PartitionId> block_partitions, PartitionId partition)
    : store_(store), partition_(partition), block_partitions_(std::move(block_partitions)) {
  select_blocks();
}

void BlockGroup::select_blocks() {
  block_ids_.clear();
  blocks_.clear();
  for (BlockId block = 0; block < block_partitions_.size(); ++block) {
    if (block_partitions_[block] == partition_) {
      block_ids_.push_back(block);
      blocks_.push_back(store_.get_blocks().at(block).block.get());
    }
  }
}

void BlockGroup::start_generation(Transport& transport, Generation generation,
                                  RowTrace::LineWriter write_trace_line) {
  end_generation();
  transport_ = &transport;
  generation_ = generation;
  write_trace_line_ = std::move(write_trace_line);
  connect_blocks(std::nullopt);
}

void BlockGroup::end_generation() {
  for (GraphBlock* block : blocks_) {
    block->end_generation();
  }
  router_.reset();
}

void BlockGroup::move_blocks(std::vector<PartitionId> block_partitions) {
  RoutePlan route_plan = router_->get_route_plan();
  const std::vector<PartitionId> slow_partitions = get_slow_partitions();
  end_generation();
  block_partitions_ = std::move(block_partitions);
  select_blocks();
  connect_blocks(std::move(route_plan));
  set_slow_partitions(slow_partitions);
}

void BlockGroup::connect_blocks(std::optional<RoutePlan> route_plan) {
  router_.emplace(*transport_, block_partitions_, std::move(route_plan));
  run_blocks([&](GraphBlock& block, size_t index) {
    block.start_generation(router_->get_collective(index), generation_, write_trace_line_);
  });
}

void BlockGroup::run_blocks(const std::function<void(GraphBlock&, size_t)>& body) {
  router_->run_blocks([&](size_t index) { body(*blocks_[index], index); });
}

}  // namespace halograph
