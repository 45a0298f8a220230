#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using DeadlockTest = RunningJobTest;

TEST_F(DeadlockTest, AGenerationRestartsOnceAllItsWorkersHaveWaitedForThreeTimeouts) {
  edit_run("a").set_blocked_seconds(3600);
  edit_run("b").set_blocked_seconds(29);
  advance_seconds(2);
  EXPECT_EQ(get_progress()["generation"], 1);
  edit_run("b").set_blocked_seconds(30);
  advance_seconds(2);
  EXPECT_EQ(get_progress()["generation"], 2);
  for (const auto& [name, worker] : state_.workers) {
    EXPECT_EQ(worker.faults.fault_count, 0) << name;
  }
}

}  // namespace
}  // namespace halograph
