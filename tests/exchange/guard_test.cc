#include "exchange/guard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::StartsWith;

// What a stale step observes. Fresh steps have loss 1.
using Scenario = std::function<StepObservation(Step step)>;

// Returns the decisions by step. The guard is rebuilt from its serialized state at every step.
std::map<Step, std::string> run_guard(Step step_count, const Scenario& observe_stale_step) {
  const ModelSpec spec = {.config = {.steps = step_count}, .output_count = 16};
  std::map<Step, std::string> decisions;
  Bytes state;
  for (Step step = 0; step < step_count; ++step) {
    Guard guard(spec, state);
    std::string decision = guard.is_trial_due(step) ? guard.run_trial(step, observe_stale_step) : "";
    decision +=
        guard.observe_step(step, guard.is_fresh() ? StepObservation{1, {0, 0}} : observe_stale_step(step));
    if (!decision.empty()) {
      decisions[step] = decision;
    }
    state = guard.serialize_state();
  }
  return decisions;
}

StepObservation observe_curvature(double curvature) { return {1, {-0.02, curvature}}; }

TEST(GuardTest, NeverInterruptsAJobWithinTheLimits) {
  EXPECT_THAT(run_guard(20'000, [](Step) { return observe_curvature(0.039); }), testing::IsEmpty());
}

TEST(GuardTest, NoticesCurvatureOrARisingLossLateInALongJob) {
  EXPECT_THAT(run_guard(10'000, [](Step step) { return observe_curvature(step >= 9'900 ? 0.5 : 0); }),
              ElementsAre(Pair(9'900, HasSubstr("curvature behind the stale rows of layer 1"))));
  EXPECT_THAT(run_guard(10'000, [](Step step) { return StepObservation{step >= 9'900 ? 1.2 : 1, {0, 0}}; }),
              ElementsAre(Pair(9'900, HasSubstr("training loss has risen by 5.0%"))));
}

TEST(GuardTest, NegativeCurvatureHasItsOwnLimit) {
  EXPECT_THAT(run_guard(400, [](Step) { return observe_curvature(-0.059); }), testing::IsEmpty());
  EXPECT_THAT(run_guard(400, [](Step) { return observe_curvature(-0.061); }),
              ElementsAre(Pair(testing::_, HasSubstr("(limit -6.0%)"))));
}

TEST(GuardTest, FailedTrialsBecomeRarer) {
  const auto stays_fresh = StartsWith("stays fresh: after 1 discarded");
  EXPECT_THAT(run_guard(3'000, [](Step) { return observe_curvature(std::nan("")); }),
              ElementsAre(Pair(0, StartsWith("switches to fresh")), Pair(201, stays_fresh),
                          Pair(601, stays_fresh), Pair(1'401, stays_fresh)));
}

TEST(GuardTest, ReturnsAfterATrialAndStillEndsFresh) {
  EXPECT_THAT(
      run_guard(1'000, [](Step step) { return observe_curvature(step == 9 ? 1 : 0); }),
      ElementsAre(Pair(9, StartsWith("switches to fresh")), Pair(210, StartsWith("trial")),
                  Pair(257, StartsWith("returns to stale")), Pair(799, HasSubstr("also ends with it"))));
}

TEST(GuardTest, ReturningNeedsHalfTheLimitAndALossThatKeepsUp) {
  EXPECT_THAT(run_guard(700, [](Step step) { return observe_curvature(step == 9 ? 1 : 0.03); }),
              ElementsAre(testing::_, Pair(210, HasSubstr("(limit 2.0%)"))));
  EXPECT_THAT(run_guard(700, [](Step step) { return StepObservation{1.03, {step == 9 ? 1.0 : 0, 0}}; }),
              ElementsAre(testing::_, Pair(210, StartsWith("trial")), Pair(257, StartsWith("stays fresh"))));
}

TEST(GuardTest, RefusesTheStateOfAnotherModel) {
  const Bytes state = Guard({.config = {.layers = 4}}, {}).serialize_state();
  EXPECT_THAT([&] { Guard({.config = {.layers = 3}}, state); },
              throws_error(ErrorCode::kCorruption, "guard state"));
}

}  // namespace
}  // namespace halograph
