// The timings and byte counts of one generation's steps, in memory that does not grow with their number.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/ids.h"
#include "common/runtime.h"
#include "control.pb.h"

namespace halograph {

// What the kernel's scheduler accounts to one thread. A time that the system does not report is 0.
struct ThreadTimes {
  Duration cpu_time{};
  Duration run_queue_time{};  // runnable, without a core

  ThreadTimes operator-(const ThreadTimes& earlier) const {
    return {cpu_time - earlier.cpu_time, run_queue_time - earlier.run_queue_time};
  }
};

struct StepMeasurement {
  enum class Kind : uint8_t { kPlain, kEvaluation };

  Kind kind = Kind::kPlain;
  Step step = 0;
  bool is_fresh = false;
  Duration step_time{};      // of Trainer::run_step
  Duration wait_time{};      // the part of step_time spent waiting for peers
  Duration snapshot_time{};  // for the previous commit before the step, and for a snapshot after it
  ThreadTimes thread_times;  // during step_time
  Duration round_trip_time{};
  uint64_t boundary_byte_count = 0;
};

class StepStatistics {
 public:
  void add_step(const StepMeasurement& measurement);
  void add_phase_time(const std::string& phase, Duration duration);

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
  std::deque<StepMeasurement> recent_steps_;
  std::deque<StepGroup> recent_groups_;
  StepGroup open_group_;
  std::map<int, uint64_t> step_time_histogram_;  // by logarithmic bucket
  uint64_t plain_step_count_ = 0;
};

}  // namespace halograph
