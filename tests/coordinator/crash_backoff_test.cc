// Which crashes without progress are charged to a job.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "tests/coordinator/leader_fixture.h"

namespace halograph {
namespace {

// Every worker has its own machine, and two are spares.
class CrashBackoffTest : public LeaderTest {
 protected:
  void start_job(uint32_t partition_count) {
    store_.clear();
    heartbeats_.clear();
    start_term();
    for (uint32_t index = 0; index < partition_count + 2; ++index) {
      start_workers({fmt::format("node{}", index)});
    }
    submit_job(partition_count, {.steps = 1000, .rebalance = false});
  }

  bool is_running() { return get_job().record.is_generation_running() && !get_job().generation.outage; }

  // The worker restarts after its loss was noticed.
  void crash_member(PartitionId partition) {
    const std::string name = get_member_name(get_job(), partition);
    lose_worker(name);
    start_workers({name});
  }

  void fail_over() {
    start_term();
    for (const auto& [name, heartbeat] : heartbeats_) {
      send_heartbeat(name);
    }
  }

  // Calls `crash_members` in every generation, and returns how often.
  int count_crashes(int second_count, const std::function<void()>& crash_members) {
    int crash_count = 0;
    for (int second = 0; second < second_count; ++second) {
      if (is_running()) {
        crash_members();
        ++crash_count;
      }
      advance_seconds(1);
    }
    return crash_count;
  }
};

// Each partition and machine has at most three, and some leaders change.
TEST_F(CrashBackoffTest, FaultsThatAreSpreadOverPartitionsAndMachinesDelayNoGeneration) {
  for (int seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    const uint32_t partition_count = 4 + seed % 9;
    start_job(partition_count);
    std::vector<PartitionId> partitions(3 * partition_count);
    std::iota(partitions.begin(), partitions.end(), 0);
    std::ranges::shuffle(partitions, random);
    std::map<std::string, int> machine_counts;
    for (const PartitionId index : partitions) {
      // A third fault would exclude the worker.
      if (++machine_counts[get_member_name(get_job(), index % partition_count)] < 3) {
        crash_member(index % partition_count);
        ASSERT_TRUE(is_running()) << get_job().stall_reason;
      }
      if (random() % 8 == 0) {
        fail_over();
      }
    }
    EXPECT_GT(get_job().failures.failure_count, partition_count);
  }
}

TEST_F(CrashBackoffTest, MachineWhoseWorkersAreMissedOneByOneIsOneFault) {
  for (int index = 0; index < 6; ++index) {
    const std::string name = fmt::format("a{}", index);
    proto::WorkerInfo& info = *heartbeats_[name].mutable_worker();
    info.set_name(name);
    info.set_machine("a");
    info.set_memory_bytes(kHostMemoryBytes);
    send_heartbeat(name);
  }
  start_workers({"b", "c"});
  submit_job(8);
  start_workers({"d", "e", "f", "g", "h", "i"});
  for (int index = 0; index < 6; ++index) {
    lose_worker(fmt::format("a{}", index));
    ASSERT_TRUE(is_running()) << get_job().stall_reason;
  }
  EXPECT_EQ(get_job().record.generation(), 7);
}

// Backoffs of 5 s to 320 s follow crashes 4 to 10.
TEST_F(CrashBackoffTest, PartitionThatKillsEveryWorkerBacksOffFromItsFourthCrash) {
  for (PartitionId partition = 0; partition < 4; ++partition) {
    start_job(4);
    EXPECT_EQ(count_crashes(600, [&] { crash_member(partition); }), 10);
  }
}

// No partition reaches more crashes than a single one would.
TEST_F(CrashBackoffTest, JobThatKillsARandomMemberBacksOff) {
  for (int seed = 0; seed < 4; ++seed) {
    std::mt19937 random(seed);
    start_job(8);
    EXPECT_LE(count_crashes(600, [&] { crash_member(random() % 8); }), 8 * 10) << "seed=" << seed;
    EXPECT_GE(get_job().failures.backoff_deadline, state_.now);
  }
}

TEST_F(CrashBackoffTest, JobThatKillsAllMembersBacksOffWhicheverIsMissedFirst) {
  start_job(8);
  for (const auto& [name, worker] : state_.workers) {
    if (worker.job_id.empty()) {
      lose_worker(name);
    }
  }
  PartitionId first_partition = 0;
  const int crash_count = count_crashes(600, [&] {
    std::vector<std::string> names(8);
    for (PartitionId offset = 0; offset < 8; ++offset) {
      names[offset] = get_member_name(get_job(), (first_partition + offset) % 8);
    }
    ++first_partition;
    for (const std::string& name : names) {
      lose_worker(name);
    }
    for (const std::string& name : names) {
      start_workers({name});
    }
  });
  EXPECT_LE(crash_count, 11);
}

}  // namespace
}  // namespace halograph
