#include "common/page_pool.h"

#include <gtest/gtest.h>

#include "common/pages.h"

namespace halograph {
namespace {

constexpr size_t kPoolBytes = 3 * kHugePageBytes;
constexpr size_t kBlockBytes = 5 * kHugePageBytes + 100;
constexpr std::byte kMarker{7};

class PagePoolTest : public testing::Test {
 protected:
  PagePoolTest() {
    reset_page_pool(kPoolBytes);
    const LargeVector<std::byte> freed_block(kBlockBytes, kMarker);
  }
  ~PagePoolTest() override { reset_page_pool(0); }
};

TEST_F(PagePoolTest, MovesAtMostItsCapacityIntoOneLaterBlock) {
  const LargeVector<std::byte> first_block(kBlockBytes);
  const LargeVector<std::byte> second_block(kBlockBytes);
  EXPECT_EQ(std::ranges::count(first_block, kMarker), kPoolBytes);
  EXPECT_EQ(std::ranges::count(second_block, kMarker), 0);
}

TEST_F(PagePoolTest, ZeroBytesAreZeroOnPooledPages) {
  EXPECT_EQ(std::ranges::count(allocate_zero_bytes(kBlockBytes), std::byte{0}), kBlockBytes);
}

TEST_F(PagePoolTest, ResetReleasesThePages) {
  reset_page_pool(kPoolBytes);
  EXPECT_EQ(std::ranges::count(LargeVector<std::byte>(kBlockBytes), kMarker), 0);
}

}  // namespace
}  // namespace halograph
