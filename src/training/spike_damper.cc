#include "training/spike_damper.h"

#include <algorithm>

#include "exchange/loss_statistics.h"

namespace halograph {
namespace {

constexpr double kMinFactor = 0.05;
// The factor falls at once and recovers over this many steps. A factor without memory lets the loss sharpen
// further, and the next spike is worse.
constexpr double kRecoverySteps = 24;
// The baseline follows a falling loss at once, and accepts a higher one with this decay per step.
constexpr double kBaselineDecay = 1 - 1.0 / 32;
// Dropout masks make the loss noisy. For Gaussian noise, this multiple of the average increase from one step
// to the next is 3.4 standard deviations.
constexpr double kNoiseMargin = 6;

// The part of a rise of the loss that noise explains. Only later steps see the effect of `loss` on it.
double update_noise_margin(double loss, proto::SpikeDamperState& state) {
  const double margin = kNoiseMargin * state.average_step_increase();
  state.set_average_step_increase(update_average(
      state.average_step_increase(), std::max(loss - state.previous_loss(), 0.0), kBaselineDecay));
  state.set_previous_loss(loss);
  return margin;
}

}  // namespace

double update_learning_rate_factor(const ModelSpec& spec, double loss, proto::SpikeDamperState& state) {
  if (!spec.config.guard || spec.config.staleness == 0) {
    return 1;
  }
  if (state.initial_step_count() <= kInitialSteps) {
    state.set_initial_step_count(state.initial_step_count() + 1);
    state.set_average_loss(loss);
    state.set_baseline_loss(loss);
    state.set_previous_loss(loss);
    return 1;
  }
  const double noise_margin = spec.config.dropout > 0 ? update_noise_margin(loss, state) : 0;
  const double increase =
      (loss - state.baseline_loss() - noise_margin) / get_loss_scale(spec, state.baseline_loss());
  const double max_factor =
      increase > kMaxLossIncrease ? std::max(kMaxLossIncrease / increase, kMinFactor) : 1;
  const double factor = std::min(1 - state.rate_reduction() + 1 / kRecoverySteps, max_factor);
  state.set_rate_reduction(1 - factor);
  state.set_average_loss(update_average(state.average_loss(), loss, kLossDecay));
  state.set_baseline_loss(std::min(
      state.average_loss(), update_average(state.baseline_loss(), state.average_loss(), kBaselineDecay)));
  return factor;
}

}  // namespace halograph
