#include "training/forecast_estimate.h"

#include <algorithm>

#include "model/forecast_metrics.h"
#include "model/forecast_spec.h"
#include "model/tile_scheduler.h"

namespace halograph {
namespace {

// Small windows are read further ahead, because their passes are short and run together.
constexpr uint64_t kPrefetchBytes = uint64_t{8} << 20;
constexpr uint64_t kMinPrefetchedWindowCount = 1;
constexpr uint64_t kMaxPrefetchedWindowCount = 32;
// To read, verify and standardize a reading, and for its loss. See journal/forecasting.md.
constexpr double kSecondsPerReading = 3e-9;

// The sensors are the training nodes, unless the training period is empty.
double count_sensors(const JobShape& job) {
  const ModelSpec& spec = job.spec;
  if (spec.train_count > 0) {
    return job.training_share * job.owned_rows;
  }
  const double sensor_count = spec.series->sensor_count;
  return job.is_upper_bound
             ? std::min(sensor_count, job.owned_rows)
             : job.owned_rows * sensor_count / std::max(static_cast<double>(spec.node_count), 1.0);
}

double count_window_readings(const JobShape& job) {
  return count_sensors(job) * (count_window_values(job.spec) + job.spec.output_count);
}

void repeat_pass(double pass_count, program::PassCost& cost) {
  for (program::RowCost* row : {&cost.owned_node, &cost.halo_node, &cost.edge}) {
    row->multiply_add_count *= pass_count;
    row->computed_value_count *= pass_count;
    row->transferred_value_count *= pass_count;
  }
  cost.fetched_width *= pass_count;
  cost.returned_width *= pass_count;
  cost.exchange_count *= pass_count;
}

}  // namespace

uint64_t count_prefetched_windows(uint64_t window_bytes) {
  return std::clamp(kPrefetchBytes / (window_bytes + 1), kMinPrefetchedWindowCount,
                    kMaxPrefetchedWindowCount);
}

void repeat_window_passes(ModelCosts& model) {
  const ModelSpec& spec = model.spec;
  if (!spec.series) {
    return;
  }
  model.forecast_count = static_cast<double>(list_forecast_times(spec).size());
  double window_count = 0;
  for (const auto& [split, prefix] : kSplitPrefixes) {
    window_count += static_cast<double>(select_evaluation_windows(spec, split, /*is_final=*/false).size());
  }
  repeat_pass(window_count, model.evaluation_cost);
  repeat_pass(static_cast<double>(spec.config.batch_size), model.step_cost.value());
}

double estimate_concurrent_windows(const JobShape& job) {
  if (has_batch_statistics(job.spec)) {
    return static_cast<double>(job.spec.config.batch_size);
  }
  if (!job.spec.series || job.received.all + job.sent.all == 0) {
    return 1;
  }
  const double max_count = bound_concurrent_windows(job.spec, job.rows);
  auto count = static_cast<int64_t>(max_count);
  while (job.spec.config.batch_size % count != 0) {
    --count;
  }
  // A partition with fewer rows than this bound may have more windows, but not more memory for them.
  return job.is_upper_bound ? max_count : static_cast<double>(count);
}

double count_passes_per_step(const JobShape& job) {
  return job.spec.series ? static_cast<double>(job.spec.config.batch_size) / estimate_concurrent_windows(job)
                         : 1;
}

double estimate_window_memory_bytes(const JobShape& job) {
  if (!job.spec.series) {
    return 0;
  }
  // A Sensor, its row, and its entry while the rows are looked up.
  constexpr double kBytesPerSensor = 20;
  // The key of a chunk, which has at least one time step.
  constexpr double kBytesPerTimeStep = 8;
  const double window_bytes = 4 * count_window_readings(job);
  const double concurrent_count = estimate_concurrent_windows(job);
  // Beside those read ahead: the passes' own, and one that a changed announcement has made needless.
  const double window_count =
      concurrent_count + 1 +
      static_cast<double>(count_prefetched_windows(static_cast<uint64_t>(window_bytes)));
  const double pass_bytes = (concurrent_count - 1) * estimate_window_pass_bytes(job.spec, job.rows);
  const auto sum_bytes =
      static_cast<double>(2 * sizeof(ErrorSums) * job.spec.output_count *
                          (kChunksPerThread * job.spec.config.threads + 4 * kSplitPrefixes.size()));
  return pass_bytes + window_count * window_bytes + kBytesPerSensor * count_sensors(job) + sum_bytes +
         (job.is_upper_bound ? kBytesPerTimeStep * static_cast<double>(job.spec.series->time_count) : 0);
}

double estimate_window_seconds_per_step(const JobShape& job) {
  return job.spec.series ? kSecondsPerReading * count_window_readings(job) *
                               static_cast<double>(job.spec.config.batch_size)
                         : 0;
}

double estimate_forecast_result_bytes(const JobShape& job) {
  return job.spec.series ? count_sensors(job) * (8 + 4.0 * job.spec.output_count * job.model.forecast_count)
                         : 0;
}

}  // namespace halograph
