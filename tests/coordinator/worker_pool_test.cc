// How the memory of hosts and cgroups limits the workers that a job gets.
#include "coordinator/leader/worker_pool.h"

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

TEST_F(RunningJobTest, WorkerThatReturnsWithTooLittleMemoryIsReplacedIfASpareFits) {
  get_job().record.mutable_layout()->set_worker_memory_bytes(2 * kGibibyte);
  heartbeats_.at("b").mutable_worker()->set_memory_limit_bytes(kGibibyte);
  start_workers({"b", "c"});
  EXPECT_EQ(get_progress()["generation"], 2);
  EXPECT_EQ(get_member_name(get_job(), 1), "b");
  start_workers({"b"});
  EXPECT_EQ(get_member_name(get_job(), 1), "c");
}

}  // namespace
}  // namespace halograph
