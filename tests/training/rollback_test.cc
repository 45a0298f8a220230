// Default jobs during their speculative period, which has the steps 129 to 384.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/accuracy_policy.h"
#include "training/model_state.h"

namespace halograph {
namespace {

constexpr uint32_t kPartitionCount = 3;

// The end of the first interval of the speculative period.
constexpr int kDecisionStep = 192;

void change_state(Trainer& trainer, Transport& transport,
                  const std::function<void(proto::ModelState&)>& change) {
  const Snapshot snapshot = trainer.take_snapshot();
  proto::ModelState state;
  state.ParseFromString(snapshot.model_state);
  change(state);
  EXPECT_TRUE(trainer.start_generation(transport, 1, serialize_message(state), snapshot.cache_states));
}

// Makes the guard see a plateau at kDecisionStep.
void lower_interval_start_loss(Trainer& trainer, Transport& transport) {
  if (trainer.get_model_state().step() == kDecisionStep - 10) {
    change_state(trainer, transport, [](proto::ModelState& state) {
      state.mutable_accuracy_policy()->mutable_speculation()->set_interval_start_loss(0);
    });
  }
}

JobConfig make_config(Step step_count) { return {.hidden = 16, .steps = step_count}; }

class RollbackTest : public testing::Test {
 protected:
  JobOutcome train_model(const JobConfig& config, const StepHook& before_step = nullptr) const {
    return run_job(graph_, config, kPartitionCount, before_step);
  }

  proto::ModelState train_synchronous_model(JobConfig config) const {
    config.staleness = 0;
    return train_model(config).state;
  }

  // Continues from the final checkpoint of a job with `first_step_count` steps. Both jobs see the plateau.
  proto::ModelState extend_job(Step first_step_count, const JobConfig& config) const {
    const JobOutcome first = train_model(make_config(first_step_count), lower_interval_start_loss);
    const auto before_step = [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() == 0) {
        EXPECT_TRUE(trainer.start_generation(transport, 1, serialize_message(first.state),
                                             {&first.cache_states[transport.get_partition()], 1}));
      }
      lower_interval_start_loss(trainer, transport);
    };
    return train_model(config, before_step).state;
  }

  const MemoryGraph graph_ = make_slowly_learned_graph(20'000);
};

TEST_F(RollbackTest, AJobOnAPlateauContinuesWithTheWeightsOfSynchronousTraining) {
  const JobConfig config = make_config(200);
  const auto before_step = [](Trainer& trainer, Transport& transport) {
    lower_interval_start_loss(trainer, transport);
    const proto::ModelState& state = trainer.get_model_state();
    EXPECT_EQ(precedes_rollback(state), state.step() == kDecisionStep);
  };
  const proto::ModelState state = train_model(config, before_step).state;
  const proto::ModelState expected = train_synchronous_model(config);

  EXPECT_THAT(state.history(kDecisionStep - 1).guard_decision(), testing::HasSubstr("plateau"));
  EXPECT_EQ(state.history(kDecisionStep - 1).max_staleness(), config.staleness);
  for (int index = 0; index < config.steps; ++index) {
    EXPECT_EQ(state.history(index).weights_digest() == expected.history(index).weights_digest(),
              index < 128 || index >= kDecisionStep)
        << "index=" << index;
  }
  EXPECT_EQ(state.discarded_step_count(), kDecisionStep - 128);
  EXPECT_EQ(state.result_model(), proto::LAST_MODEL);
  EXPECT_FALSE(state.has_rollback_state());
}

// A state can be saved only between steps. See docs/known-issues.md.
TEST_F(RollbackTest, NoStepRepeatsAllSpeculativePasses) {
  std::vector<uint64_t> byte_counts;  // of the gradients, before each step
  train_model(make_config(kDecisionStep + 2), [&](Trainer& trainer, Transport& transport) {
    lower_interval_start_loss(trainer, transport);
    if (transport.get_partition() == 0) {
      byte_counts.push_back(transport.get_sent_byte_counts()[static_cast<size_t>(TrafficClass::kAllReduce)]);
    }
  });
  const auto get_step_bytes = [&](size_t step) { return byte_counts.at(step + 1) - byte_counts.at(step); };

  const uint64_t pass_count = get_step_bytes(kDecisionStep) / get_step_bytes(100);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pass_count, 10), "pass_count");
}

TEST_F(RollbackTest, RestoringAtEveryStepOrExtendingTheJobChangesNothing) {
  const JobConfig config = make_config(200);
  const proto::ModelState expected = train_model(config, lower_interval_start_loss).state;
  const auto repeat_step = [](Trainer& trainer, Transport& transport) {
    lower_interval_start_loss(trainer, transport);
    roll_back_one_step(trainer, transport);
  };
  EXPECT_TRUE(serialize_message(train_model(config, repeat_step).state) == serialize_message(expected));
  for (const Step step_count : {128, 150, kDecisionStep}) {
    proto::ModelState state = extend_job(step_count, config);
    state.clear_target_forecast();  // An extension leaves it empty instead of absent.
    EXPECT_TRUE(serialize_message(state) == serialize_message(expected)) << "step_count=" << step_count;
  }
}

TEST_F(RollbackTest, ANewLearningRateOrCosineScheduleContinuesFromTheSynchronousWeights) {
  for (const bool is_cosine : {false, true}) {
    JobConfig first_config = make_config(is_cosine ? 1'000 : 150);
    first_config.learning_rate_schedule = is_cosine ? "cosine" : "constant";
    JobConfig config = first_config;
    config.steps = 160;
    config.learning_rate = is_cosine ? first_config.learning_rate : 0.001;
    const auto continue_job = [&](int64_t staleness) {
      first_config.staleness = config.staleness = staleness;
      Bytes model_state;
      train_model(first_config, [&](Trainer& trainer, Transport& transport) {
        if (trainer.get_model_state().step() == 149 && transport.get_partition() == 0) {
          model_state = trainer.serialize_model_state();
        }
      });
      const auto restore_state = [&](Trainer& trainer, Transport& transport) {
        if (trainer.get_model_state().step() == 0) {
          trainer.start_generation(transport, 1, model_state, {});
        }
      };
      return train_model(config, restore_state).state;
    };
    const proto::ModelState state = continue_job(8);
    EXPECT_EQ(state.discarded_step_count(), 149 - 128);
    EXPECT_THAT(state.history(149).guard_decision(), testing::StartsWith("stays fresh: the learning rate"));
    EXPECT_TRUE(state.weights() == continue_job(0).weights()) << "is_cosine=" << is_cosine;
  }
}

TEST_F(RollbackTest, ANewLearningRateEndsTheSpeculationBeforeAnyStaleStepToo) {
  for (const auto& [step_count, partition_count] : {std::pair{128, kPartitionCount}, std::pair{135, 1U}}) {
    SCOPED_TRACE(step_count);
    const auto continue_job = [&](int64_t staleness) {
      JobConfig config = make_config(step_count);
      config.staleness = staleness;
      const proto::ModelState state = run_job(graph_, config, partition_count).state;
      config.steps = 145;
      config.learning_rate = 0.005;
      return finish_job(graph_, config, kPartitionCount, state);
    };
    const proto::ModelState state = continue_job(8);
    EXPECT_THAT(state.history(step_count).guard_decision(),
                testing::StartsWith("stays fresh: the learning rate"));
    EXPECT_FALSE(state.has_rollback_state());
    EXPECT_TRUE(state.weights() == continue_job(0).weights());
  }
}

// A move before the first step at the lower rate is planned from the settings alone. See
// docs/known-issues.md.
TEST_F(RollbackTest, TheEstimateForALowerLearningRateCoversThePendingRollback) {
  JobConfig config = make_config(130);
  ASSERT_TRUE(train_model(config).state.has_rollback_state());
  config.steps = 140;
  config.learning_rate = 0.005;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(may_speculate(make_model_spec(config, graph_.get_info()))),
                          "may_speculate");
}

TEST_F(RollbackTest, EarlyStoppingCountsTheRepeatedStepsInsteadOfTheDiscardedOnes) {
  JobConfig config = make_config(kDecisionStep);
  config.evaluation_interval = 1;
  // No later step can beat this one, which is discarded.
  const auto before_step = [](Trainer& trainer, Transport& transport) {
    lower_interval_start_loss(trainer, transport);
    if (trainer.get_model_state().step() == 140) {
      change_state(trainer, transport, [](proto::ModelState& state) {
        (*state.mutable_best_metrics())["validation_accuracy"] = 2;
      });
    }
  };
  proto::ModelState state = train_model(config, before_step).state;
  // A job that has the rule from its start takes no speculative step.
  config.steps = 1'000;
  config.early_stopping_evaluations = 30;
  state = finish_job(graph_, config, kPartitionCount, state);
  const proto::ModelState expected = train_synchronous_model(config);

  EXPECT_EQ(state.discarded_step_count(), kDecisionStep - 128);
  EXPECT_EQ(state.step(), expected.step());
  EXPECT_TRUE(state.weights() == expected.weights());
}

TEST_F(RollbackTest, AJobWithAStoppingRuleEndsAtTheStepOfSynchronousTraining) {
  JobConfig config = make_config(200);
  config.evaluation_interval = 1;
  const double accuracy = train_synchronous_model(config).history(170).metrics().at("validation_accuracy");
  config.steps = 1'000;
  for (const auto& [target, evaluation_count] : {std::pair{accuracy, 0}, std::pair{0.0, 30}}) {
    SCOPED_TRACE(evaluation_count);
    config.target_metric = target;
    config.early_stopping_evaluations = evaluation_count;
    const proto::ModelState state = train_model(config).state;
    const proto::ModelState expected = train_synchronous_model(config);

    ASSERT_GT(expected.step(), 128);
    EXPECT_TRUE(state.stopped_early());
    EXPECT_EQ(state.history(127).guard_decision(), kStoppingRuleDecision);
    EXPECT_EQ(state.step(), expected.step());
    EXPECT_TRUE(state.weights() == expected.weights());
    EXPECT_FALSE(state.has_numerical_change());
  }
}

TEST_F(RollbackTest, AStoppingRuleThatAResumptionAddsEndsOnlyASpeculativePeriod) {
  for (const Step step_count : {100, 128, 150, 383, 384}) {
    SCOPED_TRACE(step_count);
    const proto::ModelState first = train_model(make_config(step_count)).state;
    JobConfig config = make_config(std::max<Step>(step_count, 128) + 3);
    config.target_metric = 1;
    const proto::ModelState state = finish_job(graph_, config, kPartitionCount, first);

    EXPECT_EQ(state.stopping_rule_step(), step_count < 384 ? std::max<Step>(step_count + 1, 128) : 0);
    EXPECT_EQ(state.weights() == train_synchronous_model(config).weights(), step_count < 384);
  }
}

TEST_F(RollbackTest, OnlyAJobThatCanEndItsStartMaySpeculate) {
  const auto check_job = [&](const JobConfig& config) {
    return may_speculate(make_model_spec(config, graph_.get_info()));
  };
  EXPECT_TRUE(check_job(make_config(128)));
  EXPECT_FALSE(check_job(make_config(127)));
  EXPECT_FALSE(check_job({.steps = 400, .learning_rate = 0.001}));
  EXPECT_TRUE(check_job({.steps = 1'300, .learning_rate = 0.001}));
}

TEST_F(RollbackTest, OnlyAJobThatEndsInItsSpeculativePeriodReturnsSynchronousWeights) {
  for (const Step step_count : {128, 383, 384}) {
    SCOPED_TRACE(step_count);
    const JobConfig config = make_config(step_count);
    const proto::ModelState state = train_model(config).state;
    const proto::ModelState expected = train_synchronous_model(config);
    const ModelSpec spec = make_model_spec(config, graph_.get_info());

    EXPECT_EQ(state.has_rollback_state(), step_count < 384);
    EXPECT_EQ(state.result_model() == proto::SYNCHRONOUS_MODEL, step_count == 383);
    EXPECT_EQ(load_result_weights(spec, state) == load_result_weights(spec, expected), step_count < 384);
    EXPECT_EQ(state.final_metrics().at("train_loss") == expected.final_metrics().at("train_loss"),
              step_count < 384);
  }
}

TEST_F(RollbackTest, TheEvaluationThatConfirmsTheSpeculativeStepsChangesNoCacheOrWeight) {
  JobConfig config = make_config(392);
  const proto::ModelState expected = train_model(config).state;
  ASSERT_EQ(expected.history(391).max_staleness(), config.staleness);
  config.evaluation_interval = 383;
  const auto repeat_step = [](Trainer& trainer, Transport& transport) {
    if (trainer.get_model_state().step() >= 382) {
      roll_back_one_step(trainer, transport);
    }
  };
  EXPECT_TRUE(train_model(config, repeat_step).state.weights() == expected.weights());
}

TEST_F(RollbackTest, ARepeatedResultIsComputedOnItsOwnPartitionMapAsInAReplay) {
  const JobConfig config = make_config(140);
  const auto repeat_result = [&](const proto::ModelState& state) {
    return finish_job(graph_, config, 2, state).synchronous_weights();
  };
  proto::ModelState state = train_model(config).state;
  const Bytes weights = repeat_result(state);
  EXPECT_FALSE(weights == state.synchronous_weights());
  state.clear_synchronous_weights();
  EXPECT_TRUE(weights == repeat_result(state));
}

TEST_F(RollbackTest, AMalformedRollbackStateIsRefusedAtTheRestore) {
  const auto expect_refusal = [&](const proto::ModelState& rollback_state, const char* message) {
    proto::ModelState state = parse_model_state(make_model_spec(make_config(1), graph_.get_info()), {});
    *state.mutable_rollback_state() = rollback_state;
    const auto restore_state = [&](Trainer& trainer, Transport& transport) {
      trainer.start_generation(transport, 1, serialize_message(state), {});
    };
    EXPECT_THAT([&] { train_model(make_config(1), restore_state); },
                throws_error(ErrorCode::kInvalidArgument, message));
  };
  proto::ModelState rollback_state;
  expect_refusal(rollback_state, "bytes of weights");
  rollback_state.set_step(-1);
  expect_refusal(rollback_state, "rollback_state has step=-1");
}

TEST_F(RollbackTest, ACosineJobShortenedToItsSavedStepRollsBackAtTheOriginalLearningRates) {
  const auto shorten_and_extend_job = [&](int64_t staleness) {
    JobConfig config = make_config(1'000);
    config.learning_rate_schedule = "cosine";
    config.staleness = staleness;
    proto::ModelState state;
    train_model(config, [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() == 149 && transport.get_partition() == 0) {
        state.ParseFromString(trainer.serialize_model_state());
      }
    });
    for (const Step step_count : {149, 160}) {
      config.steps = step_count;
      state = finish_job(graph_, config, kPartitionCount, state);
    }
    return state;
  };
  const proto::ModelState state = shorten_and_extend_job(8);
  EXPECT_EQ(state.discarded_step_count(), 149 - 128);
  EXPECT_TRUE(state.weights() == shorten_and_extend_job(0).weights());
}

}  // namespace
}  // namespace halograph
