#include "training/block_store.h"

#include <algorithm>
#include <set>

#include "collective/all_reduce.h"
#include "collective/block_router.h"
#include "dataset/partition/block_map.h"
#include "dataset/partition/partition_map.h"
#include "model/negative_pairs.h"
#include "training/background_control.h"
#include "training/cut_edge_share.h"

namespace halograph {

void BlockStore::agree_on_missing_blocks(Transport& transport,
                                         std::span<const PartitionId> block_partitions) {
  constexpr double kHasNoBlock = -1;
  std::vector<double> values(block_partitions.size() + transport.get_partition_count());
  const std::span missing_flags = std::span(values).first(block_partitions.size());
  const std::span signatures = std::span(values).subspan(block_partitions.size());
  for (BlockId block = 0; block < block_partitions.size(); ++block) {
    missing_flags[block] =
        block_partitions[block] == transport.get_partition() && !blocks_.contains(block) ? 1 : 0;
  }
  signatures[transport.get_partition()] = blocks_.empty() ? kHasNoBlock : get_log_signature();
  all_reduce(transport, values, TrafficClass::kSetup);

  is_missing_.assign(missing_flags.begin(), missing_flags.end());
  const size_t missing_count = std::ranges::count(is_missing_, true);
  std::set<double> distinct_signatures(signatures.begin(), signatures.end());
  distinct_signatures.erase(kHasNoBlock);
  const bool can_replay = distinct_signatures.size() == 1 && !distinct_signatures.contains(0);
  if (missing_count == is_missing_.size() || (missing_count > 0 && !can_replay)) {
    is_missing_.clear();
    blocks_.clear();
  }
}

std::vector<BlockId> BlockStore::list_missing_blocks(std::span<const BlockId> blocks) const {
  std::vector<BlockId> missing_blocks(blocks.begin(), blocks.end());
  std::erase_if(missing_blocks, [&](BlockId block) { return blocks_.contains(block); });
  return missing_blocks;
}

void BlockStore::build_missing_blocks(const ModelSpec& spec, const DatasetInfo& dataset,
                                      const PartitionMap& map, std::vector<ShardData> missing_shards,
                                      Transport& transport, ThreadPool& pool) {
  const bool builds_all = is_missing_.empty();
  const std::vector<bool> is_missing =
      builds_all ? std::vector(get_block_count(map), true) : std::exchange(is_missing_, {});
  if (std::ranges::count(is_missing, true) == 0) {
    return;
  }
  BlockRouter router(transport, get_block_partitions(map));
  const std::vector<BlockId> missing_blocks = list_missing_blocks(router.get_blocks());
  check_invariant(map.partition_count == transport.get_partition_count() &&
                      missing_shards.size() == missing_blocks.size() && (!builds_all || blocks_.empty()),
                  "the partition map matches the transport, missing_shards and the agreement");
  if (!inputs_) {
    inputs_.emplace(spec, dataset, get_block_map(map), sample_negative_candidates(spec), pool);
  }
  const int64_t max_log_bytes =
      max_log_bytes_.value_or(get_max_setup_log_bytes(spec.config, spec.feature_count));
  std::map<BlockId, LoadedBlock> built_blocks;
  router.run_blocks([&](size_t index) {
    BlockCollective& collective = router.get_collective(index);
    const BlockId block = collective.get_block();
    if (!is_missing[block]) {
      return blocks_.at(block).log.value().replay_setup(collective, is_missing);
    }
    ShardData& shards = missing_shards[std::ranges::find(missing_blocks, block) - missing_blocks.begin()];
    LoadedBlock& loaded = built_blocks[block];
    loaded.log = SetupLog::record_setup(collective, is_missing, max_log_bytes, [&](BlockCollective& view) {
      cut_edge_share_ = build_block(std::move(shards), view, loaded);
    });
  });
  for (auto& [block, loaded] : built_blocks) {
    if (loaded.log && blocks_.empty()) {
      common_log_ = loaded.log->copy_without_payloads();
    }
    add_block(block, std::move(loaded));
  }
}

LoadedBlock BlockStore::build_block_alone(BlockId block, ShardData shards, std::span<const ByteView> payloads,
                                          const std::atomic<bool>& is_cancelled) const {
  LoadedBlock loaded;
  loaded.log = common_log_.record_setup_alone(block, payloads, is_cancelled, [&](BlockCollective& view) {
    build_block(std::move(shards), view, loaded);
  });
  return loaded;
}

double BlockStore::build_block(ShardData shards, BlockCollective& collective, LoadedBlock& loaded) const {
  const auto& [spec, dataset, block_map, negative_candidates, pool] = inputs_.value();
  const std::vector<Split>& splits = (dataset.pair_count > 0 ? shards.pairs.targets : shards.targets).splits;
  loaded.row_count = splits.size();
  loaded.training_count = std::ranges::count(splits, Split::kTrain);
  Partition partition = build_partition(spec.config, dataset, block_map, std::move(shards), collective, pool,
                                        negative_candidates);
  const LocalGraph& graph = partition.graph;
  loaded.load = static_cast<uint64_t>(compute_partition_load({.node_count = graph.owned_count,
                                                              .edge_count = graph.edge_sources.size(),
                                                              .halo_row_count = graph.halo_count}));
  const double cut_edge_share =
      needs_cut_edge_share(spec.config) ? measure_cut_edge_share(graph, collective) : 0;
  loaded.block = std::make_unique<GraphBlock>(spec, std::move(partition), collective, pool);
  return cut_edge_share;
}

void BlockStore::remove_surplus_blocks(std::span<const BlockId> needed_blocks, size_t max_block_count) {
  size_t block_count = needed_blocks.size();
  std::erase_if(blocks_, [&](const auto& entry) {
    return std::ranges::count(needed_blocks, entry.first) == 0 && ++block_count > max_block_count;
  });
}

bool BlockStore::has_logs() const {
  return std::ranges::all_of(blocks_, [](const auto& entry) { return entry.second.log.has_value(); });
}

float BlockStore::compute_training_density(std::span<const BlockId> blocks) const {
  const DatasetInfo& dataset = inputs_.value().dataset;
  double row_count = 0;
  double training_count = 0;
  for (const BlockId block : blocks) {
    row_count += static_cast<double>(blocks_.at(block).row_count);
    training_count += static_cast<double>(blocks_.at(block).training_count);
  }
  const double even_count =
      row_count * static_cast<double>(dataset.train_count) /
      static_cast<double>(dataset.pair_count > 0 ? dataset.pair_count : dataset.node_count);
  return even_count > 0 ? static_cast<float>(training_count / even_count) : 1;
}

}  // namespace halograph
