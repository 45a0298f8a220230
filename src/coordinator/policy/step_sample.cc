#include "coordinator/policy/step_sample.h"

#include <algorithm>
#include <map>

#include "common/median.h"

namespace halograph {
namespace {

// The slowdown from which the cause of a partition is kCompute, without and with starvation.
constexpr double kStragglerSlowdown = 1.6;
constexpr double kStarvedSlowdown = 1.25;
// Smaller differences are within the jitter of the operating system's scheduler.
constexpr double kMinimumDelaySeconds = 0.002;
// A worker that mostly waits does not determine the step time.
constexpr double kBusyStepShare = 0.4;
constexpr double kRoundTripRatio = 6;
constexpr double kRoundTripStepShare = 0.25;

double divide_or_zero(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

// The busy time in which the thread ran, was stopped or was blocked. The run-queue time includes wake-ups
// after waits for peers, so the CPU time is a lower bound.
double compute_unqueued_seconds(const PartitionTiming& timing) {
  const bool is_queue_unknown =
      timing.is_oversubscribed && timing.cpu_seconds > 0 && timing.run_queue_seconds == 0;
  const double seconds = is_queue_unknown ? 0 : timing.busy_seconds - timing.run_queue_seconds;
  return std::min(timing.busy_seconds, std::max(seconds, timing.cpu_seconds));
}

// The busy times without the order in which a scheduler ran the workers that share cores. The delay that all
// of them have in common remains, unless the cluster's own jobs cause it.
std::vector<double> compute_attributable_seconds(std::span<const PartitionTiming> timings) {
  std::map<size_t, std::vector<double>> queue_factors;
  for (const PartitionTiming& timing : timings) {
    if (timing.core_set_index) {
      queue_factors[*timing.core_set_index].push_back(
          divide_or_zero(timing.busy_seconds, compute_unqueued_seconds(timing)));
    }
  }
  std::map<size_t, double> common_factors;
  for (const auto& [core_set_index, factors] : queue_factors) {
    common_factors[core_set_index] = compute_median(factors);
  }
  std::vector<double> seconds;
  for (const PartitionTiming& timing : timings) {
    if (timing.is_oversubscribed) {
      seconds.push_back(compute_unqueued_seconds(timing));
    } else if (timing.core_set_index) {
      seconds.push_back(compute_unqueued_seconds(timing) * common_factors[*timing.core_set_index]);
    } else {
      seconds.push_back(timing.busy_seconds);
    }
  }
  return seconds;
}

// Each of `seconds` over the partition's `divisor`, relative to the median. All are 0 if the median is.
std::vector<double> compute_relative_rates(std::vector<double> seconds,
                                           std::span<const PartitionTiming> timings,
                                           double PartitionTiming::* divisor) {
  for (size_t index = 0; index < seconds.size(); ++index) {
    seconds[index] = divide_or_zero(seconds[index], timings[index].*divisor);
  }
  const double median = compute_median(seconds);
  for (double& rate : seconds) {
    rate = divide_or_zero(rate, median);
  }
  return seconds;
}

}  // namespace

std::optional<StepSample> make_step_sample(Step step, Instant time, std::span<const PartitionTiming> timings,
                                           double usual_step_ratio) {
  std::vector<double> busy_seconds(timings.size());
  std::ranges::transform(timings, busy_seconds.begin(), &PartitionTiming::busy_seconds);
  const std::vector<double> own_seconds = compute_attributable_seconds(timings);
  const auto compute_ratios = [&](double PartitionTiming::* divisor) {
    // Subtracting the run-queue time exaggerates a stop, so the ratio of the whole busy times is a bound.
    std::vector<double> ratios = compute_relative_rates(own_seconds, timings, divisor);
    std::ranges::transform(ratios, compute_relative_rates(busy_seconds, timings, divisor), ratios.begin(),
                           std::ranges::min);
    return ratios;
  };
  const std::vector<double> slowdowns = compute_ratios(&PartitionTiming::expected_seconds);
  if (compute_median(slowdowns) == 0) {
    return std::nullopt;
  }
  const std::vector<double> starvations = compute_ratios(&PartitionTiming::cpu_seconds);
  StepSample sample{
      .step = step, .time = time, .step_seconds = compute_median_of(timings, [](const auto& timing) {
                                    return timing.busy_seconds + timing.wait_seconds;
                                  })};

  const double median_reference_seconds = compute_median_of(timings, &PartitionTiming::reference_seconds);
  const double median_seconds = compute_median(own_seconds);
  const double min_busy_seconds =
      std::max(median_seconds + kMinimumDelaySeconds, kBusyStepShare * sample.step_seconds);
  // A step that the link has slowed may last any number of round trips.
  const double usual_step_seconds =
      std::min(sample.step_seconds, usual_step_ratio * std::ranges::max(busy_seconds));
  const double round_trip_threshold =
      std::max({kRoundTripRatio * compute_median_of(timings, &PartitionTiming::round_trip_seconds),
                kMinimumDelaySeconds, kRoundTripStepShare * usual_step_seconds});
  for (size_t index = 0; index < timings.size(); ++index) {
    // Starvation and the processor's speed need no estimate, so they decide within that one's uncertainty.
    const double processor_slowdown =
        std::max(divide_or_zero(timings[index].reference_seconds, median_reference_seconds), 1.0);
    PartitionObservation observation{
        .critical_seconds = busy_seconds[index],
        .slowdown = std::clamp(starvations[index] * processor_slowdown, slowdowns[index],
                               slowdowns[index] * timings[index].max_overestimate),
        .starvation = starvations[index],
        .movable_block_count = timings[index].movable_block_count};
    const double threshold = observation.starvation > kStarvedRatio ? kStarvedSlowdown : kStragglerSlowdown;
    if (observation.slowdown > threshold &&
        own_seconds[index] > std::max(threshold * median_seconds, min_busy_seconds)) {
      observation.cause = StragglerCause::kCompute;
    } else if (timings[index].round_trip_seconds > round_trip_threshold) {
      observation.cause = StragglerCause::kNetwork;
    }
    sample.critical_seconds = std::max(sample.critical_seconds, observation.critical_seconds);
    sample.partitions.push_back(observation);
  }
  return sample;
}

}  // namespace halograph
