// The median of measurements.
#pragma once

#include <algorithm>
#include <vector>

namespace halograph {

// The lower of the two middle values for an even count, so that of two workers the faster one is the
// reference. 0 for no values.
inline double compute_median(std::vector<double> values) {
  if (values.empty()) {
    return 0;
  }
  const auto middle = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <typename Range, typename Projection>
double compute_median_of(const Range& items, Projection projection) {
  std::vector<double> values(std::ranges::size(items));
  std::ranges::transform(items, values.begin(), projection);
  return compute_median(std::move(values));
}

}  // namespace halograph
