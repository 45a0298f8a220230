#include "training/spike_damper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <span>

#include "tests/training/training_job.h"
#include "training/model_state.h"

namespace halograph {
namespace {

using testing::Each;

// Returns the factor of each of 300 steps, for a task whose loss scale is at least 0.92.
std::vector<double> compute_factors(const std::function<double(Step)>& get_loss,
                                    const JobConfig& config = {}) {
  const ModelSpec spec = {.config = config, .output_count = 16};
  proto::SpikeDamperState state;
  std::vector<double> factors(300);
  for (Step step = 0; step < std::ssize(factors); ++step) {
    factors[step] = update_learning_rate_factor(spec, get_loss(step), state);
  }
  return factors;
}

double get_spiking_loss(Step step) { return step == 100 ? 1.12 : 1; }

TEST(SpikeDamperTest, LeavesAFallingLossSmallRisesAndTheFirstUpdatesAlone) {
  EXPECT_THAT(compute_factors([](Step step) { return 1 + 2.0 / static_cast<double>(step + 1); }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step % 2 == 0 ? 1.025 : 1; }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step == 100 ? 0.03 : 0.01; }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step == 1 ? 9 : 3; }), Each(1));
}

TEST(SpikeDamperTest, TheFactorFallsAtOnceAndRecoversGradually) {
  const std::vector<double> factors = compute_factors(get_spiking_loss);
  EXPECT_THAT(std::span(factors).first(100), Each(1));
  EXPECT_NEAR(factors[100], 0.25, 1e-9);
  EXPECT_NEAR(factors[106], 0.5, 1e-9);
  EXPECT_THAT(std::span(factors).subspan(119), Each(1));
}

TEST(SpikeDamperTest, TheFactorHasAFloorAndAcceptsALossThatStaysHigher) {
  const std::vector<double> factors = compute_factors([](Step step) { return step < 100 ? 1 : 9; });
  EXPECT_EQ(std::ranges::min(factors), 0.05);
  EXPECT_EQ(factors.back(), 1);
}

TEST(SpikeDamperTest, AJobWithDropoutLearnsToIgnoreItsNoiseButNotASpike) {
  const auto get_noisy_loss = [](Step step) {
    return step == 250 ? 2 : 1 + 0.2 * convert_to_unit_interval(hash_keys(0, step));
  };
  const std::vector<double> factors = compute_factors(get_noisy_loss, {.dropout = 0.1});
  EXPECT_THAT(std::span(factors).subspan(100, 150), Each(1));
  EXPECT_LT(factors[250], 0.1);
  EXPECT_LT(compute_factors(get_noisy_loss)[200], 1);
}

TEST(SpikeDamperTest, TheSynchronousReferenceAndAJobWithoutGuardUsePlainAdam) {
  EXPECT_THAT(compute_factors(get_spiking_loss, {.staleness = 0}), Each(1));
  EXPECT_THAT(compute_factors(get_spiking_loss, {.guard = false}), Each(1));
}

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
TEST(SpikeDamperTest, PreventsTheSpikesOfRealJobsAndRecordsItsUpdates) {
  const MemoryGraph graph = make_memory_graph(2'000);
  double damped_rise_sum = 0;
  double plain_rise_sum = 0;
  for (const int seed : {0, 1, 2, 3}) {
    JobConfig config = {
        .layers = 4, .hidden = 32, .learning_rate = 0.2, .seed = seed, .staleness = 1, .precision = "fp32"};
    const JobOutcome damped = run_job(graph, config, 1);
    config.guard = false;
    const JobOutcome plain = run_job(graph, config, 1);
    damped_rise_sum += get_largest_rise(damped.get_losses());
    plain_rise_sum += get_largest_rise(plain.get_losses());
    for (int index = 0; index < config.steps; ++index) {
      const proto::StepRecord& record = damped.state.history(index);
      const bool is_damped = record.rate_reduction() > 0;
      ASSERT_EQ(record.weights_digest() != plain.state.history(index).weights_digest(), is_damped);
      if (is_damped) {
        break;
      }
    }
  }
  EXPECT_LT(damped_rise_sum, plain_rise_sum / 3);
}

}  // namespace
}  // namespace halograph
