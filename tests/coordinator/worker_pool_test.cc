// How the memory of hosts and cgroups limits the workers that a job gets.
#include "coordinator/leader/worker_pool.h"

#include <gmock/gmock.h>

#include "common/scheduling_settings.h"
#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

class WorkerPoolTest : public LeaderTest {
 protected:
  // All such workers are on one host of 8 GiB.
  void start_limited_worker(const std::string& name, uint64_t cgroup_id, uint64_t limit_bytes) {
    start_workers({name});
    proto::WorkerInfo& info = state_.workers.at(name).info;
    info.set_host_id("host");
    info.set_memory_cgroup_id(cgroup_id);
    info.set_memory_limit_bytes(limit_bytes);
  }

  // Workers whose names have the same first letter share a host of 8 GiB.
  void start_workers_on_shared_hosts(std::initializer_list<std::string> names) {
    start_workers(names);
    for (const std::string& name : names) {
      heartbeats_.at(name).mutable_worker()->set_host_id(name.substr(0, 1));
      state_.workers.at(name).info.set_host_id(name.substr(0, 1));
    }
  }

  // The job is queued until the next commit.
  Job& add_job(const std::string& job_id, uint32_t partition_count, uint64_t worker_memory_bytes) {
    Job& job = state_.jobs[job_id];
    change_record_in_memory(job).set_job_id(job_id);
    change_record_in_memory(job).set_requested_worker_count(partition_count);
    *change_record_in_memory(job).mutable_layout() = make_test_layout(partition_count, worker_memory_bytes);
    set_job_config(state_, job, {.steps = 100'000});
    enqueue_job(state_, job, state_.now);
    return job;
  }

  // A job on "a1" and "b1".
  void start_job(uint64_t worker_memory_bytes) {
    start_workers_on_shared_hosts({"a1", "b1"});
    add_job(kJobId, 2, worker_memory_bytes);
    commit_changes();
    report_step("a1", 0);
    report_step("b1", 0);
  }
};

TEST_F(WorkerPoolTest, WorkersOfOneCgroupShareItsLimit) {
  start_limited_worker("a", 1, 2 * kGibibyte);
  start_limited_worker("b", 1, 2 * kGibibyte);
  start_limited_worker("c", 2, 3 * kGibibyte);
  const ClusterCapacity capacity(state_);
  EXPECT_EQ(capacity.count_fitting_workers({kGibibyte}), 3U);
  EXPECT_EQ(capacity.count_fitting_workers({2 * kGibibyte}), 2U);
  EXPECT_EQ(capacity.count_fitting_workers({4 * kGibibyte}), 0U);
}

TEST_F(WorkerPoolTest, CgroupsTogetherHaveAtMostTheMemoryOfTheirHost) {
  start_limited_worker("a", 1, 7 * kGibibyte);
  start_limited_worker("b", 2, 7 * kGibibyte);
  const ClusterCapacity capacity(state_);
  EXPECT_EQ(capacity.count_fitting_workers({3 * kGibibyte}), 2U);
  EXPECT_LT(capacity.count_fitting_workers({5 * kGibibyte}), 2U);
}

TEST_F(WorkerPoolTest, OtherJobsLeaveTheMemoryOfAPendingMove) {
  start_job(3 * kGibibyte);
  start_workers_on_shared_hosts({"a2"});
  begin_move(state_, get_job(), make_shrinking_move(get_job(), {"a1", ""}));
  apply_move_layout(state_, get_job(), make_test_layout(1, 6 * kGibibyte), "");
  const Job& other = add_job("other", 1, 3 * kGibibyte);
  EXPECT_THAT(select_idle_workers(state_, other, 1, {}), IsEmpty());
  cancel_move(state_, get_job());
  EXPECT_THAT(select_idle_workers(state_, other, 1, {}), ElementsAre("a2"));
}

TEST_F(WorkerPoolTest, OnlyItsOwnJobGetsTheMemoryOfACrashedMember) {
  start_job(5 * kGibibyte);
  lose_worker("a1");
  lose_worker("b1");
  start_workers_on_shared_hosts({"c1"});
  state_.workers.at("c1").info.set_host_id("a");
  EXPECT_THAT(select_idle_workers(state_, add_job("other", 1, 5 * kGibibyte), 1, {}), IsEmpty());
  EXPECT_THAT(select_idle_workers(state_, get_job(), 1, {}), ElementsAre("c1"));
}

class EndedRunMemoryTest : public WorkerPoolTest {
 protected:
  // The job has ended, but "a1" has not yet freed its memory.
  EndedRunMemoryTest() {
    start_job(5 * kGibibyte);
    start_workers_on_shared_hosts({"a2"});
    heartbeats_.at("a1").set_loaded_job_id(kJobId);
    send_heartbeat("a1");
    end_generation(state_, get_job());
  }

  bool has_memory_beside_former_member() {
    const proto::Layout layout = make_test_layout(1, 5 * kGibibyte);
    return has_memory_for_layout(state_, Job(), {"a2"}, layout);
  }
};

TEST_F(EndedRunMemoryTest, SilentWorkerKeepsItsMemoryAlsoAfterItsLoss) {
  EXPECT_TRUE(has_memory_beside_former_member());
  state_.now += get_timeouts(state_).failure / 2;
  EXPECT_FALSE(has_memory_beside_former_member());
  mark_worker_lost(state_, state_.workers.at("a1"), "it was silent");
  EXPECT_FALSE(has_memory_beside_former_member());
}

TEST_F(EndedRunMemoryTest, HungWorkerKeepsItsMemoryUntilItReportsTheRelease) {
  proto::Heartbeat& heartbeat = heartbeats_.at("a1");
  heartbeat.set_hang_reason("its training thread is blocked");
  apply_heartbeat(state_, heartbeat);
  EXPECT_FALSE(has_memory_beside_former_member());

  heartbeat.clear_loaded_job_id();
  state_.pending = {};
  apply_heartbeat(state_, heartbeat);
  EXPECT_TRUE(has_memory_beside_former_member());
  EXPECT_TRUE(state_.pending.is_schedule_outdated);
}

// The job on "a1" and "b1" has 5 of the 8 GiB of both hosts.
class MemoryReleaseTest : public WorkerPoolTest {
 protected:
  MemoryReleaseTest() {
    start_job(5 * kGibibyte);
    start_workers_on_shared_hosts({"a2", "b2"});
    report_loaded_job({"a1", "b1"}, kJobId);
  }

  void report_loaded_job(std::initializer_list<std::string> names, const std::string& job_id) {
    for (const std::string& name : names) {
      heartbeats_.at(name).set_loaded_job_id(job_id);
      send_heartbeat(name);
    }
  }

  void cancel_job() {
    finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
    commit_changes();
  }

  bool is_running(const std::string& job_id) const {
    return state_.jobs.at(job_id).record.is_generation_running();
  }
};

TEST_F(MemoryReleaseTest, NextJobStartsOnlyAfterTheReleaseOfTheMemoryThatItNeeds) {
  const Job& other = add_job("other", 4, 4 * kGibibyte);
  cancel_job();
  advance_seconds(2);
  EXPECT_THAT(other.queue_reason, testing::HasSubstr("waiting for worker a1 to release"));
  report_loaded_job({"a1"}, "");
  advance_seconds(1);
  EXPECT_FALSE(is_running("other"));
  report_loaded_job({"b1"}, "");
  advance_seconds(1);
  EXPECT_TRUE(is_running("other"));
}

TEST_F(MemoryReleaseTest, JobThatFitsBesideItDoesNotWait) {
  add_job("other", 4, 3 * kGibibyte);
  cancel_job();
  EXPECT_TRUE(is_running("other"));
}

TEST_F(MemoryReleaseTest, WorkerKeepsTheLargerMemoryUntilItLoadsItsNextJob) {
  cancel_job();
  add_job("small", 2, kGibibyte);
  commit_changes();
  ASSERT_EQ(state_.workers.at("a1").job_id, "small");
  add_job("other", 2, 4 * kGibibyte);
  advance_seconds(2);
  EXPECT_FALSE(is_running("other"));
  report_loaded_job({"a1", "b1"}, "small");
  advance_seconds(1);
  EXPECT_TRUE(is_running("other"));
}

TEST_F(MemoryReleaseTest, OverdueReleaseHoldsUpNoJobThatFitsElsewhere) {
  add_job("other", 4, 4 * kGibibyte);
  add_job("small", 1, kGibibyte);
  change_record_in_memory(state_.jobs.at("small"))
      .mutable_scheduling()
      ->set_priority(static_cast<int>(Priority::kLow));
  finish_job(state_, get_job(), proto::JobRecord::CANCELLED, "");
  advance_seconds(31);
  EXPECT_FALSE(is_running("other"));
  EXPECT_TRUE(is_running("small"));
}

TEST_F(MemoryReleaseTest, NewLeaderChargesAWorkerThatWasPausedJustBeforeTheJobEnded) {
  cancel_job();
  start_term();
  for (const char* name : {"a2", "b1", "b2"}) {
    report_loaded_job({name}, "");
  }
  const proto::Layout layout = make_test_layout(1, 5 * kGibibyte);
  EXPECT_FALSE(has_memory_for_layout(state_, Job(), {"a2"}, layout));
  EXPECT_TRUE(has_memory_for_layout(state_, Job(), {"b2"}, layout));
}

TEST_F(MemoryReleaseTest, RecoveryWaitsForTheReleaseAndKeepsItsSpareFromTheQueue) {
  start_workers_on_shared_hosts({"c1", "d1"});
  const Job& other = add_job("other", 2, 6 * kGibibyte);
  commit_changes();
  lose_worker("d1");
  for (const char* name : {"a1", "b1"}) {  // So another worker of their hosts becomes the spare.
    state_.workers.at(name).faults = {.fault_count = 1, .last_fault_time = state_.now};
  }
  cancel_job();
  add_job("later", 1, 2 * kGibibyte);
  advance_seconds(2);
  EXPECT_EQ(other.record.generation(), 1);
  EXPECT_FALSE(is_running("later"));
  report_loaded_job({"a1"}, "");
  advance_seconds(1);
  EXPECT_EQ(state_.workers.at("a2").job_id, "other");
}

// The job's partitions need 4, 2 and 1 GiB.
class UnevenPartitionsTest : public WorkerPoolTest {
 protected:
  void start_uneven_job() {
    proto::Layout& layout = *change_record_in_memory(add_job(kJobId, 3, 4 * kGibibyte)).mutable_layout();
    for (const uint64_t gibibyte_count : {4, 2, 1}) {
      layout.add_sorted_memory_bytes(gibibyte_count * kGibibyte);
    }
    commit_changes();
  }

  bool has_free_bytes(const std::string& worker, uint64_t byte_count) {
    return has_memory_for_layout(state_, Job(), {worker}, make_test_layout(1, byte_count));
  }
};

TEST_F(UnevenPartitionsTest, OneHostReservesTheirSumAlsoAfterASpareReplacesAMember) {
  start_workers_on_shared_hosts({"a1", "a2", "a3", "a4", "a5"});
  start_uneven_job();
  lose_worker("a1");
  EXPECT_EQ(state_.workers.at("a4").job_id, kJobId);
  EXPECT_TRUE(has_free_bytes("a5", kGibibyte));
  EXPECT_FALSE(has_free_bytes("a5", kGibibyte + 1));
}

TEST_F(UnevenPartitionsTest, EachHostReservesTheLargestThatItsWorkersCouldGet) {
  start_workers_on_shared_hosts({"a1", "a2", "b1"});
  start_uneven_job();
  for (const auto& [worker, gibibyte_count] : {std::pair("a1", 2U), std::pair("b1", 4U)}) {
    EXPECT_TRUE(has_free_bytes(worker, gibibyte_count * kGibibyte));
    EXPECT_FALSE(has_free_bytes(worker, gibibyte_count * kGibibyte + 1));
  }
}

TEST_F(WorkerPoolTest, CgroupsTogetherHaveAtMostTheLimitOfTheirParent) {
  for (const auto& [name, cgroup_id] : {std::pair{"a", 1}, {"b", 2}}) {
    start_limited_worker(name, cgroup_id, 3 * kGibibyte);
    proto::WorkerInfo::CgroupLimit& parent = *state_.workers.at(name).info.add_outer_cgroup_limits();
    parent.set_cgroup_id(3);
    parent.set_memory_limit_bytes(4 * kGibibyte);
  }
  EXPECT_EQ(ClusterCapacity(state_).count_fitting_workers({2 * kGibibyte}), 2U);
  EXPECT_EQ(ClusterCapacity(state_).count_fitting_workers({3 * kGibibyte}), 1U);
  EXPECT_THAT(select_idle_workers(state_, add_job(kJobId, 2, 3 * kGibibyte), 2, {}), ElementsAre("a"));
}

TEST_F(RunningJobTest, JobRecomputesActivationsOnlyWhileAMemberLacksTheirMemory) {
  change_record_in_memory(get_job()).mutable_layout()->set_worker_memory_bytes(kGibibyte);
  change_record_in_memory(get_job()).mutable_layout()->set_activation_memory_bytes(2 * kGibibyte);
  for (const auto& [name, limit_bytes] :
       {std::pair{"a", 3 * kGibibyte}, {"b", 3 * kGibibyte - 1}, {"b", 3 * kGibibyte}}) {
    heartbeats_.at(name).mutable_worker()->set_memory_limit_bytes(limit_bytes);
    start_workers({name});
    const bool lacks_memory = limit_bytes < 3 * kGibibyte;
    EXPECT_EQ(get_job().record.layout().recomputes_activations(), lacks_memory);
    EXPECT_EQ(get_reserved_memory_bytes(get_job().record.layout()), lacks_memory ? kGibibyte : limit_bytes);
    advance_seconds(1);
  }
}

TEST_F(RunningJobTest, ShrunkenJobRecomputesActivationsInsteadOfStalling) {
  start_workers({"c"});
  submit_job(1, {}, "other");
  EXPECT_FALSE(get_directive("a").assignment().recomputes_activations());
  lose_worker("b");
  advance_seconds(30);
  ASSERT_TRUE(get_job().generation.move);
  proto::Layout layout = make_test_layout(1, kHostMemoryBytes);
  layout.set_activation_memory_bytes(1);
  apply_move_layout(state_, get_job(), layout, "");
  advance_seconds(1);
  EXPECT_EQ(get_directive("a").assignment().members_size(), 1);
  EXPECT_TRUE(get_directive("a").assignment().recomputes_activations());
}

TEST_F(RunningJobTest, WorkerThatReturnsWithTooLittleMemoryIsReplacedIfASpareFits) {
  change_record_in_memory(get_job()).mutable_layout()->set_worker_memory_bytes(2 * kGibibyte);
  heartbeats_.at("b").mutable_worker()->set_memory_limit_bytes(kGibibyte);
  start_workers({"b", "c"});
  EXPECT_EQ(get_progress()["generation"], 2);
  EXPECT_EQ(get_member_name(get_job(), 1), "b");
  start_workers({"b"});
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

}  // namespace
}  // namespace halograph
