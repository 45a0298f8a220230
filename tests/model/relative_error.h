// Compares computed values with a reference.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace halograph {

// The L2 norm of the difference, relative to that of `expected`.
inline double compute_relative_error(std::span<const float> actual, std::span<const double> expected) {
  EXPECT_EQ(actual.size(), expected.size());
  double squared_error = 0;
  double squared_norm = std::numeric_limits<double>::min();
  for (size_t index = 0; index < std::min(actual.size(), expected.size()); ++index) {
    squared_error += std::pow(actual[index] - expected[index], 2);
    squared_norm += std::pow(expected[index], 2);
  }
  return std::sqrt(squared_error / squared_norm);
}

}  // namespace halograph
