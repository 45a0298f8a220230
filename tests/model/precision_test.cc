#include "model/precision.h"

#include <gtest/gtest.h>

#include <cmath>
#include <utility>

#include "kernels/strips.h"
#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

struct PrecisionCase {
  const char* name;
  JobConfig config;
  uint32_t feature_count = 20;
};

class PrecisionTest : public testing::TestWithParam<PrecisionCase> {
 protected:
  void SetUp() override {
    if (!has_integer_strips()) {
      GTEST_SKIP() << "the instruction set has no integer strips";
    }
  }

  std::unique_ptr<PartitionedModel> make_partitioned_model(const char* precision, bool is_fresh) {
    spec_.config.precision = precision;
    return std::make_unique<PartitionedModel>(
        spec_, graph_, PartitioningOptions{.first_nodes = {0, 700}, .thread_count = 2, .is_fresh = is_fresh});
  }

  std::vector<float> compute_gradient(const char* precision, bool is_fresh = false) {
    return make_partitioned_model(precision, is_fresh)->compute_gradient(weights_, 0).gradient;
  }

  TestGraph graph_ = make_test_graph({.node_count = 1500,
                                      .feature_count = GetParam().feature_count,
                                      .class_count = 19,
                                      .task = Task::kRegression});
  ModelSpec spec_ = {GetParam().config, graph_.feature_count, 19, Task::kRegression};
  std::vector<float> weights_ = make_initial_weights(spec_);
};

TEST_P(PrecisionTest, OnlyANamedFormatReducesFreshAndStalePasses) {
  const std::vector<float> fresh_gradient = compute_gradient("fp32", /*is_fresh=*/true);
  const std::vector<float> int16_gradient = compute_gradient("int16");
  EXPECT_TRUE(int16_gradient != compute_gradient("fp32"));
  EXPECT_TRUE(compute_gradient("int16", /*is_fresh=*/true) != fresh_gradient);
  for (const char* precision : {"auto", "bf16", "int8"}) {
    EXPECT_TRUE(compute_gradient(precision, /*is_fresh=*/true) == fresh_gradient) << precision;
    EXPECT_TRUE(compute_gradient(precision) == compute_gradient("fp32")) << precision;
  }
}

TEST_P(PrecisionTest, PassesOfAllFormatsShareMemoryWithoutAffectingEachOther) {
  const std::vector<float> expected_scores =
      make_partitioned_model("fp32", false)->evaluate_nodes(weights_).scores;
  for (const char* precision : {"auto", "mixed"}) {
    const std::vector<float> expected_gradient = compute_gradient(precision);
    const auto model = make_partitioned_model(precision, false);
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(model->compute_gradient(weights_, 0).gradient == expected_gradient);
      EXPECT_TRUE(model->evaluate_nodes(weights_).scores == expected_scores);
    }
  }
}

TEST_P(PrecisionTest, UnitsOfVeryDifferentMagnitudesAddNoError) {
  // The last hidden layer's units grow by factors up to 2^10, and the output layer undoes that.
  const auto width = static_cast<size_t>(spec_.config.hidden);
  std::vector<int> exponents(weights_.size());
  for (const TensorLayout& layout : get_tensor_layouts(spec_)) {
    for (size_t index = 0; index < layout.element_count; ++index) {
      if (layout.key.starts_with(spec_.config.layer_norm ? "norms.1." : "convs.1.")) {
        exponents[layout.offset + index] = static_cast<int>(index * width / layout.element_count % 11);
      } else if (layout.key.starts_with("convs.2.") && layout.shape.size() == 2) {
        exponents[layout.offset + index] = -static_cast<int>(index % width % 11);
      }
    }
  }
  const std::vector<float> original_weights = weights_;
  const auto scale_values = [&](std::vector<float> values) {
    std::ranges::transform(values, exponents, values.begin(),
                           [](float value, int exponent) { return std::ldexp(value, exponent); });
    return values;
  };
  for (const char* precision : {"int16", "mixed"}) {
    weights_ = original_weights;
    const std::vector<float> expected = compute_gradient(precision, /*is_fresh=*/true);
    weights_ = scale_values(original_weights);
    EXPECT_LT(compute_relative_error(scale_values(compute_gradient(precision, /*is_fresh=*/true)),
                                     std::vector<double>(expected.begin(), expected.end())),
              1e-6)
        << precision;
  }
}

// A corrected pass is repeated, and a job fails, only if its loss or gradient shows such a value.
TEST_P(PrecisionTest, ANonFiniteFeatureOrWeightGivesANonFiniteLossOrGradient) {
  const auto is_pass_finite = [&](const char* precision) {
    const GradientResult result = make_partitioned_model(precision, true)->compute_gradient(weights_, 0);
    return std::isfinite(result.loss) &&
           std::ranges::all_of(result.gradient, [](float value) { return std::isfinite(value); });
  };
  graph_.targets.splits[900] = Split::kTrain;
  std::vector<std::pair<std::string, float*>> values = {
      {"features", &graph_.features[size_t{900} * graph_.feature_count + 3]}};
  for (const TensorLayout& layout : get_tensor_layouts(spec_)) {
    if (!layout.is_constant_zero) {
      values.emplace_back(layout.key, &weights_[layout.offset + layout.element_count / 2]);
    }
  }
  for (const char* precision : {"fp32", "int16", "mixed"}) {
    ASSERT_TRUE(is_pass_finite(precision));
    for (const auto& [name, value] : values) {
      for (const float invalid_value : {NAN, INFINITY}) {
        const float valid_value = std::exchange(*value, invalid_value);
        EXPECT_FALSE(is_pass_finite(precision)) << precision << " " << name << "=" << invalid_value;
        *value = valid_value;
      }
    }
  }
}

// Without dropout, steps differ only in their random roundings.
TEST_P(PrecisionTest, TheNoiseOfTheMixedFormatAveragesOutOverSteps) {
  constexpr int kStepCount = 100;
  spec_.config.dropout = 0;
  const std::vector<float> int16_gradient = compute_gradient("int16", /*is_fresh=*/true);
  const std::vector<double> expected(int16_gradient.begin(), int16_gradient.end());
  const auto model = make_partitioned_model("mixed", /*is_fresh=*/true);
  std::vector<float> mean(expected.size());
  double mean_error = 0;
  for (Step step = 0; step < kStepCount; ++step) {
    const std::vector<float> gradient = model->compute_gradient(weights_, step).gradient;
    mean_error += compute_relative_error(gradient, expected) / kStepCount;
    std::ranges::transform(mean, gradient, mean.begin(),
                           [](float sum, float value) { return sum + value / kStepCount; });
  }
  EXPECT_GT(mean_error, 1e-3);
  EXPECT_LT(compute_relative_error(mean, expected), 1.4 * mean_error / std::sqrt(kStepCount));
}

TEST(SelectPrecisionTest, OnlyANamedFormatOfASupportedModelIsReduced) {
  const auto is_reduced = [](const JobConfig& config) {
    return select_precision({config, 20, 5}) != Precision::kFloat32;
  };
  EXPECT_FALSE(is_reduced({.hidden = 16, .precision = "auto"}));
  EXPECT_EQ(is_reduced({.hidden = 16, .precision = "int16"}), has_integer_strips());
  EXPECT_EQ(is_reduced({.model = "gin", .precision = "mixed"}), has_integer_strips());
  EXPECT_FALSE(is_reduced({.model = "gat", .precision = "int16"}));
}

TEST(SelectPrecisionTest, AModelWithoutTheMixedFormatRefusesIt) {
  EXPECT_THAT([] { validate_model_spec({{.model = "gat", .precision = "mixed"}, 20, 5}); },
              throws_error(ErrorCode::kInvalidArgument, "precision mixed supports only"));
}

INSTANTIATE_TEST_SUITE_P(Models, PrecisionTest,
                         testing::Values(PrecisionCase{"Sage", {.hidden = 32, .dropout = 0.2}},
                                         PrecisionCase{"SageWithManyFeatures", {.hidden = 40}, 100},
                                         PrecisionCase{"GcnWithOptions",
                                                       {.model = "gcn",
                                                        .hidden = 72,
                                                        .layer_norm = true,
                                                        .residual = true,
                                                        .input_projection = true}}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace halograph
