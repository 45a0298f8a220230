// Predicts each worker's slowdown in the next step, from its deviation in the last few.
//
// On some machines a slow step tends to follow another, and on others the steps are independent. A regression
// over all workers measures that *persistence*, so independent noise predicts no deviation.
#pragma once

#include <cstddef>
#include <vector>

#include "common/ids.h"

namespace halograph {

class SlowdownForecast {
 public:
  explicit SlowdownForecast(size_t partition_count) : recent_slowdowns_(partition_count, 1) {}

  // `mean_slowdown` is the worker's SlowdownEstimate::mean before the step.
  void add_sample(PartitionId partition, double slowdown, double mean_slowdown);
  // Follows the samples of each step.
  void end_step();

  // The share of a recent deviation that remains in the next step, from 0 to 1.
  double get_persistence() const { return persistence_; }

  // `usual_slowdown` is what the worker's slowdown counts as without a forecast.
  double predict_slowdown(PartitionId partition, double usual_slowdown) const {
    return usual_slowdown + persistence_ * (recent_slowdowns_[partition] - usual_slowdown);
  }

 private:
  std::vector<double> recent_slowdowns_;  // by partition
  // Decaying sums over the samples. x is the recent deviation before a step, and y that step's.
  double sample_count_ = 0;
  double xx_sum_ = 0;
  double xy_sum_ = 0;
  double yy_sum_ = 0;
  double persistence_ = 0;
};

}  // namespace halograph
