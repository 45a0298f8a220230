// Tells the heavy tail of a quantity such as a count or an income from errors and markers.
#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

namespace halograph {

// The upper end of a column. The lower end is the upper one of the negated values. The order of the values
// has no effect.
class ColumnTail {
 public:
  // `is_extreme` says whether the value lies above the column's inlier range. NaN is ignored.
  void add_value(float value, bool is_extreme);

  // Whether the extreme values, if there are any, continue the others without a gap.
  bool is_continuous() const;

 private:
  uint64_t value_count_ = 0;
  uint64_t extreme_count_ = 0;
  float max_ordinary_value_ = 0;
  float min_extreme_value_ = HUGE_VALF;
  std::vector<float> largest_values_;  // positive and descending
};

}  // namespace halograph
