// Replays the steps of 64 noisy virtual machines, recorded or modeled, through the straggler detector.
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "coordinator/policy/straggler_detector.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::Le;
using testing::Optional;

constexpr size_t kMachineCount = 64;
constexpr Step kOnsetStep = 50;

struct TracedStep {
  Step step = 0;
  Instant time;
  std::vector<PartitionTiming> timings{kMachineCount};
};
using Trace = std::vector<TracedStep>;

// The main job of docs/benchmarks.md, without its evaluation steps. A line has the step, its end time and its
// duration, then every worker's busy time, CPU time and round trip, all in milliseconds.
Trace read_trace(const std::string& name) {
  std::ifstream file(HALOGRAPH_SOURCE_DIRECTORY "/tests/coordinator/traces/" + name);
  const auto read_seconds = [&] {
    double milliseconds = 0;
    file >> milliseconds;
    return milliseconds / 1000;
  };
  Trace trace;
  for (TracedStep traced; file >> traced.step; trace.push_back(traced)) {
    traced.time = Instant() + convert_to_duration(read_seconds());
    const double step_seconds = read_seconds();
    for (const auto member : {&PartitionTiming::busy_seconds, &PartitionTiming::cpu_seconds,
                              &PartitionTiming::round_trip_seconds}) {
      for (PartitionTiming& timing : traced.timings) {
        timing.*member = read_seconds();
        timing.wait_seconds = std::max(0.0, step_seconds - timing.busy_seconds);
      }
    }
  }
  EXPECT_GT(trace.size(), 250);
  return trace;
}

// Busy times spread from about 0.65 to 1.8 times the median, partly for good and partly drifting over
// seconds.
Trace generate_trace(uint32_t seed) {
  constexpr double kDeviation = 0.14;
  constexpr double kDriftCorrelation = 0.93;
  std::mt19937 random(seed);
  std::normal_distribution<double> normal(0, kDeviation);
  std::vector<double> offsets(kMachineCount);
  std::vector<double> drifts(kMachineCount);
  std::ranges::generate(offsets, [&] { return normal(random); });
  std::ranges::generate(drifts, [&] { return normal(random); });
  Trace trace;
  for (Step step = 1; step <= 400; ++step) {
    TracedStep& traced = trace.emplace_back(step, Instant() + step * std::chrono::milliseconds(300));
    for (size_t index = 0; index < kMachineCount; ++index) {
      drifts[index] = kDriftCorrelation * drifts[index] +
                      std::sqrt(1 - kDriftCorrelation * kDriftCorrelation) * normal(random);
      traced.timings[index].busy_seconds = 0.2 * std::exp(offsets[index] + drifts[index]);
      traced.timings[index].cpu_seconds = traced.timings[index].busy_seconds;
    }
  }
  return trace;
}

// From kOnsetStep on, `partition` is busy 3 times as long and its CPU time is `cpu_factor` times as long.
Trace slow_down_partition(Trace trace, PartitionId partition, double cpu_factor) {
  for (TracedStep& traced : trace) {
    if (traced.step >= kOnsetStep) {
      traced.timings[partition].busy_seconds *= 3;
      traced.timings[partition].cpu_seconds *= cpu_factor;
    }
  }
  return trace;
}

// Both step counts start at kOnsetStep.
struct Replay {
  std::optional<Step> naming_step_count;  // until `partition` is named
  std::optional<Step> move_step_count;    // until any speed changes
  std::vector<PartitionId> moved_partitions;
};

Replay replay_trace(const Trace& trace, PartitionId partition = 0) {
  StragglerDetector detector;
  Replay replay;
  for (const TracedStep& traced : trace) {
    detector.add_step(traced.step, traced.time, traced.timings);
    if (!replay.naming_step_count && traced.step >= kOnsetStep &&
        detector.get_cause(partition) == StragglerCause::kCompute) {
      replay.naming_step_count = traced.step - kOnsetStep;
    }
    const std::vector<double> speeds = detector.estimate_speeds().speeds;
    for (PartitionId index = 0; index < speeds.size(); ++index) {
      if (speeds[index] != 1) {
        replay.moved_partitions.push_back(index);
      }
    }
    if (!replay.moved_partitions.empty()) {
      replay.move_step_count = traced.step - kOnsetStep;
      break;
    }
  }
  return replay;
}

TEST(NoisyMachinesTest, RecordedNoiseMovesNothing) {
  EXPECT_FALSE(replay_trace(read_trace("undisturbed.txt")).move_step_count);
}

// From step 50, two busy loops share the core of partition 12. Partition 4 is as slow for some steps, by
// noise.
TEST(NoisyMachinesTest, RecordedBusyLoopsAreToldFromNoise) {
  const Replay replay = replay_trace(read_trace("busy_loops.txt"), 12);
  EXPECT_THAT(replay.naming_step_count, Optional(Le(10)));
  EXPECT_THAT(replay.moved_partitions, ElementsAre(12));
}

TEST(NoisyMachinesTest, EveryRecordedMachineIsFoundIfItIsThreeTimesSlower) {
  const Trace trace = read_trace("undisturbed.txt");
  int late_move_count = 0;
  for (PartitionId partition = 0; partition < kMachineCount; ++partition) {
    SCOPED_TRACE(partition);
    const Replay starved = replay_trace(slow_down_partition(trace, partition, /*cpu_factor=*/1), partition);
    EXPECT_THAT(starved.naming_step_count, Optional(Le(10)));
    EXPECT_THAT(starved.move_step_count, Optional(Le(20)));
    EXPECT_THAT(starved.moved_partitions, ElementsAre(partition));
    const Replay throttled = replay_trace(slow_down_partition(trace, partition, /*cpu_factor=*/3), partition);
    EXPECT_THAT(throttled.naming_step_count, Optional(Le(10)));
    EXPECT_THAT(throttled.moved_partitions, ElementsAre(partition));
    late_move_count += throttled.move_step_count > 60 ? 1 : 0;
  }
  EXPECT_LE(late_move_count, 2);
}

TEST(NoisyMachinesTest, ModeledNoiseMovesNothingAndASlowProcessorDoes) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const Trace trace = generate_trace(seed);
    EXPECT_FALSE(replay_trace(trace).move_step_count);
    const Replay replay = replay_trace(slow_down_partition(trace, 0, /*cpu_factor=*/3));
    EXPECT_THAT(replay.move_step_count, Optional(Le(30)));
    EXPECT_THAT(replay.moved_partitions, ElementsAre(0));
  }
}

}  // namespace
}  // namespace halograph
