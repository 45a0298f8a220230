#include <gmock/gmock.h>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

class UnsavedStepsTest : public RunningJobTest {
 protected:
  UnsavedStepsTest() {
    edit_run("a").mutable_snapshot_summary()->set_loss(2);
    edit_run("a").set_snapshot_step(10);
    save_checkpoint(10);
    edit_run("a").mutable_summary()->set_loss(0.5);
    report_step("a", 90);
    report_step("b", 90);
  }
};

TEST_F(UnsavedStepsTest, ACancelledJobReturnsToItsSavedStepInANewGeneration) {
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");

  EXPECT_EQ(get_progress()["step"], 10);
  EXPECT_EQ(get_progress()["loss"], 2);
  EXPECT_EQ(get_progress()["generation"], 2);
  EXPECT_EQ(format_partitions(state_, get_job()).at(1)["step"], 10);
}

TEST_F(UnsavedStepsTest, AFailedJobHasTheLossOfItsReportedStep) {
  finish_job(state_, get_job(), proto::JobRecord::FAILED, "");

  EXPECT_EQ(get_progress()["step"], 90);
  EXPECT_EQ(get_progress()["loss"], 0.5);
}

TEST_F(RunningJobTest, TheStatisticsOfSavedStepsOutlastTheLeaderAndCountOnce) {
  const auto report_sent_bytes = [&](uint64_t byte_count) {
    for (const char* name : {"a", "b"}) {
      proto::RunStatistics& statistics = *edit_run(name).mutable_statistics();
      statistics.clear_sent_byte_counts();
      statistics.add_sent_byte_counts(byte_count);
      send_heartbeat(name);
    }
  };
  const auto get_sent_bytes = [&] { return format_job_summary(state_, get_job())["bytes_sent"]["total"]; };
  report_sent_bytes(100);
  save_checkpoint(10);
  report_sent_bytes(110);
  EXPECT_EQ(get_sent_bytes(), 220);

  start_term();
  start_workers({"a", "b"});
  EXPECT_EQ(get_sent_bytes(), 200);

  report_sent_bytes(5);
  EXPECT_EQ(get_sent_bytes(), 210);
}

TEST_F(RunningJobTest, ALossOfZeroIsReported) {
  EXPECT_TRUE(get_progress()["loss"].is_null());
  edit_run("a").mutable_summary()->set_build_commit("build");
  report_step("a", 1);
  report_step("b", 1);
  EXPECT_EQ(get_progress()["loss"], 0);
}

TEST_F(RunningJobTest, TheRemainingTimeFollowsTheRecentSteps) {
  proto::RunReport& run = edit_run("a");
  run.mutable_statistics()->set_step_seconds_median(1);
  (*run.mutable_statistics()->mutable_phase_seconds())["steps"] = 100;
  run.set_busy_seconds(1);
  run.set_wait_seconds(5);
  send_heartbeat("a");

  EXPECT_EQ(get_progress()["remaining_seconds"], 6 * get_job().config.steps);
}

TEST_F(RunningJobTest, AJobThatShrankAndEndedInTheQueueListsNoPartition) {
  requeue_job(state_, get_job());
  *change_record_in_memory(get_job()).mutable_layout() = make_test_layout(1);

  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");

  EXPECT_THAT(format_partitions(state_, get_job()), testing::IsEmpty());
}

TEST(JobHistoryTest, AnEvaluatedStepBetweenTwoReportsHasItsOwnLoss) {
  proto::RunReport report;
  report.set_step(30);
  proto::StepSummary& summary = *report.mutable_summary();
  summary.set_loss(1);
  summary.set_metrics_step(25);
  summary.set_metrics_step_loss(2);
  (*summary.mutable_metrics())["validation_loss"] = 3;
  HistorySample history;
  add_history_points(history, report, 0);
  EXPECT_EQ(history.at(25).loss(), 2);
}

TEST(JobHistoryTest, KeepsALossSpike) {
  HistorySample history;
  for (Step step = 1; step <= 25'000; ++step) {
    history[step].set_loss(step == 12'345 ? 6.25 : 0.04);
    thin_history(history);
  }
  EXPECT_TRUE(history.contains(12'345));
}

}  // namespace
}  // namespace halograph
