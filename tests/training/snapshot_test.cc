#include <gtest/gtest.h>

#include <ranges>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

class SnapshotTest : public testing::TestWithParam<JobConfig> {
 protected:
  static JobConfig get_config() {
    JobConfig config = GetParam();
    config.exchange = "background";
    return config;
  }

  const MemoryGraph graph_ = make_memory_graph(600);
  const proto::ModelState expected_ = run_job(graph_, get_config(), 3).state;
};

TEST_P(SnapshotTest, RestoringAtEveryStepChangesNothing) {
  EXPECT_EQ(std::ranges::any_of(expected_.history(), &proto::StepRecord::max_staleness),
            GetParam().staleness > 0);
  EXPECT_TRUE(serialize_message(run_job(graph_, get_config(), 3, roll_back_one_step).state) ==
              serialize_message(expected_));
}

TEST_P(SnapshotTest, SnapshotsAndEvaluationsChangeNoWeight) {
  JobConfig config = get_config();
  config.evaluation_interval = 2;
  const JobOutcome outcome = run_job(graph_, config, 3, [](Trainer& trainer, Transport&) {
    if (trainer.get_model_state().step() % 3 == 0) {
      trainer.take_snapshot();
    }
  });
  EXPECT_TRUE(outcome.state.weights() == expected_.weights());
}

INSTANTIATE_TEST_SUITE_P(
    Jobs, SnapshotTest,
    testing::Values(
        JobConfig{.hidden = 20,
                  .dropout = 0.1,
                  .steps = 70,
                  .wire_bits = 4,
                  .synchronous_steps = 16,
                  .precision = "int16"},
        JobConfig{.layers = 4, .hidden = 16, .steps = 20, .staleness = 5, .wire_bits = 8, .threads = 2},
        JobConfig{.hidden = 16, .steps = 20, .wire_bits = 16, .correction = false},
        JobConfig{.layers = 2, .hidden = 16, .steps = 20, .wire_bits = 32, .precision = "fp32"},
        JobConfig{.hidden = 16, .dropout = 0.1, .steps = 10, .staleness = 0, .wire_bits = 4},
        JobConfig{.hidden = 16, .optimizer = "whitened", .steps = 20, .learning_rate = 0.14, .staleness = 6},
        JobConfig{.hidden = 16, .steps = 10, .staleness = 0}),
    [](const auto& info) {
      return fmt::format("Staleness{}Bits{}", info.param.staleness, info.param.wire_bits);
    });

TEST(BackgroundSnapshotTest, RestoringDenoisedRowsChangesNothing) {
  const MemoryGraph graph = make_memory_graph(900);
  const JobConfig config = {
      .hidden = 32, .dropout = 0.5, .steps = 40, .exchange = "background", .synchronous_steps = 8};
  const proto::ModelState expected = run_job(graph, config, 3).state;
  // With the noise of the masks, the error would exceed 0.5.
  const auto get_error = &proto::StepRecord::cache_error_after_correction;
  EXPECT_THAT(std::ranges::max(expected.history() | std::views::transform(get_error)),
              testing::AllOf(testing::Gt(0), testing::Lt(0.25)));
  EXPECT_TRUE(serialize_message(run_job(graph, config, 3, roll_back_one_step).state) ==
              serialize_message(expected));
}

TEST(BackgroundSnapshotTest, RestoringOrExtendingAJobWithDelayCompensationChangesNoWeight) {
  const MemoryGraph graph = make_memory_graph(300);
  JobConfig config = {
      .hidden = 16, .steps = 160, .learning_rate = 0.4, .exchange = "background", .synchronous_steps = 8};
  std::vector<Step> compensated_steps;
  const auto record_gain = [&](Trainer& trainer, Transport& transport) {
    const proto::ModelState& state = trainer.get_model_state();
    if (transport.get_partition() == 0 && state.background().compensation_gain() > 0) {
      compensated_steps.push_back(state.step());
    }
  };
  const proto::ModelState expected = run_job(graph, config, 3, record_gain).state;
  ASSERT_THAT(compensated_steps, testing::Contains(testing::AnyOf(29, 59, 89, 119)));
  EXPECT_TRUE(serialize_message(run_job(graph, config, 3, roll_back_one_step).state) ==
              serialize_message(expected));
  for (const Step step_count : {30, 60, 90, 120}) {
    config.steps = step_count;
    std::vector<Snapshot> snapshots(3);
    run_job(graph, config, 3, [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() + 1 == step_count) {
        snapshots[transport.get_partition()] = trainer.take_snapshot();
      }
    });
    config.steps = expected.step();
    const JobOutcome extended = run_job(graph, config, 3, [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() == 0) {
        const Snapshot& snapshot = snapshots[transport.get_partition()];
        EXPECT_TRUE(trainer.start_generation(transport, 1, snapshot.model_state, snapshot.cache_states));
      }
    });
    EXPECT_TRUE(extended.state.weights() == expected.weights()) << "step_count=" << step_count;
  }
}

const JobConfig kBackgroundJob = {
    .hidden = 16, .steps = 30, .wire_bits = 4, .guard = false, .precision = "int16"};

// Replaces partition 1's cache state at step 12 with change_caches(that of step 11, that of step 12).
JobOutcome run_with_changed_caches(const std::function<Bytes(const Bytes&, const Bytes&)>& change_caches) {
  return run_job(make_memory_graph(600), kBackgroundJob, 3, [&](Trainer& trainer, Transport& transport) {
    if (trainer.get_model_state().step() != 11) {
      return;
    }
    const Snapshot earlier = trainer.take_snapshot();
    trainer.run_step({});
    Snapshot snapshot = trainer.take_snapshot();
    if (transport.get_partition() == 1) {
      snapshot.cache_states[0] = change_caches(earlier.cache_states[0], snapshot.cache_states[0]);
    }
    EXPECT_FALSE(trainer.start_generation(transport, 2, snapshot.model_state, snapshot.cache_states));
  });
}

TEST(CacheRebuildTest, OneMissingOrOlderCacheRebuildsAllWithFreshSteps) {
  const JobOutcome missing = run_with_changed_caches([](const Bytes&, const Bytes&) { return Bytes(); });
  const JobOutcome older =
      run_with_changed_caches([](const Bytes& earlier, const Bytes&) { return earlier; });
  EXPECT_TRUE(missing.state.weights() == older.state.weights());
  EXPECT_TRUE(missing.state.history(12).is_fresh());
  EXPECT_EQ(missing.state.history(12).generation(), 2);
  EXPECT_TRUE(missing.state.history(16).is_fresh());
  EXPECT_FALSE(missing.state.history(17).is_fresh());
  EXPECT_EQ(missing.state.history(17).max_staleness(), 1);
  EXPECT_THAT(missing.get_losses(),
              testing::Pointwise(testing::DoubleNear(0.03),
                                 run_job(make_memory_graph(600), kBackgroundJob, 3).get_losses()));
}

TEST(CacheRebuildTest, RefusesMalformedCacheStates) {
  for (const size_t size : {5, 30, 100, 20'000}) {
    EXPECT_THAT(
        [&] {
          run_with_changed_caches([&](const Bytes&, const Bytes& state) { return state.substr(0, size); });
        },
        throws_error(ErrorCode::kCorruption, "cache state is truncated"));
  }
}

TEST(CacheRebuildTest, ContinuesOnAnotherPartitionMapAndWithMoreSteps) {
  const MemoryGraph graph = make_memory_graph(600);
  std::vector<Snapshot> snapshots(3);
  run_job(graph, kBackgroundJob, 3, [&](Trainer& trainer, Transport& transport) {
    snapshots[transport.get_partition()] = trainer.take_snapshot();
  });
  JobConfig config = kBackgroundJob;
  config.steps = 40;
  const JobOutcome outcome = run_job(graph, config, 2, [&](Trainer& trainer, Transport& transport) {
    if (trainer.get_model_state().step() == 0) {
      const Snapshot& snapshot = snapshots[transport.get_partition()];
      EXPECT_FALSE(trainer.start_generation(transport, 2, snapshot.model_state, snapshot.cache_states));
    }
  });
  EXPECT_EQ(outcome.state.history_size(), 40);
  EXPECT_TRUE(outcome.state.history(29).is_fresh());
}

TEST(InitialWeightsTest, OnlyTheSeedsOwnWeightsHaveASingleStartUpPass) {
  const MemoryGraph graph = make_memory_graph(600);
  const ModelSpec spec = make_model_spec(kBackgroundJob, graph.get_info());
  const auto count_fresh_steps = [&](const std::vector<float>& weights) {
    const JobOutcome outcome = run_job(graph, kBackgroundJob, 3, [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() == 0) {
        trainer.start_generation(transport, 1, make_initial_model_state(spec, weights), {});
      }
    });
    return std::ranges::count_if(outcome.state.history(), &proto::StepRecord::is_fresh);
  };
  EXPECT_EQ(count_fresh_steps(make_initial_weights(spec)), 1);
  EXPECT_EQ(count_fresh_steps(load_parameters(spec, run_job(graph, kBackgroundJob, 3).state).weights), 9);
}

TEST(ModelStateTest, RefusesMalformedStatesAndThoseOfAnotherModel) {
  const ModelSpec spec = make_model_spec({.hidden = 16}, make_memory_graph(20).get_info());
  const ModelSpec wider_spec = make_model_spec({.hidden = 17}, make_memory_graph(20).get_info());
  const proto::ModelState state = parse_model_state(spec, {});
  EXPECT_THAT([&] { parse_model_state(spec, serialize_message(state).substr(0, 100)); },
              throws_error(ErrorCode::kCorruption, "not a valid ModelState"));
  EXPECT_THAT([&] { load_parameters(wider_spec, state); },
              throws_error(ErrorCode::kCorruption, "bytes of weights"));
  EXPECT_THAT([&] { make_initial_model_state(wider_spec, make_initial_weights(spec)); },
              throws_error(ErrorCode::kInvalidArgument, "initial weights"));
}

}  // namespace
}  // namespace halograph
