#include "training/evaluation_schedule.h"

#include <algorithm>
#include <cmath>

#include "model/metrics.h"

namespace halograph {
namespace {

// An evaluation costs as much as one to three steps, so additional ones are at least this share of the
// interval apart.
constexpr double kMinIntervalShare = 0.1;
// Progress slows down toward a target, so the forecast assumes this share of the measured slope.
constexpr double kSlopeShare = 0.5;

// Returns the inverse square root of the error, which grows about linearly with the steps while a model
// learns (journal/whitened-optimizer.md).
double compute_progress(const ModelSpec& spec, double metric) {
  constexpr double kMinError = 1e-30;
  const double error = get_selection_metric(spec).is_higher_better ? 1 - metric : metric;
  return 1 / std::sqrt(std::max(error, kMinError));
}

}  // namespace

bool is_evaluation_scheduled(const JobConfig& config, const proto::TargetForecast& forecast, Step step) {
  return step % config.evaluation_interval == 0 ||
         (config.target_metric != 0 && step == forecast.predicted_step());
}

void update_target_forecast(const ModelSpec& spec, Step step, double metric,
                            proto::TargetForecast& forecast) {
  const double progress = compute_progress(spec, metric);
  const double remaining_progress = compute_progress(spec, spec.config.target_metric) - progress;
  const double slope = (progress - forecast.progress()) / static_cast<double>(step - forecast.step());
  const auto interval = static_cast<double>(spec.config.evaluation_interval);
  forecast.set_step(step);
  forecast.set_progress(progress);
  forecast.clear_predicted_step();
  if (remaining_progress <= 0 || slope <= 0) {
    return;
  }
  const double min_distance = kMinIntervalShare * interval;
  const double distance = std::ceil(std::max(remaining_progress / (kSlopeShare * slope), min_distance));
  if (distance + min_distance <= interval - static_cast<double>(step % spec.config.evaluation_interval)) {
    forecast.set_predicted_step(step + static_cast<Step>(distance));
  }
}

}  // namespace halograph
