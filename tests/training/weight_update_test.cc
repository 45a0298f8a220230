#include "training/weight_update.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "model/adam.h"
#include "model/program_spec.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

const ModelSpec kSpec = {.config = {.layers = 1}, .feature_count = 1, .output_count = 2};

// Adam with constant second moments of 1, at rate 1.
class MomentumOptimizer final : public Optimizer {
 public:
  void apply_update(const ReducedSums& sums, OptimizerState& state, std::span<float> weights) const override {
    ++state.step_count;
    state.first_moments[0] += 0.1F * (sums.gradient[0] - state.first_moments[0]);
    weights[0] -= state.first_moments[0];
  }
};

// `optimizer` with a weight average over two steps.
class AveragingOptimizer final : public Optimizer {
 public:
  explicit AveragingOptimizer(std::unique_ptr<Optimizer> optimizer) : optimizer_(std::move(optimizer)) {}

  OptimizerTraits get_traits() const override { return {.averaging_rate = 0.5}; }

  void apply_update(const ReducedSums& sums, OptimizerState& state, std::span<float> weights) const override {
    optimizer_->apply_update(sums, state, weights);
  }

  void assign_buffers(const ReducedSums& sums, std::span<float> weights) const override {
    optimizer_->assign_buffers(sums, weights);
  }

 private:
  std::unique_ptr<Optimizer> optimizer_;
};

// Minimizes a quadratic of the first weight, whose free oscillation has a period of about 14 steps.
// `stale_share` of its gradient has the ages 1 to 8. Returns the last amplitude over the first.
double measure_amplitude_growth(float stale_share, double compensation_gain) {
  const MomentumOptimizer optimizer;
  WeightUpdater updater(kSpec, optimizer, parse_model_state(kSpec, {}));
  const std::vector<float>& weights = updater.get_parameters().weights;
  const float initial_weight = weights[0];
  std::deque<float> earlier_weights(8, initial_weight);
  std::vector<float> gradient(weights.size());
  for (int step = 0; step < 300; ++step) {
    const float stale_weight = std::reduce(earlier_weights.begin(), earlier_weights.end()) / 8;
    gradient[0] = 3 * ((1 - stale_share) * weights[0] + stale_share * stale_weight);
    earlier_weights.pop_front();
    earlier_weights.push_back(weights[0]);
    updater.apply_update({gradient}, compensation_gain);
  }
  return std::ranges::max(earlier_weights) / std::abs(initial_weight);
}

TEST(WeightUpdaterTest, CompensationRemovesTheOscillationThatStaleGradientsCause) {
  EXPECT_LT(measure_amplitude_growth(0, 0), 0.01);
  EXPECT_LT(measure_amplitude_growth(0.2F, 0), 0.01);
  EXPECT_GT(measure_amplitude_growth(0.4F, 0), 100);
  EXPECT_LT(measure_amplitude_growth(0.4F, 1), 0.01);
  EXPECT_LT(measure_amplitude_growth(0, 1), 0.01);
}

TEST(WeightUpdaterTest, TheStoredModelIsTheAverageAndTrainingContinuesFromTheLatestWeights) {
  const AveragingOptimizer optimizer(make_adam(kSpec));
  proto::ModelState state = parse_model_state(kSpec, {});
  const float initial_weight = load_parameters(kSpec, state).weights[0];
  const std::vector<float> gradient(get_weight_count(kSpec), 1);
  // Adam's steps have the size of its rate, 0.01. The average omits the initial weights.
  for (const double expected_change : {-0.01, -0.015, -0.0225}) {
    WeightUpdater updater(kSpec, optimizer, state);
    updater.apply_update({gradient}, /*compensation_gain=*/1);
    updater.store_state(state);
    EXPECT_NEAR(load_parameters(kSpec, state).weights[0] - initial_weight, expected_change, 1e-6);
  }
  state.add_training_weights(0);
  EXPECT_THAT([&] { WeightUpdater(kSpec, optimizer, state); },
              throws_error(ErrorCode::kCorruption, "training_weights"));
}

TEST(WeightUpdaterTest, BuffersAreNeitherAveragedNorCompensated) {
  ModelSpec spec = kSpec;
  spec.config.model = kProgramModel;
  spec.config.program =
      R"({"version": 1, "class": "Counter", "training": {"scores": 2}, "evaluation": {"scores": 2},
      "tensors": [{"key": "a", "shape": [2, 1], "trainable": true}, {"key": "b", "shape": [], "update": 3},
                  {"key": "c", "shape": [], "alias_of": 1}],
      "values": [["features", "node", 1, []], ["tensor", "global", 2, [], [0]], ["linear", "node", 2, [0, 1]],
                 ["sum_rows", "global", 1, [0]]]})";
  attach_program(spec);
  ThreadPool pool(1);
  const AveragingOptimizer optimizer(make_optimizer(spec, pool));
  WeightUpdater updater(spec, optimizer, parse_model_state(spec, {}));
  updater.apply_update({std::vector<float>{1, 1, 0, 0}});
  for (const float buffer : {1.0F, 100.0F, 2.0F}) {
    updater.apply_update({std::vector<float>{1, 1, buffer, 0}},
                         /*compensation_gain=*/1);
    const std::vector<float>& weights = updater.get_parameters().weights;
    EXPECT_THAT(weights, testing::ElementsAre(testing::_, testing::_, buffer, buffer));
    EXPECT_THAT(std::vector(updater.get_model_weights().begin(), updater.get_model_weights().end()),
                testing::ElementsAre(testing::Gt(weights[0]), testing::Gt(weights[1]), buffer, buffer));
  }
}

}  // namespace
}  // namespace halograph
