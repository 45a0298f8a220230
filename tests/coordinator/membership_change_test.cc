// The phases of a job whose members leave, straggle or return.
#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class MembershipChangeTest : public RunningJobTest {
 protected:
  void signal_worker(const std::string& name) {
    heartbeats_.at(name).set_is_shutting_down(true);
    send_heartbeat(name);
  }

  void report_preparation(const std::string& name) {
    heartbeats_.at(name).set_prepared_job_id(kJobId);
    heartbeats_.at(name).set_prepared_generation(get_job().record.generation() + 1);
    send_heartbeat(name);
  }

  // The last member is `slowdown` times slower.
  void run_steps(int step_count, float slowdown) {
    for (int index = 0; index < step_count; ++index) {
      const std::vector<std::string> members = list_member_names(get_job());
      ++step_;
      for (const std::string& name : members) {
        set_step_timing(name, step_, name == members.back() ? slowdown : 1);
      }
      advance_seconds(1);
    }
  }

  JobPhase get_phase() { return get_job_phase(get_job()); }

  Step step_ = 0;
};

TEST_F(MembershipChangeTest, MemberThatShutsDownTrainsUntilASpareHasItsBlocks) {
  start_workers({"c"});
  signal_worker("b");
  EXPECT_TRUE(get_directive("b").awaits_handover());
  advance_seconds(1);
  EXPECT_EQ(get_phase(), JobPhase::kPreparing);
  EXPECT_THAT(get_reason(), HasSubstr("worker b is shutting down; by "));
  EXPECT_EQ(get_directive("c").upcoming_assignment().setup_log_addresses_size(), 2);
  report_preparation("c");
  EXPECT_EQ(get_phase(), JobPhase::kPausing);
  EXPECT_TRUE(get_directive("b").awaits_handover());
  EXPECT_FALSE(get_directive("b").may_exit());

  store_piece("c", take_checkpoint("a", 5));
  store_piece("c", take_checkpoint("b", 5));
  for (const char* name : {"a", "b", "c"}) {
    if (!get_directive(name).manifests().empty()) {
      store_ordered_manifest(name);
    }
  }
  EXPECT_EQ(get_phase(), JobPhase::kStarting);
  EXPECT_THAT(list_member_names(get_job()), ElementsAre("a", "c"));
  EXPECT_EQ(get_job().record.totals().recovery_count(), 0);
}

TEST_F(MembershipChangeTest, HandoverDoesNotWaitLongForThePreparation) {
  start_workers({"c"});
  signal_worker("b");
  advance_seconds(3);
  EXPECT_EQ(get_phase(), JobPhase::kPreparing);
  advance_seconds(1);
  EXPECT_EQ(get_phase(), JobPhase::kPausing);
}

TEST_F(MembershipChangeTest, MemberSavesAtOnceIfNoWorkerCanTakeItsBlocks) {
  start_workers({"c"});
  signal_worker("b");
  signal_worker("c");
  EXPECT_FALSE(get_directive("b").awaits_handover());
}

TEST_F(MembershipChangeTest, FailedHandoverIsNotRepeated) {
  start_workers({"c", "d"});
  signal_worker("b");
  advance_seconds(1);
  lose_worker(std::string(get_job().generation.change.value().workers.back()));
  advance_seconds(1);
  EXPECT_EQ(get_phase(), JobPhase::kTraining);
  EXPECT_FALSE(get_directive("b").awaits_handover());
}

TEST_F(MembershipChangeTest, StragglerLeavesOnlyIfItIsSlowerThanAWorkerWithItsBlock) {
  run_steps(200, /*slowdown=*/1.9);
  EXPECT_EQ(get_phase(), JobPhase::kTraining);
  run_steps(12, /*slowdown=*/5);
  EXPECT_THAT(get_job().generation.change.value().workers, ElementsAre("a"));
}

TEST_F(MembershipChangeTest, FlappingStragglersCauseFewChanges) {
  start_workers({"c", "d"});
  // The second member changes between full speed and a quarter of it every 20 s, for an hour.
  for (int second = 0; second < 3600; ++second) {
    run_steps(1, /*slowdown=*/second / 20 % 2 == 1 ? 4 : 1);
    if (const std::optional<MembershipChange> change = get_job().generation.change) {
      start_generation(state_, get_job(), change->workers, change->layout, false, change->description);
      commit_changes();
    }
  }
  EXPECT_THAT(get_job().record.generation() - 1, testing::AllOf(testing::Ge(2), testing::Le(9)));
}

TEST_F(MembershipChangeTest, JobAsksForANewBlockMapOnlyIfItsBlocksExceedTheMemory) {
  heartbeats_["storage"].mutable_worker()->set_build_commit("0123abcd");
  start_workers({"storage"});
  lose_worker("b");
  advance_seconds(1);
  EXPECT_EQ(get_job().new_block_map_worker_count, 0);
  apply_change_layout(state_, get_job(), make_test_layout(1, 2 * kHostMemoryBytes), "");
  advance_seconds(1);
  EXPECT_THAT(get_reason(), HasSubstr("UTC, the job tries a new block map"));
  advance_seconds(29);
  EXPECT_TRUE(get_job().generation.change);
  EXPECT_EQ(get_job().new_block_map_worker_count, 1);
}

}  // namespace
}  // namespace halograph
