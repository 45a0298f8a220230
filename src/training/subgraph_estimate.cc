#include "training/subgraph_estimate.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "model/architecture.h"
#include "model/subgraph_network.h"
#include "model/subgraph_rows.h"

namespace halograph {
namespace {

// With the padding of the slices, and the list of prefetched sources, which has at most half of the entries.
constexpr double kBytesPerSlicedEntry = 5;
constexpr double kMaxBytesPerSlicedEntry = 6;
constexpr double kBytesPerPrivateEntry = 2.3;
// Its slice, its row scale, and its row and node in a list.
constexpr double kBytesPerSlicedRow = 10;
// While slots are assigned, and then in the set-up log.
constexpr double kSetupBytesPerCutEdge = 30;

bool has_steps(const JobShape& job) { return job.spec.config.steps != 0; }

double count_entries(const JobShape& job) {
  return job.edges + (get_architecture(job.spec).keys.self_weight.empty() ? job.owned_rows : 0);
}

double get_weight_bytes(const JobShape& job) {
  return job.spec.config.model == "gcn" || uses_edge_weights(job.spec) ? 4 : 0;
}

bool has_private_sources(const JobShape& job) {
  return job.computes_first_layer_halo && job.private_sources.is_certain;
}

// The rows that a training pass computes in layer 0.
double count_first_rows(const JobShape& job) {
  if (!job.computes_first_layer_halo) {
    return job.owned_rows;
  }
  return job.rows + std::min(job.private_sources.added_share * job.owned_rows, job.edges);
}

double estimate_plan_bytes(const JobShape& job) {
  const double entry_bytes = job.is_upper_bound ? kMaxBytesPerSlicedEntry : kBytesPerSlicedEntry;
  const auto estimate_matrix = [&](double index_bytes, double sent_entry_count) {
    return (index_bytes + 1.1 * get_weight_bytes(job)) * count_entries(job) +
           (entry_bytes + 4) * sent_entry_count + kBytesPerSlicedRow * job.rows;
  };
  const double exchanged_bytes = estimate_matrix(entry_bytes, std::min(job.cut_edges, 2 * job.sent.all));
  const double computed_bytes =
      !job.computes_first_layer_halo
          ? 0
          : estimate_matrix(has_private_sources(job) ? kBytesPerPrivateEntry : entry_bytes, 0);
  const double inference_bytes = computed_bytes + (job.exchanged_points > 0 ? exchanged_bytes : 0);
  if (!has_steps(job)) {
    return inference_bytes;
  }
  // Hidden layers share their edges with inference, unless they omit rows.
  const bool has_hidden_point = job.exchanged_points > 1;
  const double training_share = job.exchanged_points > 0 ? 2 * job.training_share : 0;
  const double fresh_count = training_share + (has_hidden_point ? 1 : 0);
  const double stale_count = job.is_stale ? training_share + (has_hidden_point ? 2 : 0) : 0;
  // If only the computed point can omit rows, the transpose of its copy replaces that of all rows.
  const double omitting_bytes =
      job.may_omit_rows && job.points > 1
          ? kMaxSelectedCopies *
                (has_hidden_point ? 2 * exchanged_bytes : (job.is_stale ? 2 : 1) * computed_bytes)
          : 0;
  return inference_bytes + computed_bytes + (fresh_count + stale_count) * exchanged_bytes + omitting_bytes;
}

// What the forward pass of a row leaves for the backward pass, with `value_bytes` for each input of a map.
double count_saved_bytes(const ModelSpec& spec, int index, double value_bytes) {
  const double inputs = pad_column_count(get_input_width(spec, index));
  const double outputs = pad_column_count(get_output_width(spec, index));
  const bool has_second_map = !get_architecture(spec).dense_name.empty();
  const bool has_own_part = !get_architecture(spec).keys.self_weight.empty() || has_linear_residual(spec);
  const double part_count =
      has_hidden_input(spec, index) ? (has_own_part ? 2 : 1) : (has_second_map && has_own_part ? 1 : 0);
  const double map_count =
      (has_second_map ? 1 : 0) + (index + 1 == spec.config.layers && has_linear_head(spec) ? 1 : 0);
  const double norm_count =
      (has_layer_norm(spec, index) ? 1 : 0) + (has_second_map && spec.config.layer_norm ? 1 : 0);
  return value_bytes * (part_count * inputs + map_count * outputs) + norm_count * 4 * (outputs + 1) +
         (map_count + 1) * outputs / 8;
}

double estimate_saved_bytes(const JobShape& job) {
  const ModelSpec& spec = job.spec;
  const auto last_index = static_cast<int>(job.points);
  const Precision precision = job.has_outliers ? Precision::kFloat32 : select_precision(spec);
  const double value_bytes = precision == Precision::kFloat32 ? 4 : precision == Precision::kInt16 ? 2 : 1;
  double hidden_bytes = spec.config.input_projection ? count_first_rows(job) * job.hidden / 8 : 0;
  for (int index = 0; index < last_index; ++index) {
    hidden_bytes += (has_hidden_input(spec, index) ? job.owned_rows : count_first_rows(job)) *
                    count_saved_bytes(spec, index, value_bytes);
  }
  const double training_rows = job.training_share * job.owned_rows;
  const double plain_bytes = training_rows * count_saved_bytes(spec, last_index, value_bytes);
  const double message_bytes = (job.owned_rows + training_rows) * value_bytes * job.hidden;
  return hidden_bytes + (!uses_messages(spec, /*is_training=*/true) ? plain_bytes
                         : job.is_stale                             ? std::max(plain_bytes, message_bytes)
                                                                    : message_bytes);
}

// The matrices of the points, of the outputs, and of the own rows' gradients.
double estimate_buffer_bytes(const JobShape& job) {
  const ModelSpec& spec = job.spec;
  const size_t point_count = count_plan_layers(spec) - 1;
  const bool has_only_messages = uses_messages(spec, has_steps(job)) && !job.is_stale;
  const double exchanged_rows = job.owned_rows + (job.is_stale || job.is_upper_bound
                                                      ? std::max(job.received.all, job.sent.all)
                                                      : std::max(job.received.condensed, job.sent.condensed));
  std::array<double, 2> value_counts = {};
  bool has_own_gradients = false;
  for (size_t point = 0; point < point_count; ++point) {
    const bool is_computed = point == 0 && job.computes_first_layer_halo;
    if (!is_computed || !has_private_sources(job)) {
      const bool has_messages = has_only_messages && point + 1 == point_count;
      value_counts[point % 2] =
          std::max(value_counts[point % 2],
                   (is_computed ? job.rows : exchanged_rows) * (has_messages ? job.outputs : job.hidden));
      has_own_gradients |= has_steps(job) && !has_messages;
    }
  }
  double value_count = value_counts[0] + value_counts[1] + job.owned_rows * job.outputs +
                       (has_own_gradients ? job.owned_rows * job.hidden : 0);
  if (has_steps(job) && (job.is_upper_bound ? may_share_outputs(spec) : job.has_one_output_round)) {
    // The means, the received parts and the copies of an OutputRound, and their terms.
    constexpr double kTermValueCount = 4;
    value_count += (job.get_fresh_loss_rows(job.received) + 2 * job.get_fresh_loss_rows(job.sent)) *
                   (job.outputs + kTermValueCount);
  }
  if (has_steps(job) && spec.recomputes_activations) {
    const ActivationSchedule schedule = make_recomputation_schedule(spec);
    value_count += schedule.activation_buffer_count * std::ranges::max(value_counts);
    for (size_t point = 0; point < point_count; ++point) {
      value_count += schedule.is_restored(static_cast<int>(point)) ? job.received.all * job.hidden : 0;
    }
  }
  return 4 * value_count;
}

// Each thread has a few matrices of one subgraph, and the gradient of one stage.
double estimate_workspace_bytes(const JobShape& job) {
  constexpr double kMatrixCount = 6;
  const double subgraph_rows = (job.is_upper_bound ? 4 : 1.5) * kDefaultSubgraphRowCount;
  const auto thread_count = static_cast<double>(std::max<int64_t>(job.spec.config.threads, 1));
  const double busy_count = std::min(thread_count, std::ceil(job.owned_rows / kMinSubgraphRowCount));
  const double stage_weights =
      std::min(job.weights, 2 * (job.features + job.hidden + job.outputs) * job.hidden);
  return 4 * kMatrixCount * std::min(job.rows, busy_count * subgraph_rows) *
             std::max(job.hidden, job.outputs) +
         (has_steps(job) ? 4 * busy_count * (OrderedSum::kTermsPerThread + 1) * stage_weights : 0);
}

}  // namespace

SubgraphBytes estimate_subgraph_bytes(const JobShape& job) {
  const ModelSpec& spec = job.spec;
  const double aggregate_bytes =
      spec.config.input_projection
          ? 0
          : 4 * job.features * (job.computes_first_layer_halo ? job.rows : job.owned_rows);
  const double static_bytes = aggregate_bytes + estimate_plan_bytes(job);
  // The in-edges, those of one point, and their transpose.
  const double list_bytes = (4 + get_weight_bytes(job)) * count_entries(job) + 8 * job.rows;
  SubgraphBytes bytes = {
      .setup = static_bytes + (has_steps(job) ? 3 : 2) * list_bytes + kSetupBytesPerCutEdge * job.cut_edges,
      .passes = static_bytes + estimate_buffer_bytes(job) + estimate_workspace_bytes(job)};
  if (!has_steps(job)) {
    return bytes;
  }
  if (job.precision != Precision::kFloat32) {
    bytes.passes += 2 * count_first_rows(job) * count_feature_columns(spec);
  }
  bytes.passes += spec.recomputes_activations ? 0 : estimate_saved_bytes(job);
  return bytes;
}

}  // namespace halograph
