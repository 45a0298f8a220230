#include <gmock/gmock.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
#include "training/evaluation_schedule.h"
#include "training/model_state.h"

namespace halograph {
namespace {

class StoppingTest : public testing::Test {
 protected:
  proto::ModelState run_with_settings(nlohmann::json settings) const {
    settings.update({{"hidden", 16}, {"staleness", 0}});
    return run_job(graph_, parse_job_config(settings), 2).state;
  }

  const MemoryGraph graph_ = make_memory_graph(400);
};

TEST_F(StoppingTest, AWhitenedJobStopsByItselfAndReturnsItsBestModel) {
  const proto::ModelState state = run_with_settings({{"optimizer", "whitened"}});
  ASSERT_TRUE(state.stopped_early());
  EXPECT_GT(state.step(), state.best_step());
  const ModelSpec spec =
      make_model_spec(parse_job_config({{"optimizer", "whitened"}, {"hidden", 16}}), graph_.get_info());
  const proto::ModelState expected =
      run_with_settings({{"optimizer", "whitened"}, {"steps", state.best_step()}});
  EXPECT_TRUE(view_bytes(load_result_weights(spec, state)) == expected.weights());
  EXPECT_EQ(state.final_metrics().at("validation_loss"), expected.final_metrics().at("validation_loss"));
}

TEST_F(StoppingTest, AWhitenedJobRunsAllStepsThatTheUserGave) {
  const proto::ModelState state = run_with_settings({{"optimizer", "whitened"}, {"steps", 150}});
  EXPECT_EQ(state.step(), 150);
  EXPECT_EQ(state.final_metrics().at("validation_loss"),
            state.history().rbegin()->metrics().at("validation_loss"));
}

TEST_F(StoppingTest, ARepeatedResultEvaluatesTheLastStepOnItsOwnPartitionMapAsInAReplay) {
  const JobConfig config = {.hidden = 16, .steps = 7};
  proto::ModelState first_state;
  const auto keep_state = [&](Trainer& trainer, Transport& transport) {
    if (trainer.get_model_state().step() + 1 == config.steps) {
      const Bytes model_state = trainer.serialize_model_state();
      trainer.run_step({});
      if (transport.get_partition() == 0) {
        first_state.ParseFromString(trainer.serialize_model_state());
      }
      trainer.start_generation(transport, 1, model_state, {});
    }
  };
  const proto::ModelState first_result = run_job(graph_, config, 3, keep_state).state;
  const proto::ModelState repeated_result = finish_job(graph_, config, 2, first_result);
  const proto::ModelState expected = finish_job(graph_, config, 2, first_state);
  const auto get_last_metrics = [](const proto::ModelState& state) {
    const auto& metrics = state.history().rbegin()->metrics();
    return Metrics(metrics.begin(), metrics.end());
  };

  ASSERT_NE(get_last_metrics(first_result), get_last_metrics(expected));
  EXPECT_EQ(get_last_metrics(repeated_result), get_last_metrics(expected));
  EXPECT_EQ(repeated_result.best_metrics().at("train_loss"), expected.best_metrics().at("train_loss"));
  EXPECT_EQ(repeated_result.evaluations_since_best(), expected.evaluations_since_best());
}

TEST_F(StoppingTest, StopsAtTheFirstEvaluationThatReachesTheTargetMetric) {
  const proto::ModelState state = run_with_settings({{"target_metric", 0.5}, {"evaluation_interval", 1}});
  ASSERT_TRUE(state.stopped_early());
  for (const proto::StepRecord& record : state.history()) {
    EXPECT_EQ(record.metrics().at("validation_accuracy") >= 0.5, record.step() == state.step());
  }
  EXPECT_THAT([&] { validate_model_spec(make_model_spec({.target_metric = 95}, graph_.get_info())); },
              throws_error(ErrorCode::kInvalidArgument, "target_metric is 95"));
}

TEST_F(StoppingTest, EvaluatesBeforeTheIntervalEndsIfTheTargetIsPredicted) {
  nlohmann::json settings = {{"steps", 20}, {"evaluation_interval", 20}, {"learning_rate", 0.003}};
  const double accuracy = run_with_settings(settings).final_metrics().at("validation_accuracy");
  settings.update({{"steps", 100}, {"target_metric", accuracy + 0.01}});
  const proto::ModelState state = run_with_settings(settings);
  EXPECT_GT(state.step(), 20);
  EXPECT_LT(state.step(), 40);
}

// Returns the steps that a job evaluates if its model has get_metrics(step).
std::vector<Step> list_evaluated_steps(const ModelSpec& spec,
                                       const std::function<Metrics(double)>& get_metrics) {
  std::vector<Step> steps;
  proto::ModelState state;
  do {
    state.set_step(state.step() + 1);
    state.add_history();
    if (is_evaluation_scheduled(spec.config, state.target_forecast(), state.step())) {
      steps.push_back(state.step());
      record_scheduled_evaluation(spec, get_metrics(static_cast<double>(state.step())), state);
    }
  } while (!continue_after_step(spec, /*has_replay_ended=*/false, state).is_finished());
  return steps;
}

TEST(EvaluationScheduleTest, ExtrapolatesWithHalfTheSlopeOfAnAccuracyOrOfAnError) {
  const auto get_metrics = [](double step) {
    const double error = 100 / (step * step);
    return Metrics{{"validation_accuracy", 1 - error}, {"validation_rmse", error}};
  };
  EXPECT_THAT(list_evaluated_steps({.config = {.target_metric = 0.97}}, get_metrics),
              testing::ElementsAre(25, 50, 66));
  EXPECT_THAT(
      list_evaluated_steps({.config = {.metric = "rmse", .target_metric = 0.03}, .task = Task::kRegression},
                           get_metrics),
      testing::ElementsAre(25, 50, 66));
  EXPECT_THAT(list_evaluated_steps({.config = {.steps = 80}}, get_metrics), testing::ElementsAre(25, 50, 75));
}

TEST(EvaluationScheduleTest, APlateauBelowTheTargetCostsOneEvaluationThatEarlyStoppingIgnores) {
  const ModelSpec spec = {.config = {.early_stopping_evaluations = 2, .target_metric = 0.901}};
  EXPECT_THAT(list_evaluated_steps(spec, [](double) { return Metrics{{"validation_accuracy", 0.9}}; }),
              testing::ElementsAre(25, 28, 50, 75));
}

TEST(EvaluationScheduleTest, OnlyAWhitenedJobContinuesWhileItsValidationLossFalls) {
  const auto get_metrics = [](double step) {
    return Metrics{{"validation_accuracy", 0.5}, {"validation_loss", std::abs(step - 100)}};
  };
  ModelSpec spec = {.config = {.early_stopping_evaluations = 2}};
  EXPECT_EQ(list_evaluated_steps(spec, get_metrics).back(), 75);
  spec.config.optimizer = "whitened";
  EXPECT_EQ(list_evaluated_steps(spec, get_metrics).back(), 150);
}

}  // namespace
}  // namespace halograph
