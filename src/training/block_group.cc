#include "training/block_group.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "exchange/round_tags.h"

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
  router_.emplace(transport, block_partitions_);
  run_blocks([&](GraphBlock& block, size_t index) {
    block.start_generation(router_->get_collective(index), generation_, write_trace_line_);
  });
}

void BlockGroup::end_generation() {
  for (GraphBlock* block : blocks_) {
    block->end_generation();
  }
  router_.reset();
  cache_senders_.clear();
}

void BlockGroup::move_blocks(std::vector<PartitionId> block_partitions, bool moves_caches) {
  check_invariant(cache_senders_.empty(), "run_blocks follows each move of caches");
  for (size_t index = 0; index < blocks_.size(); ++index) {
    if (const PartitionId target = block_partitions[block_ids_[index]]; target != partition_) {
      if (moves_caches) {
        transport_->send_message(target, Lane::kRows, get_transport_tag(kMovedCachesTag),
                                 blocks_[index]->serialize_moving_caches(), TrafficClass::kSetup);
      }
      blocks_[index]->end_generation();
    }
  }
  RoutePlan route_plan = router_->get_route_plan();
  const std::vector<PartitionId> slow_partitions = get_slow_partitions();
  const std::vector<PartitionId> sources = std::exchange(block_partitions_, std::move(block_partitions));
  select_blocks();
  router_.emplace(*transport_, block_partitions_, std::move(route_plan));
  set_slow_partitions(slow_partitions);
  router_->run_blocks([&](size_t index) {
    const PartitionId source = sources[block_ids_[index]];
    if (source == partition_) {
      return blocks_[index]->replace_collective(router_->get_collective(index));
    }
    blocks_[index]->start_generation(router_->get_collective(index), generation_, write_trace_line_);
    if (moves_caches) {
      cache_senders_[index] = source;
    }
  });
}

size_t BlockGroup::count_moving_cache_bytes() const {
  size_t byte_count = 0;
  for (const GraphBlock* block : blocks_) {
    byte_count += block->count_moving_cache_bytes();
  }
  return byte_count / blocks_.size();
}

// The blocks whose caches are under way start last, so that the others' passes hide the transfer.
void BlockGroup::run_blocks(const std::function<void(GraphBlock&, size_t)>& body) {
  const std::map<size_t, PartitionId> cache_senders = std::exchange(cache_senders_, {});
  std::vector<size_t> indices(blocks_.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_partition(indices, [&](size_t index) { return !cache_senders.contains(index); });
  router_->run_blocks([&](size_t position) {
    const size_t index = indices[position];
    if (const auto sender = cache_senders.find(index); sender != cache_senders.end()) {
      blocks_[index]->restore_moved_caches(
          transport_->receive_message(sender->second, Lane::kRows, get_transport_tag(kMovedCachesTag)));
    }
    body(*blocks_[index], index);
  });
}

}  // namespace halograph
