#include "coordinator/policy/straggler_detector.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#include "common/median.h"

namespace halograph {
namespace {

// A partition is named if it had the same cause in this many of the last kNamingWindowSteps.
constexpr int kNamingSteps = 4;
constexpr int kNamingWindowSteps = 5;

// A window is the shortest run of the latest samples that has both lengths.
struct WindowLength {
  ptrdiff_t step_count;
  Duration duration;
};
using Window = std::ranges::subrange<std::deque<StepSample>::const_iterator>;

// A slowdown moves work once it has lasted for a window. Noise is shorter the larger it is, so a longer
// window has a lower threshold.
constexpr WindowLength kShortWindow = {12, std::chrono::seconds(3)};
constexpr double kShortWindowSlowdown = 3;
constexpr WindowLength kLongWindow = {24, std::chrono::seconds(6)};
constexpr double kLongWindowSlowdown = 2.4;
constexpr double kSlowdownOverBaseline = 1.9;  // also for kLongWindow
constexpr WindowLength kLongestWindow = {96, std::chrono::seconds(24)};
constexpr double kLongestWindowSlowdown = 1.7;
// One sample in this many may contradict the others.
constexpr ptrdiff_t kSamplesPerException = 8;
// A throttled partition has this starvation and is busy for this share of a step, in most of the long window.
constexpr double kThrottledRatio = 5;
constexpr double kThrottledStepShare = 0.25;

// A slow link moves work if steps are this much longer than they were, or than the computation in them.
constexpr double kNetworkSlowdown = 1.2;
constexpr double kCertainStepRatio = 4;
constexpr int kBaselineStepCount = 100;

// A slow worker gets less than its estimated share, since its network thread's work does not shrink with the
// share, too much delays everyone, and too little only costs the others a fraction of it.
constexpr double kSpeedMargin = 0.72;
// It gets its whole share back once its speed exceeds that margin, and a larger one once its busy time is
// below this share of the median.
constexpr double kRecoveredBusyRatio = 0.5;
// A share that fits into a CPU quota, or between other processes' time slices, hides them. So it rises in
// steps: a share below `share_bound` to at most `trial_share`. The last trial needs more than the half of a
// core that one other process leaves. A slow processor shows at any share, and needs no trial.
struct ShareLimit {
  double share_bound;
  double trial_share;
};
constexpr std::array<ShareLimit, 2> kShareLimits = {{{0.2, 0.3}, {0.6, 0.7}}};
// A starved worker needs up to this many times the CPU time, to refill its caches after each stop.
constexpr double kMaxStarvedCpuRatio = 2;

double compute_step_ratio(const StepSample& sample) { return sample.step_seconds / sample.critical_seconds; }

// Empty if there are too few samples.
Window select_window(const std::deque<StepSample>& samples, WindowLength length) {
  for (auto first = samples.end(); first != samples.begin();) {
    --first;
    if (samples.end() - first >= length.step_count && samples.back().time - first->time >= length.duration) {
      return {first, samples.end()};
    }
  }
  return {samples.end(), samples.end()};
}

template <typename Predicate>
bool is_sustained(const Window& window, PartitionId partition, Predicate predicate) {
  ptrdiff_t exception_count = std::ssize(window) / kSamplesPerException;
  return !window.empty() && std::ranges::all_of(window, [&](const StepSample& sample) {
    return predicate(sample.partitions[partition]) || exception_count-- > 0;
  });
}

double compute_observed_median(const Window& window, PartitionId partition,
                               double PartitionObservation::* ratio) {
  return compute_median_of(window,
                           [&](const StepSample& sample) { return sample.partitions[partition].*ratio; });
}

// Starvation is not noise, so it needs no more than the slowdown that names a straggler.
bool is_computing_slowly(const Window& window, PartitionId partition, double slowdown) {
  return is_sustained(window, partition, [&](const PartitionObservation& step) {
    return step.cause == StragglerCause::kCompute &&
           (step.slowdown > slowdown || step.starvation > kStarvedRatio);
  });
}

// A CPU quota stops a worker in bursts, also while it waits for its network thread, so some steps look
// normal. So do those of a trial share, which is too large as soon as starvation makes it the last to finish.
bool is_throttled(const Window& window, PartitionId partition, double planned_speed) {
  const bool is_last_trial = planned_speed > kShareLimits.back().share_bound && planned_speed < 1;
  const auto is_starved = [&](const StepSample& sample) {
    const PartitionObservation& step = sample.partitions[partition];
    const double ratio = std::min(step.starvation, step.slowdown);
    return (ratio > kThrottledRatio && step.critical_seconds > kThrottledStepShare * sample.step_seconds) ||
           (is_last_trial && ratio > 1 / kSpeedMargin && step.critical_seconds == sample.critical_seconds);
  };
  return 2 * std::ranges::count_if(window, is_starved) > std::ssize(window);
}

// Workers move blocks by themselves, so one is slow only if it keeps delaying the steps without losing any.
bool is_slow_despite_moves(const Window& window, PartitionId partition) {
  return is_computing_slowly(window, partition, kLongestWindowSlowdown) &&
         std::ranges::all_of(window, [&](const StepSample& sample) {
           return sample.partitions[partition].movable_block_count ==
                  window.back().partitions[partition].movable_block_count;
         });
}

// Fixed costs inflate the CPU time of a reduced share, so only a whole one shows the processor's speed.
SlowdownSource find_slowdown_source(const Window& window, PartitionId partition,
                                    const PartitionTiming& timing) {
  const bool is_whole_share = timing.planned_speed == 1;
  if (is_sustained(window, partition,
                   [](const PartitionObservation& step) { return step.starvation < 1 / kSpeedMargin; })) {
    return is_whole_share || timing.slowdown_source == SlowdownSource::kProcessor ? SlowdownSource::kProcessor
                                                                                  : SlowdownSource::kUnknown;
  }
  const double starvation = compute_observed_median(window, partition, &PartitionObservation::starvation);
  const double slowdown = compute_observed_median(window, partition, &PartitionObservation::slowdown);
  const bool is_only_starved = is_whole_share
                                   ? starvation > kStarvedRatio && slowdown < kMaxStarvedCpuRatio * starvation
                                   : timing.slowdown_source == SlowdownSource::kStarvation;
  return is_only_starved ? SlowdownSource::kStarvation : SlowdownSource::kUnknown;
}

// Fixed costs make a small partition look slow, and so does a processor that is still slow. Unless the
// processor is known to be healthy, the share rises only as far as the slowdown proves it can. The next
// window then has a smaller part of fixed costs.
double estimate_recovered_speed(const Window& window, PartitionId partition, const PartitionTiming& timing) {
  const auto is_slowdown_below = [&](double slowdown) {
    return is_sustained(window, partition, [&](const PartitionObservation& step) {
      return step.slowdown < slowdown && step.starvation <= kStarvedRatio;
    });
  };
  const bool was_only_starved = timing.slowdown_source == SlowdownSource::kStarvation;
  const double busy_ratio = was_only_starved ? kSpeedMargin : kRecoveredBusyRatio;
  if (timing.planned_speed == 1 ||
      !is_slowdown_below(std::max(busy_ratio / timing.planned_speed, 1 / kSpeedMargin))) {
    return timing.planned_speed;
  }
  const double slowdown = compute_observed_median(window, partition, &PartitionObservation::slowdown);
  const double speed = was_only_starved || slowdown < 1 / kSpeedMargin ? 1 : kSpeedMargin / slowdown;
  const auto* limit =
      std::ranges::upper_bound(kShareLimits, timing.planned_speed, {}, &ShareLimit::share_bound);
  return limit == kShareLimits.end() || timing.slowdown_source == SlowdownSource::kProcessor
             ? speed
             : std::min(speed, limit->trial_share);
}

double estimate_speed(const Window& window, PartitionId partition, StragglerCause cause,
                      const PartitionTiming& timing) {
  if (cause == StragglerCause::kNetwork) {
    return timing.planned_speed / compute_median_of(window, compute_step_ratio);
  }
  if (cause == StragglerCause::kCompute) {
    // A core that happens to be fast now hides a part of the starvation, and will not stay fast.
    const double slowdown = compute_median_of(window, [&](const StepSample& sample) {
      return std::max(sample.partitions[partition].slowdown, sample.partitions[partition].starvation);
    });
    // The cause may come from a longer window, which is no evidence of a recovery.
    return std::min(kSpeedMargin / slowdown, timing.planned_speed);
  }
  return estimate_recovered_speed(window, partition, timing);
}

// The median, over the samples, of the highest critical_seconds among the partitions without a cause.
double compute_healthy_critical_seconds(const Window& window, std::span<const StragglerCause> causes) {
  return compute_median_of(window, [&](const StepSample& sample) {
    double seconds = 0;
    for (size_t index = 0; index < causes.size(); ++index) {
      seconds = std::max(
          seconds, causes[index] == StragglerCause::kNone ? sample.partitions[index].critical_seconds : 0);
    }
    return seconds;
  });
}

}  // namespace

void StragglerDetector::RunningMean::add_value(double value) {
  value_count_ = std::min(value_count_ + 1, kBaselineStepCount);
  mean_ += (value - mean_) / value_count_;
}

void StragglerDetector::add_step(Step step, Instant now, std::span<const PartitionTiming> timings) {
  std::optional<StepSample> sample =
      make_step_sample(step, now, timings, baseline_step_ratio_.get_value_or(kCertainStepRatio));
  if (!sample) {
    return;
  }
  latest_timings_.assign(timings.begin(), timings.end());
  samples_.push_back(std::move(*sample));
  update_baselines();
  if (const Window window = select_window(samples_, kLongestWindow); !window.empty()) {
    samples_.erase(samples_.begin(), window.begin());
  }
}

void StragglerDetector::update_baselines() {
  baseline_slowdowns_.resize(latest_timings_.size());
  for (size_t index = 0; index < latest_timings_.size(); ++index) {
    if (const PartitionObservation& step = samples_.back().partitions[index];
        step.cause != StragglerCause::kCompute) {
      baseline_slowdowns_[index].add_value(step.slowdown);
    }
  }
  // The round trip rises a few steps after the step time, so a step counts only after those.
  const Window window = select_window(samples_, {kNamingWindowSteps, Duration{}});
  if (!window.empty() && std::ranges::all_of(window, [](const StepSample& sample) {
        return std::ranges::count(sample.partitions, StragglerCause::kNetwork,
                                  &PartitionObservation::cause) == 0;
      })) {
    baseline_step_ratio_.add_value(std::min(compute_step_ratio(window.front()), kCertainStepRatio));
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

SpeedEstimate StragglerDetector::estimate_speeds() const {
  const Window window = select_window(samples_, kShortWindow);
  if (window.empty()) {
    return {};
  }
  const Window long_window = select_window(samples_, kLongWindow);
  const Window longest_window = select_window(samples_, kLongestWindow);
  // A partition whose link has always been the bottleneck may only have the most rows to send.
  const bool are_steps_slow =
      compute_median_of(window, compute_step_ratio) >
      std::min(kCertainStepRatio, kNetworkSlowdown * baseline_step_ratio_.get_value_or(kCertainStepRatio));
  const auto has_slow_link = [](const PartitionObservation& step) {
    return step.cause == StragglerCause::kNetwork;
  };
  SpeedEstimate estimate;
  for (PartitionId partition = 0; partition < latest_timings_.size(); ++partition) {
    const PartitionTiming& timing = latest_timings_[partition];
    const double long_window_slowdown =
        std::min(kLongWindowSlowdown,
                 kSlowdownOverBaseline * baseline_slowdowns_[partition].get_value_or(kLongWindowSlowdown));
    const bool is_slow =
        timing.movable_block_count > 0
            ? is_slow_despite_moves(timing.movable_block_count == 1 ? long_window : longest_window, partition)
            : is_computing_slowly(window, partition, kShortWindowSlowdown) ||
                  is_computing_slowly(long_window, partition, long_window_slowdown) ||
                  is_computing_slowly(longest_window, partition, kLongestWindowSlowdown) ||
                  is_throttled(long_window, partition, timing.planned_speed);
    const StragglerCause cause = is_slow ? StragglerCause::kCompute
                                 : are_steps_slow && is_sustained(window, partition, has_slow_link)
                                     ? StragglerCause::kNetwork
                                     : StragglerCause::kNone;
    estimate.causes.push_back(cause);
    estimate.speeds.push_back(estimate_speed(window, partition, cause, timing));
    estimate.slowdown_sources.push_back(is_slow ? find_slowdown_source(window, partition, timing)
                                                : timing.slowdown_source);
  }
  estimate.critical_seconds = compute_median_of(window, &StepSample::critical_seconds);
  estimate.healthy_critical_seconds = compute_healthy_critical_seconds(window, estimate.causes);
  if (std::ranges::count(estimate.causes, StragglerCause::kNetwork) > 0) {
    estimate.critical_seconds = compute_median_of(window, &StepSample::step_seconds);
    estimate.healthy_critical_seconds *= baseline_step_ratio_.get_value_or(1);
  }
  return estimate;
}

double estimate_step_gain(const SpeedEstimate& estimate, std::span<const double> planned_speeds,
                          std::span<const double> new_speeds) {
  const double planned_capacity = std::accumulate(planned_speeds.begin(), planned_speeds.end(), 0.0);
  const double new_capacity = std::accumulate(new_speeds.begin(), new_speeds.end(), 0.0);
  return estimate.critical_seconds - estimate.healthy_critical_seconds * planned_capacity / new_capacity;
}

}  // namespace halograph
