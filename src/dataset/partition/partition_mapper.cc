#include "dataset/partition/partition_mapper.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "dataset/partition/load_model.h"
#include "dataset/partition/metis.h"
#include "dataset/partition/refinement.h"
#include "dataset/partition/sampled_sum.h"

namespace halograph {
namespace {

// METIS runs on groups of shards, with a sample of the edges between them, to bound its time.
constexpr uint64_t kMaxMetisEdgeCount = 250'000;
constexpr uint32_t kMinGroupCount = 4096;
constexpr uint32_t kGroupsPerPartition = 16;
// A range of the shard order ends at the highest split of the bisection within this share of its weight.
constexpr double kRangeEndTolerance = 0.02;

constexpr double kMaxFillWhileRefining = 1.03;
constexpr double kMaxFill = 1.003;
constexpr double kAcceptedImbalance = 1.01;
constexpr int kMaxBalancingRoundCount = 4;

}  // namespace

std::vector<bool> find_hub_shards(std::span<const ShardEntry> shard_table, uint32_t partition_count) {
  uint64_t node_count = 0;
  for (const ShardEntry& entry : shard_table) {
    node_count += entry.node_count;
  }
  const uint64_t min_degree = get_min_hub_degree(node_count, partition_count);
  std::vector<bool> is_hub;
  for (const ShardEntry& entry : shard_table) {
    is_hub.push_back(entry.edge_count >= min_degree * entry.node_count);
  }
  return is_hub;
}

bool PartitionMapper::uses_metis(uint32_t partition_count) const {
  return graph_.edges.size() <= kMaxMetisEdgeCount || partition_count <= effort_.max_metis_partition_count;
}

PartitionMap PartitionMapper::compute_map(uint32_t partition_count) const {
  const bool has_region_per_partition = std::ranges::max(shard_graph_.regions) + 1 == partition_count;
  if (has_region_per_partition && shard_graph_.has_user_regions) {
    return {partition_count, shard_graph_.regions};
  }
  std::vector<uint32_t> parts = refine_parts(
      has_region_per_partition ? shard_graph_.regions : split_order(partition_count), partition_count);
  if (!has_region_per_partition && uses_metis(partition_count)) {
    std::vector<uint32_t> metis_parts = partition_groups(partition_count);
    if (!metis_parts.empty() && compute_cut_weight(graph_, metis_parts) < compute_cut_weight(graph_, parts)) {
      parts = std::move(metis_parts);
    }
  }
  return balance_loads(std::move(parts), std::vector<double>(partition_count, 1), true);
}

PartitionMap PartitionMapper::balance_loads(std::vector<uint32_t> parts, const std::vector<double>& speeds,
                                            bool may_refine) const {
  PartitionMap best_map{static_cast<uint32_t>(speeds.size())};
  double best_imbalance = INFINITY;
  PartitionRefiner refiner(graph_, std::move(parts), speeds);
  // Moving shards changes the halos, so the loads are estimated again after each round.
  for (int round = 0;; ++round) {
    refiner.set_node_weights(estimate_shard_loads(refiner.get_parts(), speeds.size()));
    if (refiner.get_max_fill() < best_imbalance) {
      best_map.shard_partitions = refiner.get_parts();
      best_imbalance = refiner.get_max_fill();
    }
    if (best_imbalance <= kAcceptedImbalance || round == kMaxBalancingRoundCount) {
      return best_map;
    }
    refiner.balance_parts(kMaxFill);
    if (may_refine && round == 0) {
      refiner.reduce_cut(kMaxFill, effort_.max_edge_visit_count / 2);
    }
  }
}

std::vector<PartitionSize> PartitionMapper::estimate_sizes(const PartitionMap& map) const {
  const std::vector<PartitionId>& parts = map.shard_partitions;
  check_invariant(parts.size() == shard_table_.size() && std::ranges::max(parts) < map.partition_count,
                  "the partition map fits the dataset");
  std::vector<PartitionSize> sizes(map.partition_count);
  std::vector are_neighbors(map.partition_count, std::vector<bool>(map.partition_count));
  for (ShardId shard = 0; shard < parts.size(); ++shard) {
    sizes[parts[shard]].node_count += shard_table_[shard].node_count;
    sizes[parts[shard]].edge_count += shard_table_[shard].edge_count;
    for (const WeightedEdge& edge : graph_.get_edges(shard)) {
      are_neighbors[parts[shard]][parts[edge.neighbor]] = true;
    }
  }
  const HaloSample& sample = shard_graph_.halo_sample;
  const std::vector<bool> is_hub = find_hub_shards(shard_table_, map.partition_count);
  std::vector<size_t> last_read_nodes(map.partition_count, SIZE_MAX);
  std::vector<SampledSum> slot_counts(map.partition_count);
  for (size_t node = 0; node < sample.owner_shards.size(); ++node) {
    const PartitionId owner = parts[sample.owner_shards[node]];
    double reader_count = 0;
    for (const auto [shard, edge_count] : sample.get_readers(node)) {
      const PartitionId reader = parts[shard];
      if (reader != owner) {
        are_neighbors[reader][owner] = are_neighbors[owner][reader] = true;
        sizes[reader].cut_edge_count += edge_count;
        if ((!splits_hubs_ || !is_hub[shard]) && std::exchange(last_read_nodes[reader], node) != node) {
          ++sizes[reader].halo_row_count;
          ++reader_count;
        }
      }
    }
    slot_counts[owner].add_term(reader_count, 1 / sample.sample_rate);
  }
  for (PartitionId partition = 0; partition < sizes.size(); ++partition) {
    PartitionSize& size = sizes[partition];
    are_neighbors[partition][partition] = false;
    size.neighbor_count = std::ranges::count(are_neighbors[partition], true);
    size.boundary_slot_count = std::min<uint64_t>(
        static_cast<uint64_t>(slot_counts[partition].estimate_sum()), size.node_count * (sizes.size() - 1));
    size.cut_edge_count = std::min<uint64_t>(size.cut_edge_count / sample.sample_rate, size.edge_count);
    size.halo_row_count = std::min<uint64_t>(size.halo_row_count / sample.sample_rate, size.cut_edge_count);
    size.load = compute_partition_load(size);
  }
  return sizes;
}

std::vector<uint32_t> PartitionMapper::split_order(uint32_t partition_count) const {
  std::vector<double> start_weights(graph_.get_node_count() + 1);
  std::partial_sum(graph_.node_weights.begin(), graph_.node_weights.end(), start_weights.begin() + 1);
  const double range_weight = start_weights.back() / partition_count;
  const auto find_shard = [&](double range_count) -> size_t {
    return std::lower_bound(start_weights.begin(), start_weights.end() - 1, range_count * range_weight) -
           start_weights.begin();
  };
  std::vector<uint32_t> parts;
  const auto split_shares = shard_graph_.split_shares.begin();
  for (uint32_t part = 0; part + 1 < partition_count; ++part) {
    const auto end = std::max_element(split_shares + find_shard(part + 1 - kRangeEndTolerance),
                                      split_shares + find_shard(part + 1 + kRangeEndTolerance));
    parts.resize(end - split_shares, part);
  }
  parts.resize(graph_.get_node_count(), partition_count - 1);
  return parts;
}

std::vector<uint32_t> PartitionMapper::partition_groups(uint32_t partition_count) const {
  const double max_group_share = graph_.edges.size() <= kMaxMetisEdgeCount
                                     ? 0
                                     : 1.5 / std::max(kMinGroupCount, kGroupsPerPartition * partition_count);
  std::vector<uint32_t> shards(graph_.get_node_count());
  std::iota(shards.begin(), shards.end(), 0);
  std::vector<uint32_t> group_offsets;
  std::ranges::copy_if(shards, std::back_inserter(group_offsets), [&](ShardId shard) {
    return shard == 0 || shard_graph_.split_shares[shard] > max_group_share;
  });
  if (partition_count < 2 || group_offsets.size() / kMinMetisNodesPerPart < partition_count) {
    return {};
  }
  group_offsets.push_back(shards.size());
  const WeightedGraph group_graph = GraphContractor(graph_).contract_groups(shards, group_offsets);
  const std::vector<uint32_t> group_parts =
      partition_with_metis(sample_edges(group_graph, kMaxMetisEdgeCount), partition_count, 0);
  std::vector<uint32_t> parts;
  for (uint32_t group = 0; group < group_parts.size(); ++group) {
    parts.resize(group_offsets[group + 1], group_parts[group]);
  }
  return refine_parts(std::move(parts), partition_count);
}

std::vector<uint32_t> PartitionMapper::refine_parts(std::vector<uint32_t> parts,
                                                    uint32_t partition_count) const {
  PartitionRefiner refiner(graph_, std::move(parts), std::vector<double>(partition_count, 1));
  refiner.balance_parts(kMaxFillWhileRefining);
  refiner.reduce_cut(kMaxFillWhileRefining, effort_.max_edge_visit_count);
  return refiner.get_parts();
}

std::vector<uint64_t> PartitionMapper::estimate_shard_loads(const std::vector<uint32_t>& parts,
                                                            uint32_t partition_count) const {
  const HaloSample& sample = shard_graph_.halo_sample;
  std::vector<float> sampled_row_counts(parts.size());
  std::vector<uint32_t> edge_counts(partition_count + 1);
  const std::vector<bool> is_hub = find_hub_shards(shard_table_, partition_count);
  const auto has_halo = [&](WeightedEdge reader) { return !splits_hubs_ || !is_hub[reader.neighbor]; };
  for (size_t node = 0; node < sample.owner_shards.size(); ++node) {
    const uint32_t owner = parts[sample.owner_shards[node]];
    auto readers = sample.get_readers(node) | std::views::filter(has_halo);
    for (const WeightedEdge reader : readers) {
      edge_counts[parts[reader.neighbor]] += reader.weight;
    }
    for (const WeightedEdge reader : readers) {
      const uint32_t part = parts[reader.neighbor];
      sampled_row_counts[reader.neighbor] +=
          static_cast<float>(part != owner ? reader.weight : 0) / std::max(edge_counts[part], reader.weight);
    }
    for (const WeightedEdge reader : readers) {
      edge_counts[parts[reader.neighbor]] = 0;
    }
  }
  std::vector<uint64_t> loads = graph_.node_weights;
  for (ShardId shard = 0; shard < loads.size(); ++shard) {
    loads[shard] += std::llround(kHaloRowLoad / sample.sample_rate * sampled_row_counts[shard]);
  }
  return loads;
}

}  // namespace halograph
