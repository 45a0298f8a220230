#include "dataset/partition/sharding.h"

#include <algorithm>
#include <numeric>

#include "common/random.h"
#include "dataset/partition/bisection_order.h"
#include "dataset/partition/coarsening.h"
#include "dataset/partition/label_propagation.h"
#include "dataset/partition/load_model.h"
#include "dataset/partition/metis.h"
#include "dataset/partition/refinement.h"

namespace halograph {
namespace {

// Up to this many nodes, each node is a shard.
constexpr uint32_t kSmallGraphNodeCount = 1 << 15;
// The total weight over the largest shard's. There are at most twice as many shards, plus one per region.
constexpr uint64_t kMaxShardDivisor = 30000;
// A shard of this many average nodes keeps a small cluster whole. A graph gets such shards if they are many
// enough to be balanced.
constexpr uint64_t kPreferredShardSize = 128;
constexpr uint64_t kMinShardDivisor = 6000;

constexpr uint32_t kRegionCount = 64;
// The same for the largest cluster that METIS sees.
constexpr uint64_t kMinClusterDivisor = kRegionCount * 16;
constexpr uint64_t kMaxClusterDivisor = kRegionCount * 128;
constexpr uint64_t kMaxEdgeVisitCount = 50'000'000;
constexpr double kMaxRegionImbalance = 1.02;
constexpr int kRefinementRoundCount = 12;
constexpr double kMinRefinedShare = 1e-4;

// Typical numbers of passes over the edges, for the progress reports.
constexpr uint64_t kRegionPassCount = 22;
constexpr uint64_t kShardPassCount = 10;

// Cluster weights are 32-bit.
uint64_t get_cluster_weight(const StreamedGraph& graph, uint64_t divisor) {
  return std::min<uint64_t>(compute_total_weight(graph) / divisor, UINT32_MAX);
}

LargeVector<uint32_t> project_labels(std::span<const uint32_t> coarse_labels,
                                     LargeVector<uint32_t> clusters) {
  std::ranges::transform(clusters, clusters.begin(),
                         [&](uint32_t cluster) { return coarse_labels[cluster]; });
  return clusters;
}

// Keeps the edges that outweigh the lightest `light_share` of all edges.
WeightedGraph drop_light_edges(const WeightedGraph& graph, double light_share) {
  std::vector<uint32_t> weights = {0};
  std::ranges::transform(graph.edges, std::back_inserter(weights), &WeightedEdge::weight);
  const auto threshold = weights.begin() + static_cast<ptrdiff_t>(light_share * graph.edges.size());
  std::ranges::nth_element(weights, threshold);
  return filter_edges(graph, [&](uint32_t, WeightedEdge edge) { return edge.weight > *threshold; });
}

// METIS starts with a recursive bisection, which bends its cuts to save scattered light edges that later
// bisections cut anyway. So it also runs without those edges.
LargeVector<uint32_t> partition_coarsest_level(const WeightedGraph& graph, uint64_t seed) {
  LargeVector<uint32_t> best_regions;
  uint64_t best_cut_weight = UINT64_MAX;
  for (const double light_share : {0.0, 0.5, 0.9}) {
    PartitionRefiner refiner(graph,
                             partition_with_metis(drop_light_edges(graph, light_share), kRegionCount, seed),
                             std::vector<double>(kRegionCount, 1));
    refiner.balance_parts(kMaxRegionImbalance);
    refiner.reduce_cut(kMaxRegionImbalance, kMaxEdgeVisitCount);
    const uint64_t cut_weight = compute_cut_weight(graph, refiner.get_parts());
    if (cut_weight < best_cut_weight) {
      best_regions.assign(refiner.get_parts().begin(), refiner.get_parts().end());
      best_cut_weight = cut_weight;
    }
  }
  return best_regions;
}

// Empty if a few nodes hold nearly all the weight.
LargeVector<uint32_t> compute_regions(const StreamedGraph& graph, uint64_t seed, Workspace& workspace) {
  const uint64_t divisor =
      std::clamp(graph.get_node_count() / kPreferredShardSize, kMinClusterDivisor, kMaxClusterDivisor);
  std::vector<CoarseLevel> levels =
      coarsen_graph(graph, {}, get_cluster_weight(graph, divisor), seed, workspace).levels;
  if (levels.back().graph.get_node_count() < kRegionCount * kMinMetisNodesPerPart) {
    return {};
  }
  LargeVector<uint32_t> regions = partition_coarsest_level(
      levels.back().graph.load_graph(kMaxShardGraphEdgeCount, workspace).first, seed);
  const auto max_weight =
      static_cast<uint64_t>(kMaxRegionImbalance * compute_total_weight(graph) / kRegionCount);
  while (!levels.empty()) {
    regions = project_labels(regions, std::move(levels.back().clusters));
    levels.pop_back();
    propagate_labels(levels.empty() ? graph : levels.back().graph,
                     {kRegionCount, max_weight, kRefinementRoundCount, kMinRefinedShare, seed}, regions,
                     workspace);
  }
  return regions;
}

// Orders the nodes of the finer level by the rank of their cluster.
LargeVector<uint32_t> rank_members(std::span<const uint32_t> cluster_ranks, LargeVector<uint32_t> clusters) {
  LargeVector<uint32_t> ranks = project_labels(cluster_ranks, std::move(clusters));
  LargeVector<uint32_t> next_ranks(cluster_ranks.size(), 0);
  for (const uint32_t cluster_rank : ranks) {
    ++next_ranks[cluster_rank];
  }
  std::exclusive_scan(next_ranks.begin(), next_ranks.end(), next_ranks.begin(), 0U);
  for (uint32_t& rank : ranks) {
    rank = next_ranks[rank]++;
  }
  return ranks;
}

// The number of input nodes in each node of the coarsest level.
LargeVector<uint32_t> count_members(const std::vector<CoarseLevel>& levels) {
  LargeVector<uint32_t> counts;
  for (const CoarseLevel& level : levels) {
    LargeVector<uint32_t> coarse_counts(level.graph.get_node_count(), 0);
    for (uint32_t node = 0; node < level.clusters.size(); ++node) {
      coarse_counts[level.clusters[node]] += counts.empty() ? 1 : counts[node];
    }
    counts = std::move(coarse_counts);
  }
  return counts;
}

// The coarsest level's nodes become the shards.
Sharding number_shards(GraphHierarchy hierarchy, uint64_t seed, Workspace& workspace) {
  const auto [graph, cut_weight] =
      hierarchy.levels.back().graph.load_graph(kMaxShardGraphEdgeCount, workspace);
  hierarchy.regions.resize(graph.get_node_count(), 0);
  BisectionOrder order = order_by_bisection(graph, hierarchy.regions, seed);
  const LargeVector<uint32_t> node_counts = count_members(hierarchy.levels);

  Sharding sharding{LargeVector<uint32_t>(graph.get_node_count()), {0}, {}, cut_weight};
  for (ShardId shard = 0; shard < graph.get_node_count(); ++shard) {
    const uint32_t node = order.nodes[shard];
    sharding.global_ids[node] = shard;
    sharding.shard_offsets.push_back(sharding.shard_offsets.back() + node_counts[node]);
    sharding.max_edge_counts.push_back(graph.node_weights[node] - compute_owned_load(node_counts[node], 0));
    sharding.shard_graph.regions.push_back(hierarchy.regions[node]);
  }
  std::vector<uint32_t> group_offsets(graph.get_node_count() + 1);
  std::iota(group_offsets.begin(), group_offsets.end(), 0);
  sharding.shard_graph.graph = GraphContractor(graph).contract_groups(order.nodes, group_offsets);
  sharding.shard_graph.split_shares = std::move(order.split_shares);
  for (; !hierarchy.levels.empty(); hierarchy.levels.pop_back()) {
    sharding.global_ids = rank_members(sharding.global_ids, std::move(hierarchy.levels.back().clusters));
  }
  return sharding;
}

}  // namespace

Sharding compute_sharding(const StreamedGraph& graph, LargeVector<uint32_t> assignment, uint64_t seed,
                          Workspace& workspace) {
  const bool has_user_regions = !assignment.empty();
  const bool is_small = graph.get_node_count() <= kSmallGraphNodeCount;
  ProgressMeter& progress = workspace.get_progress();
  progress.begin_phase("partitioning", 0.45, graph.get_edge_count() * kRegionPassCount);
  LargeVector<uint32_t> regions =
      has_user_regions || is_small ? std::move(assignment) : compute_regions(graph, seed, workspace);

  progress.begin_phase("forming shards", 0.62, graph.get_edge_count() * kShardPassCount);
  const uint64_t preferred_divisor = graph.get_node_count() / kPreferredShardSize;
  const uint64_t divisor =
      preferred_divisor < kMinShardDivisor ? kMaxShardDivisor : std::min(preferred_divisor, kMaxShardDivisor);
  GraphHierarchy hierarchy =
      coarsen_graph(graph, std::move(regions), is_small ? 1 : get_cluster_weight(graph, divisor),
                    hash_keys(seed), workspace);
  progress.begin_phase("ordering shards", 0.67, 1);
  Sharding sharding = number_shards(std::move(hierarchy), seed, workspace);
  sharding.shard_graph.has_user_regions = has_user_regions;
  return sharding;
}

}  // namespace halograph
