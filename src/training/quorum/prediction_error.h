// Measures how well the gradient of a late partition would be predicted, also while none is late.
//
// GroupEstimator assumes that a partition's deviation from its share of the job's gradient stays constant. So
// the error of a prediction is the change of that deviation since the previous step. Dropout causes it, and
// so does a direction of the weights that only some partitions' losses depend on. See
// journal/quorum-prediction-errors.md.
#pragma once

#include <span>
#include <vector>

namespace halograph {

class PredictionErrorMonitor {
 public:
  // `training_share` is this partition's share of the training nodes.
  explicit PredictionErrorMonitor(double training_share)
      : training_share_(static_cast<float>(training_share)) {}

  // Takes this partition's gradient of a step.
  void observe_pass(std::span<const float> gradient) {
    own_gradient_.assign(gradient.begin(), gradient.end());
  }

  // Takes the job's gradient of the same step, and the sum of get_own_error that the update's passes carried.
  void observe_update(std::span<const float> gradient, double error_sum);

  // This partition's squared error in the last update. It is a mean over the weights, each relative to the
  // recent mean square of its gradient, because the optimizers normalize the scales of the weights too.
  double get_own_error() const { return own_error_; }

  // Whether predicting partitions with `late_share` of the nodes is harmless. It is the same on all
  // partitions, and false until enough steps have been measured.
  bool is_prediction_accurate(double late_share) const;

 private:
  float training_share_;
  std::vector<float> own_gradient_;
  std::vector<float> deviations_;
  std::vector<float> mean_squares_;
  double own_error_ = 0;
  double average_error_sum_ = 1;
};

}  // namespace halograph
