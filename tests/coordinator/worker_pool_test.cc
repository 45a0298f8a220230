// How the memory of hosts and cgroups limits the workers that a job gets.
#include "coordinator/leader/worker_pool.h"

#include <gmock/gmock.h>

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
  EXPECT_EQ(capacity.count_fitting_workers(kGibibyte), 3U);
  EXPECT_EQ(capacity.count_fitting_workers(2 * kGibibyte), 2U);
  EXPECT_EQ(capacity.count_fitting_workers(4 * kGibibyte), 0U);
}

TEST_F(WorkerPoolTest, CgroupsTogetherHaveAtMostTheMemoryOfTheirHost) {
  start_limited_worker("a", 1, 7 * kGibibyte);
  start_limited_worker("b", 2, 7 * kGibibyte);
  const ClusterCapacity capacity(state_);
  EXPECT_EQ(capacity.count_fitting_workers(3 * kGibibyte), 2U);
  EXPECT_LT(capacity.count_fitting_workers(5 * kGibibyte), 2U);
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
    heartbeats_.at("a1").set_is_job_loaded(true);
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

  heartbeat.set_is_job_loaded(false);
  state_.pending = {};
  apply_heartbeat(state_, heartbeat);
  EXPECT_TRUE(has_memory_beside_former_member());
  EXPECT_TRUE(state_.pending.is_schedule_outdated);
}

TEST_F(WorkerPoolTest, CgroupsTogetherHaveAtMostTheLimitOfTheirParent) {
  for (const auto& [name, cgroup_id] : {std::pair{"a", 1}, {"b", 2}}) {
    start_limited_worker(name, cgroup_id, 3 * kGibibyte);
    proto::WorkerInfo::CgroupLimit& parent = *state_.workers.at(name).info.add_outer_cgroup_limits();
    parent.set_cgroup_id(3);
    parent.set_memory_limit_bytes(4 * kGibibyte);
  }
  EXPECT_EQ(ClusterCapacity(state_).count_fitting_workers(2 * kGibibyte), 2U);
  EXPECT_EQ(ClusterCapacity(state_).count_fitting_workers(3 * kGibibyte), 1U);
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
