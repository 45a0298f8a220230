// Every layer type, option and task against the reference. Gradients are checked by finite differences.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/random.h"
#include "model/metrics.h"
#include "tests/model/network_reference.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

struct NetworkCase {
  std::string name;
  JobConfig config;
  TestGraphOptions graph;
};

// The derivative of the loss along a random direction within one tensor.
struct DirectionalDerivative {
  TensorLayout layout;
  std::vector<double> direction;
  double value = 0;
};

double compute_norm(std::span<const float> values) {
  return std::sqrt(std::inner_product(values.begin(), values.end(), values.begin(), 0.0));
}

class NetworkTest : public testing::TestWithParam<NetworkCase> {
 protected:
  static constexpr Step kStep = 7;

  NetworkTest() {
    // Initial biases and normalization weights are constant, which would hide errors.
    for (const TensorLayout& layout : get_tensor_layouts(spec_)) {
      for (size_t index = 0;
           layout.shape.size() == 1 && !layout.is_constant_zero && index < layout.element_count; ++index) {
        weights_[layout.offset + index] +=
            convert_to_unit_interval(hash_keys(5, layout.offset + index)) / 2 - 0.25F;
      }
    }
    const std::vector<double> weights(weights_.begin(), weights_.end());
    training_ = compute_network_reference(spec_, graph_, weights, kStep);
    inference_ = compute_network_reference(spec_, graph_, weights, std::nullopt);
    for (const TensorLayout& layout : get_tensor_layouts(spec_)) {
      derivatives_.push_back(compute_derivative(layout, weights));
    }
  }

  DirectionalDerivative compute_derivative(const TensorLayout& layout, std::vector<double> weights) const {
    constexpr double kDistance = 1e-9;
    DirectionalDerivative derivative{layout};
    for (size_t index = layout.offset; index < layout.offset + layout.element_count; ++index) {
      derivative.direction.push_back(2 * convert_to_unit_interval(hash_keys(6, index)) - 1);
      weights[index] += kDistance * derivative.direction.back();
    }
    derivative.value =
        (compute_network_reference(spec_, graph_, weights, kStep).loss - training_.loss) / kDistance;
    return derivative;
  }

  void expect_derivatives(std::span<const float> gradient, double tolerance) const {
    const double total_norm = compute_norm(gradient);
    for (const DirectionalDerivative& expected : derivatives_) {
      const std::span<const float> values =
          gradient.subspan(expected.layout.offset, expected.layout.element_count);
      EXPECT_NEAR(std::inner_product(values.begin(), values.end(), expected.direction.begin(), 0.0),
                  expected.value, tolerance * (compute_norm(values) + 0.05 * total_norm))
          << expected.layout.key;
    }
  }

  void expect_reference_results(const std::string& precision, const PartitioningOptions& options) {
    SCOPED_TRACE(precision);
    ModelSpec spec = spec_;
    spec.config.precision = precision;
    const double loss_tolerance = (precision == "fp32" ? 1e-5 : 2e-4) * training_.loss;
    PartitionedModel model(spec, graph_, options);

    const GradientResult result = model.compute_gradient(weights_, kStep);
    EXPECT_NEAR(result.loss, training_.loss, loss_tolerance);
    expect_derivatives(result.gradient, precision == "fp32" ? 1e-3 : 0.04);

    // The final evaluation is in fp32 at either precision.
    const EvaluationResult evaluation = model.evaluate_nodes(weights_);
    EXPECT_LT(compute_relative_error(evaluation.scores, inference_.scores), 1e-5);
    EXPECT_NEAR(compute_metrics(spec, evaluation.sums).at("train_loss"), inference_.loss,
                1e-5 * inference_.loss);

    EXPECT_EQ(model.compute_gradient(weights_, kStep).gradient, result.gradient) << "a repetition differs";
  }

  TestGraph graph_ = make_test_graph(GetParam().graph);
  ModelSpec spec_ = {GetParam().config,
                     graph_.feature_count,
                     GetParam().graph.class_count,
                     GetParam().graph.task,
                     graph_.has_edge_weights,
                     /*has_sample_weights=*/false,
                     GetParam().graph.edge_feature_count};
  std::vector<float> weights_ = make_initial_weights(spec_);
  NetworkReference training_;
  NetworkReference inference_;
  std::vector<DirectionalDerivative> derivatives_;
};

TEST_P(NetworkTest, MatchesReferenceInEveryConfiguration) {
  run_on_each_instruction_set([&] {
    expect_reference_results("fp32", {});
    expect_reference_results("int16", {});
  });
  // Includes an empty partition and one with a single isolated node.
  const std::vector<uint32_t> first_nodes = {0, 16, 17, 17, 130, 320};
  for (const bool is_fresh : {false, true}) {
    expect_reference_results("fp32", {.first_nodes = first_nodes, .thread_count = 3, .is_fresh = is_fresh});
    expect_reference_results("int16", {.first_nodes = first_nodes, .is_fresh = is_fresh});
  }
  expect_reference_results("fp32", {.first_nodes = first_nodes, .gradient_phase_count = 3});
}

TEST_P(NetworkTest, AnAbortedPassDoesNotChangeTheNextOne) {
  std::vector<float> other_weights = weights_;
  std::ranges::for_each(other_weights, [](float& weight) { weight *= 3; });
  for (const char* precision : {"fp32", "int16"}) {
    spec_.config.precision = precision;
    for (const bool is_fresh : {false, true}) {
      PartitionedModel model(spec_, graph_, {.first_nodes = {0, 130}, .is_fresh = is_fresh});
      const std::vector<float> expected = model.compute_gradient(weights_, kStep).gradient;
      const int64_t wait_count = model.count_waits();
      ASSERT_GE(wait_count, 2 * model.count_exchanged_points() - 1);
      for (int64_t wait_index = 0; wait_index < wait_count; ++wait_index) {
        model.run_aborted_pass(other_weights, wait_index);
        EXPECT_TRUE(model.compute_gradient(weights_, kStep).gradient == expected)
            << precision << ", wait_index=" << wait_index;
      }
    }
  }
}

const TestGraphOptions kWeightedGraph = {.has_edge_weights = true};
const TestGraphOptions kSparseGraph = {.feature_count = 150, .has_sparse_features = true};
const TestGraphOptions kMultilabelGraph = {.class_count = 19, .task = Task::kMultilabel};
const TestGraphOptions kRegressionGraph = {.class_count = 1, .task = Task::kRegression};

const std::vector<NetworkCase> kCases = {
    {"Sage", {.hidden = 32, .dropout = 0.25}},
    {"Gcn", {.model = "gcn", .hidden = 32, .dropout = 0.25}},
    {"GcnOneLayer", {.model = "gcn", .layers = 1}, kMultilabelGraph},
    {"GcnWithEveryOption",
     {.model = "gcn",
      .hidden = 40,
      .dropout = 0.25,
      .layer_norm = true,
      .residual = true,
      .linear_head = "on"},
     kWeightedGraph},
    {"GcnWithoutItsEdgeWeights", {.model = "gcn", .hidden = 8, .edge_weights = false}, kWeightedGraph},
    {"SageWithEveryOption",
     {.layers = 4, .hidden = 24, .dropout = 0.25, .layer_norm = true, .residual = true},
     kWeightedGraph},
    {"SageOneLayerWithHead",
     {.layers = 1, .hidden = 7, .dropout = 0.5, .linear_head = "on"},
     kRegressionGraph},
    {"SageResidualWithAllNodesTraining",
     {.layers = 2, .hidden = 16, .residual = true, .linear_head = "on"},
     {.training_fraction = 1}},
    {"Gin", {.model = "gin", .hidden = 32, .dropout = 0.25}, kRegressionGraph},
    {"GinWithoutHead",
     {.model = "gin", .hidden = 48, .layer_norm = true, .linear_head = "off"},
     kMultilabelGraph},
    {"GinWithEveryOption",
     {.model = "gin", .hidden = 20, .dropout = 0.25, .layer_norm = true, .residual = true},
     kWeightedGraph},
    {"SageOnSparseFeatures", {.layers = 2, .hidden = 85, .dropout = 0.25}, kSparseGraph},
    {"GcnOnSparseFeatures", {.model = "gcn", .layers = 2, .hidden = 16}, kSparseGraph},
    {"GinOneLayerOnSparseFeatures", {.model = "gin", .layers = 1, .hidden = 24}, kSparseGraph},
    {"GatOnSparseFeatures",
     {.model = "gat", .layers = 2, .hidden = 24, .heads = 2, .residual = true},
     kSparseGraph},
    {"SageOneLayerAfterProjection", {.layers = 1, .hidden = 24, .dropout = 0.25, .input_projection = true}},
    {"SageResidualAfterProjection",
     {.layers = 2, .hidden = 16, .dropout = 0.25, .residual = true, .input_projection = true},
     kSparseGraph},
    {"GcnWithLinearResidual", {.model = "gcn", .hidden = 24, .layer_norm = true, .linear_residual = true}},
    {"GatAfterProjection",
     {.model = "gat",
      .layers = 2,
      .hidden = 16,
      .heads = 2,
      .linear_residual = true,
      .input_projection = true},
     kSparseGraph},
    {"Gine", {.model = "gine", .hidden = 32, .dropout = 0.25}, {.edge_feature_count = 3}},
    {"GineOneLayer", {.model = "gine", .layers = 1, .linear_head = "off"}, {.edge_feature_count = 1}},
    {"GineWithEveryOption",
     {.model = "gine",
      .layers = 2,
      .hidden = 40,
      .dropout = 0.25,
      .layer_norm = true,
      .residual = true,
      .input_projection = true},
     {.edge_feature_count = 19}},
    {"GatWithEdgeFeatures",
     {.model = "gat", .layers = 2, .hidden = 30, .heads = 3, .dropout = 0.25},
     {.edge_feature_count = 3}},
    {"GatWithEdgeFeaturesAndManyHeads",
     {.model = "gat", .layers = 1, .hidden = 19, .heads = 19},
     {.class_count = 2, .edge_feature_count = 2}},
    {"GatOneHead", {.model = "gat", .hidden = 32}},
    {"GatFourHeads", {.model = "gat", .hidden = 32, .heads = 4, .dropout = 0.25}, kMultilabelGraph},
    {"GatHeadsOfWholeVectors", {.model = "gat", .layers = 2, .hidden = 48, .heads = 3, .dropout = 0.25}},
    {"GatOneLayer",
     {.model = "gat", .layers = 1, .hidden = 6, .heads = 3, .dropout = 0.25, .residual = true}},
    {"GatMoreHeadsThanLanes",
     {.model = "gat", .layers = 2, .hidden = 57, .heads = 19, .dropout = 0.25},
     kRegressionGraph},
    {"GatWithEveryOption",
     {.model = "gat",
      .hidden = 40,
      .heads = 2,
      .dropout = 0.25,
      .layer_norm = true,
      .residual = true,
      .linear_head = "on"},
     {.mean_degree = 12}},
};

INSTANTIATE_TEST_SUITE_P(Models, NetworkTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace halograph
