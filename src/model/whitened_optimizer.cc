#include "model/whitened_optimizer.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "common/error.h"
#include "model/linear_algebra.h"
#include "model/preconditioner.h"
#include "model/update_scales.h"
#include "model/whitening_layout.h"

namespace halograph {
namespace {

constexpr double kMomentumDecay = 0.58;
constexpr double kAveragingRate = 0.45;
constexpr double kAveragedStepShare = 1.0 / 12;
// From this step on, the learning rate falls with the inverse square root of the step, and the weight decay
// with its inverse square. No constant decay suits every model, so the best validated step selects one.
constexpr double kAnnealingStep = 32;
// The first map starts from smaller weights and takes longer steps, the more so the fewer labels there are.
// It then learns features before the later maps have fitted the labels to its random initial outputs. The
// second map undoes the scaling.
constexpr double kInitialFeatureScale = 0.4;
constexpr double kMinFeatureRateFactor = 1.2;
constexpr double kMaxFeatureRateFactor = 2;
constexpr double kFeatureRateNodeCount = 20000;
// To first order, an update lowers the loss by at most this share, which the maps divide equally.
// That shortens the steps of a map whose outputs the later maps amplify.
constexpr double kMaxLossDecrease = 0.15;
// A few hundred labels are fitted in a few steps, so the share rises by this count over theirs, up to 1.
constexpr double kLossDecreaseNodeCount = 120;
// A loss that rises shows that the steps are too long. A rise multiplies their length by at least
// kMinRateChange, and every other step restores a part of it.
constexpr double kRateReductionPerRise = 4;
constexpr double kMinRateChange = 0.5;
constexpr double kRateRecovery = 1.15;
constexpr double kMinRateFactor = 0.125;
// Below this loss, the gradient is rounding error.
constexpr double kMinLoss = 1e-12;
// The root mean square of the update of a tensor outside the affine maps, relative to the learning rate.
constexpr double kVectorRate = 0.05;
// Such a tensor's share of the loss's decrease, relative to that of a map.
constexpr double kVectorShare = 0.3;

// Calls body(weight_index, input, output, share) for each entry of the map's matrix, which has a row per
// input and a last row for the bias. `share` is the inverse of the number of entries with that weight_index.
template <typename Body>
void visit_entries(const AffineMap& map, const Body& body) {
  const auto visit_tensor = [&](const TensorLayout& tensor, size_t first_input) {
    const size_t row_count = tensor.shape[0];
    const size_t width = tensor.element_count / row_count;
    const size_t input_stride = map.weights.size();
    const float share = static_cast<float>(row_count) / static_cast<float>(map.output_count);
    for (uint32_t output = 0; output < map.output_count; ++output) {
      const size_t offset = tensor.offset + output % row_count * width;
      for (size_t column = 0; column < width; ++column) {
        body(offset + column, first_input + column * input_stride, output, share);
      }
    }
  };
  for (size_t index = 0; index < map.weights.size(); ++index) {
    visit_tensor(map.weights[index], index);
  }
  visit_tensor(map.bias, map.get_input_count());
}

// The preconditioner is P'P, where P maps the input and a constant 1 to centered, whitened coordinates.
// Returns P'X, where X is P * momentum with a normalized spectrum.
DenseMatrix compute_direction(const AffineMap& map, const OptimizerState& state, ThreadPool& pool) {
  const uint32_t input_count = map.get_input_count();
  DenseMatrix momentum(input_count + 1, map.output_count);
  visit_entries(map, [&](size_t index, size_t input, size_t output, float share) {
    momentum(input, output) = share * state.first_moments[index];
  });
  DenseMatrix direction(input_count + 1, map.output_count);
  // The result does not depend on the momentum's scale, but its squares could overflow or underflow.
  const float magnitude = momentum.get_max_magnitude();
  if (!std::isnormal(magnitude)) {
    return direction;
  }
  momentum.scale_values(1 / magnitude);

  DenseMatrix negated_bias(1, map.output_count);
  for (uint32_t output = 0; output < map.output_count; ++output) {
    direction(input_count, output) = momentum(input_count, output);
    negated_bias(0, output) = -momentum(input_count, output);
  }
  DenseMatrix mean_outputs(1, map.output_count);
  for (const InputBlock& block : map.blocks) {
    const float* means = &state.preconditioner[block.preconditioner_offset];
    const MatrixView block_momentum = momentum.get_view().get_rows(block.inputs);
    const MatrixView block_direction = direction.get_view().get_rows(block.inputs);
    add_matrix_product({means, 1}, negated_bias.get_view(), block_momentum, pool);
    add_matrix_product({means + block.get_size(), block.get_size()}, block_momentum, block_direction, pool);
    add_matrix_product({means, 0}, block_direction, mean_outputs.get_view(), pool);
  }
  const DenseMatrix normalizer =
      compute_spectral_normalizer(multiply_transposed(momentum, direction, pool), pool);
  for (uint32_t output = 0; output < map.output_count; ++output) {
    direction(input_count, output) -= mean_outputs(0, output);
  }
  return multiply_matrices(direction, normalizer, pool);
}

// A rise is relative to the decrease since the first update, because most of a loss can be irreducible.
double update_rate_factor(double loss, std::span<float> preconditioner) {
  float& initial_loss = preconditioner[kInitialLossIndex];
  float& previous_loss = preconditioner[kPreviousLossIndex];
  float& factor = preconditioner[kRateFactorIndex];
  if (factor == 0) {
    initial_loss = static_cast<float>(loss);
    factor = 1;
  } else {
    const double rise =
        std::max(loss - previous_loss, 0.0) / std::max<double>(initial_loss - previous_loss, kMinLoss);
    const double change = std::max(kRateRecovery / (1 + kRateReductionPerRise * rise), kMinRateChange);
    factor = static_cast<float>(std::clamp(factor * change, kMinRateFactor, 1.0));
  }
  previous_loss = static_cast<float>(loss);
  return factor;
}

struct StepRates {
  double learning_rate = 0;
  double factor = 1;  // of the rate that limit_rate returns
  double weight_decay = 0;
};

class WhitenedOptimizer final : public Optimizer {
 public:
  WhitenedOptimizer(const ModelSpec& spec, ThreadPool& pool) : spec_(spec), layout_(spec), pool_(pool) {}

  // The first update of a regression changes the units of its gradients.
  OptimizerTraits get_traits() const override {
    return {.averaging_rate = kAveragingRate,
            .min_averaged_step_share = kAveragedStepShare,
            .overshoots_initially = spec_.task == Task::kRegression,
            .needs_delay_compensation = false};
  }

  size_t get_statistic_count(Step step) const override { return layout_.get_statistic_count(step); }

  void apply_update(const ReducedSums& sums, OptimizerState& state, std::span<float> weights) const override {
    check_invariant(sums.gradient.size() == weights.size() && state.first_moments.size() == weights.size() &&
                        sums.statistics.size() == get_statistic_count(state.step_count),
                    "the gradient, the momentum and the statistics have the documented sizes");
    const Step step = state.step_count++;
    if (step == 0) {
      state.preconditioner.assign(layout_.preconditioner_size, 0);
    } else if (state.preconditioner.size() != layout_.preconditioner_size) {
      throw_error(ErrorCode::kCorruption,
                  "model state has {} preconditioner values, expected {} for this job's model",
                  state.preconditioner.size(), layout_.preconditioner_size);
    }
    refresh_preconditioner(spec_, layout_, sums.statistics, state.preconditioner, pool_);
    if (step == 0 && spec_.config.learning_rate > 0 &&
        std::ranges::equal(weights, make_initial_weights(spec_))) {
      if (calibrate_initial_weights(spec_, layout_, sums.statistics, state.preconditioner, weights)) {
        return;  // The gradient is that of very different weights.
      }
      scale_map(layout_.maps.front(), kInitialFeatureScale, kInitialFeatureScale, weights);
      if (layout_.maps.size() > 1) {
        scale_map(layout_.maps[1], 1 / kInitialFeatureScale, 1, weights);
      }
    }
    update_momentum(sums, state);
    const double annealing = std::min(1.0, kAnnealingStep / static_cast<double>(state.step_count));
    const StepRates rates = {.learning_rate = get_learning_rate(spec_.config, step) * std::sqrt(annealing),
                             .factor = update_rate_factor(sums.loss, state.preconditioner),
                             .weight_decay = spec_.config.weight_decay * annealing * annealing};
    for (const AffineMap& map : layout_.maps) {
      update_map(map, state, rates, weights);
    }
    for (const TensorLayout& tensor : layout_.other_tensors) {
      update_vector(std::span(state.first_moments).subspan(tensor.offset, tensor.element_count), rates,
                    weights.subspan(tensor.offset));
    }
  }

 private:
  // The momentum averages the gradient of the loss's logarithm, so the large gradients of the first steps do
  // not outweigh the recent ones.
  void update_momentum(const ReducedSums& sums, OptimizerState& state) const {
    const auto scale =
        static_cast<float>(get_clipping_scale(spec_.config, sums.gradient) / std::max(sums.loss, kMinLoss));
    const auto rate =
        static_cast<float>((1 - kMomentumDecay) / get_bias_correction(kMomentumDecay, state.step_count));
    for (size_t index = 0; index < sums.gradient.size(); ++index) {
      float& momentum = state.first_moments[index];
      momentum += (sums.gradient[index] * scale - momentum) * rate;
    }
  }

  // `slope` is the relative decrease of the loss per unit of `rate`.
  double limit_rate(double rate, double slope) const {
    const double share =
        std::min(kMaxLossDecrease + divide_by_train_count(kLossDecreaseNodeCount, spec_), 1.0);
    const double max_decrease = share / static_cast<double>(layout_.maps.size());
    return rate * slope > max_decrease ? max_decrease / slope : rate;
  }

  // The direction is the momentum divided by its root mean square.
  void update_vector(std::span<const float> momentum, const StepRates& rates,
                     std::span<float> weights) const {
    double squared_norm = 0;
    for (const double value : momentum) {
      squared_norm += value * value;
    }
    const double scale =
        squared_norm > 0 ? std::sqrt(static_cast<double>(momentum.size()) / squared_norm) : 0;
    const double factor = rates.factor * scale *
                          limit_rate(kVectorRate * rates.learning_rate, scale * squared_norm / kVectorShare);
    for (size_t index = 0; index < momentum.size(); ++index) {
      weights[index] -= static_cast<float>(factor * momentum[index]);
    }
  }

  double get_feature_rate_factor() const {
    return std::min(kMinFeatureRateFactor + divide_by_train_count(kFeatureRateNodeCount, spec_),
                    kMaxFeatureRateFactor);
  }

  // The last map moves in units of the targets' standard deviation, and decays toward their means.
  void update_map(const AffineMap& map, const OptimizerState& state, const StepRates& rates,
                  std::span<float> weights) const {
    const bool is_last = &map == &layout_.maps.back();
    const std::span target_moments =
        std::span(state.preconditioner).subspan(layout_.target_preconditioner_offset);
    DenseMatrix direction = compute_direction(map, state, pool_);
    direction.scale_values(is_last ? target_moments.back() : 1);
    double slope = 0;
    visit_entries(map, [&](size_t index, size_t input, size_t output, float share) {
      slope += share * direction(input, output) * state.first_moments[index];
    });
    const double rate = rates.factor * limit_rate(rates.learning_rate, slope);
    const auto step_size = static_cast<float>(map.is_first ? get_feature_rate_factor() * rate : rate);
    const auto decay = static_cast<float>(std::min(step_size * rates.weight_decay, 1.0));
    visit_entries(map, [&](size_t index, size_t input, size_t output, float share) {
      weights[index] -= share * (step_size * direction(input, output) + decay * weights[index]);
    });
    for (size_t output = 0; is_last && output < map.bias.element_count; ++output) {
      weights[map.bias.offset + output] += decay * target_moments[output];
    }
  }

  ModelSpec spec_;
  WhiteningLayout layout_;
  ThreadPool& pool_;
};

}  // namespace

void mirror_hidden_units(const ModelSpec& spec, std::span<float> weights) {
  const WhiteningLayout layout(spec);
  // Replaces the second `count` values by the negated first ones.
  const auto mirror_values = [](std::span<float> values, size_t count) {
    std::ranges::transform(values.first(count), values.subspan(count).begin(), std::negate());
  };
  for (const AffineMap& map : layout.maps) {
    for (const TensorLayout& tensor : map.weights) {
      const size_t row_count = tensor.shape[0];
      for (size_t row = 0; !map.is_first && row < row_count; ++row) {
        mirror_values(weights.subspan(tensor.offset + row * map.width), map.width / 2);
      }
      if (&map != &layout.maps.back()) {
        mirror_values(weights.subspan(tensor.offset), row_count / 2 * map.width);
      }
    }
    std::ranges::fill(weights.subspan(map.bias.offset, map.bias.element_count), 0);
  }
}

std::unique_ptr<Optimizer> make_whitened_optimizer(const ModelSpec& spec, ThreadPool& pool) {
  return std::make_unique<WhitenedOptimizer>(spec, pool);
}

}  // namespace halograph
