#include "common/numa.h"

#include <gmock/gmock.h>

#include <numeric>

namespace halograph {
namespace {

TEST(NumaTest, NodeTakesItsOwnRangeBeforeTheRemainingTasksOfOthers) {
  NumaTaskQueue queue(6, std::vector{4, 0, 2});
  std::vector<size_t> tasks;
  for (const size_t node : {2, 0, 2, 2, 1, 0}) {
    tasks.push_back(queue.take_task(node));
  }
  EXPECT_THAT(tasks, testing::ElementsAre(4, 0, 5, 1, 2, 3));
}

TEST(NumaTest, CountsEveryCoreOfTheProcessOnce) {
  const std::span<const int> core_counts = get_numa_core_counts();
  EXPECT_EQ(std::reduce(core_counts.begin(), core_counts.end()), get_core_count());
  const size_t node = get_current_numa_node();
  ASSERT_LT(node, core_counts.size());
  EXPECT_GT(core_counts[node], 0);
}

}  // namespace
}  // namespace halograph
