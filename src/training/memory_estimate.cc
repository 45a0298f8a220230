#include "training/memory_estimate.h"

#include <algorithm>

#include "common/pages.h"
#include "exchange/static_exchange.h"
#include "model/activation_schedule.h"
#include "model/architecture.h"
#include "model/batch_spec.h"
#include "model/metric_sums.h"
#include "model/optimizer.h"
#include "model/roc_auc.h"
#include "model/tile_scheduler.h"
#include "training/forecast_estimate.h"
#include "training/setup_log.h"
#include "training/subgraph_estimate.h"

namespace halograph {
namespace {

// These were fitted to the runs in journal/plan.md.
constexpr double kProcessBytes = 30 << 20;
constexpr double kBytesPerWeight = 112;       // with the copies of the model state that a checkpoint makes
constexpr double kBytesPerPaddingWeight = 8;  // in the packed weights and in their gradient's sums
constexpr double kIndexBytesPerNode = 30;
constexpr double kIndexBytesPerSlot = 30;
constexpr double kBytesPerListedEdge = 5;

// A worker holds the sent and the received frames of a round, and at times those of the next round.
double count_frame_copies(const JobShape& job) { return job.is_upper_bound ? 3 : 2; }

double get_max_slot_count(const JobShape& job) { return std::max(job.received.all, job.sent.all); }

double get_edge_feature_bytes(const JobShape& job) {
  return uses_edge_features(job.spec) ? 4 * job.edges * job.spec.edge_feature_count : 0;
}

// One list of all edges with their values.
double get_edge_list_bytes(const JobShape& job) {
  return (kBytesPerListedEdge + (job.spec.config.model == "gcn" || uses_edge_weights(job.spec) ? 4 : 0)) *
             (job.edges + job.owned_rows) +
         get_edge_feature_bytes(job);
}

// The edges into the owned rows and into the training rows, and their transposes.
double estimate_edge_bytes(const JobShape& job) {
  const double byte_count = ((job.points > 0 ? 2 : 1) + 2 * job.training_share) * get_edge_list_bytes(job);
  // The first list of GINE has no copy of the edge features.
  return byte_count - (job.spec.config.model == "gine" ? get_edge_feature_bytes(job) : 0);
}

// The values that one layer stores beside its output.
struct LayerValues {
  double per_source = 0;       // in every pass
  double per_destination = 0;  // for the backward pass
};

enum class PassKind : uint8_t { kFreshStep, kStaleStep };

LayerValues count_layer_values(const JobShape& job, int index) {
  const ModelSpec& spec = job.spec;
  const JobConfig& config = spec.config;
  const double inputs = pad_column_count(get_input_width(spec, index));
  const double outputs = pad_column_count(get_output_width(spec, index));
  const bool is_hidden = is_hidden_layer(spec, index);
  const bool is_last = index == job.points;
  LayerValues values;
  if (config.model == "gat") {
    const double messages =
        is_hidden ? outputs : pad_column_count(config.heads * get_node_output_width(spec));
    const double terms = (8 * static_cast<double>(config.heads) + 20) / 4;
    values = {messages + 2 * terms, 2 * messages + 2 * terms};
  } else {
    values.per_destination = inputs * (is_last && is_whitened(config) ? 2 : 1);
  }
  if (!get_architecture(spec).dense_name.empty()) {
    values.per_destination += outputs * (config.layer_norm ? 2 : 1);
  }
  const bool has_residual = has_linear_residual(spec) || (config.residual && is_hidden);
  values.per_destination += (is_last && is_hidden ? (config.layer_norm ? 2 : 1) * outputs : 0) +
                            (has_residual && has_hidden_input(spec, index) ? inputs : 0);
  values.per_source += index == 0 && config.input_projection ? job.hidden : 0;
  return values;
}

// Of the first linear map: the features, and their aggregate.
double count_input_columns(const JobShape& job) {
  return job.features * (get_architecture(job.spec).keys.self_weight.empty() ? 1 : 2);
}

// The buffers of an ActivationSchedule in a pass of `kind`, as fp32 rows. Rows that no pass writes stay
// unmapped.
double count_activation_rows(const JobShape& job, PassKind kind) {
  const ActivationSchedule schedule = make_training_schedule(job.spec);
  const double buffer_count = schedule.activation_buffer_count;
  double row_count = schedule.normalized_buffer_count * job.owned_rows;
  if (kind == PassKind::kFreshStep) {
    for (int point = 0; point < job.points; ++point) {
      row_count += schedule.is_restored(point) ? job.received.all : 0;
    }
  }
  return row_count + buffer_count * job.rows;
}

double estimate_training_layer_bytes(const JobShape& job, PassKind step_kind) {
  if (job.is_convolution) {
    return estimate_subgraph_bytes(job).passes;
  }
  double value_count = count_activation_rows(job, step_kind) * job.hidden;
  const auto add_layer = [&](int index, double destination_count) {
    const LayerValues values = count_layer_values(job, index);
    value_count += values.per_source * job.rows + values.per_destination * destination_count;
  };
  const auto last_index = static_cast<int>(job.points);
  for (int index = 0; index < last_index; ++index) {
    add_layer(index, job.owned_rows);
  }
  // Inference and training each have their own last layer.
  add_layer(last_index, 0);
  add_layer(last_index, job.training_share * job.owned_rows);
  return 4 * value_count + estimate_edge_bytes(job);
}

// The layers of a job without steps.
double estimate_inference_layer_bytes(const JobShape& job) {
  if (job.is_convolution) {
    return estimate_subgraph_bytes(job).passes;
  }
  double columns = make_inference_schedule(job.spec).activation_buffer_count * job.hidden;
  for (int index = 0; index <= job.points; ++index) {
    columns += count_layer_values(job, index).per_source;
  }
  return 4 * job.rows * columns + get_edge_list_bytes(job);
}

// The frames of the largest round of a fresh step or an evaluation.
double estimate_fresh_frame_bytes(const JobShape& job) {
  if (job.model.step_cost) {
    return 4 * count_frame_copies(job) * get_max_slot_count(job) * job.model.step_cost->max_exchanged_width *
           estimate_concurrent_windows(job);
  }
  const double width = job.exchanged_points > 1 ? job.hidden_width : job.evaluation_width;
  const auto count_values = [&](const RowCounts& counts) {
    return std::max(job.get_fresh_rows(counts) * width, job.get_fresh_loss_rows(counts) * job.loss_width);
  };
  return job.exchanged_points > 0
             ? 4 * count_frame_copies(job) * std::max(count_values(job.sent), count_values(job.received))
             : 0;
}

// What remains allocated of `byte_count` while the buffer is idle.
double get_retained_bytes(double byte_count) {
  return should_release_pages(static_cast<size_t>(byte_count)) ? 0 : byte_count;
}

// For each phase, a predictor has a bf16 sample with its fp32 projection, plain and packed, and two square
// matrices, which do not shrink with a small partition. Two snapshots and a restore have the sample too.
double estimate_predictor_bytes(const JobShape& job) {
  constexpr double kBytesPerSampleByte = 1 + 2 * 2 + 3;
  const double sample_bytes = job.get_saved_predictor_bytes();
  const double matrix_count = sample_bytes > 0 ? 2 * job.exchanged_points * job.phases : 0;
  return kBytesPerSampleByte * sample_bytes + 4 * matrix_count * job.hidden * job.hidden;
}

// The snapshot and the predictors, whose memory outlasts a stale period.
double estimate_saved_state_bytes(const JobShape& job) {
  return job.get_saved_cache_bytes() + estimate_predictor_bytes(job);
}

PassKind get_last_step_kind(const JobShape& job) {
  return job.is_stale ? PassKind::kStaleStep : PassKind::kFreshStep;
}

double estimate_exchange_bytes(const JobShape& job, PassKind step_kind) {
  const double fresh_frame_bytes = estimate_fresh_frame_bytes(job);
  if (step_kind == PassKind::kFreshStep) {
    const double gradient_values =
        (job.exchanged_points > 1 ? job.get_fresh_rows(job.sent) * job.hidden : 0) +
        (job.exchanged_points > 0 ? job.get_fresh_loss_rows(job.sent) * job.loss_width : 0);
    return (job.is_convolution ? 0 : 4 * gradient_values) + fresh_frame_bytes +
           estimate_saved_state_bytes(job);
  }
  // Each row has a reference at its sender and a cache at its receiver, and so has its gradient.
  const double cache_bytes = 2 * job.exchanged_points * (job.received.all + job.sent.all) *
                             static_cast<double>(job.stale_format.get_stored_bytes());
  const double mask_bytes = job.exchanged_points * std::min(job.owned_rows, job.sent.all) * job.hidden / 8;
  // A start-up pass encodes every row, with at least 8 bits per value.
  const double row_bytes = std::max(static_cast<double>(job.stale_format.get_wire_bytes()), job.hidden);
  const double max_channel_bytes = row_bytes * get_max_slot_count(job);
  const double frame_bytes =
      job.exchanged_points > 1 ? max_channel_bytes : row_bytes * std::max(job.received.loss, job.sent.loss);
  const double encoder_bytes = job.exchanged_points * (get_retained_bytes(row_bytes * job.received.all) +
                                                       get_retained_bytes(row_bytes * job.sent.all)) +
                               max_channel_bytes - get_retained_bytes(max_channel_bytes);
  return cache_bytes + mask_bytes + encoder_bytes + estimate_saved_state_bytes(job) +
         std::max(count_frame_copies(job) * frame_bytes, fresh_frame_bytes);
}

// The caches are released before the final pass.
double estimate_final_pass_bytes(const JobShape& job) {
  const bool has_steps = job.spec.config.steps != 0;
  const double score_bytes = job.spec.pairs || (job.spec.config.output_scores && !job.is_upper_bound)
                                 ? 0
                                 : 4 * job.owned_rows * job.outputs;
  const double output_bytes = score_bytes + 2 * job.get_result_bytes();
  if (has_steps) {
    return estimate_training_layer_bytes(job, get_last_step_kind(job)) + output_bytes +
           estimate_saved_state_bytes(job) + estimate_fresh_frame_bytes(job);
  }
  return estimate_inference_layer_bytes(job) + estimate_fresh_frame_bytes(job) + output_bytes;
}

// Of the concurrent rounds that carry the halo's features or their aggregate.
double estimate_setup_frame_bytes(const JobShape& job) {
  return count_frame_copies(job) *
         std::min<double>(4 * get_max_slot_count(job) * job.features, kMaxStaticRoundBytes);
}

struct SetupLogBytes {
  double kept = 0;
  double discarded = 0;  // by the set-up, once the log has exceeded its limit
};

SetupLogBytes estimate_setup_log_bytes(const JobShape& job) {
  // A bound's count of rows is from a sample, and may be too high.
  constexpr double kMaxCountRatio = 1.25;
  const ModelSpec& spec = job.spec;
  const auto max_bytes = static_cast<double>(get_max_setup_log_bytes(spec.config, spec.feature_count));
  const double byte_count =
      job.sent.all * (4.0 * spec.feature_count + (job.computes_halo_outputs ? 4 * job.features : 0));
  if (byte_count > max_bytes * (job.is_upper_bound ? kMaxCountRatio : 1)) {
    return {.discarded = max_bytes};
  }
  return {.kept = std::min(byte_count, max_bytes)};
}

// Set-up holds a second copy of the features, and then further lists of the edges.
double estimate_setup_bytes(const JobShape& job) {
  const double list_bytes = get_edge_list_bytes(job);
  const double layer_bytes =
      job.is_convolution ? estimate_subgraph_bytes(job).setup
                         : list_bytes + (job.spec.config.steps == 0 ? list_bytes : estimate_edge_bytes(job));
  const double feature_bytes = list_bytes + 4 * job.rows * job.features;
  // The log exceeds its limit with the features or their aggregate, before the edges are arranged.
  return estimate_setup_frame_bytes(job) +
         std::max(feature_bytes + estimate_setup_log_bytes(job).discarded, layer_bytes);
}

// What a worker holds from set-up to the end.
double estimate_permanent_bytes(const JobShape& job) {
  const ModelSpec& spec = job.spec;
  const double input_bytes =
      4 * job.rows * job.features + get_edge_feature_bytes(job) +
      (spec.task == Task::kMulticlass || spec.pairs || spec.series ? 0
                                                                   : 4 * job.owned_rows * spec.output_count);
  const double index_bytes =
      kIndexBytesPerNode * job.owned_rows + kIndexBytesPerSlot * (job.received.all + job.sent.all);
  // The sums of each thread's chunks, the buffers of their reduction, and the scores that ROC AUC ranks.
  const MetricLayout metrics(spec);
  const double metric_bytes = static_cast<double>(sizeof(double) * metrics.get_sum_count() *
                                                  (kChunksPerThread * spec.config.threads + 2)) +
                              RankedScores::kBytesPerScore * job.owned_rows * metrics.get_ranking_count();
  const double weight_bytes = kBytesPerWeight * job.weights + kBytesPerPaddingWeight *
                                                                  count_input_columns(job) *
                                                                  (job.hidden - job.hidden_width);
  return kProcessBytes + weight_bytes + input_bytes + index_bytes + metric_bytes +
         estimate_setup_log_bytes(job).kept;
}

// The executor copies the features and edges, whose originals estimate_permanent_bytes counts. They are freed
// before it writes to any other buffer.
double estimate_program_bytes(const JobShape& job) {
  const program::MemoryCost& cost = job.model.memory_cost;
  const double output_bytes = (job.spec.series ? job.get_result_bytes() : 4 * job.owned_rows * job.outputs) +
                              2 * job.get_result_bytes();
  const double feature_bytes = 4 * job.rows * job.features;
  return cost.fixed_bytes + cost.compute_capped_bytes(job.rows, job.edges) + cost.bytes_per_edge * job.edges +
         std::max(estimate_setup_frame_bytes(job) + estimate_setup_log_bytes(job).discarded + feature_bytes +
                      3 * (get_edge_list_bytes(job) - get_edge_feature_bytes(job)),
                  cost.bytes_per_row * job.rows + estimate_exchange_bytes(job, get_last_step_kind(job)) +
                      output_bytes - feature_bytes - get_edge_feature_bytes(job));
}

// The tables, their gradient and a snapshot. A restore on another block map holds a third copy.
double estimate_node_embedding_bytes(const JobShape& job) {
  const JobConfig& config = job.spec.config;
  return (job.is_upper_bound ? 3 : 2) * job.get_node_embedding_bytes() +
         (config.steps != 0 ? 4 * job.owned_rows * static_cast<double>(config.node_embeddings) : 0);
}

// What batches add to the memory of a step over the whole partition, which stands for their own pass. The
// finder keeps the edges. A hub can make a receptive field the whole partition, which is then planned beside
// the buffers of the previous pass, and a program runs it beside its buffers for evaluations.
double estimate_batch_bytes(const JobShape& job) {
  constexpr double kBytesPerRow = 24;
  if (!uses_batches(job.spec)) {
    return 0;
  }
  const double list_bytes = get_edge_list_bytes(job) + kBytesPerRow * job.rows;
  if (!job.is_upper_bound) {
    return list_bytes;
  }
  // A field, the edges of one point or of one direction, and their transpose.
  constexpr double kListCount = 4;
  const program::MemoryCost& cost = job.model.memory_cost;
  return kListCount * list_bytes + cost.fixed_bytes + cost.compute_capped_bytes(job.rows, job.edges) +
         cost.bytes_per_edge * job.edges + cost.bytes_per_row * job.rows;
}

}  // namespace

double estimate_memory_bytes(const JobShape& job) {
  if (job.spec.program) {
    return estimate_permanent_bytes(job) + estimate_program_bytes(job) + estimate_window_memory_bytes(job) +
           estimate_node_embedding_bytes(job) + estimate_batch_bytes(job);
  }
  const auto estimate_step_bytes = [&](PassKind kind) {
    return estimate_training_layer_bytes(job, kind) + estimate_exchange_bytes(job, kind);
  };
  const double training_bytes =
      job.spec.config.steps != 0
          ? std::max(estimate_step_bytes(PassKind::kFreshStep), estimate_step_bytes(get_last_step_kind(job)))
          : 0;
  return estimate_permanent_bytes(job) + estimate_batch_bytes(job) +
         std::max({estimate_setup_bytes(job), training_bytes, estimate_final_pass_bytes(job)});
}

}  // namespace halograph
