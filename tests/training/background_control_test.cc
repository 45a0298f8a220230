#include "training/background_control.h"

#include <gmock/gmock.h>

#include <functional>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

using testing::Each;

struct Observation {
  double loss = 1;
  double curvature = 0;
};

// The control is rebuilt from its stored state at every step. The loss scale is at least 1.
std::vector<double> list_gains(Step step_count, const std::function<Observation(Step)>& observe_step,
                               JobConfig config = {}, const OptimizerTraits& traits = {}) {
  config.exchange = "background";
  std::vector<double> gains;
  for (proto::ModelState state; state.step() < step_count; state.set_step(state.step() + 1)) {
    BackgroundControl control({.config = config, .output_count = 16}, traits, /*has_stale_rows=*/true);
    control.restore_state(state);
    const auto [loss, curvature] = observe_step(state.step());
    gains.push_back(control.observe_step(state.step(), loss, std::array{-0.02, curvature}));
    control.store_state(state);
  }
  return gains;
}

Observation observe_brief_curvature(Step step) { return {.curvature = step / 10 == 10 ? 0.03 : -0.001}; }

TEST(BackgroundControlTest, CompensationStartsWithTheCurvatureAndOutlastsIt) {
  const std::vector<double> gains = list_gains(2'000, observe_brief_curvature);
  EXPECT_THAT(std::span(gains).first(100), Each(0));
  EXPECT_THAT(std::span(gains).subspan(105, 300), Each(testing::Gt(0.5)));
  EXPECT_EQ(gains.back(), 0);
}

TEST(BackgroundControlTest, CompensationNeedsCachesDriftCorrectionAndASuitableOptimizer) {
  EXPECT_THAT(list_gains(200, observe_brief_curvature, {.synchronous_steps = 200}), Each(0));
  EXPECT_THAT(list_gains(200, observe_brief_curvature, {.correction = false}), Each(0));
  EXPECT_THAT(list_gains(200, observe_brief_curvature, {}, {.needs_delay_compensation = false}), Each(0));
}

TEST(BackgroundControlTest, CompensationIgnoresTheCurvatureOfAFallingLoss) {
  const auto observe_step = [](Step step) {
    return Observation{5 - 0.02 * static_cast<double>(step), step > 8 ? 0.1 : 0};
  };
  EXPECT_THAT(list_gains(100, observe_step), Each(0));
}

TEST(BackgroundControlTest, CachesStartAtAWindowAfterTheSynchronousStepsAndAnyInitialOvershoot) {
  const auto find_first_cached_step = [](JobConfig config, const OptimizerTraits& traits = {},
                                         bool is_pretrained = false) {
    config.exchange = "background";
    BackgroundControl control({.config = config}, traits, /*has_stale_rows=*/true);
    control.restore_state({}, is_pretrained);
    Step step = 0;
    while (!control.uses_caches(step)) {
      ++step;
    }
    return step;
  };
  EXPECT_EQ(find_first_cached_step({}), 0);
  EXPECT_EQ(find_first_cached_step({.synchronous_steps = 16}), 16);
  EXPECT_EQ(find_first_cached_step({.staleness = 20, .synchronous_steps = 21}), 40);
  EXPECT_EQ(find_first_cached_step({.staleness = 5}, {.overshoots_initially = true}), 10);
  EXPECT_EQ(find_first_cached_step({}, {}, /*is_pretrained=*/true), 8);
}

TEST(BackgroundControlTest, DenoisesOnlyAThreeLayerLinearModelWithMuchDropoutNoise) {
  const auto denoises_rows = [](JobConfig config) {
    config.guard = false;
    return BackgroundControl({.config = config}, {}, /*has_stale_rows=*/true, /*cut_edge_share=*/0.2)
        .should_denoise_rows();
  };
  EXPECT_TRUE(denoises_rows({.dropout = 0.5}));
  EXPECT_FALSE(denoises_rows({.dropout = 0.1}));
  EXPECT_FALSE(denoises_rows({.layers = 4, .dropout = 0.5}));
  EXPECT_FALSE(denoises_rows({.model = "gat", .dropout = 0.5}));
  EXPECT_FALSE(denoises_rows({.dropout = 0.5, .correction = false}));
  EXPECT_FALSE(denoises_rows({.dropout = 0.5, .exchange = "corrected"}));
}

TEST(BackgroundControlTest, RefusesTheStateOfAnotherLayerCount) {
  proto::ModelState state;
  state.mutable_background()->mutable_signals()->add_curvatures(0);
  BackgroundControl control({.config = {.exchange = "background"}}, {}, /*has_stale_rows=*/true);
  EXPECT_THAT([&] { control.restore_state(state); }, throws_error(ErrorCode::kCorruption, "1 curvatures"));
}

// More than 16 partitions have other phases and a tree of reductions.
TEST(BackgroundJobTest, TheSynchronousStartHasTheBitsOfSynchronousTraining) {
  const MemoryGraph graph = make_memory_graph(2'000, /*max_degree=*/3);
  const auto expect_synchronous_weights = [&](JobConfig config, uint32_t partition_count) {
    config.exchange = "background";
    config.steps = config.synchronous_steps = 10;
    const JobOutcome outcome = run_job(graph, config, partition_count);
    config.staleness = 0;
    EXPECT_TRUE(outcome.state.weights() == run_job(graph, config, partition_count).state.weights())
        << config.model << " with " << config.optimizer << " on " << partition_count << " partitions";
  };
  for (const uint32_t partition_count : {3, 20}) {
    for (const char* model : {"sage", "gcn", "gat", "gin"}) {
      for (const int64_t staleness : {5, 8, 20}) {
        expect_synchronous_weights({.model = model, .hidden = 32, .dropout = 0.1, .staleness = staleness},
                                   partition_count);
      }
    }
    expect_synchronous_weights({.hidden = 32, .optimizer = "whitened"}, partition_count);
  }
}

TEST(BackgroundJobTest, EachOptimizerReadsStaleRowsAfterTheSynchronousStart) {
  for (const char* optimizer : {"adam", "whitened"}) {
    const JobOutcome outcome = run_job(make_path_graph(),
                                       {.hidden = 16,
                                        .optimizer = optimizer,
                                        .steps = 28,
                                        .learning_rate = kAutomatic,
                                        .exchange = "background",
                                        .synchronous_steps = 16},
                                       4);
    EXPECT_EQ(std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh), 17) << optimizer;
    EXPECT_EQ(outcome.state.history().rbegin()->max_staleness(), 8) << optimizer;
  }
}

// Only the edges into training nodes are mostly cut.
TEST(BackgroundJobTest, AHighCutAtTheTrainingNodesAloneDenoisesTheRows) {
  MemoryGraph graph = make_path_graph(10'000);
  const auto measure_cache_error = [&] {
    const JobConfig config = {
        .hidden = 16, .dropout = 0.3, .steps = 20, .learning_rate = 1e-6, .exchange = "background"};
    return run_job(graph, config, 3).state.history().rbegin()->cache_error_before_correction();
  };
  const float noisy_error = measure_cache_error();
  for (GlobalNodeId node = 0; node < graph.get_node_count(); ++node) {
    graph.splits[node] = node % MemoryGraph::kShardNodes < 2 ? Split::kTrain : Split::kValidation;
  }
  EXPECT_LT(measure_cache_error(), 0.1 * noisy_error);
}

}  // namespace
}  // namespace halograph
