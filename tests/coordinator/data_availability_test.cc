// When a job succeeds, and what its progress says of its files.
#include <gmock/gmock.h>

#include "tests/coordinator/replica_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

// The final checkpoint is saved on workers "a" and "b". Worker "c" has executed no order.
class FinalCopiesTest : public RunningJobTest {
 protected:
  FinalCopiesTest() {
    save_checkpoint(10);
    start_workers({"c"});
    get_job().manifest->set_is_final(true);
    get_job().is_manifest_changed = true;
    end_generation(state_, get_job());
    advance_seconds(3);
  }
};

TEST_F(FinalCopiesTest, SuccessWaitsForTheReplicasOfAMachineThatJoinedAfterTheSave) {
  EXPECT_EQ(get_progress()["saved_step"], 10);
  EXPECT_THAT(get_reason(), HasSubstr("copying the final weights"));
  store_piece("c", get_directive("c").copy_orders().at(0).piece());
  EXPECT_EQ(get_progress()["state"], "running");
  store_ordered_manifest("c");
  EXPECT_EQ(get_progress()["state"], "succeeded");
}

TEST_F(FinalCopiesTest, NewLeaderListsThePartitions) {
  start_term();
  start_workers({"a", "b", "c"});
  ASSERT_EQ(get_progress()["state"], "running");
  const nlohmann::json partitions = format_partitions(state_, get_job());
  ASSERT_EQ(partitions.size(), 2);
  EXPECT_EQ(partitions[1]["step"], 10);
}

TEST_F(FinalCopiesTest, CopyThatNeverEndsDelaysSuccessByTheGracePeriod) {
  store_ordered_manifest("c");
  advance_seconds(25);
  EXPECT_EQ(get_progress()["state"], "running");
  advance_seconds(5);
  EXPECT_EQ(get_progress()["state"], "succeeded");
  EXPECT_THAT(get_directive("c").copy_orders(), testing::SizeIs(1));
}

TEST_F(FinalCopiesTest, JobDoesNotSucceedWithoutReadableWeights) {
  lose_worker("a");
  lose_worker("b");
  advance_seconds(60);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_THAT(get_reason(), HasSubstr("piece model of step 10 is unavailable"));
}

TEST_F(RetainedCheckpointTest, WeightsAreLostOnlyOnceNoWorkerCanBringThemBack) {
  EXPECT_EQ(get_progress()["data_state"], "available");
  for (const char* name : {"a", "b", "c"}) {
    lose_worker(name);
  }
  EXPECT_EQ(get_progress()["data_state"], "unavailable");
  EXPECT_THAT(get_progress()["data_error"].get<std::string>(), HasSubstr("workers a, b;"));
  unregister_worker(state_, "a");
  heartbeats_.at("b").clear_stored_jobs();
  start_workers({"b"});
  EXPECT_THAT(get_progress()["data_error"].get<std::string>(), HasSubstr("only the workers c may have"));
  start_workers({"c"});
  advance_seconds(5);
  EXPECT_EQ(get_progress()["data_state"], "lost");
}

}  // namespace
}  // namespace halograph
