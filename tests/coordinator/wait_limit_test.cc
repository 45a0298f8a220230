// How long a job waits for a silent or lost worker.
#include <gmock/gmock.h>

#include <random>

#include "common/scheduling_settings.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/worker_sessions.h"
#include "tests/coordinator/leader_fixture.h"
#include "tests/support/fake_network.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// The job on "a" and "b" has ended its synchronous start, and a recovery takes 1 s.
class WaitLimitTest : public RunningJobTest {
 protected:
  WaitLimitTest() {
    // It stores replicas, but its build keeps it from being a spare.
    heartbeats_["storage"].mutable_worker()->set_build_commit("0123abcd");
    start_workers({"storage"});
    set_startup_seconds(1);
    set_synchronous(false);
  }

  void set_startup_seconds(double seconds) {
    record_startup(state_, get_job(), seconds);
    mark_job_changed(state_, get_job());
    commit_changes();
  }

  void set_synchronous(bool is_synchronous) {
    proto::StepSummary& summary = *edit_run("a").mutable_summary();
    summary.set_is_fresh(is_synchronous);
    summary.mutable_applied_settings()->set_steps(get_job().config.steps);
    send_heartbeat("a");
  }

  int count_seconds_until_shrinking() {
    int second_count = 0;
    for (; second_count < 100 && !get_job().generation.move; ++second_count) {
      advance_seconds(1);
    }
    return second_count;
  }
};

// Half of the workers remain, so the wait costs half of its time.
TEST_F(WaitLimitTest, JobShrinksOnceTheWaitHasCostAsMuchAsShrinkingAndGrowingBack) {
  set_startup_seconds(4);
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 2 * (4 + 4));
}

TEST_F(WaitLimitTest, CheapRecoveryStillLeavesTimeForARestart) {
  set_startup_seconds(0.01);
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 2 * 3);
}

TEST_F(WaitLimitTest, JobThatKeepsItsBlocksShrinksAtOnce) {
  get_job().config.blocks = 2;
  set_synchronous(true);
  set_startup_seconds(100);
  lose_worker("b");
  EXPECT_FALSE(get_job().generation.move);
  EXPECT_EQ(count_seconds_until_shrinking(), 1);
}

TEST_F(WaitLimitTest, OnlyRecoveriesThatReturnToTheSavedStepRaiseTheFaultRate) {
  const auto replace_first_member = [&](const std::string& spare) {
    const Generation generation = get_job().record.generation();
    start_workers({spare});
    lose_worker(std::string(get_member_name(get_job(), 0)));
    advance_seconds(1);
    EXPECT_GT(get_job().record.generation(), generation);
    return estimate_fault_rate(state_, get_job());
  };
  get_job().config.exchange = "corrected";
  EXPECT_EQ(replace_first_member("c"), 0);
  get_job().config.exchange = "background";
  EXPECT_GT(replace_first_member("d"), 0);
}

TEST_F(WaitLimitTest, ExpensiveRecoveryWaitsOnlyForTheGracePeriod) {
  set_startup_seconds(100);
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 30);
}

TEST_F(WaitLimitTest, JobWithExactRowsWaitsForTheGracePeriod) {
  set_synchronous(true);
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 30);
}

TEST_F(WaitLimitTest, JobWithoutAStepWaitsForTheGracePeriod) {
  edit_run("a").mutable_summary()->Clear();
  send_heartbeat("a");
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 30);
}

TEST_F(WaitLimitTest, EarlierWaitCountsLessTheTimeBetweenTheOutages) {
  lose_worker("b");
  advance_seconds(5);
  send_heartbeat("b");
  advance_seconds(1);
  lose_worker("b");
  EXPECT_EQ(count_seconds_until_shrinking(), 6 - (5 - 1));
}

TEST_F(WaitLimitTest, EarlierWaitCountsAfterTheWorkersRestart) {
  lose_worker("b");
  advance_seconds(5);
  start_workers({"b"});
  ASSERT_EQ(get_job().record.generation(), 2);
  report_step("a", 1);
  report_step("b", 1);
  set_startup_seconds(1);
  set_synchronous(false);
  advance_seconds(1);
  lose_worker("a");
  EXPECT_EQ(count_seconds_until_shrinking(), 6 - (5 - 1));
}

TEST_F(WaitLimitTest, CachesWhoseHoldersAreLostAreRebuiltAtTheWaitLimit) {
  save_checkpoint(10);
  start_workers({"c", "d"});
  for (const char* name : {"c", "d"}) {
    store_piece(name, edit_stored_job("a").pieces(0));
  }
  for (const char* name : {"a", "b"}) {
    mark_worker_lost(state_, state_.workers.at(name), "power loss");
  }
  commit_changes();
  advance_seconds(2);
  EXPECT_THAT(get_reason(), testing::HasSubstr("no live worker holds piece cache"));
  advance_seconds(1);
  EXPECT_EQ(get_job().record.generation(), 2);
  EXPECT_FALSE(get_job().record.restores_caches());
}

// "c" is a spare.
class SilentMemberTest : public WaitLimitTest {
 protected:
  SilentMemberTest() {
    start_workers({"c"});
    open_sessions();
    run_checks(1s);
  }

  void open_sessions() {
    sessions_ = std::make_unique<WorkerSessions>(state_, [this](const proto::WorkerInfo& /*worker*/) {
      return probe_ = std::make_shared<FakeConnection>();
    });
    for (const auto& [name, heartbeat] : heartbeats_) {
      connections_[name] = std::make_shared<FakeConnection>();
    }
  }

  void run_checks(Duration duration, const std::string& silent_worker = "", Duration input_delay = {}) {
    for (const Instant end_time = state_.now + duration; state_.now < end_time;) {
      state_.now += 100ms;
      for (auto& [name, heartbeat] : heartbeats_) {
        if (name != silent_worker) {
          heartbeat.set_highest_leader_term(state_.record.leader_term());
          sessions_->handle_heartbeat(connections_.at(name), heartbeat);
        }
      }
      sessions_->check_failures(input_delay);
      run_periodic_checks(state_);
      commit_changes();
    }
  }

  // "b" falls silent towards the leader and its peer. Returns the milliseconds until it is lost.
  int64_t measure_detection(Duration input_delay = {}) {
    edit_run("a").add_silent_partitions(1);
    const Instant start_time = state_.now;
    while (!is_member_lost() && state_.now < start_time + 1min) {
      run_checks(100ms, "b", input_delay);
    }
    return (state_.now - start_time) / 1ms;
  }

  bool is_member_lost() const { return state_.workers.at("b").was_lost_in_term; }

  std::map<std::string, std::shared_ptr<FakeConnection>> connections_;
  std::shared_ptr<FakeConnection> probe_;  // the latest
  std::unique_ptr<WorkerSessions> sessions_;
};

TEST_F(SilentMemberTest, SpareReplacesItAfterThreeSecondsEvenInASynchronousJob) {
  set_synchronous(true);
  EXPECT_EQ(measure_detection(), 3000);
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

TEST_F(SilentMemberTest, SpareReplacesItOnceTheWaitHasCostAsMuchAsTheRecovery) {
  set_startup_seconds(7);
  EXPECT_EQ(measure_detection(), 7000);
}

class ColdStartTest : public SilentMemberTest, public testing::WithParamInterface<int> {};

TEST_P(ColdStartTest, WaitFollowsTheWarmStartUpAndNotTheLoading) {
  std::mt19937 random(GetParam());
  const int warm_seconds = 1 + static_cast<int>(random() % 6);
  const int load_seconds = 7 + static_cast<int>(random() % 20);
  get_job().generation.has_trained = false;
  get_job().generation.start_time = state_.now - std::chrono::seconds(load_seconds + warm_seconds);
  // "a" waits for "b".
  (*edit_run("a").mutable_statistics()->mutable_phase_seconds())["restore"] = load_seconds + warm_seconds;
  (*edit_run("b").mutable_statistics()->mutable_phase_seconds())["restore"] = 0.5;
  (*edit_run("b").mutable_statistics()->mutable_phase_seconds())["setup"] = warm_seconds - 0.5;
  run_checks(100ms);
  EXPECT_EQ(measure_detection(), 1000 * std::max(warm_seconds, 3));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ColdStartTest, testing::Range(0, 8));

TEST_F(SilentMemberTest, ProgressNamesItsDeadline) {
  run_checks(2500ms, "b");
  EXPECT_EQ(get_progress()["max_wait_seconds"], 7.5);
  EXPECT_THAT(get_reason(),
              testing::MatchesRegex("waiting for the unresponsive worker b; by 1970-01-01 00:00:.. UTC, "
                                    "the job recovers, at worst from step 0"));
}

TEST_F(SilentMemberTest, SpareThatFellSilentWithItIsChosenLast) {
  start_workers({"d"});
  connections_["d"] = std::make_shared<FakeConnection>();
  run_checks(6s);
  heartbeats_.erase("c");
  blocked_holders_.insert("c");
  EXPECT_EQ(measure_detection(), 3000);
  EXPECT_EQ(get_member_name(get_job(), 1), "d");
}

TEST_F(SilentMemberTest, KeepsTheMemoryOfAnEarlierLargerJobAfterItsLoss) {
  const uint64_t earlier_bytes = get_job().record.layout().worker_memory_bytes() + 1000;
  state_.workers.at("b").retained_memory_bytes = earlier_bytes;
  measure_detection();
  EXPECT_EQ(state_.workers.at("b").retained_memory_bytes, earlier_bytes);
}

TEST_F(SilentMemberTest, HealedCutLeavesTimeForTheRetransmission) {
  edit_run("a").add_silent_partitions(1);
  connections_["b"]->is_responsive = false;
  run_checks(1500ms, "b");
  connections_["b"]->is_responsive = true;
  run_checks(1100ms, "b");
  ASSERT_TRUE(probe_);
  probe_->phase = ConnectionPhase::kAuthenticating;
  sessions_->handle_probe_close("b", probe_, CloseReason::kBroken);
  EXPECT_EQ(measure_detection(), 5000);
}

TEST_F(SilentMemberTest, ProbeOfAnUnreachableHostDoesNotExtendTheWait) {
  connections_["b"]->is_responsive = false;
  run_checks(2600ms, "b");
  ASSERT_TRUE(probe_);
  probe_->phase = ConnectionPhase::kConnecting;
  sessions_->handle_probe_close("b", probe_, CloseReason::kBroken);
  EXPECT_EQ(measure_detection(), 3000 - 2600);
}

TEST_F(SilentMemberTest, UnsavedStepsExtendTheWaitByATenthOfTheirTime) {
  for (const char* name : {"a", "b"}) {
    edit_run(name).mutable_statistics()->set_step_seconds_median(1);
    edit_run(name).mutable_statistics()->set_stale_step_count(50);
    report_step(name, 50);
  }
  EXPECT_EQ(measure_detection(), 1000 + 5000);
}

TEST_F(SilentMemberTest, StepsBeforeTheLastKeyframeExtendNoWait) {
  get_job().config.exchange = "corrected";
  get_job().config.staleness = 8;
  for (const char* name : {"a", "b"}) {
    edit_run(name).mutable_statistics()->set_step_seconds_median(10);
    edit_run(name).mutable_statistics()->set_stale_step_count(51);
    report_step(name, 51);
  }
  EXPECT_EQ(measure_detection(), 1000 + 3000);
}

TEST_F(SilentMemberTest, JobThatKeepsItsBlocksWaitsNoLongerWithoutASpare) {
  submit_job(1, {}, "other");
  get_job().config.blocks = 2;
  EXPECT_EQ(measure_detection(), 3000);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(SilentMemberTest, ItGetsTheFailureTimeoutWhileThePeersHearIt) {
  run_checks(9900ms, "b");
  EXPECT_FALSE(is_member_lost());
}

TEST_F(SilentMemberTest, ItGetsTheFailureTimeoutWhileTheCostIsUnknown) {
  set_startup_seconds(0);
  EXPECT_EQ(measure_detection(), 10'000);
}

TEST_F(SilentMemberTest, WithoutASpareItsSilenceCountsTowardsTheWaitLimit) {
  submit_job(1, {}, "other");
  EXPECT_EQ(measure_detection(), 6000);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(SilentMemberTest, WithoutASpareASynchronousJobWaitsForTheTimeoutAndTheGracePeriod) {
  submit_job(1, {}, "other");
  set_synchronous(true);
  EXPECT_EQ(measure_detection(), 10'000);
  EXPECT_EQ(count_seconds_until_shrinking(), 30);
}

TEST_F(SilentMemberTest, PreemptedJobWaitsForItAsLongAsWithASpare) {
  submit_job(1, {}, "other");
  set_synchronous(true);
  for (const char* job_id : {"other", "urgent"}) {
    change_record_in_memory(state_.jobs[job_id])
        .mutable_scheduling()
        ->set_priority(static_cast<int>(Priority::kHigh));
  }
  submit_job(1, {}, "urgent");
  ASSERT_EQ(get_progress()["pending_stop"], "preemption");
  EXPECT_EQ(measure_detection(), 3000);
  run_checks(100ms, "b");
  EXPECT_EQ(get_directive("a").job_id(), "urgent");
}

TEST_F(SilentMemberTest, RecentGapInAnotherWorkersHeartbeatsExtendsTheWait) {
  run_checks(2400ms, "c");
  run_checks(100ms);
  EXPECT_NEAR(measure_detection(), 4000, 100);
}

TEST_F(SilentMemberTest, UnreadInputIsNoSilence) { EXPECT_EQ(measure_detection(/*input_delay=*/2s), 5000); }

TEST_F(SilentMemberTest, NewLeaderGivesItHalfATimeoutAfterTheLastJoin) {
  start_term();
  open_sessions();
  run_checks(100ms, "b");
  EXPECT_EQ(measure_detection(), 5000);
}

}  // namespace
}  // namespace halograph
