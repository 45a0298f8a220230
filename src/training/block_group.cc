#include "training/block_group.h"

#include "dataset/partition/block_map.h"
#include "model/negative_pairs.h"
#include "training/accuracy_policy.h"
#include "training/cut_edge_share.h"

namespace halograph {

BlockGroup::BlockGroup(const ModelSpec& spec, const DatasetInfo& dataset, const PartitionMap& map,
                       std::vector<ShardData> block_shards, Transport& transport, ThreadPool& pool)
    : block_partitions_(get_block_partitions(map)), blocks_(block_shards.size()) {
  BlockRouter router(transport, block_partitions_);
  check_invariant(map.partition_count == transport.get_partition_count() &&
                      block_shards.size() == router.get_blocks().size(),
                  "the partition map matches the transport and block_shards");
  const PartitionMap block_map = get_block_map(map);
  const std::vector<GlobalNodeId> negative_candidates = sample_negative_candidates(spec);
  router.run_blocks([&](size_t index) {
    BlockCollective& collective = router.get_collective(index);
    Partition partition = build_partition(spec.config, dataset, block_map, std::move(block_shards[index]),
                                          collective, pool, negative_candidates);
    if (needs_cut_edge_share(spec.config)) {
      cut_edge_share_ = measure_cut_edge_share(partition.graph, collective);
    }
    blocks_[index] = std::make_unique<GraphBlock>(spec, std::move(partition), collective, pool);
  });
}

void BlockGroup::start_generation(Transport& transport, Generation generation,
                                  const RowTrace::LineWriter& write_trace_line) {
  end_generation();
  router_.emplace(transport, block_partitions_);
  run_blocks([&](GraphBlock& block, size_t index) {
    block.start_generation(router_->get_collective(index), generation, write_trace_line);
  });
}

void BlockGroup::end_generation() {
  for (const auto& block : blocks_) {
    block->end_generation();
  }
  router_.reset();
}

void BlockGroup::run_blocks(const std::function<void(GraphBlock&, size_t)>& body) {
  router_->run_blocks([&](size_t index) { body(*blocks_[index], index); });
}

}  // namespace halograph
