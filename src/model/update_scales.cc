#include "model/update_scales.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace halograph {
namespace {

double compute_power(double base, Step exponent) {
  double power = 1;
  for (; exponent > 0; exponent /= 2, base *= base) {
    power *= exponent % 2 == 1 ? base : 1;
  }
  return power;
}

// The Taylor series, accurate to double precision for angles in [0, pi].
double compute_cosine(double angle) {
  double sum = 1;
  for (int order = 32; order > 0; order -= 2) {
    sum = 1 - sum * angle * angle / (order * (order - 1));
  }
  return sum;
}

double get_progress(Step step_count, Step total_step_count) {
  return step_count < total_step_count
             ? static_cast<double>(step_count) / static_cast<double>(total_step_count)
             : 1;
}

}  // namespace

double get_bias_correction(double decay, Step step_count) { return 1 - compute_power(decay, step_count); }

double get_learning_rate(const JobConfig& config, Step completed_step_count) {
  const double rate = config.learning_rate * get_progress(completed_step_count + 1, config.warmup_steps);
  if (config.learning_rate_schedule != "cosine" || config.steps == 0) {
    return rate;
  }
  const double progress = get_progress(completed_step_count, config.steps);
  return rate * std::max(1 + compute_cosine(std::numbers::pi * progress), 0.0) / 2;
}

float get_clipping_scale(const JobConfig& config, std::span<const float> gradient,
                         std::span<const float> other_squared_norms) {
  if (config.max_gradient_norm == 0) {
    return 1;
  }
  double squared_norm = std::accumulate(other_squared_norms.begin(), other_squared_norms.end(), 0.0);
  for (const double value : gradient) {
    squared_norm += value * value;
  }
  return static_cast<float>(std::min(config.max_gradient_norm / (std::sqrt(squared_norm) + 1e-6), 1.0));
}

}  // namespace halograph
