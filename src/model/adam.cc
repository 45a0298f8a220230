#include "model/adam.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "kernels/matrix.h"
#include "model/update_scales.h"

namespace halograph {
namespace {

// The defaults of torch.optim.Adam.
constexpr double kFirstDecay = 0.9;
constexpr float kEpsilon = 1e-8F;

class Adam final : public Optimizer {
 public:
  Adam(const ModelSpec& spec, ThreadPool* pool)
      : config_(spec.config),
        pool_(pool),
        max_fan_in_(std::max<double>(spec.feature_count, static_cast<double>(config_.hidden))) {}

  // The first updates move every weight by the learning rate, and so a unit's input by about the rate times
  // its fan-in.
  OptimizerTraits get_traits() const override {
    return {.overshoots_initially = config_.learning_rate * max_fan_in_ > 1};
  }

  void apply_update(const ReducedSums& sums, OptimizerState& state, std::span<float> weights) const override {
    const std::span<const float> gradient = sums.gradient;
    check_invariant(gradient.size() == weights.size() && state.first_moments.size() == weights.size() &&
                        state.second_moments.size() == weights.size(),
                    "the gradient and the moments are as long as the weights");
    const double learning_rate = get_learning_rate(config_, state.step_count);
    ++state.step_count;
    const auto step_size =
        static_cast<float>(learning_rate / get_bias_correction(kFirstDecay, state.step_count));
    const auto correction =
        static_cast<float>(std::sqrt(get_bias_correction(config_.beta2, state.step_count)));
    const auto second_decay = static_cast<float>(config_.beta2);
    const auto second_rate = static_cast<float>(1 - config_.beta2);
    const float clipping_scale = get_clipping_scale(config_, gradient, sums.statistics);
    const bool is_decoupled = config_.optimizer == "adamw";
    const auto penalty = static_cast<float>(is_decoupled ? 0 : config_.weight_decay);
    const auto weight_scale = static_cast<float>(is_decoupled ? 1 - learning_rate * config_.weight_decay : 1);
    const auto update_weights = [=, first_moments = state.first_moments.data(),
                                 second_moments = state.second_moments.data()](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) {
        const float value = gradient[index] * clipping_scale + penalty * weights[index];
        first_moments[index] += (value - first_moments[index]) * static_cast<float>(1 - kFirstDecay);
        second_moments[index] = second_moments[index] * second_decay + second_rate * value * value;
        weights[index] =
            weights[index] * weight_scale -
            step_size * first_moments[index] / (std::sqrt(second_moments[index]) / correction + kEpsilon);
      }
    };
    if (pool_ == nullptr) {
      return update_weights(0, weights.size());
    }
    constexpr size_t kTaskWeightCount = 1 << 16;
    pool_->run_tasks(
        divide_rounding_up(weights.size(), kTaskWeightCount), [&](size_t task, int /*thread_index*/) {
          auto update_task = update_weights;  // No store can change a local copy, so its loop is vectorized.
          update_task(task * kTaskWeightCount, std::min((task + 1) * kTaskWeightCount, weights.size()));
        });
  }

 private:
  JobConfig config_;
  ThreadPool* pool_;
  double max_fan_in_;
};

}  // namespace

std::unique_ptr<Optimizer> make_adam(const ModelSpec& spec, ThreadPool* pool) {
  return std::make_unique<Adam>(spec, pool);
}

}  // namespace halograph
