// Runs one job on the real trainer, with one thread per partition, and prints its outcome as a JSON line.
// bench/accuracy.sh calls it for every cell of the accuracy matrix.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "collective/all_reduce.h"
#include "collective/block_router.h"
#include "common/files.h"
#include "common/median.h"
#include "common/random.h"
#include "dataset/partition/block_map.h"
#include "dataset/partition/partition_map.h"
#include "exchange/partition_builder.h"
#include "exchange/static_exchange.h"
#include "model/adam.h"
#include "model/automatic_modes.h"
#include "model/export.h"
#include "model/metrics.h"
#include "model/model.h"
#include "net/memory_transport.h"
#include "tests/support/idle_boundary.h"
#include "training/model_state.h"
#include "training/step_record_json.h"
#include "training/trainer.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

struct StepTimes {
  std::vector<double> cpu_seconds;  // of the partition's thread
  std::vector<double> wall_seconds;

  template <typename Body>
  void measure_step(const Body& body) {
    const double start_cpu_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const double start_wall_seconds = read_clock(CLOCK_MONOTONIC);
    body();
    cpu_seconds.push_back(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_seconds);
    wall_seconds.push_back(read_clock(CLOCK_MONOTONIC) - start_wall_seconds);
  }

  static double read_clock(clockid_t clock) {
    timespec time = {};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }
};

struct PartitionOutcome {
  proto::ModelState state;
  StepTimes times;
  std::map<Step, Metrics> unaveraged_metrics;
};

struct JobOutcome {
  proto::ModelState state;
  std::map<Step, Metrics> unaveraged_metrics;
  TrafficCounts sent_bytes = {};
  double step_cpu_seconds = 0;  // the sum of the partitions' medians
  double step_seconds_median = 0;
};

struct JobPlan {
  TrainerOptions options;
  Bytes model_state;
  bool evaluates_unaveraged_weights = false;
};

PartitionOutcome run_trainer(const JobPlan& plan, const DatasetInfo& dataset, std::vector<ShardData> shards,
                             Transport& transport, ThreadPool& pool) {
  const auto trainer = make_trainer(plan.options, dataset, std::move(shards), transport, pool);
  trainer->start_generation(transport, 1, plan.model_state, {});
  StepTimes times;
  const ModelSpec spec = make_model_spec(plan.options.config, dataset);
  const auto read_state = [&] { return parse_model_state(spec, trainer->serialize_model_state()); };
  std::map<Step, std::vector<float>> unaveraged_weights;
  while (!trainer->is_finished()) {
    times.measure_step([&] { trainer->run_step({}); });
    if (plan.evaluates_unaveraged_weights && averages_approximate_weights(spec.config) &&
        trainer->get_model_state().step() % spec.config.evaluation_interval == 0) {
      const proto::ModelState state = read_state();
      if (const auto& weights = state.training_weights(); !weights.empty()) {
        unaveraged_weights[state.step()] = {weights.begin(), weights.end()};
      }
    }
  }
  trainer->compute_results();
  PartitionOutcome outcome = {read_state(), std::move(times)};
  int64_t generation = 1;
  for (const auto& [step, weights] : unaveraged_weights) {
    trainer->start_generation(transport, ++generation, make_initial_model_state(spec, weights), {});
    trainer->compute_results();
    const auto& metrics = trainer->get_model_state().final_metrics();
    outcome.unaveraged_metrics[step] = {metrics.begin(), metrics.end()};
  }
  return outcome;
}

// Its accuracy shows how much the task depends on cut edges, and its step time is that of the kernels alone.
PartitionOutcome run_without_exchange(const JobPlan& plan, const DatasetInfo& dataset,
                                      std::vector<ShardData> shards, Transport& transport, ThreadPool& pool) {
  const TrainerOptions& options = plan.options;
  ModelSpec spec = make_model_spec(options.config, dataset);
  spec.config.exchange = "background";
  BlockRouter router(transport);
  Partition partition = build_partition(spec.config, dataset, options.partition_map, std::move(shards.at(0)),
                                        router.get_collective(), pool);
  BlockStaticExchange static_exchange(partition.layout, router.get_collective(), pool);
  const auto model = make_model(spec, std::move(partition.graph), static_exchange, pool);
  const auto optimizer = make_adam(spec);
  IdleBoundary boundary;
  Parameters parameters = load_parameters(spec, parse_model_state(spec, {}));
  std::vector<float> gradient(parameters.weights.size());
  PartitionOutcome outcome;
  for (Step step = 0; step < spec.config.steps; ++step) {
    outcome.times.measure_step([&] {
      model->compute_gradient(parameters.weights, step, {boundary, &boundary}, gradient);
      all_reduce(transport, gradient, TrafficClass::kAllReduce);
      optimizer->apply_update({gradient}, parameters.optimizer, parameters.weights);
    });
  }
  std::vector<double> sums = model->evaluate_nodes(parameters.weights, boundary, nullptr);
  all_reduce(transport, sums, TrafficClass::kEvaluation);
  const Metrics metrics = compute_metrics(spec, sums);
  *outcome.state.mutable_final_metrics() = {metrics.begin(), metrics.end()};
  return outcome;
}

JobOutcome run_job(const Dataset& dataset, const JobPlan& plan, bool ignores_cut_edges) {
  const TrainerOptions& options = plan.options;
  JobOutcome outcome;
  std::mutex mutex;
  run_partitions_in_memory(options.partition_map.partition_count, [&](Transport& transport) {
    ThreadPool pool(static_cast<int>(options.config.threads));
    std::vector<ShardData> shards =
        read_partition_blocks(dataset, options.partition_map, transport.get_partition(), pool);
    for (ShardData& block : shards) {
      block.series = dataset.open_series(block.shards);
    }
    auto [state, times, unaveraged_metrics] = (ignores_cut_edges ? run_without_exchange : run_trainer)(
        plan, dataset.get_info(), std::move(shards), transport, pool);

    const std::scoped_lock lock(mutex);
    std::ranges::transform(outcome.sent_bytes, transport.get_sent_byte_counts(), outcome.sent_bytes.begin(),
                           std::plus());
    outcome.step_cpu_seconds += compute_median(times.cpu_seconds);
    outcome.step_seconds_median = compute_median(times.wall_seconds);
    outcome.state = std::move(state);
    outcome.unaveraged_metrics = std::move(unaveraged_metrics);
  });
  return outcome;
}

void apply_control(const std::string& control, JobConfig& config, std::span<float> weights) {
  constexpr int64_t kMaskSeedOffset = 1'000'000'007;
  // A uniform draw from [-0.5, 0.5) times this has a standard deviation of 0.1%.
  constexpr float kPerturbationRange = 3.464e-3F;
  for (size_t index = 0; index < weights.size() && control == "weights"; ++index) {
    weights[index] *=
        1 + kPerturbationRange * (convert_to_unit_interval(hash_keys(config.seed, index)) - 0.5F);
  }
  config.seed += control == "masks" ? kMaskSeedOffset : 0;
}

nlohmann::json describe_outcome(const ModelSpec& spec, const JobOutcome& outcome) {
  const auto get_bytes = [&](TrafficClass traffic) {
    return outcome.sent_bytes[static_cast<size_t>(traffic)];
  };
  nlohmann::json description = {
      {"metrics", Metrics(outcome.state.final_metrics().begin(), outcome.state.final_metrics().end())},
      {"fresh_step_count", std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh)},
      {"boundary_bytes", get_bytes(TrafficClass::kBoundary)},
      {"evaluation_bytes", get_bytes(TrafficClass::kEvaluation)},
      {"step_cpu_seconds", outcome.step_cpu_seconds},
      {"step_seconds_median", outcome.step_seconds_median}};
  const SelectionMetric selection = get_selection_metric(spec);
  description["selection"] = {{"metric", selection.key}, {"is_higher_better", selection.is_higher_better}};
  description["unaveraged_metrics"] = outcome.unaveraged_metrics;
  for (const proto::StepRecord& record : outcome.state.history()) {
    description["losses"].push_back(static_cast<float>(record.loss()));
    if (record.has_correction()) {
      description["corrections"].push_back(nlohmann::json(format_correction_statistics(record.correction())));
    }
    if (!record.metrics().empty()) {
      description["evaluations"].push_back(
          {{"step", record.step()},
           {"metrics", Metrics(record.metrics().begin(), record.metrics().end())},
           {"error_before", record.cache_error_before_correction()},
           {"error_after", record.cache_error_after_correction()}});
    }
  }
  return description;
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  using namespace halograph;
  std::string location;
  uint32_t partition_count = 0;
  std::string config = "{}";
  std::string weights_path;
  std::string control;
  bool ignores_cut_edges = false;
  JobPlan plan;
  CLI::App application("Trains one job in this process and prints its metrics as JSON.");
  application.add_option("dataset", location, "A prepared dataset")->required();
  application.add_option("--workers", partition_count, "Number of partitions")->required();
  application.add_option("--config", config, "Job settings as a JSON object");
  application.add_option("--initial-weights", weights_path, "A safetensors file");
  application
      .add_option("--control", control, "Draw other dropout masks, or perturb the initial weights by 0.1%")
      ->check(CLI::IsMember({"masks", "weights"}));
  application.add_flag("--ignore-cut-edges", ignores_cut_edges,
                       "Use zeros for the halo rows of the hidden layers");
  application.add_flag("--evaluate-unaveraged", plan.evaluates_unaveraged_weights,
                       "If the history describes averaged weights, also evaluate the last ones of its steps");
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("training_accuracy"));
  try {
    const auto dataset = open_dataset(location);
    nlohmann::json settings = {{"rebalance", false}};
    settings.update(nlohmann::json::parse(config));
    plan.options.config = resolve_job_config(parse_job_config(settings), 1);
    const ModelSpec spec = make_model_spec(plan.options.config, dataset->get_info());
    plan.options.config = resolve_automatic_modes(spec);
    if (!weights_path.empty() || !control.empty()) {
      std::vector<float> weights = weights_path.empty() ? make_initial_weights(spec)
                                                        : decode_safetensors(spec, read_file(weights_path));
      apply_control(control, plan.options.config, weights);
      plan.model_state = make_initial_model_state(spec, weights);
    }
    plan.options.partition_map = compute_partition_map(*dataset, partition_count);
    std::cout << describe_outcome(spec, run_job(*dataset, plan, ignores_cut_edges)) << '\n';
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
