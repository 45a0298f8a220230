#include "dataset/partition/bisection_order.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "dataset/partition/metis.h"

namespace halograph {
namespace {

constexpr uint32_t kMinMetisNodeCount = 4;

class RecursiveBisection {
 public:
  RecursiveBisection(const WeightedGraph& graph, std::span<const uint32_t> regions, uint64_t seed)
      : graph_(graph),
        regions_(regions),
        seed_(seed),
        total_weight_(std::reduce(graph.node_weights.begin(), graph.node_weights.end())),
        contractor_(graph),
        order_{std::vector<uint32_t>(regions.size()), std::vector<float>(regions.size(), 1)},
        positions_(regions.size()),
        sides_(regions.size()) {
    std::iota(order_.nodes.begin(), order_.nodes.end(), 0);
    std::ranges::stable_sort(order_.nodes, {}, [&](uint32_t node) { return regions[node]; });
  }

  BisectionOrder compute_order() && {
    std::vector<std::pair<uint32_t, uint32_t>> ranges = {{0, order_.nodes.size()}};
    while (!ranges.empty()) {
      const auto [begin, end] = ranges.back();
      ranges.pop_back();
      if (end - begin > 1) {
        const uint32_t middle = bisect_range(begin, end);
        ranges.insert(ranges.end(), {{middle, end}, {begin, middle}});
      }
    }
    return std::move(order_);
  }

 private:
  // Reorders the range and returns where its second half begins.
  uint32_t bisect_range(uint32_t begin, uint32_t end) {
    const std::span<uint32_t> nodes(&order_.nodes[begin], end - begin);
    const std::vector<uint32_t> group_offsets = find_groups(nodes);
    const WeightedGraph subgraph = contractor_.contract_groups(nodes, group_offsets);
    const std::vector<uint32_t> group_sides = bisect_graph(subgraph);
    for (uint32_t group = 0; group < group_sides.size(); ++group) {
      for (uint32_t index = group_offsets[group]; index < group_offsets[group + 1]; ++index) {
        sides_[nodes[index]] = group_sides[group];
      }
    }
    const uint32_t first_side = choose_first_side(begin, end);
    const uint32_t middle = end - std::ranges::stable_partition(nodes, [&](uint32_t node) {
                                    return sides_[node] == first_side;
                                  }).size();
    for (uint32_t position = begin; position < end; ++position) {
      positions_[order_.nodes[position]] = position;
    }
    order_.split_shares[middle] = static_cast<float>(
        std::reduce(subgraph.node_weights.begin(), subgraph.node_weights.end()) / total_weight_);
    return middle;
  }

  // The units that a bisection keeps whole: the regions of a range that has several, otherwise its nodes.
  std::vector<uint32_t> find_groups(std::span<const uint32_t> nodes) const {
    const bool has_one_region = regions_[nodes.front()] == regions_[nodes.back()];
    std::vector<uint32_t> offsets = {0};
    for (uint32_t index = 1; index <= nodes.size(); ++index) {
      if (has_one_region || index == nodes.size() || regions_[nodes[index]] != regions_[nodes[index - 1]]) {
        offsets.push_back(index);
      }
    }
    return offsets;
  }

  // Neither side is empty.
  std::vector<uint32_t> bisect_graph(const WeightedGraph& graph) const {
    const uint32_t node_count = graph.get_node_count();
    if (node_count >= kMinMetisNodeCount) {
      std::vector<uint32_t> sides = partition_with_metis(graph, 2, seed_);
      if (std::ranges::min(sides) != std::ranges::max(sides)) {
        return sides;
      }
    }
    std::vector<uint32_t> sides(node_count / 2, 0);
    sides.resize(node_count, 1);
    return sides;
  }

  // The side with more edges to the nodes just before the range, and fewer to those just after it.
  uint32_t choose_first_side(uint32_t begin, uint32_t end) const {
    const uint32_t size = end - begin;
    std::array<int64_t, 2> scores{};
    for (const uint32_t node : std::span(&order_.nodes[begin], size)) {
      for (const WeightedEdge edge : graph_.get_edges(node)) {
        const uint32_t position = positions_[edge.neighbor];
        scores[sides_[node]] += begin - 1 - position < size ? edge.weight : 0;
        scores[sides_[node]] -= position - end < size ? edge.weight : 0;
      }
    }
    return scores[1] > scores[0] ? 1 : 0;
  }

  const WeightedGraph& graph_;
  std::span<const uint32_t> regions_;
  uint64_t seed_;
  double total_weight_;
  GraphContractor contractor_;
  BisectionOrder order_;
  // The inverse of order_.nodes, after the first bisection.
  std::vector<uint32_t> positions_;
  std::vector<uint32_t> sides_;
};

}  // namespace

BisectionOrder order_by_bisection(const WeightedGraph& graph, std::span<const uint32_t> regions,
                                  uint64_t seed) {
  return RecursiveBisection(graph, regions, seed).compute_order();
}

}  // namespace halograph
