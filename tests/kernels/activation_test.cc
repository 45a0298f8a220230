#include "kernels/activation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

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

  apply_relu_and_dropout(dropped.get_view(), kDropout, nodes.data(), output.get_view(), active_mask.data());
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
