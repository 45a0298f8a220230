// Judges from the steps of a stale period whether staleness harms the optimization.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "model/model_spec.h"

namespace halograph {

// Sums over all partitions.
struct StepObservation {
  double loss = 0;
  std::vector<double> curvatures;  // by exchange point; zeros in a fresh step
  bool has_stale_rows = true;
};

class StalenessMonitor {
 public:
  explicit StalenessMonitor(const ModelSpec& spec);

  // Follows every step of the job, so that a stale period starts from the smoothed loss of the steps before.
  void add_step(const StepObservation& observation);

  // Forgets the curvatures and the lowest loss of earlier steps.
  void start_stale_period();

  // Names a measurement that exceeds `limit_factor` times its limit, with its value. Empty if there is none.
  std::string describe_excess(double limit_factor) const;

  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  struct Losses {
    double average = 0;
    // The average of `average` over a staleness window. It is higher by the window's decrease of the loss.
    double window_average = 0;
    double lowest_average = 0;
    int64_t step_count = 0;
  };

  double window_decay_;
  double dropout_;
  double min_loss_scale_;
  std::vector<double> average_curvatures_;  // by exchange point
  Losses losses_;
  // Relative. It is zero unless the latest step followed an initial update and had stale rows.
  double initial_loss_change_ = 0;
};

}  // namespace halograph
