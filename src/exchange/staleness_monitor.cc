#include "exchange/staleness_monitor.h"

#include <algorithm>
#include <bit>

#include "exchange/lab.h"
#include "exchange/schedule.h"

namespace halograph {
namespace {

// The limits are relative to get_loss_scale. journal/guard.md has the measurements behind them.
const double kMaxCurvature = X(curv, 0.04);
const double kMaxLossIncrease = X(rise, 0.03);
// Dropout noise in stale rows makes the sum negative. Its magnitude is then the part of the loss that this
// noise causes and that stale gradients, which belong to other masks, cannot reduce.
constexpr double kMaxNegativeCurvature = 0.06;
constexpr double kLossDecay = 0.75;

// Where the cross-entropy is far below that of guessing, a large relative change of it moves few predictions.
// The floor is about a third of log(class_count), from integer arithmetic so that it is the same everywhere.
double get_min_loss_scale(const ModelSpec& spec) {
  constexpr double kLossPerBit = 0.23;
  return spec.task == Task::kMulticlass ? kLossPerBit * std::bit_width(spec.output_count - 1) : 0;
}

}  // namespace

StalenessMonitor::StalenessMonitor(const ModelSpec& spec)
    : curvature_decay_(1 - 1.0 / get_phase_count(spec.config)),
      keep_probability_(1 - spec.config.dropout),
      min_loss_scale_(get_min_loss_scale(spec)),
      average_curvatures_(spec.config.layers - 1) {}

void StalenessMonitor::add_step(double loss, std::span<const double> curvatures) {
  for (size_t point = 0; point < average_curvatures_.size(); ++point) {
    average_curvatures_[point] =
        curvature_decay_ * average_curvatures_[point] + (1 - curvature_decay_) * curvatures[point];
  }
  const bool is_first_step = losses_.step_count++ == 0;
  losses_.average = is_first_step ? loss : kLossDecay * losses_.average + (1 - kLossDecay) * loss;
  losses_.lowest_average = is_first_step ? loss : std::min(losses_.lowest_average, losses_.average);
}

double StalenessMonitor::get_loss_scale(double loss) const {
  return std::max({loss, min_loss_scale_, 1e-30});
}

// The comparisons count NaN as an excess.
std::string StalenessMonitor::describe_excess(double limit_factor) const {
  const double scale = get_loss_scale(losses_.lowest_average);
  for (size_t point = 0; point < average_curvatures_.size(); ++point) {
    const double curvature = average_curvatures_[point] / scale;
    const double limit =
        limit_factor * keep_probability_ * (curvature < 0 ? -kMaxNegativeCurvature : kMaxCurvature);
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
