#include "coordinator/policy/scheduling_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace halograph {
namespace {

using enum Priority;
using enum SchedulingPhase;

constexpr double kSliceSeconds = 10;

// The owner is the first letter of `job_id`.
SchedulingEntry make_job(const std::string& job_id, size_t worker_count, SchedulingPhase phase = kQueued,
                         Priority priority = kNormal) {
  return {job_id, job_id.substr(0, 1), worker_count, phase, priority};
}

SchedulingEntry make_short_job(const std::string& job_id, size_t worker_count,
                               SchedulingPhase phase = kQueued) {
  SchedulingEntry entry = make_job(job_id, worker_count, phase);
  entry.is_short = true;
  return entry;
}

SchedulingEntry make_reserved_job(const std::string& job_id, size_t worker_count) {
  SchedulingEntry entry = make_job(job_id, worker_count);
  entry.overtake_count = kMaxOvertakeCount;
  return entry;
}

// Applies decisions until one starts no job.
std::string apply_decisions(SchedulingInput& input, const UsageMap& usage) {
  std::vector<std::string> actions;
  for (size_t index = 0; index < input.entries.size(); ++index) {
    input.entries[index].sequence_number = index;
  }
  while (true) {
    const SchedulingDecision decision = decide_schedule(input, usage);
    for (const auto& [victim, preemptor] : decision.preemptions) {
      actions.push_back(
          fmt::format("{} preempts {}", input.entries[preemptor].job_id, input.entries[victim].job_id));
      input.entries[victim].phase = kStopping;
    }
    for (const WaitingEntry& waiting : decision.waiting) {
      input.entries[waiting.index].overtake_count = waiting.overtake_count;
    }
    if (decision.started_indices.empty()) {
      return fmt::format("{}", fmt::join(actions, ", "));
    }
    for (const size_t index : decision.started_indices) {
      SchedulingEntry& entry = input.entries[index];
      actions.push_back(entry.job_id + " starts");
      entry.phase = kWithinSlice;
      input.idle_worker_count -= entry.worker_count;
    }
  }
}

std::string describe_decisions(SchedulingInput input, const UsageMap& usage) {
  return apply_decisions(input, usage);
}

struct PolicyCase {
  std::string description;
  size_t idle_worker_count;
  std::vector<SchedulingEntry> entries;  // in the order of submission
  std::string expected_actions;
};

void expect_actions(const std::vector<PolicyCase>& cases) {
  // User "a" has none, and "s" has exceeded the allowance for short jobs.
  const UsageMap usage = {
      {{"b"}, 5},        {{"m"}, 100}, {{"z"}, 1000}, {{"s"}, 2000}, {{"s", kNormal, true}, 2000},
      {{"l", kLow}, 1e6}};
  for (const PolicyCase& test_case : cases) {
    EXPECT_EQ(describe_decisions({test_case.entries, test_case.idle_worker_count, kSliceSeconds}, usage),
              test_case.expected_actions)
        << test_case.description;
  }
}

TEST(SchedulingPolicyTest, OrdersTheQueue) {
  expect_actions({
      {"priority precedes usage and age",
       3,
       {make_job("a1", 1, kQueued, kLow), make_job("m1", 1), make_job("z1", 1, kQueued, kHigh)},
       "z1 starts, m1 starts, a1 starts"},
      {"the lowest usage is first",
       2,
       {make_job("z1", 1), make_job("m1", 1), make_job("a1", 1)},
       "a1 starts, m1 starts"},
      {"users of similar usage alternate",
       4,
       {make_job("a1", 1), make_job("a2", 1), make_job("a3", 1), make_job("b1", 1), make_job("b2", 1)},
       "a1 starts, b1 starts, a2 starts, b2 starts"},
      {"usage of another priority does not count", 1, {make_job("b1", 1), make_job("l1", 1)}, "l1 starts"},
      {"four jobs overtake the first one",
       6,
       {make_job("z1", 1, kWithinSlice), make_job("a1", 7), make_job("m1", 1), make_job("m2", 1),
        make_job("m3", 1), make_job("m4", 1), make_job("m5", 1)},
       "m1 starts, m2 starts, m3 starts, m4 starts"},
      {"a waiting job of a higher priority does not prevent that reservation",
       6,
       {make_job("z1", 1, kWithinSlice), make_job("z2", 8, kWithinSlice, kHigh),
        make_job("b1", 8, kQueued, kHigh), make_job("a1", 7), make_job("m1", 1), make_job("m2", 1),
        make_job("m3", 1), make_job("m4", 1), make_job("m5", 1)},
       "m1 starts, m2 starts, m3 starts, m4 starts"},
      {"no worker is reserved for a job that waits for a higher priority",
       1,
       {make_job("z1", 1, kAfterSlice, kHigh), make_reserved_job("a1", 2), make_job("m1", 1)},
       "m1 starts"},
  });
}

TEST(SchedulingPolicyTest, PreemptsLowerPriorities) {
  const SchedulingEntry urgent = make_job("z9", 2, kQueued, kHigh);
  expect_actions({
      {"a time slice is no protection", 0, {make_job("a1", 2, kWithinSlice), urgent}, "z9 preempts a1"},
      {"idle workers come first", 2, {make_job("a1", 2, kAfterSlice), urgent}, "z9 starts"},
      {"the lowest priority stops first",
       0,
       {make_job("a1", 2, kWithinSlice, kLow), make_job("m1", 2, kAfterSlice), urgent},
       "z9 preempts a1"},
      {"then the highest usage",
       1,
       {make_job("m1", 1, kWithinSlice), make_job("a1", 1, kWithinSlice), urgent},
       "z9 preempts m1"},
      {"no needless victim",
       0,
       {make_job("m1", 1, kWithinSlice), make_job("a1", 2, kWithinSlice), urgent},
       "z9 preempts a1"},
      {"no preemption that would not suffice",
       0,
       {make_job("a1", 1, kAfterSlice), make_job("m1", 1, kUnpreemptible), urgent},
       ""},
      {"a stopping job's workers count",
       0,
       {make_job("a1", 2, kStopping), make_job("m1", 2, kAfterSlice), urgent},
       ""},
      {"a victim does not take its workers back",
       1,
       {make_job("a1", 1), make_job("m1", 1, kStopping), urgent},
       ""},
      {"two jobs preempt at once",
       0,
       {make_job("a1", 2, kWithinSlice), make_job("m1", 2, kWithinSlice), urgent,
        make_job("z10", 2, kQueued, kHigh)},
       "z10 preempts a1, z9 preempts m1"},
      {"never a higher priority", 0, {make_job("z1", 1, kAfterSlice), make_job("a1", 1, kQueued, kLow)}, ""},
      {"a growing job does not preempt itself",
       0,
       {make_job("a1", 2, kAfterSlice), make_reserved_job("a1", 1)},
       ""},
  });
}

TEST(SchedulingPolicyTest, SharesWorkersWithinAPriority) {
  expect_actions({
      {"a time slice protects", 0, {make_job("z1", 1, kWithinSlice), make_job("a1", 1)}, ""},
      {"also from a reservation", 0, {make_job("z1", 1, kWithinSlice), make_reserved_job("a1", 1)}, ""},
      {"lower usage preempts after it",
       0,
       {make_job("z1", 1, kAfterSlice), make_job("a1", 1)},
       "a1 preempts z1"},
      {"higher usage does not", 0, {make_job("a1", 1, kAfterSlice), make_job("z1", 1)}, ""},
      {"unless it has a reservation",
       0,
       {make_job("a1", 1, kAfterSlice), make_reserved_job("z1", 1)},
       "z1 preempts a1"},
      {"one user's jobs run in order", 0, {make_job("z1", 1, kAfterSlice), make_job("z2", 1)}, ""},
      {"a light user's small job protects no other",
       0,
       {make_job("a1", 1, kAfterSlice), make_job("z1", 7, kAfterSlice), make_job("m1", 8)},
       "m1 preempts a1, m1 preempts z1"},
  });
}

TEST(SchedulingPolicyTest, ExpeditesShortJobs) {
  expect_actions({
      {"whatever the slice and the usage",
       0,
       {make_job("a1", 1, kWithinSlice), make_short_job("z1", 1)},
       "z1 preempts a1"},
      {"ahead of a reservation", 1, {make_reserved_job("a1", 1), make_short_job("z1", 1)}, "z1 starts"},
      {"not over a higher priority", 0, {make_job("z1", 1, kAfterSlice, kHigh), make_short_job("a1", 1)}, ""},
      {"not over another short job", 0, {make_short_job("z1", 1, kWithinSlice), make_short_job("a1", 1)}, ""},
      {"not beyond the allowance", 0, {make_job("a1", 1, kWithinSlice), make_short_job("s1", 1)}, ""},
  });
}

TEST(SchedulingPolicyTest, PreemptsTheJobThatHasTheMemory) {
  SchedulingInput input{
      {make_job("a1", 1, kWithinSlice), make_job("z1", 1, kWithinSlice), make_job("m1", 1, kQueued, kHigh)},
      1,
      kSliceSeconds};
  input.has_memory = [](size_t, std::span<const size_t> released) {
    return std::ranges::count(released, 0) > 0;
  };
  EXPECT_EQ(describe_decisions(input, {{{"z"}, 1000}}), "m1 preempts a1");
  input.has_memory = [](size_t, std::span<const size_t>) { return false; };
  EXPECT_EQ(describe_decisions(input, {}), "");
}

TEST(SchedulingPolicyTest, LargeJobStartsDespiteAnEndlessSupplyOfSmallOnes) {
  // Four workers run one-worker jobs, of which one ends in each round.
  SchedulingInput input{std::vector(4, make_job("small", 1, kWithinSlice)), 0, kSliceSeconds};
  input.entries.insert(input.entries.begin(), make_job("large", 4));
  uint32_t small_start_count = 0;
  for (int round = 0; round < 100 && input.entries.front().phase == kQueued; ++round) {
    input.entries.erase(std::ranges::find(input.entries, kWithinSlice, &SchedulingEntry::phase));
    ++input.idle_worker_count;
    input.entries.push_back(make_job("small", 1));
    small_start_count += apply_decisions(input, {}) == "small starts" ? 1 : 0;
  }
  EXPECT_EQ(input.entries.front().phase, kWithinSlice);
  EXPECT_EQ(small_start_count, kMaxOvertakeCount);
}

TEST(SchedulingPolicyTest, SortsALongQueueOnceForAllStarts) {
  const SchedulingInput input{std::vector(20'000, make_job("a1", 1)), 1000, kSliceSeconds};
  EXPECT_EQ(decide_schedule(input, {}).started_indices.size(), 1000);
}

TEST(SchedulingPolicyTest, TriesFewPlacementsForALongQueueWithoutMemory) {
  SchedulingInput input{std::vector(20'000, make_job("a1", 1)), 10, kSliceSeconds};
  size_t placement_count = 0;
  input.has_memory = [&](size_t, std::span<const size_t>) {
    ++placement_count;
    return false;
  };
  EXPECT_EQ(decide_schedule(input, {}).waiting.size(), 20'000);
  EXPECT_LE(placement_count, 200);
}

TEST(SchedulingPolicyTest, TimeSliceIsFiftySwitchesWithinItsLimits) {
  EXPECT_DOUBLE_EQ(compute_time_slice_seconds(1, 1800), 1800);
  EXPECT_DOUBLE_EQ(compute_time_slice_seconds(120, 1800), 6000);
  EXPECT_DOUBLE_EQ(compute_time_slice_seconds(3600, 1800), 12 * 3600);
}

TEST(WorkerUsageTest, HalvesInItsHalfLife) {
  UsageMap usage = {{{"a"}, 100}};
  accumulate_usage(usage, {}, 1, kUsageHalfLifeInTimeSlices * kSliceSeconds, kSliceSeconds);
  EXPECT_DOUBLE_EQ(get_usage(usage, {"a"}), 50);
}

TEST(WorkerUsageTest, IdleWorkersAreChargedOnlyWhileAJobWaits) {
  std::vector entries = {make_job("a1", 1, kWithinSlice), make_job("b1", 2, kWithinSlice, kHigh)};
  UsageMap usage;
  accumulate_usage(usage, entries, 7, 1, kSliceSeconds);
  EXPECT_EQ(usage, (UsageMap{{{"a"}, 1}, {{"b", kHigh}, 2}}));
  entries.push_back(make_job("m1", 8));
  usage.clear();
  accumulate_usage(usage, entries, 7, 1, kSliceSeconds);
  EXPECT_EQ(usage, (UsageMap{{{"a"}, 8}, {{"b", kHigh}, 2}}));
}

}  // namespace
}  // namespace halograph
