// A linear map of the rows of a subgraph, in fp32 or in integers (docs/design/kernels.md#precision).
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "kernels/float_product.h"
#include "kernels/sparse_matrix.h"
#include "model/model_spec.h"
#include "model/visit_rows.h"

namespace halograph {

constexpr size_t kSampledPairCount = 8;

// kInt16 strips in row order, which stand for centers + codes * diag(steps).
struct FeatureCodes {
  const uint32_t* strips = nullptr;
  const float* centers = nullptr;
  const float* steps = nullptr;
  const float* differences = nullptr;  // see sample_differences
  uint32_t prefetched_row_count = 0;   // the first rows, which a backward pass finds in the cache
};

// The input has the columns of one or two parts of equal width.
struct LinearInput {
  std::array<MeasuredRows, 2> parts;
  // Set if the parts are the features of the whole partition, which need no saving: the rows to read.
  const uint32_t* feature_rows = nullptr;
  FeatureCodes codes;  // of those rows; needed unless the visit is fp32 or the features are sparse
  // Unless it is null, it replaces the parts, and has the visit's rows from `first_sparse_row` on.
  const CsrMatrix* sparse_features = nullptr;
  uint32_t first_sparse_row = 0;
  // If set, from sample_differences of rows that are more typical than those of the one part.
  const float* differences = nullptr;
};

// The differences of kSampledPairCount pairs of the visit's rows, against which rounding errors are judged.
// It is null in an fp32 visit.
const float* sample_differences(const Visit& visit, const MeasuredRows& rows, uint32_t column_count);

// What a forward pass leaves for the backward pass.
struct SavedInput {
  std::optional<StripFormat> format;  // nullopt for fp32
  // Of features, only the steps are saved.
  const uint32_t* strips = nullptr;  // in column order
  const float* steps = nullptr;      // of their kInt16 codes
  FloatRows rows;                    // in fp32
  float output_error = 0;            // an estimate of the root mean square that rounding caused
};

struct LinearShape {
  struct Term {
    TensorLayout weight;  // [output count, part_width]
    uint32_t part = 0;
  };

  std::vector<Term> terms;  // Those of one part add up.
  std::optional<TensorLayout> bias;
  int layer_index = 0;
  uint32_t part_width = 0;
  uint32_t output_count = 0;
  bool has_input_gradient = false;
  bool has_sparse_input = false;
};

class SubgraphLinear {
 public:
  // Its gradient sums are those from `sum_count` on, which it increases.
  SubgraphLinear(LinearShape shape, size_t& sum_count);

  uint32_t get_part_count() const { return part_count_; }
  size_t get_depth() const { return depth_; }
  uint32_t get_output_column_count() const { return column_count_; }

  void load_weights(std::span<const float> weights, bool is_training, ThreadPool& pool);

  // Whether kInt16 codes with `steps` are accurate enough for the sources of part 0, which have
  // `differences`.
  bool accepts_source_codes(const Visit& visit, const float* differences, const float* steps) const;

  // output.values may be those of a part of the same width.
  SavedInput compute_output(const Visit& visit, const LinearInput& input, const RowOutput& output) const;

  // Writes the gradient sums, and passes the gradient of each part to its output, the last part first. The
  // first one may overwrite `gradient`. `features` is the forward pass's input if it has feature_rows.
  void propagate_gradient(const Visit& visit, const LinearInput& features, const SavedInput& saved,
                          const MeasuredRows& gradient, std::span<const RowOutput> outputs) const;

  // Adds its part of `sums` to the gradient of its tensors.
  void add_tensor_gradients(std::span<const float> sums, std::span<float> gradient, ThreadPool& pool) const;

 private:
  struct GradientGroup;

  FloatRows get_float_rows(const LinearInput& input) const;
  bool allows_integers(const Visit& visit) const;
  bool has_balanced_columns(std::span<const float> steps) const;
  double estimate_error_variance(std::span<const float> steps) const;
  bool is_int16_accurate(std::span<const float> steps, const float* differences) const;
  void multiply_sparse_rows(const Visit& visit, const LinearInput& input, const RowOutput& output) const;
  SavedInput multiply_floats(const Visit& visit, const LinearInput& input, const RowOutput& output) const;
  void multiply_features(const Visit& visit, const FeatureCodes& codes, const RowOutput& output) const;
  const uint32_t* multiply_codes(const Visit& visit, const SavedInput& saved,
                                 std::span<const StripSource> sources, const RowOutput& output) const;
  void propagate_floats(const Visit& visit, const FloatRows& inputs, const float* gradient, float* sums,
                        std::span<const RowOutput> outputs) const;
  GradientGroup make_gradient_group(const Visit& visit, const SavedInput& saved, const MeasuredRows& gradient,
                                    bool has_outputs, uint64_t key) const;
  std::vector<GradientGroup> make_gradient_groups(const Visit& visit, const SavedInput& saved,
                                                  std::span<const MeasuredRows> gradients,
                                                  std::span<const RowOutput> outputs) const;
  void propagate_codes(const Visit& visit, const FeatureCodes& features, const SavedInput& saved,
                       const MeasuredRows& gradient, float* sums, std::span<const RowOutput> outputs) const;

  LinearShape shape_;
  uint32_t part_count_ = 0;
  uint32_t part_column_count_;
  uint32_t depth_;
  uint32_t column_count_;
  size_t first_sum_;
  // In the order of get_weight_index, or one row per input for a sparse input.
  LargeVector<float> weights_;
  LargeVector<float> transposed_weights_;
  LargeVector<float> bias_;
  std::vector<float> gains_;  // by input, the norm of its weights
};

// The memory of encode_features for `list_count` lists with `row_count` rows in all.
constexpr size_t count_code_bytes(size_t row_count, size_t column_count, size_t list_count) {
  return column_count * (row_count * sizeof(int16_t) + list_count * (2 + kSampledPairCount) * sizeof(float));
}

// The codes of `row_count` of `features`.feature_rows, in `memory`.
FeatureCodes encode_features(const LinearInput& features, uint32_t part_count, uint32_t part_column_count,
                             uint32_t row_count, Arena& memory, Arena& scratch);

}  // namespace halograph
