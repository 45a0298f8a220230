// Layer types that normalize by edge weights must not depend on the magnitude of those weights.
#include <gtest/gtest.h>

#include <cmath>

#include "common/random.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"

namespace halograph {
namespace {

// Every node has one self-loop. The weights are 1 to 7 times 2^exponent, so subnormal ones are exact too.
TestGraph make_weighted_graph(int exponent) {
  TestGraph graph = make_test_graph({.has_edge_weights = true});
  std::erase_if(graph.edges, [](const TestEdge& edge) { return edge.source == edge.destination; });
  for (uint32_t node = 0; node < graph.node_count; ++node) {
    graph.edges.push_back({node, node});
  }
  for (TestEdge& edge : graph.edges) {
    edge.weight = std::ldexp(static_cast<float>(1 + hash_keys(edge.source, edge.destination) % 7), exponent);
  }
  return graph;
}

void expect_similar_values(const std::vector<float>& actual, const std::vector<float>& expected) {
  EXPECT_LT(compute_relative_error(actual, std::vector<double>(expected.begin(), expected.end())), 1e-5);
}

TEST(EdgeWeightMagnitudeTest, SubnormalAndHugeWeightsChangeNoScoreOrGradient) {
  const PartitioningOptions partitioning = {.first_nodes = {0, 150}};
  const TestGraph graph = make_weighted_graph(0);
  for (const char* model_name : {"sage", "gcn"}) {
    for (const char* precision : {"fp32", "int16"}) {
      const ModelSpec spec = {{.model = model_name, .hidden = 24, .precision = precision},
                              graph.feature_count,
                              TestGraphOptions{}.class_count,
                              Task::kMulticlass,
                              /*dataset_has_edge_weights=*/true};
      const std::vector<float> weights = make_initial_weights(spec);
      PartitionedModel reference(spec, graph, partitioning);
      const std::vector<float> expected_gradient = reference.compute_gradient(weights, 0).gradient;
      const std::vector<float> expected_scores = reference.evaluate_nodes(weights).scores;
      for (const int exponent : {-148, -130, 124}) {
        SCOPED_TRACE(testing::Message() << model_name << ' ' << precision << " exponent=" << exponent);
        const TestGraph scaled_graph = make_weighted_graph(exponent);
        PartitionedModel model(spec, scaled_graph, partitioning);
        expect_similar_values(model.compute_gradient(weights, 0).gradient, expected_gradient);
        expect_similar_values(model.evaluate_nodes(weights).scores, expected_scores);
      }
    }
  }
}

}  // namespace
}  // namespace halograph
