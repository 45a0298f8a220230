// Local improvement of a partition of a graph in memory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "dataset/partition/weighted_graph.h"

namespace halograph {

// A part's fill is its weight over its share of the total weight. Deterministic.
class PartitionRefiner {
 public:
  // `shares` has a positive entry per part. A node whose entry in `parts` is shares.size() has no part yet;
  // balance_parts gives it one. `graph` must outlive the refiner.
  PartitionRefiner(const WeightedGraph& graph, std::vector<uint32_t> parts, std::vector<double> shares);

  const std::vector<uint32_t>& get_parts() const { return parts_; }
  double get_max_fill() const;

  // Replaces the graph's node weights.
  void set_node_weights(std::vector<uint64_t> node_weights);

  // Runs short Fiduccia-Mattheyses searches from nodes near the cut, without raising a fill above `max_fill`.
  // Stops when they gain nothing more or have visited `max_edge_visit_count` edges.
  void reduce_cut(double max_fill, uint64_t max_edge_visit_count);

  // Moves nodes out of the parts whose fill exceeds `max_fill`, those that add least to the cut first.
  void balance_parts(double max_fill);

 private:
  struct Move {
    uint32_t node = 0;
    uint32_t part = 0;
    // How much the move reduces the cut.
    int64_t gain = 0;
  };

  double get_fill(uint32_t part, uint64_t added_weight = 0) const {
    return static_cast<double>(part_weights_[part] + added_weight) * inverse_targets_[part];
  }

  // Among the adjacent parts and `extra_part`, those that stay within `max_fill`. Sets the node's gain bound.
  std::optional<Move> find_best_move(uint32_t node, double max_fill, uint32_t extra_part);
  // Returns the move that undoes it.
  Move apply_move(const Move& move);

  // Moves nodes around `seed_node`, even at a loss, and keeps the best prefix. Returns the gain.
  int64_t search_around(uint32_t seed_node, double max_fill);
  bool is_search_candidate(uint32_t node) const;

  std::optional<Move> find_balancing_move(uint32_t node, double max_fill, uint32_t emptiest_part);
  uint32_t find_emptiest_part() const;
  // Moves each node at most once. Returns whether any moved.
  bool run_balancing_round(double max_fill);

  const WeightedGraph& graph_;
  std::vector<uint32_t> parts_;
  std::vector<double> shares_;
  std::vector<uint64_t> node_weights_;
  // Of each evaluated node: its best move's gain, raised by what its neighbors' moves may have added since.
  std::vector<int64_t> gain_bounds_;
  std::vector<int64_t> edge_weight_sums_;
  std::vector<char> is_locked_;
  uint64_t edge_visit_count_ = 0;
  // These three have an extra entry for the nodes without a part.
  std::vector<uint64_t> part_weights_;
  std::vector<double> inverse_targets_;
  std::vector<int64_t> connections_;  // zero between calls of find_best_move
  std::vector<uint32_t> adjacent_parts_;
};

}  // namespace halograph
