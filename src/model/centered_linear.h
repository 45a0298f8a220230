// The int16 passes of a model's first linear map, whose input never changes (centered_input.h).
#pragma once

#include <memory>
#include <vector>

#include "model/centered_input.h"
#include "model/layer.h"

namespace halograph {

class CenteredLinear {
 public:
  struct Term {
    MatrixView input;  // fp32: the owned rows, and possibly the halo rows
    LinearParameter* weight = nullptr;
  };

  // The map is the sum of the products of `terms`, which have equal shapes, and `bias`.
  CenteredLinear(const ModelContext& context, std::vector<Term> terms, VectorParameter& bias);

  // Precedes ParameterStore::load_weights in every pass. Only fp32 passes use `spare_memory`, which is the
  // same in every call.
  void start_pass(std::span<const float> weights, std::span<const std::span<std::byte>> spare_memory);
  // Follows any other change of that memory.
  void invalidate_cache() { is_cache_filled_ = false; }

  // Whether this is an int16 pass and the input suits that format. The following methods need that.
  bool is_active() const { return context_.is_int16_pass() && input_->is_accurate(); }

  void compute_output(Tile tile, const MatrixView& output) const;
  void add_gradient(Tile tile, const MatrixView& output_gradient);
  // Follows ParameterStore::collect_gradient, and writes the gradients of the terms' weights.
  void collect_gradient(std::span<float> gradient);

 private:
  void load_weights(std::span<const float> weights);
  // Calls visit(output, column, index) for each weight, with its column of the input and its index in the
  // model's.
  template <typename Visitor>
  void visit_weights(const Visitor& visit) const;

  const ModelContext& context_;
  std::vector<Term> terms_;
  VectorParameter& bias_;
  uint32_t column_count_;
  uint32_t output_count_;
  std::unique_ptr<CenteredInput> input_;  // from the first int16 pass on
  bool is_cache_filled_ = false;
  PackedWeights code_weights_;
  Matrix outlier_weights_;
  std::vector<float> centered_bias_;  // includes the product of the centers
  GradientSums sums_;                 // ParameterStore zeroes them as those of the terms' weights
};

// A first layer that is `linear` while that is active, and otherwise the equivalent `fp32_layer`.
std::unique_ptr<Layer> make_centered_layer(CenteredLinear& linear, std::unique_ptr<Layer> fp32_layer);

}  // namespace halograph
