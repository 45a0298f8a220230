// What a dataset asks a model to predict, and the targets of a set of nodes.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/large_vector.h"

namespace halograph {

enum class Task : uint8_t { kMulticlass, kMultilabel, kRegression };

enum class Split : uint8_t { kNone, kTrain, kValidation, kTest };

// "multiclass", "multilabel" or "regression".
std::string_view get_task_name(Task task);

// The inverse of get_task_name. Throws kInvalidArgument.
Task parse_task(std::string_view name);

// One entry per node. Every node in a split has a target.
struct NodeTargets {
  std::vector<Split> splits;
  std::vector<int32_t> classes;  // kMulticlass only. Negative means unlabeled.
  std::vector<float> values;     // Other tasks: [node_count, output_count]. NaN means unlabeled.
  // Each node's finite, non-negative weight in the loss. Empty means 1.
  std::vector<float> sample_weights;
};

// The node pairs of an edge task or of link prediction. One entry per pair.
struct PairData {
  LargeVector<InputPairId> input_pair_ids;
  // GlobalNodeIds in a ShardData, and LocalRowIds in a LocalGraph.
  LargeVector<uint32_t> sources;
  LargeVector<uint32_t> destinations;
  LargeVector<float> features;  // [pair_count, pair_feature_count]
  NodeTargets targets;
  // In a ShardData whose links all join two disjoint sets of nodes, the set of each GlobalNodeId.
  std::vector<bool> node_sides;
  // In a ShardData of a typed graph, samples of the nodes of the sources' and of the destinations' type. The
  // second is empty if the two types are equal.
  std::array<std::vector<GlobalNodeId>, 2> typed_candidates;
};

inline float get_sample_weight(const std::vector<float>& sample_weights, size_t row) {
  return sample_weights.empty() ? 1 : sample_weights[row];
}

}  // namespace halograph
