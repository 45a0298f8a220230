// The tensors of a model in the layouts of the kernels, with the sums of their gradients.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "kernels/gemm.h"
#include "model/model_spec.h"
#include "model/tile_scheduler.h"
#include "model/weight_rounding.h"

namespace halograph {

// The gradient of one tensor, as a padded matrix for each chunk.
class GradientSums {
 public:
  // With `is_transposed`, the tensor is the transpose of the sums.
  GradientSums(const TensorLayout& layout, uint32_t row_count, uint32_t chunk_count,
               bool is_transposed = false);

  MatrixView get_sums(uint32_t chunk_index);
  // Adds the chunks in order and writes the tensor's part of `gradient`.
  void collect_gradient(std::span<float> gradient, ThreadPool& pool);

 private:
  size_t offset_;
  uint32_t row_count_;
  uint32_t column_count_;
  uint32_t padded_row_count_;
  uint32_t chunk_count_;
  bool is_transposed_;
  LargeVector<float> sums_;
};

// A weight of shape [output_count, input_count], as in torch.nn.Linear.
struct LinearParameter {
  // Adds transpose(output_gradient) * input. Both come from Tile::pack_operand, the first as
  // OperandSide::kRight.
  void add_gradient(const Tile& tile, const PackedMatrix& output_gradient, const PackedMatrix& input) {
    const bool is_transposed = is_quantized(type);
    add_transposed_product(is_transposed ? input : output_gradient, is_transposed ? output_gradient : input,
                           gradient.get_sums(tile.get_chunk_index()));
  }

  const PackedWeights& get_forward(const Tile& tile) const { return forward_copies[get_copy_index(tile)]; }
  // Maps an output gradient to an input gradient. A caller of get_linear must have asked for it.
  const PackedWeights& get_backward(const Tile& tile) const { return backward_copies[get_copy_index(tile)]; }
  size_t get_copy_index(const Tile& tile) const {
    return tile.get_rows().begin / rows_per_copy % forward_copies.size();
  }

  TensorLayout layout;
  // One copy per rounding, or a single one. They take turns every rows_per_copy rows.
  std::vector<PackedWeights> forward_copies;
  std::vector<PackedWeights> backward_copies;
  LocalRowId rows_per_copy = 1;
  GradientSums gradient;
  ElementType type = ElementType::kFloat32;
  // Unless it is empty, the factor by which the products multiply each column of the input.
  std::span<const float> input_scales = {};
  // Unless it is null, a quantized weight of the same shape whose scales this one shares, because their
  // products are added.
  const LinearParameter* first_term = nullptr;
};

// The weight of a product with a sparse input (kernels/sparse_features.h): fp32, with one row per input.
struct TransposedParameter {
  TensorLayout layout;
  Matrix values;
  GradientSums gradient;
};

// A tensor of any shape as one padded fp32 row, such as a bias.
struct VectorParameter {
  float* get_gradient(const Tile& tile) { return gradient.get_sums(tile.get_chunk_index()).get_row(0); }

  TensorLayout layout;
  LargeVector<float> values;
  GradientSums gradient;
};

// Layers request their tensors by key when they are constructed. Equal keys give the same object, which lives
// until clear_parameters. A tensor that no layer requests has a gradient of zero.
class ParameterStore {
 public:
  ParameterStore(const ModelSpec& spec, ElementType element_type, PartitionPosition position,
                 LocalRowId owned_count, const TileScheduler& scheduler);

  // With `has_quantized_operands`, the weights are kInt8.
  LinearParameter& get_linear(const std::string& key, bool needs_input_gradient,
                              bool has_quantized_operands = false);
  // Excludes get_linear for the same key.
  TransposedParameter& get_transposed(const std::string& key);
  VectorParameter& get_vector(const std::string& key);

  void clear_parameters() {
    linears_.clear();
    transposed_.clear();
    vectors_.clear();
  }

  // With `is_training`, also prepares the backward pass and zeroes the gradient sums.
  void load_weights(std::span<const float> weights, bool is_training);
  void collect_gradient(std::span<float> gradient);

  const TensorLayout& find_layout(const std::string& key) const;

 private:
  void fill_copies(std::vector<PackedWeights>& copies, ElementType type, uint32_t input_count,
                   uint32_t output_count) const;
  void load_copy(std::span<const float> weights, bool is_training, size_t copy_index,
                 LinearParameter& linear);
  void load_quantized_copies(std::span<const float> weights, bool is_backward,
                             const LinearParameter& first_term);

  std::vector<TensorLayout> layouts_;
  size_t weight_count_;
  ElementType element_type_;
  PartitionPosition position_;
  const TileScheduler& scheduler_;
  std::vector<WeightRounding> roundings_;  // empty unless the products have bf16 operands
  LocalRowId rows_per_copy_;
  std::map<std::string, LinearParameter> linears_;
  std::map<std::string, TransposedParameter> transposed_;
  std::map<std::string, VectorParameter> vectors_;
};

}  // namespace halograph
