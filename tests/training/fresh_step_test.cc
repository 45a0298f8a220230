// A fresh step on several partitions differs from that of one only in the order of its sums.
#include <gmock/gmock.h>

#include <cmath>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "dataset/partition/load_model.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::Pair;

struct RandomFreshJob {
  MemoryGraph graph;
  JobConfig config;
  uint32_t partition_count = 0;
};

RandomFreshJob draw_job(uint64_t seed) {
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

// By channel, the rows of one training step's frames.
std::map<std::string, double> count_exchanged_rows(const MemoryGraph& graph, JobConfig config,
                                                   uint32_t partition_count, double width) {
  config.hidden = 32;
  config.steps = 1;
  config.staleness = 0;
  config.trace_rows = true;
  std::map<std::string, double> row_counts;
  for (const std::string& line : run_job(graph, config, partition_count).trace_lines) {
    if (const auto event = nlohmann::json::parse(line); event.at("event") == "send") {
      // The version has one byte.
      row_counts[event.at("channels").at(0)] +=
          (event.at("byte_count").get<double>() - 1) / (width * sizeof(float));
    }
  }
  return row_counts;
}

MemoryGraph make_edgeless_graph(uint32_t node_count) {
  MemoryGraph graph = make_memory_graph(node_count, /*max_degree=*/0);
  std::ranges::fill(graph.splits, Split::kTrain);
  return graph;
}

TEST(FreshTrafficTest, EachDirectionSendsTheSmallerSideOfTheEdgesIntoTrainingNodes) {
  MemoryGraph graph = make_edgeless_graph(20);
  const auto expect_row_count = [&](double row_count) {
    EXPECT_THAT(count_exchanged_rows(graph, {.model = "gin"}, 2, /*width=*/32),
                ElementsAre(Pair("embeddings-1", row_count), Pair("gradients-1", row_count)));
  };
  // Partition 0 has the nodes below 10, and needs two means of six sources.
  graph.sources[0] = {10, 11, 12, 13};
  graph.sources[5] = {15, 16};
  // Partition 1 needs two sources for three means.
  graph.sources[10] = {1};
  graph.sources[11] = {2};
  graph.sources[12] = {1, 2};
  expect_row_count(4);
  graph.splits[5] = Split::kValidation;
  expect_row_count(3);
  // Equal means share a slot.
  graph.sources[1] = graph.sources[0];
  graph.sources[10] = graph.sources[11] = graph.sources[12];
  expect_row_count(2);
}

TEST(FreshTrafficTest, TheOutputLayerHasOneRoundIfAllParticipantsOfEachNodeAreNeighbors) {
  constexpr uint32_t kPartitionCount = 6;
  constexpr uint32_t kShardNodes = MemoryGraph::kShardNodes;
  MemoryGraph graph = make_edgeless_graph(kPartitionCount * kShardNodes);
  const auto count_rows = [&] {
    return count_exchanged_rows(graph, {}, kPartitionCount, MemoryGraph::kClassCount);
  };
  graph.sources[0] = {kShardNodes};
  graph.sources[1] = {2 * kShardNodes};
  EXPECT_THAT(count_rows(), ElementsAre(Pair("embeddings-1", 4)));
  // Partitions 1 and 2 contribute to node 0, but are no neighbors.
  graph.sources[0].push_back(2 * kShardNodes + 1);
  EXPECT_THAT(count_rows(), ElementsAre(Pair("embeddings-1", 3), Pair("gradients-1", 3)));
  // They become neighbors without rows when all other pairs have rows.
  for (uint32_t reader = 0; reader < kPartitionCount; ++reader) {
    for (uint32_t owner = 0; owner < kPartitionCount; ++owner) {
      if (reader != owner && std::minmax(reader, owner) != std::minmax(1U, 2U)) {
        graph.sources[reader * kShardNodes + 2 + owner] = {owner * kShardNodes + 5};
      }
    }
  }
  EXPECT_THAT(count_rows(), ElementsAre(Pair("embeddings-1", 2 * 28 + 2 + 3 * 2)));
}

}  // namespace
}  // namespace halograph
