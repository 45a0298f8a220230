// A model as the whitened optimizer sees it: affine maps, and the statistics of their inputs.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "model/architecture.h"

namespace halograph {

// The position of entry (row, column) of a packed lower triangle, with column <= row.
constexpr size_t get_triangle_index(size_t row, size_t column) { return row * (row + 1) / 2 + column; }

// Inputs that are whitened together. Correlations between blocks are ignored.
struct InputBlock {
  uint32_t get_size() const { return inputs.get_row_count(); }

  RowRange inputs;
  // Of the packed, weighted sum of zz' over the samples, where z is the block's inputs followed by 1.
  size_t statistics_offset = 0;
  // Of the inputs' means, which the inverse of their damped covariance follows.
  size_t preconditioner_offset = 0;
};

// The weights and the bias that add up to one row of pre-activations.
struct AffineMap {
  uint32_t get_input_count() const { return width * weights.size(); }
  // A tensor that has fewer than output_count rows repeats, because the layer averages its heads.
  size_t get_weight_index(uint32_t input, uint32_t output) const {
    const TensorLayout& tensor = weights[input % weights.size()];
    return tensor.offset + size_t{output % static_cast<uint32_t>(tensor.shape[0])} * width +
           input / weights.size();
  }

  bool is_first = false;  // in the model, so that its input never changes
  int layer_index = 0;
  AffineInput input = AffineInput::kAggregate;
  // For kDenseInput, its position in Layer::list_dense_inputs.
  size_t dense_index = 0;
  // A graph layer has the weight of the aggregate, and may have that of the own row. Their columns alternate
  // in the map's inputs.
  std::vector<TensorLayout> weights;
  TensorLayout bias;
  uint32_t width = 0;  // of each weight's input
  uint32_t output_count = 0;
  std::vector<InputBlock> blocks;
};

// The first values of OptimizerState::preconditioner.
enum PreconditionerIndex : uint8_t {
  kInitialLossIndex,
  kPreviousLossIndex,
  kRateFactorIndex,
  kFirstBlockIndex
};

struct WhiteningLayout {
  // The hidden rows change fastest in the first steps, which all have statistics.
  static constexpr Step kRefreshInterval = 4;

  explicit WhiteningLayout(const ModelSpec& spec);

  // Step 0 has all statistics, and some later steps have those that depend on the weights, which come first.
  size_t get_statistic_count(Step step) const;

  std::vector<AffineMap> maps;              // in the order of the forward pass
  std::vector<TensorLayout> other_tensors;  // of attention and layer normalization
  size_t varying_statistic_count = 0;
  size_t statistic_count = 0;
  // Regression only: for each output, the count, the sum and the sum of squares of the training targets.
  size_t target_statistics_offset = 0;
  // Of each output's mean target, which the targets' standard deviation follows. They are 0 and 1 unless the
  // task is a regression.
  size_t target_preconditioner_offset = 0;
  size_t preconditioner_size = kFirstBlockIndex;
};

constexpr size_t kStatisticsPerTarget = 3;

}  // namespace halograph
