#include "coordinator/policy/straggler_detector.h"

#include <algorithm>
#include <ranges>

#include "common/median.h"

namespace halograph {
namespace {

// A partition is named if it had the same cause in this many of the last kNamingWindowSteps.
constexpr int kNamingSteps = 4;
constexpr int kNamingWindowSteps = 5;
constexpr size_t kSampleCount = 12;

// A step adds its slowdown above this multiple of its usual one, up to a maximum, and any other step
// subtracts that maximum. So a partition is hopeless after 12 steps at the earliest.
constexpr double kHealthySlowdown = 1.7;
constexpr double kMaxStepEvidence = 1.3;
constexpr double kEvidenceLimit = 11.5 * kMaxStepEvidence;
// Noise lasts for a time, so shorter steps count in proportion.
constexpr double kFullStepSeconds = 0.25;
// While a worker can still give blocks away, its targets get the time to load them.
constexpr double kMovableBlocksWeight = 0.125;

// A CPU quota stops a worker in bursts, also while it waits for its network thread, so many of its steps look
// normal. The others have this slowdown and starvation, are busy for this share of the step, and count twice.
constexpr double kThrottledRatio = 5;
constexpr double kThrottledStepShare = 0.25;

// A slow link counts if steps are this much longer than they were, or than the computation in them. A
// partition whose link has always been the bottleneck may only have the most rows to send.
constexpr double kNetworkSlowdown = 1.2;
constexpr double kCertainStepRatio = 4;

double compute_step_ratio(const StepSample& sample) { return sample.step_seconds / sample.critical_seconds; }

bool has_slow_link(const StepSample& sample) {
  return std::ranges::count(sample.partitions, StragglerCause::kNetwork, &PartitionObservation::cause) > 0;
}

}  // namespace

void StragglerDetector::RunningMean::add_value(double value) {
  constexpr int kMaxValueCount = 100;
  value_count_ = std::min(value_count_ + 1, kMaxValueCount);
  mean_ += (value - mean_) / value_count_;
}

void StragglerDetector::add_step(std::span<const PartitionTiming> timings) {
  std::optional<StepSample> sample = make_step_sample(timings, get_usual_step_ratio());
  if (!sample) {
    return;
  }
  if (samples_.size() == kSampleCount) {
    samples_.pop_front();
  }
  samples_.push_back(std::move(*sample));
  update_usual_step_ratio();
  evidence_.resize(timings.size());
  for (PartitionId partition = 0; partition < timings.size(); ++partition) {
    add_evidence(samples_.back(), partition);
  }
}

double StragglerDetector::get_usual_step_ratio() const {
  return usual_step_ratio_.get_value_or(kCertainStepRatio);
}

// The round trip rises a few steps after the step time, so a step counts only after those.
void StragglerDetector::update_usual_step_ratio() {
  if (samples_.size() >= kNamingWindowSteps &&
      std::none_of(samples_.end() - kNamingWindowSteps, samples_.end(), has_slow_link)) {
    const double ratio =
        std::min(compute_step_ratio(*(samples_.end() - kNamingWindowSteps)), kCertainStepRatio);
    usual_step_ratio_.add_value(ratio);
  }
}

void StragglerDetector::add_evidence(const StepSample& sample, PartitionId partition) {
  const PartitionObservation& step = sample.partitions[partition];
  Evidence& evidence = evidence_[partition];
  if (std::exchange(evidence.movable_block_count, step.movable_block_count) != step.movable_block_count &&
      evidence.cause == StragglerCause::kCompute) {
    evidence.sum = 0;
  }
  if (step.cause != StragglerCause::kCompute) {
    evidence.usual_slowdown.add_value(step.slowdown);
  }
  const double healthy_slowdown = kHealthySlowdown * evidence.usual_slowdown.get_value_or(1);
  StragglerCause cause = step.cause;
  double term = -kMaxStepEvidence;
  if (std::min(step.starvation, step.slowdown) > kThrottledRatio &&
      step.critical_seconds > kThrottledStepShare * sample.step_seconds) {
    cause = StragglerCause::kCompute;
    term = 2 * kMaxStepEvidence;
  } else if (cause == StragglerCause::kCompute) {
    // Starvation is not noise, so it needs no more than the slowdown that names a straggler.
    term = step.starvation > kStarvedRatio ? kMaxStepEvidence
                                           : std::min(step.slowdown - healthy_slowdown, kMaxStepEvidence);
  } else if (cause == StragglerCause::kNetwork &&
             compute_step_ratio(sample) >
                 std::min(kCertainStepRatio, kNetworkSlowdown * get_usual_step_ratio())) {
    term = kMaxStepEvidence;
  }
  if (term > 0) {
    evidence.cause = cause;
    term *= cause == StragglerCause::kCompute && step.movable_block_count > 1 ? kMovableBlocksWeight : 1;
  }
  const double weight =
      std::min(std::max(sample.step_seconds, sample.critical_seconds) / kFullStepSeconds, 1.0);
  evidence.sum = std::clamp(evidence.sum + weight * term, 0.0, kEvidenceLimit + 2 * kMaxStepEvidence);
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

double StragglerDetector::get_step_seconds() const {
  return samples_.empty() ? 0 : compute_median_of(samples_, &StepSample::step_seconds);
}

StragglerReport StragglerDetector::find_hopeless_partitions() const {
  const auto is_hopeless = [](const Evidence& evidence) { return evidence.sum >= kEvidenceLimit; };
  StragglerReport report;
  if (std::ranges::none_of(evidence_, is_hopeless)) {
    return report;
  }
  for (const Evidence& evidence : evidence_) {
    report.causes.push_back(is_hopeless(evidence) ? evidence.cause : StragglerCause::kNone);
  }
  report.step_seconds = compute_median_of(samples_, &StepSample::critical_seconds);
  report.healthy_step_seconds = compute_median_of(samples_, [&](const StepSample& sample) {
    double seconds = 0;
    for (size_t index = 0; index < report.causes.size(); ++index) {
      if (report.causes[index] == StragglerCause::kNone) {
        seconds = std::max(seconds, sample.partitions[index].critical_seconds);
      }
    }
    return seconds;
  });
  if (std::ranges::count(report.causes, StragglerCause::kNetwork) > 0) {
    report.step_seconds = get_step_seconds();
    report.healthy_step_seconds *= usual_step_ratio_.get_value_or(1);
  }
  return report;
}

}  // namespace halograph
