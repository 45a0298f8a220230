// Takes the tiles of a visit through a product of strips, and chooses the format of its output.
#pragma once

#include <optional>

#include "model/visit_rows.h"

namespace halograph {

// Writes output.code_rows if it has them and they add little error, and otherwise output.values.
//
// The steps of codes must be known before the product. They follow from the norm of each output's weights,
// which bounds its magnitude for all but a few inputs.
class StripMultiplier {
 public:
  // For a forward pass in kInt16. A code has at most 1.5 times the rounding error that the codes of the
  // inputs cause.
  StripMultiplier(const Visit& visit, const StripWeights& weights, const float* bias,
                  const RowOutput& output);
  // For a backward pass. Only kInt8 gives codes, which are rounded without bias and never saturate.
  // Any row scales are at most 1.
  StripMultiplier(const Visit& visit, const StripWeights& weights, const RowOutput& output, uint64_t key);

  // One for other rows of the same output, whose `weights` have no larger norms. It needs no finish_rows.
  StripMultiplier replace_weights(const StripWeights& weights, Arena& scratch) const;

  // `strips` have the visit's `rows`, which are at most kDitherRowCount.
  void multiply_tile(const uint32_t* strips, RowRange rows, const PrefetchedRows& prefetched) const;

  // Returns false if a code saturated. The caller must then repeat all tiles, which writes values.
  bool finish_rows();

 private:
  // Uses the steps in output_.code_rows, unless one is out of range.
  void start_codes(Arena& scratch);

  StripWeights weights_;
  const float* bias_ = nullptr;
  RowOutput output_;
  std::optional<uint64_t> dither_key_;
  std::optional<CodeOutput> code_output_;
  // In units of codes.
  float* code_scales_ = nullptr;
  float* code_bias_ = nullptr;
};

}  // namespace halograph
