// Times the model's training step on one partition, without codec, predictor or network.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <map>

#include "bench/micro/dataset_partition.h"
#include "bench/micro/synthetic_partition.h"
#include "common/median.h"
#include "common/runtime.h"
#include "dataset/dataset.h"
#include "kernels/instruction_set.h"
#include "model/model.h"
#include "model/optimizer.h"
#include "tests/support/idle_boundary.h"

namespace halograph {
namespace {

double get_seconds() { return convert_to_seconds(get_system_runtime().get_time().time_since_epoch()); }
double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Supplies constant halo rows, and records the CPU time at which each pass ends.
class TimingBoundary final : public IdleBoundary {
 public:
  explicit TimingBoundary(RowRange halo_rows) : halo_rows_(halo_rows) {}

  void start_step(Step step) {
    const auto get_begin = [&](uint64_t phase) {
      return static_cast<LocalRowId>(halo_rows_.begin +
                                     halo_rows_.get_row_count() * phase / kSyntheticPhaseCount);
    };
    required_rows = {get_begin(step % kSyntheticPhaseCount), get_begin(step % kSyntheticPhaseCount + 1)};
    last_seconds_ = get_cpu_seconds();
  }

  void finish_pass(const std::string& name) {
    const double seconds = get_cpu_seconds();
    if (!pass_seconds_.contains(name)) {
      pass_names_.push_back(name);
    }
    pass_seconds_[name].push_back(seconds - std::exchange(last_seconds_, seconds));
  }

  const std::vector<std::string>& get_pass_names() const { return pass_names_; }
  const std::vector<double>& get_pass_seconds(const std::string& name) const {
    return pass_seconds_.at(name);
  }

  void wait_for_embeddings(int point) override { finish_pass(fmt::format("forward_{}", point)); }
  void send_gradients(int point) override { finish_pass(fmt::format("before_send_{}", point)); }
  void wait_for_gradients(int point) override { finish_pass(fmt::format("before_wait_{}", point)); }

 private:
  RowRange halo_rows_;
  double last_seconds_ = 0;
  std::vector<std::string> pass_names_;
  std::map<std::string, std::vector<double>> pass_seconds_;
};

// The one neighbor reads as many rows as it sends, so it answers each request with the same request.
void add_mirror_neighbor(LocalGraph& graph) {
  graph.neighbor_ids = {1};
  NeighborRows& neighbor = graph.neighbors.emplace_back();
  for (uint64_t index = 0; index < graph.halo_count; ++index) {
    neighbor.halo_rows.push_back(graph.owned_count + index);
    neighbor.boundary_rows.push_back(index * graph.interior_begin / graph.halo_count);
  }
}

struct BenchmarkOptions {
  SyntheticOptions graph;
  JobConfig config = {.hidden = 32, .dropout = 0.1, .steps = 20, .precision = "fp32", .threads = 1};
  bool is_fresh = false;
  bool recomputes_activations = false;
  std::string dataset_location;
  uint32_t partition_count = 1;
};

void run_benchmark(const BenchmarkOptions& options) {
  const JobConfig& config = options.config;
  ModelSpec spec{config, options.graph.feature_count, options.graph.class_count};
  ThreadPool pool(static_cast<int>(config.threads));
  LocalGraph graph;
  if (options.dataset_location.empty()) {
    graph = make_synthetic_partition(options.graph);
    add_mirror_neighbor(graph);
  } else {
    const std::unique_ptr<Dataset> dataset = open_dataset(options.dataset_location);
    spec = {config, dataset->get_info().feature_count, dataset->get_info().output_count,
            dataset->get_info().task};
    graph = read_first_partition(*dataset, options.partition_count, pool);
  }
  const double to_ns_per_node = 1e9 / graph.owned_count;
  fmt::print("instruction_set={} owned_count={} halo_count={} edge_count={}\n",
             format_instruction_set(get_instruction_set()), graph.owned_count, graph.halo_count,
             graph.edge_sources.size());
  TimingBoundary boundary({graph.owned_count, graph.owned_count + graph.halo_count});

  const double setup_start = get_cpu_seconds();
  const std::unique_ptr<Model> model = make_model(
      options.recomputes_activations ? enable_recomputation(spec) : spec, std::move(graph), boundary, pool);
  const double setup_seconds = get_cpu_seconds() - setup_start;

  std::vector<float> weights = make_initial_weights(spec);
  std::vector<float> gradient(weights.size());
  const auto optimizer = make_optimizer(spec, pool);
  OptimizerState state{0, gradient, gradient};
  std::vector<double> step_seconds;
  double loss = 0;
  std::vector<double> step_cpu_seconds;
  for (Step step = 0; step < config.steps; ++step) {
    const double start = get_seconds();
    const double cpu_start = get_cpu_seconds();
    boundary.start_step(step);
    loss =
        model->compute_gradient(weights, step, {boundary, options.is_fresh ? nullptr : &boundary}, gradient);
    optimizer->apply_update({gradient}, state, weights);
    boundary.finish_pass("rest");
    step_seconds.push_back(get_seconds() - start);
    step_cpu_seconds.push_back(get_cpu_seconds() - cpu_start);
  }
  for (const std::string& name : boundary.get_pass_names()) {
    fmt::print("{}={:.1f} ", name, compute_median(boundary.get_pass_seconds(name)) * to_ns_per_node);
  }
  std::vector<double> evaluation_seconds;
  for (int repetition = 0; repetition < 3; ++repetition) {
    const double start = get_cpu_seconds();
    model->evaluate_nodes(weights, boundary, nullptr);
    evaluation_seconds.push_back(get_cpu_seconds() - start);
  }
  const double final_start = get_cpu_seconds();
  NodeOutputs outputs;
  model->evaluate_nodes(weights, boundary, &outputs);
  const double final_seconds = get_cpu_seconds() - final_start;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "\nloss={:.4f} peak_rss_mib={} ns per node: setup={:.0f} final_evaluation={:.0f} evaluation={:.1f} "
      "step_cpu={:.1f} step_min={:.1f} step={:.1f}\n",
      loss, usage.ru_maxrss / 1024, setup_seconds * to_ns_per_node, final_seconds * to_ns_per_node,
      compute_median(evaluation_seconds) * to_ns_per_node, compute_median(step_cpu_seconds) * to_ns_per_node,
      std::ranges::min(step_seconds) * to_ns_per_node, compute_median(step_seconds) * to_ns_per_node);
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  halograph::BenchmarkOptions options;
  CLI::App app(
      "Times the model's step on one partition. Times are nanoseconds per owned node; all but the "
      "last two figures "
      "show CPU time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dataset", options.dataset_location, "A prepared dataset instead of a synthetic graph");
  app.add_option("--workers", options.partition_count, "Time the first of this many partitions of --dataset")
      ->check(CLI::PositiveNumber);
  app.add_option("--graph", options.graph.shape)->check(CLI::IsMember({"road-sensor", "power-law"}));
  app.add_option("--nodes", options.graph.node_count)->check(CLI::Range(64, 100'000'000));
  app.add_option("--features", options.graph.feature_count);
  app.add_option("--classes", options.graph.class_count);
  app.add_option("--training-share", options.graph.training_share);
  app.add_option("--halo", options.graph.has_halo, "Whether long edges lead to other partitions");
  app.add_option("--model", options.config.model);
  app.add_option("--layers", options.config.layers)->check(CLI::PositiveNumber);
  app.add_option("--hidden", options.config.hidden)->check(CLI::PositiveNumber);
  app.add_option("--heads", options.config.heads)->check(CLI::PositiveNumber);
  app.add_option("--dropout", options.config.dropout);
  app.add_flag("--residual", options.config.residual);
  app.add_flag("--layer-norm", options.config.layer_norm);
  app.add_flag("--input-projection", options.config.input_projection);
  app.add_option("--steps", options.config.steps)->check(CLI::PositiveNumber);
  app.add_option("--precision", options.config.precision)
      ->check(CLI::IsMember({"fp32", "auto", "int16", "mixed"}));
  app.add_option("--threads", options.config.threads);
  app.add_flag("--recompute-activations", options.recomputes_activations);
  app.add_flag("--fresh", options.is_fresh, "Time fresh passes instead of stale ones");
  CLI11_PARSE(app, argument_count, arguments);
  options.config.exchange = options.is_fresh ? "exact" : "background";
  halograph::run_benchmark(options);
}
