#include "tests/model/test_graph.h"

#include <limits>

#include "common/random.h"

namespace halograph {

TestGraph make_test_graph(const TestGraphOptions& options) {
  const uint32_t node_count = options.node_count;
  uint64_t counter = 0;
  const auto draw_index = [&](uint32_t bound) { return convert_to_index(hash_keys(1, counter++), bound); };
  const auto draw_fraction = [&] { return convert_to_unit_interval(hash_keys(2, counter++)); };
  TestGraph graph{.node_count = node_count,
                  .feature_count = options.feature_count,
                  .has_edge_weights = options.has_edge_weights};
  const auto add_edge = [&](uint32_t source, uint32_t destination) {
    if (source % 17 != 16 && destination % 17 != 16) {
      const float weight = 0.25F + draw_fraction();
      // GCN refuses duplicate self-loops with different weights.
      graph.edges.push_back({source, destination, source == destination ? 1.5F : weight});
    }
  };
  for (uint32_t node = 0; node < node_count; ++node) {
    for (uint32_t remaining = draw_index(2 * options.mean_degree); remaining > 0; --remaining) {
      add_edge((node + draw_index(draw_index(40) == 0 ? node_count : 6)) % node_count, node);
    }
    if (node % 5 == 0) {
      add_edge(node, 0);
      add_edge(node_count - 1, node);
    }
    const bool is_training = draw_fraction() < options.training_fraction;
    const Split other_split = node % 3 == 0   ? Split::kNone
                              : node % 3 == 1 ? Split::kValidation
                                              : Split::kTest;
    graph.targets.splits.push_back(is_training ? Split::kTrain : other_split);
    graph.targets.classes.push_back(graph.targets.splits.back() == Split::kNone
                                        ? -1
                                        : static_cast<int32_t>(draw_index(options.class_count)));
    for (uint32_t column = 0; column < options.feature_count; ++column) {
      graph.features.push_back(options.has_sparse_features && draw_index(100) > 0 ? 0
                                                                                  : 4 * draw_fraction() - 2);
    }
  }
  for (size_t index = 0;
       options.task != Task::kMulticlass && index < size_t{node_count} * options.class_count; ++index) {
    const float value =
        options.task == Task::kRegression ? 4 * draw_fraction() - 1 : static_cast<float>(draw_index(2));
    graph.targets.values.push_back(draw_index(10) == 0 ? std::numeric_limits<float>::quiet_NaN() : value);
  }
  for (TestEdge& edge : graph.edges) {
    while (edge.features.size() < options.edge_feature_count) {
      edge.features.push_back(2 * draw_fraction() - 1);
    }
  }
  return graph;
}

}  // namespace halograph
