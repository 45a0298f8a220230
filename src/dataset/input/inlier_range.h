// Tells a column's outliers from its other values, in one pass and regardless of the order of the rows.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace halograph {

struct ValueRange {
  double minimum = 0;
  double maximum = 0;
};

// Keeps, for each column, the distinct values with the lowest hashes. A marker of missing values, such as
// -9999, is one value among them however often it occurs. It also counts the values by their magnitude,
// because the distinct values of a column of ratings may be mostly outliers.
class InlierRangeFinder {
 public:
  explicit InlierRangeFinder(uint32_t column_count);

  // `values` holds whole rows, and is finite or NaN.
  void add_rows(std::span<const float> values);

  // Absent if the column has no value outside that range. The range of a sparse column includes 0.
  std::optional<ValueRange> find_inlier_range(uint32_t column, bool is_sparse) const;

 private:
  struct Column {
    float minimum;
    float maximum;
    uint32_t sample_size = 0;
    // No value with a higher hash can enter the sample.
    uint32_t max_hash = UINT32_MAX;
  };

  // Of the nonzero values. Bin b has those below 4^(b - 62.5).
  using MagnitudeCounts = std::array<uint64_t, 128>;

  void insert_value(uint32_t column, float value, uint32_t hash);
  double compute_max_magnitude(uint32_t column) const;

  uint32_t sample_capacity_;
  std::vector<Column> columns_;
  // [column_count, sample_capacity_], each row in ascending order of the hashes.
  std::vector<float> samples_;
  // By column; empty for a matrix so wide that they would take too much memory.
  std::vector<MagnitudeCounts> magnitude_counts_;
};

}  // namespace halograph
