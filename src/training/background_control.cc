#include "training/background_control.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "common/error.h"
#include "exchange/schedule.h"
#include "model/architecture.h"
#include "program/compiler.h"

namespace halograph {
namespace {

// The first updates may raise the loss in any exchange mode, so the baseline starts after them.
constexpr Step kInitialStepCount = 8;
// Per step. The baseline follows a falling average at once.
constexpr double kLossDecay = 0.75;
constexpr double kBaselineDecay = 1 - 1.0 / 32;

// The floor of the loss scale of the built-in cross-entropy, per bit of its class count. It hides the noise
// of dropout masks in a small loss, but also an oscillation, so it is proportional to the dropout up to
// kFullFloorDropout (journal/bugs/floor-hid-curvature.md).
constexpr double kMinLossScalePerBit = 0.23;
constexpr double kFullFloorDropout = 0.1;
constexpr double kMinLossScale = 1e-30;

// Weights that move to the minimum of a quadratic see a curvature of twice the decrease of the loss, so only
// more than that is an overshoot.
constexpr double kCurvaturePerDecrease = 2;
// The gain is proportional to the overshoot above a threshold (journal/oscillation.md).
constexpr double kMinCompensatedOvershoot = 0.002;
constexpr double kGainPerOvershoot = 200;
constexpr double kMaxGain = 1;
constexpr double kGainDecreasePerStep = 0.001;

// Stale rows carry the dropout masks of earlier steps. Below this relative variance of a layer's messages,
// denoising costs time and gains nothing (journal/stale-dropout-noise.md).
constexpr double kMaxDropoutNoise = 0.045;

double update_average(double average, double value, double decay) {
  return decay * average + (1 - decay) * value;
}

// Integer arithmetic replaces log(class_count), so that the result is the same with every C library.
double compute_min_loss_scale(const ModelSpec& spec) {
  const bool is_cross_entropy = spec.task == Task::kMulticlass && spec.config.loss != "focal" &&
                                (!spec.program || spec.program->training.losses == program::kNoValue);
  const double dropout_share =
      std::clamp<double>(spec.config.dropout / kFullFloorDropout, std::numeric_limits<float>::epsilon(), 1);
  return is_cross_entropy && spec.output_count > 1
             ? kMinLossScalePerBit * dropout_share * std::bit_width(spec.output_count - 1)
             : kMinLossScale;
}

}  // namespace

// Denoising omits only the last mask before a point. Deeper models and the other layer types have more.
bool needs_cut_edge_share(const JobConfig& config) {
  return has_stale_schedule(config) && config.correction && config.dropout > 0 && config.layers == 3 &&
         is_linear_in_neighbors(config);
}

BackgroundControl::BackgroundControl(const ModelSpec& spec, const OptimizerTraits& traits,
                                     bool has_stale_rows, double cut_edge_share)
    : is_enabled_(has_stale_schedule(spec.config)),
      has_stale_rows_(has_stale_rows),
      denoises_rows_(needs_cut_edge_share(spec.config) &&
                     cut_edge_share * spec.config.dropout / (1 - spec.config.dropout) > kMaxDropoutNoise),
      compensates_delay_(spec.config.correction && traits.needs_delay_compensation),
      phase_count_(get_phase_count(spec.config)),
      point_count_(static_cast<int>(spec.config.layers - 1)),
      min_fresh_step_count_(
          std::max(traits.overshoots_initially ? kInitialStepCount : 0, spec.config.synchronous_steps)),
      min_loss_scale_(compute_min_loss_scale(spec)) {}

void BackgroundControl::restore_state(const proto::ModelState& model_state, bool is_pretrained) {
  state_ = model_state.background();
  // A trained model needs caches of mixed ages, which only a stale period that starts after step 0 has; see
  // schedule.h.
  if (model_state.step() == 0) {
    state_.mutable_fresh_period()->set_end_step(
        round_up_to_window(std::max(min_fresh_step_count_, Step{is_pretrained}), phase_count_));
  }
  // The saved caches belong to the weights that the rollback replaces.
  if (model_state.has_rollback_state()) {
    state_.mutable_fresh_period()->set_end_step(round_up_to_window(model_state.step() + 1, phase_count_));
  }
  if (const int count = state_.signals().curvatures_size(); count != 0 && count != point_count_) {
    throw_error(ErrorCode::kCorruption, "model state has {} curvatures, expected {} for this job's model",
                count, point_count_);
  }
}

void BackgroundControl::store_state(proto::ModelState& model_state) const {
  if (is_enabled_) {
    *model_state.mutable_background() = state_;
  } else {
    model_state.clear_background();
  }
}

bool BackgroundControl::uses_caches(Step step) const {
  return has_stale_rows_ && step >= state_.fresh_period().end_step();
}

// The gain follows a rising overshoot at once. It decays slowly, because it suppresses its own evidence. It
// stays 0 without one, because it slows a stable job and destabilizes fresh passes.
double BackgroundControl::observe_step(Step step, double loss, std::span<const double> curvatures) {
  if (!is_enabled_) {
    return 0;
  }
  update_averages(step, loss, curvatures);
  const double required_gain =
      std::min((compute_overshoot() - kMinCompensatedOvershoot) * kGainPerOvershoot, kMaxGain);
  state_.set_compensation_gain(
      compensates_delay_ && uses_caches(step)
          ? std::max({0.0, state_.compensation_gain() - kGainDecreasePerStep, required_gain})
          : 0);
  return state_.compensation_gain();
}

void BackgroundControl::update_averages(Step step, double loss, std::span<const double> curvatures) {
  const bool is_first_step = !state_.has_signals();
  proto::BackgroundSignals& signals = *state_.mutable_signals();
  if (is_first_step) {
    signals.set_average_loss(loss);
    signals.set_window_loss(loss);
    signals.set_baseline_loss(loss);
  }
  const double window_decay = 1 - 1.0 / phase_count_;
  signals.mutable_curvatures()->Resize(point_count_, 0);
  for (int point = 0; point < point_count_; ++point) {
    signals.set_curvatures(point, update_average(signals.curvatures(point), curvatures[point], window_decay));
  }
  const double average = update_average(signals.average_loss(), loss, kLossDecay);
  const double baseline = update_average(signals.baseline_loss(), average, kBaselineDecay);
  signals.set_average_loss(average);
  signals.set_window_loss(update_average(signals.window_loss(), average, window_decay));
  signals.set_baseline_loss(step <= kInitialStepCount ? average : std::min(average, baseline));
}

// The largest curvature of any exchange point, less the part that the decrease of the loss explains, relative
// to the loss scale. Where the cross-entropy is far below that of guessing, a large relative change of it
// moves few predictions, so that scale is the baseline with a floor.
double BackgroundControl::compute_overshoot() const {
  const proto::BackgroundSignals& signals = state_.signals();
  const double loss_scale = std::max(signals.baseline_loss(), min_loss_scale_);
  double max_curvature = 0;
  for (const double curvature : signals.curvatures()) {
    max_curvature = std::max(max_curvature, curvature / loss_scale);
  }
  return max_curvature -
         kCurvaturePerDecrease * std::max(signals.window_loss() - signals.average_loss(), 0.0) / loss_scale;
}

}  // namespace halograph
