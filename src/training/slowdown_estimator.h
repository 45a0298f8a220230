// Estimates one worker's slowdown: its time per unit of load, relative to the median worker's in the same
// step.
#pragma once

#include <cstddef>
#include <vector>

namespace halograph {

// Noise is the standard deviation of a slowdown, relative to its mean. No estimate assumes less than this.
constexpr double kMinNoise = 0.03;

struct SlowdownEstimate {
  // The mean plus one standard deviation, since a step waits for its slowest worker. With the typical noise,
  // it is the mean.
  double value = 1;
  // Its standard error, relative to it. It is 0 with too few samples for an estimate.
  double error = 0;
};

// Keeps the samples since the latest change of the worker's speed, so that it averages noise over many steps
// and still follows a large change within a few.
class SlowdownEstimator {
 public:
  // `typical_noise` is the median of all workers' get_noise().
  void add_sample(double slowdown, double typical_noise);

  double get_noise() const;

  SlowdownEstimate estimate_slowdown(double typical_noise) const;

 private:
  // The number of the latest samples that differ significantly from the earlier ones, or 0.
  size_t count_changed_samples(double noise) const;

  std::vector<double> samples_;  // the oldest first
  // The mean of the relative differences between consecutive samples, which a change of speed hardly affects.
  double mean_difference_ = 0;
  size_t difference_count_ = 0;
};

}  // namespace halograph
