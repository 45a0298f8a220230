// The metrics of a forecasting job, derived from sums that partitions can add up.
#pragma once

#include <span>
#include <vector>

#include "model/metrics.h"

namespace halograph {

// Before a metric's key: that metric of repeating each sensor's last reading in the window, or of the mean of
// the training period where the window has none.
constexpr std::string_view kLastValuePrefix = "last_value_";

// The errors of one output, in the user's units.
struct ErrorSums {
  void add_error(double error, double target);
  void add_sums(const ErrorSums& other);

  double count = 0;
  double absolute_error = 0;
  double squared_error = 0;
  double nonzero_count = 0;  // of the targets, which relative_error covers
  double relative_error = 0;
};

// Over some windows of one split.
struct ForecastSums {
  explicit ForecastSums(uint32_t output_count) : model(output_count), last_value(output_count) {}

  void add_sums(const ForecastSums& other);

  double loss = 0;
  double target_count = 0;
  // By output.
  std::vector<ErrorSums> model;
  std::vector<ErrorSums> last_value;
};

// Returns a result of Model::evaluate_nodes for the sums of the three splits. With `is_detailed`, the test
// split gets metrics for each step of the horizon and for each channel.
std::vector<double> flatten_forecast_sums(std::span<const ForecastSums> splits, bool is_detailed);

// Leaves the metrics of at most `max_step_count` evenly spaced steps of the horizon, and none of a channel.
// Only a job's result has room for all of them.
Metrics thin_detailed_metrics(Metrics metrics, int64_t max_step_count);

// compute_metrics for a forecasting job.
Metrics compute_forecast_metrics(const ModelSpec& spec, std::span<const double> sums);

}  // namespace halograph
