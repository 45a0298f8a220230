// The leader's decisions in orders of events that real processes rarely produce.
#include <gmock/gmock.h>

#include "checkpoint/retention.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Lt;
using testing::SizeIs;

TEST_F(RunningJobTest, StepIsSavedOnlyAfterPiecesAndManifestAreOnTwoMachines) {
  const proto::Piece first_cache = take_checkpoint("a", 10);
  store_piece("a", take_checkpoint("b", 10));
  EXPECT_FALSE(get_job().manifest);
  store_piece("b", first_cache);
  ASSERT_TRUE(get_job().manifest);
  store_ordered_manifest("a");
  EXPECT_EQ(get_progress()["saved_step"], nullptr);
  store_ordered_manifest("b");
  EXPECT_EQ(get_progress()["saved_step"], 10);
  EXPECT_EQ(get_directive("a").saved_step(), 10);
}

TEST_F(RunningJobTest, SavedCheckpointIsRetainedUntilTheNextIsSaved) {
  save_checkpoint(10);
  store_piece("b", take_checkpoint("a", 20));
  store_piece("a", take_checkpoint("b", 20));
  EXPECT_EQ(get_directive("a").retentions(0).saved_step(), 10);
  EXPECT_THAT(get_directive("a").retentions(0).retained(), SizeIs(2));
  store_ordered_manifest("a");
  store_ordered_manifest("b");
  EXPECT_EQ(get_directive("a").retentions(0).saved_step(), 20);
  EXPECT_THAT(get_directive("a").retentions(0).retained(), SizeIs(1));
}

TEST_F(RunningJobTest, CheckpointIsReleasedOnlyOnceItCanNeverBeCommitted) {
  save_checkpoint(10);
  const proto::Piece cache = take_checkpoint("a", 20);
  edit_run("a").set_begun_checkpoint_step(21);
  send_heartbeat("a");
  EXPECT_FALSE(is_deletable(cache, get_directive("a").retentions(0)));
  edit_run("b").set_begun_checkpoint_step(21);
  send_heartbeat("b");
  EXPECT_TRUE(is_deletable(cache, get_directive("a").retentions(0)));
  EXPECT_FALSE(is_deletable(get_job().manifest->pieces(0), get_directive("a").retentions(0)));
}

TEST_F(RunningJobTest, ReplicaThatIsLostBeforeTheCommitIsCopiedAgain) {
  start_workers({"c"});
  store_piece("c", take_checkpoint("a", 10));
  lose_worker("c");
  store_piece("a", take_checkpoint("b", 10));
  advance_seconds(2);
  EXPECT_FALSE(get_job().manifest);
  ASSERT_THAT(get_directive("b").copy_orders(), SizeIs(1));
  store_piece("b", get_directive("b").copy_orders(0).piece());
  EXPECT_TRUE(get_job().manifest);
}

TEST_F(RunningJobTest, CopyOfALargePieceKeepsItsTargetForSeveralFailureTimeouts) {
  start_workers({"c", "d", "e", "f"});
  store_piece("c", take_checkpoint("a", 10, /*added_cache_bytes=*/uint64_t{2} << 30));
  lose_worker("c");
  store_piece("a", take_checkpoint("b", 10));
  std::set<std::string> targets;
  const auto count_targets_after = [&](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      advance_seconds(1);
      for (const char* name : {"b", "d", "e", "f"}) {
        if (std::ranges::any_of(get_directive(name).copy_orders(), is_cache_piece,
                                &proto::CopyOrder::piece)) {
          targets.insert(name);
        }
      }
    }
    return targets.size();
  };
  EXPECT_EQ(count_targets_after(100), 1);
  EXPECT_GT(count_targets_after(200), 1);
}

TEST_F(RunningJobTest, LateReceiptOfAnEarlierGenerationIsRefused) {
  start_workers({"c"});
  save_checkpoint(10);
  store_piece("c", take_checkpoint("a", 20));
  lose_worker("b");
  ASSERT_EQ(get_progress()["generation"], 2);
  EXPECT_EQ(get_directive("c").assignment().restore_manifest().step(), 10);
  EXPECT_TRUE(get_directive("c").assignment().restores_same_partition_map());
  send_heartbeat("b");
  store_piece("c", take_checkpoint("b", 20));
  EXPECT_EQ(get_job().manifest->step(), 10);
  EXPECT_EQ(get_directive("b").job_id(), "");
}

TEST_F(RunningJobTest, RestartedWorkerGetsNoAssignmentUntilTheGenerationRises) {
  lose_worker("b");
  start_workers({"a"});
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_FALSE(get_directive("a").has_assignment());
  start_workers({"b"});
  EXPECT_EQ(get_directive("a").assignment().generation(), 2);
}

TEST_F(RunningJobTest, LostWorkerThatWakesUpBeforeItIsReplacedCausesNoRollback) {
  report_step("a", 7);
  report_step("b", 7);
  lose_worker("b");
  advance_seconds(20);
  report_step("b", 7);
  EXPECT_EQ(get_progress()["state"], "running");
  EXPECT_EQ(get_progress()["generation"], 1);
  EXPECT_EQ(get_progress()["step"], 7);
}

TEST_F(RunningJobTest, StepNeverFallsAcrossFailoversWithReportsFromDifferentWorkers) {
  report_step("a", 8);
  report_step("b", 7);
  EXPECT_EQ(get_progress()["step"], 7);
  start_term();
  EXPECT_THAT([&] { get_progress(); }, throws_error(ErrorCode::kUnavailable, "workers reports"));
  send_heartbeat("a");
  EXPECT_EQ(get_progress()["step"], 8);
  start_term();
  send_heartbeat("b");
  EXPECT_EQ(get_progress()["step"], 8);
  EXPECT_EQ(get_progress()["generation"], 1);
}

TEST_F(RunningJobTest, NewLeaderChangesNothingDuringItsGuard) {
  start_term();
  EXPECT_TRUE(get_directive("a").keep_previous());
  send_heartbeat("a");
  EXPECT_EQ(get_directive("a").generation(), 1);
  EXPECT_FALSE(get_directive("a").has_assignment());
  EXPECT_EQ(get_progress()["state"], "running");
}

TEST_F(RunningJobTest, RecoveryWaitsForACacheHolderOnlyForTheGracePeriod) {
  start_workers({"c", "d"});
  store_piece("b", take_checkpoint("a", 10));
  store_piece("c", take_checkpoint("b", 10));
  int stored_count = 0;
  for (const std::string name : {"a", "b", "c", "d"}) {
    if (!get_directive(name).manifests().empty() && ++stored_count <= 2) {
      store_ordered_manifest(name);
    }
  }
  lose_worker("c");
  lose_worker("b");
  advance_seconds(29);
  EXPECT_THAT(get_reason(), HasSubstr("cache-1"));
  advance_seconds(1);
  EXPECT_EQ(get_progress()["generation"], 2);
  EXPECT_THAT(get_directive("a").assignment().restore_manifest().pieces(), SizeIs(1));
}

TEST_F(RunningJobTest, DiscardedStepsLeaveNoBestMetric) {
  const auto report_best_step = [&](Step step) {
    report_step("a", step);
    proto::StepSummary& summary = *edit_run("a").mutable_summary();
    summary.set_best_step(step);
    (*summary.mutable_best_metrics())["validation_accuracy"] = 0.9;
    send_heartbeat("a");
    ASSERT_EQ(get_progress()["best_step"], step);
  };
  report_best_step(8);
  *edit_run("a").mutable_snapshot_summary() = edit_run("a").summary();
  edit_run("a").set_snapshot_step(10);
  report_best_step(12);
  save_checkpoint(10);
  start_workers({"b"});
  EXPECT_EQ(get_progress()["best_step"], 8);
  report_best_step(14);
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  EXPECT_EQ(get_progress()["best_step"], 8);
}

TEST_F(RunningJobTest, BrokenLinkStallsTheJobUntilASpareReplacesOneEnd) {
  edit_run("a").add_unreachable_partitions(1);
  advance_seconds(1);
  EXPECT_EQ(get_progress()["state"], "running");
  advance_seconds(60);
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_THAT(get_reason(), HasSubstr("a and b cannot reach each other"));
  start_workers({"c"});
  EXPECT_EQ(get_directive("c").assignment().generation(), 2);
}

TEST_F(RunningJobTest, FailingReplicaTargetIsReplaced) {
  start_workers({"c"});
  ASSERT_EQ(get_directive("a").replica_target().worker(), "b");
  edit_run("a").set_checkpoint_error("disk full");
  edit_run("a").set_failed_replica_target("b");
  advance_seconds(1);
  EXPECT_EQ(get_directive("a").replica_target().worker(), "c");
}

TEST_F(RunningJobTest, FailedReplicaTargetIsTriedAgainOnceADrainingOneHasStoredTheCheckpoint) {
  start_workers({"c"});
  change_record(state_).add_draining_machines("c");
  edit_run("a").set_begun_checkpoint_step(10);
  edit_run("a").set_failed_replica_target("b");
  advance_seconds(1);
  edit_run("a").clear_failed_replica_target();
  advance_seconds(2);
  EXPECT_EQ(get_directive("a").replica_target().worker(), "c");
  store_piece("c", take_checkpoint("a", 10));
  advance_seconds(1);
  EXPECT_EQ(get_directive("a").replica_target().worker(), "b");
}

TEST_F(RunningJobTest, MembersAheadOfASavedShutdownCheckpointMayExit) {
  save_checkpoint(10);
  heartbeats_.at("a").set_is_shutting_down(true);
  report_step("a", 12);
  advance_seconds(1);
  EXPECT_FALSE(get_directive("a").may_exit());
  heartbeats_.at("b").set_is_shutting_down(true);
  advance_seconds(2);
  EXPECT_TRUE(get_directive("a").may_exit());
}

TEST_F(RunningJobTest, ShutdownWaitsForTheStepInProgressAfterASavedStep) {
  save_checkpoint(10);
  edit_run("a").set_is_step_in_progress(true);
  heartbeats_.at("a").set_is_shutting_down(true);
  advance_seconds(3);
  EXPECT_FALSE(get_directive("a").may_exit());
  edit_run("a").set_is_step_in_progress(false);
  save_checkpoint(11);
  advance_seconds(1);
  EXPECT_EQ(get_saved_step(get_job()), 11);
  EXPECT_TRUE(get_directive("a").may_exit());
}

TEST_F(RunningJobTest, FullDiskStallsTheJobAndThenGivesWayToASpare) {
  start_workers({"c"});
  edit_run("a").set_checkpoint_error("disk full");
  advance_seconds(12);
  EXPECT_THAT(get_reason(), HasSubstr("worker a cannot store its checkpoint: disk full"));
  advance_seconds(20);
  EXPECT_EQ(get_member_name(get_job(), 0), "c");
}

TEST_F(RunningJobTest, JobStallsWithTheFiguresIfFewerWorkersLackTheMemory) {
  start_workers({"c"});
  submit_job(1, {}, "other");
  lose_worker("b");
  advance_seconds(30);
  ASSERT_TRUE(get_job().generation.move);
  apply_move_layout(state_, get_job(), make_test_layout(1, 2 * kHostMemoryBytes), "");
  commit_changes();
  EXPECT_EQ(get_progress()["state"], "stalled");
  EXPECT_THAT(get_reason(), HasSubstr("16.0 GiB"));
}

TEST_F(RunningJobTest, RequeuedJobShrinksToTheClusterAfterTheGracePeriod) {
  start_workers({"c"});
  *change_record_in_memory(get_job()).mutable_layout() = make_test_layout(4);
  requeue_job(state_, get_job());
  advance_seconds(29);
  EXPECT_FALSE(get_job().generation.move);
  advance_seconds(1);
  ASSERT_THAT(get_job().generation.move.value().targets, SizeIs(3));
  apply_move_layout(state_, get_job(), make_test_layout(3), "");
  commit_changes();
  EXPECT_EQ(get_progress()["state"], "recovering");
  EXPECT_EQ(get_progress()["workers"], 3);
}

TEST_F(RunningJobTest, CrashDuringAMoveAbandonsItAndFreesItsSpare) {
  start_workers({"c"});
  begin_move(state_, get_job(), {.workers = {"a", "c"}, .layout = get_job().record.layout()});
  EXPECT_EQ(get_directive("c").upcoming_assignment().partition(), 1);
  heartbeats_.at("c").set_prepared_job_id(kJobId);
  heartbeats_.at("c").set_prepared_generation(2);
  send_heartbeat("c");
  EXPECT_TRUE(get_directive("a").pause_at_checkpoint());
  start_workers({"a"});
  EXPECT_EQ(get_progress()["generation"], 2);
  EXPECT_FALSE(get_directive("b").pause_at_checkpoint());
  EXPECT_EQ(state_.workers.at("c").job_id, "");
}

TEST_F(RunningJobTest, FlappingStragglerCausesFewMoves) {
  // Worker "b" changes between full speed and a quarter of it every 20 s, for an hour.
  for (Step step = 1; step <= 3600; ++step) {
    for (const std::string name : {"a", "b"}) {
      const float slowdown = name == "b" && step / 20 % 2 == 1 ? 4 : 1;
      const auto partition = static_cast<int>(edit_run(name).partition());
      set_step_timing(name, step, slowdown * get_job().record.layout().expected_seconds(partition));
    }
    advance_seconds(1);
    if (const std::optional<Move> move = get_job().generation.move) {
      proto::Layout layout = make_test_layout(2);
      layout.set_relative_speeds(1, static_cast<float>(move->targets[1].relative_speed));
      layout.set_expected_seconds(1, layout.relative_speeds(1));
      start_generation(state_, get_job(), move->workers, layout, false, move->cause);
    }
  }
  EXPECT_THAT(get_job().record.generation() - 1, testing::AllOf(testing::Ge(2), testing::Le(9)));
}

class SevereStragglerTest : public RunningJobTest {
 protected:
  // The move that follows one window in which worker "b" has `work_share` and is `slowdown` times slower.
  Move run_until_move(float work_share, float slowdown) {
    change_record_in_memory(get_job()).mutable_layout()->set_relative_speeds(1, work_share);
    change_record_in_memory(get_job()).mutable_layout()->set_expected_seconds(1, work_share);
    for (Step step = 1; step <= 12; ++step) {
      set_step_timing("a", step, 0.1);
      set_step_timing("b", step, 0.1 * work_share * slowdown);
      advance_seconds(1);
    }
    return get_job().generation.move.value();
  }
};

TEST_F(SevereStragglerTest, FirstMoveLeavesItTheMinimumShare) {
  const Move move = run_until_move(/*work_share=*/1, /*slowdown=*/15);
  ASSERT_THAT(move.workers, testing::ElementsAre("a", "b"));
  EXPECT_DOUBLE_EQ(move.targets[1].relative_speed, 0.05);
}

TEST_F(SevereStragglerTest, LeavesTheJobIfItDelaysStepsWithTheMinimumShare) {
  EXPECT_THAT(run_until_move(/*work_share=*/0.05, /*slowdown=*/50).workers, testing::ElementsAre("a"));
}

// Worker "b" of two, whose reduced partition has fixed costs.
class ReturningShareTest : public RunningJobTest {
 protected:
  // Runs ten minutes, and returns the share of "b" after each move.
  std::vector<float> list_new_shares(float processor_slowdown, float starvation, float fixed_share = 0.15,
                                     float min_starved_share = 0) {
    std::vector<float> shares;
    for (int second = 0; second < 600; ++second) {
      const float share = get_job().record.layout().relative_speeds(1);
      const float cpu_seconds = 0.1F * processor_slowdown * std::lerp(fixed_share, 1.0F, share);
      set_step_timing("a", ++step_, 0.1).set_cpu_seconds(0.1);
      const float busy_seconds = (share < min_starved_share ? 1 : starvation) * cpu_seconds;
      set_step_timing("b", step_, busy_seconds).set_cpu_seconds(cpu_seconds);
      delayed_step_count_ += busy_seconds > 0.11 ? 1 : 0;
      advance_seconds(1);
      if (const std::optional<Move> move = get_job().generation.move) {
        shares.push_back(static_cast<float>(move->targets.at(1).relative_speed));
        proto::Layout layout = make_test_layout(2);
        layout.set_relative_speeds(1, shares.back());
        layout.set_expected_seconds(1, shares.back());
        start_generation(state_, get_job(), move->workers, layout, false, move->cause);
        commit_changes();
      }
    }
    return shares;
  }

  Step step_ = 0;
  int delayed_step_count_ = 0;
};

TEST_F(ReturningShareTest, StarvedWorkerGetsItsShareBackAlthoughFixedCostsMakeItLookSlow) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/4), ElementsAre(Lt(0.2)));
  EXPECT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/1), ElementsAre(0.3F, 0.7F, 1));
}

TEST_F(ReturningShareTest, StarvationThatASmallShareHidesIsFoundWithoutDelayingAStep) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/10, /*fixed_share=*/0),
              ElementsAre(Lt(0.1)));
  EXPECT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/3, /*fixed_share=*/0,
                              /*min_starved_share=*/0.2),
              ElementsAre(0.3F));
}

TEST_F(ReturningShareTest, StarvationThatTheTrialShareHidesReturnsNoWholeShare) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/10, /*fixed_share=*/0),
              ElementsAre(Lt(0.1)));
  EXPECT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/3, /*fixed_share=*/0,
                              /*min_starved_share=*/0.33),
              testing::AllOf(testing::Contains(0.7F), testing::Each(Lt(1))));
}

TEST_F(ReturningShareTest, TrialSharesThatOneOtherProcessStarvesAreWithdrawnSoonAndBecomeRare) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/2, /*fixed_share=*/0),
              ElementsAre(0.36F));
  for (int repetition = 0; repetition < 6; ++repetition) {
    delayed_step_count_ = 0;
    EXPECT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/2, /*fixed_share=*/0,
                                /*min_starved_share=*/0.5),
                testing::Each(Lt(1)));
    EXPECT_LE(delayed_step_count_, repetition == 0 ? 60 : 15);
    EXPECT_TRUE(repetition > 0 || delayed_step_count_ > 0);
  }
}

TEST_F(ReturningShareTest, ProcessorThatHasRecoveredGetsItsShareBackInSteps) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/4, /*starvation=*/1), ElementsAre(Lt(0.2)));
  EXPECT_THAT(list_new_shares(/*processor_slowdown=*/1, /*starvation=*/1), ElementsAre(Lt(0.5), 1));
}

TEST_F(ReturningShareTest, ProcessorThatIsStillSlowNeverDelaysAStepAgain) {
  ASSERT_THAT(list_new_shares(/*processor_slowdown=*/3, /*starvation=*/4, /*fixed_share=*/0),
              ElementsAre(Lt(0.07)));
  EXPECT_THAT(list_new_shares(/*processor_slowdown=*/3, /*starvation=*/1, /*fixed_share=*/0),
              ElementsAre(testing::FloatNear(0.24, 0.001)));
}

TEST_F(RunningJobTest, NoMoveRepaysItsCostNearTheEnd) {
  const Step first_step = get_job().config.steps - 40;
  for (Step step = first_step; step < first_step + 30; ++step) {
    set_step_timing("a", step, 0.01);
    set_step_timing("b", step, 0.03);
    advance_seconds(1);
  }
  EXPECT_EQ(format_partitions(state_, get_job())[1]["straggler_cause"], "compute");
  EXPECT_FALSE(get_job().generation.move);
}

// Worker "b" is three times slower, and moving its shards would gain about 5 s over the remaining steps. The
// pause costs 1 s.
class RebuildCostTest : public RunningJobTest {
 protected:
  RebuildCostTest() { get_job().config.exchange = "background"; }

  bool is_move_started(double first_step_seconds) {
    const Step first_step = get_job().config.steps - 52;
    for (const std::string name : {"a", "b"}) {
      edit_run(name).mutable_statistics()->set_first_fresh_step_seconds(first_step_seconds);
      edit_run(name).mutable_statistics()->set_step_seconds_median(0.1);
      edit_run(name).mutable_statistics()->set_stale_step_count(first_step);
    }
    for (Step step = first_step; step < first_step + 12; ++step) {
      set_step_timing("a", step, 0.1);
      set_step_timing("b", step, 0.3);
      advance_seconds(1);
    }
    return get_job().generation.move.has_value();
  }
};

TEST_F(RebuildCostTest, ShardsMoveIfStartUpPassesAreCheap) { EXPECT_TRUE(is_move_started(0.2)); }

TEST_F(RebuildCostTest, ShardsStayIfStartUpPassesCostMoreThanTheyGain) { EXPECT_FALSE(is_move_started(1.1)); }

TEST_F(RebuildCostTest, FreshJobHasOnlyOneStartUpPass) {
  edit_run("a").mutable_summary()->set_is_fresh(true);
  EXPECT_TRUE(is_move_started(1.1));
}

TEST_F(RebuildCostTest, SpareNeedsNoStartUpPasses) {
  start_workers({"c"});
  EXPECT_TRUE(is_move_started(100));
}

TEST_F(RebuildCostTest, FirstStepIsRememberedAcrossARecovery) {
  for (const std::string name : {"a", "b"}) {
    edit_run(name).mutable_statistics()->set_first_fresh_step_seconds(1.1);
    send_heartbeat(name);
  }
  start_workers({"b"});
  EXPECT_FALSE(is_move_started(0));
}

TEST_F(RunningJobTest, RecoveredWorkerGetsItsShardsBackForASmallLoss) {
  change_record_in_memory(get_job()).mutable_layout()->set_relative_speeds(1, 0.98);
  change_record_in_memory(get_job()).mutable_layout()->set_expected_seconds(1, 0.98);
  // A move takes 1 s, and the 250 steps that remain would gain 0.25 s of their 25.
  const Step first_step = get_job().config.steps - 262;
  for (Step step = first_step; step < first_step + 12; ++step) {
    set_step_timing("a", step, 0.1);
    set_step_timing("b", step, 0.098);
    advance_seconds(1);
  }
  EXPECT_THAT(get_job().generation.move.value().cause, HasSubstr("worker b has recovered"));
}

TEST_F(RunningJobTest, MoveOffASlowLinkPausesBeforeTheShardsAreRead) {
  start_workers({"c"});
  for (Step step = 1; step <= 45; ++step) {
    for (const std::string name : {"a", "b"}) {
      proto::StepTiming& timing = set_step_timing(name, step, 0.1);
      timing.set_wait_seconds(step > 30 ? 0.2 : 0.01);
      timing.set_round_trip_seconds(step > 30 && name == "b" ? 0.15 : 0.001);
    }
    advance_seconds(1);
  }
  EXPECT_TRUE(get_directive("a").pause_at_checkpoint());
  EXPECT_EQ(get_directive("c").upcoming_assignment().partition(), 1);
}

TEST_F(RunningJobTest, ChangeToFreshExchangeIsNoSlowLink) {
  for (Step step = 1; step <= 100; ++step) {
    const bool is_fresh = step > 30;
    for (const std::string name : {"a", "b"}) {
      proto::StepTiming& timing = set_step_timing(name, step, 0.1);
      timing.set_is_fresh(is_fresh);
      timing.set_wait_seconds(is_fresh ? 0.2 : 0.01);
      timing.set_round_trip_seconds(is_fresh && name == "b" ? 0.15 : 0.001);
    }
    advance_seconds(1);
  }
  EXPECT_EQ(format_partitions(state_, get_job())[1]["straggler_cause"], "network");
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(RunningJobTest, StoreAndEventsStayBoundedOverManyCheckpoints) {
  for (Step step = 1; step <= 300; ++step) {
    edit_stored_job("a").clear_pieces();
    edit_stored_job("b").clear_pieces();
    save_checkpoint(step);
  }
  // The header, its checksum, the versions, the cluster, two workers, the job and one manifest; two segments
  // with the config, and eight of events.
  EXPECT_THAT(store_, SizeIs(8 + 2 + 8));
  EXPECT_THAT(get_job().record.events(), SizeIs(200));
}

TEST_F(RunningJobTest, PartitionGoesToTheWorkerThatLoadedItAlsoAfterAFailover) {
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  start_workers({"1"});
  lose_worker("b");
  start_term();
  start_workers({"0", "1", "a"});
  submit_job(2, {}, "other");
  EXPECT_EQ(get_member_name(state_.jobs.at("other"), 0), "a");
  EXPECT_EQ(get_member_name(state_.jobs.at("other"), 1), "0");
}

TEST_F(RunningJobTest, EveryMemberLearnsTheHighestCostOfACheckpoint) {
  edit_run("a").set_checkpoint_cost_seconds(3);
  edit_run("b").set_checkpoint_cost_seconds(1);
  save_checkpoint(10);
  EXPECT_EQ(get_directive("b").checkpoint_cost_seconds(), 3);
}

TEST_F(LeaderTest, ReportsASavedStepThatNoWorkerFoundInTheArchive) {
  start_workers({"a", "b"});
  submit_job(2, {.steps = 100'000, .archive_directory = "/archive"});
  save_checkpoint(10);
  start_term();
  start_workers({"a", "b"});
  EXPECT_THAT(get_job().record.archive_error(), testing::HasSubstr("a directory that all workers share"));

  edit_run("b").mutable_archived_checkpoint()->set_step(20);
  save_checkpoint(20);
  EXPECT_EQ(get_progress().at("archive_error"), "");
}

TEST_F(LeaderTest, ArchivedStepDoesNotClearTheArchiveErrorOfPartitionZero) {
  start_workers({"a", "b"});
  submit_job(2, {.steps = 100'000, .archive_directory = "/archive"});
  for (const char* name : {"a", "b"}) {
    report_step(name, 10);
    edit_run(name).mutable_archived_checkpoint()->set_step(10);
  }
  edit_run("a").set_archive_error("without piece history-1");
  save_checkpoint(10);
  advance_seconds(1);
  EXPECT_EQ(get_progress().at("archive_error"), "worker a: without piece history-1");

  edit_run("a").clear_archive_error();
  advance_seconds(1);
  EXPECT_EQ(get_progress().at("archive_error"), "");
}

TEST_F(LeaderTest, MissingHistoryPieceDoesNotHideThatTheStepIsNotArchived) {
  start_workers({"a", "b"});
  submit_job(2, {.steps = 100'000, .archive_directory = "/archive"});
  report_step("a", 0);
  report_step("b", 0);
  edit_run("a").set_archive_error("archived without piece history-1");
  edit_run("a").set_archive_lacks_only_history(true);
  edit_run("b").set_archive_error("read-only file system");
  save_checkpoint(10);
  EXPECT_EQ(get_progress().at("archive_error"), "worker b: read-only file system");

  edit_run("b").clear_archive_error();
  save_checkpoint(20);
  EXPECT_THAT(get_job().record.archive_error(), testing::HasSubstr("no worker found all pieces"));

  edit_run("b").mutable_archived_checkpoint()->set_step(30);
  save_checkpoint(30);
  EXPECT_EQ(get_progress().at("archive_error"), "worker a: archived without piece history-1");
}

TEST_F(LeaderTest, StalledJobWithRebalanceOffGivesItsWorkersToTheQueue) {
  start_workers({"a", "b", "c"});
  submit_job(3, {.rebalance = false});
  submit_job(2, {}, "other");
  lose_worker("c");
  advance_seconds(29);
  EXPECT_EQ(get_directive("a").job_id(), kJobId);
  advance_seconds(1);
  EXPECT_EQ(get_directive("a").job_id(), "other");
  EXPECT_EQ(get_progress()["state"], "stalled");
}

TEST_F(LeaderTest, JobThatCanNeverFitIsRefusedWithTheFigures) {
  start_workers({"a", "b"});
  require_memory_for_layout(state_, make_test_layout(2, kHostMemoryBytes));
  require_memory_for_layout(state_, make_test_layout(3, kHostMemoryBytes));
  for (const uint32_t partition_count : {2, 3}) {
    EXPECT_THAT(
        [&] { require_memory_for_layout(state_, make_test_layout(partition_count, uint64_t{9} << 30)); },
        throws_error(ErrorCode::kResourceExhausted, "9.0 GiB"));
  }
}

TEST(JobAdmissionTest, UrlMustBeBelowARootSegmentBySegment) {
  const std::vector<std::string> roots = {"https://data.invalid/graphs/"};
  const auto resolve = [&](const std::string& url) {
    return resolve_allowed_location("dataset", url, roots);
  };
  EXPECT_EQ(resolve("https://data.invalid/graphs/roads"), "https://data.invalid/graphs/roads");
  for (const char* url :
       {"https://data.invalid/graphs2", "https://data.invalid.invalid/graphs/a", "/graphs/a"}) {
    EXPECT_THAT([&] { resolve(url); }, throws_error(ErrorCode::kPermissionDenied, "dataset_roots"));
  }
  for (const char* url : {"https://data.invalid/graphs/../a", "https://data.invalid/graphs/%2e%2E%2fa"}) {
    EXPECT_THAT([&] { resolve(url); }, throws_error(ErrorCode::kInvalidArgument, "dot segments"));
  }
}

TEST(JobHistoryTest, StaysBoundedAndCoversTheWholeJob) {
  HistorySample history;
  for (Step step = 1; step <= 100'000; ++step) {
    proto::HistoryPoint& point = history[step];
    if (step % 25 == 0) {
      (*point.mutable_metrics())["validation_loss"] = 1;
    }
    thin_history(history);
    ASSERT_LE(history.size(), 1000);
  }
  EXPECT_EQ(history.begin()->first, 1);
  EXPECT_EQ(history.rbegin()->first, 100'000);
  EXPECT_GT(std::distance(history.begin(), history.lower_bound(50'000)), 150);
}

}  // namespace
}  // namespace halograph
