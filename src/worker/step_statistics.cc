#include "worker/step_statistics.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace halograph {
namespace {

constexpr size_t kRecentGroupCount = 5;
// The time in which a step's weight in the recent means falls by a factor of e.
constexpr double kRecentSeconds = 5;
// A CPU quota stops a worker once in each period of 100 ms, which leaves most short steps undisturbed. So the
// leader gets the means of groups of such steps.
constexpr double kShortStepSeconds = 0.025;
constexpr Duration kMinGroupTime = std::chrono::milliseconds(500);
// The natural logarithm of the ratio between consecutive histogram buckets.
constexpr double kBucketWidth = 0.005;

// The keys of RunStatistics.phase_seconds, by proto::Round::Phase.
constexpr std::array<const char*, proto::Round::Phase_ARRAYSIZE> kPhaseKeys = {
    "load", "setup", "restore", "steps", "steps", "steps", "evaluation", "snapshot", "results"};

proto::StepTiming make_mean_timing(const StepMeasurement& measurement, int step_count) {
  const auto get_seconds = [&](Duration sum) {
    return static_cast<float>(convert_to_seconds(sum) / step_count);
  };
  proto::StepTiming timing;
  timing.set_busy_seconds(get_seconds(measurement.step_time - measurement.wait_time));
  timing.set_wait_seconds(get_seconds(measurement.wait_time));
  timing.set_cpu_seconds(get_seconds(measurement.thread_times.cpu_time));
  timing.set_run_queue_seconds(get_seconds(measurement.thread_times.run_queue_time));
  timing.set_round_trip_seconds(static_cast<float>(convert_to_seconds(measurement.round_trip_time)));
  timing.set_step(measurement.step);
  timing.set_is_fresh(measurement.is_fresh);
  return timing;
}

}  // namespace

void StepStatistics::add_recent_step(const StepMeasurement& measurement) {
  const double step_seconds = convert_to_seconds(measurement.step_time);
  const double decay = std::exp(-step_seconds / kRecentSeconds);
  recent_step_weight_ = decay * recent_step_weight_ + 1;
  recent_step_seconds_ = decay * recent_step_seconds_ + step_seconds;
  recent_busy_seconds_ = decay * recent_busy_seconds_ + convert_to_seconds(measurement.busy_time);

  StepMeasurement& total = open_group_.total;
  const StepMeasurement earlier = std::exchange(total, measurement);
  total.step_time += earlier.step_time;
  total.wait_time += earlier.wait_time;
  total.thread_times.cpu_time += earlier.thread_times.cpu_time;
  total.thread_times.run_queue_time += earlier.thread_times.run_queue_time;
  ++open_group_.step_count;
  const double usual_seconds = plain_step_count_ > 0 ? get_step_seconds_quantile(0.5) : step_seconds;
  if (total.step_time >= kMinGroupTime || usual_seconds >= kShortStepSeconds) {
    recent_groups_.push_back(std::exchange(open_group_, {}));
  }
  if (recent_groups_.size() > kRecentGroupCount) {
    recent_groups_.pop_front();
  }
}

void StepStatistics::add_step(const StepMeasurement& measurement) {
  const bool is_first_step = step_count_++ == 0;
  const bool is_evaluation = measurement.kind == StepMeasurement::Kind::kEvaluation;
  // Evaluated steps are no sample of plain ones, but a job may evaluate every step.
  if (!is_evaluation || (plain_step_count_ == 0 && !is_first_step)) {
    add_recent_step(measurement);
  }
  if (is_evaluation) {
    return;
  }
  const Duration total_time = std::max(measurement.step_time + measurement.snapshot_time, Duration{1});
  ++step_time_histogram_[static_cast<int>(
      std::lround(std::log(convert_to_seconds(total_time)) / kBucketWidth))];
  ++plain_step_count_;
  if (is_first_step && measurement.is_fresh) {
    totals_.set_first_fresh_step_seconds(convert_to_seconds(measurement.step_time));
  }
  if (measurement.is_fresh) {
    totals_.set_fresh_step_count(totals_.fresh_step_count() + 1);
    totals_.set_fresh_step_boundary_bytes(totals_.fresh_step_boundary_bytes() +
                                          measurement.boundary_byte_count);
  } else {
    totals_.set_stale_step_count(totals_.stale_step_count() + 1);
    totals_.set_stale_step_boundary_bytes(totals_.stale_step_boundary_bytes() +
                                          measurement.boundary_byte_count);
  }
}

void StepStatistics::add_round(const proto::Round& round) {
  if (round.activity_seconds().empty()) {
    return;
  }
  auto& phase_seconds = *totals_.mutable_phase_seconds();
  double seconds = std::accumulate(round.activity_seconds().begin(), round.activity_seconds().end(), 0.0);
  // A step waits for storage only until a checkpoint is committed.
  if (round.phase() == proto::Round::EXACT_PASSES || round.phase() == proto::Round::CACHED_PASSES) {
    phase_seconds[kPhaseKeys[proto::Round::CHECKPOINTS]] += round.activity_seconds(proto::Round::DISK);
    seconds -= round.activity_seconds(proto::Round::DISK);
  }
  phase_seconds[kPhaseKeys[round.phase()]] += seconds;
}

void StepStatistics::add_blocks(uint64_t moved_count, uint64_t loaded_count) {
  totals_.set_moved_block_count(totals_.moved_block_count() + moved_count);
  totals_.set_loaded_block_count(totals_.loaded_block_count() + loaded_count);
}

void StepStatistics::fill_report(proto::RunReport& report) const {
  if (recent_step_weight_ > 0) {
    report.set_busy_seconds(recent_busy_seconds_ / recent_step_weight_);
    report.set_wait_seconds((recent_step_seconds_ - recent_busy_seconds_) / recent_step_weight_);
  }
  for (const StepGroup& group : recent_groups_) {
    *report.add_recent_steps() = make_mean_timing(group.total, group.step_count);
  }
  proto::RunStatistics& statistics = *report.mutable_statistics() = totals_;
  statistics.set_step_seconds_median(get_step_seconds_quantile(0.5));
  statistics.set_step_seconds_p99(get_step_seconds_quantile(0.99));
}

double StepStatistics::get_step_seconds_quantile(double quantile) const {
  const double rank = quantile * static_cast<double>(plain_step_count_);
  uint64_t cumulative_count = 0;
  for (const auto& [bucket, count] : step_time_histogram_) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::exp(bucket * kBucketWidth);
    }
  }
  return 0;
}

}  // namespace halograph
