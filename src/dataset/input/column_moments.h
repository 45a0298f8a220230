// The mean and the deviation of each column of a matrix.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace halograph {

// Receives whole rows.
using VisitRows = std::function<void(std::span<const float> values)>;

// Calls its argument for all rows.
using ScanRows = std::function<void(const VisitRows&)>;

// Rounded sums depend on the order of the rows. Exact ones do not, but take 8 KiB per column.
enum class Summation : uint8_t { kRounded, kExact };

// The moments of a column, NaN aside.
class ColumnMoments {
 public:
  ColumnMoments() = default;
  ColumnMoments(uint64_t count, uint64_t nonzero_count, double mean, double variance)
      : count_(count), nonzero_count_(nonzero_count), first_value_(mean), square_sum_(variance * count) {}

  void add_value(float value);

  uint64_t get_count() const { return count_; }
  uint64_t get_nonzero_count() const { return nonzero_count_; }
  // Both are 0 without values.
  double get_mean() const;
  double get_deviation() const;

 private:
  uint64_t count_ = 0;
  uint64_t nonzero_count_ = 0;
  // The sums are of differences from the first value, so that a large mean does not cancel the variance.
  double first_value_ = 0;
  double sum_ = 0;
  double square_sum_ = 0;
};

// Of each run of `pool_width` neighboring columns. The values are finite or NaN.
std::vector<ColumnMoments> compute_column_moments(uint32_t column_count, uint32_t pool_width,
                                                  const ScanRows& scan_rows, Summation summation);

}  // namespace halograph
