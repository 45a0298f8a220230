// How the memory of hosts and cgroups limits the workers that a job gets.
#include "coordinator/leader/worker_pool.h"

#include "coordinator/leader/job_moves.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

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
