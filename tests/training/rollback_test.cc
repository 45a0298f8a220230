// A job that release 0.4.1 saved in its speculative period repeats those steps with exact rows.
#include <gtest/gtest.h>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

constexpr uint32_t kRollbackPartitionCount = 3;
constexpr Step kFirstStaleStep = 8;
constexpr Step kSavedStep = 21;

class RollbackTest : public testing::Test {
 protected:
  proto::ModelState train_until_step(const JobConfig& config, Step step) const {
    proto::ModelState state;
    run_job(graph_, config, kRollbackPartitionCount, [&](Trainer& trainer, Transport& transport) {
      if (trainer.get_model_state().step() == step && transport.get_partition() == 0) {
        state.ParseFromString(trainer.serialize_model_state());
      }
    });
    return state;
  }

  proto::ModelState make_speculative_state(JobConfig config) const {
    config.exchange = "background";
    config.synchronous_steps = kFirstStaleStep;
    proto::ModelState state = train_until_step(config, kSavedStep);
    *state.mutable_rollback_state() = train_until_step(config, kFirstStaleStep);
    state.mutable_rollback_state()->clear_history();
    return state;
  }

  proto::ModelState continue_job(const JobConfig& config, const proto::ModelState& state) const {
    return finish_job(graph_, config, kRollbackPartitionCount, state);
  }

  const MemoryGraph graph_ = make_memory_graph(600);
  JobConfig config_ = {.hidden = 16, .dropout = 0.1, .steps = 30};
};

TEST_F(RollbackTest, TheNextStepHasTheWeightsOfSynchronousTraining) {
  const proto::ModelState state = continue_job(config_, make_speculative_state(config_));
  const proto::ModelState expected = run_job(graph_, config_, kRollbackPartitionCount).state;

  for (int index = 0; index < config_.steps; ++index) {
    EXPECT_EQ(state.history(index).weights_digest() == expected.history(index).weights_digest(),
              index < kFirstStaleStep || index >= kSavedStep)
        << "index=" << index;
  }
  EXPECT_EQ(state.discarded_step_count(), kSavedStep - kFirstStaleStep);
  EXPECT_EQ(state.result_model(), proto::LAST_MODEL);
  EXPECT_FALSE(state.has_rollback_state());
}

TEST_F(RollbackTest, TheRepeatedStepsAreExactWithEveryExchange) {
  const proto::ModelState saved_state = make_speculative_state(config_);
  const double expected_loss = run_job(graph_, config_, kRollbackPartitionCount).get_losses()[kSavedStep];
  config_.exchange = "background";
  const proto::ModelState state = continue_job(config_, saved_state);
  EXPECT_EQ(state.history(kSavedStep).loss(), expected_loss);
  EXPECT_FALSE(state.history().rbegin()->is_fresh());

  config_.exchange = "corrected";
  const proto::ModelState exact_state =
      train_until_step({.hidden = 16, .dropout = 0.1, .steps = 30}, kSavedStep);
  EXPECT_TRUE(continue_job(config_, saved_state).weights() == continue_job(config_, exact_state).weights());
}

TEST_F(RollbackTest, TheRepeatedStepsHaveTheirOriginalLearningRates) {
  config_.learning_rate_schedule = "cosine";
  const proto::ModelState speculative_state = make_speculative_state(config_);
  const proto::ModelState exact_state = train_until_step(config_, kSavedStep);
  config_.steps = 25;
  config_.learning_rate = 0.001;
  EXPECT_TRUE(continue_job(config_, speculative_state).weights() ==
              continue_job(config_, exact_state).weights());
}

TEST_F(RollbackTest, AJobThatEndsAtItsSavedStepReturnsTheSynchronousWeightsAndCanBeExtended) {
  config_.learning_rate_schedule = "cosine";
  proto::ModelState state = make_speculative_state(config_);
  *state.mutable_rollback_state()->mutable_applied_settings() = state.applied_settings();
  proto::ModelState expected = train_until_step(config_, kSavedStep);
  for (const Step step_count : {kSavedStep, kSavedStep, kSavedStep + 3}) {
    config_.steps = step_count;
    state = continue_job(config_, state);
    expected = continue_job(config_, expected);
    EXPECT_TRUE(view_bytes(load_result_weights(make_model_spec(config_, graph_.get_info()), state)) ==
                expected.weights());
    EXPECT_EQ(state.final_metrics().at("train_loss"), expected.final_metrics().at("train_loss"));
  }
}

TEST_F(RollbackTest, AMalformedRollbackStateIsRefusedAtTheRestore) {
  const auto expect_refusal = [&](const proto::ModelState& rollback_state, const char* message) {
    proto::ModelState state = parse_model_state(make_model_spec(config_, graph_.get_info()), {});
    *state.mutable_rollback_state() = rollback_state;
    EXPECT_THAT([&] { continue_job(config_, state); }, throws_error(ErrorCode::kInvalidArgument, message));
  };
  proto::ModelState rollback_state;
  expect_refusal(rollback_state, "bytes of weights");
  rollback_state.set_step(-1);
  expect_refusal(rollback_state, "rollback_state has step=-1");
}

}  // namespace
}  // namespace halograph
