#include "model/preconditioner.h"

#include <algorithm>
#include <cmath>

#include "model/linear_algebra.h"

namespace halograph {
namespace {

// A variance is a difference of fp32 sums, so below this share of the mean square it may be rounding error.
constexpr double kMinRelativeVariance = 1e-4;
// Added to each input's variance, relative to their mean, so that a rarely active input is not amplified
// much.
constexpr double kVarianceFloor = 0.02;
// Added to the variance of a hidden input. The update of the preceding map adds about this much, so a step
// that is scaled to a smaller variance would be too long by the time that it takes effect.
constexpr double kHiddenVarianceOffset = 0.015;
// The offset also slows a fit that many labels support. Above this count, it is multiplied by the
// cube of the count's share of the training nodes.
constexpr double kVarianceOffsetNodeCount = 15000;
constexpr double kMinOffsetShare = 0.15;
// The terms of compute_damping. The last three are in training nodes.
constexpr double kMinDamping = 0.1;
constexpr double kNodesPerMap = 2000;
constexpr double kNodesPerInput = 20;
constexpr double kNodesPerCorrelation = 100;
// The root mean square of a map's initial outputs above which the map is shrunk, to 1.
constexpr double kMaxInitialOutput = 2;
// A regression starts close to predicting the mean target.
constexpr double kInitialPredictionScale = 0.1;

// The means and covariances of a block's inputs.
class BlockMoments {
 public:
  BlockMoments(const InputBlock& block, std::span<const float> statistics)
      : sums_(statistics.subspan(block.statistics_offset)),
        size_(block.get_size()),
        inverse_count_(1 / std::max<double>(get_sample_weight(), 1e-30)) {}

  float get_sample_weight() const { return sums_[get_triangle_index(size_, size_)]; }
  double get_mean(uint32_t input) const { return get_mean_product(size_, input); }
  double get_mean_square(uint32_t input) const { return get_mean_product(input, input); }
  // Requires column <= row.
  double get_covariance(uint32_t row, uint32_t column) const {
    return get_mean_product(row, column) - get_mean(row) * get_mean(column);
  }

 private:
  double get_mean_product(uint32_t row, uint32_t column) const {
    return sums_[get_triangle_index(row, column)] * inverse_count_;
  }

  std::span<const float> sums_;
  uint32_t size_;
  double inverse_count_;
};

// The inverse of each input's standard deviation, with the floors.
std::vector<double> compute_input_scales(const BlockMoments& moments, uint32_t size) {
  std::vector<double> values(size);
  double mean_variance = 0;
  for (uint32_t input = 0; input < size; ++input) {
    values[input] =
        std::max(moments.get_covariance(input, input), kMinRelativeVariance * moments.get_mean_square(input));
    mean_variance += values[input] / size;
  }
  for (double& value : values) {
    value = mean_variance > 1e-24 ? 1 / std::sqrt(value + kVarianceFloor * mean_variance) : 1;
  }
  return values;
}

// Whitening lets every direction of the input be learned equally fast, so it also fits the noise in the weak
// ones. The damping therefore grows with the number of inputs and with the spread of their spectrum, which
// the sum of squared correlations measures, and falls with the number of labels.
double compute_damping(const ModelSpec& spec, const AffineMap& map, const DenseMatrix& correlations) {
  double squared_sum = 0;
  for (uint32_t row = 0; row < correlations.get_row_count(); ++row) {
    // A column of the own row and its aggregate are correlated in any homophilous graph.
    for (uint32_t column = 0; column < row - row % map.weights.size(); ++column) {
      squared_sum += 2.0 * correlations(row, column) * correlations(row, column);
    }
  }
  const auto block_count = static_cast<double>(map.blocks.size());
  const double node_count = kNodesPerMap + kNodesPerInput * map.get_input_count() +
                            kNodesPerCorrelation * block_count * block_count * squared_sum;
  return kMinDamping + divide_by_train_count(node_count, spec);
}

double get_hidden_variance_offset(const ModelSpec& spec) {
  const double share =
      std::clamp(divide_by_train_count(kVarianceOffsetNodeCount, spec), kMinOffsetShare, 1.0);
  return kHiddenVarianceOffset * share * share * share;
}

void refresh_block(const ModelSpec& spec, const AffineMap& map, const InputBlock& block,
                   const BlockMoments& moments, std::span<float> preconditioner, ThreadPool& pool) {
  const uint32_t size = block.get_size();
  float* values = &preconditioner[block.preconditioner_offset];
  const std::vector<double> scales = compute_input_scales(moments, size);
  DenseMatrix correlations(size, size);
  for (uint32_t row = 0; row < size; ++row) {
    values[row] = static_cast<float>(moments.get_mean(row));
    for (uint32_t column = 0; column <= row; ++column) {
      correlations(row, column) = correlations(column, row) =
          static_cast<float>(moments.get_covariance(row, column) * scales[row] * scales[column]);
    }
  }
  const double damping = compute_damping(spec, map, correlations);
  const double offset = map.is_first ? 0 : get_hidden_variance_offset(spec) * std::sqrt(1 + damping);
  for (uint32_t input = 0; input < size; ++input) {
    correlations(input, input) += static_cast<float>(damping + offset * scales[input] * scales[input]);
  }
  const DenseMatrix inverse = invert_positive_definite(correlations, static_cast<float>(damping), pool);
  // Without this gain, a large damping would leave only the bias to move.
  const double gain = std::sqrt(1 + damping);
  for (size_t row = 0; row < size; ++row) {
    for (size_t column = 0; column < size; ++column) {
      values[(row + 1) * size + column] =
          static_cast<float>(gain * scales[row] * scales[column] * inverse(row, column));
    }
  }
}

// Writes each output's mean target, and then their common standard deviation.
void compute_target_moments(std::span<const float> sums, std::span<float> moments) {
  const size_t output_count = sums.size() / kStatisticsPerTarget;
  double variance = 0;
  for (size_t output = 0; output < output_count; ++output) {
    const float* output_sums = &sums[output * kStatisticsPerTarget];
    const double count = std::max(output_sums[0], 1.0F);
    const double mean = output_sums[1] / count;
    const double mean_square = output_sums[2] / count;
    moments[output] = static_cast<float>(mean);
    variance += std::max(mean_square - mean * mean, 1e-7 * mean_square) / static_cast<double>(output_count);
  }
  moments.back() = variance > 0 ? static_cast<float>(std::sqrt(variance)) : 1;
}

struct OutputMoments {
  std::vector<double> means;  // for each value of the bias
  double variance = 0;        // the mean over the outputs
};

OutputMoments compute_output_moments(const AffineMap& map, std::span<const float> statistics,
                                     std::span<const float> weights) {
  const std::span<const float> bias = weights.subspan(map.bias.offset, map.bias.element_count);
  OutputMoments result{.means = {bias.begin(), bias.end()}};
  const double head_share = static_cast<double>(bias.size()) / map.output_count;
  for (const InputBlock& block : map.blocks) {
    const BlockMoments moments(block, statistics);
    for (uint32_t output = 0; output < map.output_count; ++output) {
      for (uint32_t input = 0; input < block.get_size(); ++input) {
        // Initial weights are independent, so the covariances cancel in expectation.
        const double weight = weights[map.get_weight_index(block.inputs.begin + input, output)];
        result.means[output % bias.size()] += head_share * weight * moments.get_mean(input);
        result.variance +=
            weight * weight * std::max(moments.get_covariance(input, input), 0.0) / map.output_count;
      }
    }
  }
  return result;
}

}  // namespace

void refresh_preconditioner(const ModelSpec& spec, const WhiteningLayout& layout,
                            std::span<const float> statistics, std::span<float> preconditioner,
                            ThreadPool& pool) {
  for (const AffineMap& map : layout.maps) {
    if (map.blocks[0].statistics_offset >= statistics.size() ||
        BlockMoments(map.blocks[0], statistics).get_sample_weight() == 0) {
      continue;
    }
    for (const InputBlock& block : map.blocks) {
      refresh_block(spec, map, block, BlockMoments(block, statistics), preconditioner, pool);
    }
  }
  if (statistics.size() == layout.statistic_count) {
    compute_target_moments(statistics.subspan(layout.target_statistics_offset),
                           preconditioner.subspan(layout.target_preconditioner_offset));
  }
}

void scale_map(const AffineMap& map, double weight_factor, double bias_factor, std::span<float> weights) {
  const auto scale_tensor = [&](const TensorLayout& tensor, double factor) {
    for (float& weight : weights.subspan(tensor.offset, tensor.element_count)) {
      weight *= static_cast<float>(factor);
    }
  };
  for (const TensorLayout& tensor : map.weights) {
    scale_tensor(tensor, weight_factor);
  }
  scale_tensor(map.bias, bias_factor);
}

bool calibrate_initial_weights(const ModelSpec& spec, const WhiteningLayout& layout,
                               std::span<const float> statistics, std::span<const float> preconditioner,
                               std::span<float> weights) {
  const std::span<const float> target_moments = preconditioner.subspan(layout.target_preconditioner_offset);
  bool has_changed = spec.task == Task::kRegression;
  // The factor by which the earlier maps' changes multiply this map's input. ReLU commutes with it.
  double input_scale = 1;
  for (const AffineMap& map : layout.maps) {
    const bool predicts_targets = spec.task == Task::kRegression && &map == &layout.maps.back();
    const OutputMoments outputs = compute_output_moments(map, statistics, weights);
    double mean_square = outputs.variance;
    for (const double mean : outputs.means) {
      mean_square += mean * mean / static_cast<double>(outputs.means.size());
    }
    const double magnitude = input_scale * std::sqrt(mean_square);
    const bool is_too_large = magnitude > kMaxInitialOutput;
    has_changed |= is_too_large;
    const double factor = (predicts_targets ? kInitialPredictionScale * target_moments.back() : 1) /
                          (is_too_large ? magnitude : 1);
    const double output_scale = input_scale * factor;
    scale_map(map, factor, output_scale, weights);
    for (size_t output = 0; predicts_targets && output < outputs.means.size(); ++output) {
      weights[map.bias.offset + output] +=
          static_cast<float>(target_moments[output] - output_scale * outputs.means[output]);
    }
    input_scale = spec.config.layer_norm ? 1 : output_scale;
  }
  return has_changed;
}

}  // namespace halograph
