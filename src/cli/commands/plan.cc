// plan: reports the partitions of a job and estimates what each worker needs.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "cli/arguments/common_flags.h"
#include "cli/arguments/job_flags.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "cli/plan/batch_cost.h"
#include "cli/plan/planned_graph.h"
#include "cli/plan/step_calibration.h"
#include "cli/progress_bar.h"
#include "common/byte_count.h"
#include "dataset/format.h"
#include "exchange/schedule.h"
#include "model/architecture.h"
#include "model/automatic_modes.h"
#include "model/batch_spec.h"
#include "model/precision.h"
#include "program/program.h"
#include "training/job_map.h"
#include "training/resource_estimate.h"
#include "training/trainer.h"

namespace halograph {
namespace {

using Json = nlohmann::ordered_json;

// The text output lists at most this many partitions, the most loaded ones.
constexpr size_t kMaxPrintedPartitionCount = 16;
// Of a worker's threads. See journal/plan.md for both.
constexpr double kParallelEfficiency = 0.85;
// The processor time to send one byte and receive another, through TCP and TLS.
constexpr double kNetworkCoreSecondsPerByte = 6e-9;
// The buffers of one connection to another worker. See journal/plan.md.
constexpr uint64_t kLoopbackConnectionBytes = 24 << 10;
constexpr uint64_t kTlsConnectionBytes = 192 << 10;
// The estimates whose maximum over the partitions is reported.
constexpr std::array kByteCountKeys = {"memory_bytes",
                                       "reserved_memory_bytes",
                                       "min_reserved_memory_bytes",
                                       "checkpoint_bytes",
                                       "result_bytes",
                                       "boundary_bytes_per_step",
                                       "boundary_bytes_per_fresh_step",
                                       "boundary_bytes_per_evaluation",
                                       "all_reduce_bytes_per_step"};
constexpr std::array kTimeKeys = {"compute_seconds_per_step", "step_seconds", "fresh_step_seconds"};

struct PlanOptions {
  std::string dataset_location;
  int worker_count = 0;
  double network_mbit_per_second = 10000;
  bool uses_loopback = false;
  bool prints_json = false;
  bool skips_timing = false;
  std::filesystem::path assignment_directory;
  JobFlags job_flags;
  GraphSizes sizes;
};

// What the estimates of all partitions share.
struct PlannedJob {
  ModelSpec spec;
  JobLayout layout;
  ModelSpec recomputing_spec = enable_recomputation(spec);
  std::optional<StepCalibration> calibration;
  // With batches, a step has this share of the estimates' rows, and of their time.
  FieldSize field;
  double step_row_share = 1;
  double step_time_share = 1;
};

PlannedJob make_planned_job(const JobConfig& config, const PlannedGraph& graph, bool skips_timing) {
  const DatasetInfo& info = graph.info;
  PlannedJob job{make_model_spec(config, info),
                 make_job_layout(info, graph.blocks, graph.block_exchange_counts)};
  validate_model_spec(job.spec);
  if (uses_batches(job.spec)) {
    job.field =
        graph.dataset ? measure_field_size(job.spec, *graph.dataset) : assume_field_size(job.spec, info);
    job.step_row_share = compute_field_share(job.field, info);
    job.step_time_share = job.step_row_share * get_relative_row_time(job.spec);
  }
  if (!skips_timing) {
    ModelSpec sample_spec = job.spec;
    if (uses_batches(job.spec)) {
      sample_spec.config.batch_size = static_cast<int64_t>(info.train_count);
    }
    if (is_captured(config)) {
      sample_spec.config.program = program::remove_value_checks(config.program);
    }
    job.calibration = calibrate_step_time(sample_spec, info, graph.blocks[graph.typical_index], job.layout,
                                          graph.make_sample);
  }
  return job;
}

double estimate_compute_seconds(const PlannedJob& job, const ResourceEstimate& estimate, double block_count) {
  const StepCalibration calibration = job.calibration.value_or(StepCalibration{});
  const auto byte_count =
      static_cast<double>(estimate.boundary_bytes_per_step + estimate.all_reduce_bytes_per_step);
  const double speedup = std::max(1.0, kParallelEfficiency * static_cast<double>(job.spec.config.threads));
  return (block_count * calibration.fixed_seconds +
          job.step_time_share * calibration.scale * estimate.core_seconds_per_step +
          kNetworkCoreSecondsPerByte * byte_count) /
         speedup;
}

std::vector<ResourceEstimate> estimate_partitions(const ModelSpec& spec, const PlannedGraph& graph) {
  return estimate_partition_resources(
      ModelCosts(spec), graph.info, {graph.blocks, graph.block_exchange_counts},
      {graph.partitions, graph.exchange_counts}, graph.block_partitions, graph.graph_sample);
}

Json describe_partition(const PlanOptions& options, const PlannedJob& job, const PlannedGraph& graph,
                        PartitionId partition, ResourceEstimate estimate,
                        const ResourceEstimate& recomputing_estimate) {
  for (uint64_t* byte_count : {&estimate.boundary_bytes_per_step, &estimate.boundary_bytes_per_fresh_step}) {
    *byte_count = static_cast<uint64_t>(job.step_row_share * static_cast<double>(*byte_count));
  }
  const PartitionSize& size = graph.partitions[partition];
  const auto block_count = std::ranges::count(graph.block_partitions, partition);
  const double compute_seconds = estimate_compute_seconds(job, estimate, static_cast<double>(block_count));
  const double seconds_per_byte = 8e-6 / options.network_mbit_per_second;
  // Boundary rows travel during the computation; the all-reduce follows it.
  const auto estimate_step_seconds = [&](uint64_t boundary_byte_count) {
    ResourceEstimate step = estimate;
    step.boundary_bytes_per_step = boundary_byte_count;
    return std::max(estimate_compute_seconds(job, step, static_cast<double>(block_count)),
                    seconds_per_byte * boundary_byte_count) +
           seconds_per_byte * estimate.all_reduce_bytes_per_step;
  };
  const uint64_t connection_bytes = options.uses_loopback ? kLoopbackConnectionBytes : kTlsConnectionBytes;
  return {{"partition", partition},
          {"block_count", block_count},
          {"node_count", size.node_count},
          {"edge_count", size.edge_count},
          {"cut_edge_count", size.cut_edge_count},
          {"halo_row_count", size.halo_row_count},
          {"neighbor_count", size.neighbor_count},
          {"load", size.load},
          {"memory_bytes", estimate.memory_bytes + estimate.connection_count * connection_bytes},
          {"reserved_memory_bytes", estimate.reserved_memory_bytes},
          {"min_reserved_memory_bytes",
           std::min(estimate.reserved_memory_bytes, recomputing_estimate.reserved_memory_bytes)},
          {"checkpoint_bytes", estimate.checkpoint_bytes},
          {"result_bytes", estimate.result_bytes},
          {"boundary_bytes_per_step", estimate.boundary_bytes_per_step},
          {"boundary_bytes_per_fresh_step", estimate.boundary_bytes_per_fresh_step},
          {"boundary_bytes_per_evaluation", estimate.boundary_bytes_per_evaluation},
          {"all_reduce_bytes_per_step", estimate.all_reduce_bytes_per_step},
          {"compute_seconds_per_step", compute_seconds},
          {"step_seconds", estimate_step_seconds(estimate.boundary_bytes_per_step)},
          {"fresh_step_seconds", estimate_step_seconds(estimate.boundary_bytes_per_fresh_step)}};
}

double sum_column(const Json& partitions, const char* key) {
  double sum = 0;
  for (const Json& partition : partitions) {
    sum += partition[key].get<double>();
  }
  return sum;
}

Json find_column_maximum(const Json& partitions, const char* key) {
  const auto is_less = [&](const Json& left, const Json& right) { return left[key] < right[key]; };
  return (*std::max_element(partitions.begin(), partitions.end(), is_less))[key];
}

std::string_view predict_exchange(const PlannedJob& job) {
  const JobConfig& config = job.spec.config;
  const ExchangeScheme scheme = select_exchange_scheme(config);
  const bool has_hidden_rows =
      job.spec.program ? ModelCosts(job.spec).step_cost->exchange_count > 0 : config.layers > 1;
  const bool has_cached_rows = scheme == ExchangeScheme::kCorrected
                                   ? has_hidden_rows || job.spec.pairs
                                   : has_stale_schedule(config) && config.layers > 1;
  const bool is_exact =
      !has_cached_rows || job.layout.partition_count == 1 || config.synchronous_steps >= config.steps;
  return format_exchange_scheme(is_exact ? ExchangeScheme::kExact : scheme);
}

Json describe_batches(const PlannedJob& job) {
  std::vector<uint64_t> node_counts;
  std::ranges::transform(job.field, std::back_inserter(node_counts), &FieldLevel::node_count);
  const uint64_t batch_count = count_batches(job.spec);
  return {{"steps_per_epoch", batch_count},
          {"rows_per_batch", count_batch_rows(job.spec)},
          {"nodes_by_hop", node_counts},
          {"full_steps_per_batch", job.step_time_share},
          {"full_steps_per_epoch", job.step_time_share * static_cast<double>(batch_count)}};
}

Json compute_plan(const PlanOptions& options) {
  const JobConfig requested_config = options.job_flags.read_config();
  require_block_per_worker(requested_config, options.worker_count);
  GraphSizes sizes = options.sizes;
  // The assumed graph has the weights that a captured model reads.
  sizes.info.has_edge_weights =
      is_captured(requested_config) && make_model_spec(requested_config, sizes.info).config.edge_weights;
  const PlannedGraph graph = options.dataset_location.empty()
                                 ? divide_sizes(sizes, requested_config, options.worker_count)
                                 : measure_dataset(options.dataset_location, requested_config,
                                                   options.worker_count, options.assignment_directory);
  const DatasetInfo& info = graph.info;
  JobConfig config = add_default_layers(make_model_spec(resolve_job_config(requested_config, 1), info));
  config = resolve_automatic_modes(make_model_spec(config, info));
  if (graph.blocks.size() > graph.partitions.size()) {
    config.blocks = std::ssize(graph.blocks);
  }
  const PlannedJob job = make_planned_job(config, graph, options.skips_timing);
  const std::vector<ResourceEstimate> estimates = estimate_partitions(job.spec, graph);
  const std::vector<ResourceEstimate> recomputing_estimates =
      estimate_partitions(job.recomputing_spec, graph);
  Json partitions = Json::array();
  for (PartitionId partition = 0; partition < graph.partitions.size(); ++partition) {
    partitions.push_back(describe_partition(options, job, graph, partition, estimates[partition],
                                            recomputing_estimates[partition]));
  }
  const double node_count = info.node_count;
  Json plan = {
      {"workers", options.worker_count},
      {"block_count", graph.blocks.size()},
      {"threads", config.threads},
      {"precision", select_precision(job.spec) == Precision::kFloat32 ? "fp32" : config.precision},
      {"exchange", predict_exchange(job)},
      {"is_step_time_calibrated", job.calibration.has_value()},
      {"network_mbit_per_second", options.network_mbit_per_second},
      {"node_count", info.node_count},
      {"edge_count", info.edge_count},
      {"boundary_node_share",
       graph.boundary_node_count ? Json(*graph.boundary_node_count / node_count) : Json()},
      {"cut_edge_share", sum_column(partitions, "cut_edge_count") / std::max<double>(info.edge_count, 1)},
      {"halo_rows_per_node", sum_column(partitions, "halo_row_count") / node_count},
      {"load_imbalance", find_column_maximum(partitions, "load").get<double>() * options.worker_count /
                             sum_column(partitions, "load")}};
  for (const char* key : kByteCountKeys) {
    plan[key] = find_column_maximum(partitions, key);
  }
  for (const char* key : kTimeKeys) {
    plan[key] = find_column_maximum(partitions, key);
  }
  if (uses_batches(job.spec)) {
    plan["batches"] = describe_batches(job);
  }
  plan["partitions"] = std::move(partitions);
  return plan;
}

void print_partitions(Json partitions) {
  constexpr const char* kRowFormat = "{:>9} {:>12} {:>14} {:>12} {:>11} {:>18}\n";
  if (partitions.size() > kMaxPrintedPartitionCount) {
    fmt::print("\nThe {} most loaded partitions (--json lists all):", kMaxPrintedPartitionCount);
    std::stable_sort(partitions.begin(), partitions.end(),
                     [](const Json& left, const Json& right) { return left["load"] > right["load"]; });
    partitions.erase(partitions.begin() + kMaxPrintedPartitionCount, partitions.end());
  }
  fmt::print("\n");
  fmt::print(kRowFormat, "partition", "nodes", "edges", "halo rows", "memory", "boundary per step");
  for (const Json& row : partitions) {
    fmt::print(kRowFormat, row["partition"].dump(), row["node_count"].dump(), row["edge_count"].dump(),
               row["halo_row_count"].dump(), format_byte_count(row["memory_bytes"]),
               format_byte_count(row["boundary_bytes_per_step"]));
  }
}

void print_plan(const Json& plan, bool has_dataset) {
  fmt::print("{} nodes and {} edges on {} workers, in {} blocks{}\n", plan["node_count"].dump(),
             plan["edge_count"].dump(), plan["workers"].dump(), plan["block_count"].dump(),
             has_dataset ? "" : ", with assumed shares");
  for (const char* key : {"boundary_node_share", "cut_edge_share", "halo_rows_per_node", "load_imbalance"}) {
    if (!plan[key].is_null()) {
      fmt::print("  {:<31}{:.4f}\n", key, plan[key].get<double>());
    }
  }
  fmt::print("\nEstimates for the most demanding worker (threads={}, precision={}, exchange={}, {} Mbit/s)\n",
             plan["threads"].dump(), plan["precision"].get<std::string>(),
             plan["exchange"].get<std::string>(), plan["network_mbit_per_second"].get<double>());
  for (const char* key : kByteCountKeys) {
    fmt::print("  {:<31}{}\n", key, format_byte_count(plan[key]));
  }
  for (const char* key : kTimeKeys) {
    fmt::print("  {:<31}{:.3g}\n", key, plan[key].get<double>());
  }
  if (!plan["is_step_time_calibrated"].get<bool>()) {
    fmt::print("The trainer was not timed, so these times assume an AMD Zen 5 core.\n");
  }
  if (plan.contains("batches")) {
    fmt::print("\nBatches{}\n", has_dataset ? "" : ", on a graph without locality");
    for (const auto& [key, value] : plan["batches"].items()) {
      fmt::print("  {:<31}{}\n", key,
                 value.is_number_float() ? fmt::format("{:.3g}", value.get<double>()) : value.dump());
    }
  }
  if (has_dataset) {
    print_partitions(plan["partitions"]);
  }
}

void add_size_flags(CLI::App& command, CLI::Option* dataset_option, GraphSizes& sizes) {
  const auto add_size_flag = [&](const char* name, auto& value, const char* description, double minimum,
                                 double maximum) {
    return command.add_option(name, value, description)
        ->check(make_range_validator(minimum, maximum))
        ->excludes(dataset_option)
        ->group("Sizes, instead of a dataset");
  };
  CLI::Option* nodes = add_size_flag("--nodes", sizes.info.node_count, "Number of nodes", 1, kMaxNodeCount);
  nodes->needs(add_size_flag("--edges", sizes.info.edge_count, "Number of directed edges", 0, 1e14));
  add_size_flag("--edge-feature-count", sizes.info.edge_feature_count, "Features per edge", 0,
                kMaxEdgeFeatureCount);
  add_size_flag("--features", sizes.info.feature_count, "Features per node", 1, kMaxFeatureCount)
      ->capture_default_str();
  add_size_flag("--classes", sizes.info.output_count, "Classes", 1, kMaxOutputCount)->capture_default_str();
  add_size_flag("--cut-edge-share", sizes.cut_edge_share, "Share of the edges between partitions", 0, 1)
      ->capture_default_str();
  add_size_flag("--halo-rows-per-node", sizes.halo_rows_per_node, "Copies on other partitions per node", 0,
                kMaxWorkerCount)
      ->capture_default_str();
  add_size_flag("--max-degree", sizes.max_degree, "Neighbors of the largest hub (default: --nodes / 360)", 0,
                kMaxNodeCount);
  add_size_flag("--training-share", sizes.training_share, "Share of the nodes in the training split", 0, 1)
      ->capture_default_str();
}

void add_plan_command(CLI::App& app) {
  auto options = std::make_shared<PlanOptions>();
  CLI::App* command =
      app.add_subcommand("plan", "Report a job's cut, balance, memory, traffic and step time");
  CLI::Option* dataset_option =
      command->add_option("dataset", options->dataset_location, "Prepared dataset: a directory or a URL");
  add_workers_flag(*command, options->worker_count)->required();
  command->add_option("--network-mbit", options->network_mbit_per_second, "Each worker's bandwidth in Mbit/s")
      ->capture_default_str()
      ->check(make_range_validator(0.001, 1e9));
  command->add_flag("--loopback", options->uses_loopback,
                    "Assume one host, as under train, where connections need no TLS buffers");
  command->add_flag("--json", options->prints_json, "Print JSON, with every partition");
  command->add_flag("--skip-timing", options->skips_timing,
                    "Assume a Zen 5 core instead of timing the trainer");
  command
      ->add_option("--output-assignment", options->assignment_directory,
                   "Write each node's partition to DIR/partition.npy, and the nodes' order to DIR/order.npy")
      ->type_name("DIR")
      ->needs(dataset_option);
  add_size_flags(*command, dataset_option, options->sizes);
  options->job_flags.add_to_command(*command);
  command->callback([options] {
    start_termination_thread();
    const Json plan = compute_plan(*options);
    if (options->prints_json) {
      fmt::print("{}\n", plan.dump(2));
    } else {
      print_plan(plan, !options->dataset_location.empty());
    }
  });
}

const CommandRegistration kRegistration(30, add_plan_command);

}  // namespace
}  // namespace halograph
