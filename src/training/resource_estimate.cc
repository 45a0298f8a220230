#include "training/resource_estimate.h"

#include <algorithm>

#include "exchange/row_codec.h"
#include "exchange/schedule.h"
#include "kernels/instruction_set.h"
#include "model/architecture.h"

namespace halograph {
namespace {

// For GraphSAGE on one core of an AMD Zen 5 with AVX-512, after the step times in journal/kernels.md.
constexpr double kSecondsPerBf16MultiplyAdd = 4.8e-12;
constexpr double kSecondsPerAggregatedByte = 1.6e-11;
constexpr double kSecondsPerActivationByte = 2.2e-10;
constexpr double kSecondsPerCodedValue = 3.5e-10;
constexpr double kParallelEfficiency = 0.85;
constexpr double kProcessBytes = 26 << 20;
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
        message_width(std::min<double>(spec.config.hidden, spec.output_count)),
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
    const bool omits_padding = !format.is_delta_coded() && !is_stale && points > 0;
    const double columns =
        get_training_columns() - (omits_padding ? std::min(hidden, outputs) - message_width : 0);
    return 2 * halo_rows * (columns * format.wire_bits / 8 + scale_bytes) / phases;
  }

  double owned_rows;
  double halo_rows;
  double edges;
  double weights;
  double features;
  double hidden;
  double outputs;
  double message_width;  // of the last point in a fresh pass, without padding
  double points;
  double value_bytes;
  bool is_stale;
  double phases;
  RowFormat format;
};

// What other layer types and options store beyond GraphSAGE in training.
double estimate_extra_layer_bytes(const ModelSpec& spec, const JobShape& job) {
  const double value_bytes = job.value_bytes;
  const JobConfig& config = spec.config;
  const double layers = job.points + 1;
  const double rows = job.owned_rows + job.halo_rows;
  const double matrix_bytes = job.owned_rows * job.hidden * value_bytes;
  const bool is_gin = config.model == "gin";
  const bool has_edge_weights =
      config.model == "gcn" || (config.edge_weights && spec.dataset_has_edge_weights);
  const double matrix_count = (is_gin ? layers : 0) + (config.layer_norm ? layers * (is_gin ? 2 : 1) : 0) +
                              (config.residual ? job.points : 0) + (has_linear_head(spec) ? 1 : 0);
  const auto heads = static_cast<double>(config.heads);
  const double attention_bytes =
      layers * (rows * (job.hidden * value_bytes + 16 * heads + 40) + matrix_bytes) +
      3 * rows * heads * job.outputs * value_bytes;
  return matrix_count * matrix_bytes + (has_edge_weights ? 12 * job.edges : 0) +
         (config.model == "gat" ? attention_bytes : 0);
}

// The step time relative to GraphSAGE's.
double get_relative_step_time(const JobConfig& config) {
  return config.model == "gat" ? 5.5 : config.model == "gin" ? 1.4 : config.model == "gcn" ? 0.8 : 1;
}

// The model's peak is at set-up, in training, or in the final pass, which is always fp32.
double estimate_memory_bytes(const ModelSpec& spec, const JobShape& job) {
  const double rows = job.owned_rows + job.halo_rows;
  const double input_bytes = 4 * rows * job.features + 30 * job.owned_rows;
  // A bf16 job keeps its edges for the final pass.
  const double kept_edge_bytes = job.value_bytes == 2 ? 4 * job.edges : 0;
  const double edge_list_bytes = 9.2 * (1 + kTrainingShare) * job.edges;
  const double activation_bytes =
      job.value_bytes *
      (job.owned_rows * (job.features + 2 * kTrainingShare * job.hidden) + rows * job.hidden * job.points);
  const double training_bytes =
      kept_edge_bytes + edge_list_bytes + activation_bytes + estimate_extra_layer_bytes(spec, job);
  const double setup_bytes =
      kept_edge_bytes + std::max(4 * rows * job.features, edge_list_bytes + 8 * job.edges);
  const double final_pass_bytes = 4 * (rows * job.hidden * job.points + job.owned_rows * job.outputs) +
                                  13 * job.edges + 12 * job.halo_rows * job.get_fresh_columns();
  const double evaluation_bytes =
      (job.format.wire_bits == 32 ? 16 : 7) * job.halo_rows * job.get_fresh_columns();
  // The references, the caches and their snapshot, and each frame at three stages.
  const double exchange_bytes =
      job.get_cache_bytes() + 2 * job.get_saved_cache_bytes() + 3 * job.get_boundary_bytes();
  // Of the exchange, only the snapshot remains in the final pass.
  return kProcessBytes + 64 * job.weights + input_bytes +
         std::max({setup_bytes, exchange_bytes + training_bytes + evaluation_bytes,
                   job.get_saved_cache_bytes() + final_pass_bytes});
}

// The time of a multiply-add on this host, relative to that of AVX-512's bf16 instruction.
double get_relative_product_time(const JobShape& job) {
  switch (get_instruction_set()) {
    case InstructionSet::kAvx512Bf16:
      return job.value_bytes / 2;
    case InstructionSet::kAvx512:
      return 2;
    case InstructionSet::kAvx2:
      return 4;
    default:
      return 16;
  }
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
  return kSecondsPerBf16MultiplyAdd * multiply_adds * get_relative_product_time(job) +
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
  return {.memory_bytes = static_cast<uint64_t>(estimate_memory_bytes(spec, job)),
          .checkpoint_bytes = static_cast<uint64_t>(model_state_bytes + job.get_saved_cache_bytes()),
          .boundary_bytes_per_step = static_cast<uint64_t>(job.get_boundary_bytes()),
          .all_reduce_bytes_per_step = 8 * get_weight_count(spec) * (partition_count - 1) / partition_count,
          .compute_seconds_per_step = estimate_core_seconds(job, spec.config.correction) *
                                      get_relative_step_time(spec.config) / speedup};
}

}  // namespace halograph
