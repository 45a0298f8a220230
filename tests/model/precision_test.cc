#include "model/precision.h"

#include <gtest/gtest.h>

#include <cmath>

#include "kernels/int16_rows.h"
#include "tests/model/partitioned_model.h"
#include "tests/support/instruction_sets.h"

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
    if (!has_int16_kernels()) {
      GTEST_SKIP() << "the instruction set has no int16 kernels";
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

TEST_P(PrecisionTest, EveryLowerPrecisionIsInt16InStalePassesOnly) {
  const std::vector<float> fresh_gradient = compute_gradient("fp32", /*is_fresh=*/true);
  const std::vector<float> int16_gradient = compute_gradient("int16");
  EXPECT_TRUE(int16_gradient != compute_gradient("fp32"));
  for (const char* precision : {"auto", "int16", "bf16", "int8"}) {
    EXPECT_TRUE(compute_gradient(precision, /*is_fresh=*/true) == fresh_gradient) << precision;
    EXPECT_TRUE(compute_gradient(precision) == int16_gradient) << precision;
  }
}

TEST_P(PrecisionTest, PassesOfBothFormatsShareMemoryWithoutAffectingEachOther) {
  const std::vector<float> expected_gradient = compute_gradient("auto");
  const std::vector<float> expected_scores =
      make_partitioned_model("fp32", false)->evaluate_nodes(weights_).scores;
  const auto model = make_partitioned_model("auto", false);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(model->compute_gradient(weights_, 0).gradient == expected_gradient);
    EXPECT_TRUE(model->evaluate_nodes(weights_).scores == expected_scores);
  }
}

TEST_P(PrecisionTest, UnitsOfVeryDifferentMagnitudesSelectFp32) {
  // The last hidden layer's units grow by factors up to 2^10, and the output layer undoes that.
  const auto width = static_cast<size_t>(spec_.config.hidden);
  for (const TensorLayout& layout : get_tensor_layouts(spec_)) {
    for (size_t index = 0; index < layout.element_count; ++index) {
      float& weight = weights_[layout.offset + index];
      if (layout.key.starts_with(spec_.config.layer_norm ? "norms.1." : "convs.1.")) {
        weight = std::ldexp(weight, static_cast<int>(index * width / layout.element_count % 11));
      } else if (layout.key.starts_with("convs.2.") && layout.shape.size() == 2) {
        weight = std::ldexp(weight, -static_cast<int>(index % width % 11));
      }
    }
  }
  EXPECT_TRUE(compute_gradient("int16") == compute_gradient("fp32"));
}

// The fp32 sums of a softmax and of layer normalization depend on the vector width.
TEST_P(PrecisionTest, Int16GradientHasTheSameBitsOnEveryInstructionSet) {
  spec_.config.layer_norm = false;
  weights_ = make_initial_weights(spec_);
  const std::vector<float> expected = compute_gradient("int16");
  run_on_each_instruction_set([&] {
    EXPECT_TRUE(compute_gradient("int16") == (has_int16_kernels() ? expected : compute_gradient("fp32")));
  });
}

TEST(AcceptsInt16Test, AutoKeepsNarrowModelsAndOtherLayerTypesInFp32) {
  const auto accepts_config = [](const JobConfig& config) { return accepts_int16({config, 20, 5}); };
  EXPECT_EQ(accepts_config({.hidden = 17, .precision = "auto"}), has_int16_kernels());
  EXPECT_FALSE(accepts_config({.hidden = 16, .precision = "auto"}));
  EXPECT_EQ(accepts_config({.hidden = 16, .precision = "int16"}), has_int16_kernels());
  EXPECT_FALSE(accepts_config({.model = "gin", .precision = "int16"}));
}

INSTANTIATE_TEST_SUITE_P(Models, PrecisionTest,
                         testing::Values(PrecisionCase{"Sage", {.hidden = 32, .dropout = 0.2}},
                                         PrecisionCase{"SageWithMostlyUncachedFeatures", {.hidden = 40}, 100},
                                         PrecisionCase{"GcnWithOptions",
                                                       {.model = "gcn",
                                                        .hidden = 72,
                                                        .layer_norm = true,
                                                        .residual = true,
                                                        .input_projection = true}}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace halograph
