#include "training/continuation.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "training/evaluation_schedule.h"
#include "training/model_state.h"

namespace halograph {
namespace {

using enum StopReason;

struct Decision {
  const char* name;
  JobConfig applied;
  JobConfig config;
  StopReason stop_reason;
  bool is_comparable;
  const char* refusal = nullptr;
  ReplayPhase replay_phase = ReplayPhase::kNone;
  bool has_succeeded = false;
};

// Each checkpoint is at step 50, with an accuracy of 0.8, 3 evaluations after the best one.
TEST(ContinuationTest, DecidesByTheTable) {
  const JobConfig running = {.steps = 100};
  const JobConfig finished = {.steps = 50};
  const JobConfig stopped = {.steps = 100, .early_stopping_evaluations = 3};
  const JobConfig reached = {.steps = 100, .target_metric = 0.8};
  const JobConfig below_target = {.steps = 100, .target_metric = 0.9};
  const auto change = [](const JobConfig& config, const nlohmann::json& changes) {
    nlohmann::json settings = format_job_config(config);
    settings.update(changes);
    return parse_job_config(settings);
  };
  const JobConfig cosine = change(running, {{"learning_rate_schedule", "cosine"}});
  const JobConfig stopped_cosine = change(stopped, {{"learning_rate_schedule", "cosine"}});
  const JobConfig whitened = {.optimizer = "whitened", .steps = 50, .early_stopping_evaluations = 9};
  const nlohmann::json more_steps = {{"steps", 200}};
  const nlohmann::json other_rate = {{"learning_rate", 0.5}};
  const auto make_limit = [](int limit) { return nlohmann::json{{"early_stopping_evaluations", limit}}; };
  const std::vector<Decision> decisions = {
      {"recovery", running, running, kNone, true},
      {"restored result", finished, finished, kSteps, true},
      {"restored early stop", stopped, stopped, kEarlyStopping, true},
      {"restored target", reached, reached, kTargetMetric, true},
      {"extension", finished, running, kNone, true},
      {"end at the saved step", running, finished, kSteps, true},
      {"too few steps", running, {.steps = 49}, kSteps, true, "already at step 50"},
      {"extended early stop", stopped, change(stopped, more_steps), kEarlyStopping, true, "stopped early"},
      {"extended target", reached, change(reached, more_steps), kTargetMetric, true, "stopped early"},
      {"extension that stops at once", change(stopped, {{"steps", 50}}), stopped, kEarlyStopping, true},
      {"resumed result", finished, finished, kSteps, true, "finished its 50 steps", ReplayPhase::kNone, true},
      {"resumed early stop", stopped, stopped, kEarlyStopping, true, "stopped early", ReplayPhase::kNone,
       true},

      {"new rate", running, change(running, other_rate), kNone, false},
      {"unused rate", finished, change(finished, other_rate), kSteps, false, "use learning_rate=0.5"},
      {"rate after a stop", stopped, change(stopped, other_rate), kEarlyStopping, false, "use learning_rate"},
      {"new threads", running, change(running, {{"threads", 2}}), kNone, false},
      {"threads of the result", finished, change(finished, {{"threads", 2}}), kSteps, false},
      {"longer schedule", cosine, change(cosine, more_steps), kNone, false},
      {"end of a schedule", cosine, change(cosine, {{"steps", 50}}), kSteps, false},
      {"unused schedule", stopped_cosine, change(stopped_cosine, {{"steps", 70}}), kEarlyStopping, false,
       "stopped early"},

      {"higher limit", stopped, change(stopped, make_limit(4)), kNone, true},
      {"no limit", stopped, running, kNone, true},
      {"lower limit", stopped, change(stopped, make_limit(2)), kEarlyStopping, false, "no step would use"},
      {"added limit", running, change(running, make_limit(4)), kNone, false},
      {"added limit that stops", running, stopped, kEarlyStopping, false},
      {"unused limit", finished, change(finished, make_limit(3)), kSteps, false, "no step would use"},
      {"limit that selects the model", whitened, change(whitened, make_limit(0)), kSteps, true},
      {"higher target", reached, below_target, kNone, false},
      {"lower target", reached, change(reached, {{"target_metric", 0.7}}), kTargetMetric, false,
       "no step would use"},
      {"added target that stops", running, reached, kTargetMetric, false},

      {"replay", running, running, kNone, true, nullptr, ReplayPhase::kRunning},
      {"replay past its rule", stopped, stopped, kNone, false, nullptr, ReplayPhase::kRunning},
      {"shortened replay", finished, finished, kSteps, true, nullptr, ReplayPhase::kRunning},
      {"replayed early stop", stopped, stopped, kEarlyStopping, true, nullptr, ReplayPhase::kEnded},
      {"end of a record", below_target, below_target, kReplayEnd, true, nullptr, ReplayPhase::kEnded},
      {"extended replay", below_target, change(below_target, more_steps), kNone, true, nullptr,
       ReplayPhase::kNone, true},
  };
  for (const Decision& expected : decisions) {
    SCOPED_TRACE(expected.name);
    const Continuation continuation =
        plan_continuation(expected.config, {.step = 50,
                                            .applied_settings = make_applied_settings(expected.applied),
                                            .metric = 0.8,
                                            .evaluations_since_best = 3,
                                            .replay_phase = expected.replay_phase,
                                            .has_succeeded = expected.has_succeeded});
    EXPECT_EQ(continuation.stop_reason, expected.stop_reason);
    EXPECT_EQ(continuation.is_comparable, expected.is_comparable);
    EXPECT_EQ(continuation.keeps_result,
              expected.stop_reason != kNone && expected.applied == expected.config);
    if (expected.refusal == nullptr) {
      EXPECT_EQ(continuation.refusal, "");
    } else {
      EXPECT_THAT(continuation.refusal, testing::HasSubstr(expected.refusal));
    }
  }
}

TEST(ContinuationTest, TheStoppingRuleNeedsAnEvaluationAndFollowsTheDirectionOfItsMetric) {
  const JobConfig config = {.early_stopping_evaluations = 2, .target_metric = 0.5};
  EXPECT_EQ(plan_continuation(config, {.step = 1, .evaluations_since_best = 9}).stop_reason, kNone);
  for (const bool is_higher_better : {false, true}) {
    const auto is_finished = [&](double metric) {
      return plan_continuation(config, {.step = 1, .metric = metric, .is_higher_better = is_higher_better})
          .is_finished();
    };
    EXPECT_NE(is_finished(0.4), is_higher_better);
    EXPECT_TRUE(is_finished(0.5));
    EXPECT_EQ(is_finished(0.6), is_higher_better);
  }
}

TEST(ContinuationTest, OnlyAWhitenedJobWithEarlyStoppingReturnsItsBestModel) {
  const auto select_model = [](const JobConfig& config, const Bytes& best_weights = "best") {
    proto::ModelState state;
    state.set_best_weights(best_weights);
    record_result_model({.config = config}, state);
    return state.result_model();
  };
  const JobConfig whitened = {.optimizer = "whitened", .early_stopping_evaluations = 3};
  EXPECT_EQ(select_model(whitened), proto::BEST_MODEL);
  EXPECT_EQ(select_model(whitened, ""), proto::LAST_MODEL);
  EXPECT_EQ(select_model({.optimizer = "whitened"}), proto::LAST_MODEL);
  EXPECT_EQ(select_model({.early_stopping_evaluations = 3}), proto::LAST_MODEL);
}

TEST(ContinuationTest, AResultThatTheGuardSelectedLastsUntilTheJobIsExtended) {
  for (const auto model : {proto::BEST_MODEL, proto::UNAVERAGED_MODEL, proto::SYNCHRONOUS_MODEL}) {
    ModelSpec spec = {.config = {.steps = 50}};
    proto::ModelState state;
    state.set_step(50);
    state.set_result_model(model);
    *state.mutable_applied_settings() = make_applied_settings(spec.config);
    continue_from_checkpoint(spec, state);
    record_result_model(spec, state);
    EXPECT_EQ(state.result_model(), model);
    ++spec.config.steps;
    continue_from_checkpoint(spec, state);
    EXPECT_EQ(state.result_model(), proto::NO_RESULT);
  }
}

// Has a plateau of two evaluations at steps 6 and 8, and its maximum at step 10.
Metrics get_metrics(Step step) {
  constexpr std::array kAccuracies = {0.0, 0.1, 0.3, 0.4, 0.5, 0.55, 0.45, 0.4, 0.4, 0.6, 0.7, 0.6};
  return {{"validation_accuracy", kAccuracies.at(std::min<size_t>(step, kAccuracies.size() - 1))}};
}

// Makes the calls of the trainer and the evaluator for a model whose weights are the decimal step. Returns
// the state after each step, the last of which has the result.
std::vector<proto::ModelState> simulate_job(const ModelSpec& spec, proto::ModelState state) {
  std::vector<proto::ModelState> checkpoints;
  for (bool is_finished = continue_from_checkpoint(spec, state).is_finished(); !is_finished;) {
    checkpoints.push_back(state);
    state.set_step(state.step() + 1);
    state.set_weights(std::to_string(state.step()));
    state.add_history();
    const Metrics metrics = get_metrics(state.step());
    if (is_evaluation_scheduled(spec.config, state.target_forecast(), state.step())) {
      record_scheduled_evaluation(spec, metrics, state);
    }
    is_finished = continue_after_step(spec, /*has_replay_ended=*/false, state).is_finished();
  }
  if (state.history().rbegin()->metrics().empty()) {
    record_final_evaluation(spec, get_metrics(state.step()), state);
  }
  record_result_model(spec, state);
  const Metrics metrics =
      get_metrics(state.result_model() == proto::BEST_MODEL ? state.best_step() : state.step());
  *state.mutable_final_metrics() = {metrics.begin(), metrics.end()};
  checkpoints.push_back(state);
  return checkpoints;
}

auto describe_result(const proto::ModelState& state) {
  return std::tuple(state.step(), state.stopped_early(), state.best_weights(), state.result_model(),
                    find_metric(state.final_metrics(), "validation_accuracy"));
}

std::vector<ModelSpec> list_specs(const std::string& optimizer) {
  std::vector<ModelSpec> specs;
  for (const int64_t steps : {5, 8, 20}) {
    for (const double learning_rate : {0.1, 0.2}) {
      for (const int64_t limit : {0, 2, 3}) {
        for (const double target : {0.0, 0.5, 0.65}) {
          specs.push_back({.config = {.optimizer = optimizer,
                                      .steps = steps,
                                      .learning_rate = learning_rate,
                                      .early_stopping_evaluations = limit,
                                      .target_metric = target,
                                      .evaluation_interval = 2}});
        }
      }
    }
  }
  return specs;
}

// `undisturbed` is the final state of a job that had `spec` from the start.
void check_continuation(const JobConfig& applied, const proto::ModelState& checkpoint, const ModelSpec& spec,
                        const proto::ModelState& undisturbed) {
  proto::ModelState restored = checkpoint;
  const Continuation continuation = continue_from_checkpoint(spec, restored);
  const proto::ModelState continued = simulate_job(spec, checkpoint).back();
  const bool takes_steps = continued.step() > checkpoint.step();
  if (takes_steps || spec.config == applied) {
    ASSERT_EQ(continuation.refusal, "");
  } else if (spec.config.learning_rate != applied.learning_rate || spec.config.steps < checkpoint.step() ||
             (checkpoint.stopped_early() && spec.config.steps > applied.steps &&
              returns_best_model(spec.config) == returns_best_model(applied))) {
    ASSERT_NE(continuation.refusal, "");
  }
  if (!continuation.refusal.empty()) {
    return;
  }
  ASSERT_FALSE(spec.config == applied && continued.has_numerical_change());
  if (!continued.has_numerical_change()) {
    ASSERT_TRUE(checkpoint.step() == 0 || spec.config.learning_rate == applied.learning_rate);
    ASSERT_EQ(describe_result(continued), describe_result(undisturbed));
  }
  // An export before the job's first checkpoint has the job's result, or no metrics.
  if (!restored.final_metrics().empty()) {
    ASSERT_EQ(describe_result(restored), describe_result(continued));
  }
  proto::ModelState recovered = continued;
  ASSERT_EQ(continue_from_checkpoint(spec, recovered).refusal, "");
  ASSERT_EQ(describe_result(recovered), describe_result(continued));
}

class EveryContinuationTest : public testing::TestWithParam<std::string> {};

TEST_P(EveryContinuationTest, IsRefusedOrReportsItsResultAndComparabilityCorrectly) {
  const std::vector<ModelSpec> specs = list_specs(GetParam());
  for (const ModelSpec& spec : specs) {
    const proto::ModelState undisturbed = simulate_job(spec, {}).back();
    for (const ModelSpec& first_spec : specs) {
      for (const proto::ModelState& checkpoint : simulate_job(first_spec, {})) {
        ASSERT_NO_FATAL_FAILURE(check_continuation(first_spec.config, checkpoint, spec, undisturbed))
            << "step " << checkpoint.step() << " of " << format_job_config(first_spec.config) << " with "
            << format_job_config(spec.config);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Optimizers, EveryContinuationTest, testing::Values("adam", "whitened"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace halograph
