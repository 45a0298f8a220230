// A job that an earlier release queued starts with this release's memory estimate.
#include <gmock/gmock.h>

#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

// That job is ahead of "later-job", and the cluster has workers for one of them.
class OutdatedEstimateTest : public LeaderTest {
 protected:
  OutdatedEstimateTest() {
    submit_job(2);
    change_record_in_memory(get_job()).mutable_layout()->clear_version();
    submit_job(2, {.steps = 100}, "later-job");
    start_workers({"a", "b"});
  }

  void finish_estimate(uint64_t memory_bytes, const std::string& error = "") {
    ASSERT_THAT(state_.pending.layout_request_job_ids, testing::ElementsAre(kJobId));
    apply_move_layout(state_, get_job(), make_test_layout(2, memory_bytes), error);
    commit_changes();
  }

  void expect_stall(const std::string& reason) {
    EXPECT_THAT(get_job().stall_reason, HasSubstr(reason));
    EXPECT_EQ(get_directive("a").job_id(), "later-job");
  }
};

TEST_F(OutdatedEstimateTest, JobKeepsItsTurnAndReservesTheNewEstimate) {
  finish_estimate(1000);
  EXPECT_EQ(get_directive("a").job_id(), kJobId);
  EXPECT_EQ(get_job().record.layout().worker_memory_bytes(), 1000);
}

TEST_F(OutdatedEstimateTest, JobThatNoLongerFitsStalls) {
  finish_estimate(2 * kHostMemoryBytes);
  expect_stall("of memory each");
}

TEST_F(OutdatedEstimateTest, UnreadableDatasetDelaysNoOtherJob) {
  finish_estimate(0, "dataset.json is missing");
  expect_stall("dataset.json is missing");
}

TEST_F(OutdatedEstimateTest, BlockedDatasetDelaysOtherJobsForTheGracePeriod) {
  advance_seconds(31);
  expect_stall("still reading the dataset");
}

TEST_F(LeaderTest, JobIsEstimatedAgainIfItsWorkersGiveItMoreThreads) {
  submit_job(2);
  change_record_in_memory(get_job()).mutable_layout()->set_thread_count(
      0);  // The workers have one core each.
  start_workers({"a", "b"});
  EXPECT_EQ(get_job().record.generation(), 0);
  EXPECT_EQ(get_job().record.layout().thread_count(), state_.workers.at("a").info.core_count());
  ASSERT_THAT(state_.pending.layout_request_job_ids, testing::ElementsAre(kJobId));
  apply_move_layout(state_, get_job(), make_test_layout(2, 1000), "");
  commit_changes();
  EXPECT_EQ(get_job().record.generation(), 1);
}

TEST_F(RunningJobTest, JobThatContinuesAfterAnUpgradeIsEstimatedAgain) {
  change_record_in_memory(get_job()).mutable_layout()->clear_version();
  start_workers({"a"});
  EXPECT_THAT(state_.pending.layout_request_job_ids, testing::ElementsAre(kJobId));
  update_memory_reservation(state_, get_job(), make_test_layout(2, 1000));
  update_memory_reservation(state_, get_job(), make_test_layout(3, 700));
  EXPECT_EQ(get_job().record.layout().worker_memory_bytes(), 1000);
}

TEST_F(RunningJobTest, NewEstimateAboveTheMembersMemoryDoesNotPreventARecovery) {
  update_memory_reservation(state_, get_job(), make_test_layout(2, uint64_t{1} << 60));
  start_workers({"c"});
  lose_worker("b");
  advance_seconds(1);
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

}  // namespace
}  // namespace halograph
