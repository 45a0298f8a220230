// One update of the weights: the optimizer's step, and two filters.
//
// Delay compensation. A cached boundary gradient belongs to weights of up to S steps ago. That delay feeds
// any oscillation of the weights, and an optimizer with momentum has too little friction to absorb it. Adding
// a multiple of the step's difference from the recent steps has the opposite phase, and cancels it
// (journal/oscillation.md).
//
// Averaging. The model of an approximate job, or of an optimizer whose traits ask for it, is a running
// average of the optimizer's weights, so the result does not depend on the phase of an oscillation in the
// last step.
#pragma once

#include <span>
#include <vector>

#include "model/optimizer.h"
#include "training.pb.h"
#include "training/model_state.h"

namespace halograph {

// Whether the job has a running average because it is approximate, and not as a part of its optimizer.
bool averages_approximate_weights(const JobConfig& config);

// The results are bit-identical on every instruction set.
class WeightUpdater {
 public:
  // Throws kCorruption unless the arrays of `state` have the size that `spec` requires. `optimizer` must
  // outlive the updater.
  WeightUpdater(const ModelSpec& spec, const Optimizer& optimizer, const proto::ModelState& state);

  void store_state(proto::ModelState& state) const;

  // `compensation_gain` is at least 0.
  void apply_update(const ReducedSums& sums, double compensation_gain = 0);

  // The weights of the next training pass, with the optimizer's state.
  const Parameters& get_parameters() const { return parameters_; }

  // The weights that are evaluated, digested and exported.
  std::span<const float> get_model_weights() const { return model_weights_; }

  // The share of the earlier average in the model's weights after the last update.
  float get_average_decay() const;

 private:
  void compensate_delay(double gain);
  void update_model_weights();

  const Optimizer& optimizer_;
  OptimizerTraits traits_;
  Step unaveraged_step_count_ = 0;  // the first updates, which the average omits
  float step_averaging_rate_;
  Parameters parameters_;
  std::vector<float> model_weights_;
  std::vector<float> average_step_;      // empty without compensation
  std::vector<float> previous_weights_;  // scratch space
};

}  // namespace halograph
