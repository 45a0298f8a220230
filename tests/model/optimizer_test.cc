#include "model/optimizer.h"

#include <gmock/gmock.h>

namespace halograph {
namespace {

using testing::FloatNear;
using testing::Pointwise;

std::vector<float> run_updates(const JobConfig& config) {
  std::vector<float> weights = {1, -2, 0.5F};
  OptimizerState state{0, {0, 0, 0}, {0, 0, 0}};
  for (int step = 0; step < 25; ++step) {
    apply_update(config, std::vector<float>{weights[0], static_cast<float>(step - 3), 0}, state, weights);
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

}  // namespace
}  // namespace halograph
