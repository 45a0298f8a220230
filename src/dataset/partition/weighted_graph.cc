#include "dataset/partition/weighted_graph.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/random.h"

namespace halograph {
namespace {

constexpr uint32_t kNoGroup = UINT32_MAX;

}  // namespace

GraphContractor::GraphContractor(const WeightedGraph& graph)
    : graph_(graph), node_groups_(graph.get_node_count(), kNoGroup) {}

WeightedGraph GraphContractor::contract_groups(std::span<const uint32_t> nodes,
                                               std::span<const uint32_t> group_offsets) {
  const uint32_t group_count = group_offsets.size() - 1;
  const auto get_members = [&](uint32_t group) {
    return nodes.subspan(group_offsets[group], group_offsets[group + 1] - group_offsets[group]);
  };
  for (uint32_t group = 0; group < group_count; ++group) {
    for (const uint32_t node : get_members(group)) {
      node_groups_[node] = group;
    }
  }
  WeightedGraph result{std::vector<uint64_t>(group_count)};
  std::vector<uint64_t> weights(group_count);
  for (uint32_t group = 0; group < group_count; ++group) {
    for (const uint32_t node : get_members(group)) {
      result.node_weights[group] += graph_.node_weights[node];
      for (const WeightedEdge edge : graph_.get_edges(node)) {
        const uint32_t neighbor = node_groups_[edge.neighbor];
        if (neighbor == kNoGroup || neighbor == group) {
          continue;
        }
        if (weights[neighbor] == 0) {
          result.edges.push_back({neighbor});
        }
        weights[neighbor] += edge.weight;
      }
    }
    for (WeightedEdge& edge : std::span(result.edges).subspan(result.edge_offsets.back())) {
      edge.weight = clamp_edge_weight(std::exchange(weights[edge.neighbor], 0));
    }
    result.edge_offsets.push_back(result.edges.size());
  }
  for (const uint32_t node : nodes) {
    node_groups_[node] = kNoGroup;
  }
  return result;
}

void EdgeSampler::count_edge(uint32_t weight) {
  ++edge_counts_[std::bit_width(weight)];
  weight_sums_[std::bit_width(weight)] += weight;
}

uint64_t EdgeSampler::get_total_weight() const {
  return std::reduce(weight_sums_.begin(), weight_sums_.end());
}

double EdgeSampler::estimate_kept_count(double threshold) const {
  double count = 0;
  for (size_t bit_width = 0; bit_width < edge_counts_.size(); ++bit_width) {
    count += std::min<double>(edge_counts_[bit_width], weight_sums_[bit_width] / threshold);
  }
  return count;
}

void EdgeSampler::set_max_edge_count(uint64_t max_edge_count) {
  constexpr double kThresholdStep = 1.05;
  threshold_ = 1;
  while (estimate_kept_count(threshold_) > max_edge_count) {
    threshold_ *= kThresholdStep;
  }
}

bool EdgeSampler::should_keep_edge(uint32_t node, WeightedEdge edge) const {
  const auto [low, high] = std::minmax(node, edge.neighbor);
  return edge.weight > threshold_ * convert_to_unit_interval(mix_bits(uint64_t{low} << 32 | high));
}

WeightedGraph sample_edges(const WeightedGraph& graph, uint64_t max_edge_count) {
  EdgeSampler sampler;
  for (const WeightedEdge edge : graph.edges) {
    sampler.count_edge(edge.weight);
  }
  sampler.set_max_edge_count(max_edge_count);
  return filter_edges(graph,
                      [&](uint32_t node, WeightedEdge edge) { return sampler.should_keep_edge(node, edge); });
}

uint64_t compute_cut_weight(const WeightedGraph& graph, std::span<const uint32_t> parts) {
  uint64_t cut_weight = 0;
  for (uint32_t node = 0; node < graph.get_node_count(); ++node) {
    for (const WeightedEdge edge : graph.get_edges(node)) {
      cut_weight += parts[edge.neighbor] != parts[node] ? edge.weight : 0;
    }
  }
  return cut_weight;
}

}  // namespace halograph
