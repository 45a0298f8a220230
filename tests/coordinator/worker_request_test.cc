// How a running job that lacks workers, after a fault or on a draining machine, gets those of other jobs.
#include <gmock/gmock.h>

#include "coordinator/api/job_admission.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_resize.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

// The job runs on "a" and "b". Another user's job is loading on "c" and "d", so a preemption stops it at
// once.
class WorkerRequestTest : public RunningJobTest {
 protected:
  static constexpr const char* kOtherId = "other";

  WorkerRequestTest() {
    save_checkpoint(10);
    start_workers({"c", "d"});
    change_record_in_memory(state_.jobs[kOtherId]).set_owner("other-user");
    submit_job(2, {.steps = 100}, kOtherId);
    for (const char* name : {"c", "d"}) {
      edit_run(name).set_phase(proto::RunReport::LOADING);
    }
    advance_seconds(1);
  }

  Job& get_other_job() { return state_.jobs.at(kOtherId); }
  uint64_t count_other_preemptions() { return get_other_job().record.scheduling().preemption_count(); }

  void start_other_training() {
    for (const char* name : {"c", "d"}) {
      edit_run(name).set_phase(proto::RunReport::TRAINING);
      report_step(name, 5);
    }
  }

  void set_priority(Job& job, Priority priority) {
    apply_scheduling_settings(state_, job, {.priority = priority});
    commit_changes();
  }

  void drain_machines(const std::vector<std::string>& machines) {
    change_record(state_).mutable_draining_machines()->Assign(machines.begin(), machines.end());
    mark_membership_changed(state_);
    advance_seconds(2);
  }
};

TEST_F(WorkerRequestTest, StalledJobPreemptsALowerPriorityAtItsWaitLimit) {
  get_job().config.rebalance = false;
  set_priority(get_other_job(), Priority::kLow);
  lose_worker("b");
  advance_seconds(25);
  EXPECT_EQ(count_other_preemptions(), 0);
  advance_seconds(10);
  EXPECT_EQ(count_other_preemptions(), 1);
  EXPECT_EQ(get_member_name(get_job(), 0), "a");
  EXPECT_THAT(get_member_name(get_job(), 1), AnyOf("c", "d"));
}

TEST_F(WorkerRequestTest, StalledJobGetsWorkersWhenATimeSliceEnds) {
  get_job().config.rebalance = false;
  state_.config.time_slice_seconds = 100;
  get_other_job().generation.has_trained = true;
  change_record_in_memory(get_other_job()).mutable_scheduling()->clear_switch_seconds();
  lose_worker("b");
  advance_seconds(90);
  EXPECT_THAT(get_reason(), HasSubstr("1 of 2 partitions have no worker"));
  advance_seconds(15);
  EXPECT_THAT(get_member_name(get_job(), 1), AnyOf("c", "d"));
}

TEST_F(WorkerRequestTest, JobPreemptsALowerPriorityInsteadOfShrinking) {
  set_priority(get_job(), Priority::kHigh);
  lose_worker("b");
  advance_seconds(35);
  EXPECT_THAT(get_member_name(get_job(), 1), AnyOf("c", "d"));
  EXPECT_FALSE(get_job().record.totals().has_numerical_change());
}

TEST_F(WorkerRequestTest, JobShrinksInsteadOfPreemptingItsOwnPriority) {
  change_record_in_memory(get_other_job()).mutable_scheduling()->set_slice_run_seconds(1e9);
  lose_worker("b");
  advance_seconds(31);
  EXPECT_TRUE(get_job().generation.move);
  EXPECT_EQ(count_other_preemptions(), 0);
}

TEST_F(WorkerRequestTest, JobShrinksIfThePreemptedJobIsSlowToSave) {
  set_priority(get_job(), Priority::kHigh);
  start_other_training();
  lose_worker("b");
  advance_seconds(35);
  EXPECT_TRUE(get_other_job().record.has_cancellation());
  EXPECT_FALSE(get_job().generation.move);
  advance_seconds(30);
  EXPECT_TRUE(get_job().generation.move);
}

TEST_F(WorkerRequestTest, JobThatTheSameCrashHitIsNotPreemptedBeforeItsRecovery) {
  set_priority(get_job(), Priority::kHigh);
  start_other_training();
  lose_worker("b");
  lose_worker("d");
  advance_seconds(31);
  EXPECT_EQ(count_other_preemptions(), 0);
  EXPECT_TRUE(get_other_job().generation.move);
}

TEST_F(WorkerRequestTest, JobPreemptsNoWorkersThatItCouldNotReach) {
  get_job().config.rebalance = false;
  set_priority(get_job(), Priority::kHigh);
  for (const char* name : {"c", "d"}) {
    heartbeats_.at(name).mutable_worker()->set_machine("b");
    state_.workers.at(name).info.set_machine("b");
  }
  edit_run("a").add_unreachable_partitions(1);
  advance_seconds(40);
  EXPECT_EQ(count_other_preemptions(), 0);
}

TEST_F(WorkerRequestTest, JobStaysOnADrainingMachineIfTheOthersCannotHoldItsUpdate) {
  get_job().config.rebalance = false;
  request_resize(state_, get_job(), make_test_layout(4));
  drain_machines({"a"});
  EXPECT_EQ(get_progress()["state"], "running");
  EXPECT_FALSE(get_directive("a").pause_at_checkpoint());
}

TEST_F(WorkerRequestTest, OneOfTwoStalledJobsContinues) {
  for (Job* job : {&get_job(), &get_other_job()}) {
    job->config.rebalance = false;
    change_record_in_memory(*job).mutable_scheduling()->set_slice_run_seconds(1e9);
  }
  lose_worker("b");
  lose_worker("d");
  advance_seconds(35);
  EXPECT_NE(state_.workers.at("a").job_id, "");
  EXPECT_EQ(state_.workers.at("a").job_id, state_.workers.at("c").job_id);
}

TEST_F(WorkerRequestTest, StalledJobReleasesItsWorkersForAnUpdate) {
  get_job().config.rebalance = false;
  start_other_training();
  lose_worker("b");
  request_resize(state_, get_other_job(), make_test_layout(3));
  advance_seconds(35);
  EXPECT_EQ(get_job().record.state(), proto::JobRecord::QUEUED);
  EXPECT_NE(state_.workers.at("a").job_id, kJobId);
}

TEST_F(WorkerRequestTest, JobOnDrainingMachinesPreemptsALowerPriority) {
  set_priority(get_job(), Priority::kHigh);
  drain_machines({"a", "b"});
  EXPECT_EQ(state_.workers.at("c").job_id, kJobId);
  EXPECT_EQ(state_.workers.at("d").job_id, kJobId);
}

TEST_F(WorkerRequestTest, JobOnDrainingMachinesSavesAndWaitsInTheQueue) {
  report_step("a", 50);
  report_step("b", 50);
  drain_machines({"a", "b"});
  ASSERT_TRUE(get_directive("a").pause_at_checkpoint());
  EXPECT_THAT(get_reason(), HasSubstr("draining"));
  for (const char* name : {"a", "b"}) {
    const proto::Piece piece = take_checkpoint(name, 51);
    store_piece(get_directive(name).replica_target().worker(), piece);
  }
  for (const char* name : {"a", "b", "c", "d"}) {
    if (!get_directive(name).manifests().empty()) {
      store_ordered_manifest(name);
    }
  }
  EXPECT_EQ(get_progress()["state"], "queued");
  EXPECT_EQ(count_other_preemptions(), 0);
  finish_job(state_, get_other_job(), proto::JobRecord::CANCELLED, "");
  commit_changes();
  EXPECT_EQ(get_directive("c").assignment().restore_manifest().step(), 51);
  EXPECT_EQ(get_progress()["recovery_count"], 0);
}

TEST_F(WorkerRequestTest, StalledJobLeavesADrainingMachineOnceTheOthersCanHoldIt) {
  get_job().config.rebalance = false;
  lose_worker("b");
  drain_machines({"a", "c"});
  advance_seconds(35);
  EXPECT_TRUE(get_job().record.is_generation_running());
  EXPECT_THAT(get_job().drain_error, HasSubstr("cannot hold it"));
  drain_machines({"a"});
  EXPECT_EQ(get_progress()["state"], "queued");
  EXPECT_EQ(state_.workers.at("a").job_id, "");
}

TEST_F(WorkerRequestTest, UndoneDrainWithdrawsTheStop) {
  report_step("a", 50);
  report_step("b", 50);
  drain_machines({"a", "b"});
  ASSERT_TRUE(get_directive("a").pause_at_checkpoint());
  drain_machines({});
  EXPECT_FALSE(get_directive("a").pause_at_checkpoint());
}

TEST_F(WorkerRequestTest, JobThatNoOtherMachinesCouldRunStaysOnADrainingOne) {
  get_job().config.rebalance = false;
  drain_machines({"a", "b", "c"});
  EXPECT_EQ(get_progress()["state"], "running");
  EXPECT_FALSE(get_directive("a").pause_at_checkpoint());
}

TEST_F(WorkerRequestTest, BusyWorkersProbeTheDatasetOfAQueuedJobThatHasFailed) {
  change_record_in_memory(get_job()).set_dataset_location("/missing");
  get_job().failures.failure_count = 1;
  get_job().failures.backoff_deadline = state_.now + std::chrono::seconds(5);
  get_job().failures.reason = "the run failed";
  requeue_job(state_, get_job());
  advance_seconds(1);
  EXPECT_THAT(get_directive("c").probe_order().dataset_locations(), testing::Contains("/missing"));
}

TEST_F(WorkerRequestTest, JobThatKeepsFailingPreemptsAtDoublingIntervals) {
  finish_job(state_, get_other_job(), proto::JobRecord::CANCELLED, "");
  set_priority(get_job(), Priority::kHigh);
  submit_job(4, {.steps = 100}, kOtherId);
  for (int second = 0; second < 3000; ++second) {
    for (const char* name : {"a", "b", "c", "d"}) {
      edit_run(name).set_phase(state_.workers.at(name).job_id == kJobId ? proto::RunReport::FAILED
                                                                        : proto::RunReport::LOADING);
    }
    advance_seconds(1);
  }
  EXPECT_THAT(count_other_preemptions(), testing::AllOf(testing::Ge(5), testing::Le(12)));
}

TEST_F(RunningJobTest, JobThatWaitsForAnUpdateTakesNoOtherWorkerCount) {
  request_resize(state_, get_job(), make_test_layout(5));
  start_workers({"c"});
  for (Step step = 1; step < 40; ++step) {
    for (const char* name : {"a", "b"}) {
      set_step_timing(name, step, 1);
    }
    advance_seconds(1);
  }
  EXPECT_FALSE(get_job().generation.move);
}

TEST_F(LeaderTest, StallOfManyQueuedJobsIsLoggedInSmallCommits) {
  constexpr int kJobCount = 500;
  start_workers({"a", "b", "c"});
  for (int index = 0; index <= kJobCount; ++index) {
    submit_job(index == 0 ? 2 : 3, {}, std::to_string(index));
  }
  const auto count_jobs_with_last_event = [&](std::string_view prefix) {
    return std::ranges::count_if(state_.jobs, [&](const auto& item) {
      const auto& events = item.second.record.events();
      return !events.empty() && events.rbegin()->message().starts_with(prefix);
    });
  };
  mark_worker_lost(state_, state_.workers.at("c"), "the test says so");
  reconcile_cluster(state_);
  EXPECT_LE(state_.pending.changed_job_ids.size(), kJobCount / 4);
  EXPECT_THAT(state_.jobs.at("99").stall_reason, HasSubstr("needs 3 workers"));
  advance_seconds(20);
  EXPECT_EQ(count_jobs_with_last_event("stalled"), kJobCount);
  start_workers({"c"});
  EXPECT_LT(count_jobs_with_last_event("no longer stalled"), kJobCount);
  advance_seconds(20);
  EXPECT_EQ(count_jobs_with_last_event("no longer stalled"), kJobCount);
}

}  // namespace
}  // namespace halograph
