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
  constexpr uint32_t kWidth = 48;
  // Ties, a carry into the exponent, a subnormal value and a negative zero.
  std::vector<uint32_t> bits = {0x3f808000, 0x3f818000, 0xbf808000, 0x3fffffff, 0x00000001, 0x80000000};
  while (bits.size() < size_t{kRowCount} * kWidth) {
    bits.push_back(mix_bits(bits.size()) & 0xbfffffff);
  }
  Matrix features(ElementType::kFloat32, kRowCount, kWidth);
  std::ranges::transform(bits, features.get_view().get_row(0), std::bit_cast<float, uint32_t>);
  ThreadPool pool(2);
  TileScheduler scheduler({JobConfig(), kWidth, 2}, kRowCount, pool);
  FeatureStore store(std::move(features));

  store.convert_values(ElementType::kBfloat16, scheduler);
  std::vector<float> rounded(bits.size());
  copy_rows(store.get_matrix().get_view(), view_matrix(rounded.data(), kRowCount, kWidth));
  store.convert_values(ElementType::kFloat32, scheduler);

  for (size_t index = 0; index < bits.size(); ++index) {
    const auto value = std::bit_cast<float>(bits[index]);
    ASSERT_NEAR(rounded[index], value, std::abs(value) / 256 + 0x1p-126) << index;
    ASSERT_EQ(std::bit_cast<uint32_t>(store.get_matrix().get_view().get_row(0)[index]), bits[index]) << index;
  }
}

}  // namespace
}  // namespace halograph
