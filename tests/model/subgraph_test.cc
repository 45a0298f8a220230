// Random models on graphs of several subgraphs, against the float64 reference.
#include <gtest/gtest.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "common/random.h"
#include "kernels/strips.h"
#include "model/subgraph_rows.h"
#include "tests/model/network_reference.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr Step kStep = 3;

struct RandomCase {
  ModelSpec spec;
  TestGraph graph;
  PartitioningOptions partitioning;
};

RandomCase make_random_case(uint64_t seed) {
  auto draw_index = [seed, draw_count = 0](uint32_t count) mutable {
    return convert_to_index(hash_keys(seed, ++draw_count), count);
  };
  const auto draw_element = [&]<typename Value>(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  };
  const TestGraphOptions options = {
      .node_count = 600 + draw_index(1200),
      .feature_count = draw_element({5U, 32U, 64U, 140U}),
      .class_count = draw_element({3U, 16U, 37U}),
      .training_fraction = draw_element({0.004F, 0.03F, 0.3F, 1.0F}),
      .mean_degree = draw_element({2U, 5U}),
      .has_edge_weights = draw_index(2) == 0,
      .has_sparse_features = draw_index(4) == 0,
      .task = draw_element({Task::kMulticlass, Task::kMulticlass, Task::kMultilabel})};
  TestGraph graph = make_test_graph(options);
  graph.targets.splits[1] = Split::kTrain;
  graph.targets.classes[1] = 0;
  // Without locality, subgraphs share their sources.
  if (draw_index(3) == 0) {
    for (TestEdge& edge : graph.edges) {
      edge.source = edge.source == edge.destination ? edge.source : draw_index(graph.node_count);
      edge.weight = edge.source == edge.destination ? 1.5F : edge.weight;
    }
  }
  JobConfig config = {.model = draw_element({"sage", "sage", "gcn", "gin"}),
                      .layers = 1 + draw_index(5),
                      .hidden = draw_element({12, 32, 48, 64, 128})};
  config.dropout = draw_element({0.0, 0.2});
  config.layer_norm = draw_index(4) == 0;
  config.residual = draw_index(3) == 0;
  config.linear_residual = !config.residual && draw_index(4) == 0;
  config.input_projection = draw_index(5) == 0;
  config.linear_head = draw_element({"auto", "auto", "on"});
  ModelSpec spec = {config, options.feature_count, options.class_count, options.task,
                    options.has_edge_weights};
  spec.recomputes_activations = draw_index(4) == 0;
  PartitioningOptions partitioning = {.is_fresh = draw_index(3) > 0};
  if (draw_index(3) > 0) {
    partitioning.first_nodes = {0, 100 + draw_index(100), 300 + draw_index(300)};
  }
  return {spec, std::move(graph), partitioning};
}

double compute_dot_product(std::span<const float> left, std::span<const float> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0, std::plus(),
                            std::multiplies<double>());
}

class RandomSubgraphTest : public testing::TestWithParam<int> {
 protected:
  GradientResult compute_gradient(const char* precision, int thread_count = 1) {
    case_.spec.config.precision = precision;
    case_.partitioning.thread_count = thread_count;
    return PartitionedModel(case_.spec, case_.graph, case_.partitioning).compute_gradient(weights_, kStep);
  }

  RandomCase case_ = make_random_case(GetParam());
  std::vector<float> weights_ = make_initial_weights(case_.spec);
};

TEST_P(RandomSubgraphTest, MatchesTheReferenceWithTheSameBitsOnAllThreadsAndInstructionSets) {
  SCOPED_TRACE(format_job_config(case_.spec.config).dump());
  std::vector<float> direction(weights_.size());
  for (const TensorLayout& layout : get_tensor_layouts(case_.spec)) {
    for (size_t index = layout.offset;
         !layout.is_constant_zero && index < layout.offset + layout.element_count; ++index) {
      direction[index] = 2 * convert_to_unit_interval(hash_keys(1, index)) - 1;
      // An initial bias of 0 puts empty rows at the ReLU's corner, where the loss has no derivative.
      weights_[index] += layout.shape.size() == 1 ? direction[index] / 10 : 0;
    }
  }
  constexpr double kDistance = 1e-7;
  std::vector<double> weights(weights_.begin(), weights_.end());
  const double expected_loss = compute_network_reference(case_.spec, case_.graph, weights, kStep).loss;
  std::ranges::transform(weights, direction, weights.begin(),
                         [](double weight, float step) { return weight + kDistance * step; });
  const double expected_slope =
      (compute_network_reference(case_.spec, case_.graph, weights, kStep).loss - expected_loss) / kDistance;

  const GradientResult exact = compute_gradient("fp32");
  EXPECT_NEAR(exact.loss, expected_loss, 1e-5 * expected_loss);
  EXPECT_NEAR(compute_dot_product(exact.gradient, direction), expected_slope,
              1e-3 * std::sqrt(compute_dot_product(exact.gradient, exact.gradient)));
  // On so few nodes, a ReLU that changes its sign is a large error of the gradient.
  for (const auto& [precision, tolerance] : {std::pair{"fp32", 1e-9}, {"int16", 0.05}, {"mixed", 0.15}}) {
    SCOPED_TRACE(precision);
    const GradientResult result = compute_gradient(precision, /*thread_count=*/3);
    EXPECT_NEAR(result.loss, exact.loss, 1e-3 * exact.loss);
    EXPECT_LT(compute_relative_error(result.gradient,
                                     std::vector<double>(exact.gradient.begin(), exact.gradient.end())),
              tolerance);
    run_on_each_instruction_set([&] {
      if (has_integer_strips() && get_instruction_set() != InstructionSet::kAvx512Bf16) {
        const GradientResult other = compute_gradient(precision);
        EXPECT_EQ(other.loss, result.loss);
        EXPECT_TRUE(other.gradient == result.gradient);
      }
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSubgraphTest, testing::Range(0, 32));

// A row that the pass computed would spread its NaN to the weights' gradient.
TEST(SubgraphTest, RowsThatTheLossDoesNotReachAreNotComputed) {
  constexpr uint32_t kNodeCount = 2000;
  // Node i reads nodes i + 1 and i + 2. Beyond the padding of their lists, five layers reach 10 further
  // nodes.
  TestGraph graph = make_test_graph({.node_count = kNodeCount, .training_fraction = 0});
  graph.edges.clear();
  for (uint32_t node = 0; node + 2 < kNodeCount; ++node) {
    graph.edges.push_back({node + 1, node});
    graph.edges.push_back({node + 2, node});
  }
  graph.targets.splits[996] = Split::kTrain;
  graph.targets.classes[996] = 1;
  ModelSpec spec = {{.layers = 5, .hidden = 32}, graph.feature_count, 5};
  const std::vector<float> weights = make_initial_weights(spec);
  const PartitioningOptions partitioning = {.first_nodes = {0, 1000}, .is_fresh = true};
  const std::vector<float> expected =
      PartitionedModel(spec, graph, partitioning).compute_gradient(weights, 0).gradient;
  for (size_t node = 0; node < kNodeCount; ++node) {
    if ((node > 100 && node < 700) || node > 1100) {
      graph.features[node * graph.feature_count] = NAN;
    }
  }
  EXPECT_TRUE(PartitionedModel(spec, graph, partitioning).compute_gradient(weights, 0).gradient == expected);
}

TEST(SubgraphTest, AHubWithMoreSourcesThanASubgraphHoldsMatchesTheReference) {
  constexpr uint32_t kNodeCount = 14'000;
  TestGraph graph = make_test_graph({.node_count = kNodeCount, .feature_count = 4, .mean_degree = 2});
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    graph.edges.push_back({node, 5000});
  }
  graph.targets.splits[5000] = Split::kTrain;
  graph.targets.classes[5000] = 0;
  // A sum gives the hub a large share of the loss.
  const ModelSpec spec = {{.model = "gin", .hidden = 8, .dropout = 0.1}, graph.feature_count, 5};
  const std::vector<float> initial_weights = make_initial_weights(spec);
  const GradientResult result =
      PartitionedModel(spec, graph, {.is_fresh = true}).compute_gradient(initial_weights, 0);
  std::vector<double> weights(initial_weights.begin(), initial_weights.end());
  const double expected_loss = compute_network_reference(spec, graph, weights, 0).loss;
  EXPECT_NEAR(result.loss, expected_loss, 1e-5 * expected_loss);
  constexpr double kDistance = 1e-7;
  const size_t index = get_tensor_layouts(spec)[1].offset;  // the bias of the first layer
  weights[index] += kDistance;
  const double slope = (compute_network_reference(spec, graph, weights, 0).loss - expected_loss) / kDistance;
  EXPECT_NEAR(result.gradient[index], slope, 1e-3 * std::abs(slope));
}

}  // namespace
}  // namespace halograph
