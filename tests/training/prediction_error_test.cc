#include "training/quorum/prediction_error.h"

#include <gtest/gtest.h>

namespace halograph {
namespace {

// The job's gradient is 1 for the first weight, and this partition's half of it alternates by `amplitude`.
// The other weights have a gradient only in the first `active_step_count` steps.
PredictionErrorMonitor observe_steps(float amplitude, size_t weight_count, int active_step_count) {
  PredictionErrorMonitor monitor(0.5);
  for (int step = 0; step < 200; ++step) {
    std::vector<float> gradient(weight_count, step < active_step_count ? 1 : 0);
    std::vector<float> own_gradient(weight_count, gradient[0] / 2);
    gradient[0] = 1;
    own_gradient[0] = 0.5F + (step % 2 == 0 ? amplitude : -amplitude);
    monitor.observe_pass(own_gradient);
    monitor.observe_update(gradient, 2 * monitor.get_own_error());
  }
  return monitor;
}

TEST(PredictionErrorMonitorTest, WeightsWithoutAGradientDoNotDiluteTheError) {
  for (const int active_step_count : {0, 100}) {
    const PredictionErrorMonitor monitor = observe_steps(0.1F, 100, active_step_count);
    EXPECT_EQ(monitor.get_own_error(), observe_steps(0.1F, 1, 0).get_own_error());
    EXPECT_FALSE(monitor.is_prediction_accurate(0.3));
    EXPECT_TRUE(observe_steps(0.01F, 100, active_step_count).is_prediction_accurate(0.3));
  }
}

}  // namespace
}  // namespace halograph
