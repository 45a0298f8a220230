#include "training/weight_rounding.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "tests/support/memory_graph.h"
#include "training/trainer.h"

namespace halograph {
namespace {

// The distance between the two bf16 values around `value`.
double get_bf16_spacing(float value) { return std::ldexp(1, std::ilogb(value) - 7); }

TEST(WeightRoundingTest, ErrorsOfMatricesCancelOverThePartitionsAndVectorsStayExact) {
  const ModelSpec spec = make_model_spec({.hidden = 24}, make_memory_graph(20).get_info());
  const std::vector<float> weights = make_initial_weights(spec);
  for (const uint32_t partition_count : {1, 2, 7, 64}) {
    std::vector<std::vector<float>> rounded_weights;
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      WeightRounding rounding(spec, partition, partition_count);
      const std::span<const float> values = rounding.round_weights(weights);
      rounded_weights.emplace_back(values.begin(), values.end());
    }
    for (const TensorLayout& layout : get_tensor_layouts(spec)) {
      const bool is_matrix = layout.shape.size() == 2;
      for (size_t index = layout.offset; index < layout.offset + layout.element_count; ++index) {
        const double spacing = is_matrix ? get_bf16_spacing(weights[index]) : 0;
        double sum = 0;
        for (const std::vector<float>& values : rounded_weights) {
          ASSERT_NEAR(values[index], weights[index], spacing);
          ASSERT_TRUE(!is_matrix || std::bit_cast<uint32_t>(values[index]) % 0x10000 == 0);
          sum += values[index];
        }
        ASSERT_NEAR(sum / partition_count, weights[index], 0.501 * spacing / partition_count);
      }
    }
  }
}

}  // namespace
}  // namespace halograph
