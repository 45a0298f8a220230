#include "model/outlier_strips.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "kernels/strip_maxima.h"

namespace halograph {
namespace {

// The size of some rows is the Euclidean norm of their columns' maxima. All strips are measured if that of
// the gradient exceeds that of the third largest strip of a sample by this factor.
constexpr float kMinSuspectRatio = 6;
constexpr uint32_t kSampledStripCount = 16;
// Each run of strips has its own calls of the kernels, so at most one strip in this many is an outlier, and
// only if that shrinks the size of the others by kMinGain.
constexpr uint32_t kStripsPerOutlier = 16;
constexpr float kMinGain = 2;

// A gradient's columns. Its maxima and those of compute_strip_maxima times `units` are values relative to the
// largest one, whose squares cannot overflow.
struct GradientColumns {
  float compute_size(const float* values) const {
    std::array<float, kColumnAlignment> sums = {};
    for (size_t column = 0; column < maxima.size(); column += sums.size()) {
#pragma omp simd
      for (size_t lane = 0; lane < kColumnAlignment; ++lane) {
        const float value = values[column + lane] * units[column + lane];
        sums[lane] += value * value;
      }
    }
    return std::sqrt(std::accumulate(sums.begin(), sums.end(), 0.0F));
  }

  std::span<float> maxima;
  float* units;
};

// A gradient that is not finite, or all zeros, gets a non-finite size.
GradientColumns describe_columns(const MeasuredRows& gradient, uint32_t column_count, Arena& scratch) {
  const GradientColumns columns = {{scratch.allocate_values<float>(column_count), column_count},
                                   scratch.allocate_values<float>(column_count)};
  float largest_value = 0;
  for (size_t column = 0; column < column_count; ++column) {
    const CodeRows* rows = gradient.has_codes() ? gradient.code_rows : nullptr;
    columns.maxima[column] =
        rows != nullptr ? static_cast<float>(rows->maxima[column]) : gradient.maxima[column];
    columns.units[column] = rows != nullptr ? rows->steps[column] : 1;
    largest_value = std::max(largest_value, columns.maxima[column] * columns.units[column]);
  }
  for (float& unit : std::span(columns.units, column_count)) {
    unit /= largest_value;
  }
  return columns;
}

struct StripSizes {
  const float* maxima;  // a row per strip
  std::span<float> sizes;
};

StripSizes measure_strips(const StripSource& source, const GradientColumns& columns, uint32_t strip_count,
                          uint32_t strip_step, Arena& scratch) {
  auto* maxima = scratch.allocate_values<float>(size_t{strip_count} * source.column_count);
  compute_strip_maxima(source, strip_count, strip_step, maxima);
  const std::span sizes(scratch.allocate_values<float>(strip_count), strip_count);
  for (size_t strip = 0; strip < strip_count; ++strip) {
    sizes[strip] = columns.compute_size(maxima + strip * source.column_count);
  }
  return {maxima, sizes};
}

// The weights of a column are rounded with the steps of the largest column's, and that error grows with the
// column's codes. So no maximum falls far below the largest one, unless that of all rows does.
void limit_range(const GradientColumns& columns, std::span<float> maxima) {
  constexpr float kMaxRatio = 4;
  float largest_value = 0;
  for (size_t column = 0; column < maxima.size(); ++column) {
    largest_value = std::max(largest_value, maxima[column] * columns.units[column]);
  }
  for (size_t column = 0; column < maxima.size(); ++column) {
    if (columns.units[column] > 0) {
      maxima[column] = std::max(maxima[column], std::min(largest_value / kMaxRatio / columns.units[column],
                                                         columns.maxima[column]));
    }
  }
}

MeasuredRows replace_maxima(MeasuredRows rows, std::span<float> maxima, Arena& scratch) {
  if (!rows.has_codes()) {
    return {rows.values, maxima.data()};
  }
  rows.code_rows = std::construct_at(scratch.allocate_values<CodeRows>(1), *rows.code_rows);
  rows.code_rows->maxima = scratch.allocate_values<uint16_t>(maxima.size());
  std::ranges::copy(maxima, rows.code_rows->maxima);
  return rows;
}

}  // namespace

RowRange OutlierStrips::find_run(RowRange rows) const {
  uint32_t end = rows.begin + kStripRowCount;
  while (end < rows.end && has_row(end) == has_row(rows.begin)) {
    end += kStripRowCount;
  }
  return {rows.begin, end};
}

std::optional<OutlierStrips> find_outlier_strips(const Visit& visit, const MeasuredRows& gradient,
                                                 uint32_t column_count) {
  Arena& scratch = visit.scratch;
  const uint32_t strip_count = visit.row_count / kStripRowCount;
  const StripSource source = {.values = gradient.values,
                              .column_count = column_count,
                              .codes = gradient.has_codes() ? gradient.code_rows->codes : nullptr};
  if (strip_count < std::max(kStripsPerOutlier, kSampledStripCount)) {
    return std::nullopt;
  }
  const GradientColumns columns = describe_columns(gradient, column_count, scratch);
  const float size = columns.compute_size(columns.maxima.data());
  if (!std::isfinite(size)) {
    return std::nullopt;
  }
  const uint32_t step = strip_count / kSampledStripCount;
  const std::span sample = measure_strips(source, columns, kSampledStripCount, step, scratch).sizes;
  const auto third_largest = sample.begin() + 2;
  std::ranges::nth_element(sample, third_largest, std::greater());
  if (size <= kMinSuspectRatio * *third_largest) {
    return std::nullopt;
  }
  const StripSizes strips = measure_strips(source, columns, strip_count, 1, scratch);
  const std::span sizes = strips.sizes;
  std::vector sorted_sizes(sizes.begin(), sizes.end());
  const auto largest_regular = sorted_sizes.begin() + strip_count / kStripsPerOutlier;
  std::ranges::nth_element(sorted_sizes, largest_regular, std::greater());
  const std::span is_outlier(scratch.allocate_values<uint8_t>(strip_count), strip_count);
  const std::span regular_maxima(scratch.allocate_zeros(column_count), column_count);
  for (size_t strip = 0; strip < strip_count; ++strip) {
    is_outlier[strip] = sizes[strip] > *largest_regular ? 1 : 0;
    if (is_outlier[strip] == 0) {
#pragma omp simd
      for (size_t column = 0; column < column_count; ++column) {
        const float maximum = strips.maxima[strip * column_count + column];
        regular_maxima[column] = maximum > regular_maxima[column] ? maximum : regular_maxima[column];
      }
    }
  }
  limit_range(columns, regular_maxima);
  if (size < kMinGain * columns.compute_size(regular_maxima.data())) {
    return std::nullopt;
  }
  return OutlierStrips{is_outlier, replace_maxima(gradient, regular_maxima, scratch)};
}

}  // namespace halograph
