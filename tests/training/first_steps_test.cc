// A job with the guard starts as synchronous training.
#include <gmock/gmock.h>

#include "tests/training/training_job.h"
#include "training/accuracy_policy.h"

namespace halograph {
namespace {

// With this many nodes, dropout alone raises no alarm.
constexpr uint32_t kLowNoiseNodeCount = 10'000;

int64_t count_fresh_steps(const JobOutcome& outcome) {
  return std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh);
}

TEST(FirstStepsTest, ADeepModelWithDropoutAndAHighCutFollowsSynchronousTraining) {
  const MemoryGraph graph = make_memory_graph(1'000);
  JobConfig config = {.layers = 5, .hidden = 16, .dropout = 0.3, .steps = 40};
  const std::vector<double> losses = run_job(graph, config, 4).get_losses();
  config.staleness = 0;
  EXPECT_THAT(losses, testing::Pointwise(testing::DoubleNear(0.04), run_job(graph, config, 4).get_losses()));
}

// The higher rate overshoots in the first updates.
TEST(FirstStepsTest, AShortJobWithALowCutHasTheSynchronousModel) {
  for (const double learning_rate : {0.01, 0.1}) {
    JobConfig config = {.hidden = 16,
                        .dropout = 0.1,
                        .steps = 20,
                        .learning_rate = learning_rate,
                        .wire_bits = 32,
                        .precision = "fp32"};
    const JobOutcome outcome = run_job(make_path_graph(), config, 4);
    config.staleness = 0;
    const JobOutcome expected = run_job(make_path_graph(), config, 4);
    EXPECT_THAT(outcome.get_losses(), testing::Pointwise(testing::DoubleNear(1e-4), expected.get_losses()));
    EXPECT_NEAR(outcome.state.final_metrics().at("validation_loss"),
                expected.state.final_metrics().at("validation_loss"), 1e-4);
  }
}

void expect_synchronous_weights(const MemoryGraph& graph, JobConfig config, uint32_t partition_count) {
  const JobOutcome outcome = run_job(graph, config, partition_count);
  config.staleness = 0;
  config.wire_bits = 32;
  config.precision = "fp32";
  EXPECT_TRUE(outcome.state.weights() == run_job(graph, config, partition_count).state.weights())
      << config.model << " with " << config.optimizer << " on " << partition_count << " partitions";
}

// More than 16 partitions have other phases and a tree of reductions.
TEST(FirstStepsTest, TheSynchronousStartHasTheBitsOfSynchronousTraining) {
  const MemoryGraph graph = make_memory_graph(2'000, /*max_degree=*/3);
  for (const uint32_t partition_count : {3, 20}) {
    for (const char* model : {"sage", "gcn", "gat", "gin"}) {
      for (const int64_t staleness : {5, 8, 20}) {
        expect_synchronous_weights(
            graph, {.model = model, .hidden = 32, .dropout = 0.1, .steps = 10, .staleness = staleness},
            partition_count);
      }
    }
    expect_synchronous_weights(graph, {.hidden = 32, .optimizer = "whitened", .steps = 10}, partition_count);
  }
}

TEST(FirstStepsTest, AJobThatStaysFreshHasTheBitsOfSynchronousTraining) {
  const MemoryGraph graph = make_memory_graph(2'000);
  expect_synchronous_weights(graph, {.layers = 4, .hidden = 32, .steps = 200, .learning_rate = 0.2}, 3);
  expect_synchronous_weights(graph, {.hidden = 16, .dropout = 0.1, .steps = 200}, 3);
}

TEST(FirstStepsTest, EachOptimizerReadsStaleRowsAfterTheSynchronousStart) {
  for (const char* optimizer : {"adam", "whitened"}) {
    const JobOutcome outcome = run_job(make_path_graph(),
                                       {.hidden = 16,
                                        .optimizer = optimizer,
                                        .steps = 140,
                                        .learning_rate = kAutomatic,
                                        .synchronous_steps = 128},
                                       4);
    EXPECT_EQ(count_fresh_steps(outcome), 129) << optimizer;
    EXPECT_EQ(outcome.state.history().rbegin()->max_staleness(), 8) << optimizer;
  }
}

TEST(FirstStepsTest, DropoutKeepsAJobFreshOnlyWithAHighCutAndAnAutomaticStart) {
  JobConfig config = {.hidden = 16, .dropout = 0.1, .steps = 132};
  const JobOutcome outcome = run_job(make_memory_graph(kLowNoiseNodeCount), config, 3);
  EXPECT_EQ(count_fresh_steps(outcome), config.steps);
  EXPECT_THAT(outcome.state.history(0).guard_decision(),
              testing::StartsWith("stays fresh: the dropout noise"));
  // With fewer nodes, the masks raise the loss in some step.
  const MemoryGraph path_graph = shrink_features(make_path_graph(160'000), /*scale=*/0.008F);
  EXPECT_EQ(count_fresh_steps(run_job(path_graph, config, 3)), 129);
  config.synchronous_steps = 128;
  EXPECT_EQ(count_fresh_steps(run_job(make_memory_graph(kLowNoiseNodeCount), config, 3)), 129);
}

// The masks of a smaller graph, or those of some seeds, raise the loss during the start.
TEST(FirstStepsTest, ADefaultJobWithDenoisedStaleRowsFollowsSynchronousTraining) {
  const MemoryGraph graph = make_slowly_learned_graph(400'000);
  JobConfig config = {.hidden = 16, .dropout = 0.25, .steps = 160, .evaluation_interval = 8};
  const JobOutcome outcome = run_job(graph, config, 3);
  config.staleness = 0;
  const proto::ModelState expected = run_job(graph, config, 3).state;

  ASSERT_EQ(count_fresh_steps(outcome), 129);
  // With the noise of the masks, the error would exceed 0.5.
  EXPECT_LT(outcome.state.history().rbegin()->cache_error_after_correction(), 0.25);
  for (int index = 135; index < config.steps; index += 8) {
    EXPECT_NEAR(outcome.state.history(index).metrics().at("validation_accuracy"),
                expected.history(index).metrics().at("validation_accuracy"), 0.01);
  }
}

TEST(FirstStepsTest, StaleRowsWithMuchDropoutNeedDenoisingALowCutAndAFallingLoss) {
  const auto get_last_decision = [](const JobConfig& config, double cut_edge_share, double loss_rise = 0) {
    AccuracyPolicy policy({.config = config}, {}, /*has_stale_rows=*/true, cut_edge_share);
    policy.restore_state({});
    std::string description;
    for (Step step = 0; step < 128; ++step) {
      const double loss = std::pow(0.99, step) + (step == 20 ? loss_rise : 0);
      const std::optional<EvaluatedLosses> losses =
          step == 127 ? std::optional(EvaluatedLosses{loss, loss}) : std::nullopt;
      description +=
          policy.observe_step({loss, std::vector<double>(config.layers - 1), false, losses}).description;
    }
    return std::pair(description.substr(0, description.find(':')), policy.should_denoise_rows());
  };
  using testing::Pair;
  EXPECT_THAT(get_last_decision({.dropout = 0.1}, 0.2), Pair("returns to stale", false));
  EXPECT_THAT(get_last_decision({.dropout = 0.5}, 0.2), Pair("returns to stale", true));
  EXPECT_THAT(get_last_decision({.dropout = 0.5}, 0.2, /*loss_rise=*/0.01), Pair("stays fresh", testing::_));
  EXPECT_THAT(get_last_decision({.dropout = 0.5}, 0.3), Pair("stays fresh", testing::_));
  for (const JobConfig& config :
       {JobConfig{.layers = 4, .dropout = 0.5}, JobConfig{.model = "gat", .dropout = 0.5},
        JobConfig{.dropout = 0.5, .correction = false}}) {
    EXPECT_THAT(get_last_decision(config, 0.2), Pair("stays fresh", false));
  }
}

TEST(FirstStepsTest, AHighCutAtTheTrainingNodesAloneKeepsAJobWithDropoutFresh) {
  MemoryGraph graph = make_path_graph(kLowNoiseNodeCount);
  for (GlobalNodeId node = 0; node < graph.get_node_count(); ++node) {
    graph.splits[node] = node % MemoryGraph::kShardNodes < 2 ? Split::kTrain : Split::kValidation;
  }
  const JobOutcome outcome = run_job(graph, {.hidden = 16, .dropout = 0.1, .steps = 128}, 3);
  EXPECT_THAT(outcome.state.history(0).guard_decision(),
              testing::StartsWith("stays fresh: the dropout noise"));
}

}  // namespace
}  // namespace halograph
