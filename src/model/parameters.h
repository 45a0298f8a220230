// The tensors of a model in the layouts of the kernels, with the sums of their gradients.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "kernels/rectified_product.h"
#include "model/model_spec.h"
#include "model/tile_scheduler.h"

namespace halograph {

// The gradient of one tensor, as a padded matrix for each chunk.
class GradientSums {
 public:
  // With `is_transposed`, the tensor is the transpose of the sums.
  GradientSums(const TensorLayout& layout, uint32_t row_count, uint32_t chunk_count,
               bool is_transposed = false);
  GradientSums(GradientSums&&) = default;
  GradientSums& operator=(GradientSums&&) = default;

  bool is_transposed() const { return is_transposed_; }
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
  // Adds transpose(output_gradient) * input. Both come from Tile::pack_operand.
  void add_gradient(const Tile& tile, const PackedMatrix& output_gradient, const PackedMatrix& input) {
    add_transposed_products(
        has_hidden_input() ? input : output_gradient,
        std::array{make_gradient_term(tile, has_hidden_input() ? output_gradient : input)});
  }

  // The left operand of the gradient's product is the one that a ReLU makes sparse: the input if it is
  // hidden, which transposes the sums, and otherwise the output gradient. `right` is the other one.
  TransposedTerm make_gradient_term(const Tile& tile, const PackedMatrix& right) {
    return {right, gradient.get_sums(tile.get_chunk_index())};
  }

  bool has_hidden_input() const { return gradient.is_transposed(); }

  const PackedWeights& get_forward() const { return forward; }
  // Maps an output gradient to an input gradient. A caller of get_linear must have asked for it.
  const PackedWeights& get_backward() const { return *backward; }

  TensorLayout layout;
  PackedWeights forward;
  std::unique_ptr<PackedWeights> backward;
  GradientSums gradient;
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

// Layers request their tensors by key when they are constructed. Equal keys give the same object.
// A tensor that no layer requests has a gradient of zero.
class ParameterStore {
 public:
  ParameterStore(const ModelSpec& spec, const TileScheduler& scheduler);

  // `needs_input_gradient` says that the input is hidden, and is equal in all calls with one key.
  LinearParameter& get_linear(const std::string& key, bool needs_input_gradient);
  // Excludes get_linear for the same key.
  TransposedParameter& get_transposed(const std::string& key);
  VectorParameter& get_vector(const std::string& key);

  // With `is_training`, also prepares the backward pass and zeroes the gradient sums.
  void load_weights(std::span<const float> weights, bool is_training);
  void collect_gradient(std::span<float> gradient);
  // The same, but it leaves the tensors that nobody has requested as they are.
  void write_gradients(std::span<float> gradient);

  const TensorLayout& find_layout(const std::string& key) const;

 private:
  std::vector<TensorLayout> layouts_;
  size_t weight_count_;
  const TileScheduler& scheduler_;
  std::map<std::string, LinearParameter> linears_;
  std::map<std::string, TransposedParameter> transposed_;
  std::map<std::string, VectorParameter> vectors_;
};

}  // namespace halograph
