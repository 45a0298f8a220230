#include "training/slowdown_estimator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace halograph {
namespace {

// journal/move-policy.md has the replays that chose these.
constexpr size_t kMaxSampleCount = 64;
constexpr size_t kMinSampleCount = 3;
// The noise of real machines has a long tail, in which a lower threshold finds false changes.
constexpr double kChangeStandardErrors = 8;
// In a worker's noise, the typical noise has the weight of this many samples.
constexpr double kPriorSampleCount = 16;

// For normal noise.
constexpr double kDeviationPerMeanDifference = 0.886;
constexpr double kDeviationPerMeanDeviation = 1.253;

double compute_relative_difference(double first, double second) {
  return 2 * std::abs(first - second) / (first + second);
}

}  // namespace

void SlowdownEstimator::add_sample(double slowdown, double typical_noise) {
  if (!samples_.empty()) {
    difference_count_ = std::min(difference_count_ + 1, kMaxSampleCount / 2);
    mean_difference_ += (compute_relative_difference(slowdown, samples_.back()) - mean_difference_) /
                        static_cast<double>(difference_count_);
  }
  samples_.push_back(slowdown);
  const size_t changed_count = count_changed_samples(std::max(get_noise(), typical_noise));
  const size_t kept_count = changed_count > 0 ? changed_count : std::min(samples_.size(), kMaxSampleCount);
  samples_.erase(samples_.begin(), samples_.end() - static_cast<ptrdiff_t>(kept_count));
}

double SlowdownEstimator::get_noise() const {
  return std::max(kDeviationPerMeanDifference * mean_difference_, kMinNoise);
}

size_t SlowdownEstimator::count_changed_samples(double noise) const {
  const double total = std::accumulate(samples_.begin(), samples_.end(), 0.0);
  double best_score = kChangeStandardErrors * kChangeStandardErrors * noise * noise;
  size_t best_count = 0;
  double recent_sum = samples_.back();
  double recent_max = samples_.back();
  for (size_t count = 2; count < samples_.size(); ++count) {
    recent_sum += samples_[samples_.size() - count];
    recent_max = std::max(recent_max, samples_[samples_.size() - count]);
    const auto recent_count = static_cast<double>(count);
    const auto earlier_count = static_cast<double>(samples_.size() - count);
    const double earlier_mean = (total - recent_sum) / earlier_count;
    // A rise counts without its longest step, which may be a single pause.
    const double recent_mean = std::min(
        recent_sum / recent_count, std::max((recent_sum - recent_max) / (recent_count - 1), earlier_mean));
    const double difference = compute_relative_difference(recent_mean, earlier_mean);
    const double score = difference * difference / (1 / recent_count + 1 / earlier_count);
    if (score > best_score) {
      best_score = score;
      best_count = count;
    }
  }
  // The most significant change may be too recent to be certain.
  return best_count >= kMinSampleCount ? best_count : 0;
}

SlowdownEstimate SlowdownEstimator::estimate_slowdown(double typical_noise) const {
  if (samples_.size() < kMinSampleCount) {
    return {};
  }
  // A single long step predicts no other, so it counts as the second longest.
  double largest = 0;
  double second_largest = 0;
  for (const double sample : samples_) {
    second_largest = std::max(second_largest, std::min(sample, largest));
    largest = std::max(largest, sample);
  }
  const auto count = static_cast<double>(samples_.size());
  double sum = 0;
  for (const double sample : samples_) {
    sum += std::min(sample, second_largest);
  }
  const double mean = sum / count;
  double deviation_sum = 0;
  for (const double sample : samples_) {
    deviation_sum += std::abs(std::min(sample, second_largest) - mean);
  }
  const double noise =
      (kDeviationPerMeanDeviation * deviation_sum / mean + kPriorSampleCount * typical_noise) /
      (count + kPriorSampleCount);
  return {mean * (1 + noise) / (1 + typical_noise), std::max(noise, typical_noise) / std::sqrt(count)};
}

}  // namespace halograph
