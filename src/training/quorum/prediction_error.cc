#include "training/quorum/prediction_error.h"

#include <algorithm>
#include <limits>

#include "common/error.h"

namespace halograph {
namespace {

// The expected squared error of an update's gradient, relative to the gradient's square.
constexpr double kMaxUpdateError = 0.003;
constexpr double kErrorAveragingRate = 1.0 / 8;
constexpr float kSquareAveragingRate = 1.0F / 32;

}  // namespace

void PredictionErrorMonitor::observe_update(std::span<const float> gradient, double error_sum) {
  check_invariant(own_gradient_.size() >= gradient.size(), "observe_pass precedes observe_update");
  deviations_.resize(gradient.size());
  mean_squares_.resize(gradient.size());
  double relative_error_sum = 0;
  double trained_weight_count = 0;
  for (size_t index = 0; index < gradient.size(); ++index) {
    const float deviation = own_gradient_[index] - training_share_ * gradient[index];
    const float error = deviation - deviations_[index];
    deviations_[index] = deviation;
    float& mean_square = mean_squares_[index];
    mean_square += kSquareAveragingRate * (gradient[index] * gradient[index] - mean_square);
    // A weight without a gradient, as of an all-zero feature or an inactive unit, would only dilute the mean.
    if (gradient[index] == 0) {
      continue;
    }
    ++trained_weight_count;
    // The cap keeps a single weight whose gradient cancels out from deciding the mean.
    relative_error_sum +=
        std::min(1.0F, error * error / std::max(mean_square, std::numeric_limits<float>::min()));
  }
  own_error_ = relative_error_sum / std::max(trained_weight_count, 1.0);
  average_error_sum_ += kErrorAveragingRate * (error_sum - average_error_sum_);
}

bool PredictionErrorMonitor::is_prediction_accurate(double late_share) const {
  return late_share * average_error_sum_ <= kMaxUpdateError;
}

}  // namespace halograph
