#include "training/resource_estimate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "collective/all_reduce.h"
#include "collective/all_to_all.h"
#include "kernels/instruction_set.h"
#include "model/activation_schedule.h"
#include "model/architecture.h"
#include "model/batch_spec.h"
#include "model/optimizer.h"
#include "model/subgraph_network.h"
#include "model/tile_scheduler.h"
#include "model/whitening_layout.h"
#include "training/corrected_estimate.h"
#include "training/forecast_estimate.h"
#include "training/graph_block.h"
#include "training/job_shape.h"
#include "training/memory_estimate.h"
#include "training/pair_estimate.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

// For GraphSAGE on one core of an AMD Zen 5 with AVX-512, after the step times in journal/kernels.md.
constexpr double kSecondsPerMultiplyAdd = 9.6e-12;
constexpr double kSecondsPerAggregatedByte = 1.6e-11;
constexpr double kSecondsPerActivationByte = 2.2e-10;
constexpr double kSecondsPerCodedValue = 3.5e-10;
// After journal/bugs/training-nodes-made-false-stragglers.md.
constexpr double kSecondsPerLossValue = 2e-9;
// By Precision, of the products, the aggregation and the activations (docs/design/kernels.md).
constexpr std::array kRelativePrecisionTimes = {1.0, 0.65, 0.5};
// Of restoring a layer's activations, relative to its two passes (journal/activation-recomputation.md).
constexpr double kRelativeRestoreTime = 0.38;
// For captured models, after the step times in journal/programs.md.
constexpr double kSecondsPerComputedValue = 3e-11;
constexpr double kSecondsPerTransferredValue = 1.5e-10;
// The step, the source, the destination and the size, or the framing of a message.
constexpr double kPayloadHeaderBytes = 10;
// These were fitted to the runs in journal/plan.md.
constexpr double kMemoryMarginFactor = 1.1;
constexpr double kBytesPerConnection = 128 << 10;
// As in find_reached_rows.
constexpr double kMaxSelectedShare = 0.9;
// The relative error of a halo count from a sample of the nodes.
constexpr double kHaloSampleError = 0.1;

// The rows of one step or evaluation, without headers and relaying.
struct PassTraffic {
  double byte_count = 0;
  double mean_byte_count = 0;  // over the partitions
  double round_count = 0;
  double phases = 1;
};

// Gradients return through the slots of the received rows.
template <typename CountBytes>
PassTraffic make_step_traffic(const JobShape& job, const JobLayout& layout, const CountBytes& count_bytes,
                              double round_count, double phases) {
  return {count_bytes(job.sent) + count_bytes(job.received), 2 * count_bytes(layout.mean_rows), round_count,
          phases};
}

// Where the halo rows of point 0 are computed, its partial means still travel in every pass.
double count_partial_mean_bytes(const JobShape& job, const RowCounts& counts) {
  return job.computes_halo_outputs ? 4 * counts.partial_means * job.hidden_width : 0;
}

double count_fresh_bytes(const JobShape& job, const RowCounts& counts, double last_value_count) {
  return 4 * job.sum_over_points(job.get_fresh_rows(counts) * job.hidden_width, last_value_count) +
         count_partial_mean_bytes(job, counts);
}

PassTraffic estimate_program_traffic(const JobShape& job, const JobLayout& layout,
                                     const program::PassCost& cost) {
  return {4 * (job.sent.all * cost.fetched_width + job.received.all * cost.returned_width),
          4 * layout.mean_rows.all * (cost.fetched_width + cost.returned_width),
          cost.exchange_count / estimate_concurrent_windows(job)};
}

PassTraffic estimate_evaluation_traffic(const JobShape& job, const JobLayout& layout) {
  if (job.spec.program) {
    return estimate_program_traffic(job, layout, job.model.evaluation_cost);
  }
  const auto count_bytes = [&](const RowCounts& counts) {
    return count_fresh_bytes(job, counts, job.get_evaluated_rows(counts) * job.evaluation_width);
  };
  return {count_bytes(job.sent), count_bytes(layout.mean_rows), job.exchanged_points};
}

PassTraffic estimate_fresh_step_traffic(const JobShape& job, const JobLayout& layout) {
  if (job.model.step_cost) {
    return estimate_program_traffic(job, layout, *job.model.step_cost);
  }
  const auto count_bytes = [&](const RowCounts& counts) {
    return count_fresh_bytes(job, counts, job.get_fresh_loss_rows(counts) * job.loss_width);
  };
  return make_step_traffic(job, layout, count_bytes,
                           2 * job.exchanged_points - (job.has_one_output_round ? 1 : 0), /*phases=*/1);
}

PassTraffic estimate_stale_step_traffic(const JobShape& job, const JobLayout& layout) {
  const auto row_bytes =
      static_cast<double>(job.stale_format.get_wire_bytes() + (job.stale_format.is_delta_coded() ? 1 : 0));
  const auto count_bytes = [&](const RowCounts& counts) {
    return row_bytes * job.sum_over_points(counts.all, counts.loss) / job.phases +
           count_partial_mean_bytes(job, counts);
  };
  return make_step_traffic(job, layout, count_bytes, /*round_count=*/1, job.phases);
}

// The size by which the trainer chooses the route of every round.
RoundSize estimate_round_size(const JobShape& job, const JobLayout& layout) {
  if (job.is_stale) {
    const double channel_bytes =
        layout.mean_rows.all * static_cast<double>(job.stale_format.get_wire_bytes());
    return {layout.mean_neighbor_count, channel_bytes * job.exchanged_points / job.phases};
  }
  const PassTraffic step = estimate_fresh_step_traffic(job, layout);
  const double value_count = job.is_convolution && !job.spec.pairs
                                 ? step.mean_byte_count / sizeof(float) / std::max(step.round_count, 1.0)
                                 : layout.mean_rows.all * job.hidden_width;
  return {layout.mean_neighbor_count, value_count * get_typical_fresh_bits(job.spec.config) / 8};
}

// A worker relays an equal share of the rows of all workers, however many it has itself.
uint64_t estimate_sent_bytes(const JobShape& job, const JobLayout& layout, const PassTraffic& traffic) {
  const double payload_count = traffic.round_count * layout.mean_neighbor_count / traffic.phases;
  const double hop_count = estimate_hops_per_payload(layout.partition_count, estimate_round_size(job, layout),
                                                     static_cast<uint32_t>(traffic.phases),
                                                     traffic.mean_byte_count / std::max(payload_count, 1.0));
  const double header_bytes = kPayloadHeaderBytes * payload_count;
  return static_cast<uint64_t>(traffic.byte_count + (hop_count - 1) * traffic.mean_byte_count +
                               hop_count * header_bytes);
}

// Reductions have their own connections.
double estimate_connection_count(const JobShape& job, const PartitionSize& partition,
                                 const JobLayout& layout) {
  const auto modulus = static_cast<uint32_t>(job.phases);
  const PassTraffic evaluation = estimate_evaluation_traffic(job, layout);
  return estimate_peer_count(layout.partition_count, estimate_round_size(job, layout), modulus,
                             partition.neighbor_count,
                             evaluation.byte_count / std::max(evaluation.round_count, 1.0)) +
         std::min(layout.partition_count - 1.0, kMaxReductionGroupSize - 1.0);
}

// Without a GraphSample, one partition may have all training nodes.
ExchangeCounts bound_admission_counts(const PartitionSize& partition, const JobLayout& layout) {
  const double node_count = std::max(static_cast<double>(partition.node_count), 1.0);
  const double training_count = layout.training_share * layout.mean_node_count * layout.partition_count;
  const double share = std::max(
      layout.training_share, std::min(training_count / node_count,
                                      layout.sample ? layout.sample->bound_training_share(node_count) : 1));
  ExchangeCounts counts = bound_exchange_counts(partition, share);
  // A destination of cut edges is then also a row that travels in the other direction.
  if (layout.sample && layout.sample->has_reverse_edges && layout.sample->clustered_training_count == 0) {
    counts.received.condensed_loss = std::min(counts.received.loss, share * counts.sent.all);
    counts.sent.condensed_loss = std::min(counts.sent.loss, share * counts.received.all);
  }
  return counts;
}

// Admission has only samples. Its halo count may lie on the other side of should_compute_halo_rows.
double bound_memory_bytes(const ModelCosts& model, const PartitionSize& partition, const JobLayout& layout,
                          bool has_outliers) {
  const PairEstimate pairs = estimate_pair_costs(model.spec, partition, /*is_upper_bound=*/true);
  double byte_count = 0;
  for (const double node_factor : {1 - kHaloSampleError, 1 + kHaloSampleError}) {
    JobLayout scaled_layout = layout;
    scaled_layout.mean_node_count *= node_factor;
    JobShape job(model, partition, scaled_layout, bound_admission_counts(partition, layout));
    job.is_upper_bound = true;
    job.has_outliers = has_outliers;
    job.may_omit_rows = !layout.sample || layout.sample->min_reached_share <= kMaxSelectedShare;
    job.private_sources = predict_private_sources(model.spec, layout, /*is_upper_bound=*/true);
    byte_count = std::max(byte_count,
                          estimate_memory_bytes(job) + estimate_corrected_exchange(job, pairs).memory_bytes);
  }
  return byte_count + pairs.memory_bytes;
}

// In a large graph, the margin also serves the case that every subgraph falls back to fp32.
double reserve_memory_bytes(const ModelCosts& model, const PartitionSize& partition, JobLayout layout) {
  if (std::round(layout.mean_node_count * layout.partition_count) < kMinSampledNodeCount) {
    layout.sample.reset();
  }
  const double outlier_bytes = bound_memory_bytes(model, partition, layout, /*has_outliers=*/true);
  return layout.sample
             ? std::max(outlier_bytes, kMemoryMarginFactor * bound_memory_bytes(model, partition, layout,
                                                                                /*has_outliers=*/false))
             : kMemoryMarginFactor * outlier_bytes;
}

// The step time relative to GraphSAGE's.
double get_relative_step_time(const JobConfig& config) {
  static const std::map<std::string, double> times = {{"gat", 5.5}, {"gcn", 0.8}, {"gin", 1.4}, {"gine", 4}};
  return times.contains(config.model) ? times.at(config.model) : 1;
}

// The time of a multiply-add on this host, relative to that with AVX-512.
double get_relative_product_time() {
  return get_instruction_set() >= InstructionSet::kAvx512 ? 1
         : get_instruction_set() == InstructionSet::kAvx2 ? 2
                                                          : 8;
}

double estimate_program_seconds(const JobShape& job, const program::PassCost& cost) {
  const auto estimate_row_seconds = [&](const program::RowCost& row) {
    return kSecondsPerMultiplyAdd * row.multiply_add_count * get_relative_product_time() +
           kSecondsPerComputedValue * row.computed_value_count +
           kSecondsPerTransferredValue * row.transferred_value_count;
  };
  return job.owned_rows * estimate_row_seconds(cost.owned_node) +
         job.received.all * estimate_row_seconds(cost.halo_node) +
         job.edges * estimate_row_seconds(cost.edge);
}

double count_program_multiply_adds(const JobShape& job, const program::PassCost& cost) {
  return job.owned_rows * cost.owned_node.multiply_add_count +
         job.received.all * cost.halo_node.multiply_add_count + job.edges * cost.edge.multiply_add_count;
}

// The multiply-adds of a step's dense products on the owned rows.
double count_step_products(const JobShape& job) {
  const double input_weights = std::min(job.weights, 2 * job.features * job.hidden);
  const double output_weights =
      std::min(job.weights - input_weights, static_cast<double>(job.model.output_weight_count));
  // The loss skips the other nodes, and so can the last layer.
  return job.owned_rows *
         (3 * (job.weights - output_weights) - input_weights + job.training_share * 3 * output_weights);
}

// The last layer aggregates into training nodes only.
double count_step_aggregations(const JobShape& job) {
  return 2 * job.edges * job.hidden * std::max(job.points - 1 + job.training_share, 0.0);
}

double count_step_multiply_adds(const JobShape& job) {
  return job.model.step_cost ? count_program_multiply_adds(job, *job.model.step_cost)
                             : count_step_products(job) + count_step_aggregations(job);
}

double count_evaluation_multiply_adds(const JobShape& job) {
  return job.spec.program ? count_program_multiply_adds(job, job.model.evaluation_cost)
                          : job.owned_rows * job.weights + job.edges * job.hidden * job.points;
}

double estimate_core_seconds(const JobShape& job) {
  if (job.model.step_cost) {
    return estimate_program_seconds(job, *job.model.step_cost) + estimate_window_seconds_per_step(job);
  }
  const double halo_products =
      job.points * job.hidden * job.hidden * (job.is_stale && job.spec.config.correction ? 2 : 1);
  const double loss_rows = job.owned_rows * job.training_share;
  const double multiply_adds = count_step_products(job) + job.received.all * halo_products;
  const double coded_values =
      job.received.all * job.sum_over_points(job.hidden, job.is_stale ? job.hidden : job.loss_width);
  const double aggregated_values = count_step_aggregations(job);
  const double model_seconds = kSecondsPerMultiplyAdd * multiply_adds * get_relative_product_time() +
                               kSecondsPerAggregatedByte * aggregated_values * sizeof(float) +
                               kSecondsPerActivationByte * job.rows * job.hidden * job.points * sizeof(float);
  // Subgraphs also repeat each layer before its backward pass.
  const double restore_count =
      job.is_convolution && job.spec.recomputes_activations
          ? make_recomputation_schedule(job.spec).count_tasks(PointTask::Kind::kRestore) + job.points + 1
          : make_training_schedule(job.spec).count_tasks(PointTask::Kind::kRestore);
  const double layer_seconds = model_seconds * (1 + kRelativeRestoreTime * restore_count / (job.points + 1)) *
                                   kRelativePrecisionTimes.at(static_cast<size_t>(job.precision)) +
                               kSecondsPerCodedValue * coded_values * (1 + 4 / job.phases);
  return layer_seconds * get_relative_step_time(job.spec.config) +
         (job.spec.pairs ? 0 : kSecondsPerLossValue * loss_rows * job.outputs);
}

double estimate_training_node_seconds(JobShape job) {
  const double seconds = estimate_core_seconds(job);
  job.training_share = 0;
  return seconds - estimate_core_seconds(job);
}

double estimate_pair_seconds(const PairEstimate& pairs) {
  return kSecondsPerMultiplyAdd * pairs.multiply_adds_per_step * get_relative_product_time() +
         kSecondsPerTransferredValue * pairs.gathered_values_per_step;
}

// The optimizer's, the model state's, a snapshot's, and the statistics with the buffers of their reduction.
constexpr double kPreconditionerCopyCount = 6;

// Beside the copies of a checkpoint, a worker serializes its model state before an evaluation. After a
// recovery it keeps its last update, and during one it also has the survivors' state.
constexpr double kSurvivorStateCopyCount = 3;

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

// The weights, both moments and the best weights. The whitened optimizer also averages the weights.
double estimate_model_state_bytes(const ModelCosts& model) {
  return (is_whitened(model.spec.config) || averages_approximate_weights(model.spec.config) ? 20 : 16) *
             static_cast<double>(model.weight_count) +
         get_whitening_sizes(model.spec).state_bytes;
}

// Attention needs the last layer's products of all sources, and a decoder those of all endpoints.
size_t count_output_weights(const ModelSpec& spec) {
  if (spec.pairs || spec.program ||
      !(is_linear_in_neighbors(spec.config) ||
        get_architecture(spec).edge_features == EdgeFeatureUse::kMessages)) {
    return 0;
  }
  const std::string layer_prefix = format_layer_key(static_cast<int>(spec.config.layers) - 1, "");
  const std::string head_prefix = std::string(kHeadName) + ".";
  size_t weight_count = 0;
  for (const TensorLayout& tensor : get_tensor_layouts(spec)) {
    if (tensor.key.starts_with(layer_prefix) || tensor.key.starts_with(head_prefix)) {
      weight_count += tensor.element_count;
    }
  }
  return weight_count;
}

}  // namespace

ExchangeCounts bound_exchange_counts(const PartitionSize& partition, double training_share) {
  const auto halo_rows = static_cast<double>(partition.halo_row_count);
  // Training nodes read the most rows if all rows have equally many edges.
  const double edges_per_row =
      std::max(static_cast<double>(partition.cut_edge_count) / std::max(halo_rows, 1.0), 1.0);
  const double loss_share = 1 - std::pow(1 - training_share, edges_per_row);
  const RowCounts shares = {
      .all = 1, .loss = loss_share, .condensed = 1, .condensed_loss = loss_share, .condensed_split = 1};
  ExchangeCounts counts = {.training_share = training_share};
  counts.received.add_counts(shares, halo_rows);
  counts.sent.add_counts(
      shares, static_cast<double>(partition.boundary_slot_count.value_or(partition.halo_row_count)));
  return counts;
}

JobLayout make_job_layout(const DatasetInfo& info, std::span<const PartitionSize> partitions,
                          std::span<const ExchangeCounts> counts) {
  JobLayout layout = {static_cast<uint32_t>(partitions.size()), get_training_share(info)};
  const double share = 1.0 / layout.partition_count;
  for (size_t index = 0; index < partitions.size(); ++index) {
    const PartitionSize& size = partitions[index];
    layout.mean_node_count += share * static_cast<double>(size.node_count);
    layout.mean_neighbor_count += share * size.neighbor_count;
    layout.mean_rows.add_counts(
        (counts.empty() ? bound_exchange_counts(size, layout.training_share) : counts[index]).received,
        share);
  }
  return layout;
}

ResourceEstimate estimate_resources(const ModelSpec& spec, const PartitionSize& partition,
                                    const JobLayout& layout, const std::optional<ExchangeCounts>& counts) {
  return estimate_resources(ModelCosts(spec), partition, layout, counts);
}

ModelCosts::ModelCosts(const ModelSpec& model_spec)
    : spec(model_spec),
      weight_count(get_weight_count(spec)),
      output_weight_count(count_output_weights(spec)) {
  if (const auto& compiled = spec.program) {
    const bool has_steps = spec.config.steps != 0;
    evaluation_cost = program::compute_pass_cost(compiled->graph, compiled->evaluation_schedule, spec.schema);
    step_cost = has_steps
                    ? program::compute_pass_cost(compiled->graph, compiled->training_schedule, spec.schema)
                    : evaluation_cost;
    memory_cost =
        program::compute_memory_cost(*compiled, has_steps, std::max<int64_t>(spec.config.threads, 1));
    repeat_window_passes(*this);
  }
}

ResourceEstimate estimate_resources(const ModelCosts& model, const PartitionSize& partition,
                                    const JobLayout& layout, const std::optional<ExchangeCounts>& counts) {
  const ModelSpec& spec = model.spec;
  const JobShape job(model, partition, layout,
                     counts.value_or(bound_exchange_counts(partition, layout.training_share)));
  const WhiteningSizes whitening = get_whitening_sizes(spec);
  const double model_state_bytes = estimate_model_state_bytes(model);
  // What is independent of the exchange's counts.
  const double fixed_bytes =
      kPreconditionerCopyCount * whitening.state_bytes +
      static_cast<double>(estimate_scheduler_bytes(spec, static_cast<LocalRowId>(partition.node_count)));
  const double connection_count = estimate_connection_count(job, partition, layout);
  const PairEstimate pairs = estimate_pair_costs(spec, partition, /*is_upper_bound=*/false);
  const CorrectedEstimate corrected = estimate_corrected_exchange(job, pairs);
  const auto endpoint_bytes = static_cast<uint64_t>(pairs.sent_bytes_per_pass);
  const auto endpoint_step_bytes = endpoint_bytes + static_cast<uint64_t>(pairs.fetched_bytes_per_pass);
  const PassTraffic fresh_traffic = estimate_fresh_step_traffic(job, layout);
  PassTraffic step_traffic = job.is_stale ? estimate_stale_step_traffic(job, layout) : fresh_traffic;
  step_traffic.byte_count *= corrected.size_ratio;
  step_traffic.mean_byte_count *= corrected.size_ratio;
  return {
      .memory_bytes = static_cast<uint64_t>(estimate_memory_bytes(job) + fixed_bytes + pairs.memory_bytes +
                                            corrected.memory_bytes),
      .reserved_memory_bytes = static_cast<uint64_t>(
          reserve_memory_bytes(model, partition, layout) +
          kMemoryMarginFactor * (fixed_bytes + kSurvivorStateCopyCount * model_state_bytes) +
          kBytesPerConnection * connection_count),
      .checkpoint_bytes = static_cast<uint64_t>(model_state_bytes + job.get_saved_predictor_bytes() +
                                                job.get_saved_cache_bytes() + job.get_node_embedding_bytes() +
                                                corrected.checkpoint_bytes),
      .result_bytes = static_cast<uint64_t>(job.get_result_bytes()),
      .boundary_bytes_per_step =
          static_cast<uint64_t>(corrected.size_ratio * static_cast<double>(endpoint_step_bytes)) +
          estimate_sent_bytes(job, layout, step_traffic),
      .boundary_bytes_per_fresh_step = endpoint_step_bytes + estimate_sent_bytes(job, layout, fresh_traffic),
      .boundary_bytes_per_evaluation =
          endpoint_bytes + estimate_sent_bytes(job, layout, estimate_evaluation_traffic(job, layout)),
      // Partial sums travel in 8 bytes, and totals in 4.
      .all_reduce_bytes_per_step = 12 * (model.weight_count + whitening.statistics_per_step) *
                                   (layout.partition_count - 1) / layout.partition_count,
      .connection_count = static_cast<uint64_t>(connection_count),
      .core_seconds_per_step = estimate_core_seconds(job) + estimate_pair_seconds(pairs),
      .training_core_seconds =
          spec.pairs ? estimate_pair_seconds(pairs) : estimate_training_node_seconds(job),
      // A batch has at least its share.
      .multiply_adds_per_step = (count_step_multiply_adds(job) + pairs.multiply_adds_per_step) /
                                static_cast<double>(count_batches(spec)),
      .multiply_adds_per_evaluation = count_evaluation_multiply_adds(job)};
}

namespace {

ResourceEstimate estimate_part(const ModelCosts& model, const GraphParts& parts, const JobLayout& layout,
                               size_t index) {
  return estimate_resources(model, parts.sizes[index], layout,
                            parts.counts.empty() ? std::nullopt : std::optional(parts.counts[index]));
}

double get_connection_bytes(const ResourceEstimate& estimate) {
  return kBytesPerConnection * static_cast<double>(estimate.connection_count);
}

// What even a block without rows has for itself: its gradient, its packed weights and its threads' sums.
double estimate_fixed_block_bytes(const ModelCosts& model) {
  constexpr double kBytesPerWeight = 12;
  return kBytesPerWeight * static_cast<double>(model.weight_count) + model.memory_cost.fixed_bytes +
         static_cast<double>(estimate_scheduler_bytes(model.spec, 0));
}

// `estimate` is that of a partition as one block. `blocks` are those of its blocks, and `empty` is that of a
// block without rows. Each of them includes what a worker has once.
void replace_with_blocks(ResourceEstimate& estimate, std::span<const ResourceEstimate> blocks,
                         const ResourceEstimate& empty, double fixed_block_bytes) {
  const auto sum_blocks = [&](const auto& get_value, double shared_value = 0) {
    double sum = shared_value;
    for (const ResourceEstimate& block : blocks) {
      sum += static_cast<double>(std::invoke(get_value, block)) - shared_value;
    }
    return sum;
  };
  const auto get_reserved_bytes = [](const ResourceEstimate& block) {
    return static_cast<double>(block.reserved_memory_bytes) - get_connection_bytes(block);
  };
  using Estimate = ResourceEstimate;
  estimate.memory_bytes = static_cast<uint64_t>(
      sum_blocks(&Estimate::memory_bytes, static_cast<double>(empty.memory_bytes) - fixed_block_bytes));
  estimate.reserved_memory_bytes = static_cast<uint64_t>(
      sum_blocks(get_reserved_bytes, get_reserved_bytes(empty) - kMemoryMarginFactor * fixed_block_bytes) +
      get_connection_bytes(estimate));
  estimate.checkpoint_bytes = static_cast<uint64_t>(
      sum_blocks(&Estimate::checkpoint_bytes, static_cast<double>(empty.checkpoint_bytes)));
  for (const auto member : {&Estimate::core_seconds_per_step, &Estimate::training_core_seconds,
                            &Estimate::multiply_adds_per_step, &Estimate::multiply_adds_per_evaluation}) {
    estimate.*member = sum_blocks(member);
  }
}

// A row travels once for each block that reads it. Cut edges within the partition take their share of the
// blocks' halo rows.
void add_repeated_rows(ResourceEstimate& estimate, const PartitionSize& partition,
                       double block_halo_row_count, double block_cut_edge_count) {
  const double remote_share =
      static_cast<double>(partition.cut_edge_count) / std::max(block_cut_edge_count, 1.0);
  const double copy_count = std::max(
      block_halo_row_count * remote_share / std::max(static_cast<double>(partition.halo_row_count), 1.0),
      1.0);
  for (uint64_t* byte_count : {&estimate.boundary_bytes_per_step, &estimate.boundary_bytes_per_fresh_step,
                               &estimate.boundary_bytes_per_evaluation}) {
    *byte_count = static_cast<uint64_t>(copy_count * static_cast<double>(*byte_count));
  }
}

}  // namespace

std::vector<ResourceEstimate> estimate_partition_resources(const ModelCosts& model, const DatasetInfo& info,
                                                           const GraphParts& blocks,
                                                           const GraphParts& partitions,
                                                           std::span<const PartitionId> block_partitions,
                                                           const std::optional<GraphSample>& sample) {
  JobLayout block_layout = make_job_layout(info, blocks.sizes, blocks.counts);
  JobLayout layout = make_job_layout(info, partitions.sizes, partitions.counts);
  block_layout.sample = layout.sample = sample;
  const ResourceEstimate empty = estimate_resources(model, {}, block_layout);
  std::vector<ResourceEstimate> estimates;
  for (PartitionId partition = 0; partition < partitions.sizes.size(); ++partition) {
    ResourceEstimate& estimate = estimates.emplace_back(estimate_part(model, partitions, layout, partition));
    if (blocks.sizes.size() == partitions.sizes.size()) {
      continue;
    }
    std::vector<ResourceEstimate> block_estimates;
    double halo_row_count = 0;
    double cut_edge_count = 0;
    for (BlockId block = 0; block < block_partitions.size(); ++block) {
      if (block_partitions[block] == partition) {
        block_estimates.push_back(estimate_part(model, blocks, block_layout, block));
        halo_row_count += static_cast<double>(blocks.sizes[block].halo_row_count);
        cut_edge_count += static_cast<double>(blocks.sizes[block].cut_edge_count);
      }
    }
    replace_with_blocks(estimate, block_estimates, empty, estimate_fixed_block_bytes(model));
    add_repeated_rows(estimate, partitions.sizes[partition], halo_row_count, cut_edge_count);
  }
  return estimates;
}

// A restore holds the previous state, the fetched one, its fields without the history, and the parsed one.
uint64_t estimate_replay_record_bytes(const ModelCosts& model, uint64_t state_bytes) {
  constexpr uint64_t kCopyCount = 4;
  return kCopyCount *
         (state_bytes - std::min(state_bytes, static_cast<uint64_t>(estimate_model_state_bytes(model))));
}

}  // namespace halograph
