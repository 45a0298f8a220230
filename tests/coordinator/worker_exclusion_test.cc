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

  // The job crashes the worker of its last partition in every generation, at step 7. Returns the crash count.
  int crash_every_generation(int second_count) {
    int crash_count = 0;
    for (int second = 0; second < second_count; ++second) {
      const proto::JobRecord& record = get_job().record;
      if (std::exchange(crashed_generation_, record.generation()) != record.generation()) {
        const std::string name = get_member_name(get_job(), record.members_size() - 1);
        report_step(name, 7);
        start_workers({name});
        ++crash_count;
      }
      advance_seconds(1);
      if (get_job().generation.move) {
        finish_shrinking();
      }
    }
    return crash_count;
  }

  // Returns after the backoff of up to seven crashes.
  void crash_all_members() {
    lose_worker("a");
    lose_worker("b");
    start_workers({"a", "b"});
    advance_seconds(41);
  }

  void wait_for_fault_expiry() { advance_seconds(620); }

  void fail_over() {
    start_term();
    for (const auto& [name, heartbeat] : heartbeats_) {
      send_heartbeat(name);
    }
  }

  // A worker sends this report once the link has been silent for the failure timeout.
  void report_unreachable_peer(const std::string& name, const std::string& peer) {
    for (const proto::JobMember& member : get_job().record.members()) {
      edit_run(member.member().worker());
    }
    edit_run(name).add_unreachable_partitions(state_.workers.at(peer).partition.value());
    send_heartbeat(name);
  }

  void report_new_connection(const std::string& name) {
    edit_run(name).set_opened_connection_count(edit_run(name).opened_connection_count() + 1);
    send_heartbeat(name);
  }

  std::string join_member_names() {
    std::string names;
    for (const proto::JobMember& member : get_job().record.members()) {
      names += member.member().worker();
    }
    return names;
  }

  void fail_run(PartitionId partition, bool is_dataset_damaged) {
    const std::string name = get_member_name(get_job(), partition);
    proto::RunReport& run = edit_run(name);
    run.set_phase(proto::RunReport::FAILED);
    run.set_error("nodes.bin is unreadable");
    run.set_is_dataset_damaged(is_dataset_damaged);
    send_heartbeat(name);
  }

  void report_unavailable_input(const std::string& name) {
    if (state_.workers.at(name).partition) {
      proto::RunReport& run = edit_run(name);
      run.set_phase(proto::RunReport::FAILED);
      run.set_is_input_unavailable(true);
      send_heartbeat(name);
    }
  }

  void finish_shrinking() {
    apply_move_layout(state_, get_job(), make_test_layout(get_job().generation.move.value().targets.size()),
                      "");
    commit_changes();
  }

  ptrdiff_t count_events(const std::string& text) {
    return std::ranges::count_if(get_job().record.events(), [&](const proto::JobEvent& event) {
      return event.message().find(text) != std::string::npos;
    });
  }

  Generation crashed_generation_ = 0;
};

TEST_F(ExclusionTest, CrashesOfTheWholeClusterAreNoFaultsOfAWorker) {
  for (Step step = 10; step <= 60; step += 10) {
    save_checkpoint(step);
    start_term();
    start_workers({"a", "b"});
    ASSERT_EQ(state_.workers.at("a").faults.fault_count, 0);
    ASSERT_TRUE(get_directive("a").has_assignment());
  }
}

TEST_F(ExclusionTest, CrashesOfAllMembersUnderOneLeaderAreNoFaultsOfAWorker) {
  for (Step step = 10; step <= 60; step += 10) {
    save_checkpoint(step);
    lose_worker("a");
    lose_worker("b");
    start_workers({"a", "b"});
    ASSERT_EQ(state_.workers.at("a").faults.fault_count, 0);
    ASSERT_TRUE(get_directive("a").has_assignment());
  }
}

TEST_F(ExclusionTest, CrashesOfAllMembersThatStartABackoffAreNoFaultsOfAWorker) {
  for (int crash_count = 1; crash_count <= 7; ++crash_count) {
    crash_all_members();
    ASSERT_EQ(get_job().failures.failure_count, crash_count);
    ASSERT_EQ(state_.workers.at("a").faults.fault_count, 0) << crash_count;
  }
}

TEST_F(ExclusionTest, SeparateCrashesDuringABackoffAreNoCommonCrash) {
  for (int crash_count = 1; crash_count <= 7; ++crash_count) {
    crash_all_members();
  }
  lose_worker("a");
  start_workers({"a"});
  advance_seconds(31);
  ASSERT_EQ(get_job().record.state(), proto::JobRecord::QUEUED);
  lose_worker("b");
  EXPECT_EQ(state_.workers.at("a").faults.fault_count, 1);
}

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

TEST_F(ExclusionTest, MemberReplacesAnUnreachableIdleReplicaTarget) {
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  start_workers({"c", "d", "e"});
  submit_job(3, {}, "other");
  ASSERT_EQ(get_directive("c").replica_target().worker(), "d");
  Job& job = state_.jobs.at("other");
  job.generation.partitions[2].failed_replica_targets = {"d"};
  job.generation.replica_plan_version = 0;
  advance_seconds(1);
  EXPECT_EQ(get_directive("c").replica_target().worker(), "a");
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

TEST_F(ExclusionTest, SpareReplacesOneEndOfACutLinkWithoutAnExclusion) {
  start_workers({"c"});
  report_unreachable_peer("a", "b");
  advance_seconds(3);
  EXPECT_EQ(join_member_names(), "ac");
  EXPECT_FALSE(is_excluded("a") || is_excluded("b"));
}

TEST_F(ExclusionTest, JobWithoutASpareDropsOneEndOfACutLinkAfterTheGracePeriod) {
  report_unreachable_peer("a", "b");
  advance_seconds(32);
  EXPECT_FALSE(is_excluded("a") || is_excluded("b"));
  advance_seconds(1);
  finish_shrinking();
  EXPECT_EQ(join_member_names(), "a");
  EXPECT_TRUE(is_excluded("b"));
}

TEST_F(ExclusionTest, SilentLinkIsNotBrokenWhileOtherLinksOpen) {
  start_workers({"c"});
  report_unreachable_peer("a", "b");
  for (int connection_count = 0; connection_count < 10; ++connection_count) {
    report_new_connection("b");
    advance_seconds(9);
  }
  EXPECT_EQ(join_member_names(), "ab");
  advance_seconds(1);
  EXPECT_EQ(join_member_names(), "ac");
}

TEST_F(ExclusionTest, MemberThatStillLoadsForAnEarlierGenerationHasNoBrokenLink) {
  start_workers({"c"});
  edit_run("b").set_is_mesh_pending(true);
  report_unreachable_peer("a", "b");
  advance_seconds(300);
  edit_run("b").set_is_mesh_pending(false);
  advance_seconds(5);
  EXPECT_EQ(join_member_names(), "ab");
}

TEST_F(ExclusionTest, LinkThatKeepsReopeningHidesABrokenOneForTwoMinutes) {
  start_workers({"c"});
  report_unreachable_peer("a", "b");
  for (int second = 0; second < 120; ++second) {
    report_new_connection("b");
    advance_seconds(1);
  }
  EXPECT_EQ(join_member_names(), "ac");
}

TEST_F(ExclusionTest, BrokenLinksOfEarlierGenerationsAndLeadersCountAgainstTheCommonEnd) {
  start_workers({"c"});
  report_unreachable_peer("a", "b");
  advance_seconds(3);
  ASSERT_EQ(join_member_names(), "ac");
  fail_over();
  report_unreachable_peer("a", "c");
  advance_seconds(10);
  EXPECT_EQ(join_member_names(), "bc");
}

TEST_F(ExclusionTest, EachRestartWithoutProgressDoublesTheDeadlineOfLinks) {
  start_workers({"c"});
  for (const int second_count : {3, 10, 30, 30}) {
    const Generation generation = get_job().record.generation();
    report_unreachable_peer(get_member_name(get_job(), 0), get_member_name(get_job(), 1));
    advance_seconds(second_count - 1);
    ASSERT_EQ(get_job().record.generation(), generation);
    advance_seconds(1);
    ASSERT_EQ(get_job().record.generation(), generation + 1);
  }
}

TEST_F(ExclusionTest, SpareReadsTheShardsOfAMemberWhileItIsSilent) {
  start_workers({"c"});
  state_.now += std::chrono::seconds(3);
  send_heartbeat("a");
  run_periodic_checks(state_);
  EXPECT_EQ(get_directive("c").upcoming_assignment().partition(), 1);
  EXPECT_EQ(state_.workers.at("c").job_id, "");
  advance_seconds(1);
  EXPECT_FALSE(get_directive("c").has_upcoming_assignment());
}

TEST_F(ExclusionTest, HungWorkerIsReplacedAndStaysExcludedWhileItHangs) {
  start_workers({"c"});
  heartbeats_.at("b").set_hang_reason("no progress");
  advance_seconds(1);
  EXPECT_EQ(join_member_names(), "ac");
  advance_seconds(1000);
  EXPECT_EQ(get_exclusion_reason(state_.workers.at("b")), "worker b hangs: no progress");
}

TEST_F(ExclusionTest, NewLeaderKeepsAnExclusionAndItsBackoff) {
  start_workers({"c"});
  set_storage_error("b", "disk full");
  set_storage_error("b", "");
  fail_over();
  advance_seconds(79);
  EXPECT_THAT(get_exclusion_reason(state_.workers.at("b")), HasSubstr("disk full"));
  advance_seconds(1);
  EXPECT_FALSE(is_excluded("b"));
  fail_over();
  EXPECT_FALSE(is_excluded("b"));
}

TEST_F(ExclusionTest, NewLeaderCountsEarlierCrashes) {
  start_workers({"b", "b"});
  fail_over();
  start_workers({"b"});
  EXPECT_TRUE(is_excluded("b"));
}

TEST_F(ExclusionTest, LastingFaultWritesNothingToTheStore) {
  start_workers({"c"});
  set_storage_error("b", "disk full");
  advance_seconds(100);
  written_byte_count_ = 0;
  advance_seconds(1000);
  EXPECT_EQ(written_byte_count_, 0);
}

TEST_F(ExclusionTest, NewLeaderKeepsTheBackoffOfACrashingJob) {
  int crash_count = 0;
  for (int term_count = 0; term_count < 6; ++term_count) {
    crash_count += crash_every_generation(600);
    fail_over();
  }
  EXPECT_EQ(crash_count, 13);
}

TEST_F(ExclusionTest, JobThatCrashesEveryWorkerCrashesNoMoreWithSpares) {
  start_workers({"c", "d", "e", "f"});
  EXPECT_EQ(crash_every_generation(3600), 13);
}

TEST_F(ExclusionTest, JobThatCrashesEveryWorkerBacksOffAndFreesItsWorkers) {
  EXPECT_EQ(crash_every_generation(3600), 13);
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
    start_workers({"b", "a", "b"});
    ASSERT_EQ(get_progress()["generation"], 1 + 3 * step);
    wait_for_fault_expiry();
  }
}

TEST_F(ExclusionTest, CheckpointEndsACrashLoop) {
  report_step("b", 50);
  start_workers({"b", "b", "b"});
  wait_for_fault_expiry();
  start_workers({"b"});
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

TEST_F(ExclusionTest, JobContinuesWithoutTheMachineThatStillLacksTheDatasetAfterACommonOutage) {
  report_unavailable_input("a");
  report_unavailable_input("b");
  for (int second = 0; second < 300 && !get_job().generation.move; ++second) {
    advance_seconds(1);
    report_unavailable_input("b");
  }
  ASSERT_TRUE(is_excluded("b"));
  finish_shrinking();
  EXPECT_EQ(join_member_names(), "a");
}

TEST_F(ExclusionTest, CommonOutageThatOneMachineAlwaysReportsFirstExcludesNone) {
  report_unavailable_input("a");
  report_unavailable_input("b");
  for (int attempt = 0; attempt < 10; ++attempt) {
    advance_seconds(31);
    report_unavailable_input("b");
    advance_seconds(30);
    report_unavailable_input("a");
    ASSERT_EQ(state_.workers.at("b").faults.fault_count, 0);
  }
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
