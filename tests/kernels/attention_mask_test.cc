#include <gtest/gtest.h>

#include "kernels/attention.h"

namespace halograph {
namespace {

TEST(AttentionMaskTest, DuplicateEdgesAreDroppedIndependently) {
  constexpr InputNodeId kNodeCount = 40'000;
  for (uint32_t duplicate_index = 0; duplicate_index < 4; ++duplicate_index) {
    double pair_count = 0;
    for (InputNodeId node = 0; node < kNodeCount; ++node) {
      const auto is_dropped = [&](uint32_t index) {
        return is_attention_dropped(0.3F, {1, node}, {1ULL << 40, node + 1}, index, 0);
      };
      pair_count += is_dropped(duplicate_index) && is_dropped(duplicate_index + 1) ? 1 : 0;
    }
    EXPECT_NEAR(pair_count / kNodeCount, 0.3 * 0.3, 0.006) << duplicate_index;
  }
}

}  // namespace
}  // namespace halograph
