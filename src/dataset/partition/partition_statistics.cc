#include "dataset/partition/partition_statistics.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "dataset/npy.h"
#include "dataset/partition/load_model.h"

namespace halograph {
namespace {

constexpr uint64_t kNodesPerRead = 1 << 14;

// Calls visit_batch(batch) for consecutive parts of `shards` of about kNodesPerRead nodes.
template <typename VisitBatch>
void split_into_batches(const DatasetInfo& info, std::span<const ShardId> shards,
                        const VisitBatch& visit_batch) {
  while (!shards.empty()) {
    size_t shard_count = 0;
    for (uint64_t node_count = 0; shard_count < shards.size() && node_count < kNodesPerRead; ++shard_count) {
      node_count += info.shard_offsets[shards[shard_count] + 1] - info.shard_offsets[shards[shard_count]];
    }
    visit_batch(shards.first(shard_count));
    shards = shards.subspan(shard_count);
  }
}

// By GlobalNodeId.
LargeVector<PartitionId> get_node_partitions(const DatasetInfo& info, const PartitionMap& map) {
  LargeVector<PartitionId> partitions;
  partitions.reserve(info.node_count);
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    partitions.resize(info.shard_offsets[shard + 1], map.shard_partitions[shard]);
  }
  return partitions;
}

}  // namespace

PartitionStatistics measure_partitions(const Dataset& dataset, const PartitionMap& map, ThreadPool& pool,
                                       bool splits_hubs) {
  const DatasetInfo& info = dataset.get_info();
  const LargeVector<PartitionId> node_partitions = get_node_partitions(info, map);
  LargeVector<uint8_t> is_boundary_node(info.node_count, 0);
  PartitionStatistics statistics{std::vector<PartitionSize>(map.partition_count)};
  const uint64_t min_hub_degree =
      splits_hubs ? get_min_hub_degree(info.node_count, map.partition_count) : UINT64_MAX;
  // By reader, then by owner.
  std::vector halo_row_counts(map.partition_count, std::vector<uint32_t>(map.partition_count));
  pool.run_tasks(map.partition_count, [&](PartitionId partition, int) {
    PartitionSize size;
    std::vector<bool> is_halo_row(info.node_count);
    const auto add_sources = [&](std::span<const GlobalNodeId> sources) {
      const bool is_hub = sources.size() >= min_hub_degree;
      std::vector<bool> has_partial_mean(is_hub ? map.partition_count : 0);
      for (const GlobalNodeId source : sources) {
        if (const PartitionId owner = node_partitions[source]; owner != partition) {
          ++size.cut_edge_count;
          std::vector<bool>::reference is_counted = is_hub ? has_partial_mean[owner] : is_halo_row[source];
          halo_row_counts[partition][owner] += is_counted ? 0 : 1;
          is_counted = true;
          std::atomic_ref(is_boundary_node[source]).store(1, std::memory_order_relaxed);
        }
      }
    };
    ThreadPool own_thread(1);
    split_into_batches(info, get_partition_shards(map, partition), [&](std::span<const ShardId> shards) {
      const ShardData data = dataset.read_shard_edges(shards, own_thread);
      size.node_count += data.edge_offsets.size() - 1;
      size.edge_count += data.edge_sources.size();
      for (size_t row = 0; row + 1 < data.edge_offsets.size(); ++row) {
        add_sources({data.edge_sources.data() + data.edge_offsets[row],
                     data.edge_sources.data() + data.edge_offsets[row + 1]});
      }
    });
    size.halo_row_count = std::reduce(halo_row_counts[partition].begin(), halo_row_counts[partition].end());
    size.load = compute_partition_load(size);
    statistics.partitions[partition] = size;
  });
  for (PartitionId owner = 0; owner < map.partition_count; ++owner) {
    PartitionSize& size = statistics.partitions[owner];
    uint64_t slot_count = 0;
    for (PartitionId reader = 0; reader < map.partition_count; ++reader) {
      slot_count += halo_row_counts[reader][owner];
      size.neighbor_count += halo_row_counts[reader][owner] + halo_row_counts[owner][reader] > 0 ? 1 : 0;
    }
    size.boundary_slot_count = slot_count;
  }
  statistics.boundary_node_count = std::ranges::count(is_boundary_node, 1);
  return statistics;
}

void write_assignment_files(const Dataset& dataset, const PartitionMap& map,
                            const std::filesystem::path& output_directory, ThreadPool& pool) {
  const DatasetInfo& info = dataset.get_info();
  std::vector<ShardId> all_shards(map.shard_partitions.size());
  std::iota(all_shards.begin(), all_shards.end(), 0);
  std::vector<int32_t> order;
  split_into_batches(info, all_shards, [&](std::span<const ShardId> shards) {
    const ShardData data = dataset.read_shards(shards, pool);
    order.insert(order.end(), data.input_node_ids.begin(), data.input_node_ids.end());
  });
  const LargeVector<PartitionId> node_partitions = get_node_partitions(info, map);
  std::vector<int32_t> input_partitions(info.node_count);
  for (GlobalNodeId node = 0; node < info.node_count; ++node) {
    input_partitions[order[node]] = node_partitions[node];
  }
  std::filesystem::create_directories(output_directory);
  write_npy_file(output_directory / "partition.npy", input_partitions);
  write_npy_file(output_directory / "order.npy", order);
}

}  // namespace halograph
