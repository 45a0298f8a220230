#include "model/visit_rows.h"

#include <algorithm>
#include <cmath>

namespace halograph {
namespace {

// Smaller columns count as zeros, which keeps their factors finite.
constexpr float kMinColumnMaximum = 1e-30F;

void write_zero_row(const CodeRows& rows, uint32_t row) {
  std::fill_n(rows.codes + size_t{row} * rows.column_count, rows.column_count, 0);
}

// Leaves codes of at most kMaxInt16Code in sources.code_rows, or returns false.
bool round_sources(const Visit& visit, const CachedAggregation& aggregation) {
  const MeasuredRows& sources = aggregation.sources;
  if (sources.code_rows == nullptr ||
      !aggregation.edges.accepts_codes(aggregation.block_index, sources.code_rows->column_count)) {
    return false;
  }
  CodeRows& rows = *sources.code_rows;
  const std::span maxima(rows.maxima, rows.column_count);
  if (!rows.is_valid || std::ranges::max(maxima) > kMaxInt16Code) {
    auto* steps = visit.scratch.allocate_values<float>(rows.column_count);
    const StripSource source = make_strip_source(sources, rows.column_count, steps, visit.scratch);
    if (aggregation.accepts_steps && !aggregation.accepts_steps(steps)) {
      return false;
    }
    rows.is_valid
        ? rescale_codes(rows.codes, rows.row_count, rows.column_count, source.scales)
        : encode_rows(sources.values, source.factors, rows.row_count, rows.column_count, rows.codes);
    std::copy_n(steps, rows.column_count, rows.steps);
    std::ranges::fill(maxima, kMaxInt16Code);
  }
  write_zero_row(rows, visit.row_count);
  return true;
}

// Returns false if a code may have saturated.
bool aggregate_to_codes(const Visit& visit, const CachedAggregation& aggregation, const RowOutput& output) {
  const bool is_forward = static_cast<bool>(aggregation.accepts_steps);
  const CodeRows& sources = *aggregation.sources.code_rows;
  const CodeRows* addend = aggregation.addend.code_rows;
  CodeRows& rows = *output.code_rows;
  const float factor = is_forward ? SlicedEdges::kMeanFactor : 1;
  auto* addend_factors = visit.scratch.allocate_values<int16_t>(rows.column_count);
  for (size_t column = 0; column < rows.column_count; ++column) {
    const float step = rows.steps[column] = sources.steps[column] / factor;
    const float addend_step = addend != nullptr ? addend->steps[column] : 0;
    if (!std::isfinite(step) || addend_step > step) {
      return false;
    }
    addend_factors[column] = static_cast<int16_t>(
        step > 0 ? std::min<float>(std::rint(addend_step / step * 0x1p15F), INT16_MAX) : 0);
  }
  CodeOutput codes = start_code_output(output);
  if (is_forward) {
    aggregation.edges.average_codes(aggregation.block_index, sources.codes, codes);
  } else {
    // Without an addend, the factors are 0, and any row serves.
    codes.addend = addend != nullptr ? addend->codes : sources.codes;
    codes.addend_factors = addend_factors;
    codes.addend_row_count = addend != nullptr ? output.addend_row_count : 0;
    if (addend != nullptr) {
      write_zero_row(*addend, output.addend_row_count);
    }
    aggregation.edges.sum_gradient_codes(aggregation.block_index, sources.codes,
                                         std::ranges::max(std::span(sources.maxima, rows.column_count)),
                                         codes);
  }
  rows.is_valid = true;
  for (size_t column = 0; column < rows.column_count; ++column) {
    rows.is_valid &= rows.maxima[column] + (addend != nullptr ? addend->maxima[column] : 0) < INT16_MAX;
  }
  return rows.is_valid;
}

}  // namespace

float* allocate_maxima(const Visit& visit, uint32_t column_count) {
  return visit.precision == Precision::kFloat32 ? nullptr : visit.scratch.allocate_zeros(column_count);
}

RowOutput allocate_output(const Visit& visit, uint32_t column_count) {
  return {.values = visit.scratch.allocate_values<float>((size_t{visit.row_count} + 1) * column_count),
          .column_count = column_count,
          .maxima = allocate_maxima(visit, column_count)};
}

MeasuredRows measure_rows(const Visit& visit, float* values, uint32_t column_count) {
  float* maxima = allocate_maxima(visit, column_count);
  if (maxima != nullptr) {
    raise_column_maxima(values, visit.row_count, column_count, maxima);
  }
  return {values, maxima};
}

RowOutput allow_codes(const Visit& visit, RowOutput output, const CodeRows* reused_rows) {
  const uint32_t column_count = output.column_count;
  if (visit.precision == Precision::kFloat32 || column_count % kCodeBlockWidth != 0) {
    return output;
  }
  Arena& scratch = visit.scratch;
  const bool is_reused = reused_rows != nullptr && reused_rows->row_count == visit.row_count &&
                         reused_rows->column_count == column_count;
  output.code_rows = std::construct_at(
      scratch.allocate_values<CodeRows>(1),
      CodeRows{is_reused ? reused_rows->codes
                         : scratch.allocate_values<int16_t>((size_t{visit.row_count} + 1) * column_count),
               scratch.allocate_zeros(column_count), scratch.allocate_values<uint16_t>(column_count),
               visit.row_count, column_count});
  return output;
}

float* decode_values(const MeasuredRows& rows) {
  if (rows.has_codes()) {
    CodeRows& source = *rows.code_rows;
    decode_rows(source.codes, source.steps, source.row_count, source.column_count, rows.values);
    for (size_t column = 0; rows.maxima != nullptr && column < source.column_count; ++column) {
      rows.maxima[column] = static_cast<float>(source.maxima[column]) * source.steps[column];
    }
    source.is_valid = false;
  }
  return rows.values;
}

CodeOutput start_code_output(const RowOutput& output) {
  CodeRows& rows = *output.code_rows;
  std::fill_n(rows.maxima, rows.column_count, 0);
  for (float& step : std::span(rows.steps, output.masks != nullptr ? rows.column_count : 0)) {
    step *= output.mask_scale;
  }
  return {.codes = rows.codes,
          .column_count = rows.column_count,
          .row_scales = output.row_scales,
          .rectifies = output.rectifies,
          .masks = output.masks,
          .maxima = rows.maxima};
}

RowOutput add_activation(const Visit& visit, const Dropout& dropout, RowOutput output) {
  output.rectifies = true;
  if (visit.saved != nullptr || dropout.probability > 0 || visit.precision != Precision::kFloat32) {
    output.masks = visit.get_saved_arena().allocate_values<uint8_t>(
        size_t{visit.row_count} * output.column_count / kMaskColumnsPerByte);
    output.mask_scale = dropout.get_scale();
    write_dropout_masks(dropout, visit.nodes, visit.row_count, output.column_count, output.masks);
  }
  return output;
}

StripSource make_strip_source(const MeasuredRows& rows, uint32_t column_count, float* steps, Arena& scratch) {
  if (rows.has_codes()) {
    const CodeScales scales = {scratch.allocate_values<int16_t>(column_count),
                               scratch.allocate_values<int16_t>(column_count)};
    std::copy_n(rows.code_rows->steps, column_count, steps);
    compute_code_scales(rows.code_rows->maxima, column_count, scales, steps);
    return {.column_count = column_count, .codes = rows.code_rows->codes, .scales = scales};
  }
  auto* factors = scratch.allocate_values<float>(column_count);
  for (size_t column = 0; column < column_count; ++column) {
    const bool is_zero = rows.maxima[column] < kMinColumnMaximum;
    steps[column] = is_zero ? 0 : rows.maxima[column] / kMaxInt16Code;
    factors[column] = is_zero ? 0 : kMaxInt16Code / rows.maxima[column];
  }
  return {rows.values, factors, column_count};
}

void aggregate_cached_rows(const Visit& visit, const CachedAggregation& aggregation, RowOutput output) {
  const ArenaScope scope(visit.scratch);
  const auto& [edges, block_index, sources, accepts_steps, addend] = aggregation;
  const bool has_codes = round_sources(visit, aggregation);
  // Sums of the forward pass would often saturate. Only kInt8 gradients tolerate the noise of the dither.
  const bool writes_codes = accepts_steps ? output.row_scales != nullptr
                                          : visit.precision == Precision::kMixed && output.masks != nullptr;
  if (has_codes && writes_codes && output.code_rows != nullptr &&
      (addend.values == nullptr || addend.has_codes()) && aggregate_to_codes(visit, aggregation, output)) {
    return;
  }
  output.addend = decode_values(addend);
  if (has_codes) {
    return edges.multiply_codes(block_index, sources.code_rows->codes, sources.code_rows->steps, output);
  }
  std::fill_n(decode_values(sources) + size_t{visit.row_count} * output.column_count, output.column_count, 0);
  edges.multiply_block(block_index, sources.values, output);
}

}  // namespace halograph
