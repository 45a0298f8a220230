// Tells a column's outliers from its other values, in one pass and regardless of the order of the rows.
#pragma once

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
// -9999, is one value among them however often it occurs.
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

  void insert_value(uint32_t column, float value, uint32_t hash);

  uint32_t sample_capacity_;
  std::vector<Column> columns_;
  // [column_count, sample_capacity_], each row in ascending order of the hashes.
  std::vector<float> samples_;
};

}  // namespace halograph
