#include "coordinator/leader/planner_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <semaphore>

namespace halograph {
namespace {

TEST(PlannerPoolTest, BlockedPlansOfAJobDelayOnlyThatJobWhoseLatestPlanRunsNext) {
  std::counting_semaphore<> started_plans(0);
  std::latch unblocked(1);
  std::atomic<int> superseded_run_count = 0;
  PlannerPool pool(get_system_runtime());
  for (int index = 0; index < PlannerPool::kMaxThreadsPerJob; ++index) {
    pool.submit_plan("blocked", [&] {
      started_plans.release();
      unblocked.wait();
    });
    started_plans.acquire();
  }
  for (int index = 0; index < 60; ++index) {
    pool.submit_plan("blocked", [&] { ++superseded_run_count; });
  }
  pool.submit_plan("other", [&] { started_plans.release(); });
  started_plans.acquire();
  pool.submit_plan("blocked", [&] { started_plans.release(); });
  unblocked.count_down();
  started_plans.acquire();
  EXPECT_EQ(superseded_run_count, 0);
}

}  // namespace
}  // namespace halograph
