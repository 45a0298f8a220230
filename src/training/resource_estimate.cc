#include "training/resource_estimate.h"

#include <algorithm>

#include "exchange/row_codec.h"
#include "exchange/schedule.h"

namespace halograph {
namespace {

// Fitted to GraphSAGE on one core of an AMD Zen 5 with AVX-512. journal/exchange-speed.md has the runs.
constexpr double kSecondsPerBf16MultiplyAdd = 4.8e-12;
constexpr double kSecondsPerAggregatedByte = 1.6e-11;
constexpr double kSecondsPerActivationByte = 2.2e-10;
constexpr double kSecondsPerCodedValue = 3.5e-10;
constexpr double kParallelEfficiency = 0.85;
constexpr double kProcessBytes = 40 << 20;
// The dataset's split is not known here.
constexpr double kTrainingShare = 0.3;

// The sizes that the formulas share, with padded widths.
struct JobShape {
  JobShape(const ModelSpec& spec, const PartitionSize& partition, uint32_t partition_count)
      : owned_rows(static_cast<double>(partition.node_count)),
        halo_rows(static_cast<double>(partition.halo_row_count)),
        edges(static_cast<double>(partition.edge_count)),
        weights(static_cast<double>(get_weight_count(spec))),
        features(pad_column_count(spec.feature_count)),
        hidden(pad_column_count(spec.config.hidden)),
        outputs(pad_column_count(spec.output_count)),
        points(static_cast<double>(spec.config.layers - 1)),
        value_bytes(spec.config.precision == "bf16" ? 2 : 4),
        is_stale(has_stale_schedule(spec.config) && partition_count > 1),
        phases(is_stale ? get_phase_count(spec.config) : 1),
        format{1, static_cast<uint32_t>(spec.config.wire_bits)} {}

  // Columns per halo row and direction, over all exchange points.
  double get_fresh_columns() const {
    return points > 0 ? (points - 1) * hidden + std::min(hidden, outputs) : 0;
  }
  double get_training_columns() const { return is_stale ? points * hidden : get_fresh_columns(); }

  // The caches of both directions.
  double get_cache_bytes() const {
    return 2 * halo_rows * get_training_columns() *
           static_cast<double>(get_element_size(format.get_stored_type()));
  }
  double get_saved_cache_bytes() const { return is_stale || format.is_delta_coded() ? get_cache_bytes() : 0; }

  double get_boundary_bytes() const {
    const double scale_bytes = format.is_delta_coded() ? points : 0;
    return 2 * halo_rows * (get_training_columns() * format.wire_bits / 8 + scale_bytes) / phases;
  }

  double owned_rows;
  double halo_rows;
  double edges;
  double weights;
  double features;
  double hidden;
  double outputs;
  double points;
  double value_bytes;
  bool is_stale;
  double phases;
  RowFormat format;
};

// The model's peak is at set-up, in training, or in the final pass, which is always fp32.
double estimate_memory_bytes(const JobShape& job) {
  const double rows = job.owned_rows + job.halo_rows;
  const double input_bytes = 4 * rows * job.features + 30 * job.owned_rows;
  const double bf16_input_bytes = job.value_bytes == 2 ? 2 * rows * job.features + 4 * job.edges : 0;
  const double edge_list_bytes = 9.2 * (1 + kTrainingShare) * job.edges;
  const double activation_bytes =
      job.value_bytes *
      (job.owned_rows * (job.features + 2 * kTrainingShare * job.hidden) + rows * job.hidden * job.points);
  const double training_bytes = bf16_input_bytes + edge_list_bytes + activation_bytes;
  const double setup_bytes =
      bf16_input_bytes + std::max(4 * job.owned_rows * job.features, edge_list_bytes + 8 * job.edges);
  const double final_pass_bytes = 4 * (rows * job.hidden * job.points + job.owned_rows * job.outputs) +
                                  13 * job.edges + 16 * job.halo_rows * job.get_fresh_columns();
  const double evaluation_bytes =
      (job.format.wire_bits == 32 ? 16 : 7) * job.halo_rows * job.get_fresh_columns();
  // The references, a snapshot, a replica of another worker's snapshot, and each frame at three stages.
  const double exchange_bytes =
      job.get_cache_bytes() + 3 * job.get_saved_cache_bytes() + 3 * job.get_boundary_bytes();
  return kProcessBytes + 64 * job.weights + input_bytes +
         std::max(setup_bytes,
                  exchange_bytes + std::max(training_bytes + evaluation_bytes, final_pass_bytes));
}

double estimate_core_seconds(const JobShape& job, bool corrects_drift) {
  const double rows = job.owned_rows + job.halo_rows;
  const double input_weights = std::min(job.weights, 2 * job.features * job.hidden);
  const double halo_products =
      job.points * job.hidden * job.hidden * (job.is_stale && corrects_drift ? 2 : 1);
  const double multiply_adds =
      job.owned_rows * (3 * job.weights - input_weights) + job.halo_rows * halo_products;
  // The last layer aggregates into training nodes only.
  const double aggregated_values =
      2 * job.edges * job.hidden * std::max(job.points - 1 + kTrainingShare, 0.0);
  return kSecondsPerBf16MultiplyAdd * multiply_adds * job.value_bytes / 2 +
         kSecondsPerAggregatedByte * aggregated_values * job.value_bytes +
         kSecondsPerActivationByte * rows * job.hidden * job.points * job.value_bytes +
         kSecondsPerCodedValue * job.halo_rows * job.get_training_columns() * (1 + 4 / job.phases);
}

}  // namespace

ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    uint32_t partition_count) {
  const JobShape job(spec, partition, partition_count);
  const double speedup = std::max(1.0, kParallelEfficiency * static_cast<double>(spec.config.threads));
  // The weights, both moments and the best weights.
  const double model_state_bytes = 16 * job.weights;
  return {.memory_bytes = static_cast<uint64_t>(estimate_memory_bytes(job)),
          .checkpoint_bytes = static_cast<uint64_t>(model_state_bytes + job.get_saved_cache_bytes()),
          .boundary_bytes_per_step = static_cast<uint64_t>(job.get_boundary_bytes()),
          .all_reduce_bytes_per_step = 8 * get_weight_count(spec) * (partition_count - 1) / partition_count,
          .compute_seconds_per_step = estimate_core_seconds(job, spec.config.correction) / speedup};
}

}  // namespace halograph
