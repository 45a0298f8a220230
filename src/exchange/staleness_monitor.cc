#include "exchange/staleness_monitor.h"

#include <algorithm>
#include <cmath>

#include "exchange/loss_statistics.h"
#include "exchange/schedule.h"

namespace halograph {
namespace {

// The limits are relative to the loss scale. journal/guard.md has the measurements behind them.
constexpr double kMaxCurvature = 0.04;
// Weights that move to the minimum of a quadratic see a curvature of twice the decrease of the loss. Only
// more than that is an overshoot.
constexpr double kCurvaturePerDecrease = 2;
// Even then a stale job lags a little, and needs later steps to catch up. The allowance fades out over these.
constexpr double kAllowanceSteps = 128;
// Dropout noise in stale rows makes the sum negative. Its magnitude is then the part of the loss that this
// noise causes and that stale gradients, which belong to other masks, cannot reduce.
constexpr double kMaxNegativeCurvature = 0.06;
// A first update that changes the loss by more than this, in either direction, shows gradients that are
// obsolete after one step. Repeating them can deactivate so many units that the model never learns. The other
// initial steps may lower the loss quickly, but have the same limit for a rise.
constexpr double kMaxInitialLossChange = 0.15;
// A model that fits its labels within a few staleness windows has vanishing gradients, while the caches
// repeat the large ones of earlier steps. It then overfits further than a synchronous one. Later in a job,
// the same ratio is the harmless decay of a loss near zero.
constexpr double kMaxWindowLossRatio = 1.5;
constexpr int64_t kWindowLossRatioSteps = 32;

}  // namespace

StalenessMonitor::StalenessMonitor(const ModelSpec& spec)
    : window_decay_(1 - 1.0 / get_phase_count(spec.config)),
      dropout_(spec.config.dropout),
      min_loss_scale_(get_loss_scale(spec, 0)),
      average_curvatures_(spec.config.layers - 1) {}

void StalenessMonitor::add_step(const StepObservation& observation) {
  for (size_t point = 0; point < average_curvatures_.size(); ++point) {
    average_curvatures_[point] =
        update_average(average_curvatures_[point], observation.curvatures[point], window_decay_);
  }
  initial_loss_change_ = 0;
  if (observation.has_stale_rows && losses_.step_count >= 1 && losses_.step_count < kInitialSteps) {
    const double change = (observation.loss - losses_.average) / std::max(losses_.average, kMinLossScale);
    initial_loss_change_ = losses_.step_count == 1 ? change : std::max(change, 0.0);
  }
  if (losses_.step_count == 0) {
    losses_.average = losses_.window_average = observation.loss;
  }
  losses_.average = update_average(losses_.average, observation.loss, kLossDecay);
  losses_.window_average = update_average(losses_.window_average, losses_.average, window_decay_);
  losses_.lowest_average = ++losses_.step_count <= kInitialSteps
                               ? losses_.average
                               : std::min(losses_.lowest_average, losses_.average);
}

void StalenessMonitor::start_stale_period() {
  std::ranges::fill(average_curvatures_, 0);
  losses_.lowest_average = losses_.average;
}

// The comparisons count NaN as an excess.
std::string StalenessMonitor::describe_excess(double limit_factor) const {
  if (std::abs(initial_loss_change_) > kMaxInitialLossChange) {
    return fmt::format("an initial update changed the training loss by {:+.1f}% (limit {:.1f}%)",
                       100 * initial_loss_change_, 100 * kMaxInitialLossChange);
  }
  if (losses_.step_count <= kWindowLossRatioSteps &&
      losses_.window_average > kMaxWindowLossRatio * losses_.average) {
    return fmt::format("the training loss has fallen by {:.1f}% within a staleness window (limit {:.1f}%)",
                       100 * (1 - losses_.average / losses_.window_average),
                       100 * (1 - 1 / kMaxWindowLossRatio));
  }
  const double scale = std::max(losses_.lowest_average, min_loss_scale_);
  const double decrease = std::max(losses_.window_average - losses_.average, 0.0) / scale;
  // Dropout inflates the loss and weakens the curvature, so the limits shrink with it.
  const double allowance = std::max(1 - 2 * dropout_, 0.0) *
                           std::max(1 - losses_.step_count / kAllowanceSteps, 0.0) * kCurvaturePerDecrease *
                           decrease;
  const double upper_limit = (1 - dropout_) * kMaxCurvature + allowance;
  const double lower_limit = (1 - dropout_) * -kMaxNegativeCurvature;
  for (size_t point = 0; point < average_curvatures_.size(); ++point) {
    const double curvature = average_curvatures_[point] / scale;
    const double limit = limit_factor * (curvature < 0 ? lower_limit : upper_limit);
    if (!(curvature / limit <= 1)) {
      return fmt::format(
          "the curvature behind the stale rows of layer {} is {:.1f}% of the loss scale (limit {:.1f}%)",
          point, 100 * curvature, 100 * limit);
    }
  }
  const double increase = (losses_.average - losses_.lowest_average) / scale;
  if (!(increase <= limit_factor * kMaxLossIncrease)) {
    return fmt::format("the training loss has risen by {:.1f}% of the loss scale (limit {:.1f}%)",
                       100 * increase, 100 * limit_factor * kMaxLossIncrease);
  }
  return {};
}

void StalenessMonitor::save_state(ByteWriter& writer) const {
  writer.write_value(losses_);
  writer.write_sized(average_curvatures_);
}

void StalenessMonitor::restore_state(ByteReader& reader) {
  losses_ = reader.read_value<Losses>();
  reader.read_sized_into(std::span(average_curvatures_));
}

}  // namespace halograph
