#include "training/trainer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "kernels/strips.h"
#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

const JobConfig kSynchronous = {.hidden = 24, .dropout = 0.2, .steps = 12, .staleness = 0};
const JobConfig kStale = {.hidden = 24, .dropout = 0.2, .steps = 30, .guard = false};

template <typename Value>
std::vector<Value> read_array(const Bytes& bytes) {
  std::vector<Value> values(bytes.size() / sizeof(Value));
  bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
  return values;
}

TEST(TrainerTest, SynchronousLossesDoNotDependOnThePartitionCount) {
  const MemoryGraph graph = make_memory_graph(500);
  for (const int64_t layers : {1, 2, 3, 4}) {
    JobConfig config = kSynchronous;
    config.layers = layers;
    config.dropout = layers > 1 ? config.dropout : 0;
    const std::vector<double> expected = run_job(graph, config, 1).get_losses();
    EXPECT_LT(expected.back(), expected.front());
    for (const uint32_t partition_count : {4, 16}) {
      EXPECT_THAT(run_job(graph, config, partition_count).get_losses(),
                  Pointwise(DoubleNear(2e-5), expected));
    }
  }
}

// Partition 1 has no training nodes, 2 no cut edges, 3 no edges at all and 4 no nodes.
TEST(TrainerTest, DegeneratePartitionsTrainLikeOnePartition) {
  MemoryGraph graph = make_memory_graph(400);
  PartitionMap map = graph.make_partition_map(4);
  map.partition_count = 5;
  const auto get_owner = [&](GlobalNodeId node) {
    return map.shard_partitions[node / MemoryGraph::kShardNodes];
  };
  for (GlobalNodeId node = 0; node < graph.get_node_count(); ++node) {
    graph.splits[node] = get_owner(node) == 1 ? Split::kValidation : graph.splits[node];
    std::erase_if(graph.sources[node], [&](GlobalNodeId source) {
      return get_owner(node) == 3 || get_owner(source) == 3 ||
             (get_owner(node) == 2) != (get_owner(source) == 2);
    });
  }
  const std::vector<double> expected = run_job(graph, kSynchronous, 1).get_losses();
  EXPECT_THAT(run_job(graph, kSynchronous, map).get_losses(), Pointwise(DoubleNear(2e-5), expected));
  JobConfig stale = kSynchronous;
  stale.staleness = 8;
  for (const char* exchange : {"corrected", "background"}) {
    stale.exchange = exchange;
    EXPECT_THAT(run_job(graph, stale, map).get_losses(), Pointwise(DoubleNear(0.03), expected)) << exchange;
  }
}

// Without updates or dropout, stale rows equal fresh ones.
TEST(TrainerTest, StaleGradientOfConstantWeightsIsTheSynchronousOne) {
  const MemoryGraph graph = make_memory_graph(500);
  JobConfig config = {.hidden = 24, .steps = 12, .learning_rate = 0, .staleness = 0, .precision = "fp32"};
  const auto expected = read_array<float>(run_job(graph, config, 1).state.first_moments());
  config.staleness = 4;
  config.exchange = "background";
  config.wire_bits = 32;
  EXPECT_THAT(read_array<float>(run_job(graph, config, 4).state.first_moments()),
              Pointwise(testing::FloatNear(1e-6), expected));
}

TEST(TrainerTest, HistoryRecordsEveryStepWithItsStalenessAndErrors) {
  const JobOutcome outcome = run_job(make_memory_graph(1000), kStale, 4);
  ASSERT_EQ(outcome.state.history_size(), kStale.steps);
  for (Step step = 1; step <= kStale.steps; ++step) {
    const proto::StepRecord& record = outcome.state.history(static_cast<int>(step - 1));
    EXPECT_EQ(record.step(), step);
    EXPECT_EQ(record.max_staleness(), std::min(step - 1, kStale.staleness));
    EXPECT_EQ(record.is_fresh(), step == 1);
    EXPECT_EQ(record.metrics().contains("validation_accuracy"), step == 25 || step == kStale.steps);
    if (step > 5) {
      EXPECT_LT(record.cache_error_after_correction(), record.cache_error_before_correction());
    }
  }
  EXPECT_EQ(outcome.state.history().rbegin()->weights_digest(),
            compute_weights_digest(read_array<float>(outcome.state.weights())));
}

TEST(TrainerTest, AWideModelStartsWithTheSynchronousSteps) {
  const MemoryGraph graph = make_memory_graph(300);
  JobConfig config = {.hidden = 128, .steps = 18, .wire_bits = 32, .guard = false, .precision = "fp32"};
  const JobOutcome outcome = run_job(graph, config, 3);
  config.staleness = 0;
  const std::vector<double> expected_losses = run_job(graph, config, 3).get_losses();
  for (int step = 0; step <= 8; ++step) {
    EXPECT_TRUE(outcome.state.history(step).is_fresh());
    EXPECT_NEAR(outcome.state.history(step).loss(), expected_losses[step], 1e-3);
  }
  EXPECT_EQ(outcome.state.history(9).max_staleness(), 1);
  EXPECT_EQ(outcome.state.history(17).max_staleness(), 8);
}

TEST(TrainerTest, PredictionsGiveTheReportedAccuracy) {
  const MemoryGraph graph = make_memory_graph(1000);
  for (JobConfig config : {kSynchronous, kStale}) {
    config.output_scores = config.output_embeddings = true;
    const JobOutcome outcome = run_job(graph, config, 3);
    double correct_count = 0;
    for (const proto::NodeResults& results : outcome.results) {
      const auto nodes = read_array<InputNodeId>(results.input_node_ids());
      const auto predictions = read_array<int32_t>(results.predictions());
      EXPECT_EQ(results.scores().size(), nodes.size() * MemoryGraph::kClassCount * sizeof(float));
      EXPECT_EQ(results.embeddings().size(), nodes.size() * config.hidden * sizeof(float));
      for (size_t row = 0; row < nodes.size(); ++row) {
        const GlobalNodeId node = graph.get_input_node_id(nodes[row]);
        correct_count +=
            graph.splits[node] == Split::kValidation && predictions.at(row) == graph.classes[node];
      }
    }
    EXPECT_DOUBLE_EQ(outcome.state.final_metrics().at("validation_accuracy"),
                     correct_count / graph.get_info().validation_count);
  }
}

TEST(TrainerTest, EvaluationsDuringTrainingAreCloseToExactOnes) {
  const MemoryGraph graph = make_memory_graph(1000);
  for (JobConfig config : {kStale, JobConfig{.layers = 2, .steps = 30, .exchange = "corrected"},
                           JobConfig{.steps = 30, .staleness = 1}}) {
    config.precision = "int16";
    config.wire_bits = 4;
    config.evaluation_interval = 5;
    const double loss = run_job(graph, config, 4).state.history(24).metrics().at("validation_loss");
    config.steps = 25;
    EXPECT_NEAR(loss, run_job(graph, config, 4).state.history(24).metrics().at("validation_loss"),
                0.005 * loss);
  }
}

TEST(TrainerTest, StopsEarlyAndKeepsTheBestWeights) {
  const JobConfig config = {.steps = 2000, .early_stopping_evaluations = 3, .evaluation_interval = 5};
  const proto::ModelState state = run_job(make_memory_graph(300), config, 2).state;
  ASSERT_TRUE(state.stopped_early());
  EXPECT_EQ(state.step(), state.best_step() + 15);
  EXPECT_EQ(compute_weights_digest(read_array<float>(state.best_weights())),
            state.history(static_cast<int>(state.best_step() - 1)).weights_digest());
  for (const proto::StepRecord& record : state.history()) {
    if (!record.metrics().empty()) {
      EXPECT_LE(record.metrics().at("validation_accuracy"), state.best_metrics().at("validation_accuracy"));
    }
  }
}

TEST(TrainerTest, EveryPartitionSeesTheUnionOfRequests) {
  run_job(make_memory_graph(100), {.steps = 3}, 3, [](Trainer& trainer, Transport& transport) {
    const StepRequests first = trainer.run_step({.checkpoint = transport.get_partition() == 2});
    const StepRequests second = trainer.run_step({.checkpoint_pending = transport.get_partition() != 1});
    EXPECT_TRUE(first.checkpoint && !first.checkpoint_pending && !second.checkpoint &&
                second.checkpoint_pending);
  });
}

// The squares of these values are beyond the range of fp32.
TEST(TrainerTest, HugeFeaturesNeedNoRepeatedPassInTheIntegerFormats) {
  MemoryGraph graph = make_memory_graph(200);
  std::ranges::for_each(graph.features, [](float& value) { value *= 1e21F; });
  JobConfig config = {.steps = 10, .max_gradient_norm = 1, .exchange = "corrected"};
  const std::vector<double> expected_losses = run_job(graph, config, 3).get_losses();
  for (const char* precision : {"int16", "mixed"}) {
    config.precision = precision;
    const JobOutcome outcome = run_job(graph, config, 3, roll_back_one_step);

    EXPECT_TRUE(std::ranges::all_of(outcome.state.history(), &proto::StepRecord::has_correction));
    EXPECT_EQ(outcome.get_losses()[0] != expected_losses[0], has_integer_strips());
    // The last losses are near 0, where their ratio says nothing.
    EXPECT_NEAR(outcome.get_losses()[2] / expected_losses[2], 1, 0.01) << precision;
  }
}

TEST(TrainerTest, NonFiniteLossFailsEveryPartitionAndKeepsTheState) {
  for (const char* exchange : {"exact", "corrected", "background"}) {
    std::atomic<int> failure_count = 0;
    const JobConfig config = {.steps = 50, .learning_rate = 1e25, .exchange = exchange};
    const auto run_until_failure = [&](Trainer& trainer, Transport& transport) {
      trainer.run_step({});
      const Bytes state = trainer.serialize_model_state();
      EXPECT_THAT([&] { trainer.run_step({}); }, throws_error(ErrorCode::kNumerical, "not finite at step 2"));
      EXPECT_EQ(trainer.serialize_model_state(), state);
      // The last partition ends the job, so that no other one is aborted before its own failure.
      if (++failure_count == 3) {
        throw_error(ErrorCode::kAborted, "all partitions failed");
      }
      transport.receive_message((transport.get_partition() + 1) % 3, Lane::kRows, 99);
    };
    EXPECT_THAT([&] { run_job(make_memory_graph(200), config, 3, run_until_failure); },
                throws_error(ErrorCode::kAborted, "all partitions failed"));
  }
}

TEST(TrainerTest, NoticesAPartitionWithOtherWeights) {
  const MemoryGraph graph = make_memory_graph(100);
  const auto change_weights = [&](Trainer& trainer, Transport& transport) {
    const ModelSpec spec = make_model_spec(kStale, graph.get_info());
    std::vector<float> weights = make_initial_weights(spec);
    weights[0] += transport.get_partition() == 1 ? 2e-6F : 1e-6F;
    trainer.start_generation(transport, 2, make_initial_model_state(spec, weights), {});
  };
  EXPECT_THAT([&] { run_job(graph, kStale, 3, change_weights); },
              throws_error(ErrorCode::kInternal, "weights_digest"));
}

TEST(TrainerTest, TraceMatchesEveryUsedVersionToASentFrame) {
  JobConfig config = kStale;
  config.layers = 4;
  config.trace_rows = true;
  std::vector<nlohmann::json> events;
  for (const std::string& line : run_job(make_memory_graph(300), config, 3).trace_lines) {
    events.push_back(nlohmann::json::parse(line));
  }
  const auto make_key = [](const nlohmann::json& fields) { return fields.dump(); };
  std::set<std::string> sent_groups;
  std::map<std::string, std::set<std::string>> frames;
  for (const nlohmann::json& event : events) {
    if (event["event"] == "send") {
      frames["send"].insert(
          make_key({event["partition"], event["peer"], event["version"], event["checksum"]}));
      for (const auto& channel : event["channels"]) {
        for (const auto& phase : event["phases"]) {
          sent_groups.insert(
              make_key({event["partition"].dump(), event["peer"], channel, phase, event["version"]}));
        }
      }
    } else if (event["event"] == "receive") {
      frames["receive"].insert(
          make_key({event["peer"], event["partition"], event["version"], event["checksum"]}));
    }
  }
  EXPECT_EQ(frames["send"], frames["receive"]);
  int use_count = 0;
  for (const nlohmann::json& event : events) {
    for (const auto versions = event.value("versions", nlohmann::json::object());
         const auto& item : versions.items()) {
      for (size_t phase = 0; phase < item.value().size(); ++phase, ++use_count) {
        const Step version = item.value()[phase];
        EXPECT_LE(event["step"].get<Step>() - version, config.staleness);
        EXPECT_TRUE(sent_groups.contains(
            make_key({item.key(), event["partition"], event["channel"], phase, version})));
      }
    }
  }
  EXPECT_EQ(use_count, config.steps * 3 * 2 * 4 * config.staleness);
}

}  // namespace
}  // namespace halograph
