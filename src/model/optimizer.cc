// Only correctly rounded IEEE operations appear here. The C library's pow and cos do not, because their
// results may differ between processors and library versions.
#include "model/optimizer.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/error.h"

namespace halograph {
namespace {

// The defaults of torch.optim.Adam.
constexpr double kFirstDecay = 0.9;
constexpr double kSecondDecay = 0.999;
constexpr float kEpsilon = 1e-8F;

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

// The cosine schedule is torch's CosineAnnealingLR with T_max = config.steps.
double get_learning_rate(const JobConfig& config, Step completed_step_count) {
  if (config.learning_rate_schedule != "cosine" || config.steps == 0) {
    return config.learning_rate;
  }
  const double progress =
      std::min(static_cast<double>(completed_step_count) / static_cast<double>(config.steps), 1.0);
  return config.learning_rate * std::max(1 + compute_cosine(std::numbers::pi * progress), 0.0) / 2;
}

// As torch.nn.utils.clip_grad_norm_.
float get_clipping_scale(const JobConfig& config, std::span<const float> gradient) {
  if (config.max_gradient_norm == 0) {
    return 1;
  }
  double squared_norm = 0;
  for (const double value : gradient) {
    squared_norm += value * value;
  }
  return static_cast<float>(std::min(config.max_gradient_norm / (std::sqrt(squared_norm) + 1e-6), 1.0));
}

}  // namespace

void apply_update(const JobConfig& config, std::span<const float> gradient, OptimizerState& state,
                  std::span<float> weights, double learning_rate_factor) {
  check_invariant(gradient.size() == weights.size() && state.first_moments.size() == weights.size() &&
                      state.second_moments.size() == weights.size(),
                  "the gradient and the moments are as long as the weights");
  const double learning_rate = learning_rate_factor * get_learning_rate(config, state.step_count);
  ++state.step_count;
  const auto step_size =
      static_cast<float>(learning_rate / (1 - compute_power(kFirstDecay, state.step_count)));
  const auto correction = static_cast<float>(std::sqrt(1 - compute_power(kSecondDecay, state.step_count)));
  const float clipping_scale = get_clipping_scale(config, gradient);
  const auto weight_decay = static_cast<float>(config.weight_decay);
  float* first_moments = state.first_moments.data();
  float* second_moments = state.second_moments.data();
  for (size_t index = 0; index < weights.size(); ++index) {
    const float value = gradient[index] * clipping_scale + weight_decay * weights[index];
    first_moments[index] += (value - first_moments[index]) * static_cast<float>(1 - kFirstDecay);
    second_moments[index] = second_moments[index] * static_cast<float>(kSecondDecay) +
                            static_cast<float>(1 - kSecondDecay) * value * value;
    weights[index] -=
        step_size * first_moments[index] / (std::sqrt(second_moments[index]) / correction + kEpsilon);
  }
}

}  // namespace halograph
