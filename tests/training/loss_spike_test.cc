#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <span>

#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// The largest difference between a loss after step 50 and the lowest one before it.
double get_largest_rise(const std::vector<double>& losses) {
  double lowest_loss = losses[50];
  double largest_rise = 0;
  for (const double loss : std::span(losses).subspan(50)) {
    lowest_loss = std::min(lowest_loss, loss);
    largest_rise = std::max(largest_rise, loss - lowest_loss);
  }
  return largest_rise;
}

// With this depth and rate, plain Adam spikes with most seeds.
TEST(LossSpikeTest, DampingPreventsTheSpikesOfRealJobsAndRecordsItsUpdates) {
  const MemoryGraph graph = make_memory_graph(2'000);
  double damped_rise_sum = 0;
  double plain_rise_sum = 0;
  for (const int seed : {0, 1, 2, 3}) {
    JobConfig config = {.layers = 4,
                        .hidden = 32,
                        .learning_rate = 0.2,
                        .seed = seed,
                        .staleness = 1,
                        .synchronous_steps = 0,
                        .precision = "fp32"};
    const JobOutcome damped = run_job(graph, config, 1);
    config.guard = false;
    const JobOutcome plain = run_job(graph, config, 1);
    damped_rise_sum += get_largest_rise(damped.get_losses());
    plain_rise_sum += get_largest_rise(plain.get_losses());
    for (int index = 0; index < config.steps; ++index) {
      const proto::StepRecord& record = damped.state.history(index);
      ASSERT_EQ(record.loss(), plain.state.history(index).loss());
      if (record.rate_reduction() > 0) {
        break;
      }
    }
  }
  EXPECT_LT(damped_rise_sum, plain_rise_sum / 3);
}

}  // namespace
}  // namespace halograph
