// Whole jobs with the corrected exchange. program_test.cc has those of random programs.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "common/random.h"
#include "tests/training/hub_graph.h"
#include "tests/training/training_job.h"

namespace halograph {
namespace {

constexpr uint32_t kPartitionCount = 3;

enum class GraphKind : uint8_t { kNodes, kHubs, kPairs };

struct JobKind {
  std::string name;
  JobConfig config;
  GraphKind graph_kind = GraphKind::kNodes;
  bool sends_gradients = true;
};

MemoryGraph make_graph_of_kind(GraphKind kind) {
  if (kind == GraphKind::kHubs) {
    return make_hub_graph(/*max_degree=*/4);
  }
  MemoryGraph graph = make_memory_graph(600);
  if (kind == GraphKind::kPairs) {
    graph.pair_sources.resize(graph.get_node_count());
    for (GlobalNodeId node = 0; node < graph.get_node_count(); ++node) {
      graph.pair_sources[node] = {convert_to_index(hash_keys(8, node), graph.get_node_count())};
    }
  }
  return graph;
}

JobConfig make_corrected(JobConfig config, int64_t step_count = 11) {
  config.exchange = "corrected";
  config.precision = "fp32";
  config.steps = step_count;
  config.staleness = 4;
  config.evaluation_interval = 3;
  return config;
}

JobConfig make_reference(JobConfig config) {
  config.staleness = 0;
  return config;
}

class CorrectedJobTest : public testing::TestWithParam<JobKind> {
 protected:
  JobOutcome run_variant(const JobConfig& config, const StepHook& before_step = nullptr) const {
    return run_job(graph_, config, kPartitionCount, before_step);
  }

  const MemoryGraph graph_ = make_graph_of_kind(GetParam().graph_kind);
  const JobConfig config_ = make_corrected(GetParam().config);
};

TEST_P(CorrectedJobTest, EveryChannelIsCorrectedWithinItsBounds) {
  JobConfig config = config_;
  config.trace_rows = true;
  const JobOutcome outcome = run_variant(config);
  const std::vector<double> expected_losses = run_variant(make_reference(config_)).get_losses();
  for (const proto::StepRecord& record : outcome.state.history()) {
    const proto::CorrectionStatistics& statistics = record.correction();
    EXPECT_FALSE(record.is_fresh());
    EXPECT_LE(record.max_staleness(), (record.step() - 1) % config.staleness);
    EXPECT_THAT(statistics.embedding_error(), testing::AllOf(testing::Gt(0.005), testing::Lt(0.03)));
    if (GetParam().sends_gradients) {
      EXPECT_THAT(statistics.gradient_error(), testing::AllOf(testing::Gt(0.02), testing::Lt(0.3)));
    } else {
      EXPECT_EQ(statistics.gradient_bits_per_value(), 0);
    }
    EXPECT_THAT(statistics.embedding_bits_per_value(), testing::AllOf(testing::Gt(1), testing::Lt(13)));
    EXPECT_NEAR(record.loss() / expected_losses[record.step() - 1], 1, 0.03);
  }
  EXPECT_THAT(outcome.trace_lines,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::HasSubstr("correct"))));
}

TEST_P(CorrectedJobTest, RestoringAtEveryStepChangesNothing) {
  EXPECT_TRUE(serialize_message(run_variant(config_, roll_back_one_step).state) ==
              serialize_message(run_variant(config_).state));
}

TEST_P(CorrectedJobTest, EvaluationsAndRecomputationChangeNoWeight) {
  JobConfig config = config_;
  config.evaluation_interval = 1;
  config.recompute_activations = "on";
  EXPECT_TRUE(run_variant(config).state.weights() == run_variant(config_).state.weights());
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, CorrectedJobTest,
    testing::Values(
        JobKind{"Sage", {.layers = 4, .hidden = 32, .dropout = 0.1}},
        JobKind{"OneRound", {.hidden = 32, .dropout = 0.1}, GraphKind::kNodes, /*sends_gradients=*/false},
        JobKind{"DeepResidual", {.layers = 6, .hidden = 20, .layer_norm = true, .residual = true}},
        JobKind{"Gat", {.model = "gat", .hidden = 16, .heads = 2}},
        JobKind{"Program", {.model = "gatv2", .layers = 10, .hidden = 8}},
        JobKind{"Whitened", {.hidden = 16, .optimizer = "whitened"}},
        JobKind{"Hubs", {.model = "gcn", .hidden = 16}, GraphKind::kHubs},
        JobKind{"Pairs", {.layers = 2, .hidden = 16}, GraphKind::kPairs}),
    [](const auto& parameter) { return parameter.param.name; });

// The fourth layer gives it a channel of gradients, many of whose rows stay cached.
const JobConfig kSage = make_corrected({.layers = 4, .hidden = 16});

TEST(CorrectedExchangeTest, OnlyAStepBetweenKeyframesNeedsCaches) {
  const MemoryGraph graph = make_memory_graph(300);
  const auto discard_keyframe_caches = [](Trainer& trainer, Transport& transport) {
    const Snapshot snapshot = trainer.take_snapshot();
    const bool is_keyframe = snapshot.step % kSage.staleness == 0;
    EXPECT_EQ(snapshot.cache_states[0].size() < 100, is_keyframe);
    if (snapshot.step > 0) {
      EXPECT_EQ(trainer.get_survivor_state().value().has_caches, !is_keyframe);
    }
    EXPECT_EQ(trainer.start_generation(transport, 1, snapshot.model_state, {}), is_keyframe);
    trainer.start_generation(transport, 1, snapshot.model_state,
                             is_keyframe ? std::vector<Bytes>() : snapshot.cache_states);
  };
  EXPECT_TRUE(run_job(graph, kSage, kPartitionCount, discard_keyframe_caches).state.weights() ==
              run_job(graph, kSage, kPartitionCount).state.weights());
}

TEST(CorrectedExchangeTest, OneLostCacheMakesTheNextPassAKeyframe) {
  const auto lose_cache = [](Trainer& trainer, Transport& transport) {
    if (Snapshot snapshot = trainer.take_snapshot(); snapshot.step == 6) {
      snapshot.cache_states.resize(transport.get_partition() == 1 ? 0 : 1);
      EXPECT_FALSE(trainer.start_generation(transport, 2, snapshot.model_state, snapshot.cache_states));
    }
  };
  const proto::ModelState state = run_job(make_memory_graph(300), kSage, kPartitionCount, lose_cache).state;
  EXPECT_EQ(state.history(5).max_staleness(), 1);
  EXPECT_EQ(state.history(6).max_staleness(), 0);
  EXPECT_TRUE(state.history(6).has_correction() && state.has_numerical_change());
}

TEST(CorrectedExchangeTest, ExactStepsHaveTheBitsOfTheReference) {
  const MemoryGraph graph = make_memory_graph(300);
  const proto::ModelState expected = run_job(graph, make_reference(kSage), kPartitionCount).state;
  JobConfig config = kSage;
  config.synchronous_steps = 5;
  const proto::ModelState state = run_job(graph, config, kPartitionCount, roll_back_one_step).state;
  for (int index = 0; index < config.steps; ++index) {
    EXPECT_EQ(state.history(index).is_fresh(), index < 5);
    EXPECT_EQ(state.history(index).weights_digest() == expected.history(index).weights_digest(), index < 5);
  }
  config = kSage;
  config.exchange = "exact";
  EXPECT_TRUE(run_job(graph, config, kPartitionCount).state.weights() == expected.weights());
}

TEST(CorrectedExchangeTest, AJobWithoutHiddenHaloRowsIsFresh) {
  JobConfig one_layer = kSage;
  one_layer.layers = 1;
  for (const auto& [config, partition_count] : {std::pair(kSage, 1U), {one_layer, kPartitionCount}}) {
    EXPECT_THAT(run_job(make_memory_graph(300), config, partition_count).state.history(),
                testing::Each(testing::Property(&proto::StepRecord::is_fresh, true)));
  }
}

TEST(CorrectedExchangeTest, TheModelIsTheAverageOfTheOptimizersWeights) {
  const MemoryGraph graph = make_memory_graph(300);
  std::vector<double> expected;
  const auto check_average = [&](Trainer& trainer, Transport& transport) {
    const proto::ModelState& state = trainer.get_model_state();
    if (transport.get_partition() > 0 || state.step() == 0) {
      return;
    }
    const std::vector<float> model =
        load_parameters(make_model_spec({.hidden = 8}, graph.get_info()), state).weights;
    // The average begins with the first corrected step.
    ASSERT_EQ(state.training_weights().empty(), state.step() <= 4);
    if (state.step() <= 4) {
      expected.assign(model.begin(), model.end());
      return;
    }
    const auto span = static_cast<double>(std::min<Step>(state.step() - 3, 4));
    for (int index = 0; index < std::ssize(expected); ++index) {
      expected[index] += (state.training_weights(index) - expected[index]) / span;
    }
    EXPECT_THAT(model, testing::Pointwise(testing::DoubleNear(1e-6), expected)) << state.step();
  };
  run_job(graph, {.hidden = 8, .steps = 20, .synchronous_steps = 3}, kPartitionCount, check_average);
}

TEST(CorrectedExchangeTest, TheResultIsTheAverageUnlessTheLastWeightsValidateBetter) {
  const MemoryGraph graph = make_memory_graph(600);
  std::set<proto::ResultModel> models;
  for (Step step_count = 6; step_count < 100; step_count += 8) {
    const JobConfig config = {
        .hidden = 8, .steps = step_count, .learning_rate = 0.03, .exchange = "corrected"};
    const ModelSpec spec = make_model_spec(config, graph.get_info());
    const proto::ModelState state = run_job(graph, config, kPartitionCount).state;
    const auto measure_accuracy = [&](std::span<const float> weights) {
      return finish_job(graph, {.hidden = 8, .steps = 0}, kPartitionCount,
                        parse_model_state(spec, make_initial_model_state(spec, weights)))
          .final_metrics()
          .at("validation_accuracy");
    };
    const double average = measure_accuracy(load_parameters(spec, state).weights);
    const double last = measure_accuracy(std::span(state.training_weights().data(), get_weight_count(spec)));

    EXPECT_EQ(state.result_model(), last > average ? proto::UNAVERAGED_MODEL : proto::LAST_MODEL);
    EXPECT_EQ(state.final_metrics().at("validation_accuracy"), std::max(last, average));
    EXPECT_EQ(measure_accuracy(load_result_weights(spec, state)), std::max(last, average));
    models.insert(state.result_model());
  }
  EXPECT_EQ(models.size(), 2);
}

// The model takes the logarithm of its neighbors' rows, many of which are tiny, and negative once corrected.
TEST(CorrectedExchangeTest, ANonFinitePassIsRepeatedExactly) {
  using nlohmann::json;
  constexpr uint32_t kWidth = MemoryGraph::kClassCount;
  const json none = json::array();
  const json values = {{"features", "node", MemoryGraph::kFeatureCount, none, none},
                       {"tensor", "global", kWidth * MemoryGraph::kFeatureCount, none, {0}},
                       {"linear", "node", kWidth, {0, 1}, none},
                       {"multiply", "node", kWidth, {2, 2}, none},
                       {"gather", "edge", kWidth, {3}, {0}},
                       {"sum_edges", "node", kWidth, {4}, {1}},
                       {"constant", "global", kWidth, none, {1e-6}},
                       {"add", "node", kWidth, {5, 6}, none},
                       {"gather", "edge", kWidth, {7}, {0}},
                       {"log", "edge", kWidth, {8}, none},
                       {"sum_edges", "node", kWidth, {9}, {1}}};
  const json tensor = {
      {"key", "weight"}, {"shape", {kWidth, MemoryGraph::kFeatureCount}}, {"trainable", true}};
  const json program = {{"version", 1},     {"class", "Logarithm"},         {"tensors", {tensor}},
                        {"values", values}, {"training", {{"scores", 10}}}, {"evaluation", {{"scores", 10}}}};
  const JobConfig config = make_corrected({.model = kProgramModel, .program = program.dump()}, 6);
  const MemoryGraph graph = make_memory_graph(300, /*max_degree=*/2);
  const proto::ModelState state = run_job(graph, config, kPartitionCount, roll_back_one_step).state;
  EXPECT_THAT(state.history(), testing::Each(testing::Property(&proto::StepRecord::is_fresh, true)));
  EXPECT_TRUE(view_bytes(std::span(state.training_weights().data(), state.training_weights().size())) ==
              run_job(graph, make_reference(config), kPartitionCount).state.weights());
  JobConfig traced_config = config;
  traced_config.trace_rows = true;
  EXPECT_THAT(run_job(graph, traced_config, kPartitionCount).trace_lines,
              testing::Contains(testing::HasSubstr("use_corrected")));
}

}  // namespace
}  // namespace halograph
