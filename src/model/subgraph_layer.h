// What a layer of GraphSAGE, GCN or GIN computes row by row, after its aggregation.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "model/subgraph_linear.h"

namespace halograph {

// The parts of a graph layer's LinearInput.
constexpr size_t kAggregatePart = 0;
constexpr size_t kOwnPart = 1;

// What the forward pass of one list of rows leaves for its backward pass.
struct SavedLayer {
  struct Unit {
    SavedInput input;
    uint8_t* input_masks = nullptr;
    float* normalized_rows = nullptr;
    float* inverse_deviations = nullptr;
  };

  std::array<Unit, 3> units;
  SavedInput residual;
  uint8_t* output_masks = nullptr;  // of the ReLU and dropout that follow the layer
};

// A sequence of linear maps, with a ReLU between them: the convolution, the second map of GIN and the linear
// head. A map may be followed by the residual connection and by layer normalization.
class SubgraphLayer {
 public:
  // Sees the input of each map.
  using InputObserver = std::function<void(size_t unit_index, const LinearInput& input)>;

  // The graph layer `index`, or the input projection for kInputProjectionIndex. `sum_count` is as in
  // SubgraphLinear. `spec` must outlive the layer.
  SubgraphLayer(const ModelSpec& spec, int index, bool has_sparse_input, size_t& sum_count);

  int get_index() const { return index_; }
  size_t get_unit_count() const { return units_.size(); }
  const SubgraphLinear& get_first_map() const { return units_[0].linear; }
  // Of its first map.
  uint32_t get_part_count() const { return units_[0].linear.get_part_count(); }
  // Whether anything reads kOwnPart.
  bool reads_own_rows() const { return get_part_count() > 1 || has_residual_; }
  uint32_t get_output_column_count() const { return units_.back().linear.get_output_column_count(); }
  size_t get_first_sum() const { return first_sum_; }
  size_t get_end_sum() const { return end_sum_; }

  // That after the layer, or its head. `step` is nullopt in inference.
  Dropout make_dropout(std::optional<Step> step) const;

  void load_weights(std::span<const float> weights, bool is_training, ThreadPool& pool);

  // Scratch memory for the output, as from allocate_output. It is that of kAggregatePart where possible.
  float* allocate_values(const Visit& visit, const LinearInput& input) const;

  // `output` has no addend. `observer` may be empty.
  void compute_output(const Visit& visit, std::optional<Step> step, const LinearInput& input,
                      const RowOutput& output, SavedLayer& saved, const InputObserver& observer) const;

  // Overwrites `gradient`, which the first of `outputs` may do too. They are by part, or empty for features.
  void propagate_gradient(const Visit& visit, std::optional<Step> step, const LinearInput& features,
                          const SavedLayer& saved, MeasuredRows gradient,
                          std::span<const RowOutput> outputs) const;

  void add_tensor_gradients(std::span<const float> sums, std::span<float> gradient, ThreadPool& pool) const;

 private:
  struct Norm {
    std::array<TensorLayout, 2> tensors;  // the weight and the bias
    size_t first_sum = 0;
    LargeVector<float> values;  // of both, padded
  };

  struct Unit {
    SubgraphLinear linear;
    bool adds_residual = false;
    std::optional<Norm> norm;
    bool has_input_dropout = false;
  };

  void compute_normalized_output(const Visit& visit, const Unit& unit, const LinearInput& input,
                                 const RowOutput& product, const RowOutput& output,
                                 SavedLayer::Unit& saved) const;
  bool normalize_product(const Visit& visit, const Norm& norm, const RowOutput& output,
                         const SavedLayer::Unit& saved) const;
  MeasuredRows propagate_normalization(const Visit& visit, const Norm& norm, const SavedLayer::Unit& saved,
                                       float* gradient) const;
  const float* compute_residual(const Visit& visit, const LinearInput& input, SavedLayer& saved) const;

  const ModelSpec& spec_;
  int index_;
  size_t first_sum_;
  size_t end_sum_ = 0;
  std::vector<Unit> units_;
  bool has_residual_ = false;
  std::optional<SubgraphLinear> residual_linear_;  // unless the first map includes it
};

// An affine output layer that maps its sources before it aggregates them, so that narrower rows travel.
struct MessageLayer {
  MessageLayer(const ModelSpec& spec, size_t& sum_count);

  SubgraphLinear neighbor_linear;
  SubgraphLinear own_linear;  // with the bias; it may have no input
  size_t end_sum;
};

}  // namespace halograph
