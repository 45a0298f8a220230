#include "worker/checkpoint_period.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace halograph {
namespace {

// Shares of the job's time that checkpoints take: at most, at most without recent faults, and at the longest
// period.
constexpr double kMaxTimeShare = 0.03;
constexpr double kFaultFreeTimeShare = 0.01;
constexpr double kMaxPeriodTimeShare = 0.02;
// The rate for which a job without recent faults is prepared.
constexpr double kAssumedFaultsPerSecond = 1.0 / 600;
// Stands for the commit, which delays no step but loads the leader and the disks of its holders.
constexpr double kMinCostSeconds = 0.03;
// To write and send a piece and to receive a replica of its size. See journal/checkpoint-replication.md.
constexpr double kCoreSecondsPerByte = 6e-9;
constexpr size_t kBaselineStepCount = 16;
constexpr size_t kCostSampleCount = 7;

void append_sample(std::deque<double>& samples, double value, size_t max_count) {
  samples.push_back(value);
  if (samples.size() > max_count) {
    samples.pop_front();
  }
}

}  // namespace

double estimate_checkpoint_cost_seconds(Duration snapshot_time, size_t byte_count, int thread_count) {
  return convert_to_seconds(snapshot_time) +
         kCoreSecondsPerByte * static_cast<double>(byte_count) / thread_count;
}

Duration compute_max_checkpoint_period(const CheckpointPeriodInputs& inputs) {
  return std::max(inputs.default_period.value_or(Duration::max()),
                  convert_to_duration(inputs.estimated_cost_seconds / kMaxPeriodTimeShare));
}

Duration compute_checkpoint_period(const CheckpointPeriodInputs& inputs, double measured_cost_seconds) {
  const Duration max_period = compute_max_checkpoint_period(inputs);
  const bool has_recent_faults = inputs.faults_per_second > kAssumedFaultsPerSecond;
  if (!has_recent_faults && (!inputs.default_period || inputs.estimated_cost_seconds == 0)) {
    return max_period;
  }
  const double cost_seconds =
      std::max({kMinCostSeconds, inputs.estimated_cost_seconds, measured_cost_seconds});
  // It minimizes cost_seconds / period + rate * period / 2.
  const double optimal_seconds =
      std::sqrt(2 * cost_seconds / std::max(inputs.faults_per_second, kAssumedFaultsPerSecond));
  const double min_seconds = cost_seconds / (has_recent_faults ? kMaxTimeShare : kFaultFreeTimeShare);
  return std::min(max_period, convert_to_duration(std::max(optimal_seconds, min_seconds)));
}

void CheckpointTimer::add_step(const StepMeasurement& measurement, bool is_saving) {
  elapsed_time_ += measurement.step_time;
  if (std::exchange(is_fresh_, measurement.is_fresh) != measurement.is_fresh) {
    reset_baseline();
  }
  const bool is_plain = measurement.kind == StepMeasurement::Kind::kPlain;
  const double step_seconds = convert_to_seconds(measurement.step_time);
  if (!is_saving && !pending_cost_seconds_) {
    if (is_plain) {
      append_sample(baseline_step_seconds_, step_seconds, kBaselineStepCount);
    }
    return;
  }
  if (baseline_step_seconds_.empty()) {
    return;
  }
  const double baseline_seconds = std::reduce(baseline_step_seconds_.begin(), baseline_step_seconds_.end()) /
                                  static_cast<double>(baseline_step_seconds_.size());
  const double cost_seconds = std::exchange(pending_cost_seconds_, std::nullopt).value_or(0) +
                              convert_to_seconds(measurement.snapshot_time) +
                              (is_plain ? step_seconds - baseline_seconds : 0);
  // The first step after the save counts too, because the replaced checkpoint is deleted during it.
  if (is_saving) {
    pending_cost_seconds_ = cost_seconds;
  } else {
    append_sample(cost_seconds_, std::max(cost_seconds, 0.0), kCostSampleCount);
  }
}

void CheckpointTimer::reset_baseline() {
  baseline_step_seconds_.clear();
  pending_cost_seconds_.reset();
}

double CheckpointTimer::get_measured_cost_seconds() const {
  std::vector<double> samples(cost_seconds_.begin(), cost_seconds_.end());
  std::ranges::sort(samples);
  return samples.empty() ? 0 : samples[(samples.size() - 1) / 2];
}

}  // namespace halograph
