#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "model/adam.h"
#include "model/metrics.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/model/sage_reference.h"
#include "tests/support/error_matchers.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

struct SageCase {
  std::string name;
  TestGraphOptions graph;
  int64_t layers = 3;
  int64_t hidden = 32;
  double dropout = 0.25;
};

ModelSpec make_spec(const SageCase& test_case, const std::string& precision) {
  return {.config = {.layers = test_case.layers,
                     .hidden = test_case.hidden,
                     .dropout = test_case.dropout,
                     .seed = 3,
                     .precision = precision},
          .feature_count = test_case.graph.feature_count,
          .output_count = test_case.graph.class_count};
}

class SageTest : public testing::TestWithParam<SageCase> {
 protected:
  static constexpr Step kStep = 7;
  static constexpr double kFloat32Tolerance = 2e-6;

  // int16 changes the sign of a few values near 0, and on so few nodes ReLU turns each into a large error of
  // the gradient.
  void expect_reference_results(const std::string& precision, const PartitioningOptions& options) {
    const ModelSpec spec = make_spec(GetParam(), precision);
    const double value_tolerance = precision == "fp32" ? kFloat32Tolerance : 1e-4;
    const double gradient_tolerance = precision == "fp32" ? 1e-5 : 0.04;
    PartitionedModel model(spec, graph_, options);

    const GradientResult result = model.compute_gradient(weights_, kStep);
    EXPECT_NEAR(result.loss, training_.loss, value_tolerance);
    for (const TensorLayout& layout : get_tensor_layouts(spec)) {
      EXPECT_LT(
          compute_relative_error(std::span(result.gradient).subspan(layout.offset, layout.element_count),
                                 std::span(training_.gradient).subspan(layout.offset, layout.element_count)),
          gradient_tolerance)
          << layout.key;
    }

    const std::vector<double> sums = model.evaluate_nodes(weights_, /*has_outputs=*/false).sums;
    EXPECT_NEAR(compute_metrics(spec, sums).at("train_loss"), inference_.loss, kFloat32Tolerance);

    const EvaluationResult exact = model.evaluate_nodes(weights_);
    EXPECT_LT(compute_relative_error(exact.scores, inference_.scores), kFloat32Tolerance);
    EXPECT_LT(compute_relative_error(exact.embeddings, inference_.embeddings), kFloat32Tolerance);
    EXPECT_NEAR(compute_metrics(spec, exact.sums).at("train_loss"), inference_.loss, kFloat32Tolerance);

    EXPECT_EQ(model.compute_gradient(weights_, kStep).gradient, result.gradient) << "a repetition differs";
  }

  // Includes an empty partition and one with a single isolated node.
  std::vector<uint32_t> get_first_nodes() const {
    return {0, 16, 17, 17, graph_.node_count / 3, graph_.node_count * 4 / 5};
  }

  ModelSpec spec_ = make_spec(GetParam(), "fp32");
  TestGraph graph_ = make_test_graph(GetParam().graph);
  std::vector<float> weights_ = make_initial_weights(spec_);
  SageReference training_ = compute_sage_reference(spec_, graph_, weights_, kStep);
  SageReference inference_ = compute_sage_reference(spec_, graph_, weights_, std::nullopt);
};

TEST_P(SageTest, MatchesReferenceOnEachInstructionSet) {
  run_on_each_instruction_set([&] {
    expect_reference_results("fp32", {});
    expect_reference_results("int16", {});
  });
}

TEST_P(SageTest, MatchesReferenceAtEachThreadCount) {
  for (const int thread_count : {2, 5}) {
    expect_reference_results("fp32", {.thread_count = thread_count});
  }
}

TEST_P(SageTest, MatchesReferenceAcrossPartitionsInBothModes) {
  for (const bool is_fresh : {false, true}) {
    expect_reference_results("fp32",
                             {.first_nodes = get_first_nodes(), .thread_count = 2, .is_fresh = is_fresh});
    expect_reference_results("int16",
                             {.first_nodes = get_first_nodes(), .thread_count = 2, .is_fresh = is_fresh});
  }
}

TEST_P(SageTest, MatchesReferenceWhenOnlySomeHaloGradientsAreRequired) {
  expect_reference_results("fp32", {.first_nodes = get_first_nodes(), .gradient_phase_count = 3});
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, SageTest,
    testing::Values(
        SageCase{"MainShape", {.node_count = 1500, .feature_count = 32, .class_count = 16}},
        SageCase{.name = "OneLayer", .layers = 1, .dropout = 0},
        SageCase{.name = "TwoLayers", .layers = 2, .dropout = 0},
        SageCase{.name = "FourLayersWithOddWidths",
                 .graph = {.feature_count = 100, .class_count = 47},
                 .layers = 4,
                 .hidden = 48},
        SageCase{.name = "NarrowHiddenLayers", .graph = {.feature_count = 1, .class_count = 9}, .hidden = 7},
        SageCase{.name = "WideHiddenLayers",
                 .graph = {.training_fraction = 0.7F, .mean_degree = 20},
                 .hidden = 130},
        SageCase{.name = "AllNodesTrain", .graph = {.training_fraction = 1}},
        SageCase{.name = "AllNodesTrainWithManyClasses",
                 .graph = {.class_count = 40, .training_fraction = 1}}),
    [](const auto& info) { return info.param.name; });

TEST(LargeSageTest, Int16MatchesFloat32OnEachInstructionSet) {
  const SageCase test_case{.graph = {.node_count = 35'001, .feature_count = 32, .class_count = 16}};
  const TestGraph graph = make_test_graph(test_case.graph);
  const std::vector<float> weights = make_initial_weights(make_spec(test_case, "fp32"));
  const auto compute_gradient = [&](const std::string& precision) {
    return PartitionedModel(make_spec(test_case, precision), graph,
                            {.first_nodes = {0, 1000}, .thread_count = 2})
        .compute_gradient(weights, 0)
        .gradient;
  };
  const std::vector<float> exact_gradient = compute_gradient("fp32");
  const std::vector<double> expected(exact_gradient.begin(), exact_gradient.end());
  run_on_each_instruction_set(
      [&] { EXPECT_LT(compute_relative_error(compute_gradient("int16"), expected), 0.01); });
}

class SageTrainingTest : public testing::Test {
 protected:
  GradientResult compute_gradient(const std::string& precision) const {
    return PartitionedModel(make_spec({}, precision), graph_, {}).compute_gradient(weights_, 0);
  }

  TestGraph graph_ = make_test_graph({});
  ModelSpec spec_ = make_spec({}, "int16");
  std::vector<float> weights_ = make_initial_weights(spec_);
};

TEST_F(SageTrainingTest, MemorizesRandomLabels) {
  PartitionedModel model(spec_, graph_, {.first_nodes = {0, 200}});
  OptimizerState state{0, std::vector<float>(weights_.size()), std::vector<float>(weights_.size())};
  const auto optimizer = make_adam(spec_);
  for (Step step = 0; step < 150; ++step) {
    optimizer->apply_update({model.compute_gradient(weights_, step).gradient}, state, weights_);
  }
  const Metrics metrics = compute_metrics(spec_, model.evaluate_nodes(weights_).sums);
  EXPECT_GT(metrics.at("train_accuracy"), 0.98);
  EXPECT_LT(metrics.at("validation_accuracy"), 0.4);
}

TEST_F(SageTrainingTest, PropagatesNanFromAHiddenLayerToTheLoss) {
  weights_[0] = std::numeric_limits<float>::quiet_NaN();
  run_on_each_instruction_set([&] {
    EXPECT_TRUE(std::isnan(compute_gradient("fp32").loss));
    EXPECT_TRUE(std::isnan(compute_gradient("int16").loss));
  });
}

TEST_F(SageTrainingTest, Int16ResultsDoNotDependOnEarlierPasses) {
  PartitionedModel model(make_spec({}, "int16"), graph_, {});
  std::vector<float> large_weights = weights_;
  std::ranges::for_each(large_weights, [](float& weight) { weight *= 30; });
  model.compute_gradient(large_weights, 5);
  model.evaluate_nodes(large_weights, /*has_outputs=*/false);
  EXPECT_EQ(model.compute_gradient(weights_, 0).gradient, compute_gradient("int16").gradient);
}

TEST_F(SageTrainingTest, HasZeroGradientWithoutTrainingNodes) {
  const GradientResult result =
      PartitionedModel(spec_, make_test_graph({.training_fraction = 0}), {}).compute_gradient(weights_, 0);
  EXPECT_EQ(result.loss, 0);
  EXPECT_THAT(result.gradient, testing::Each(0.0F));
}

TEST_F(SageTrainingTest, RefusesAClassOutOfRange) {
  graph_.targets.splits[3] = Split::kTest;
  graph_.targets.classes[3] = 5;
  EXPECT_THAT([&] { PartitionedModel(spec_, graph_, {}); },
              throws_error(ErrorCode::kInvalidArgument, "class 5"));
}

}  // namespace
}  // namespace halograph
