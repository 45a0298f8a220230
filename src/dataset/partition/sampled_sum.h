// The estimate of one partition's sum from a sample of its terms.
#pragma once

#include <algorithm>

namespace halograph {

// The largest term counts only once. It may be the only one of its size, like a hub's, and its extrapolation
// would decide the reservation of every worker.
class SampledSum {
 public:
  // The term stands for `multiplicity` terms.
  void add_term(double value, double multiplicity) {
    sum_ += value * multiplicity;
    max_extrapolation_ = std::max(max_extrapolation_, value * (multiplicity - 1));
  }

  double estimate_sum() const { return sum_ - max_extrapolation_; }

 private:
  double sum_ = 0;
  double max_extrapolation_ = 0;
};

}  // namespace halograph
