#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "tests/support/error_matchers.h"
#include "tests/training/training_job.h"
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

TEST_F(StoppingTest, StopsAtTheFirstEvaluationThatReachesTheTargetMetric) {
  const proto::ModelState state = run_with_settings({{"target_metric", 0.5}, {"evaluation_interval", 1}});
  ASSERT_TRUE(state.stopped_early());
  for (const proto::StepRecord& record : state.history()) {
    EXPECT_EQ(record.metrics().at("validation_accuracy") >= 0.5, record.step() == state.step());
  }
  EXPECT_THAT([&] { validate_model_spec(make_model_spec({.target_metric = 95}, graph_.get_info())); },
              throws_error(ErrorCode::kInvalidArgument, "target_metric is 95"));
}

}  // namespace
}  // namespace halograph
