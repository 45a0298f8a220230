// Jobs whose targets are node pairs. tests/e2e/training/test_pair_training.py compares their gradients with
// PyTorch's.
#include <gtest/gtest.h>

#include "model/link_ranks.h"
#include "model/negative_pairs.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// The last nodes are in no pair, so some rows are not needed for the loss.
MemoryGraph make_pair_graph(uint32_t max_degree = 8) {
  constexpr uint32_t kEndpointCount = 500;
  MemoryGraph graph = make_memory_graph(600, max_degree);
  graph.pair_sources.resize(graph.get_node_count());
  for (GlobalNodeId node = 0; node < kEndpointCount; ++node) {
    for (uint32_t index = 0; index < hash_keys(7, node) % 20; ++index) {
      graph.pair_sources[node].push_back(convert_to_index(hash_keys(8, node, index), kEndpointCount));
    }
    std::ranges::sort(graph.pair_sources[node]);
  }
  return graph;
}

void expect_equal_losses(const JobOutcome& actual, const JobOutcome& expected) {
  ASSERT_EQ(actual.get_losses().size(), expected.get_losses().size());
  for (size_t step = 0; const double loss : expected.get_losses()) {
    EXPECT_NEAR(actual.get_losses()[step++], loss, 1e-4 * loss);
  }
}

class PairTest : public testing::TestWithParam<JobConfig> {
 protected:
  static JobConfig get_stale_config() {
    JobConfig config = GetParam();
    config.steps = 12;
    config.guard = false;
    config.evaluation_interval = 5;
    return config;
  }

  const MemoryGraph graph_ = make_pair_graph();
};

TEST_P(PairTest, FreshStepsDoNotDependOnThePartitionMap) {
  JobConfig config = GetParam();
  config.steps = 3;
  config.staleness = 0;
  PartitionMap map = graph_.make_partition_map(4);
  ++map.partition_count;  // That partition is empty.
  expect_equal_losses(run_job(graph_, config, map), run_job(graph_, config, 1));
}

TEST_P(PairTest, RestoringAtEveryStaleStepChangesNothing) {
  const proto::ModelState expected = run_job(graph_, get_stale_config(), 3).state;
  EXPECT_EQ(expected.history().rbegin()->max_staleness(), GetParam().staleness);
  EXPECT_TRUE(serialize_message(run_job(graph_, get_stale_config(), 3, roll_back_one_step).state) ==
              serialize_message(expected));
}

TEST_P(PairTest, RecomputationChangesNoWeight) {
  JobConfig config = get_stale_config();
  config.layers = 5;
  const Bytes expected = run_job(graph_, config, 2).state.weights();
  config.recompute_activations = "on";
  EXPECT_TRUE(run_job(graph_, config, 2).state.weights() == expected);
}

INSTANTIATE_TEST_SUITE_P(
    Jobs, PairTest,
    testing::Values(
        JobConfig{.hidden = 20, .dropout = 0.1, .wire_bits = 8, .precision = "int16"},
        JobConfig{
            .model = "gat", .layers = 2, .hidden = 8, .decoder = "dot", .negative_edges = 20, .threads = 2},
        JobConfig{.hidden = 16, .dropout = 0.1, .pre_norm = true, .negative_edges = 1}));

TEST(PairDecoderTest, ProgramHasTheSameWeightsWithEveryThreadCount) {
  const MemoryGraph graph = make_pair_graph();
  JobConfig config = {
      .hidden = 16, .pre_norm = true, .steps = 3, .negative_edges = 5, .staleness = 0, .threads = 1};
  const JobOutcome expected = run_job(graph, config, 2);
  for (const int thread_count : {2, 5}) {
    config.threads = thread_count;
    const JobOutcome actual = run_job(graph, config, 2);
    EXPECT_TRUE(actual.state.weights() == expected.state.weights()) << "thread_count=" << thread_count;
    EXPECT_EQ(actual.get_losses(), expected.get_losses());
  }
}

TEST(PairExchangeTest, EndpointsTravelBetweenPartitionsThatShareNoEdge) {
  const MemoryGraph graph = make_pair_graph(/*max_degree=*/0);
  const JobConfig config = {.hidden = 8, .steps = 10, .guard = false, .precision = "fp32"};
  expect_equal_losses(run_job(graph, config, 3), run_job(graph, config, 1));
}

// The candidates make every partition a neighbor of every other, so all rounds are relayed.
TEST(PairExchangeTest, RelayedRoundsCarryEndpointsWithinStaleSteps) {
  MemoryGraph graph = make_memory_graph(1100);
  graph.pair_sources = graph.sources;
  const JobConfig config = {.layers = 2,
                            .hidden = 4,
                            .steps = 4,
                            .learning_rate = 1e-6,
                            .negative_edges = 1,
                            .guard = false,
                            .precision = "fp32"};
  const JobOutcome outcome = run_job(graph, config, 110);
  EXPECT_EQ(outcome.state.history().rbegin()->max_staleness(), 3);
  expect_equal_losses(outcome, run_job(graph, config, 1));
}

TEST(NegativePairsTest, CandidatesAreDistinctNodesThatTheSeedSelects) {
  ModelSpec spec = {.config = {.negative_edges = 1},
                    .output_count = 2,
                    .node_count = INT32_MAX,
                    .train_count = 1,
                    .pairs = PairSpec{}};
  const std::vector<GlobalNodeId> nodes = sample_negative_candidates(spec);
  ASSERT_EQ(nodes.size(), kMaxNegativeCandidateCount);
  EXPECT_EQ(std::ranges::adjacent_find(nodes, std::greater_equal()), nodes.end());
  EXPECT_LT(nodes.back(), spec.node_count);
  spec.config.seed = 1;
  EXPECT_NE(sample_negative_candidates(spec), nodes);
}

TEST(LinkRanksTest, TiedNegativeAddsHalfARankAndPreventsAHit) {
  std::vector<uint32_t> negatives = {5, 9, 1};
  std::vector<uint32_t> links = {9, 10, 5, 0};
  Metrics metrics;
  add_link_metrics(std::array{std::span(negatives), std::span(links)}, [](std::span<double>) {}, metrics);
  EXPECT_DOUBLE_EQ(metrics.at("train_mrr"), (1 / 1.5 + 1 + 1 / 2.5 + 1 / 4.0) / 4);
  EXPECT_EQ(metrics.at("train_hits_at_1"), 0.25);
  EXPECT_EQ(metrics.at("train_hits_at_10"), 1);
}

}  // namespace
}  // namespace halograph
