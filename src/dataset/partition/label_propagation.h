// Size-capped label propagation, which both clusters a graph and refines a partition.
#pragma once

#include <cstdint>
#include <span>

#include "dataset/partition/streamed_graph.h"

namespace halograph {

constexpr uint32_t kNoLabel = UINT32_MAX;

struct PropagationOptions {
  uint32_t label_count = 0;
  uint64_t max_label_weight = 0;
  int max_round_count = 0;
  // It stops after a round in which a smaller share of the nodes reduced the cut.
  double min_improved_share = 0;
  uint64_t seed = 0;
  // If not empty, labels are nodes, and a node takes only the label of a node of its own region.
  std::span<const uint32_t> regions;
  // If not empty, receives each node's best other label regardless of its weight, or kNoLabel.
  std::span<uint32_t> favorite_labels;
  // A node whose favorite label is full takes another only if that has this share of the favorite's edges.
  double min_share_of_favorite = 0;
};

// In each round, each node takes the label that most of its edges lead to, unless that label is full.
//
// A round is a sequence of batches of chunks. The chunks of a batch run in parallel, and each sees only its
// own moves; the moves are then applied in chunk order. So the result does not depend on the threads.
void propagate_labels(const StreamedGraph& graph, const PropagationOptions& options,
                      std::span<uint32_t> labels, Workspace& workspace);

}  // namespace halograph
