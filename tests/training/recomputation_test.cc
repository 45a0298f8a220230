#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "common/random.h"
#include "model/activation_schedule.h"
#include "model/architecture.h"
#include "model/subgraph_network.h"
#include "program/compiler.h"
#include "tests/training/hub_graph.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

// The columns that a training pass stores for each node.
int64_t count_buffer_columns(const JobConfig& config, const MemoryGraph& graph) {
  const ModelSpec spec = make_model_spec(config, graph.get_info());
  if (spec.program) {
    const std::vector<uint32_t>& widths = spec.program->training_plan.buffer_widths;
    return std::reduce(widths.begin(), widths.end());
  }
  if (uses_subgraphs(spec)) {
    // Without recomputation, each layer after the first saves at least one row.
    return config.hidden * (spec.recomputes_activations
                                ? make_recomputation_schedule(spec).activation_buffer_count
                                : config.layers - 1);
  }
  const ActivationSchedule schedule = make_training_schedule(spec);
  return (schedule.activation_buffer_count + schedule.normalized_buffer_count) * config.hidden;
}

// It has fresh steps, start-up passes, stale steps and evaluations between them.
JobConfig make_random_config(uint64_t seed) {
  auto draw_index = [seed, draw_count = 0](uint64_t count) mutable {
    return static_cast<int64_t>(hash_keys(seed, ++draw_count) % count);
  };
  constexpr std::array kModels = {"sage", "gcn", "sage", "gat", "sage", "gin", "gcn", "transformer"};
  JobConfig config = {.model = kModels[seed % kModels.size()], .layers = 8 + draw_index(9), .hidden = 24};
  const bool is_convolution = config.model == "sage" || config.model == "gcn";
  config.dropout = draw_index(4) == 0 ? 0 : 0.2;
  config.layer_norm = draw_index(2) == 0 || config.model == "gin";  // Its sums would overflow.
  config.residual = draw_index(2) == 0;
  config.linear_residual = is_convolution && !config.residual && draw_index(2) == 0;
  config.pre_norm = is_convolution && !config.layer_norm && draw_index(3) == 0;
  config.input_projection = draw_index(4) == 0;
  config.linear_head = draw_index(4) == 0 ? "on" : "off";
  config.optimizer = is_convolution && !config.pre_norm && draw_index(3) == 0 ? "whitened" : "adam";
  config.precision = draw_index(3) == 0 ? "fp32" : "auto";
  if (seed % 3 == 1 && config.model != "gat" && config.model != "transformer" && !config.pre_norm) {
    config.precision = "mixed";
  }
  config.wire_bits = draw_index(2) == 0 ? 8 : 32;
  config.threads = draw_index(4) == 0 ? 2 : 1;
  config.steps = 11;
  config.staleness = 4;
  config.guard = false;
  config.synchronous_steps = 2;
  config.evaluation_interval = 3;
  return config;
}

TEST(RecomputationTest, RandomJobsHaveTheSameBitsInFewerBuffers) {
  const std::array graphs = {make_memory_graph(700), make_hub_graph(/*max_degree=*/4)};
  for (uint64_t seed = 0; seed < 32 && !HasFailure(); ++seed) {
    JobConfig config = make_random_config(seed);
    SCOPED_TRACE(fmt::format("seed={} {}", seed, format_job_config(config).dump()));
    const MemoryGraph& graph = graphs[seed % 3 == 0 && is_linear_in_neighbors(config) ? 1 : 0];
    const JobOutcome expected = run_job(graph, config, 3);
    const int64_t full_column_count = count_buffer_columns(config, graph);
    config.recompute_activations = "on";
    const JobOutcome outcome = run_job(graph, config, 3);

    EXPECT_LT(count_buffer_columns(config, graph), full_column_count);
    EXPECT_FALSE(outcome.state.history().rbegin()->is_fresh());
    EXPECT_EQ(outcome.get_losses(), expected.get_losses());
    EXPECT_TRUE(outcome.state.weights() == expected.state.weights());
  }
}

TEST(RecomputationTest, SixteenLayersNeedAtMost55PercentOfTheirBuffers) {
  const MemoryGraph graph = make_memory_graph(100);
  for (JobConfig config : std::vector<JobConfig>{{},
                                                 {.layer_norm = true, .residual = true},
                                                 {.pre_norm = true},
                                                 {.model = "gcn", .pre_norm = true},
                                                 {.model = "gatv2"},
                                                 {.model = "transformer"}}) {
    config.layers = 16;
    const int64_t full_column_count = count_buffer_columns(config, graph);
    config.recompute_activations = "on";
    EXPECT_LE(100 * count_buffer_columns(config, graph), 55 * full_column_count) << config.model;
  }
}

}  // namespace
}  // namespace halograph
