#include "tests/worker/worker_fixture.h"
#include "worker/step_statistics.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class WorkerControlTest : public WorkerFixture {
 protected:
  static constexpr Step kUnreachableStepCount = 1'000'000;

  void commit_step(Step step) {
    update_directives([&](proto::Directive& directive) { directive.set_saved_step(step); });
  }

  [[nodiscard]] bool wait_for_step(Step step) const {
    return wait_for_reports([&](const proto::RunReport& report) { return report.step() >= step; });
  }

  // Returns the step of the members' first receipts above `step`.
  Step wait_for_receipt_after(Step step) const {
    EXPECT_TRUE(
        wait_for_reports([&](const proto::RunReport& report) { return report.receipt().step() > step; }));
    return get_heartbeat(0).run().receipt().step();
  }

  bool has_shut_down(size_t index, Duration timeout) const {
    return nodes_[index].worker->wait_for_shutdown(get_system_runtime().get_time() + timeout);
  }
};

TEST_F(WorkerControlTest, FailedAllocationForAMessageStartsANewSessionAndKeepsTheRun) {
  config_.steps = kUnreachableStepCount;
  start_workers();
  run_until_checkpoint(5);
  const int inventory_count = leader_->get_inventory_count();
  is_next_report_failing_ = true;
  EXPECT_TRUE(wait_until([&] { return leader_->get_inventory_count() > inventory_count; }));
  update_directives([](proto::Directive& directive) {
    directive.set_saved_step(5);
    directive.set_pause_at_checkpoint(false);
  });
  EXPECT_TRUE(wait_for_step(10));
}

TEST_F(WorkerControlTest, TheFinalReceiptListsEveryPieceAndCompleteStatistics) {
  config_.trace_rows = true;
  start_workers();
  start_generation();
  const proto::Manifest manifest = wait_for_manifest(config_.steps);
  ASSERT_EQ(manifest.pieces_size(), 1 + 2 * kMemberCount);
  for (const proto::Piece& piece : manifest.pieces()) {
    ASSERT_EQ(piece.replicas_size(), 2);
    EXPECT_NE(piece.replicas(0).machine(), piece.replicas(1).machine());
  }
  const proto::RunReport report = get_heartbeat(0).run();
  EXPECT_EQ(report.phase(), proto::RunReport::FINISHED);
  EXPECT_EQ(report.summary().metrics_step(), config_.steps);
  // Step 25 evaluates. The evaluation of step 40 belongs to the results.
  EXPECT_EQ(report.statistics().stale_step_count() + report.statistics().fresh_step_count(),
            config_.steps - 1);
  EXPECT_THAT(report.statistics().sent_byte_counts(), testing::Each(testing::Gt(0)));
  EXPECT_GT(nodes_[2].file_system.get_file_size(get_job_path() / "trace.generation-1.partition-2.jsonl"), 0);
}

TEST_F(WorkerControlTest, DefersADueCheckpointUntilThePreviousOneIsSaved) {
  config_.steps = kUnreachableStepCount;
  config_.checkpoint_interval = 10;
  start_workers();
  start_generation();
  wait_for_manifest(10);
  ASSERT_TRUE(wait_for_step(50));
  EXPECT_EQ(get_heartbeat(0).run().receipt().step(), 10);
  commit_step(10);
  EXPECT_GT(wait_for_manifest(wait_for_receipt_after(10)).step(), 50);
}

TEST_F(WorkerControlTest, TheCheckpointOfAMoveReplacesAPendingOne) {
  config_.steps = kUnreachableStepCount;
  config_.checkpoint_interval = 10;
  start_workers();
  start_generation();
  wait_for_manifest(10);
  update_directives([](proto::Directive& directive) {
    directive.set_requested_checkpoint_step(11);
    directive.set_pause_at_checkpoint(true);
  });
  const Step move_step = wait_for_manifest(wait_for_receipt_after(10)).step();
  EXPECT_EQ(get_heartbeat(1).run().step(), move_step);
}

TEST_F(WorkerControlTest, TakesCheckpointsByTimeWithoutAnInterval) {
  config_.steps = kUnreachableStepCount;
  options_.checkpoint_period = 50ms;
  start_workers();
  start_generation();
  const Step first_step = wait_for_receipt_after(0);
  commit_step(first_step);
  EXPECT_FALSE(wait_for_manifest(wait_for_receipt_after(first_step)).is_final());
}

TEST_F(WorkerControlTest, CostlyCheckpointsLengthenThePeriod) {
  config_.steps = kUnreachableStepCount;
  options_.checkpoint_period = 1ms;
  start_workers();
  start_generation();
  const Step first_step = wait_for_manifest(wait_for_receipt_after(0)).step();
  EXPECT_GT(get_heartbeat(0).run().checkpoint_cost_seconds(), 0);
  update_directives([](proto::Directive& directive) { directive.set_checkpoint_cost_seconds(100); });
  commit_step(first_step);
  ASSERT_TRUE(wait_for_step(get_heartbeat(0).run().step() + 300));
  EXPECT_EQ(get_heartbeat(0).run().begun_checkpoint_step(), first_step);
}

TEST_F(WorkerControlTest, FaultsAddCheckpointsWithinAnInterval) {
  config_.steps = config_.checkpoint_interval = kUnreachableStepCount;
  start_workers();
  start_generation();
  update_directives([](proto::Directive& directive) { directive.set_faults_per_second(1); });
  EXPECT_FALSE(wait_for_manifest(wait_for_receipt_after(0)).is_final());
}

TEST_F(WorkerControlTest, ReportsAFullDiskKeepsSteppingAndRetries) {
  config_.steps = kUnreachableStepCount;
  config_.checkpoint_interval = 10;
  start_workers();
  nodes_[1].file_system.set_capacity(100);
  start_generation();
  ASSERT_TRUE(wait_for_step(50));
  ASSERT_TRUE(wait_until([&] {
    return get_heartbeat(0).run().failed_replica_target() == get_name(1) &&
           !get_heartbeat(1).run().checkpoint_error().empty();
  }));
  EXPECT_THAT(get_heartbeat(1).run().checkpoint_error(), HasSubstr("No space left"));
  EXPECT_FALSE(get_heartbeat(0).run().has_receipt() || get_heartbeat(1).run().has_receipt());
  nodes_[1].file_system.set_capacity(uint64_t{1} << 30);
  wait_for_manifest(10);
}

TEST_F(WorkerControlTest, LeavesASilentLeaderAndIgnoresItWhenItWakes) {
  options_.failure_timeout = 1s;
  start_workers();
  run_until_checkpoint(10);
  ScriptedLeader& old_leader = *std::exchange(leader_, leaders_[2].get());
  old_leader.set_silent(true);
  update_directives([](proto::Directive& directive) { directive.set_keep_previous(true); });
  // The pause needs a leader, so the job runs to its end before there is a new one.
  ASSERT_TRUE(wait_for_step(config_.steps));
  leader_->set_term(2);
  ASSERT_TRUE(wait_until([&] { return get_heartbeat(0).highest_leader_term() == 2; }));
  EXPECT_EQ(get_heartbeat(0).stored_jobs_size(), 1);

  leader_->set_silent(true);
  old_leader.update_directive(get_name(0), [](proto::Directive& directive) { directive.Clear(); });
  old_leader.set_silent(false);
  ASSERT_TRUE(wait_until([&] { return old_leader.get_heartbeat(get_name(0)).highest_leader_term() == 2; }));
  get_system_runtime().sleep_for(300ms);
  EXPECT_EQ(old_leader.get_heartbeat(get_name(0)).run().job_id(), job_id_);
}

TEST_F(WorkerControlTest, EachMemberReportsItsDensityOfTrainingNodes) {
  start_workers();
  run_until_checkpoint(1);
  const double graph_share = static_cast<double>(graph_.get_info().train_count) / graph_.get_node_count();
  for (PartitionId partition = 0; partition < kMemberCount; ++partition) {
    const auto splits =
        graph_.read_partition(graph_.make_partition_map(kMemberCount), partition).targets.splits;
    EXPECT_NEAR(
        get_heartbeat(partition).run().training_density() * graph_share * static_cast<double>(splits.size()),
        static_cast<double>(std::ranges::count(splits, Split::kTrain)), 1e-3);
  }
}

TEST_F(WorkerControlTest, EachMemberReportsTheSpeedOfItsProcessor) {
  start_workers();
  run_until_checkpoint(1);
  for (const size_t index : members_) {
    EXPECT_GT(get_heartbeat(index).run().reference_seconds(), 0);
  }
}

TEST_F(WorkerControlTest, AShutdownSavesACheckpointAndWaitsForTheLeader) {
  config_.steps = kUnreachableStepCount;
  start_workers();
  start_generation();
  ASSERT_TRUE(wait_for_step(5));
  nodes_[1].worker->request_shutdown();
  const Step step = wait_for_manifest(wait_for_receipt_after(0)).step();
  EXPECT_FALSE(has_shut_down(1, 300ms));
  EXPECT_TRUE(get_heartbeat(1).is_shutting_down());
  EXPECT_EQ(get_heartbeat(1).run().step(), step);
  leader_->update_directive(get_name(1), [](proto::Directive& directive) { directive.set_may_exit(true); });
  EXPECT_TRUE(has_shut_down(1, 60s));
}

TEST_F(WorkerControlTest, AStepIsInProgressUntilAShutdownPausesTheRun) {
  config_.steps = kUnreachableStepCount;
  start_workers();
  start_generation();
  ASSERT_TRUE(wait_for_step(5));
  EXPECT_TRUE(wait_until([&] { return get_heartbeat(1).run().is_step_in_progress(); }));
  nodes_[1].worker->request_shutdown();
  const Step step = wait_for_receipt_after(0);
  EXPECT_TRUE(wait_until([&] {
    const proto::RunReport report = get_heartbeat(1).run();
    return report.step() == step && !report.is_step_in_progress();
  }));
}

// Further steps would take a congested link from that checkpoint.
TEST_F(WorkerControlTest, AShutdownRunsNoStepsWhileAnEarlierCheckpointIsPending) {
  config_.steps = kUnreachableStepCount;
  config_.checkpoint_interval = 5;
  start_workers();
  start_generation();
  ASSERT_EQ(wait_for_receipt_after(0), 5);
  ASSERT_TRUE(wait_for_step(20));

  nodes_[1].worker->request_shutdown();
  ASSERT_TRUE(wait_until([&] { return get_heartbeat(1).is_shutting_down(); }));
  const Step step = get_heartbeat(1).run().step();
  EXPECT_FALSE(has_shut_down(1, 300ms));
  EXPECT_LE(get_heartbeat(1).run().step(), step + 1);

  commit_step(5);
  EXPECT_GT(wait_for_receipt_after(5), step);
}

// The other members replace the pending checkpoint with the final one, so it is never saved.
TEST_F(WorkerControlTest, AShutdownInTheLastStepDoesNotWaitForAnEarlierCheckpoint) {
  config_.staleness = 0;
  start_workers();
  run_until_checkpoint(config_.steps - 1);
  gate_.close_gate({.sender = 1, .receiver = 0});
  update_directives([](proto::Directive& directive) { directive.set_pause_at_checkpoint(false); });
  ASSERT_TRUE(wait_until([&] { return gate_.get_held_frame_count() > 0; }));

  nodes_[1].worker->request_shutdown();
  ASSERT_TRUE(wait_until([&] { return get_heartbeat(1).is_shutting_down(); }));
  gate_.open_gate();

  EXPECT_TRUE(wait_for_manifest(config_.steps).is_final());
}

TEST_F(WorkerControlTest, AShutdownEndsAtItsTimeoutOrWhenNoCoordinatorIsLeft) {
  config_.steps = kUnreachableStepCount;
  options_.shutdown_timeout = 1h;
  start_workers();
  options_.shutdown_timeout = 100ms;
  start_worker(0);
  start_generation();
  ASSERT_TRUE(wait_for_step(5));
  nodes_[0].worker->request_shutdown();
  EXPECT_TRUE(has_shut_down(0, 60s));

  leader_networks_ = {};
  for (const size_t index : {size_t{1}, kSpareIndex}) {
    nodes_[index].worker->request_shutdown();
    EXPECT_TRUE(has_shut_down(index, 60s));
  }
}

TEST_F(WorkerControlTest, AShutdownWhileLoadingWarnsOfTheStepsOfTheEarlierGeneration) {
  config_.steps = kUnreachableStepCount;
  options_.shutdown_timeout = 100ms;
  start_workers();
  const Step step = run_until_checkpoint(5).step();
  nodes_[1].worker.reset();
  start_generation();
  ASSERT_TRUE(wait_until([&] { return get_heartbeat(0).run().generation() == generation_; }));
  ASSERT_EQ(get_heartbeat(0).run().phase(), proto::RunReport::LOADING);

  testing::internal::CaptureStdout();
  nodes_[0].worker->request_shutdown();
  EXPECT_TRUE(has_shut_down(0, 60s));

  EXPECT_THAT(testing::internal::GetCapturedStdout(),
              HasSubstr(fmt::format("steps 1 to {} are not saved", step)));
}

// Any idle worker may be the replica target of another worker's last checkpoint.
class IdleShutdownTest : public WorkerControlTest {
 protected:
  void start_idle_worker(Duration failure_timeout) {
    options_.failure_timeout = failure_timeout;
    options_.shutdown_timeout = 10h;
    start_worker(0);
  }

  static bool wait_for_heartbeat(ScriptedLeader& coordinator, uint64_t leader_term, bool is_shutting_down) {
    return wait_until([&] {
      const proto::Heartbeat heartbeat = coordinator.get_heartbeat(get_name(0));
      return heartbeat.highest_leader_term() == leader_term &&
             heartbeat.is_shutting_down() == is_shutting_down;
    });
  }

  void expect_exit_only_after_release(ScriptedLeader& leader) {
    EXPECT_FALSE(has_shut_down(0, 300ms));
    leader.set_silent(false);
    leader.update_directive(get_name(0), [](proto::Directive& directive) { directive.set_may_exit(true); });
    EXPECT_TRUE(has_shut_down(0, 60s));
  }

  // After the first heartbeat, it receives further ones only while the worker has no leader.
  ScriptedLeader& follower_ = *leaders_[0];
};

TEST_F(IdleShutdownTest, WorkerStaysWhileItsLeaderIsSilent) {
  start_idle_worker(10s);
  ASSERT_TRUE(wait_for_heartbeat(*leader_, 1, /*is_shutting_down=*/false));
  nodes_[0].worker->request_shutdown();
  ASSERT_TRUE(wait_for_heartbeat(*leader_, 1, /*is_shutting_down=*/true));
  leader_->set_silent(true);
  ASSERT_TRUE(wait_for_heartbeat(follower_, 1, /*is_shutting_down=*/true));
  expect_exit_only_after_release(*leader_);
}

TEST_F(IdleShutdownTest, WorkerStaysIfItsShutdownBeginsDuringAFailover) {
  start_idle_worker(20s);
  ASSERT_TRUE(wait_for_heartbeat(*leader_, 1, /*is_shutting_down=*/false));
  leader_networks_[1].reset();
  ASSERT_TRUE(wait_for_heartbeat(follower_, 1, /*is_shutting_down=*/false));
  nodes_[0].worker->request_shutdown();
  follower_.set_silent(true);
  follower_.set_term(2);
  expect_exit_only_after_release(follower_);
}

TEST_F(IdleShutdownTest, WorkerThatNeverHadALeaderDoesNotWaitForOne) {
  leader_->set_silent(true);
  start_idle_worker(1h);
  nodes_[0].worker->request_shutdown();
  EXPECT_TRUE(has_shut_down(0, 60s));
}

TEST(StepStatisticsTest, SeparatesEvaluationsFromTheQuantilesOfPlainSteps) {
  StepStatistics statistics;
  for (int index = 1; index <= 200; ++index) {
    statistics.add_step(
        {.step_time = index * 1ms, .wait_time = 1ms, .busy_time = 1ms, .boundary_byte_count = 3});
  }
  statistics.add_step({.kind = StepMeasurement::Kind::kEvaluation, .step_time = 5100ms, .busy_time = 5s});
  proto::RunReport report;
  statistics.fill_report(report);
  EXPECT_NEAR(report.statistics().step_seconds_median(), 0.100, 0.0003);
  EXPECT_NEAR(report.statistics().step_seconds_p99(), 0.198, 0.0005);
  EXPECT_NEAR(report.busy_seconds(), 0.001, 1e-9);
  EXPECT_EQ(report.statistics().stale_step_boundary_bytes(), 600);
}

}  // namespace
}  // namespace halograph
