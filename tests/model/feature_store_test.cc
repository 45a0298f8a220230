#include "model/feature_store.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "common/random.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

TEST(FeatureStoreTest, RoundsToTheNearestBf16ValueAndRestoresEveryBit) {
  constexpr uint32_t kRowCount = 1000;
  constexpr uint32_t kWidth = 45;
  // Ties, a carry into the exponent, a subnormal value and a negative zero.
  std::vector<uint32_t> bits = {0x3f808000, 0x3f818000, 0xbf808000, 0x3fffffff, 0x00000001, 0x80000000};
  while (bits.size() < size_t{kRowCount} * kWidth) {
    bits.push_back(mix_bits(bits.size()) & 0xbfffffff);
  }
  std::vector<float> values(bits.size());
  std::ranges::transform(bits, values.begin(), std::bit_cast<float, uint32_t>);
  ThreadPool pool(2);
  TileScheduler scheduler({JobConfig(), kWidth, 2}, kRowCount, pool);
  const size_t owned_value_count = size_t{700} * kWidth;
  for (const ElementType initial_type : {ElementType::kBfloat16, ElementType::kFloat32}) {
    FeatureStore store(initial_type, kWidth, std::span(values).first(owned_value_count),
                       std::span(values).subspan(owned_value_count), scheduler);
    store.convert_values(ElementType::kBfloat16, scheduler);
    const Matrix rounded(ElementType::kFloat32, kRowCount, kWidth);
    copy_rows(store.get_matrix().get_view(), rounded.get_view());
    store.convert_values(ElementType::kFloat32, scheduler);

    const MatrixView restored = store.get_matrix().get_view();
    for (uint32_t row = 0; row < kRowCount; ++row) {
      for (uint32_t column = 0; column < restored.stride; ++column) {
        const float value = column < kWidth ? values[row * kWidth + column] : 0;
        ASSERT_NEAR(rounded.get_view().get_row(row)[column], value, std::abs(value) / 256 + 0x1p-126) << row;
        ASSERT_EQ(std::bit_cast<uint32_t>(restored.get_row(row)[column]), std::bit_cast<uint32_t>(value))
            << row;
      }
    }
  }
}

}  // namespace
}  // namespace halograph
