#include <gmock/gmock.h>

#include "tests/training/training_job.h"

namespace halograph {
namespace {

std::vector<float> get_first_moments(const JobOutcome& outcome) {
  std::vector<float> moments(outcome.state.first_moments().size() / sizeof(float));
  outcome.state.first_moments().copy(reinterpret_cast<char*>(moments.data()), moments.size() * sizeof(float));
  return moments;
}

// A tenth of the gradients of the first two passes.
std::array<std::vector<float>, 2> compute_gradients(const MemoryGraph& graph, JobConfig config,
                                                    uint32_t partition_count) {
  config.learning_rate = 1e-30;
  config.steps = 1;
  const std::vector<float> previous_moments = get_first_moments(run_job(graph, config, partition_count));
  config.steps = 2;
  const JobOutcome outcome = run_job(graph, config, partition_count);
  std::vector<float> moments = get_first_moments(outcome);
  std::ranges::transform(moments, previous_moments, moments.begin(),
                         [](float moment, float previous) { return moment - 0.9F * previous; });
  return {previous_moments, moments};
}

TEST(HaloOutputsTest, JobHasTheWholeGraphsGradientWithoutExchangingPointZero) {
  const MemoryGraph graph = make_memory_graph(20'000);
  const JobConfig config = {.hidden = 32, .dropout = 0.2, .steps = 2, .staleness = 0, .trace_rows = true};
  const JobOutcome outcome = run_job(graph, config, 4);
  EXPECT_THAT(outcome.trace_lines, testing::Contains(testing::HasSubstr("embeddings-1")));
  EXPECT_THAT(outcome.trace_lines, testing::Each(testing::Not(testing::HasSubstr("s-0"))));

  const auto gradients = compute_gradients(graph, config, 4);
  const auto expected = compute_gradients(graph, config, 1);
  size_t checked_tensor_count = 0;
  for (const size_t pass : {0, 1}) {
    for (const TensorLayout& tensor : get_tensor_layouts(make_model_spec(config, graph.get_info()))) {
      double squared_error = 0;
      double squared_norm = 0;
      for (size_t index = tensor.offset; index < tensor.offset + tensor.element_count; ++index) {
        squared_error += std::pow(gradients[pass][index] - expected[pass][index], 2);
        squared_norm += std::pow(expected[pass][index], 2);
      }
      EXPECT_LT(std::sqrt(squared_error / squared_norm), 1e-3) << tensor.key << " in pass " << pass;
      ++checked_tensor_count;
    }
  }
  EXPECT_EQ(checked_tensor_count, 18);
}

TEST(HaloOutputsTest, StaleJobOmitsPointZeroAndIsRestoredWithoutIt) {
  const MemoryGraph graph = make_memory_graph(600);
  const JobConfig config = {
      .hidden = 16, .steps = 30, .guard = false, .precision = "int16", .trace_rows = true};
  const JobOutcome outcome = run_job(graph, config, 3);
  EXPECT_THAT(outcome.trace_lines,
              testing::Contains(testing::HasSubstr(R"("step":20,"channel":"embeddings-1")")));
  EXPECT_THAT(outcome.trace_lines, testing::Each(testing::Not(testing::HasSubstr("s-0"))));
  const JobOutcome restored = run_job(graph, config, 3, [](Trainer& trainer, Transport& transport) {
    if (trainer.get_model_state().step() == 13) {
      const Snapshot snapshot = trainer.take_snapshot();
      EXPECT_TRUE(trainer.start_generation(transport, 2, snapshot.model_state, snapshot.cache_states));
    }
  });
  EXPECT_EQ(restored.state.weights(), outcome.state.weights());
}

}  // namespace
}  // namespace halograph
