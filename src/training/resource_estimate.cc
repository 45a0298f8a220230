#include "training/resource_estimate.h"

#include <algorithm>
#include <map>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "common/pages.h"
#include "exchange/drift_predictor.h"
#include "exchange/row_codec.h"
#include "exchange/schedule.h"
#include "exchange/static_exchange.h"
#include "kernels/instruction_set.h"
#include "model/architecture.h"
#include "model/halo_inputs.h"
#include "model/metric_sums.h"
#include "model/optimizer.h"
#include "model/precision.h"
#include "model/roc_auc.h"
#include "model/tile_scheduler.h"
#include "model/whitening_layout.h"
#include "training/setup_log.h"

namespace halograph {
namespace {

// For GraphSAGE on one core of an AMD Zen 5 with AVX-512, after the step times in journal/kernels.md.
constexpr double kSecondsPerBf16MultiplyAdd = 4.8e-12;
constexpr double kSecondsPerAggregatedByte = 1.6e-11;
constexpr double kSecondsPerActivationByte = 2.2e-10;
constexpr double kSecondsPerCodedValue = 3.5e-10;
// The step, the source, the destination and the size, or the framing of a message.
constexpr double kPayloadHeaderBytes = 10;
// These were fitted to the runs in journal/plan.md.
constexpr double kProcessBytes = 24 << 20;
constexpr double kMemoryMarginFactor = 1.1;
constexpr double kBytesPerConnection = 128 << 10;
constexpr double kIndexBytesPerNode = 30;
constexpr double kIndexBytesPerSlot = 12;
constexpr double kBytesPerListedEdge = 5;
constexpr double kPredictorBytesPerSavedByte = 10;  // with two copies in snapshots
// At the sender, in the transport and at the receiver.
constexpr double kFrameCopyCount = 3;

// Only a last layer that aggregates linearly and computes the scores can transform rows before the exchange.
uint32_t get_last_message_width(const ModelSpec& spec) {
  const auto hidden_width = static_cast<uint32_t>(spec.config.hidden);
  return get_architecture(spec).has_linear_aggregation && !has_linear_head(spec)
             ? std::min(hidden_width, spec.output_count)
             : hidden_width;
}

// The sizes that the formulas share, with padded widths.
struct JobShape {
  JobShape(const ModelSpec& spec, const PartitionSize& partition, const JobLayout& layout)
      : owned_rows(static_cast<double>(partition.node_count)),
        halo_rows(static_cast<double>(partition.halo_row_count)),
        boundary_slots(static_cast<double>(partition.boundary_slot_count.value_or(partition.halo_row_count))),
        training_share(layout.training_share),
        unread_share(std::pow(
            1 - training_share,
            std::max(static_cast<double>(partition.cut_edge_count) / std::max(halo_rows, 1.0), 1.0))),
        edges(static_cast<double>(partition.edge_count)),
        weights(static_cast<double>(get_weight_count(spec))),
        features(pad_column_count(spec.feature_count)),
        hidden(pad_column_count(spec.config.hidden)),
        outputs(pad_column_count(spec.output_count)),
        message_width(get_last_message_width(spec)),
        padded_message_width(pad_column_count(get_last_message_width(spec))),
        points(static_cast<double>(spec.config.layers - 1)),
        exchanged_points(
            points - (should_compute_halo_outputs(spec, static_cast<double>(partition.node_count), halo_rows)
                          ? 1
                          : 0)),
        value_bytes(static_cast<double>(get_element_size(get_floating_point_type(spec.config)))),
        computed_value_bytes(spec.config.precision == "int8" && spec.config.model == "sage" ? 1
                                                                                            : value_bytes),
        is_stale(has_stale_schedule(spec.config) && layout.partition_count > 1),
        phases(is_stale ? get_phase_count(spec.config) : 1),
        format{1, static_cast<uint32_t>(spec.config.wire_bits)} {}

  // Columns per halo row and direction, over all exchange points.
  double get_fresh_columns() const {
    return points > 0 ? (exchanged_points - 1) * hidden + padded_message_width : 0;
  }
  double get_training_columns() const { return is_stale ? exchanged_points * hidden : get_fresh_columns(); }

  // A worker sends and receives each of them once: a halo row and its gradient, or a boundary slot and its.
  double get_slot_count() const { return halo_rows + boundary_slots; }

  // The caches of both directions.
  double get_cache_bytes() const {
    return get_slot_count() * get_training_columns() *
           static_cast<double>(get_element_size(format.get_stored_type()));
  }
  double get_saved_cache_bytes() const {
    return is_stale || format.is_delta_coded()
               ? get_cache_bytes() * (1 - unread_share * (is_stale ? hidden : padded_message_width) /
                                              std::max(get_training_columns(), 1.0))
               : 0;
  }

  double get_step_bytes_per_slot() const {
    const double scale_bytes = format.is_delta_coded() ? exchanged_points : 0;
    const bool omits_padding = !format.is_delta_coded() && !is_stale && points > 0;
    const double columns =
        get_training_columns() - (omits_padding ? padded_message_width - message_width : 0);
    const double row_bytes = columns * format.wire_bits / 8 + scale_bytes;
    const double last_point_bytes =
        row_bytes - std::max(exchanged_points - 1, 0.0) *
                        (hidden * format.wire_bits / 8 + (format.is_delta_coded() ? 1 : 0));
    return (row_bytes - unread_share * last_point_bytes) / phases;
  }

  double owned_rows;
  double halo_rows;
  double boundary_slots;
  double training_share;
  double unread_share;  // of the last point's rows, which training does not exchange
  double edges;
  double weights;
  double features;
  double hidden;
  double outputs;
  double message_width;  // of the last point in a fresh pass, without padding
  double padded_message_width;
  double points;
  double exchanged_points;
  double value_bytes;           // for memory, where an int8 job needs room to fall back
  double computed_value_bytes;  // for time
  bool is_stale;
  double phases;
  RowFormat format;
};

// The rounds that exchange rows in a step.
double get_round_count(const JobShape& job) { return job.is_stale ? 1 : std::max(2 * job.points, 1.0); }

double get_mean_step_bytes(const JobShape& job, const JobLayout& layout) {
  return 2 * layout.mean_halo_row_count * job.get_step_bytes_per_slot();
}

RoundSize estimate_round_size(const JobShape& job, const JobLayout& layout) {
  return {layout.mean_neighbor_count, get_mean_step_bytes(job, layout) / std::max(get_round_count(job), 2.0)};
}

// A worker relays an equal share of the rows of all workers, however many it has itself.
double estimate_boundary_bytes(const JobShape& job, const JobLayout& layout) {
  const double hop_count = estimate_hops_per_payload(layout.partition_count, estimate_round_size(job, layout),
                                                     static_cast<uint32_t>(job.phases));
  const double header_bytes =
      job.points > 0 ? kPayloadHeaderBytes * get_round_count(job) * layout.mean_neighbor_count / job.phases
                     : 0;
  return job.get_slot_count() * job.get_step_bytes_per_slot() +
         (hop_count - 1) * get_mean_step_bytes(job, layout) + hop_count * header_bytes;
}

// Reductions have their own connections.
double estimate_connection_count(const JobShape& job, const JobLayout& layout) {
  return estimate_peer_count(layout.partition_count, estimate_round_size(job, layout),
                             static_cast<uint32_t>(job.phases)) +
         std::min(layout.partition_count - 1.0, kMaxReductionGroupSize - 1.0);
}

// The samples of the drift predictors, in bf16.
double estimate_predictor_state_bytes(const JobConfig& config, const JobShape& job) {
  const double sample_rows =
      std::min<double>(get_predictor_sample_count(static_cast<uint32_t>(job.hidden)), job.owned_rows);
  return job.is_stale && config.correction && job.halo_rows > 0
             ? 2 * job.exchanged_points * job.phases * sample_rows * job.hidden
             : 0;
}

// The node IDs, the predictions and the requested outputs of a final checkpoint.
double estimate_result_bytes(const ModelSpec& spec, const JobShape& job) {
  const double prediction_bytes =
      spec.task == Task::kMulticlass ? 4 : (spec.task == Task::kMultilabel ? 1.0 : 4.0) * spec.output_count;
  const int64_t value_count = (spec.config.output_scores ? spec.output_count : 0) +
                              (spec.config.output_embeddings ? spec.config.hidden : 0);
  return job.owned_rows * (4 + prediction_bytes + 4 * static_cast<double>(value_count));
}

double estimate_edge_weight_bytes(const ModelSpec& spec, const JobShape& job) {
  const bool has_edge_weights =
      spec.config.model == "gcn" || (spec.config.edge_weights && spec.dataset_has_edge_weights);
  return has_edge_weights ? 12 * job.edges : 0;
}

// What other layer types and options store beyond GraphSAGE in training.
double estimate_extra_layer_bytes(const ModelSpec& spec, const JobShape& job) {
  const double value_bytes = job.value_bytes;
  const JobConfig& config = spec.config;
  const double layers = job.points + 1;
  const double rows = job.owned_rows + job.halo_rows;
  const double matrix_bytes = job.owned_rows * job.hidden * value_bytes;
  const bool is_gine = config.model == "gine";
  const bool is_gin = is_gine || config.model == "gin";
  const double matrix_count = (is_gin ? layers : 0) + (config.layer_norm ? layers * (is_gin ? 2 : 1) : 0) +
                              (config.residual || config.linear_residual ? job.points : 0) +
                              (has_linear_head(spec) ? 1 : 0);
  // The last layer has separate matrices for fresh and for stale passes. Those of GAT, and of GIN without a
  // head, are as wide as the scores.
  const double mode_count = job.is_stale ? 2 : 1;
  const double last_matrix_count = has_linear_head(spec) ? (is_gin ? 2 : 1) * (config.layer_norm ? 2 : 1) : 0;
  const double score_matrix_count = is_gin && !has_linear_head(spec) ? (config.layer_norm ? 2 : 1) : 0;
  const double score_matrix_bytes =
      mode_count * job.training_share * job.owned_rows * job.outputs * value_bytes;
  const auto heads = static_cast<double>(config.heads);
  const double attention_bytes =
      layers * (rows * (job.hidden * value_bytes + 16 * heads + 40) + matrix_bytes) +
      std::max(3.0, 1 + mode_count * (1 + 2 * job.training_share)) * rows * heads * job.outputs * value_bytes;
  // The features of the edges in both directions, and again of those into training rows.
  // GAT has one more copy, with self-loops.
  const double edge_copy_count =
      uses_edge_features(spec) ? 2 * (1 + job.training_share) + (is_gine ? 0 : 1) : 0;
  const double projection_bytes = config.input_projection ? rows * job.hidden * value_bytes : 0;
  return (matrix_count + (mode_count - 1) * job.training_share * last_matrix_count) * matrix_bytes +
         score_matrix_count * score_matrix_bytes + projection_bytes + (is_gine ? layers * matrix_bytes : 0) +
         4 * edge_copy_count * job.edges * spec.edge_feature_count + estimate_edge_weight_bytes(spec, job) +
         (config.model == "gat" ? attention_bytes : 0);
}

// The step time relative to GraphSAGE's.
double get_relative_step_time(const JobConfig& config) {
  static const std::map<std::string, double> times = {{"gat", 5.5}, {"gcn", 0.8}, {"gin", 1.4}, {"gine", 4}};
  return times.contains(config.model) ? times.at(config.model) : 1;
}

// What remains allocated of `byte_count` while the buffer is idle.
double get_retained_bytes(double byte_count) {
  return should_release_pages(static_cast<size_t>(byte_count)) ? 0 : byte_count;
}

// An evaluation's references, caches and frames, beyond those of training. A start-up pass's frames replace
// those if they are larger, as when the only exchanged point has narrow fresh rows.
double estimate_evaluation_bytes(const JobShape& job) {
  const double wire_bytes = job.format.wire_bits == 32                    ? 4
                            : job.is_stale && job.format.is_delta_coded() ? 0.5
                                                                          : 1;
  const double stored_bytes = std::max(wire_bytes, 2.0);
  const double slots = std::max(job.halo_rows, job.boundary_slots);
  const double point_bytes = slots * std::min(job.hidden, job.get_fresh_columns()) * stored_bytes;
  const double all_bytes = job.get_slot_count() * job.get_fresh_columns() * stored_bytes;
  const double start_up_frame_bytes =
      job.is_stale && job.points > 0 ? slots * job.hidden * job.format.wire_bits / 8 : 0;
  return (get_retained_bytes(point_bytes) > 0 ? all_bytes : point_bytes) +
         kFrameCopyCount * std::max(point_bytes * wire_bytes / stored_bytes, start_up_frame_bytes);
}

// The peak is at set-up, in an evaluation during a checkpoint, or in the final pass, which is always fp32.
double estimate_memory_bytes(const ModelSpec& spec, const JobShape& job) {
  const double rows = job.owned_rows + job.halo_rows;
  // A bf16 job keeps its edges for the final pass.
  const double kept_edge_bytes = job.value_bytes == 2 ? 4 * job.edges + 8 * job.owned_rows : 0;
  const double input_bytes = 4 * rows * job.features + kIndexBytesPerNode * job.owned_rows +
                             kIndexBytesPerSlot * job.get_slot_count() + kept_edge_bytes;
  const double edge_list_bytes =
      kBytesPerListedEdge * ((job.points > 1 ? 2 : 1) + 2 * job.training_share) * job.edges;
  // An int8 job keeps its 8-bit features and their aggregate during its floating-point passes.
  const double quantized_input_bytes = spec.config.precision == "int8" ? 2 * rows * job.features : 0;
  // The last layer has two matrices of training rows for fresh passes, and two for stale ones.
  const double training_matrix_count = job.is_stale ? 4 : 2;
  const double activation_bytes =
      quantized_input_bytes +
      job.value_bytes *
          (job.owned_rows * (job.features + training_matrix_count * job.training_share * job.hidden) +
           rows * job.hidden * job.points);
  const double feature_frame_bytes = std::min<double>(4 * job.halo_rows * job.features, kMaxStaticRoundBytes);
  const double setup_bytes =
      kFrameCopyCount * feature_frame_bytes +
      std::max(4 * rows * job.features,
               edge_list_bytes + 8 * job.edges + estimate_edge_weight_bytes(spec, job)) +
      (job.is_stale && spec.config.precision != "fp32" ? 4 : 8) * job.edges * spec.edge_feature_count;

  // The references, the caches and their snapshot, the predictors, the rows of a pass that sends every phase,
  // and a stale step's frames.
  const double exchange_bytes =
      job.get_cache_bytes() + 2 * job.get_saved_cache_bytes() +
      kPredictorBytesPerSavedByte * estimate_predictor_state_bytes(spec.config, job) +
      job.get_slot_count() * job.get_step_bytes_per_slot() *
          (job.phases + (job.is_stale ? kFrameCopyCount : 0));
  const double layer_bytes = edge_list_bytes + activation_bytes + estimate_extra_layer_bytes(spec, job);
  const double training_bytes = layer_bytes + exchange_bytes + estimate_evaluation_bytes(job);

  // The final pass exchanges every point. Of the exchange of training, only the snapshot remains, but layers
  // in fp32 stay as they are.
  const double exact_point_bytes =
      4 * std::max(job.halo_rows, job.boundary_slots) *
      (job.get_fresh_columns() + (job.points - job.exchanged_points) * job.hidden);
  const double final_layer_bytes =
      std::max(job.value_bytes == 4 && spec.config.steps > 0 ? layer_bytes : 0,
               4 * rows * job.hidden * job.points + (kBytesPerListedEdge + 4) * job.edges);
  const double final_pass_bytes = final_layer_bytes + 4 * job.owned_rows * job.outputs + exact_point_bytes +
                                  2 * get_retained_bytes(exact_point_bytes) + job.get_saved_cache_bytes() +
                                  2 * estimate_result_bytes(spec, job);
  const double setup_log_bytes =
      std::min<double>(4 * job.boundary_slots * spec.feature_count, kMaxSetupLogBytes);
  // A job of no steps makes only the final pass. Its other layers store at most what they do in bf16
  // training, but a projection of the input takes twice as much.
  const double extra_pass_bytes = estimate_extra_layer_bytes(spec, job) * 2 / job.value_bytes +
                                  (spec.config.input_projection ? 2 * rows * job.hidden : 0);
  const double pass_bytes = spec.config.steps == 0 ? final_pass_bytes + extra_pass_bytes
                                                   : std::max(training_bytes, final_pass_bytes);
  const double target_bytes = spec.task == Task::kMulticlass ? 0 : 4 * job.owned_rows * spec.output_count;
  // The sums of each thread's chunks, and the buffers of their reduction.
  const auto metric_bytes = static_cast<double>(sizeof(double) * MetricLayout(spec).get_sum_count() *
                                                (kChunksPerThread * spec.config.threads + 2));
  const double ranked_score_bytes =
      RankedScores::kBytesPerScore * job.owned_rows * MetricLayout(spec).get_ranking_count();
  const auto scheduler_bytes =
      static_cast<double>(estimate_scheduler_bytes(spec, static_cast<LocalRowId>(job.owned_rows)));
  return kProcessBytes + scheduler_bytes + 64 * job.weights + input_bytes + target_bytes + metric_bytes +
         ranked_score_bytes + setup_log_bytes + std::max(setup_bytes, pass_bytes);
}

// The time of a multiply-add on this host, relative to that of AVX-512's bf16 instruction.
double get_relative_product_time(const JobShape& job) {
  const bool is_int8 = job.computed_value_bytes == 1;
  switch (get_instruction_set()) {
    case InstructionSet::kAvx512Bf16:
      return job.computed_value_bytes / 2;
    case InstructionSet::kAvx512Vnni:
      return is_int8 ? 0.5 : 2;
    case InstructionSet::kAvx512:
      return is_int8 ? 1 : 2;
    case InstructionSet::kAvx2:
      return is_int8 ? 2 : 4;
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
      2 * job.edges * job.hidden * std::max(job.points - 1 + job.training_share, 0.0);
  return kSecondsPerBf16MultiplyAdd * multiply_adds * get_relative_product_time(job) +
         kSecondsPerAggregatedByte * aggregated_values * job.computed_value_bytes +
         kSecondsPerActivationByte * rows * job.hidden * job.points * job.computed_value_bytes +
         kSecondsPerCodedValue * job.halo_rows * job.get_training_columns() * (1 + 4 / job.phases);
}

// The optimizer's, the model state's, a snapshot's, and the statistics with the buffers of their reduction.
constexpr double kPreconditionerCopyCount = 6;

struct WhiteningSizes {
  double state_bytes = 0;
  size_t statistics_per_step = 0;
};

WhiteningSizes get_whitening_sizes(const ModelSpec& spec) {
  if (!is_whitened(spec.config)) {
    return {};
  }
  const WhiteningLayout layout(spec);
  return {static_cast<double>(sizeof(float) * layout.preconditioner_size),
          layout.varying_statistic_count / WhiteningLayout::kRefreshInterval};
}

}  // namespace

double get_training_share(const DatasetInfo& info) {
  return static_cast<double>(info.train_count) / std::max(static_cast<double>(info.node_count), 1.0);
}

ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    const JobLayout& layout) {
  const JobShape job(spec, partition, layout);
  ModelSpec synchronous_spec = spec;
  synchronous_spec.config.staleness = 0;
  const JobShape synchronous_job(synchronous_spec, partition, layout);
  const WhiteningSizes whitening = get_whitening_sizes(spec);
  // The weights, both moments, the best weights and the preconditioner.
  const double model_state_bytes = 16 * job.weights + whitening.state_bytes;
  const double memory_bytes =
      estimate_memory_bytes(spec, job) + kPreconditionerCopyCount * whitening.state_bytes;
  const double connection_count = estimate_connection_count(job, layout);
  return {
      .memory_bytes = static_cast<uint64_t>(memory_bytes),
      .reserved_memory_bytes =
          static_cast<uint64_t>(kMemoryMarginFactor * memory_bytes + kBytesPerConnection * connection_count),
      .checkpoint_bytes = static_cast<uint64_t>(
          model_state_bytes + estimate_predictor_state_bytes(spec.config, job) + job.get_saved_cache_bytes()),
      .result_bytes = static_cast<uint64_t>(estimate_result_bytes(spec, job)),
      .boundary_bytes_per_step = static_cast<uint64_t>(estimate_boundary_bytes(job, layout)),
      .boundary_bytes_per_fresh_step =
          static_cast<uint64_t>(estimate_boundary_bytes(synchronous_job, layout)),
      .all_reduce_bytes_per_step = 8 * (get_weight_count(spec) + whitening.statistics_per_step) *
                                   (layout.partition_count - 1) / layout.partition_count,
      .connection_count = static_cast<uint64_t>(connection_count),
      .core_seconds_per_step =
          estimate_core_seconds(job, spec.config.correction) * get_relative_step_time(spec.config)};
}

}  // namespace halograph
