// Local improvement of a partition of a graph in memory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "dataset/partition/weighted_graph.h"

namespace halograph {

// A part's fill is its weight over its target. `graph` must outlive the refiner. Deterministic.
class PartitionRefiner {
 public:
  // A node whose entry in `parts` is `part_count` has no part yet; balance_parts gives it one.
  PartitionRefiner(const WeightedGraph& graph, std::vector<uint32_t> parts, uint32_t part_count);

  const std::vector<uint32_t>& get_parts() const { return parts_; }
  uint64_t get_part_weight(uint32_t part) const { return part_weights_[part]; }

  // Makes the targets, which are equal at first, proportional to `shares`, which are positive.
  void set_target_shares(std::span<const double> shares);

  // Moves nodes to the part that most of their edges lead to, without raising a fill above `max_fill`.
  void reduce_cut(double max_fill, int max_pass_count);

  // Moves nodes out of the parts whose fill exceeds `max_fill`, those that add least to the cut first.
  void balance_parts(double max_fill);

 private:
  struct Move {
    uint32_t part = 0;
    // How much the move reduces the cut.
    int64_t gain = 0;
  };

  double get_fill(uint32_t part, uint64_t added_weight = 0) const {
    return static_cast<double>(part_weights_[part] + added_weight) * inverse_targets_[part];
  }

  // Among the adjacent parts and `extra_part`, those that stay within `max_fill`.
  std::optional<Move> find_best_move(uint32_t node, double max_fill, uint32_t extra_part);
  std::optional<Move> find_balancing_move(uint32_t node, double max_fill, uint32_t emptiest_part);
  uint32_t find_emptiest_part() const;
  // Moves each node at most once. Returns whether any moved.
  bool run_balancing_round(double max_fill);
  void move_node(uint32_t node, uint32_t part);

  const WeightedGraph& graph_;
  std::vector<uint32_t> parts_;
  uint32_t part_count_;
  // These three have an extra entry for the nodes without a part.
  std::vector<uint64_t> part_weights_;
  std::vector<double> inverse_targets_;
  std::vector<int64_t> connections_;  // zero between calls of find_best_move
  std::vector<uint32_t> adjacent_parts_;
};

}  // namespace halograph
