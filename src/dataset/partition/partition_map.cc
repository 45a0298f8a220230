#include "dataset/partition/partition_map.h"

#include <algorithm>
#include <cmath>

#include "dataset/partition/load_model.h"
#include "dataset/partition/partition_mapper.h"
#include "dataset/partition/stored_maps.h"

namespace halograph {
namespace {

// A job waits for its map.
constexpr MappingEffort kJobEffort{.max_edge_visit_count = 1'500'000, .max_metis_partition_count = 64};

struct LoadedMapper {
  LoadedMapper(const Dataset& dataset, bool splits_hubs)
      : shard_table(read_shard_table(dataset)),
        shard_graph(read_shard_graph(dataset, shard_table)),
        mapper(shard_table, shard_graph, kJobEffort, splits_hubs) {}

  std::vector<ShardEntry> shard_table;
  ShardGraph shard_graph;
  PartitionMapper mapper;
};

}  // namespace

double compute_partition_load(const PartitionSize& size) {
  return compute_owned_load(size.node_count, size.edge_count) + kHaloRowLoad * size.halo_row_count;
}

PartitionMap compute_partition_map(const Dataset& dataset, uint32_t partition_count, bool splits_hubs) {
  check_invariant(partition_count >= 1, "partition_count >= 1");
  if (std::optional<PartitionMap> map = read_stored_map(dataset, partition_count)) {
    // A stored map counts the halo rows of hubs.
    if (splits_hubs &&
        std::ranges::count(find_hub_shards(read_shard_table(dataset), partition_count), true) > 0) {
      return LoadedMapper(dataset, splits_hubs)
          .mapper.balance_loads(std::move(map->shard_partitions), std::vector<double>(partition_count, 1),
                                true);
    }
    return std::move(*map);
  }
  return LoadedMapper(dataset, splits_hubs).mapper.compute_map(partition_count);
}

PartitionMap rebalance_partition_map(const Dataset& dataset, const PartitionMap& previous,
                                     std::span<const PartitionTarget> targets, bool splits_hubs) {
  const uint32_t partition_count = targets.size();
  check_invariant(partition_count >= 1, "there is at least one target");
  check_invariant(previous.shard_partitions.size() + 1 == dataset.get_info().shard_offsets.size(),
                  "the previous partition map fits the dataset");
  std::vector<uint32_t> successors(previous.partition_count, partition_count);
  std::vector<double> speeds;
  for (const PartitionTarget& target : targets) {
    check_invariant(target.relative_speed > 0 && std::isfinite(target.relative_speed), "relative_speed > 0");
    if (target.previous_partition >= 0) {
      successors.at(target.previous_partition) = speeds.size();
    }
    speeds.push_back(target.relative_speed);
  }
  std::vector<uint32_t> parts(previous.shard_partitions.size());
  std::ranges::transform(previous.shard_partitions, parts.begin(),
                         [&](PartitionId partition) { return successors.at(partition); });
  return LoadedMapper(dataset, splits_hubs).mapper.balance_loads(std::move(parts), speeds, false);
}

std::vector<PartitionSize> estimate_partition_sizes(const Dataset& dataset, const PartitionMap& map,
                                                    bool splits_hubs) {
  return LoadedMapper(dataset, splits_hubs).mapper.estimate_sizes(map);
}

}  // namespace halograph
