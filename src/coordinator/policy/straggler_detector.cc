#include "coordinator/policy/straggler_detector.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "common/median.h"

namespace halograph {
namespace {

constexpr double kStragglerSlowdown = 1.6;
// Above this, busy times show the order in which the scheduler runs the workers, not their speed.
constexpr double kMaxThreadsPerCore = 2;
// Neither the scheduler below that limit nor an error in the expected work explains this much.
constexpr double kCertainSlowdown = 2.4;
// If noise is log-normal, the spread to this power is five standard deviations above the median.
constexpr double kSpreadExponent = 4;
constexpr double kSpreadSmoothing = 0.1;
// After a move, the slowest healthy worker sets the pace, so a straggler must be this much slower than it.
constexpr double kPaceRatio = 1.5;
// Smaller differences are within the jitter of the operating system's scheduler.
constexpr double kMinimumDelaySeconds = 0.002;
// A worker that mostly waits does not set the pace.
constexpr double kBusyStepShare = 0.4;
constexpr double kRoundTripRatio = 8;
constexpr double kRoundTripStepShare = 0.25;

// A slow link moves work if steps are this much longer than they were, or than the computation in them.
constexpr double kNetworkSlowdown = 2;
constexpr double kCertainRelativeStepTime = 4;

constexpr Step kNamingSteps = 3;
// On noisy machines the window is up to twice as long.
constexpr double kWindowSteps = 10;
constexpr Duration kWindowDuration = std::chrono::seconds(3);

// For a worker whose share is already reduced: the busy time, relative to the others' pace, above which the
// share shrinks further, and below which it grows.
constexpr double kShrinkRatio = 1.2;
constexpr double kGrowRatio = 0.7;
constexpr double kRecoveredSpeed = 0.7;
// A slow worker gets less than its estimated share, since too much delays everyone and too little only costs
// the others a fraction of it.
constexpr double kSpeedMargin = 0.9;

template <typename Range, typename Projection>
double compute_median_of(const Range& items, Projection projection) {
  std::vector<double> values;
  values.reserve(items.size());
  for (const auto& item : items) {
    values.push_back(std::invoke(projection, item));
  }
  return compute_median(std::move(values));
}

double compute_unit_seconds(const PartitionTiming& timing) {
  return timing.expected_seconds > 0 ? timing.busy_seconds / timing.expected_seconds : 0;
}

double compute_spread(std::span<const PartitionTiming> timings) {
  // A relieved or empty partition has too little work to compare.
  std::vector<double> values;
  for (const PartitionTiming& timing : timings) {
    if (timing.planned_speed == 1 && compute_unit_seconds(timing) > 0) {
      values.push_back(compute_unit_seconds(timing));
    }
  }
  std::ranges::sort(values);
  return values.empty() ? 1 : compute_median(values) / values[values.size() / 10];
}

}  // namespace

void StragglerDetector::add_sample(Step step, Instant now, std::span<const PartitionTiming> timings) {
  const double busy = compute_median_of(timings, &PartitionTiming::busy_seconds);
  const double unit_seconds = compute_median_of(timings, compute_unit_seconds);
  if ((!samples_.empty() && step <= samples_.back().step) || !(busy > 0 && unit_seconds > 0)) {
    return;
  }
  const double round_trip = compute_median_of(timings, &PartitionTiming::round_trip_seconds);
  Sample sample{.step = step, .time = now};
  spread_ += (samples_.empty() ? 1 : kSpreadSmoothing) * (compute_spread(timings) - spread_);
  lowest_slowdowns_.resize(timings.size(), kCertainSlowdown);
  for (const PartitionTiming& timing : timings) {
    const double step_seconds = timing.busy_seconds + timing.wait_seconds;
    Observation observation{.slowdown = compute_unit_seconds(timing) / unit_seconds,
                            .busy_seconds = timing.busy_seconds,
                            .step_seconds = step_seconds,
                            .relative_step_time = step_seconds / busy,
                            .planned_speed = timing.planned_speed};
    if (observation.slowdown > kStragglerSlowdown && timing.busy_seconds > kStragglerSlowdown * busy &&
        timing.busy_seconds > std::max(busy + kMinimumDelaySeconds, kBusyStepShare * step_seconds)) {
      observation.cause = StragglerCause::kCompute;
    } else if (timing.round_trip_seconds > std::max({kRoundTripRatio * round_trip, kMinimumDelaySeconds,
                                                     kRoundTripStepShare * step_seconds})) {
      observation.cause = StragglerCause::kNetwork;
    }
    double& lowest_slowdown = lowest_slowdowns_[sample.observations.size()];
    lowest_slowdown = std::min(lowest_slowdown, observation.slowdown);
    sample.observations.push_back(observation);
  }
  lowest_relative_step_time_ = std::min(
      lowest_relative_step_time_, compute_median_of(sample.observations, &Observation::relative_step_time));
  samples_.push_back(std::move(sample));
  while (samples_.size() > 1 && is_window_full(samples_[1])) {
    samples_.pop_front();
  }
}

StragglerCause StragglerDetector::get_cause(PartitionId partition) const {
  for (const Sample& sample : std::views::reverse(samples_)) {
    const StragglerCause cause = sample.observations.at(partition).cause;
    if (cause != samples_.back().observations[partition].cause) {
      break;
    }
    if (samples_.back().step - sample.step >= kNamingSteps) {
      return cause;
    }
  }
  return StragglerCause::kNone;
}

SpeedEstimate StragglerDetector::estimate_speeds(double threads_per_core) const {
  if (samples_.empty() || !is_window_full(samples_.front())) {
    return {};
  }
  SpeedEstimate estimate;
  const size_t partition_count = lowest_slowdowns_.size();
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    estimate.causes.push_back(find_sustained_cause(partition, threads_per_core));
  }
  dismiss_minor_stragglers(estimate);
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    const StragglerCause cause = estimate.causes[partition];
    estimate.speeds.push_back(estimate_speed(partition, cause));
    estimate.pace_seconds =
        std::max(estimate.pace_seconds,
                 compute_typical(partition, cause == StragglerCause::kNetwork ? &Observation::step_seconds
                                                                              : &Observation::busy_seconds));
  }
  return estimate;
}

bool StragglerDetector::is_window_full(const Sample& first_sample) const {
  const Step step_count = std::lround(kWindowSteps * std::min(2.0, spread_ * spread_));
  return samples_.back().step - first_sample.step >= step_count &&
         samples_.back().time - first_sample.time >= kWindowDuration;
}

template <typename Predicate>
bool StragglerDetector::is_sustained(PartitionId partition, Predicate predicate) const {
  return std::ranges::all_of(samples_,
                             [&](const Sample& sample) { return predicate(sample.observations[partition]); });
}

double StragglerDetector::compute_typical(PartitionId partition, double Observation::* member) const {
  return compute_median_of(samples_,
                           [&](const Sample& sample) { return sample.observations[partition].*member; });
}

StragglerCause StragglerDetector::find_sustained_cause(PartitionId partition, double threads_per_core) const {
  if (threads_per_core > kMaxThreadsPerCore) {
    return StragglerCause::kNone;
  }
  const double explicable_slowdown =
      std::max(kStragglerSlowdown * lowest_slowdowns_[partition], std::pow(spread_, kSpreadExponent));
  const double threshold =
      threads_per_core > 1 ? kCertainSlowdown : std::min(kCertainSlowdown, explicable_slowdown);
  if (is_sustained(partition, [&](const Observation& item) {
        return item.planned_speed < 1 ? item.slowdown * item.planned_speed > kShrinkRatio * spread_
                                      : item.cause == StragglerCause::kCompute && item.slowdown > threshold;
      })) {
    return StragglerCause::kCompute;
  }
  const double step_threshold =
      std::min(kCertainRelativeStepTime, kNetworkSlowdown * lowest_relative_step_time_);
  const bool has_slow_network = is_sustained(partition, [&](const Observation& item) {
    return item.cause == StragglerCause::kNetwork && item.relative_step_time > step_threshold;
  });
  return has_slow_network ? StragglerCause::kNetwork : StragglerCause::kNone;
}

// Also sets the healthy pace, which each dismissed straggler raises.
void StragglerDetector::dismiss_minor_stragglers(SpeedEstimate& estimate) const {
  std::vector<std::tuple<bool, double, PartitionId>> partitions;
  for (PartitionId partition = 0; partition < estimate.causes.size(); ++partition) {
    if (estimate.causes[partition] != StragglerCause::kNetwork) {
      partitions.emplace_back(estimate.causes[partition] == StragglerCause::kCompute,
                              compute_typical(partition, &Observation::busy_seconds), partition);
    }
  }
  std::ranges::sort(partitions);
  for (const auto& [is_straggler, busy_seconds, partition] : partitions) {
    const double ratio =
        samples_.back().observations[partition].planned_speed < 1 ? kShrinkRatio : kPaceRatio;
    if (!is_straggler || busy_seconds < ratio * estimate.healthy_pace_seconds) {
      estimate.causes[partition] = StragglerCause::kNone;
      estimate.healthy_pace_seconds = std::max(estimate.healthy_pace_seconds, busy_seconds);
    }
  }
}

double StragglerDetector::estimate_speed(PartitionId partition, StragglerCause cause) const {
  const double planned_speed = samples_.back().observations[partition].planned_speed;
  if (cause == StragglerCause::kNetwork) {
    return planned_speed / compute_typical(partition, &Observation::relative_step_time);
  }
  const double speed = 1 / compute_typical(partition, &Observation::slowdown);
  if (cause == StragglerCause::kCompute) {
    return kSpeedMargin * speed;
  }
  if (planned_speed == 1 || speed > kRecoveredSpeed) {
    return 1;
  }
  const bool has_time_left = is_sustained(partition, [&](const Observation& item) {
    return item.slowdown * planned_speed < kGrowRatio / spread_;
  });
  return has_time_left ? kSpeedMargin * speed : planned_speed;
}

double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds) {
  const double planned_capacity = std::accumulate(planned_speeds.begin(), planned_speeds.end(), 0.0);
  const double new_capacity = std::accumulate(new_speeds.begin(), new_speeds.end(), 0.0);
  return estimate.pace_seconds - estimate.healthy_pace_seconds * planned_capacity / new_capacity;
}

}  // namespace halograph
