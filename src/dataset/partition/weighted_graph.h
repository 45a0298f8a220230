// A small undirected graph in memory, such as the shard graph.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace halograph {

struct WeightedEdge {
  uint32_t neighbor = 0;
  uint32_t weight = 0;
};

// Each edge is stored at both ends. There are no self-loops or duplicate edges.
struct WeightedGraph {
  std::vector<uint64_t> node_weights;
  std::vector<uint32_t> edge_offsets = {0};  // [node_count + 1]
  std::vector<WeightedEdge> edges;

  uint32_t get_node_count() const { return edge_offsets.size() - 1; }

  std::span<const WeightedEdge> get_edges(uint32_t node) const {
    return {edges.data() + edge_offsets[node], edges.data() + edge_offsets[node + 1]};
  }
};

// A contracted edge's weight saturates.
constexpr uint32_t clamp_edge_weight(uint64_t weight) { return weight < UINT32_MAX ? weight : UINT32_MAX; }

// Merges groups of nodes of one graph. `graph` must outlive it.
class GraphContractor {
 public:
  explicit GraphContractor(const WeightedGraph& graph);

  // Node g of the result is nodes[group_offsets[g]] up to nodes[group_offsets[g + 1] - 1]. Edges to nodes
  // outside `nodes` are dropped. The time is linear in the edges of `nodes`.
  WeightedGraph contract_groups(std::span<const uint32_t> nodes, std::span<const uint32_t> group_offsets);

 private:
  const WeightedGraph& graph_;
  std::vector<uint32_t> node_groups_;
};

// Bounds the edge count of a graph by dropping light edges: an edge stays with a probability proportional to
// its weight, up to 1. Both directions of an edge get the same decision.
class EdgeSampler {
 public:
  // Call for every edge, before set_max_edge_count.
  void count_edge(uint32_t weight);
  void set_max_edge_count(uint64_t max_edge_count);
  bool should_keep_edge(uint32_t node, WeightedEdge edge) const;

  // Of all counted edges.
  uint64_t get_total_weight() const;

 private:
  double estimate_kept_count(double threshold) const;

  // Indexed by the bit width of the weight.
  std::array<uint64_t, 33> edge_counts_{};
  std::array<uint64_t, 33> weight_sums_{};
  double threshold_ = 0;
};

// should_keep(node, edge) must give the same answer for both directions of an edge.
template <typename Predicate>
WeightedGraph filter_edges(const WeightedGraph& graph, const Predicate& should_keep) {
  WeightedGraph result{graph.node_weights};
  for (uint32_t node = 0; node < graph.get_node_count(); ++node) {
    for (const WeightedEdge edge : graph.get_edges(node)) {
      if (should_keep(node, edge)) {
        result.edges.push_back(edge);
      }
    }
    result.edge_offsets.push_back(result.edges.size());
  }
  return result;
}

// Keeps about `max_edge_count` entries of `graph.edges`.
WeightedGraph sample_edges(const WeightedGraph& graph, uint64_t max_edge_count);

// The total weight of the edges between parts, each counted at both ends.
uint64_t compute_cut_weight(const WeightedGraph& graph, std::span<const uint32_t> parts);

}  // namespace halograph
