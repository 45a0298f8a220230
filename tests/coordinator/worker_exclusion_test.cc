// How the leader tells a faulty worker from a faulty job, and what either costs.
#include "coordinator/leader/worker_exclusion.h"

#include <gmock/gmock.h>

#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::HasSubstr;

class ExclusionTest : public RunningJobTest {
 protected:
  bool is_excluded(const std::string& name) { return state_.workers.at(name).faults.is_excluded; }

  void set_storage_error(const std::string& name, const std::string& error) {
    heartbeats_.at(name).set_storage_error(error);
    heartbeats_.at(name).set_has_storage_failed(!error.empty());
    advance_seconds(1);
  }

  // Each crash is the first fault of its worker, as when a job kills one machine after another.
  void crash_reliable_workers(std::initializer_list<std::string> names) {
    for (const std::string& name : names) {
      clear_worker_faults(state_, state_.workers.at(name));
      start_workers({name});
    }
  }

  void fail_run(PartitionId partition, bool is_dataset_damaged) {
    const std::string name = get_member_name(get_job(), partition);
    proto::RunReport& run = edit_run(name);
    run.set_phase(proto::RunReport::FAILED);
    run.set_error("nodes.bin is unreadable");
    run.set_is_dataset_damaged(is_dataset_damaged);
    send_heartbeat(name);
  }

  void finish_shrinking() {
    apply_move_layout(state_, get_job(), make_test_layout(get_job().generation.move.value().workers.size()),
                      "");
    commit_changes();
  }

  ptrdiff_t count_events(const std::string& text) {
    return std::ranges::count_if(get_job().record.events(), [&](const proto::JobEvent& event) {
      return event.message().find(text) != std::string::npos;
    });
  }
};

TEST_F(ExclusionTest, SpareReplacesAMemberWithFailedStorageAndTheJobSaysSo) {
  start_workers({"c"});
  set_storage_error("b", "sync: blocked");
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
  EXPECT_EQ(count_events("excluded b (worker b cannot store checkpoints: sync: blocked)"), 1);
  EXPECT_EQ(get_directive("a").replica_target().worker(), "c");
  advance_seconds(1000);
  set_storage_error("b", "");
  advance_seconds(78);
  EXPECT_TRUE(is_excluded("b"));
  advance_seconds(1);
  EXPECT_FALSE(is_excluded("b"));
}

TEST_F(ExclusionTest, StorageThatRecoversWithinTheGracePeriodCausesNoRollback) {
  set_storage_error("b", "disk full");
  EXPECT_THAT(get_reason(), HasSubstr("disk full"));
  set_storage_error("b", "");
  advance_seconds(10);
  EXPECT_EQ(get_progress()["state"], "running");
  EXPECT_EQ(get_progress()["generation"], 1);
}

TEST_F(ExclusionTest, JobDoesNotShrinkIfOnlyOneMachineCouldStoreItsCheckpoints) {
  set_storage_error("b", "disk full");
  advance_seconds(100);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(ExclusionTest, EveryReplicaTargetIsTriedBeforeOneIsTriedAgain) {
  start_workers({"c", "d"});
  std::string targets;
  for (int attempt = 0; attempt < 5; ++attempt) {
    targets += get_directive("a").replica_target().worker();
    edit_run("a").set_checkpoint_error("unreachable");
    edit_run("a").set_failed_replica_target(targets.substr(attempt));
    advance_seconds(1);
  }
  EXPECT_EQ(targets, "bcdbc");
}

TEST_F(ExclusionTest, JobContinuesWithoutAFlappingWorker) {
  for (int crash_count = 0; crash_count < 10; ++crash_count) {
    start_workers({"b"});
    advance_seconds(4);
  }
  finish_shrinking();
  EXPECT_EQ(get_progress()["workers"], 1);
  EXPECT_EQ(get_progress()["generation"], 4);
  EXPECT_THAT(get_reason(), HasSubstr("worker b was lost repeatedly"));
}

TEST_F(ExclusionTest, JobThatNeedsAFlappingWorkerRunsOneTimeoutAfterItsRepair) {
  get_job().config.rebalance = false;
  for (int crash_count = 0; crash_count < 100; ++crash_count) {
    advance_seconds(4);
    start_workers({"b"});
  }
  advance_seconds(9);
  EXPECT_EQ(get_progress()["state"], "stalled");
  advance_seconds(1);
  EXPECT_EQ(get_directive("b").assignment().generation(), 4);
}

TEST_F(ExclusionTest, QueuedJobNamesAnExcludedWorkerAndTakesItOnceItIsRepaired) {
  start_workers({"c"});
  set_storage_error("b", "disk full");
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  submit_job(3, {}, "other");
  advance_seconds(100);
  EXPECT_THAT(state_.jobs.at("other").stall_reason, HasSubstr("2 usable ones; worker b cannot store"));
  set_storage_error("b", "");
  advance_seconds(10);
  EXPECT_EQ(get_directive("b").job_id(), "other");
}

TEST_F(ExclusionTest, JobThatCrashesEveryWorkerBacksOffAndFreesItsWorkers) {
  int crash_count = 0;
  for (int second = 0; second < 3600; ++second) {
    if (get_directive("b").job_id() == kJobId) {
      report_step("b", 7);
      crash_reliable_workers({"b"});
      ++crash_count;
    }
    advance_seconds(1);
  }
  EXPECT_EQ(crash_count, 13);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_THAT(get_reason(), HasSubstr("crashed 13 times without progress beyond step 7"));
  submit_job(2, {}, "other");
  EXPECT_EQ(get_directive("a").job_id(), "other");
}

TEST_F(ExclusionTest, WorkerThatOneJobKeepsCrashingStaysAvailableToOthers) {
  get_job().config.rebalance = false;
  int crash_count = 0;
  for (int second = 0; second < 3600; ++second) {
    if (second == 0 || get_directive("b").has_assignment()) {
      start_workers({"b"});
      ++crash_count;
    }
    advance_seconds(1);
  }
  EXPECT_EQ(crash_count, 13);
  submit_job(2, {}, "other");
  EXPECT_EQ(get_directive("b").job_id(), "other");
}

TEST_F(ExclusionTest, DefaultJobCrashesOneWorkerAtMost13TimesInAnHour) {
  int crash_count = 0;
  for (int second = 0; second < 3600; ++second) {
    if (second == 0 || get_directive("b").has_assignment()) {
      start_workers({"b"});
      ++crash_count;
    }
    advance_seconds(1);
    if (get_job().generation.move) {
      finish_shrinking();
    }
  }
  EXPECT_THAT(crash_count, testing::AllOf(testing::Ge(3), testing::Le(13)));
  EXPECT_TRUE(is_job_unfinished(get_job()));
}

TEST_F(ExclusionTest, CrashesWithProgressInBetweenCauseNoBackoff) {
  for (Step step = 1; step <= 20; ++step) {
    report_step("b", step);
    // The second and third crash hit the recovery.
    crash_reliable_workers({"b", "a", "b"});
    ASSERT_EQ(get_progress()["generation"], 1 + 3 * step);
  }
}

TEST_F(ExclusionTest, CheckpointEndsACrashLoop) {
  report_step("b", 50);
  crash_reliable_workers({"b", "b", "b", "b"});
  EXPECT_EQ(get_progress()["state"], "stalled");
  advance_seconds(5);
  save_checkpoint(10);
  start_workers({"b"});
  EXPECT_EQ(get_progress()["state"], "recovering");
  EXPECT_EQ(get_directive("b").job_id(), kJobId);
}

TEST_F(ExclusionTest, DatasetThatIsDamagedOnEveryMachineFailsTheJobAndNoWorker) {
  fail_run(1, /*is_dataset_damaged=*/true);
  advance_seconds(1);
  ASSERT_EQ(get_member_name(get_job(), 1), "a");
  fail_run(1, /*is_dataset_damaged=*/true);
  EXPECT_EQ(get_progress()["state"], "failed");
  EXPECT_THAT(get_reason(), HasSubstr("nodes.bin"));
  EXPECT_EQ(state_.workers.at("b").faults.fault_count, 0);
}

TEST_F(ExclusionTest, JobContinuesWithoutTheMachineWhoseDatasetCopyIsDamaged) {
  for (const PartitionId partition : {1, 0, 1}) {
    ASSERT_EQ(get_member_name(get_job(), partition), "b");
    fail_run(partition, /*is_dataset_damaged=*/true);
    advance_seconds(1);
  }
  advance_seconds(30);
  finish_shrinking();
  EXPECT_EQ(get_progress()["workers"], 1);
  EXPECT_EQ(get_member_name(get_job(), 0), "a");
}

TEST_F(ExclusionTest, ErrorOfEveryMachineExcludesNoneAndFailsTheJobAfterAnHour) {
  int second_count = 0;
  for (; is_job_unfinished(get_job()); ++second_count) {
    for (PartitionId partition = 0; partition < 2 && get_job().record.is_generation_running(); ++partition) {
      fail_run(partition, /*is_dataset_damaged=*/false);
    }
    ASSERT_FALSE(is_excluded("a") || is_excluded("b"));
    advance_seconds(1);
  }
  EXPECT_NEAR(second_count, 3600, 200);
}

TEST_F(ExclusionTest, SavedStepsDoNotEvictOtherEvents) {
  for (Step step = 1; step <= 300; ++step) {
    edit_stored_job("a").clear_pieces();
    edit_stored_job("b").clear_pieces();
    save_checkpoint(step);
  }
  EXPECT_EQ(count_events("generation 1 starts"), 1);
  EXPECT_EQ(count_events("saved step 300"), 1);
}

TEST_F(LeaderTest, MassFailureWritesFewEvents) {
  constexpr int kWorkerCount = 64;
  for (int index = 0; index < kWorkerCount; ++index) {
    start_workers({std::to_string(index)});
  }
  submit_job(kWorkerCount, {.rebalance = false});
  for (int index = 0; index < kWorkerCount; ++index) {
    lose_worker(std::to_string(index));
  }
  advance_seconds(100);
  // The start, the first loss, and the first and last reason.
  ASSERT_THAT(get_job().record.events(), testing::SizeIs(4));
  EXPECT_THAT(get_job().record.events(3).message(), HasSubstr("64 of 64 partitions"));
}

}  // namespace
}  // namespace halograph
