// The error of int16 and mixed gradients on data that is hard to quantize.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <set>
#include <string_view>

#include "common/median.h"
#include "common/random.h"
#include "kernels/strips.h"
#include "model/adam.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/model/sage_reference.h"

namespace halograph {
namespace {

constexpr uint32_t kDataNodeCount = 3000;
constexpr uint32_t kWidth = 32;
constexpr uint32_t kClassCount = 8;
constexpr std::array<Step, 5> kMeasuredSteps = {10, 25, 50, 75, 100};

float draw_normal(uint64_t seed, size_t index) {
  const float radius = std::sqrt(-2 * std::log(1 - convert_to_unit_interval(hash_keys(seed, index, 0))));
  return radius *
         std::cos(2 * std::numbers::pi_v<float> * convert_to_unit_interval(hash_keys(seed, index, 1)));
}

// One standard normal feature, before a DataKind changes it.
struct Feature {
  bool is_on_rare_node(float share) const { return convert_to_unit_interval(hash_keys(2, node)) < share; }
  bool is_rare(float share) const { return convert_to_unit_interval(hash_keys(3, node, column)) < share; }
  float get_node_normal() const { return draw_normal(4, node); }

  float value;
  size_t node;
  size_t column;
};

struct DataKind {
  const char* name;
  float (*change_feature)(Feature) = [](Feature feature) { return feature.value; };
  float log_weight_deviation = 0;   // of the edges; 0 for no weights
  float log_target_deviation = 0;   // 0 for classification
  double max_tf32_error_ratio = 1;  // for the median element of an int16 gradient
  // Above 1, four edges in five have a source whose rank is the node count times a uniform number to this
  // power, and a reverse edge.
  float hub_exponent = 1;
};

// Labels depend on the features of a node and its in-neighbors.
TestGraph make_graph(const DataKind& kind) {
  TestGraph graph = make_test_graph({.node_count = kDataNodeCount,
                                     .feature_count = kWidth,
                                     .class_count = kClassCount,
                                     .mean_degree = 12,
                                     .has_edge_weights = kind.log_weight_deviation > 0});
  for (size_t index = 0, count = graph.edges.size(); kind.hub_exponent > 1 && index < count; ++index) {
    if (TestEdge& edge = graph.edges[index]; index % 5 > 0) {
      const float rank =
          kDataNodeCount * std::pow(convert_to_unit_interval(hash_keys(6, index)), kind.hub_exponent);
      edge.source = convert_to_index(hash_keys(7, static_cast<uint32_t>(rank)), kDataNodeCount);
      graph.edges.push_back({edge.destination, edge.source});
    }
  }
  std::vector<float> signals(graph.features.size());
  for (size_t index = 0; index < signals.size(); ++index) {
    signals[index] = graph.features[index] = draw_normal(1, index);
  }
  for (size_t index = 0; index < graph.edges.size(); ++index) {
    TestEdge& edge = graph.edges[index];
    edge.weight = std::exp(kind.log_weight_deviation * draw_normal(5, index));
    for (size_t column = 0; column < kClassCount; ++column) {
      signals[size_t{edge.destination} * kWidth + column] +=
          graph.features[size_t{edge.source} * kWidth + column] / 4;
    }
  }
  for (size_t node = 0; node < kDataNodeCount; ++node) {
    const std::span signal = std::span(signals).subspan(node * kWidth, kClassCount);
    graph.targets.classes[node] = static_cast<int32_t>(std::ranges::max_element(signal) - signal.begin());
    if (kind.log_target_deviation > 0) {
      graph.targets.values.push_back(std::exp(kind.log_target_deviation * graph.features[node * kWidth]));
    }
  }
  for (size_t index = 0; index < signals.size(); ++index) {
    graph.features[index] = kind.change_feature({graph.features[index], index / kWidth, index % kWidth});
  }
  return graph;
}

// Relative errors of the worst weight matrix, at each measured step.
struct GradientErrors {
  template <typename Value>
  void add_step(const ModelSpec& spec, const std::vector<Value>& gradient,
                const std::vector<double>& expected) {
    double& max_norm_error = norm_errors.emplace_back();
    double& max_element_error = median_element_errors.emplace_back();
    for (const TensorLayout& layout : get_tensor_layouts(spec)) {
      double squared_error = 0;
      double squared_norm = 0;
      std::vector<double> element_errors;
      for (size_t index = layout.offset; index < layout.offset + layout.element_count; ++index) {
        squared_error += std::pow(gradient[index] - expected[index], 2);
        squared_norm += std::pow(expected[index], 2);
        if (expected[index] != 0) {
          element_errors.push_back(std::abs(gradient[index] / expected[index] - 1));
        }
      }
      ASSERT_TRUE(std::isfinite(squared_error)) << layout.key;
      if (layout.shape.size() == 2 && !element_errors.empty()) {
        max_norm_error = std::max(max_norm_error, std::sqrt(squared_error / squared_norm));
        max_element_error = std::max(max_element_error, compute_median(element_errors));
      }
    }
  }

  std::string format_medians() const {
    return fmt::format("{:.3f} / {:.3f}", 100 * compute_median(norm_errors),
                       100 * compute_median(median_element_errors));
  }

  std::vector<double> norm_errors;
  std::vector<double> median_element_errors;
};

// Every other kind must compute in integers, or its errors would be those of fp32.
bool may_fall_back_to_fp32(const DataKind& kind) {
  const std::set<std::string_view> names = {
      "CountBesideSmallColumns", "RareLargeValues",    "SentinelInOneColumn", "SentinelBesideSmallColumns",
      "SentinelsInManyColumns",  "HeavyTailedColumns", "HeavyTailedRows",     "FrequentSentinel",
      "ConstantColumns"};
  return names.contains(kind.name);
}

class IntegerAccuracyTest : public testing::TestWithParam<DataKind> {};

TEST_P(IntegerAccuracyTest, GradientOfTrainedWeightsHasTheStatedError) {
  if (!has_integer_strips()) {
    GTEST_SKIP() << "the instruction set has no integer strips";
  }
  const TestGraph graph = make_graph(GetParam());
  const bool is_regression = !graph.targets.values.empty();
  ModelSpec spec = {{.hidden = kWidth, .dropout = 0.1, .precision = "fp32"},
                    kWidth,
                    is_regression ? 1 : kClassCount,
                    is_regression ? Task::kRegression : Task::kMulticlass,
                    graph.has_edge_weights};
  PartitionedModel fp32_model(spec, graph, {});
  spec.config.precision = "int16";
  PartitionedModel int16_model(spec, graph, {});
  spec.config.precision = "mixed";
  PartitionedModel mixed_model(spec, graph, {});
  std::vector<float> weights = make_initial_weights(spec);
  OptimizerState state{0, std::vector<float>(weights.size()), std::vector<float>(weights.size())};
  const auto optimizer = make_adam(spec);
  GradientErrors int16_errors;
  GradientErrors mixed_errors;
  GradientErrors tf32_errors;
  for (Step step = 0; step <= kMeasuredSteps.back(); ++step) {
    const std::vector<float> fp32_gradient = fp32_model.compute_gradient(weights, step).gradient;
    if (std::ranges::binary_search(kMeasuredSteps, step)) {
      const std::vector<double> expected = compute_sage_reference(spec, graph, weights, step).gradient;
      const std::vector<float> gradient = int16_model.compute_gradient(weights, step).gradient;
      ASSERT_TRUE(gradient != fp32_gradient || may_fall_back_to_fp32(GetParam()))
          << "the pass of step " << step << " was not in int16";
      int16_errors.add_step(spec, gradient, expected);
      mixed_errors.add_step(spec, mixed_model.compute_gradient(weights, step).gradient, expected);
      tf32_errors.add_step(
          spec, compute_sage_reference(spec, graph, weights, step, ProductFormat::kTf32).gradient, expected);
    }
    optimizer->apply_update({fp32_gradient}, state, weights);
  }

  fmt::print("| {} | {} | {} | {} |\n", GetParam().name, tf32_errors.format_medians(),
             int16_errors.format_medians(), mixed_errors.format_medians());
  // On so few nodes, one ReLU that changes its sign can decide the norm of either error.
  EXPECT_LT(compute_median(int16_errors.norm_errors), 0.03);
  EXPECT_LT(compute_median(int16_errors.median_element_errors),
            GetParam().max_tf32_error_ratio * compute_median(tf32_errors.median_element_errors));
  // This is noise, which falls with the number of training nodes.
  EXPECT_LT(compute_median(mixed_errors.norm_errors), 0.1);
}

const DataKind kDataKinds[] = {
    {"Normal"},
    {.name = "EdgeWeights", .log_weight_deviation = 0.5F},
    {.name = "UnevenEdgeWeights", .log_weight_deviation = 3, .max_tf32_error_ratio = 1.2},
    {"CountBesideSmallColumns",
     [](Feature x) { return x.column == 20 ? std::round(100 * std::exp(x.value)) : x.value / 20; }},
    {"ThreeHugeValues",
     [](Feature x) { return x.column == 20 && x.node % (kDataNodeCount / 3 + 1) == 5 ? 999'999 : x.value; }},
    {"RareLargeValues",
     [](Feature x) {
       return x.column == x.node % kWidth && x.is_on_rare_node(0.01F) ? 1000 * x.value : x.value;
     }},
    {"SentinelInOneColumn", [](Feature x) { return x.column == 20 && x.is_rare(0.03F) ? 9999 : x.value; }},
    {"SentinelBesideSmallColumns",
     [](Feature x) { return x.column == 20 && x.is_rare(0.03F) ? 50 : x.value / 20; }},
    {"SentinelsInManyColumns",
     [](Feature x) { return x.column / 16 == 1 && x.is_rare(0.03F) ? 999 : x.value; }},
    {"HeavyTailedColumns", [](Feature x) { return (std::exp(2 * x.value) - 7.4F) / 54; }},
    {"HeavyTailedRows", [](Feature x) { return x.value * std::exp(2 * x.get_node_normal()); }},
    {"Uncentered", [](Feature x) { return 5 + x.value / 2; }},
    {"Correlated", [](Feature x) { return x.get_node_normal() + 0.032F * x.value; }},
    {"Indicators", [](Feature x) { return x.value > static_cast<float>(x.column % 32) / 10 ? 1.0F : 0; }},
    {"FrequentSentinel", [](Feature x) { return x.column == 2 && x.is_rare(0.4F) ? -99'999 : x.value; }},
    {"StandardizedIndicators",
     [](Feature x) { return x.column < 24      ? x.value
                            : x.is_rare(0.02F) ? 7
                                               : -1.0F / 7; }},
    {"SaturatedProbability",
     [](Feature x) { return x.column == 20 ? 1 / (1 + std::exp(20 - 12 * x.value)) : x.value; }},
    {"ConstantColumns", [](Feature x) { return x.column >= 8 ? 0.3F : x.value; }},
    {.name = "Hubs", .hub_exponent = 5},
    {.name = "DominantHub", .hub_exponent = 20},
    {.name = "HeavyTailedTargets", .log_target_deviation = 2.5F}};

INSTANTIATE_TEST_SUITE_P(Data, IntegerAccuracyTest, testing::ValuesIn(kDataKinds),
                         [](const auto& info) { return info.param.name; });

// Its first bias is 0, so the normalization multiplies the error of such a row by 316.
TEST(IntegerNormalizationTest, RowsOfZerosMatchFp32) {
  TestGraph graph = make_test_graph({.node_count = 1500, .feature_count = 32});
  std::erase_if(graph.edges,
                [](const TestEdge& edge) { return edge.source % 50 == 7 || edge.destination % 50 == 7; });
  for (size_t index = 0; index < graph.features.size(); ++index) {
    graph.features[index] = index / graph.feature_count % 50 == 7 ? 0 : graph.features[index] + 1;
  }
  ModelSpec spec = {{.model = "gcn", .hidden = 32, .layer_norm = true}, graph.feature_count, 5};
  const std::vector<float> weights = make_initial_weights(spec);
  const auto compute_gradient = [&](const char* precision) {
    spec.config.precision = precision;
    return PartitionedModel(spec, graph, {.is_fresh = true}).compute_gradient(weights, 0);
  };
  const GradientResult expected = compute_gradient("fp32");
  for (const char* precision : {"int16", "mixed"}) {
    const GradientResult result = compute_gradient(precision);
    EXPECT_NEAR(result.loss, expected.loss, 1e-4 * expected.loss);
    EXPECT_LT(compute_relative_error(result.gradient,
                                     std::vector<double>(expected.gradient.begin(), expected.gradient.end())),
              0.01);
  }
}

}  // namespace
}  // namespace halograph
