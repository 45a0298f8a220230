#include "worker/step_statistics.h"

#include <algorithm>
#include <cmath>

#include "common/median.h"

namespace halograph {
namespace {

constexpr size_t kRecentStepCount = 5;
// A CPU quota stops a worker once in each period of 100 ms, which leaves most short steps undisturbed. So the
// leader gets the means of groups of such steps.
constexpr double kShortStepSeconds = 0.025;
constexpr Duration kMinGroupTime = std::chrono::milliseconds(500);
// The natural logarithm of the ratio between consecutive histogram buckets.
constexpr double kBucketWidth = 0.005;

Duration get_busy_time(const StepMeasurement& measurement) {
  return measurement.step_time - measurement.wait_time;
}

template <typename Projection>
double get_median_seconds(const std::deque<StepMeasurement>& steps, Projection get_duration) {
  return compute_median_of(
      steps, [&](const StepMeasurement& step) { return convert_to_seconds(get_duration(step)); });
}

proto::StepTiming make_mean_timing(const StepMeasurement& measurement, int step_count) {
  const auto get_seconds = [&](Duration sum) {
    return static_cast<float>(convert_to_seconds(sum) / step_count);
  };
  proto::StepTiming timing;
  timing.set_busy_seconds(get_seconds(get_busy_time(measurement)));
  timing.set_wait_seconds(get_seconds(measurement.wait_time));
  timing.set_cpu_seconds(get_seconds(measurement.thread_times.cpu_time));
  timing.set_run_queue_seconds(get_seconds(measurement.thread_times.run_queue_time));
  timing.set_round_trip_seconds(static_cast<float>(convert_to_seconds(measurement.round_trip_time)));
  timing.set_step(measurement.step);
  timing.set_is_fresh(measurement.is_fresh);
  return timing;
}

template <typename Item>
void append_recent_item(std::deque<Item>& items, const Item& item) {
  items.push_back(item);
  if (items.size() > kRecentStepCount) {
    items.pop_front();
  }
}

}  // namespace

void StepStatistics::add_recent_step(const StepMeasurement& measurement) {
  append_recent_item(recent_steps_, measurement);
  StepMeasurement& total = open_group_.total;
  const StepMeasurement earlier = std::exchange(total, measurement);
  total.step_time += earlier.step_time;
  total.wait_time += earlier.wait_time;
  total.thread_times.cpu_time += earlier.thread_times.cpu_time;
  total.thread_times.run_queue_time += earlier.thread_times.run_queue_time;
  ++open_group_.step_count;
  const double usual_seconds =
      plain_step_count_ > 0 ? get_step_seconds_quantile(0.5) : convert_to_seconds(measurement.step_time);
  if (total.step_time >= kMinGroupTime || usual_seconds >= kShortStepSeconds) {
    append_recent_item(recent_groups_, std::exchange(open_group_, {}));
  }
}

void StepStatistics::add_step(const StepMeasurement& measurement) {
  const bool is_first_step = !totals_.phase_seconds().contains("steps");
  add_phase_time("snapshot", measurement.snapshot_time);
  const bool is_evaluation = measurement.kind == StepMeasurement::Kind::kEvaluation;
  // Evaluated steps are no sample of plain ones, but a job may evaluate every step.
  if (!is_evaluation || (plain_step_count_ == 0 && !is_first_step)) {
    add_recent_step(measurement);
  }
  if (is_evaluation) {
    // The update inside such a step is assumed to take the median time.
    const Duration update_time =
        std::min(measurement.step_time, convert_to_duration(get_step_seconds_quantile(0.5)));
    add_phase_time("steps", update_time);
    add_phase_time("evaluation", measurement.step_time - update_time);
    return;
  }
  add_phase_time("steps", measurement.step_time);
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

void StepStatistics::add_phase_time(const std::string& phase, Duration duration) {
  (*totals_.mutable_phase_seconds())[phase] += convert_to_seconds(duration);
}

void StepStatistics::fill_report(proto::RunReport& report) const {
  report.set_busy_seconds(get_median_seconds(recent_steps_, get_busy_time));
  report.set_wait_seconds(get_median_seconds(recent_steps_, std::mem_fn(&StepMeasurement::wait_time)));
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
