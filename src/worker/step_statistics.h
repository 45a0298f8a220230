// The timings and byte counts of one generation's steps, in memory that does not grow with their number.
#pragma once

#include <deque>
#include <map>

#include "common/ids.h"
#include "common/runtime.h"
#include "control.pb.h"
#include "worker/thread_times.h"

namespace halograph {

struct StepMeasurement {
  enum class Kind : uint8_t { kPlain, kEvaluation };

  Kind kind = Kind::kPlain;
  Step step = 0;
  bool is_fresh = false;
  Duration step_time{};  // of Trainer::run_step
  Duration wait_time{};  // the part of step_time spent waiting for peers
  // step_time without RoundRecorder's idle time. Unlike step_time - wait_time, it includes the decoding,
  // the sending and the host's time within the waits.
  Duration busy_time{};
  Duration snapshot_time{};  // for the previous commit before the step, and for a snapshot after it
  ThreadTimes thread_times;  // during step_time
  Duration round_trip_time{};
  uint64_t boundary_byte_count = 0;
};

class StepStatistics {
 public:
  void add_step(const StepMeasurement& measurement);
  void add_round(const proto::Round& round);
  // As in RunStatistics.
  void add_blocks(uint64_t moved_count, uint64_t loaded_count);

  // Sets the timings of the recent steps, and the members of `statistics` that describe steps and phases.
  void fill_report(proto::RunReport& report) const;

 private:
  // Consecutive steps: the sums of their times, and the other fields of the last one.
  struct StepGroup {
    StepMeasurement total;
    int step_count = 0;
  };

  void add_recent_step(const StepMeasurement& measurement);
  // Accurate to 0.25%.
  double get_step_seconds_quantile(double quantile) const;

  proto::RunStatistics totals_;
  uint64_t step_count_ = 0;
  // Sums over the steps, in which each one's weight falls with the time since it.
  double recent_step_weight_ = 0;
  double recent_step_seconds_ = 0;
  double recent_busy_seconds_ = 0;
  std::deque<StepGroup> recent_groups_;
  StepGroup open_group_;
  std::map<int, uint64_t> step_time_histogram_;  // by logarithmic bucket
  uint64_t plain_step_count_ = 0;
};

}  // namespace halograph
