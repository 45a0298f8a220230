#include "dataset/partition/refinement.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

namespace halograph {
namespace {

constexpr int kMaxRefinementBalancingRoundCount = 8;
constexpr int kMaxSearchRoundCount = 8;
// A search ends this many moves after its best state.
constexpr size_t kMaxMovesWithoutGain = 16;
// A search leaves out the nodes whose move would lose more than this share of their edge weight.
constexpr double kMaxLossShare = 0.3;
// It also leaves out hubs, which are costly to evaluate and adjacent to most searches.
constexpr size_t kMaxSearchDegree = 1024;

// The fill per unit of weight of the nodes without a part.
constexpr double kUnassignedFill = 1e30;

}  // namespace

PartitionRefiner::PartitionRefiner(const WeightedGraph& graph, std::vector<uint32_t> parts,
                                   std::vector<double> shares)
    : graph_(graph),
      parts_(std::move(parts)),
      shares_(std::move(shares)),
      gain_bounds_(parts_.size()),
      edge_weight_sums_(parts_.size()),
      is_locked_(parts_.size()),
      inverse_targets_(shares_.size() + 1, kUnassignedFill),
      connections_(shares_.size() + 1),
      adjacent_parts_(shares_.size() + 2) {
  set_node_weights(graph.node_weights);
}

void PartitionRefiner::set_node_weights(std::vector<uint64_t> node_weights) {
  node_weights_ = std::move(node_weights);
  part_weights_.assign(shares_.size() + 1, 0);
  for (uint32_t node = 0; node < parts_.size(); ++node) {
    part_weights_[parts_[node]] += node_weights_[node];
  }
  const double share_per_weight = std::accumulate(shares_.begin(), shares_.end(), 0.0) /
                                  std::reduce(part_weights_.begin(), part_weights_.end());
  std::ranges::transform(shares_, inverse_targets_.begin(),
                         [&](double share) { return share_per_weight / share; });
}

double PartitionRefiner::get_max_fill() const {
  double max_fill = 0;
  for (uint32_t part = 0; part < part_weights_.size(); ++part) {
    max_fill = std::max(max_fill, get_fill(part));
  }
  return max_fill;
}

std::optional<PartitionRefiner::Move> PartitionRefiner::find_best_move(uint32_t node, double max_fill,
                                                                       uint32_t extra_part) {
  size_t adjacent_count = 0;
  int64_t edge_weight_sum = 0;
  for (const WeightedEdge edge : graph_.get_edges(node)) {
    const uint32_t part = parts_[edge.neighbor];
    adjacent_parts_[adjacent_count] = part;
    adjacent_count += connections_[part] == 0 ? 1 : 0;
    connections_[part] += edge.weight;
    edge_weight_sum += edge.weight;
  }
  adjacent_parts_[adjacent_count] = extra_part;
  adjacent_count += connections_[extra_part] == 0 ? 1 : 0;
  edge_weight_sums_[node] = edge_weight_sum;
  edge_visit_count_ += graph_.get_edges(node).size() + 1;

  const uint32_t current_part = parts_[node];
  const int64_t current_connection = connections_[current_part];
  std::optional<Move> best_move;
  for (const uint32_t part : std::span(adjacent_parts_).first(adjacent_count)) {
    const int64_t gain = std::exchange(connections_[part], 0) - current_connection;
    const bool is_better = !best_move || gain > best_move->gain ||
                           (gain == best_move->gain && get_fill(part) < get_fill(best_move->part));
    if (is_better && part != current_part && get_fill(part, node_weights_[node]) <= max_fill) {
      best_move = {node, part, gain};
    }
  }
  gain_bounds_[node] = best_move ? best_move->gain : -current_connection;
  return best_move;
}

PartitionRefiner::Move PartitionRefiner::apply_move(const Move& move) {
  const uint32_t previous_part = std::exchange(parts_[move.node], move.part);
  part_weights_[move.part] += node_weights_[move.node];
  part_weights_[previous_part] -= node_weights_[move.node];
  gain_bounds_[move.node] = -move.gain;
  for (const WeightedEdge edge : graph_.get_edges(move.node)) {
    const uint32_t part = parts_[edge.neighbor];
    gain_bounds_[edge.neighbor] += int64_t{edge.weight} * (part == previous_part ? 2
                                                           : part == move.part   ? -1
                                                                                 : 1);
  }
  edge_visit_count_ += graph_.get_edges(move.node).size();
  return {move.node, previous_part, -move.gain};
}

bool PartitionRefiner::is_search_candidate(uint32_t node) const {
  return gain_bounds_[node] > -kMaxLossShare * edge_weight_sums_[node] && is_locked_[node] == 0;
}

int64_t PartitionRefiner::search_around(uint32_t seed_node, double max_fill) {
  std::priority_queue<std::pair<int64_t, uint32_t>> queue;
  queue.emplace(gain_bounds_[seed_node], seed_node);
  std::vector<Move> undo_moves;  // since the best state
  int64_t best_gain = 0;
  int64_t gain = 0;
  while (!queue.empty() && undo_moves.size() < kMaxMovesWithoutGain) {
    const auto [queued_gain, node] = queue.top();
    queue.pop();
    const std::optional<Move> move =
        is_search_candidate(node) ? find_best_move(node, max_fill, parts_[node]) : std::nullopt;
    if (move && move->gain < queued_gain) {
      queue.emplace(move->gain, node);
    } else if (move) {
      undo_moves.push_back(apply_move(*move));
      is_locked_[node] = 1;
      gain += move->gain;
      if (gain >= best_gain) {
        best_gain = gain;
        undo_moves.clear();
      }
      for (const WeightedEdge edge : graph_.get_edges(node)) {
        if (is_search_candidate(edge.neighbor) &&
            graph_.get_edges(edge.neighbor).size() <= kMaxSearchDegree) {
          queue.emplace(gain_bounds_[edge.neighbor], edge.neighbor);
        }
      }
    }
  }
  for (; !undo_moves.empty(); undo_moves.pop_back()) {
    apply_move(undo_moves.back());
  }
  return best_gain;
}

void PartitionRefiner::reduce_cut(double max_fill, uint64_t max_edge_visit_count) {
  edge_visit_count_ = 0;
  bool has_gained = true;
  for (int round = 0; round < kMaxSearchRoundCount && has_gained && edge_visit_count_ < max_edge_visit_count;
       ++round) {
    // Each round takes the moves that gain by themselves, and then moves each node in at most one search.
    has_gained = false;
    std::ranges::fill(is_locked_, 0);
    for (uint32_t node = 0; node < parts_.size(); ++node) {
      if (round == 0 || is_search_candidate(node)) {
        if (const std::optional<Move> move = find_best_move(node, max_fill, parts_[node]);
            move && move->gain > 0) {
          apply_move(*move);
          has_gained = true;
        }
      }
    }
    const uint64_t search_end = edge_visit_count_ + max_edge_visit_count / kMaxSearchRoundCount * 2;
    for (uint32_t index = 0; index < parts_.size() && edge_visit_count_ < search_end; ++index) {
      const uint32_t node = (index + round * parts_.size() / kMaxSearchRoundCount) % parts_.size();
      has_gained |= is_search_candidate(node) && search_around(node, max_fill) > 0;
    }
  }
}

uint32_t PartitionRefiner::find_emptiest_part() const {
  uint32_t emptiest_part = 0;
  for (uint32_t part = 1; part < shares_.size(); ++part) {
    emptiest_part = get_fill(part, 1) < get_fill(emptiest_part, 1) ? part : emptiest_part;
  }
  return emptiest_part;
}

std::optional<PartitionRefiner::Move> PartitionRefiner::find_balancing_move(uint32_t node, double max_fill,
                                                                            uint32_t emptiest_part) {
  const double current_fill = get_fill(parts_[node]);
  // A node that fits nowhere still moves if it ends at least halfway closer to the limit.
  const double min_fill = get_fill(emptiest_part, node_weights_[node]);
  if (current_fill <= max_fill || min_fill >= (current_fill + max_fill) / 2) {
    return std::nullopt;
  }
  return find_best_move(node, std::max(max_fill, min_fill), emptiest_part);
}

bool PartitionRefiner::run_balancing_round(double max_fill) {
  uint32_t emptiest_part = find_emptiest_part();
  // A queued priority is an upper bound; the move is evaluated again when it reaches the top.
  std::priority_queue<std::pair<double, uint32_t>> queue;
  const auto get_priority = [&](uint32_t node) {
    return static_cast<double>(gain_bounds_[node]) / node_weights_[node];
  };
  std::vector<bool> is_queued(parts_.size());
  for (uint32_t node = 0; node < parts_.size(); ++node) {
    if (find_balancing_move(node, max_fill, emptiest_part)) {
      is_queued[node] = true;
      queue.emplace(get_priority(node), node);
    }
  }
  bool has_moved = false;
  while (!queue.empty()) {
    const auto [priority, node] = queue.top();
    queue.pop();
    const std::optional<Move> move =
        is_queued[node] ? find_balancing_move(node, max_fill, emptiest_part) : std::nullopt;
    is_queued[node] = move && get_priority(node) < priority;
    if (is_queued[node]) {
      queue.emplace(get_priority(node), node);
    } else if (move) {
      const uint32_t previous_part = apply_move(*move).part;
      for (const WeightedEdge edge : graph_.get_edges(node)) {
        if (is_queued[edge.neighbor] && parts_[edge.neighbor] == previous_part) {
          queue.emplace(get_priority(edge.neighbor), edge.neighbor);
        }
      }
      emptiest_part = move->part == emptiest_part ? find_emptiest_part() : emptiest_part;
      has_moved = true;
    }
  }
  return has_moved;
}

void PartitionRefiner::balance_parts(double max_fill) {
  for (int round = 0; round < kMaxRefinementBalancingRoundCount && run_balancing_round(max_fill); ++round) {
  }
}

}  // namespace halograph
