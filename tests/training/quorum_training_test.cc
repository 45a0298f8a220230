#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "tests/support/error_matchers.h"
#include "tests/support/timing_model.h"
#include "tests/training/training_job.h"
#include "training/job_quorum.h"
#include "training/model_state.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPartitionCount = 8;

struct GenerationInput {
  Bytes model_state;
  std::vector<Bytes> cache_states = std::vector<Bytes>(kPartitionCount);
};

class QuorumTrainingTest : public testing::Test {
 protected:
  // Runs to the end, or to the first checkpoint that partition 0 requests from `checkpoint_step` on. Step 40
  // is a barrier.
  GenerationInput run_generation(const GenerationInput& input, const ParticipationSource& source,
                                 Step checkpoint_step = INT32_MAX) {
    GenerationInput output;
    run_partitions_in_memory(kPartitionCount, [&](Transport& transport) {
      const PartitionId partition = transport.get_partition();
      ThreadPool pool(1);
      const auto trainer =
          make_trainer({resolve_job_config(config_, 1), map_, nullptr, source}, graph_.get_info(),
                       graph_.read_partition(map_, partition), transport, pool);
      EXPECT_TRUE(trainer->start_generation(transport, 1, input.model_state, input.cache_states[partition]));
      for (bool is_stopped = false; !is_stopped && !trainer->is_finished();) {
        const Step step = trainer->get_model_state().step();
        const bool is_requested = step + 1 == 40 || (partition == 0 && step >= checkpoint_step);
        is_stopped = trainer->run_step({is_requested}).checkpoint && step >= checkpoint_step;
      }
      Snapshot snapshot = trainer->take_snapshot();
      output.cache_states[partition] = std::move(snapshot.cache_state);
      if (partition == 0) {
        output.model_state = std::move(snapshot.model_state);
      }
    });
    return output;
  }

  ModelSpec get_spec() const { return make_model_spec(resolve_job_config(config_, 1), graph_.get_info()); }
  proto::ModelState parse_state(const GenerationInput& input) const {
    return parse_model_state(get_spec(), input.model_state);
  }

  GenerationInput make_replay(const proto::ModelState& original) const {
    proto::ModelState state = parse_state({});
    for (const proto::StepRecord& record : original.history()) {
      append_replay_step(record.participation(), record.weights_digest(), *state.mutable_replay_record());
    }
    return {state.SerializeAsString()};
  }

  // Two partitions are slow for most of the time.
  TimingModel make_timing() const {
    return {{kPartitionCount, get_phase_count(config_)}, 0.7, [](PartitionId partition, double start_time) {
              return start_time + (std::fmod(start_time, 25) > 18 ? 1
                                   : partition == 0               ? 2.6
                                   : partition == 5               ? 1.5
                                                                  : 1);
            }};
  }

  MemoryGraph graph_ = make_memory_graph(1600);
  PartitionMap map_ = graph_.make_partition_map(kPartitionCount);
  JobConfig config_ = {.hidden = 16,
                       .dropout = 0.1,
                       .steps = 80,
                       .guard = false,
                       .synchronous_steps = 0,
                       .quorum = "0.7",
                       .evaluation_interval = 7};
};

TEST_F(QuorumTrainingTest, LatePassesCostLittleAccuracy) {
  const proto::ModelState state = parse_state(run_generation({}, make_timing()));
  EXPECT_TRUE(state.depends_on_timing());
  EXPECT_EQ(state.skipped_pass_count(), 0);
  EXPECT_GT(state.late_pass_count(), 30);
  config_.quorum = "1";
  const proto::ModelState lockstep_state = parse_state(run_generation({}, nullptr));
  EXPECT_FALSE(lockstep_state.depends_on_timing());
  EXPECT_NE(state.weights(), lockstep_state.weights());
  const double expected_loss = lockstep_state.history().rbegin()->loss();
  EXPECT_NEAR(state.history().rbegin()->loss(), expected_loss,
              0.03 * (lockstep_state.history(0).loss() - expected_loss));
}

// With 100 training nodes per partition, the dropout masks decide most of a gradient's change.
TEST_F(QuorumTrainingTest, TheGuardAllowsNoLatePassWhoseGradientIsUnpredictable) {
  config_.guard = true;
  config_.dropout = 0.3;
  config_.learning_rate = 0.002;
  const proto::ModelState state = parse_state(run_generation({}, make_timing()));
  EXPECT_EQ(state.late_pass_count(), 0);
  config_.quorum = "1";
  EXPECT_TRUE(state.weights() == parse_state(run_generation({}, nullptr)).weights());
}

TEST_F(QuorumTrainingTest, TheGuardAllowsLatePassesOnceItHasMeasuredSmallPredictionErrors) {
  config_.guard = true;
  graph_ = make_memory_graph(16'000);
  map_ = graph_.make_partition_map(kPartitionCount);
  config_.dropout = 0;
  config_.learning_rate = 0.001;
  config_.steps = 120;
  const proto::ModelState state = parse_state(run_generation({}, make_timing()));
  EXPECT_GT(state.late_pass_count(), 30);
  EXPECT_GT(std::ranges::find_if(state.history(), &proto::StepRecord::late_share) - state.history().begin(),
            30);
  const GenerationInput checkpoint = run_generation(make_replay(state), nullptr, 39);
  EXPECT_TRUE(parse_state(run_generation(checkpoint, nullptr)).weights() == state.weights());
}

TEST_F(QuorumTrainingTest, AReplayHasTheSameWeightsAcrossARestore) {
  for (const int64_t staleness : {4, 5, 8, 20}) {
    config_.staleness = staleness;
    config_.precision = staleness % 5 == 0 ? "int8" : "bf16";
    TimingModel skipping_timing = make_timing();
    skipping_timing.enable_skipped_passes();
    for (const TimingModel& timing : {make_timing(), skipping_timing}) {
      const proto::ModelState original = parse_state(run_generation({}, timing));
      const GenerationInput checkpoint = run_generation(make_replay(original), nullptr, 30);
      EXPECT_LE(parse_state(checkpoint).step(), 40);
      EXPECT_EQ(parse_state(run_generation(checkpoint, nullptr)).weights(), original.weights());
    }
  }
}

TEST_F(QuorumTrainingTest, AWhitenedJobLearnsFromPartialStatisticsAndIsReplayed) {
  config_.optimizer = "whitened";
  config_.learning_rate = kAutomatic;
  config_.precision = "int8";
  const proto::ModelState original = parse_state(run_generation({}, make_timing()));
  EXPECT_GT(original.late_pass_count(), 30);
  EXPECT_LT(original.history().rbegin()->loss(), 0.3 * original.history(0).loss());
  const GenerationInput checkpoint = run_generation(make_replay(original), nullptr, 30);
  EXPECT_EQ(parse_state(run_generation(checkpoint, nullptr)).weights(), original.weights());
}

// The intervals are shorter and longer than a deferred evaluation, and the barrier at step 40 interrupts one.
TEST_F(QuorumTrainingTest, ADeferredEvaluationHasTheMetricsOfItsOwnStep) {
  for (const int64_t interval : {3, 13}) {
    config_ = {.hidden = 16,
               .dropout = 0.1,
               .steps = 60,
               .guard = false,
               .quorum = "0.7",
               .evaluation_interval = interval};
    config_.precision = "int8";
    config_.metric = "loss";
    const TimingModel timing(
        {kPartitionCount, get_phase_count(config_)}, 0.7,
        [](PartitionId partition, double start_time) { return start_time + (partition == 0 ? 1.7 : 1); });
    const proto::ModelState state = parse_state(run_generation({}, timing));
    for (const proto::StepRecord& record : state.history()) {
      EXPECT_EQ(record.metrics().empty(), record.step() % interval != 0 || record.step() == config_.steps);
    }
    ASSERT_GT(state.history(static_cast<int>(state.best_step()) - 1).late_share(), 0);

    // An update at this rate changes no weight, and in lockstep its evaluation is immediate.
    config_.learning_rate = 1e-30;
    config_.quorum = "1";
    config_.steps = 2;
    config_.evaluation_interval = 1;
    proto::ModelState initial_state = parse_state({});
    initial_state.set_weights(state.best_weights());
    const proto::StepRecord expected =
        parse_state(run_generation({initial_state.SerializeAsString()}, nullptr)).history(0);
    ASSERT_EQ(state.best_metrics().size(), expected.metrics().size());
    for (const auto& [name, value] : expected.metrics()) {
      EXPECT_NEAR(state.best_metrics().at(name), value, 1e-12) << name;
      EXPECT_EQ(state.history(static_cast<int>(state.best_step()) - 1).metrics().at(name),
                state.best_metrics().at(name));
    }
  }
}

TEST_F(QuorumTrainingTest, AReplayNoticesALostPass) {
  proto::ModelState original = parse_state(run_generation({}, make_timing()));
  proto::StepRecord& record = *original.mutable_history(78);
  std::vector<PartitionEntry> entries = parse_partition_entries(record.participation(), 78);
  std::erase_if(entries, [](const PartitionEntry& entry) { return entry.partition == 7; });
  entries.push_back({7});
  record.clear_participation();
  for (const PartitionEntry& entry : entries) {
    append_partition_entry(entry, 78, *record.mutable_participation());
  }
  EXPECT_THAT([&] { run_generation(make_replay(original), nullptr); },
              throws_error(ErrorCode::kConflict, "at step 79"));
}

// These checks hold for any timing; the sleep only makes late passes likely.
TEST_F(QuorumTrainingTest, ARealTimingKeepsTheBoundAndIsReplayed) {
  config_.trace_rows = true;
  const JobOutcome outcome = run_job(graph_, config_, map_, [](Trainer& trainer, Transport& transport) {
    const bool is_slow = transport.get_partition() == 0 && trainer.get_model_state().step() % 3 == 0;
    get_system_runtime().sleep_for(is_slow ? 12ms : 2ms);
  });
  for (const std::string& line : outcome.trace_lines) {
    const auto event = nlohmann::json::parse(line);
    for (const auto& versions : event.value("versions", nlohmann::json::object())) {
      for (const auto& version : versions) {
        EXPECT_TRUE(version.is_null() || version >= event.at("step").get<Step>() - config_.staleness) << line;
      }
    }
  }
  EXPECT_EQ(parse_state(run_generation(make_replay(outcome.state), nullptr)).weights(),
            outcome.state.weights());
}

TEST_F(QuorumTrainingTest, AJobWithEarlyRowsContinuesInLockstep) {
  config_.steps = 12;
  const GenerationInput checkpoint = run_generation({}, make_timing());
  config_.steps = 30;
  config_.quorum = "1";
  const proto::ModelState state = parse_state(run_generation(checkpoint, nullptr));
  EXPECT_EQ(state.skipped_pass_count(), parse_state(checkpoint).skipped_pass_count());
  const auto is_on_schedule = [](const proto::StepRecord& record) { return record.participation().empty(); };
  const auto history = state.history().begin();
  EXPECT_FALSE(std::all_of(history + 12, history + 20, is_on_schedule));
  EXPECT_TRUE(std::all_of(history + 20, history + 30, is_on_schedule));
}

TEST(QuorumShareTest, IsLockstepUnlessAJobWithStaleRowsRequestsAQuorum) {
  EXPECT_EQ(get_quorum_share({}, 16), 1);
  EXPECT_EQ(get_quorum_share({.optimizer = "whitened"}, 64), 1);
  EXPECT_EQ(get_quorum_share({.steps = 255, .quorum = "0.5"}, 64), 0.5);
  EXPECT_EQ(get_quorum_share({.staleness = 3, .quorum = "0.5"}, 64), 1);
  EXPECT_EQ(get_quorum_share({.rebalance = false, .quorum = "0.5"}, 4), 0.5);
}

}  // namespace
}  // namespace halograph
