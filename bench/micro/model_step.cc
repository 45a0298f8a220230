// Times the model's training step on one partition, without codec, predictor or network.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <numeric>

#include "bench/micro/synthetic_partition.h"
#include "common/median.h"
#include "common/runtime.h"
#include "dataset/dataset.h"
#include "kernels/instruction_set.h"
#include "model/model.h"
#include "model/optimizer.h"

namespace halograph {
namespace {

double get_seconds() { return convert_to_seconds(get_system_runtime().get_time().time_since_epoch()); }

// Supplies constant halo rows, and records the time at which each pass ends.
class IdleBoundary final : public Boundary, public StaticExchange {
 public:
  IdleBoundary(RowRange halo_rows, uint32_t phase_count, RowForm form)
      : halo_rows_(halo_rows), phase_count_(phase_count), form_(form) {}

  void start_step(Step step) {
    phase_ = step % phase_count_;
    last_seconds_ = get_seconds();
  }

  void finish_pass(const std::string& name) {
    const double seconds = get_seconds();
    if (!pass_seconds_.contains(name)) {
      pass_names_.push_back(name);
    }
    pass_seconds_[name].push_back(seconds - std::exchange(last_seconds_, seconds));
  }

  const std::vector<std::string>& get_pass_names() const { return pass_names_; }
  const std::vector<double>& get_pass_seconds(const std::string& name) const {
    return pass_seconds_.at(name);
  }

  void set_first_point(int point) { first_point_ = point; }

  RowForm get_row_form() const override { return form_; }
  int get_first_point() const override { return first_point_; }
  void write_embeddings(int /*point*/, const RowTile& /*tile*/) override {}
  void send_embeddings(int /*point*/) override {}
  void wait_for_embeddings(int point) override { finish_pass(fmt::format("forward_{}", point)); }
  void read_halo_embeddings(int /*point*/, const RowTile& tile) override {
    std::fill_n(tile.values, tile.rows.get_row_count() * tile.stride, 0.0F);
  }
  std::vector<RowRange> get_required_gradient_rows(int /*point*/) const override {
    const auto get_begin = [&](uint64_t phase) {
      return static_cast<LocalRowId>(halo_rows_.begin + halo_rows_.get_row_count() * phase / phase_count_);
    };
    return {{get_begin(phase_), get_begin(phase_ + 1)}};
  }
  void write_halo_gradients(int /*point*/, const RowTile& /*tile*/) override {}
  void send_gradients(int point) override { finish_pass(fmt::format("before_send_{}", point)); }
  void wait_for_gradients(int point) override { finish_pass(fmt::format("before_wait_{}", point)); }
  void add_remote_gradients(int /*point*/, const RowTile& /*tile*/, const uint8_t* /*active_mask*/) override {
  }

  void fetch_halo_rows(std::span<const std::byte> /*owned_rows*/, std::span<std::byte> halo_rows,
                       size_t /*row_bytes*/) override {
    std::ranges::fill(halo_rows, std::byte{0});
  }
  void sum_over_partitions(std::span<double> /*values*/) override {}

 private:
  RowRange halo_rows_;
  uint32_t phase_count_;
  RowForm form_;
  int first_point_ = 0;
  uint32_t phase_ = 0;
  double last_seconds_ = 0;
  std::vector<std::string> pass_names_;
  std::map<std::string, std::vector<double>> pass_seconds_;
};

struct BenchmarkOptions {
  SyntheticOptions graph;
  JobConfig config = {.hidden = 32, .dropout = 0.1, .steps = 20, .precision = "int8", .threads = 1};
  bool is_fresh = false;
  bool computes_halo_outputs = false;
  std::string dataset_location;
};

// The whole dataset as one partition.
LocalGraph read_whole_graph(const Dataset& dataset, ThreadPool& pool) {
  const DatasetInfo& info = dataset.get_info();
  std::vector<ShardId> shards(info.shard_offsets.size() - 1);
  std::iota(shards.begin(), shards.end(), 0);
  ShardData data = dataset.read_shards(shards, pool);
  return {.owned_count = static_cast<LocalRowId>(info.node_count),
          .input_node_ids = std::move(data.input_node_ids),
          .edge_offsets = std::move(data.edge_offsets),
          .edge_sources = std::move(data.edge_sources),
          .feature_count = info.feature_count,
          .features = std::move(data.features),
          .targets = std::move(data.targets)};
}

void run_benchmark(const BenchmarkOptions& options) {
  const JobConfig& config = options.config;
  ModelSpec spec{config, options.graph.feature_count, options.graph.class_count};
  ThreadPool pool(static_cast<int>(config.threads));
  LocalGraph graph;
  if (options.dataset_location.empty()) {
    graph = make_synthetic_partition(options.graph);
  } else {
    const std::unique_ptr<Dataset> dataset = open_dataset(options.dataset_location);
    spec = {config, dataset->get_info().feature_count, dataset->get_info().output_count,
            dataset->get_info().task};
    graph = read_whole_graph(*dataset, pool);
  }
  const double to_ns_per_node = 1e9 / graph.owned_count;
  fmt::print("instruction_set={} owned_count={} halo_count={} edge_count={}\n",
             format_instruction_set(get_instruction_set()), graph.owned_count, graph.halo_count,
             graph.edge_sources.size());
  IdleBoundary boundary({graph.owned_count, graph.owned_count + graph.halo_count},
                        options.is_fresh ? 1 : kSyntheticPhaseCount,
                        options.is_fresh ? RowForm::kTransformed : RowForm::kHidden);

  const double setup_start = get_seconds();
  const std::unique_ptr<Model> model = make_model(spec, std::move(graph), boundary, pool);
  const double setup_seconds = get_seconds() - setup_start;
  boundary.set_first_point(options.computes_halo_outputs ? model->get_first_exchange_point() : 0);

  std::vector<float> weights = make_initial_weights(spec);
  std::vector<float> gradient(weights.size());
  const auto optimizer = make_optimizer(spec, pool);
  OptimizerState state{0, gradient, gradient};
  std::vector<double> step_seconds;
  double loss = 0;
  for (Step step = 0; step < config.steps; ++step) {
    const double start = get_seconds();
    boundary.start_step(step);
    loss = model->compute_gradient(weights, step, boundary, gradient);
    optimizer->apply_update({gradient}, 1, state, weights);
    boundary.finish_pass("rest");
    step_seconds.push_back(get_seconds() - start);
  }
  for (const std::string& name : boundary.get_pass_names()) {
    fmt::print("{}={:.1f} ", name, std::ranges::min(boundary.get_pass_seconds(name)) * to_ns_per_node);
  }
  std::vector<double> evaluation_seconds;
  for (int repetition = 0; repetition < 3; ++repetition) {
    const double start = get_seconds();
    model->evaluate_nodes(weights, boundary, nullptr);
    evaluation_seconds.push_back(get_seconds() - start);
  }
  const double final_start = get_seconds();
  NodeOutputs outputs;
  boundary.set_first_point(0);
  model->evaluate_nodes(weights, boundary, &outputs);
  const double final_seconds = get_seconds() - final_start;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "\nloss={:.4f} peak_rss_mib={} ns per node: setup={:.0f} final_evaluation={:.0f} evaluation={:.1f} "
      "step_min={:.1f} "
      "step={:.1f}\n",
      loss, usage.ru_maxrss / 1024, setup_seconds * to_ns_per_node, final_seconds * to_ns_per_node,
      compute_median(evaluation_seconds) * to_ns_per_node, std::ranges::min(step_seconds) * to_ns_per_node,
      compute_median(step_seconds) * to_ns_per_node);
}

}  // namespace
}  // namespace halograph

int main(int argument_count, char** arguments) {
  halograph::BenchmarkOptions options;
  CLI::App app(
      "Times the model's step on one partition. Times are nanoseconds per owned node; passes show minima.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dataset", options.dataset_location, "A prepared dataset instead of a synthetic graph");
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
  app.add_option("--steps", options.config.steps)->check(CLI::PositiveNumber);
  app.add_option("--precision", options.config.precision)->check(CLI::IsMember({"fp32", "bf16", "int8"}));
  app.add_option("--threads", options.config.threads);
  app.add_flag("--fresh", options.is_fresh, "Exchange transformed rows and every halo gradient in each step");
  app.add_flag("--halo-outputs", options.computes_halo_outputs,
               "Compute the first layer for halo rows where a job would, instead of reading them");
  CLI11_PARSE(app, argument_count, arguments);
  halograph::run_benchmark(options);
}
