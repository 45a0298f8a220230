// The rows that the kernels of one visit pass to each other, as fp32 values or as 16-bit codes.
#pragma once

#include <functional>
#include <span>

#include "kernels/sliced_edges.h"
#include "kernels/strip_product.h"
#include "model/precision.h"
#include "model/workspace.h"

namespace halograph {

// One thread's computation of one list of rows.
struct Visit {
  // What outlasts the visit if it has a backward pass.
  Arena& get_saved_arena() const { return saved != nullptr ? *saved : scratch; }

  Arena& scratch;
  Arena* saved = nullptr;  // null unless a backward pass follows
  Precision precision = Precision::kFloat32;
  // The first layer in which these rows had outliers that the tests of later layers could miss, so that
  // those stay in fp32 too.
  int* first_outlier_layer = nullptr;
  // For what `saved` receives. It is false if the backward pass will find that in the cache.
  bool bypasses_cache = false;
  uint64_t key = 0;  // of the random roundings; it differs by step and list
  uint32_t row_count = 0;
  const InputNodeId* nodes = nullptr;
  // In a backward pass, zeros for the model's gradient sums from `first_sum` on.
  std::span<float> gradient_sums;
  size_t first_sum = 0;
  // What the thread will read after the visit's products, which prefetch it.
  PrefetchedRows upcoming_rows;
};

// Memory for rows as codes * diag(steps), with room for a row of zeros after them.
struct CodeRows {
  int16_t* codes = nullptr;
  float* steps = nullptr;
  uint16_t* maxima = nullptr;
  uint32_t row_count = 0;
  uint32_t column_count = 0;
  // For a gradient whose sums are added to these other rows, which are written first. Its steps are at least
  // theirs.
  const CodeRows* addend = nullptr;
  bool is_valid = false;  // whether the rows are here instead of in their fp32 values
};

// Contiguous rows, as a RowOutput has written them.
struct MeasuredRows {
  bool has_codes() const { return code_rows != nullptr && code_rows->is_valid; }

  float* values = nullptr;
  float* maxima = nullptr;  // may be null in an fp32 visit
  CodeRows* code_rows = nullptr;
};

inline MeasuredRows get_rows(const RowOutput& output) {
  return {output.values, output.maxima, output.code_rows};
}

// Rows in the visit's scratch memory, with maxima of 0 unless it is fp32, and room for a row of zeros.
RowOutput allocate_output(const Visit& visit, uint32_t column_count);
float* allocate_maxima(const Visit& visit, uint32_t column_count);
// Rows that exist already.
MeasuredRows measure_rows(const Visit& visit, float* values, uint32_t column_count);

// Lets the writer of `output` choose codes, if the visit's precision and the width have them. They overwrite
// those of `reused_rows`, if that is given and has as many rows.
RowOutput allow_codes(const Visit& visit, RowOutput output, const CodeRows* reused_rows = nullptr);
// Converts any codes of `rows` to its values, and returns those.
float* decode_values(const MeasuredRows& rows);

// The part of `output` that applies to codes, which get output.code_rows->steps times output.mask_scale.
CodeOutput start_code_output(const RowOutput& output);

// `output` with a ReLU and `dropout`. Its masks are in the visit's saved arena.
RowOutput add_activation(const Visit& visit, const Dropout& dropout, RowOutput output);

// Scales each column of `rows` to codes of at most kMaxInt16Code, and writes the value of one code to
// `steps`.
StripSource make_strip_source(const MeasuredRows& rows, uint32_t column_count, float* steps, Arena& scratch);

// One block of edges whose sources are the visit's rows.
struct CachedAggregation {
  const SlicedEdges& edges;
  size_t block_index;
  MeasuredRows sources;  // from allocate_output, and from allow_codes if they may be rounded
  // In a forward pass, whether codes with these steps are accurate enough. Its sources follow a ReLU, and it
  // has no addend and no masks. It is empty for gradients, which have no row scales.
  std::function<bool(const float* steps)> accepts_steps;
  MeasuredRows addend;  // of the output's first addend_row_count rows, if it has values
};

// `output` has no addend of its own.
void aggregate_cached_rows(const Visit& visit, const CachedAggregation& aggregation, RowOutput output);

}  // namespace halograph
