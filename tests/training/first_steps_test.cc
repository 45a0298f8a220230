// The guard's choice of a job's first steps from its graph.
#include <gmock/gmock.h>

#include "tests/training/training_job.h"

namespace halograph {
namespace {

int64_t count_fresh_steps(const JobOutcome& outcome) {
  return std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh);
}

// Each node reads its predecessor, so one edge per shard is cut.
MemoryGraph make_path_graph() {
  MemoryGraph graph = make_memory_graph(1'000, /*max_degree=*/0);
  for (GlobalNodeId node = 1; node < graph.get_node_count(); ++node) {
    graph.sources[node] = {node - 1};
  }
  return graph;
}

TEST(FirstStepsTest, ADeepModelWithDropoutAndAHighCutFollowsSynchronousTraining) {
  const MemoryGraph graph = make_memory_graph(1'000);
  JobConfig config = {.layers = 5, .hidden = 16, .dropout = 0.3, .steps = 40};
  const std::vector<double> losses = run_job(graph, config, 4).get_losses();
  config.staleness = 0;
  EXPECT_THAT(losses, testing::Pointwise(testing::DoubleNear(0.04), run_job(graph, config, 4).get_losses()));
}

TEST(FirstStepsTest, WithFewCutEdgesOnlyTheWhitenedOptimizerStartsFresh) {
  JobConfig config = {.hidden = 16, .steps = 6};
  EXPECT_EQ(count_fresh_steps(run_job(make_path_graph(), config, 4)), 1);
  config.optimizer = "whitened";
  config.learning_rate = kAutomatic;
  EXPECT_EQ(count_fresh_steps(run_job(make_path_graph(), config, 4)), config.steps);
}

TEST(FirstStepsTest, AHighCutAtTheTrainingNodesAloneStartsFresh) {
  MemoryGraph graph = make_path_graph();
  for (GlobalNodeId node = 0; node < graph.get_node_count(); ++node) {
    graph.splits[node] = node % MemoryGraph::kShardNodes < 2 ? Split::kTrain : Split::kValidation;
  }
  const JobConfig config = {.hidden = 16, .steps = 6, .learning_rate = 0.001};
  EXPECT_EQ(count_fresh_steps(run_job(graph, config, 4)), config.steps);
}

TEST(FirstStepsTest, OnlyFeaturesWithALargeNormRampTheLearningRate) {
  MemoryGraph graph = make_path_graph();
  const JobConfig config = {.hidden = 4, .steps = 1, .learning_rate = 0.2};
  EXPECT_EQ(run_job(graph, config, 2).state.history(0).rate_reduction(), 0.75);
  for (size_t index = 0; index < graph.features.size(); ++index) {
    graph.features[index] = index % 7 == 0 ? 1 : 0;
  }
  EXPECT_EQ(run_job(graph, config, 2).state.history(0).rate_reduction(), 0);
}

TEST(WireBitsTest, StrongDropoutGetsEightBitsByDefault) {
  EXPECT_EQ(resolve_job_config({.dropout = 0.3}, true, 1).wire_bits, 4);
  EXPECT_EQ(resolve_job_config({.dropout = 0.5}, true, 1).wire_bits, 8);
}

}  // namespace
}  // namespace halograph
