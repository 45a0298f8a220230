#include "coordinator/policy/straggler_detector.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/median.h"

namespace halograph {
namespace {

// A partition is named if it had the same cause in this many of the last kNamingWindowSteps.
constexpr int kNamingSteps = 4;
constexpr int kNamingWindowSteps = 5;

constexpr double kWindowSteps = 12;
constexpr Duration kMinWindowDuration = std::chrono::seconds(3);
constexpr Duration kMaxWindowDuration = std::chrono::seconds(6);
// One sample in this many may contradict the others.
constexpr ptrdiff_t kSamplesPerException = 8;
constexpr int kRunningMeanLength = 100;

// A slowdown without starvation looks like noise, so both the window and the factor by which a worker must be
// slower than usual grow with a power of the spread.
constexpr double kWindowExponent = 6;
constexpr double kMaxWindowSteps = 72;
constexpr double kSlowdownExponent = 2.75;
// Neither a scheduler nor an error in the expected work explains this much.
constexpr double kCertainSlowdown = 2.4;

// The pace with a straggler over the pace without it. After a move the next slowest worker determines the
// step time, so on noisy machines a straggler may cost nothing.
constexpr double kPaceRatio = 1.08;

// A slow link moves work if steps are this much longer than they were, or than the computation in them.
constexpr double kNetworkSlowdown = 1.2;
constexpr double kCertainStepRatio = 4;

// For a worker whose share is already reduced: the busy time, relative to the median, above which the share
// shrinks further, and below which it grows.
constexpr double kShrinkRatio = 1.2;
constexpr double kGrowRatio = 0.5;
// It gets its whole share back above this speed or, if it was starved, below this starvation.
constexpr double kRecoveredSpeed = 0.7;
constexpr double kUnstarvedRatio = 1.25;
// A slow worker gets less than its estimated share, since its network thread's work does not shrink with the
// share, too much delays everyone, and too little only costs the others a fraction of it.
constexpr double kSpeedMargin = 0.72;

double compute_step_ratio(const StepSample& sample) {
  return sample.step_seconds / sample.longest_busy_seconds;
}

template <typename Samples, typename Predicate>
bool is_sustained(const Samples& samples, Predicate predicate) {
  ptrdiff_t exception_count = std::ssize(samples) / kSamplesPerException;
  return !samples.empty() && std::ranges::all_of(samples, [&](const StepSample& sample) {
    return predicate(sample) || exception_count-- > 0;
  });
}

// The median, over the samples, of the longest busy time among the partitions without a cause.
template <typename Samples>
double compute_healthy_pace(const Samples& samples, std::span<const StragglerCause> causes) {
  return compute_median_of(samples, [&](const StepSample& sample) {
    double seconds = 0;
    for (size_t index = 0; index < causes.size(); ++index) {
      seconds = std::max(seconds,
                         causes[index] == StragglerCause::kNone ? sample.partitions[index].busy_seconds : 0);
    }
    return seconds;
  });
}

}  // namespace

void StragglerDetector::RunningMean::add_value(double value) {
  value_count_ = std::min(value_count_ + 1, kRunningMeanLength);
  mean_ += (value - mean_) / value_count_;
}

void StragglerDetector::add_step(Step step, Instant now, std::span<const PartitionTiming> timings) {
  std::optional<StepSample> sample = make_step_sample(step, now, timings);
  if (!sample) {
    return;
  }
  latest_timings_.assign(timings.begin(), timings.end());
  samples_.push_back(std::move(*sample));
  update_usual_slowdowns();
  update_usual_step_ratio();
  if (const Window window = select_window(get_noise_window_steps(), kMaxWindowDuration); !window.empty()) {
    samples_.erase(samples_.begin(), window.begin());
  }
}

void StragglerDetector::update_usual_slowdowns() {
  usual_slowdowns_.resize(latest_timings_.size());
  std::vector<double> changes;
  for (size_t index = 0; index < latest_timings_.size(); ++index) {
    const PartitionObservation& observation = samples_.back().partitions[index];
    // A relieved or empty partition has too little work to compare.
    if (latest_timings_[index].planned_speed == 1 && observation.slowdown > 0) {
      changes.push_back(observation.slowdown / usual_slowdowns_[index].get_value_or(1));
    }
    if (observation.cause != StragglerCause::kCompute) {
      usual_slowdowns_[index].add_value(observation.slowdown);
    }
  }
  std::ranges::sort(changes);
  spread_.add_value(changes.empty() ? 1 : compute_median(changes) / changes[changes.size() / 10]);
}

// The round trip rises a few steps after the step time, so a step counts only after those.
void StragglerDetector::update_usual_step_ratio() {
  if (std::ssize(samples_) < kNamingWindowSteps) {
    return;
  }
  const Window window(samples_.end() - kNamingWindowSteps, samples_.end());
  if (std::ranges::all_of(window, [](const StepSample& sample) {
        return std::ranges::count(sample.partitions, StragglerCause::kNetwork,
                                  &PartitionObservation::cause) == 0;
      })) {
    usual_step_ratio_.add_value(std::min(compute_step_ratio(window.front()), kCertainStepRatio));
  }
}

StragglerCause StragglerDetector::get_cause(PartitionId partition) const {
  for (const StragglerCause cause : {StragglerCause::kCompute, StragglerCause::kNetwork}) {
    const auto has_cause = [&](const StepSample& sample) {
      return sample.partitions.at(partition).cause == cause;
    };
    if (std::ranges::count_if(samples_ | std::views::reverse | std::views::take(kNamingWindowSteps),
                              has_cause) >= kNamingSteps) {
      return cause;
    }
  }
  return StragglerCause::kNone;
}

SpeedEstimate StragglerDetector::estimate_speeds(Duration move_duration) const {
  const Duration duration = std::clamp(move_duration, kMinWindowDuration, kMaxWindowDuration);
  const Window window = select_window(kWindowSteps, duration);
  if (window.empty()) {
    return {};
  }
  const Window noise_window = select_window(get_noise_window_steps(), duration);
  SpeedEstimate estimate;
  for (PartitionId partition = 0; partition < latest_timings_.size(); ++partition) {
    estimate.is_starved.push_back(is_starved(window, partition));
    const bool computes_slowly =
        estimate.is_starved.back() ||
        (is_slower_than_usual(noise_window, partition) && is_slower_than_usual(window, partition));
    estimate.causes.push_back(computes_slowly                       ? StragglerCause::kCompute
                              : has_slow_network(window, partition) ? StragglerCause::kNetwork
                                                                    : StragglerCause::kNone);
  }
  estimate.pace_seconds = compute_median_of(window, &StepSample::longest_busy_seconds);
  dismiss_minor_stragglers(window, estimate);
  estimate.healthy_pace_seconds = compute_healthy_pace(window, estimate.causes);
  if (std::ranges::count(estimate.causes, StragglerCause::kNetwork) > 0) {
    estimate.pace_seconds = compute_median_of(window, &StepSample::step_seconds);
    estimate.healthy_pace_seconds *= usual_step_ratio_.get_value_or(1);
  }
  for (PartitionId partition = 0; partition < latest_timings_.size(); ++partition) {
    estimate.speeds.push_back(estimate_speed(window, noise_window, partition, estimate.causes[partition]));
  }
  return estimate;
}

double StragglerDetector::get_noise_window_steps() const {
  return std::min(kMaxWindowSteps, kWindowSteps * std::pow(get_spread(), kWindowExponent));
}

StragglerDetector::Window StragglerDetector::select_window(double step_count, Duration duration) const {
  for (auto first = samples_.end(); first != samples_.begin();) {
    --first;
    if (samples_.end() - first >= std::lround(step_count) && samples_.back().time - first->time >= duration) {
      return {first, samples_.end()};
    }
  }
  return {samples_.end(), samples_.end()};
}

bool StragglerDetector::is_starved(const Window& window, PartitionId partition) const {
  return latest_timings_[partition].planned_speed == 1 && is_sustained(window, [&](const StepSample& sample) {
           const PartitionObservation& observation = sample.partitions[partition];
           return observation.cause == StragglerCause::kCompute && observation.starvation > kStarvedRatio;
         });
}

bool StragglerDetector::is_slower_than_usual(const Window& window, PartitionId partition) const {
  const PartitionTiming& timing = latest_timings_[partition];
  if (timing.planned_speed < 1) {
    return is_sustained(window, [&](const StepSample& sample) {
      return sample.partitions[partition].slowdown * timing.planned_speed > kShrinkRatio * get_spread();
    });
  }
  const double factor = timing.is_oversubscribed ? kCertainSlowdown
                                                 : std::clamp(std::pow(get_spread(), kSlowdownExponent),
                                                              kStragglerSlowdown, kCertainSlowdown);
  // What a partition has always shown may be an error of expected_seconds, not a slow worker.
  const double threshold =
      std::min(kCertainSlowdown, factor * usual_slowdowns_[partition].get_value_or(kCertainSlowdown));
  return is_sustained(window, [&](const StepSample& sample) {
    const PartitionObservation& observation = sample.partitions[partition];
    return observation.cause == StragglerCause::kCompute && observation.slowdown > threshold;
  });
}

// A partition whose link has always been the bottleneck may only have the most rows to send.
bool StragglerDetector::has_slow_network(const Window& window, PartitionId partition) const {
  const double threshold =
      std::min(kCertainStepRatio, kNetworkSlowdown * usual_step_ratio_.get_value_or(kCertainStepRatio));
  return is_sustained(window,
                      [&](const StepSample& sample) {
                        return sample.partitions[partition].cause == StragglerCause::kNetwork;
                      }) &&
         compute_median_of(window, compute_step_ratio) > threshold;
}

void StragglerDetector::dismiss_minor_stragglers(const Window& window, SpeedEstimate& estimate) const {
  const std::vector<StragglerCause> causes = estimate.causes;
  const double healthy_pace_seconds = compute_healthy_pace(window, causes);
  for (PartitionId partition = 0; partition < estimate.causes.size(); ++partition) {
    if (estimate.causes[partition] != StragglerCause::kCompute) {
      continue;
    }
    std::vector<StragglerCause> other_causes = causes;
    other_causes[partition] = StragglerCause::kNone;
    if (compute_healthy_pace(window, other_causes) < kPaceRatio * healthy_pace_seconds) {
      estimate.causes[partition] = StragglerCause::kNone;
      estimate.is_starved[partition] = false;
    }
  }
}

double StragglerDetector::estimate_speed(const Window& window, const Window& noise_window,
                                         PartitionId partition, StragglerCause cause) const {
  const PartitionTiming& timing = latest_timings_[partition];
  if (cause == StragglerCause::kNetwork) {
    return timing.planned_speed / compute_median_of(window, compute_step_ratio);
  }
  if (cause == StragglerCause::kNone && timing.planned_speed == 1) {
    return 1;
  }
  const auto get_slowdown = [&](const StepSample& sample) { return sample.partitions[partition].slowdown; };
  const double speed = 1 / compute_median_of(window, get_slowdown);
  if (cause == StragglerCause::kCompute) {
    // A core that happens to be fast now hides a part of the starvation, and will not stay fast.
    const double starvation = compute_median_of(
        window, [&](const StepSample& sample) { return sample.partitions[partition].starvation; });
    return kSpeedMargin / std::max(1 / speed, starvation);
  }
  // The fixed costs of a step make a small partition look slow, but not starved.
  const auto has_cpu_time = [&](const StepSample& sample) {
    return sample.partitions[partition].starvation < kUnstarvedRatio;
  };
  const bool has_recovered = timing.was_starved
                                 ? is_sustained(window, has_cpu_time)
                                 : !noise_window.empty() && speed > kRecoveredSpeed &&
                                       compute_median_of(noise_window, get_slowdown) * kRecoveredSpeed < 1;
  if (has_recovered) {
    return 1;
  }
  const auto has_time_left = [&](const StepSample& sample) {
    return get_slowdown(sample) * timing.planned_speed < kGrowRatio / get_spread();
  };
  return is_sustained(noise_window, has_time_left) ? std::min(1.0, kSpeedMargin * speed)
                                                   : timing.planned_speed;
}

double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds) {
  const double planned_capacity = std::accumulate(planned_speeds.begin(), planned_speeds.end(), 0.0);
  const double new_capacity = std::accumulate(new_speeds.begin(), new_speeds.end(), 0.0);
  return estimate.pace_seconds - estimate.healthy_pace_seconds * planned_capacity / new_capacity;
}

}  // namespace halograph
