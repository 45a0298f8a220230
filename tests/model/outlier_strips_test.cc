// The 8-bit backward pass of a linear map whose gradient has a few huge rows, against float64.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "common/random.h"
#include "model/subgraph_linear.h"
#include "tests/model/relative_error.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

// Its parameters are the width, and whether the gradients are rows of codes.
class OutlierStripsTest : public testing::TestWithParam<std::tuple<uint32_t, bool>> {
 protected:
  static constexpr uint32_t kRowCount = 1024;
  static constexpr float kHubFactor = 30;

  struct Gradients {
    bool operator==(const Gradients&) const = default;

    std::vector<float> inputs;  // of the rows outside the hubs' strips
    std::vector<float> weights;
  };

  static bool is_hub(size_t row) { return row == 5 || row == 700; }
  static bool is_near_hub(size_t row) { return row / kStripRowCount == 0 || row / kStripRowCount == 87; }

  static float draw_value(uint64_t seed, size_t index) {
    return 2 * convert_to_unit_interval(hash_keys(seed, index)) - 1;
  }

  // Hubs have inputs of 0, so that their share of the weights' gradient hides no error.
  float get_input(size_t index) const { return is_hub(index / width_) ? 0 : draw_value(1, index); }
  float get_gradient(size_t index) const {
    return draw_value(2, index) * (is_hub(index / width_) ? kHubFactor : 1);
  }

  void SetUp() override {
    if (!has_integer_strips()) {
      GTEST_SKIP() << "the instruction set has no integer strips";
    }
    for (size_t index = 0; index < weights_.size(); ++index) {
      weights_[index] = draw_value(3, index);
    }
    for (size_t row = 0; row < kRowCount; ++row) {
      for (size_t input = 0; input < width_; ++input) {
        double sum = 0;
        for (size_t output = 0; output < width_; ++output) {
          const double gradient = get_gradient(row * width_ + output);
          sum += gradient * weights_[output * width_ + input];
          expected_weights_[output * width_ + input] += gradient * get_input(row * width_ + input);
        }
        if (!is_near_hub(row)) {
          expected_inputs_.push_back(sum);
        }
      }
    }
  }

  Gradients compute_gradients(uint64_t key) {
    const ArenaScope scratch_scope(scratch_);
    const ArenaScope saved_scope(saved_);
    size_t sum_count = 0;
    SubgraphLinear linear(
        {.terms = {{}}, .part_width = width_, .output_count = width_, .has_input_gradient = true}, sum_count);
    linear.load_weights(weights_, /*is_training=*/true, pool_);
    std::vector<float> sums(sum_count);
    int first_outlier_layer = INT32_MAX;
    const Visit visit = {.scratch = scratch_,
                         .saved = &saved_,
                         .precision = Precision::kMixed,
                         .first_outlier_layer = &first_outlier_layer,
                         .key = key,
                         .row_count = kRowCount,
                         .gradient_sums = sums};
    const size_t value_count = size_t{kRowCount} * width_;
    const RowOutput inputs = allocate_output(visit, width_);
    RowOutput gradient = allocate_output(visit, width_);
    for (size_t index = 0; index < value_count; ++index) {
      inputs.values[index] = get_input(index);
      gradient.values[index] = get_gradient(index);
    }
    const SavedInput saved = linear.compute_output(visit, {{measure_rows(visit, inputs.values, width_)}},
                                                   allocate_output(visit, width_));
    EXPECT_EQ(saved.format, StripFormat::kInt8);
    raise_column_maxima(gradient.values, kRowCount, width_, gradient.maxima);
    RowOutput output = allocate_output(visit, width_);
    if (std::get<1>(GetParam())) {
      output = allow_codes(visit, output);
      gradient = allow_codes(visit, gradient);
      CodeRows& rows = *gradient.code_rows;
      const StripSource source = make_strip_source(get_rows(gradient), width_, rows.steps, scratch_);
      encode_rows(gradient.values, source.factors, kRowCount, width_, rows.codes);
      std::fill_n(rows.maxima, width_, kMaxInt16Code);
      rows.is_valid = true;
    }
    linear.propagate_gradient(visit, {}, saved, get_rows(gradient), {&output, 1});
    Gradients gradients = {.weights = std::vector<float>(weights_.size())};
    linear.add_tensor_gradients(sums, gradients.weights, pool_);
    const float* values = decode_values(get_rows(output));
    for (size_t index = 0; index < value_count; ++index) {
      if (!is_near_hub(index / width_)) {
        gradients.inputs.push_back(values[index]);
      }
    }
    return gradients;
  }

  uint32_t width_ = std::get<0>(GetParam());
  std::vector<float> weights_ = std::vector<float>(size_t{width_} * width_);
  std::vector<double> expected_weights_ = std::vector<double>(weights_.size());
  std::vector<double> expected_inputs_;
  ThreadPool pool_{1};
  Arena scratch_;
  Arena saved_;
};

// With common scales, both errors would be about 25%.
TEST_P(OutlierStripsTest, TheOtherRowsKeepTheirPrecisionOnEachInstructionSet) {
  const Gradients gradients = compute_gradients(0);
  EXPECT_LT(compute_relative_error(gradients.inputs, expected_inputs_), 0.07);
  EXPECT_LT(compute_relative_error(gradients.weights, expected_weights_), 0.07);
  run_on_each_instruction_set(
      [&] { EXPECT_TRUE(!has_integer_strips() || compute_gradients(0) == gradients); });
}

// The mean of n unbiased roundings has 1 / sqrt(n) of their error.
TEST_P(OutlierStripsTest, TheErrorAveragesOut) {
  constexpr int kDrawCount = 36;
  std::vector<float> means(weights_.size());
  double mean_error = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const std::vector<float> gradient = compute_gradients(hash_keys(draw)).weights;
    mean_error += compute_relative_error(gradient, expected_weights_) / kDrawCount;
    std::ranges::transform(means, gradient, means.begin(),
                           [](float mean, float value) { return mean + value / kDrawCount; });
  }
  EXPECT_LT(compute_relative_error(means, expected_weights_), 1.3 * mean_error / std::sqrt(kDrawCount));
}

INSTANTIATE_TEST_SUITE_P(Shapes, OutlierStripsTest,
                         testing::Combine(testing::Values(32U, 160U), testing::Bool()));

}  // namespace
}  // namespace halograph
