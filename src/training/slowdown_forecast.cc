#include "training/slowdown_forecast.h"

#include <algorithm>
#include <cmath>

#include "training/slowdown_estimator.h"

namespace halograph {
namespace {

// journal/slowest-machine.md has the replays that chose these.
constexpr double kLastStepWeight = 0.7;
constexpr double kDecayPerStep = 1 - 1.0 / 64;
// A longer step is a pause, which says little about the next one.
constexpr double kMaxDeviationFactor = 3;
// The persistence counts as 0 within this many standard errors.
constexpr double kMinStandardErrors = 5;
constexpr double kMinPooledSampleCount = 32;

}  // namespace

void SlowdownForecast::add_sample(PartitionId partition, double slowdown, double mean_slowdown) {
  slowdown = std::min(slowdown, kMaxDeviationFactor * mean_slowdown);
  double& recent_slowdown = recent_slowdowns_[partition];
  const double x = recent_slowdown / mean_slowdown - 1;
  const double y = slowdown / mean_slowdown - 1;
  ++sample_count_;
  xx_sum_ += x * x;
  xy_sum_ += x * y;
  yy_sum_ += y * y + kMinNoise * kMinNoise;
  recent_slowdown += kLastStepWeight * (slowdown - recent_slowdown);
}

void SlowdownForecast::end_step() {
  const bool is_significant = sample_count_ >= kMinPooledSampleCount &&
                              xy_sum_ > kMinStandardErrors * std::sqrt(xx_sum_ * yy_sum_ / sample_count_);
  persistence_ = is_significant ? std::min(xy_sum_ / xx_sum_, 1.0) : 0;
  for (double* sum : {&sample_count_, &xx_sum_, &xy_sum_, &yy_sum_}) {
    *sum *= kDecayPerStep;
  }
}

}  // namespace halograph
