// Which workers and caches a job continues with, and how long it waits for others.
#include <gmock/gmock.h>

#include "common/build_info.h"
#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

class JobRecoveryTest : public RunningJobTest {
 protected:
  void restart_with_build(const std::string& name, std::string_view commit, std::string_view version) {
    heartbeats_[name].mutable_worker()->set_build_commit(std::string(commit));
    heartbeats_[name].mutable_worker()->set_version(std::string(version));
    start_workers({name});
  }

  void report_unavailable_input(PartitionId partition, bool is_cache_undelivered = false) {
    const std::string name = get_member_name(get_job(), partition);
    proto::RunReport& run = edit_run(name);
    run.set_phase(proto::RunReport::FAILED);
    run.set_is_input_unavailable(true);
    run.set_is_cache_undelivered(is_cache_undelivered);
    send_heartbeat(name);
  }

  // Only "a" and "b" hold the caches. The spares "c" and "d" hold the weights too.
  void save_checkpoint_with_spares() {
    save_checkpoint(10);
    start_workers({"c", "d"});
    for (const char* name : {"c", "d"}) {
      store_piece(name, edit_stored_job("a").pieces(0));
    }
  }

  void cancel_job(const std::string& job_id) {
    finish_job(state_, state_.jobs.at(job_id), proto::JobRecord::CANCELLED, "");
    commit_changes();
  }

  void resume_job(const proto::Layout& layout) {
    change_record_in_memory(get_job()).set_accepts_fewer_workers(true);
    *change_record_in_memory(get_job()).mutable_layout() = layout;
    enqueue_job(state_, get_job(), state_.now);
    commit_changes();
  }

  Generation get_generation() { return get_job().record.generation(); }
};

TEST_F(JobRecoveryTest, OnlyWorkersOfTheLeadersBuildGetPartitions) {
  restart_with_build("c", get_build_commit(), "");
  restart_with_build("b", "0123abcd", get_version());
  EXPECT_EQ(get_generation(), 1);
  EXPECT_THAT(get_reason(), HasSubstr("worker b runs build 0123abcd"));
  cancel_job(kJobId);
  submit_job(2, {}, "other");
  EXPECT_THAT(state_.jobs.at("other").stall_reason, HasSubstr("1 usable ones; worker b runs build"));
  restart_with_build("b", get_build_commit(), get_version());
  EXPECT_EQ(get_directive("b").job_id(), "other");
}

TEST_F(JobRecoveryTest, DrainDoesNotShrinkAJobToTheUpgradedSpares) {
  start_workers({"c"});
  for (const char* name : {"a", "b"}) {
    state_.workers.at(name).info.set_build_commit("0123abcd");
  }
  change_record(state_).add_draining_machines("a");
  advance_seconds(1);
  EXPECT_FALSE(get_job().generation.move);
  EXPECT_THAT(get_job().drain_error, HasSubstr("another build"));
  start_workers({"d"});
  advance_seconds(1);
  EXPECT_THAT(get_job().generation.move.value().workers, testing::UnorderedElementsAre("c", "d"));
}

TEST_F(JobRecoveryTest, SpareOnAnotherMachineRepeatsAFailedRun) {
  start_workers({"c"});
  report_unavailable_input(1);
  advance_seconds(1);
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

TEST_F(JobRecoveryTest, UnreachableDatasetStallsTheJobForHours) {
  for (int second = 0; second < 3 * 3600; ++second) {
    for (PartitionId partition = 0; partition < 2 && get_job().record.is_generation_running(); ++partition) {
      report_unavailable_input(partition);
    }
    advance_seconds(1);
  }
  advance_seconds(30);
  EXPECT_TRUE(get_job().record.is_generation_running());
}

TEST_F(JobRecoveryTest, CachesAreRebuiltOnceTwoMachinesCouldNotFetchOne) {
  save_checkpoint_with_spares();
  report_unavailable_input(1, /*is_cache_undelivered=*/true);
  advance_seconds(1);
  EXPECT_TRUE(get_job().record.restores_caches());
  report_unavailable_input(1, /*is_cache_undelivered=*/true);
  advance_seconds(1);
  EXPECT_EQ(get_generation(), 3);
  EXPECT_FALSE(get_job().record.restores_caches());
  EXPECT_EQ(state_.workers.at("b").faults.fault_count, 0);
}

// The assignment had no valid address of that holder.
TEST_F(JobRecoveryTest, FetchDuringWhichAHolderReturnedDoesNotCountTowardsARebuild) {
  save_checkpoint_with_spares();
  report_unavailable_input(1, /*is_cache_undelivered=*/true);
  advance_seconds(2);
  ASSERT_NE(get_member_name(get_job(), 1), "b");
  start_workers({"b"});
  report_unavailable_input(1, /*is_cache_undelivered=*/true);
  advance_seconds(1);
  EXPECT_EQ(get_generation(), 3);
  EXPECT_TRUE(get_job().record.restores_caches());
}

TEST_F(JobRecoveryTest, JobWithoutItsWeightsKeepsItsLayoutAndLeavesTheSparesToOthers) {
  save_checkpoint(10);
  start_workers({"c", "d"});
  submit_job(1, {}, "running");
  lose_worker("a");
  lose_worker("b");
  advance_seconds(40);
  EXPECT_FALSE(get_job().generation.move);
  EXPECT_THAT(get_reason(), HasSubstr("no live worker holds piece model"));
  submit_job(1, {}, "other");
  advance_seconds(40);
  EXPECT_TRUE(state_.jobs.at("other").record.is_generation_running());
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(JobRecoveryTest, QueuedJobShrinksToItsStableWorkersWhileAnotherKeepsRestarting) {
  cancel_job(kJobId);
  resume_job(make_test_layout(4));
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    start_workers({"c"});
    advance_seconds(4);
  }
  EXPECT_EQ(get_job().generation.move.value().targets.size(), 2);
}

TEST_F(JobRecoveryTest, QueuedJobShrinksToTheWorkersThatHaveTheMemory) {
  cancel_job(kJobId);
  start_workers({"c"});
  state_.workers.at("c").info.set_memory_bytes(100);
  resume_job(make_test_layout(3, 200));
  advance_seconds(30);
  ASSERT_EQ(get_job().generation.move.value().targets.size(), 2);
  apply_move_layout(state_, get_job(), make_test_layout(2, 300), "");
  commit_changes();
  EXPECT_TRUE(get_job().record.is_generation_running());
}

TEST_F(JobRecoveryTest, GracePeriodOfAQueuedJobsCachesStartsAtTheLossOfTheirHolders) {
  save_checkpoint_with_spares();
  cancel_job(kJobId);
  submit_job(4, {}, "other");
  resume_job(make_test_layout(2));
  advance_seconds(100);
  lose_worker("a");
  lose_worker("b");
  cancel_job("other");
  advance_seconds(29);
  EXPECT_EQ(get_generation(), 1);
  advance_seconds(1);
  EXPECT_EQ(get_generation(), 2);
}

TEST_F(JobRecoveryTest, EachReturningWorkerRestartsTheGracePeriod) {
  cancel_job(kJobId);
  start_workers({"c", "d"});
  resume_job(make_test_layout(4));
  advance_seconds(1);
  for (const char* name : {"a", "b", "c", "d"}) {
    lose_worker(name);
  }
  advance_seconds(25);
  start_workers({"a", "b"});
  advance_seconds(29);
  EXPECT_FALSE(get_job().generation.move);
  advance_seconds(1);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(JobRecoveryTest, NewLeaderKnowsHowOftenAJobWasOvertaken) {
  start_workers({"c"});
  submit_job(3, {}, "large");
  for (const char* job_id : {"1", "2", "3", "4"}) {
    submit_job(1, {}, job_id);
    ASSERT_EQ(get_directive("c").job_id(), job_id);
    cancel_job(job_id);
  }
  start_term();
  for (const char* name : {"a", "b", "c"}) {
    send_heartbeat(name);
  }
  submit_job(1, {}, "5");
  EXPECT_THAT(state_.jobs.at("5").queue_reason, HasSubstr("position 2"));
}

TEST_F(JobRecoveryTest, OrderlyRestartsOfTheClusterAreNoFaults) {
  save_checkpoint(10);
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    for (auto& [name, heartbeat] : heartbeats_) {
      heartbeat.set_is_shutting_down(true);
      send_heartbeat(name);
      heartbeat.set_is_shutting_down(false);
    }
    start_term();
    start_workers({"a", "b"});
    ASSERT_TRUE(get_directive("a").has_assignment());
    ASSERT_EQ(state_.workers.at("a").faults.fault_count, 0);
  }
}

TEST_F(JobRecoveryTest, ReplayWaitsForTheHoldersOfItsCaches) {
  change_record_in_memory(get_job()).set_is_replay(true);
  save_checkpoint_with_spares();
  lose_worker("a");
  lose_worker("b");
  advance_seconds(1000);
  EXPECT_THAT(get_reason(), HasSubstr("no live worker holds piece cache"));
  start_workers({"b"});
  EXPECT_EQ(get_generation(), 3);
  EXPECT_TRUE(get_job().record.restores_caches());
}

TEST_F(JobRecoveryTest, ReplayTakesNoSpareWithAnotherInstructionSet) {
  change_record_in_memory(get_job()).set_is_replay(true);
  heartbeats_["c"].mutable_worker()->set_instruction_set("other");
  start_workers({"c"});
  lose_worker("b");
  start_workers({"d"});
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
}

}  // namespace
}  // namespace halograph
