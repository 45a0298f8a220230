// A fresh step on several partitions differs from that of one only in the order of its sums.
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <random>

#include "dataset/partition/load_model.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

struct RandomJob {
  MemoryGraph graph;
  JobConfig config;
  uint32_t partition_count = 0;
};

RandomJob draw_job(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_element = [&]<typename Value>(std::initializer_list<Value> values) {
    return values.begin()[random() % values.size()];
  };
  const auto draw_chance = [&](uint64_t denominator) { return random() % denominator == 0; };
  JobConfig config = {.model = draw_element({"sage", "sage", "gcn", "gin", "gat", "gine"}),
                      .layers = draw_element({1, 2, 3, 3, 4}),
                      .hidden = draw_element({4, 16, 40}),
                      .dropout = draw_element({0.0, 0.3}),
                      .layer_norm = draw_chance(2),
                      .residual = draw_chance(3),
                      .linear_residual = draw_chance(5),
                      .input_projection = draw_chance(6),
                      .linear_head = draw_element({"auto", "auto", "on"}),
                      .steps = 1,
                      .learning_rate = 1e-30,
                      .staleness = 0,
                      .threads = draw_element({1, 3})};
  const uint32_t node_count = draw_element({40U, 700U, 1500U});
  const uint32_t partition_count = draw_element({2U, 3U, 7U});
  MemoryGraph graph = make_memory_graph(node_count, draw_element({1U, 8U}));
  graph.edge_feature_count = config.model == "gine" || draw_chance(2) ? 2 : 0;
  graph.has_edge_weights = config.model != "gat" && config.model != "gine" && draw_chance(2);
  graph.min_edge_weight = config.model != "gcn" && draw_chance(2) ? -0.5F : 0;
  const uint32_t training_period = draw_element({1U, 5U, 37U});
  for (GlobalNodeId node = 0; node < node_count; ++node) {
    graph.splits[node] =
        node == 0 || hash_keys(seed, node) % training_period == 0 ? Split::kTrain : Split::kValidation;
  }
  for (int hub_count = draw_element({0, 0, 3}); hub_count > 0; --hub_count) {
    const GlobalNodeId hub = (hub_count - 1) * 11;
    for (uint64_t edge = 0; edge < 2 * get_min_hub_degree(node_count, partition_count); ++edge) {
      graph.sources[hub].push_back(random() % node_count);
    }
    for (GlobalNodeId node = hub_count; node < node_count; node += 3) {
      graph.sources[node].push_back(hub);
    }
    config.layer_norm |= config.model.starts_with("gin");
  }
  return {std::move(graph), config, partition_count};
}

// After one update, Adam's first moments are a tenth of the gradient.
double compute_gradient_difference(const JobOutcome& outcome, const JobOutcome& expected) {
  const auto get_moments = [](const JobOutcome& job) {
    std::vector<float> moments(job.state.first_moments().size() / sizeof(float));
    std::memcpy(moments.data(), job.state.first_moments().data(), moments.size() * sizeof(float));
    return moments;
  };
  const std::vector<float> moments = get_moments(outcome);
  const std::vector<float> expected_moments = get_moments(expected);
  double squared_error = 0;
  double squared_norm = 0;
  for (size_t index = 0; index < moments.size(); ++index) {
    squared_error += std::pow(moments[index] - expected_moments[index], 2);
    squared_norm += std::pow(expected_moments[index], 2);
  }
  return std::sqrt(squared_error / squared_norm);
}

class FreshStepTest : public testing::TestWithParam<int> {};

TEST_P(FreshStepTest, HasTheLossGradientAndMetricsOfOnePartition) {
  constexpr int kSeedsPerTest = 40;
  for (int seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed) {
    const auto [graph, config, partition_count] = draw_job(seed);
    SCOPED_TRACE(fmt::format("seed={} model={} layers={}", seed, config.model, config.layers));
    const JobOutcome outcome = run_job(graph, config, partition_count);
    const JobOutcome expected = run_job(graph, config, 1);
    EXPECT_NEAR(outcome.get_losses()[0] / expected.get_losses()[0], 1, 1e-4);
    EXPECT_NEAR(
        outcome.state.final_metrics().at("train_loss") / expected.state.final_metrics().at("train_loss"), 1,
        1e-4);
    EXPECT_LT(compute_gradient_difference(outcome, expected), 1e-3);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FreshStepTest, testing::Range(0, 8));

// The bytes of one training step's frames, divided by those of one row of scores in both directions.
double count_exchanged_rows(const MemoryGraph& graph) {
  const JobOutcome outcome =
      run_job(graph, {.hidden = 32, .steps = 1, .staleness = 0, .trace_rows = true}, 2);
  double byte_count = 0;
  for (const std::string& line : outcome.trace_lines) {
    if (const auto event = nlohmann::json::parse(line); event.at("event") == "send") {
      byte_count += event.at("byte_count").get<double>() - 1;  // without the version
    }
  }
  return byte_count / (2 * MemoryGraph::kClassCount * sizeof(float));
}

TEST(FreshTrafficTest, EachDirectionSendsTheSmallerSideOfTheEdgesIntoTrainingNodes) {
  MemoryGraph graph = make_memory_graph(20, /*max_degree=*/0);
  std::ranges::fill(graph.splits, Split::kTrain);
  // Partition 0 has the nodes below 10, and needs one mean of four sources.
  graph.sources[0] = {10, 11, 12, 13};
  // Partition 1 needs two sources for three destinations.
  graph.sources[10] = graph.sources[11] = graph.sources[12] = {1, 2};
  graph.sources[5] = {15, 16};
  EXPECT_EQ(count_exchanged_rows(graph), 4);
  graph.splits[5] = Split::kValidation;
  EXPECT_EQ(count_exchanged_rows(graph), 3);
}

}  // namespace
}  // namespace halograph
