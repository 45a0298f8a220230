#include "model/optimizer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "model/optimizer_defaults.h"

namespace halograph {
namespace {

using testing::FloatNear;
using testing::Pointwise;

std::vector<float> run_updates(const JobConfig& config) {
  std::vector<float> weights = {1, -2, 0.5F};
  OptimizerState state{0, {0, 0, 0}, {0, 0, 0}};
  ThreadPool pool(1);
  const auto optimizer = make_optimizer({config}, pool);
  for (int step = 0; step < 25; ++step) {
    optimizer->apply_update({std::vector<float>{weights[0], static_cast<float>(step - 3), 0}}, state,
                            weights);
  }
  EXPECT_EQ(state.step_count, 25);
  return weights;
}

// The expected weights come from the same loop in PyTorch 2.13.
TEST(OptimizerTest, MatchesTorchAdam) {
  EXPECT_THAT(run_updates({.learning_rate = 0.1}),
              Pointwise(FloatNear(2e-6F), {-0.1805544F, -3.3640707F, 0.5F}));
}

TEST(OptimizerTest, MatchesTorchWithWeightDecayClippingAndCosineAnnealing) {
  const JobConfig config{.steps = 30,
                         .learning_rate = 0.1,
                         .learning_rate_schedule = "cosine",
                         .weight_decay = 0.1,
                         .max_gradient_norm = 1.5};
  EXPECT_THAT(run_updates(config), Pointwise(FloatNear(2e-6F), {-0.1184545F, -2.1163018F, -0.0321424F}));
}

TEST(OptimizerTest, MatchesTorchAdamWWithWarmUp) {
  const JobConfig config{
      .optimizer = "adamw", .learning_rate = 0.1, .warmup_steps = 10, .beta2 = 0.95, .weight_decay = 0.2};
  EXPECT_THAT(run_updates(config), Pointwise(FloatNear(2e-6F), {-0.2833392F, -2.5989358F, 0.3305605F}));
}

TEST(OptimizerDefaultsTest, ReplacesOnlyTheSettingsThatAreAbsentOrAuto) {
  const auto resolve_settings = [](const nlohmann::json& settings) {
    return resolve_optimizer_defaults({parse_job_config(settings)});
  };
  EXPECT_EQ(resolve_settings({{"steps", "auto"}}), JobConfig());
  EXPECT_EQ(resolve_settings({{"optimizer", "adamw"}}).weight_decay, 0.01);
  EXPECT_EQ(resolve_settings({{"optimizer", "adamw"}, {"weight_decay", 0}}).weight_decay, 0);
}

}  // namespace
}  // namespace halograph
