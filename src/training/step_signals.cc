#include "training/step_signals.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "common/error.h"
#include "exchange/schedule.h"
#include "program/compiler.h"

namespace halograph {
namespace {

constexpr double kMinLossScale = 1e-30;

double update_average(double average, double value, double decay) {
  return decay * average + (1 - decay) * value;
}

// Integer arithmetic replaces log(class_count), so that the result is the same with every C library.
double get_min_loss_scale(const ModelSpec& spec, const AccuracyParameters& parameters) {
  const bool is_cross_entropy = spec.task == Task::kMulticlass && spec.config.loss != "focal" &&
                                (!spec.program || spec.program->training.losses == program::kNoValue);
  return is_cross_entropy && spec.output_count > 1
             ? parameters.min_loss_scale_per_bit * std::bit_width(spec.output_count - 1)
             : kMinLossScale;
}

}  // namespace

StepSignals::StepSignals(const ModelSpec& spec, const OptimizerTraits& traits,
                         const AccuracyParameters& parameters)
    : parameters_(parameters),
      window_step_count_(get_phase_count(has_stale_schedule(spec.config) ? spec.config : JobConfig{})),
      dropout_(spec.config.dropout),
      has_fast_start_(traits.has_fast_start),
      min_loss_scale_(get_min_loss_scale(spec, parameters)),
      point_count_(static_cast<int>(spec.config.layers - 1)) {
  restore_state({});
}

void StepSignals::restore_state(const proto::StepSignalsState& state) {
  if (!state.curvatures().empty() && state.curvatures_size() != point_count_) {
    throw_error(ErrorCode::kCorruption, "guard state has {} curvatures, expected {} for this job's model",
                state.curvatures_size(), point_count_);
  }
  state_ = state;
  state_.mutable_curvatures()->Resize(point_count_, 0);
}

double StepSignals::get_loss_scale() const { return std::max(state_.baseline_loss(), min_loss_scale_); }

double StepSignals::get_baseline() const {
  return std::max(state_.baseline_loss(), kMinLossScale) / get_loss_scale();
}

void StepSignals::add_step(Step step, const StepObservation& observation) {
  const double loss = observation.loss;
  const double window_decay = 1 - 1 / window_step_count_;
  for (int point = 0; point < point_count_; ++point) {
    state_.set_curvatures(
        point, update_average(state_.curvatures(point), observation.curvatures.at(point), window_decay));
  }
  if (step == 0) {
    state_.set_average_loss(loss);
    state_.set_window_loss(loss);
  }
  const bool is_initial = step <= parameters_.initial_step_count;
  is_repeated_pass_ = observation.is_repeated_pass;
  initial_loss_change_ = 0;
  if (observation.has_stale_rows && step < parameters_.initial_step_count) {
    const double change = (loss - state_.average_loss()) / std::max(state_.average_loss(), kMinLossScale);
    initial_loss_change_ = step == 1 && !has_fast_start_ ? change : std::max(change, 0.0);
  }
  loss_rise_ = 0;
  if (!is_initial) {
    if (!state_.has_initial_loss()) {
      state_.set_initial_loss(loss);
    }
    const double noise = parameters_.noise_margin * state_.average_step_increase();
    // One step's dropout masks can raise its loss by any amount, so the previous step must confirm a rise.
    const double confirmed_loss = dropout_ > 0 ? std::min(loss, state_.previous_loss()) : loss;
    loss_rise_ = (confirmed_loss - state_.baseline_loss() - noise) / get_loss_scale();
    const double increase = std::max(loss - state_.previous_loss(), 0.0);
    state_.set_average_step_increase(
        update_average(state_.average_step_increase(), increase, parameters_.baseline_decay));
  }
  const double average = update_average(state_.average_loss(), loss, parameters_.loss_decay);
  const double baseline = update_average(state_.baseline_loss(), average, parameters_.baseline_decay);
  state_.set_previous_loss(loss);
  state_.set_average_loss(average);
  state_.set_window_loss(update_average(state_.window_loss(), average, window_decay));
  state_.set_baseline_loss(is_initial ? average : std::min(average, baseline));
  state_.set_lowest_loss(is_initial ? average : std::min(average, state_.lowest_loss()));
}

void StepSignals::start_period() {
  std::ranges::fill(*state_.mutable_curvatures(), 0);
  state_.set_lowest_loss(state_.average_loss());
}

double StepSignals::get_explained_curvature() const {
  return parameters_.curvature_per_decrease * std::max(state_.window_loss() - state_.average_loss(), 0.0) /
         get_loss_scale();
}

double StepSignals::get_overshoot() const {
  double max_curvature = 0;
  for (const double curvature : state_.curvatures()) {
    max_curvature = std::max(max_curvature, curvature / get_loss_scale());
  }
  return max_curvature - get_explained_curvature();
}

// Dropout masks raise the loss of single steps while the weights improve steadily, so the smoothed loss must
// confirm a fluctuation.
double StepSignals::get_fluctuation() const {
  const bool is_confirmed = dropout_ == 0 || state_.average_loss() > state_.baseline_loss();
  return is_confirmed ? state_.average_step_increase() / get_loss_scale() : 0;
}

// An exponential average over n steps lags by n - 1.
double StepSignals::get_decrease_per_step() const {
  return (state_.window_loss() - state_.average_loss()) / (window_step_count_ - 1) / get_loss_scale();
}

bool StepSignals::is_decrease_below(double share) const {
  return get_decrease_per_step() * get_loss_scale() < share * state_.average_loss();
}

bool StepSignals::is_decrease_steady(double share) const {
  const double lag = parameters_.loss_decay / (1 - parameters_.loss_decay);
  const double decrease = std::min((state_.average_loss() - state_.previous_loss()) / lag,
                                   get_decrease_per_step() * get_loss_scale());
  return decrease > share * state_.average_loss();
}

std::string StepSignals::describe_curvature_excess(Step step, double limit_factor) const {
  // Dropout inflates the loss and weakens the curvature, so the limit shrinks with it.
  const double allowance =
      std::max(1 - 2 * dropout_, 0.0) *
      std::max(1 - static_cast<double>(step + 1) / parameters_.allowance_step_count, 0.0) *
      get_explained_curvature();
  const double limit = limit_factor * ((1 - dropout_) * parameters_.max_curvature + allowance);
  for (int point = 0; point < point_count_; ++point) {
    const double curvature = state_.curvatures(point) / get_loss_scale();
    if (!(curvature <= limit)) {
      return fmt::format(
          "the curvature behind the stale rows of layer {} is {:.1f}% of the loss scale (limit {:.1f}%)",
          point, 100 * curvature, 100 * limit);
    }
  }
  return {};
}

// The comparisons count NaN as an excess.
std::string StepSignals::describe_excess(Step step, double limit_factor) const {
  if (is_repeated_pass_) {
    return "cached rows gave a non-finite loss or gradient, so the pass was repeated with fresh rows";
  }
  if (std::abs(initial_loss_change_) > parameters_.max_initial_loss_change) {
    return fmt::format("an initial update changed the training loss by {:+.1f}% (limit {:.1f}%)",
                       100 * initial_loss_change_, 100 * parameters_.max_initial_loss_change);
  }
  if (!has_fast_start_ && step < parameters_.window_loss_ratio_step_count &&
      state_.window_loss() > parameters_.max_window_loss_ratio * state_.average_loss()) {
    return fmt::format("the training loss has fallen by {:.1f}% within a staleness window (limit {:.1f}%)",
                       100 * (1 - state_.average_loss() / state_.window_loss()),
                       100 * (1 - 1 / parameters_.max_window_loss_ratio));
  }
  if (std::string excess = describe_curvature_excess(step, limit_factor); !excess.empty()) {
    return excess;
  }
  // The floor of the loss scale hides an oscillation of a model that fits its training labels
  // (journal/oscillation-below-loss-floor.md). It applies only with dropout, whose masks raise a small loss
  // too.
  // Without dropout, only a cross-entropy below the resolution of fp32 is noise.
  const double min_scale_share = dropout_ > 0 ? 1 : std::numeric_limits<float>::epsilon();
  const double rise_scale = std::max(state_.baseline_loss(), min_scale_share * get_loss_scale());
  const double rise = (state_.average_loss() - state_.lowest_loss()) / rise_scale;
  const double limit = limit_factor * parameters_.max_loss_rise;
  if (!(rise <= limit)) {
    return fmt::format("the training loss has risen by {:.1f}% of the loss scale (limit {:.1f}%)", 100 * rise,
                       100 * limit);
  }
  return {};
}

}  // namespace halograph
