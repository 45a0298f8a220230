#include "kernels/rows.h"

#include <gmock/gmock.h>

#include <vector>

#include "tests/kernels/test_matrices.h"
#include "tests/support/instruction_sets.h"

namespace halograph {
namespace {

std::vector<uint16_t> convert_to_bf16(std::vector<uint32_t> bits, uint32_t width) {
  const size_t count = bits.size();
  const auto row_count = static_cast<uint32_t>(divide_rounding_up(count, width));
  bits.resize(size_t{row_count} * width);
  std::vector<uint16_t> rounded(bits.size());
  copy_rows({bits.data(), ElementType::kFloat32, row_count, width, width},
            view_matrix(rounded.data(), row_count, width));
  rounded.resize(count);
  return rounded;
}

TEST(RowsTest, RoundsTiesToEvenFlushesSubnormalValuesAndKeepsNan) {
  run_on_each_instruction_set([] {
    EXPECT_THAT(convert_to_bf16(
                    {0x3f808000, 0x3f818000, 0x3f808001, 0x807fffff, 0x7f7fffff, 0x7fffffff, 0x7f800001}, 16),
                testing::ElementsAre(0x3f80, 0x3f82, 0x3f81, 0x8000, 0x7f80, 0x7fff, 0x7fc0));
  });
}

TEST(RowsTest, ConvertsIdenticallyOnEachInstructionSet) {
  std::vector<uint32_t> bits(100'000);
  for (size_t index = 0; index < bits.size(); ++index) {
    bits[index] = hash_keys(0, index);
  }
  const std::vector<uint16_t> expected = convert_to_bf16(bits, 48);
  run_on_each_instruction_set([&] { EXPECT_EQ(convert_to_bf16(bits, 48), expected); });
}

TEST(RowsTest, GathersScalesAndScattersRows) {
  constexpr uint32_t kWidth = 48;
  const std::vector<uint32_t> source_rows = {5, 0};
  const std::vector<uint32_t> destination_rows = {102, 100};
  const std::vector<float> scales = {2, -3};
  run_on_each_instruction_set([&] {
    for (const ElementType type : kElementTypes) {
      const Matrix gathered(ElementType::kBfloat16, 2, kWidth);
      copy_rows(make_integer_matrix(type, 6, kWidth, 1).get_view(), gathered.get_view(),
                {.source_rows = source_rows.data(), .row_scales = scales.data()});
      const Matrix output = make_integer_matrix(type, 3, kWidth, 2);
      copy_rows(
          gathered.get_view(), output.get_view(),
          {.destination_rows = destination_rows.data(), .first_destination_row = 100, .accumulate = true});

      for (uint32_t column = 0; column < kWidth; ++column) {
        const auto get_change = [&](uint32_t row) {
          return get_element(output.get_view(), row, column) - draw_small_integer(2, row, column);
        };
        EXPECT_EQ(get_change(0), -3 * draw_small_integer(1, 0, column));
        EXPECT_EQ(get_change(1), 0);
        EXPECT_EQ(get_change(2), 2 * draw_small_integer(1, 5, column));
      }
    }
  });
}

}  // namespace
}  // namespace halograph
