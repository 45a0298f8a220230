// The threads and the block limits of the members of a job with blocks.
#include <gmock/gmock.h>

#include "coordinator/leader/memory_accounting.h"
#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MemberCapacityTest : public LeaderTest {
 protected:
  static constexpr uint64_t kBlockBytes = uint64_t{1} << 28;
  static constexpr uint32_t kBlocksPerWorker = 4;

  MemberCapacityTest() { start_workers({"a", "b", "c"}); }

  void set_machine_size(const std::string& name, uint32_t core_count, uint64_t memory_bytes) {
    proto::WorkerInfo& info = *heartbeats_.at(name).mutable_worker();
    info.set_incarnation(info.incarnation() + 1);
    info.set_core_count(core_count);
    info.set_memory_bytes(memory_bytes);
    send_heartbeat(name);
  }

  void submit_job_with_blocks(JobConfig config = {}) {
    config.steps = 100'000;
    config.blocks = 3 * kBlocksPerWorker;
    proto::Layout layout = make_test_layout(3, kBlocksPerWorker * kBlockBytes);
    layout.set_thread_count(64);
    layout.set_block_memory_bytes(kBlockBytes);
    proto::PartitionMap& map = *layout.mutable_partition_map();
    map.clear_shard_partitions();
    for (BlockId block = 0; block < config.blocks; ++block) {
      map.add_shard_blocks(block);
      map.add_shard_partitions(block / kBlocksPerWorker);
      map.add_block_partitions(block / kBlocksPerWorker);
    }
    Job& job = state_.jobs[kJobId];
    change_record_in_memory(job).set_job_id(kJobId);
    change_record_in_memory(job).set_selection_metric("validation_accuracy");
    change_record_in_memory(job).set_requested_worker_count(3);
    *change_record_in_memory(job).mutable_layout() = layout;
    set_job_config(state_, job, config);
    enqueue_job(state_, job, state_.now);
    commit_changes();
  }

  // Both are in the order of the workers' names.
  std::vector<uint32_t> list_thread_counts() {
    std::vector<uint32_t> counts;
    for (const std::string name : {"a", "b", "c"}) {
      counts.push_back(get_directive(name).assignment().thread_count());
    }
    return counts;
  }
  std::vector<uint32_t> list_block_limits() {
    std::vector<uint32_t> counts;
    for (const std::string name : {"a", "b", "c"}) {
      if (const proto::Assignment assignment = get_directive(name).assignment();
          !assignment.max_block_counts().empty()) {
        counts.push_back(assignment.max_block_counts(static_cast<int>(assignment.partition())));
      }
    }
    return counts;
  }
};

TEST_F(MemberCapacityTest, EachMemberUsesItsOwnCores) {
  set_machine_size("a", 2, kHostMemoryBytes);
  set_machine_size("b", 4, kHostMemoryBytes);
  submit_job_with_blocks();
  EXPECT_THAT(list_thread_counts(), ElementsAre(2, 4, 1));
  EXPECT_EQ(get_job().config.threads, 4);
}

TEST_F(MemberCapacityTest, ExplicitThreadsApplyToEveryMember) {
  set_machine_size("b", 4, kHostMemoryBytes);
  submit_job_with_blocks({.threads = 2});
  EXPECT_THAT(list_thread_counts(), ElementsAre(0, 0, 0));
  EXPECT_EQ(get_job().config.threads, 2);
}

TEST_F(MemberCapacityTest, FurtherBlocksOfASoleWorkerLeaveAQuarterOfFreeMemoryAndAreReserved) {
  set_machine_size("a", 1, (kBlocksPerWorker + 1) * kBlockBytes);
  set_machine_size("b", 1, (kBlocksPerWorker + 3) * kBlockBytes);
  submit_job_with_blocks();
  EXPECT_THAT(list_block_limits(), ElementsAre(4, 6, 7));
  EXPECT_EQ(compute_free_memory(state_, Job()).at("b"), kBlockBytes);
  EXPECT_EQ(compute_free_memory(state_, Job()).at("c"), kHostMemoryBytes - 7 * kBlockBytes);
}

TEST_F(MemberCapacityTest, NoBlockMovesWithRebalanceOff) {
  submit_job_with_blocks({.rebalance = false});
  ASSERT_TRUE(get_directive("a").has_assignment());
  EXPECT_THAT(list_block_limits(), IsEmpty());
}

}  // namespace
}  // namespace halograph
