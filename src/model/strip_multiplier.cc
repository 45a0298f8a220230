#include "model/strip_multiplier.h"

#include <algorithm>
#include <cmath>

#include "common/random.h"

namespace halograph {
namespace {

// The expected bound of an output, over the norm of its weights times the largest input. The forward one is
// 12 standard deviations for independent normal inputs. Trained models stay below 2.3 (journal/subgraphs.md).
constexpr float kForwardBoundFactor = 3;
constexpr float kBackwardBoundFactor = 4;

// Columns with a smaller step count as zeros, as those of fp32 rows do. Those with a larger one stay in fp32.
constexpr float kMinStep = 1e-33F;
constexpr float kMaxStep = 1e30F;

}  // namespace

StripMultiplier::StripMultiplier(const Visit& visit, const StripWeights& weights, const float* bias,
                                 const RowOutput& output)
    : weights_(weights), bias_(bias), output_(output) {
  if (output.code_rows == nullptr || output.addend != nullptr || output.row_scales != nullptr) {
    return;
  }
  for (size_t column = 0; column < weights.column_count; ++column) {
    const float bound = kForwardBoundFactor * kMaxInt16Code * weights.norms[column];
    const float offset = output.rectifies && bias[column] < 0 ? 0 : std::abs(bias[column]);
    if (!(offset <= bound)) {
      return;
    }
    output.code_rows->steps[column] = (bound + offset) / INT16_MAX;
  }
  start_codes(visit.scratch);
}

// The expected bound maps to kMaxInt16Code, which an aggregation accepts. By the Cauchy-Schwarz inequality,
// no output exceeds 4 times that.
StripMultiplier::StripMultiplier(const Visit& visit, const StripWeights& weights, const RowOutput& output,
                                 uint64_t key)
    : weights_(weights), output_(output), dither_key_(key) {
  if (output.code_rows == nullptr || output.addend != nullptr || weights.format != StripFormat::kInt8) {
    return;
  }
  // The steps of an addend rarely leave room for less.
  const float row_scale = output.row_scales != nullptr && output.code_rows->addend == nullptr
                              ? std::ranges::max(std::span(output.row_scales, visit.row_count))
                              : 1;
  const float factor = std::max(kBackwardBoundFactor, std::sqrt(static_cast<float>(weights.depth)) / 4);
  for (size_t column = 0; column < weights.column_count; ++column) {
    CodeRows& rows = *output.code_rows;
    rows.steps[column] = std::max(weights.norms[column] * (row_scale * factor * kMaxInt8Code / kMaxInt16Code),
                                  rows.addend != nullptr ? rows.addend->steps[column] : 0);
  }
  start_codes(visit.scratch);
}

void StripMultiplier::start_codes(Arena& scratch) {
  const size_t column_count = weights_.column_count;
  code_scales_ = scratch.allocate_values<float>(column_count);
  code_bias_ = scratch.allocate_values<float>(column_count);
  for (size_t column = 0; column < column_count; ++column) {
    float& step = output_.code_rows->steps[column];
    const bool is_zero = step < kMinStep;
    if (!(step <= kMaxStep)) {
      return;
    }
    step = is_zero ? 0 : step;
    code_scales_[column] = is_zero ? 0 : weights_.scales[column] / step;
    code_bias_[column] = is_zero || bias_ == nullptr ? 0 : bias_[column] / step;
  }
  code_output_ = start_code_output(output_);
}

StripMultiplier StripMultiplier::replace_weights(const StripWeights& weights, Arena& scratch) const {
  StripMultiplier other = *this;
  other.weights_ = weights;
  if (code_output_) {
    other.code_scales_ = scratch.allocate_values<float>(weights.column_count);
    for (size_t column = 0; column < weights.column_count; ++column) {
      other.code_scales_[column] = code_scales_[column] * (weights.scales[column] / weights_.scales[column]);
    }
  }
  return other;
}

void StripMultiplier::multiply_tile(const uint32_t* strips, RowRange rows,
                                    const PrefetchedRows& prefetched) const {
  if (!code_output_) {
    return multiply_strips(strips, rows.get_row_count(), weights_, bias_, output_.skip_rows(rows.begin),
                           prefetched);
  }
  CodeOutput output = code_output_->skip_rows(rows.begin);
  output.row_offsets = dither_key_ ? select_row_dither(mix_bits(*dither_key_ + rows.begin)) : nullptr;
  StripWeights weights = weights_;
  weights.scales = code_scales_;
  multiply_strips(strips, rows.get_row_count(), weights, code_bias_, output, prefetched);
}

bool StripMultiplier::finish_rows() {
  if (!std::exchange(code_output_, std::nullopt)) {
    return true;
  }
  CodeRows& rows = *output_.code_rows;
  rows.is_valid = std::ranges::max(std::span(rows.maxima, rows.column_count)) < INT16_MAX;
  return rows.is_valid;
}

}  // namespace halograph
