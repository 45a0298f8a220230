#include "dataset/partition/refinement.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

namespace halograph {
namespace {

constexpr int kMaxBalancingRoundCount = 8;

}  // namespace

PartitionRefiner::PartitionRefiner(const WeightedGraph& graph, std::vector<uint32_t> parts,
                                   uint32_t part_count)
    : graph_(graph),
      parts_(std::move(parts)),
      part_count_(part_count),
      part_weights_(part_count + 1),
      inverse_targets_(part_count + 1, 1e30),
      connections_(part_count + 1),
      adjacent_parts_(part_count + 2) {
  for (uint32_t node = 0; node < parts_.size(); ++node) {
    part_weights_[parts_[node]] += graph.node_weights[node];
  }
  set_target_shares(std::vector<double>(part_count, 1));
}

void PartitionRefiner::set_target_shares(std::span<const double> shares) {
  const double share_per_weight = std::accumulate(shares.begin(), shares.end(), 0.0) /
                                  std::reduce(part_weights_.begin(), part_weights_.end());
  std::ranges::transform(shares, inverse_targets_.begin(),
                         [&](double share) { return share_per_weight / share; });
}

std::optional<PartitionRefiner::Move> PartitionRefiner::find_best_move(uint32_t node, double max_fill,
                                                                       uint32_t extra_part) {
  size_t adjacent_count = 0;
  for (const WeightedEdge edge : graph_.get_edges(node)) {
    const uint32_t part = parts_[edge.neighbor];
    adjacent_parts_[adjacent_count] = part;
    adjacent_count += connections_[part] == 0 ? 1 : 0;
    connections_[part] += edge.weight;
  }
  adjacent_parts_[adjacent_count] = extra_part;
  adjacent_count += connections_[extra_part] == 0 ? 1 : 0;

  const uint32_t current_part = parts_[node];
  const int64_t current_connection = connections_[current_part];
  std::optional<Move> best_move;
  for (const uint32_t part : std::span(adjacent_parts_).first(adjacent_count)) {
    const int64_t gain = std::exchange(connections_[part], 0) - current_connection;
    const bool is_better = !best_move || gain > best_move->gain ||
                           (gain == best_move->gain && get_fill(part) < get_fill(best_move->part));
    if (is_better && part != current_part && get_fill(part, graph_.node_weights[node]) <= max_fill) {
      best_move = {part, gain};
    }
  }
  return best_move;
}

void PartitionRefiner::move_node(uint32_t node, uint32_t part) {
  part_weights_[part] += graph_.node_weights[node];
  part_weights_[std::exchange(parts_[node], part)] -= graph_.node_weights[node];
}

void PartitionRefiner::reduce_cut(double max_fill, int max_pass_count) {
  // A node is examined again only after a neighbor has moved.
  std::vector<char> is_active(parts_.size(), 1);
  for (int pass = 0; pass < max_pass_count; ++pass) {
    for (uint32_t node = 0; node < parts_.size(); ++node) {
      if (std::exchange(is_active[node], 0) == 0) {
        continue;
      }
      const std::optional<Move> move = find_best_move(node, max_fill, parts_[node]);
      if (move && (move->gain > 0 || (move->gain == 0 && get_fill(move->part, graph_.node_weights[node]) <
                                                             get_fill(parts_[node])))) {
        move_node(node, move->part);
        for (const WeightedEdge edge : graph_.get_edges(node)) {
          is_active[edge.neighbor] = 1;
        }
      }
    }
  }
}

uint32_t PartitionRefiner::find_emptiest_part() const {
  uint32_t emptiest_part = 0;
  for (uint32_t part = 1; part < part_count_; ++part) {
    emptiest_part = get_fill(part, 1) < get_fill(emptiest_part, 1) ? part : emptiest_part;
  }
  return emptiest_part;
}

std::optional<PartitionRefiner::Move> PartitionRefiner::find_balancing_move(uint32_t node, double max_fill,
                                                                            uint32_t emptiest_part) {
  const double current_fill = get_fill(parts_[node]);
  // A node that fits nowhere still moves if that lowers the larger of the two fills.
  const double min_fill = get_fill(emptiest_part, graph_.node_weights[node]);
  if (current_fill <= max_fill || min_fill >= current_fill) {
    return std::nullopt;
  }
  return find_best_move(node, std::max(max_fill, min_fill), emptiest_part);
}

bool PartitionRefiner::run_balancing_round(double max_fill) {
  uint32_t emptiest_part = find_emptiest_part();
  // A queued gain is an upper bound; the move is evaluated again when it reaches the top.
  std::priority_queue<std::pair<double, uint32_t>> queue;
  std::vector<std::optional<int64_t>> queued_gains(parts_.size());
  const auto enqueue_node = [&](uint32_t node, int64_t gain) {
    queued_gains[node] = gain;
    queue.emplace(static_cast<double>(gain) / graph_.node_weights[node], node);
  };
  for (uint32_t node = 0; node < parts_.size(); ++node) {
    if (const std::optional<Move> move = find_balancing_move(node, max_fill, emptiest_part)) {
      enqueue_node(node, move->gain);
    }
  }
  bool has_moved = false;
  while (!queue.empty()) {
    const auto [priority, node] = queue.top();
    queue.pop();
    if (!queued_gains[node] ||
        priority != static_cast<double>(*queued_gains[node]) / graph_.node_weights[node]) {
      continue;
    }
    const int64_t queued_gain = *std::exchange(queued_gains[node], std::nullopt);
    const std::optional<Move> move = find_balancing_move(node, max_fill, emptiest_part);
    if (!move) {
      continue;
    }
    if (move->gain < queued_gain) {
      enqueue_node(node, move->gain);
      continue;
    }
    for (const WeightedEdge edge : graph_.get_edges(node)) {
      if (queued_gains[edge.neighbor] && parts_[edge.neighbor] == parts_[node]) {
        enqueue_node(edge.neighbor, *queued_gains[edge.neighbor] + 2 * int64_t{edge.weight});
      }
    }
    move_node(node, move->part);
    emptiest_part = move->part == emptiest_part ? find_emptiest_part() : emptiest_part;
    has_moved = true;
  }
  return has_moved;
}

void PartitionRefiner::balance_parts(double max_fill) {
  for (int round = 0; round < kMaxBalancingRoundCount && run_balancing_round(max_fill); ++round) {
  }
}

}  // namespace halograph
