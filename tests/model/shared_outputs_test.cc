// The output layer with one round, and evaluations that omit slots, against one partition.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "tests/model/partitioned_model.h"
#include "tests/model/relative_error.h"

namespace halograph {
namespace {

constexpr uint32_t kPartitionCount = 5;
constexpr uint32_t kNodesPerPartition = 400;
constexpr uint32_t kNodeCount = kPartitionCount * kNodesPerPartition;

// Partitions without edges between them.
TestGraph make_uncut_graph(const TestGraphOptions& options) {
  TestGraph graph = make_test_graph(options);
  std::erase_if(graph.edges, [](const TestEdge& edge) {
    return edge.source / kNodesPerPartition != edge.destination / kNodesPerPartition;
  });
  return graph;
}

PartitioningOptions make_partitioning(int thread_count = 1) {
  PartitioningOptions partitioning = {.first_nodes = {}, .thread_count = thread_count, .is_fresh = true};
  for (uint32_t node = 0; node < kNodeCount; node += kNodesPerPartition) {
    partitioning.first_nodes.push_back(node);
  }
  return partitioning;
}

class SharedOutputsTest : public testing::TestWithParam<int> {
 protected:
  SharedOutputsTest() {
    JobConfig config = {.model = draw_element({"sage", "gcn"}),
                        .layers = draw_element({2, 3, 4}),
                        .hidden = 24,
                        .dropout = draw_element({0.0, 0.3})};
    config.precision = "fp32";
    const TestGraphOptions options = {
        .node_count = kNodeCount,
        .class_count = draw_element({3U, 16U, 19U}),
        .has_edge_weights = draw_element({false, true}),
        .task = draw_element({Task::kMulticlass, Task::kMultilabel, Task::kRegression})};
    graph_ = make_uncut_graph(options);
    add_cut_edges(options.has_edge_weights && config.model == "sage" ? -1.0F : 0.5F);
    if (draw_element({false, true})) {
      std::generate_n(std::back_inserter(graph_.targets.sample_weights), kNodeCount,
                      [&] { return draw_element({0.0F, 0.5F, 3.0F}); });
    }
    spec_ = {config, options.feature_count, options.class_count, options.task, options.has_edge_weights};
    spec_.recomputes_activations = draw_element({false, false, true});
    weights_ = make_initial_weights(spec_);
  }

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }

  // Groups of nodes read the same sources in one partition. Some nodes are in several groups.
  void add_cut_edges(float other_weight) {
    for (int group = 0; group < 500; ++group) {
      const uint32_t first_source = random_() % (kNodeCount - 3);
      const uint32_t first_destination = random_() % (kNodeCount - 3);
      const uint32_t source_count = draw_element({1U, 3U});
      for (uint32_t destination = draw_element({1U, 1U, 3U}); destination-- > 0;) {
        for (uint32_t source = first_source; source < first_source + source_count; ++source) {
          if (source != first_destination + destination) {
            graph_.edges.push_back(
                {source, first_destination + destination, draw_element({1.0F, 1.0F, other_weight})});
          }
        }
      }
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  TestGraph graph_;
  ModelSpec spec_;
  std::vector<float> weights_;
};

TEST_P(SharedOutputsTest, OneRoundGivesTheLossAndGradientOfOnePartition) {
  SCOPED_TRACE(format_job_config(spec_.config).dump());
  const GradientResult expected =
      PartitionedModel(spec_, graph_, {.is_fresh = true}).compute_gradient(weights_, 2);
  PartitionedModel model(spec_, graph_, make_partitioning());
  const GradientResult result = model.compute_gradient(weights_, 2);
  EXPECT_EQ(model.count_waits(), 2 * model.count_exchanged_points() - 1);
  EXPECT_NEAR(model.count_round_values(), 1.0 * model.count_sent_values() / model.count_waits(),
              kPartitionCount);
  EXPECT_NEAR(result.loss, expected.loss, 1e-5 * expected.loss);
  EXPECT_LT(compute_relative_error(result.gradient,
                                   std::vector<double>(expected.gradient.begin(), expected.gradient.end())),
            1e-4);
  EXPECT_TRUE(PartitionedModel(spec_, graph_, make_partitioning(/*thread_count=*/3))
                  .compute_gradient(weights_, 2)
                  .gradient == result.gradient);
}

TEST_P(SharedOutputsTest, AnEvaluationWithoutOutputsSendsFewerRowsForTheSameSums) {
  PartitionedModel model(spec_, graph_, make_partitioning());
  const std::vector<double> sums = model.evaluate_nodes(weights_, /*has_outputs=*/false).sums;
  const int64_t value_count = model.count_sent_values();
  EXPECT_TRUE(model.evaluate_nodes(weights_).sums == sums);
  EXPECT_LT(value_count, model.count_sent_values() - value_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedOutputsTest, testing::Range(0, 16));

TEST(OutputRoundsTest, SummedHubsHaveNoRowsBetweenContributorsAndTheGradientOfOnePartition) {
  constexpr uint32_t kManyPartitionCount = 72;
  constexpr uint32_t kSize = 192;
  for (uint64_t seed = 0; seed < 2; ++seed) {
    std::mt19937_64 random(seed);
    TestGraph graph = make_test_graph(
        {.node_count = kManyPartitionCount * kSize, .training_fraction = 0.9F, .has_edge_weights = true});
    graph.targets.sample_weights.assign(graph.node_count, 1);
    std::erase_if(graph.edges,
                  [](const TestEdge& edge) { return edge.source / kSize != edge.destination / kSize; });
    PartitioningOptions partitioning = {.first_nodes = {}, .is_fresh = true};
    for (uint32_t node = 0; node < graph.node_count; ++node) {
      graph.edges.push_back({(node + kSize * (1 + node % 5)) % graph.node_count, node});
      if (node % kSize == 0) {
        partitioning.first_nodes.push_back(node);
      }
    }
    // Two hubs have one owner, and each lacks another partition.
    for (const uint32_t hub : {3U, 40 * kSize + 5, 40 * kSize + 9, graph.node_count - 1}) {
      graph.targets.splits[hub] = Split::kTrain;
      graph.targets.classes[hub] = 1;
      graph.targets.sample_weights[hub] = 1000;
      for (uint32_t partition = 0; partition < kManyPartitionCount; ++partition) {
        for (uint32_t index = 0; index < 2 && partition != (hub + seed) % kManyPartitionCount; ++index) {
          graph.edges.push_back({static_cast<uint32_t>(partition * kSize + 10 + random() % 50), hub,
                                 static_cast<float>(1 + random() % 3)});
        }
      }
    }
    JobConfig config = {.model = seed == 1 ? "gcn" : "sage", .hidden = 24, .dropout = 0.2};
    config.precision = "fp32";
    const ModelSpec spec = {config, graph.feature_count, 5, Task::kMulticlass, /*has_edge_weights=*/true};
    const std::vector<float> weights = make_initial_weights(spec);
    const GradientResult expected =
        PartitionedModel(spec, graph, {.is_fresh = true}).compute_gradient(weights, 2);
    PartitionedModel model(spec, graph, partitioning);
    const GradientResult result = model.compute_gradient(weights, 2);
    EXPECT_EQ(model.count_waits(), 1);
    EXPECT_LT(model.count_sent_values(),
              2 * (graph.node_count + 4 * kManyPartitionCount) * spec.output_count);
    EXPECT_NEAR(result.loss, expected.loss, 1e-5 * expected.loss);
    EXPECT_LT(compute_relative_error(result.gradient,
                                     std::vector<double>(expected.gradient.begin(), expected.gradient.end())),
              1e-4);
  }
}

TEST(OutputRoundsTest, NodesWithManyParticipantsKeepTwoRounds) {
  TestGraph graph = make_uncut_graph({.node_count = kNodeCount});
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    for (uint32_t distance = kNodesPerPartition; distance < kNodeCount; distance += kNodesPerPartition) {
      graph.edges.push_back({(node + distance) % kNodeCount, node});
    }
  }
  const ModelSpec spec = {{.hidden = 24}, graph.feature_count, 5};
  PartitionedModel model(spec, graph, make_partitioning());
  model.compute_gradient(make_initial_weights(spec), 0);
  EXPECT_EQ(model.count_waits(), 2);
}

}  // namespace
}  // namespace halograph
