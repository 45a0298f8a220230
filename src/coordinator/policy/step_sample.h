// Compares the workers of a job in one step. journal/stragglers.md has the measurements behind the
// thresholds.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/runtime.h"

namespace halograph {

// What alone explains why a worker computes slowly. Both together are kUnknown.
enum class SlowdownSource : uint8_t { kUnknown, kStarvation, kProcessor };

// One step of one partition, and what the leader knows of its worker.
struct PartitionTiming {
  // As in proto::StepTiming.
  double busy_seconds = 0;
  double wait_seconds = 0;
  double cpu_seconds = 0;
  double run_queue_seconds = 0;
  double round_trip_seconds = 0;
  // As in proto::RunReport, or 0 if unknown.
  double reference_seconds = 0;

  // Proportional to the partition's work.
  double expected_seconds = 1;
  // The factor by which it may be too high: the last layer does not always skip the nodes without a loss.
  double max_overestimate = 1;
  // The speed of its worker, at most 1, for which the partition map was balanced.
  double planned_speed = 1;
  // Of the slowdown for which its share was reduced.
  SlowdownSource slowdown_source = SlowdownSource::kUnknown;
  // Equal for workers that share their cores. Absent for a worker that shares them with no other.
  std::optional<size_t> core_set_index;
  // The cluster's jobs run more threads on those cores than there are cores.
  bool is_oversubscribed = false;
  // The blocks that it runs if the job's workers move them by themselves, and otherwise 0.
  uint32_t movable_block_count = 0;
};

enum class StragglerCause : uint8_t { kNone, kCompute, kNetwork };

// The ratios are relative to the median partition. They exclude the time for which a worker waited for a core
// that it shares with other workers, because another partition map would not shorten it.
struct PartitionObservation {
  // The step time that this partition alone would allow: its busy time.
  double critical_seconds = 0;
  // Of the busy time per unit of work.
  double slowdown = 1;
  // Of the busy time per second of CPU time. Another process on the core, a CPU quota or a stop signal raises
  // it. A slower processor and most of a virtual machine's noise do not.
  double starvation = 1;
  StragglerCause cause = StragglerCause::kNone;
  uint32_t movable_block_count = 0;  // as in PartitionTiming
};

struct StepSample {
  Step step = 0;
  Instant time;
  // Of the median partition.
  double step_seconds = 0;
  double critical_seconds = 0;  // the highest of any partition
  std::vector<PartitionObservation> partitions;
};

// The starvation from which a smaller slowdown suffices. One other process on the core makes it 2.
constexpr double kStarvedRatio = 1.7;

// `timings` has one entry per partition. `usual_step_ratio` is a step's time over its critical_seconds while
// no link is slow. Returns nothing if most partitions have no work.
std::optional<StepSample> make_step_sample(Step step, Instant time, std::span<const PartitionTiming> timings,
                                           double usual_step_ratio);

}  // namespace halograph
