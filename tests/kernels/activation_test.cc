#include "kernels/activation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "kernels/activated_product.h"
#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

constexpr uint32_t kRowCount = 20;
constexpr uint32_t kWidth = 80;
constexpr InputNodeId kFirstNode = 4'000'000'000;
constexpr Dropout kDropout = {.key = 9, .probability = 0.5F};

void expect_activation(uint32_t width) {
  std::vector<InputNodeId> nodes(kRowCount);
  std::iota(nodes.begin(), nodes.end(), kFirstNode);
  const Matrix output(ElementType::kFloat32, kRowCount, width);
  std::vector<uint8_t> active_mask(size_t{kRowCount} * width / kMaskColumnsPerByte, 0x55);
  const Matrix gradient = make_integer_matrix(ElementType::kFloat32, kRowCount, width, 2);
  const Matrix dropped = make_integer_matrix(ElementType::kFloat32, kRowCount, width, 1);

  write_activations({.values = dropped.get_view(),
                     .dropout = kDropout,
                     .nodes = nodes.data(),
                     .rows = output.get_view(),
                     .active_mask = active_mask.data()});
  apply_activation_derivative(kDropout, output.get_view(), gradient.get_view());
  apply_dropout(dropped.get_view(), kDropout, nodes.data());

  for (uint32_t row = 0; row < kRowCount; ++row) {
    for (uint32_t column = 0; column < width; ++column) {
      const float value = draw_small_integer(1, row, column);
      const float relu_slope = value > 0 ? 1 : 0;
      const float dropout_slope = is_dropped(kDropout, nodes[row], column) ? 0 : 2;
      ASSERT_EQ(get_element(output.get_view(), row, column), value * relu_slope * dropout_slope);
      ASSERT_EQ(get_element(dropped.get_view(), row, column), value * dropout_slope);
      ASSERT_EQ(get_element(gradient.get_view(), row, column),
                draw_small_integer(2, row, column) * relu_slope * dropout_slope);
      ASSERT_EQ(active_mask[(row * width + column) / 8] >> column % 8 & 1, value > 0 ? 1 : 0);
    }
  }
}

TEST(ActivationTest, AppliesTheSameMaskAndItsDerivativesOnEachInstructionSet) {
  run_on_each_instruction_set([] {
    expect_activation(32);
    expect_activation(kWidth);
  });
}

void expect_fused_product(uint32_t input_width, uint32_t width, const Dropout& dropout) {
  const auto make_matrix = [](uint32_t row_count, uint32_t column_count, uint64_t seed) {
    return make_integer_matrix(ElementType::kFloat32, row_count, column_count, seed);
  };
  std::vector<InputNodeId> nodes(kRowCount);
  std::iota(nodes.begin(), nodes.end(), kFirstNode);
  const Matrix input = make_matrix(kRowCount, input_width, 1);
  const Matrix weight_values = make_matrix(input_width, width, 2);
  const float* bias = weight_values.get_view().get_row(0);
  PackedWeights weights(ElementType::kFloat32, input_width, width);
  weights.assign_values(bias, weight_values.get_view().stride, 1);
  const std::array<ProductTerm, 2> terms = {{{input.get_view(), &weights}, {input.get_view(), &weights}}};
  const auto compute_results = [&](bool is_fused) {
    const std::array matrices = {make_matrix(kRowCount, width, 3), make_matrix(kRowCount, width, 4),
                                 make_matrix(kRowCount, width, 5)};
    const auto& [values, rows, cached_rows] = matrices;
    std::vector<uint8_t> active_mask(size_t{kRowCount} * pad_column_count(width) / kMaskColumnsPerByte, 0x55);
    const ActivationOutput output{.values = values.get_view(),
                                  .dropout = dropout,
                                  .nodes = nodes.data(),
                                  .rows = rows.get_view(),
                                  .keeps_values = true,
                                  .bypasses_cache = is_fused,
                                  .cached_rows = cached_rows.get_view().get_row(0),
                                  .active_mask = active_mask.data()};
    if (is_fused) {
      multiply_and_activate(terms, bias, output);
    } else {
      multiply_rows(terms, output.values, {.bias = bias});
      write_activations(output);
    }
    EXPECT_EQ(list_elements(cached_rows.get_view()), list_elements(output.rows));
    return std::tuple(list_elements(output.values), list_elements(output.rows), active_mask);
  };
  EXPECT_EQ(compute_results(/*is_fused=*/true), compute_results(/*is_fused=*/false));
}

TEST(ActivationTest, FusedProductEqualsTheSeparateKernels) {
  run_on_each_instruction_set([] {
    expect_fused_product(32, 32, kDropout);
    expect_fused_product(5, 7, Dropout());
    expect_fused_product(48, kWidth, kDropout);
    expect_fused_product(100, 40, kDropout);
  });
}

// The tolerances are 5 standard deviations.
TEST(ActivationTest, DropsColumnsNodesAndKeysIndependently) {
  constexpr double kSampleCount = 100'000;
  const Dropout dropout{hash_keys(0, 0), 0.1F};
  const auto measure_joint_rate = [&](const Dropout& other, InputNodeId node_offset, uint32_t column) {
    int count = 0;
    for (InputNodeId node = 0; node < kSampleCount; ++node) {
      count += is_dropped(dropout, node, 0) && is_dropped(other, node + node_offset, column) ? 1 : 0;
    }
    return count / kSampleCount;
  };
  EXPECT_NEAR(measure_joint_rate(dropout, 0, 0), 0.1, 0.0048);
  EXPECT_NEAR(measure_joint_rate(dropout, 1, 0), 0.01, 0.0017);
  EXPECT_NEAR(measure_joint_rate({hash_keys(0, 1), 0.1F}, 0, 0), 0.01, 0.0016);
  for (uint32_t column = 1; column < kWidth; ++column) {
    EXPECT_NEAR(measure_joint_rate(dropout, 0, column), 0.01, 0.0016) << column;
  }
}

}  // namespace
}  // namespace halograph
