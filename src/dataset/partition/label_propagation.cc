#include "dataset/partition/label_propagation.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "dataset/partition/label_counter.h"
#include "dataset/permutation.h"

namespace halograph {
namespace {

constexpr size_t kBatchesPerRound = 16;
constexpr size_t kPrefetchDistance = 8;

struct Move {
  uint32_t node = 0;
  uint32_t label = 0;
  bool reduces_cut = false;
};

// A label's rank for one node: the weight of the edges to it, then a random number. The order is total, so
// the best label does not depend on the order of the edges.
using Rating = std::pair<uint64_t, uint64_t>;

struct alignas(64) ThreadState {
  LargeVector<uint32_t> chunk_buffer;
  LargeVector<uint32_t> neighbor_labels;
  // With the moves of the current chunk.
  std::vector<uint32_t> chunk_labels;
  LabelCounter weight_changes;
  LabelCounter edge_weights;
};

class LabelPropagation {
 public:
  LabelPropagation(const StreamedGraph& graph, const PropagationOptions& options, std::span<uint32_t> labels,
                   Workspace& workspace)
      : graph_(graph),
        options_(options),
        node_weights_(graph.get_node_weights()),
        labels_(labels),
        workspace_(workspace),
        label_weights_(options.label_count, 0),
        thread_states_(graph.get_chunk_concurrency(workspace)) {
    for (uint32_t node = 0; node < labels.size(); ++node) {
      label_weights_[labels[node]] += node_weights_[node];
    }
  }

  // Returns the number of moves that reduced the cut.
  uint64_t run_round(int round) {
    const uint64_t seed = hash_keys(options_.seed, round);
    const size_t chunk_count = graph_.get_chunk_count();
    const size_t batch_size = divide_rounding_up(chunk_count, kBatchesPerRound);
    const RandomPermutation chunk_order(chunk_count, seed);
    uint64_t improved_count = 0;
    for (size_t begin = 0; begin < chunk_count; begin += batch_size) {
      std::vector<std::vector<Move>> moves(std::min(batch_size, chunk_count - begin));
      workspace_.run_tasks(moves.size(), thread_states_.size(), [&](size_t index, int thread_index) {
        moves[index] =
            propose_moves(chunk_order.map_index(begin + index), seed, thread_states_[thread_index]);
      });
      for (const std::vector<Move>& chunk_moves : moves) {
        improved_count += apply_moves(chunk_moves);
      }
    }
    return improved_count;
  }

 private:
  std::vector<Move> propose_moves(size_t chunk_index, uint64_t seed, ThreadState& state) const {
    const GraphChunk chunk = graph_.read_chunk(chunk_index, state.chunk_buffer, workspace_);
    const uint32_t node_count = chunk.degrees.size();
    // A loop of its own overlaps the cache misses.
    state.neighbor_labels.resize(chunk.neighbors.size());
    std::ranges::transform(chunk.neighbors, state.neighbor_labels.begin(),
                           [&](uint32_t node) { return labels_[node]; });
    state.chunk_labels.assign(&labels_[chunk.first_node], &labels_[chunk.first_node] + node_count);
    state.weight_changes.reset_entries(2 * node_count);

    std::vector<Move> moves;
    size_t edge = 0;
    for (uint32_t index = 0; index < node_count; ++index) {
      state.edge_weights.reset_entries(std::min(chunk.degrees[index], options_.label_count));
      for (const size_t end = edge + chunk.degrees[index]; edge < end; ++edge) {
        const uint32_t neighbor_index = chunk.neighbors[edge] - chunk.first_node;
        state.edge_weights.add_weight(
            neighbor_index < node_count ? state.chunk_labels[neighbor_index] : state.neighbor_labels[edge],
            chunk.get_weight(edge));
      }
      const uint32_t node = chunk.first_node + index;
      const Move move = choose_label(node, seed, state);
      if (move.label != labels_[node]) {
        state.weight_changes.add_weight(move.label, node_weights_[node]);
        state.weight_changes.add_weight(labels_[node], -uint64_t{node_weights_[node]});
        state.chunk_labels[index] = move.label;
        moves.push_back(move);
      }
    }
    return moves;
  }

  Move choose_label(uint32_t node, uint64_t seed, const ThreadState& state) const {
    const uint32_t current_label = labels_[node];
    const uint64_t node_seed = seed + (uint64_t{node} << 32);
    const uint64_t current_weight = state.edge_weights.get_weight(current_label);
    Move move{node, current_label};
    Rating best_rating{current_weight, mix_bits(node_seed + current_label)};
    uint32_t favorite_label = kNoLabel;
    Rating favorite_rating;
    for (const auto [label, weight] : state.edge_weights.get_entries()) {
      if (weight < best_rating.first || label == current_label) {
        continue;
      }
      const Rating rating{weight, mix_bits(node_seed + label)};
      if (rating < best_rating ||
          (!options_.regions.empty() && options_.regions[label] != options_.regions[node])) {
        continue;
      }
      if (rating > favorite_rating) {
        favorite_label = label;
        favorite_rating = rating;
      }
      if (has_room(label, node_weights_[node] + state.weight_changes.get_weight(label))) {
        move = {node, label, weight > current_weight};
        best_rating = rating;
      }
    }
    if (!options_.favorite_labels.empty()) {
      options_.favorite_labels[node] = favorite_label;
    }
    const bool is_strong_move = best_rating.first >= options_.min_share_of_favorite * favorite_rating.first;
    return is_strong_move ? move : Move{node, current_label};
  }

  bool has_room(uint32_t label, uint64_t added_weight) const {
    return label_weights_[label] + added_weight <= options_.max_label_weight;
  }

  uint64_t apply_moves(const std::vector<Move>& moves) {
    uint64_t improved_count = 0;
    for (size_t index = 0; index < moves.size(); ++index) {
      const Move& later_move = moves[std::min(index + kPrefetchDistance, moves.size() - 1)];
      __builtin_prefetch(&label_weights_[later_move.label], 1);
      __builtin_prefetch(&label_weights_[labels_[later_move.node]], 1);
      const Move& move = moves[index];
      if (has_room(move.label, node_weights_[move.node])) {
        label_weights_[move.label] += node_weights_[move.node];
        label_weights_[std::exchange(labels_[move.node], move.label)] -= node_weights_[move.node];
        improved_count += move.reduces_cut ? 1 : 0;
      }
    }
    return improved_count;
  }

  const StreamedGraph& graph_;
  const PropagationOptions& options_;
  std::span<const uint32_t> node_weights_;
  std::span<uint32_t> labels_;
  Workspace& workspace_;
  LargeVector<uint64_t> label_weights_;
  std::vector<ThreadState> thread_states_;
};

}  // namespace

void propagate_labels(const StreamedGraph& graph, const PropagationOptions& options,
                      std::span<uint32_t> labels, Workspace& workspace) {
  LabelPropagation propagation(graph, options, labels, workspace);
  for (int round = 0; round < options.max_round_count; ++round) {
    if (propagation.run_round(round) <= options.min_improved_share * graph.get_node_count()) {
      break;
    }
  }
}

}  // namespace halograph
