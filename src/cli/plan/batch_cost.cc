#include "cli/plan/batch_cost.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dataset/partition/load_model.h"
#include "model/batch_sampler.h"
#include "model/batch_spec.h"
#include "model/negative_pairs.h"
#include "model/pair_spec.h"
#include "model/subgraph_rows.h"
#include "program/hop_count.h"

namespace halograph {
namespace {

// By node. A node beyond the current hop has kUnreached.
using Distances = std::vector<uint16_t>;
constexpr uint16_t kUnreached = UINT16_MAX;

program::HopCount count_hops(const ModelSpec& spec) {
  return spec.program ? program::count_training_hops(*spec.program)
                      : program::HopCount{static_cast<uint32_t>(count_plan_layers(spec) - 1)};
}

// Calls visit_shards(shards, first_node) for consecutive groups of shards, in their order.
template <typename Visitor>
void visit_shard_groups(const DatasetInfo& info, const Visitor& visit_shards) {
  constexpr GlobalNodeId kGroupNodeCount = 1 << 18;
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard + 1 < info.shard_offsets.size(); ++shard) {
    shards.push_back(shard);
    const GlobalNodeId first_node = info.shard_offsets[shards[0]];
    if (info.shard_offsets[shard + 1] - first_node >= kGroupNodeCount ||
        shard + 2 == info.shard_offsets.size()) {
      visit_shards(shards, first_node);
      shards.clear();
    }
  }
}

Distances mark_targets(const ModelSpec& spec, const Dataset& dataset, ThreadPool& pool) {
  Distances distances(spec.node_count, kUnreached);
  uint64_t rank_count = 0;
  visit_shard_groups(dataset.get_info(), [&](std::span<const ShardId> shards, GlobalNodeId first_node) {
    ShardData data = dataset.read_shard_targets(shards, pool);
    LocalGraph graph = {.targets = std::move(data.targets), .pairs = {std::move(data.pairs)}};
    const uint64_t first_rank = rank_count;
    rank_count +=
        std::ranges::count((spec.pairs ? graph.pairs.targets : graph.targets).splits, Split::kTrain);
    graph.training_ranks = {{first_rank, rank_count}};
    for (const uint32_t row : BatchSampler(spec, graph).select_rows(/*step=*/0)) {
      if (spec.pairs) {
        distances[graph.pairs.sources[row]] = distances[graph.pairs.destinations[row]] = 0;
      } else {
        distances[first_node + row] = 0;
      }
    }
  });
  // Evenly spaced candidates stand for the drawn ones.
  const std::vector<GlobalNodeId> candidates = sample_negative_candidates(spec);
  const uint64_t drawn_count =
      std::min<uint64_t>(count_batch_rows(spec) * count_drawn_negatives(spec), candidates.size());
  for (uint64_t index = 0; index < drawn_count; ++index) {
    distances[candidates[index * candidates.size() / drawn_count]] = 0;
  }
  return distances;
}

// Gives the next distance to the neighbors of the nodes at `distance`, and returns the in-edges of those.
uint64_t follow_edges(const Dataset& dataset, uint16_t distance, bool has_reverse_hops, Distances& distances,
                      ThreadPool& pool) {
  uint64_t edge_count = 0;
  const auto reach_node = [&](GlobalNodeId node) {
    distances[node] = std::min<uint16_t>(distances[node], distance + 1);
  };
  visit_shard_groups(dataset.get_info(), [&](std::span<const ShardId> shards, GlobalNodeId first_node) {
    const ShardData data = dataset.read_shard_edges(shards, pool);
    for (GlobalNodeId row = 0; row + 1 < data.edge_offsets.size(); ++row) {
      const std::span sources(data.edge_sources.data() + data.edge_offsets[row],
                              data.edge_sources.data() + data.edge_offsets[row + 1]);
      if (distances[first_node + row] == distance) {
        std::ranges::for_each(sources, reach_node);
        edge_count += sources.size();
      } else if (has_reverse_hops && std::ranges::any_of(sources, [&](GlobalNodeId source) {
                   return distances[source] == distance;
                 })) {
        reach_node(first_node + row);
      }
    }
  });
  return edge_count;
}

double get_mean_degree(const DatasetInfo& info) {
  return static_cast<double>(info.edge_count) / static_cast<double>(info.node_count);
}

}  // namespace

FieldSize measure_field_size(const ModelSpec& spec, const Dataset& dataset) {
  const program::HopCount hops = count_hops(spec);
  ThreadPool pool(get_core_count());
  Distances distances = mark_targets(spec, dataset, pool);
  FieldSize field;
  FieldLevel level;
  for (uint32_t distance = 0; distance <= hops.count; ++distance) {
    level.node_count += std::ranges::count(distances, distance);
    level.edge_count +=
        distance < hops.count ? follow_edges(dataset, distance, hops.has_reverse_hops, distances, pool) : 0;
    field.push_back(level);
  }
  field.back().edge_count = 0;
  return field;
}

FieldSize assume_field_size(const ModelSpec& spec, const DatasetInfo& info) {
  const program::HopCount hops = count_hops(spec);
  const double degree = get_mean_degree(info);
  const auto node_count = static_cast<double>(info.node_count);
  double share = static_cast<double>(count_batch_rows(spec)) / node_count;
  FieldSize field;
  for (uint32_t distance = 0; distance <= hops.count; ++distance) {
    field.push_back({static_cast<uint64_t>(std::llround(share * node_count)),
                     static_cast<uint64_t>(share * node_count * degree)});
    share = 1 - (1 - share) * std::exp(-share * degree * (hops.has_reverse_hops ? 2 : 1));
  }
  field.back().edge_count = 0;
  return field;
}

double compute_field_share(const FieldSize& field, const DatasetInfo& info) {
  double load = 0;
  double full_load = 0;
  for (const FieldLevel& level : field) {
    const bool has_training_nodes = &level == &field.front() && info.pair_count == 0;
    const uint64_t node_count = has_training_nodes ? info.train_count : info.node_count;
    const double edge_count =
        &level == &field.back() ? 0 : get_mean_degree(info) * static_cast<double>(node_count);
    load += static_cast<double>(compute_owned_load(level.node_count, level.edge_count));
    full_load += static_cast<double>(compute_owned_load(node_count, static_cast<uint64_t>(edge_count)));
  }
  return load / full_load;
}

// journal/batches.md has the measurements.
double get_relative_row_time(const ModelSpec& spec) { return spec.program ? 1.5 : 3; }

}  // namespace halograph
