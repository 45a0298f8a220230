#include "training/int8_check.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "model/metrics.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

constexpr uint32_t kNodeCount = 8000;

// Every node has three sources, so that GCN and GIN have int8 layers too.
MemoryGraph make_regular_graph() {
  MemoryGraph graph = make_memory_graph(kNodeCount);
  for (GlobalNodeId node = 0; node < kNodeCount; ++node) {
    graph.sources[node] = {(node + 1) % kNodeCount, (node + 5) % kNodeCount, (node + 10) % kNodeCount};
  }
  return graph;
}

template <typename GetValue>
MemoryGraph make_graph_with_last_column(const GetValue& get_value) {
  MemoryGraph graph = make_regular_graph();
  for (GlobalNodeId node = 0; node < kNodeCount; ++node) {
    graph.features[(node + 1) * MemoryGraph::kFeatureCount - 1] = get_value(node);
  }
  return graph;
}

double get_fallback_count(const JobOutcome& outcome) {
  const auto& metrics = outcome.state.final_metrics();
  return metrics.contains(kFallbackCountKey) ? metrics.at(kFallbackCountKey) : 0;
}

TEST(Int8CheckTest, GradientErrorIgnoresTheMagnitudesOfTheElements) {
  const std::vector<float> expected = {1e20F, 1e-20F, 0};
  EXPECT_EQ(compute_gradient_error(expected, expected), 0);
  EXPECT_DOUBLE_EQ(compute_gradient_error(std::vector<float>{1e20F, 0, 0}, expected), 1.0 / 3);
  EXPECT_DOUBLE_EQ(compute_gradient_error(std::vector<float>{0, 1e-20F, 0}, expected), 1.0 / 3);
  const std::vector<float> overflow = {std::numeric_limits<float>::infinity(), 1e-20F, 0};
  EXPECT_FALSE(Int8Error{.gradient_error = compute_gradient_error(overflow, expected)}.is_tolerable());
}

TEST(Int8CheckTest, JobWithSmallErrorsTrainsInInt8AndEvaluatesInFp32) {
  const MemoryGraph graph = make_regular_graph();
  for (const char* model : {"sage", "gcn", "gin"}) {
    SCOPED_TRACE(model);
    JobConfig config = {.model = model, .hidden = 32, .steps = 7, .precision = "int8"};
    config.evaluation_interval = 1;
    const JobOutcome outcome = run_job(graph, config, 1);
    config.precision = "fp32";
    const JobOutcome reference = run_job(graph, config, 1);
    EXPECT_EQ(get_fallback_count(outcome), 0);
    EXPECT_FALSE(outcome.state.weights() == reference.state.weights());
    EXPECT_EQ(outcome.state.history(0).metrics().at("validation_loss"),
              reference.state.history(0).metrics().at("validation_loss"));
  }
}

TEST(Int8CheckTest, JobWithOneLargeValueHasTheWeightsOfItsFallbackInEveryPartition) {
  const MemoryGraph graph =
      make_graph_with_last_column([](GlobalNodeId node) { return node == 3 ? 1500.0F : 0; });
  for (const auto& [wire_bits, fallback_precision] : {std::pair{0, "fp32"}, {16, "bf16"}}) {
    SCOPED_TRACE(fallback_precision);
    JobConfig config = {
        .layers = 2, .hidden = 32, .steps = 7, .staleness = 0, .wire_bits = wire_bits, .precision = "int8"};
    const JobOutcome outcome = run_job(graph, config, 2);
    EXPECT_EQ(get_fallback_count(outcome), 2);
    config.precision = fallback_precision;
    EXPECT_TRUE(outcome.state.weights() == run_job(graph, config, 2).state.weights());
  }
}

TEST(Int8CheckTest, JobWithAHeavyTailedColumnFallsBackEarly) {
  const MemoryGraph graph = make_graph_with_last_column([](GlobalNodeId node) {
    return std::min(20 / std::sqrt(1 - convert_to_unit_interval(hash_keys(9, node))), 1000.0F);
  });
  EXPECT_EQ(
      get_fallback_count(run_job(graph, {.layers = 2, .hidden = 32, .steps = 26, .precision = "int8"}, 2)),
      2);
}

TEST(Int8CheckTest, RestoredJobFallsBackInTheSameStep) {
  constexpr Step kSnapshotStep = 3;
  constexpr Step kFailureStep = 110;
  const MemoryGraph graph = make_regular_graph();
  const JobConfig config = {.hidden = 32, .steps = 120, .synchronous_steps = 0, .precision = "int8"};
  const JobOutcome expected = run_job(graph, config, 3);
  EXPECT_EQ(get_fallback_count(expected), 3);

  // The first failure returns to a step before the fallback, and the second restores one after it.
  std::vector<Snapshot> snapshots(3);
  std::vector<Generation> generations(3, 1);
  const JobOutcome restored = run_job(graph, config, 3, [&](Trainer& trainer, Transport& transport) {
    Snapshot& snapshot = snapshots[transport.get_partition()];
    Generation& generation = generations[transport.get_partition()];
    const Step step = trainer.get_model_state().step();
    if (step == (generation == 1 ? kSnapshotStep : kFailureStep)) {
      EXPECT_EQ(trainer.get_model_state().has_int8_fallback(), step == kFailureStep);
      snapshot = trainer.take_snapshot();
    }
    if (step == kFailureStep) {
      trainer.take_snapshot();  // Receives the frames in flight, because the transport is reused.
      EXPECT_TRUE(
          trainer.start_generation(transport, ++generation, snapshot.model_state, snapshot.cache_state));
    }
  });
  EXPECT_EQ(generations[0], 3);
  EXPECT_TRUE(restored.state.weights() == expected.state.weights());
  EXPECT_EQ(get_fallback_count(restored), 3);
}

}  // namespace
}  // namespace halograph
