// The smoothed measurements from which the accuracy policy decides.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/optimizer.h"
#include "training.pb.h"
#include "training/accuracy_parameters.h"

namespace halograph {

// Of an evaluation, which has no dropout.
struct EvaluatedLosses {
  double train_loss = 0;
  double validation_loss = 0;
  double validation_error = 0;  // see compute_validation_error
};

// All-reduced values of one step, which are identical on every partition.
struct StepObservation {
  double loss = 0;
  std::vector<double> curvatures;  // by exchange point; zeros in a fresh step
  bool has_stale_rows = true;
  // Of the model before the update. Present if the policy needs it and the graph has validation nodes.
  std::optional<EvaluatedLosses> evaluated_losses;
  // Whether these values are of a fresh pass that replaced a non-finite one of the stale mode.
  bool is_repeated_pass = false;
  // The share of config.learning_rate that the schedule gives this step's update.
  double schedule_factor = 1;
  // Whether an evaluation may end the job.
  bool has_stopping_rule = false;
};

class StepSignals {
 public:
  StepSignals(const ModelSpec& spec, const OptimizerTraits& traits, const AccuracyParameters& parameters);

  const proto::StepSignalsState& get_state() const { return state_; }
  // Throws kCorruption if `state` is that of a model with another layer count.
  void restore_state(const proto::StepSignalsState& state);

  // Follows the pass of every step.
  void add_step(Step step, const StepObservation& observation);

  // Discards the measurements of an earlier level.
  void start_period();

  // The remaining methods describe the latest add_step, and their results are relative to the loss scale.

  // Below 1 only if the loss scale is at its floor. Always positive.
  double get_baseline() const;

  // How far the loss is above its baseline, beyond its recent fluctuation.
  double get_loss_rise() const { return loss_rise_; }

  // Every limit is a share of the loss, which presumes that its minimum is 0. A captured loss may be lower.
  bool has_loss_scale() const { return !(state_.previous_loss() < 0); }

  // The largest curvature of any exchange point, less the part that the decrease of the loss explains.
  double get_overshoot() const;

  // The average increase of the loss from one step to the next. Zero if dropout alone can explain it.
  double get_fluctuation() const;

  // Negative while the smoothed loss rises.
  double get_decrease_per_step() const;

  // Whether the smoothed loss falls by less than `share` of itself per step. The floor of the loss scale does
  // not apply, so a vanishing loss still falls.
  bool is_decrease_below(double share) const;

  // Whether any update after the initial ones has raised the loss.
  bool has_loss_risen() const { return state_.average_step_increase() > 0; }

  // Whether the loss falls by more than `share` of itself per step, both over the last staleness window and
  // over the last few steps.
  bool is_decrease_steady(double share) const;

  // Names a measurement that exceeds `limit_factor` times its limit, with its value. Empty if there is none.
  std::string describe_excess(Step step, double limit_factor) const;

 private:
  // Where the cross-entropy is far below that of guessing, a large relative change of it moves few
  // predictions, so the scale is the baseline with a floor.
  double get_loss_scale() const;
  double get_explained_curvature() const;
  std::string describe_curvature_excess(Step step, double limit_factor) const;

  AccuracyParameters parameters_;
  double window_step_count_;
  double dropout_;
  bool has_fast_start_;
  double min_loss_scale_;
  int point_count_;
  proto::StepSignalsState state_;

  double loss_rise_ = 0;
  // Zero unless the latest step followed an initial update and had stale rows.
  double initial_loss_change_ = 0;
  bool is_repeated_pass_ = false;
};

}  // namespace halograph
