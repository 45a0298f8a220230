// Judges from the steps of one stale period whether staleness harms the optimization.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "model/model_spec.h"

namespace halograph {

class StalenessMonitor {
 public:
  explicit StalenessMonitor(const ModelSpec& spec);

  // Both arguments are sums over all partitions.
  void add_step(double loss, std::span<const double> curvatures);

  // Names a measurement that exceeds `limit_factor` times its limit, with its value. Empty if there is none.
  std::string describe_excess(double limit_factor) const;

  // The loss that differences are relative to.
  double get_loss_scale(double loss) const;

  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  struct Losses {
    double average = 0;
    double lowest_average = 0;
    int64_t step_count = 0;
  };

  double curvature_decay_;
  // Dropout inflates the loss and weakens the curvature, so the curvature limits shrink with this.
  double keep_probability_;
  double min_loss_scale_;
  std::vector<double> average_curvatures_;  // by exchange point
  Losses losses_;
};

}  // namespace halograph
