#include "model/weight_rounding.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

namespace halograph {
namespace {

// The distance between the two bf16 values around `value`.
double get_bf16_spacing(float value) { return std::ldexp(1, std::ilogb(value) - 7); }

TEST(WeightRoundingTest, ErrorsCancelOverTheRoundingsOfAJob) {
  const ModelSpec spec = {.config = {.hidden = 24}, .feature_count = 12, .output_count = 5};
  const std::vector<float> weights = make_initial_weights(spec);
  for (const uint32_t partition_count : {1, 2, 3, 7, 64}) {
    std::vector<double> sums(weights.size());
    size_t rounding_count = 0;
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      for (WeightRounding& rounding : make_weight_roundings(weights.size(), {partition, partition_count})) {
        ++rounding_count;
        for (const TensorLayout& layout : get_tensor_layouts(spec)) {
          size_t index = layout.offset;
          for (const float value : std::span(rounding.round_tensor(weights, layout), layout.element_count)) {
            ASSERT_NEAR(value, weights[index], get_bf16_spacing(weights[index]));
            ASSERT_EQ(std::bit_cast<uint32_t>(value) % 0x10000, 0);
            sums[index++] += value;
          }
        }
      }
    }
    const auto count = static_cast<double>(rounding_count);
    ASSERT_GE(rounding_count, 4);
    for (size_t index = 0; index < weights.size(); ++index) {
      ASSERT_NEAR(sums[index] / count, weights[index], 0.501 * get_bf16_spacing(weights[index]) / count);
    }
  }
}

}  // namespace
}  // namespace halograph
