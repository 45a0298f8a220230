#include "exchange/guard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::StartsWith;

// What a stale step observes. Fresh steps have loss 1.
using Scenario = std::function<StepObservation(Step step)>;

// Returns the decisions by step. The guard is rebuilt from its serialized state at every step.
std::map<Step, std::string> run_guard(Step step_count, const Scenario& observe_stale_step,
                                      double dropout = 0) {
  const ModelSpec spec = {.config = {.dropout = dropout, .steps = step_count}, .output_count = 16};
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
  EXPECT_THAT(run_guard(20'000, [](Step) { return observe_curvature(0.039); }), IsEmpty());
}

TEST(GuardTest, NoticesCurvatureOrARisingLossLateInALongJob) {
  EXPECT_THAT(run_guard(9'920, [](Step step) { return observe_curvature(step >= 9'900 ? 0.5 : 0); }),
              ElementsAre(Pair(9'900, HasSubstr("curvature behind the stale rows of layer 1"))));
  EXPECT_THAT(run_guard(9'920, [](Step step) { return StepObservation{step >= 9'900 ? 1.2 : 1, {0, 0}}; }),
              ElementsAre(Pair(9'900, HasSubstr("training loss has risen by 5.0%"))));
}

TEST(GuardTest, NegativeCurvatureHasItsOwnLimit) {
  EXPECT_THAT(run_guard(400, [](Step) { return observe_curvature(-0.059); }), IsEmpty());
  EXPECT_THAT(run_guard(50, [](Step) { return observe_curvature(-0.061); }),
              ElementsAre(Pair(_, HasSubstr("(limit -6.0%)"))));
}

// The first losses of 256 features and hidden 256 are like these, in synchronous training too.
TEST(GuardTest, IgnoresTheRisingLossOfAFreshWarmUp) {
  const Scenario observe_step = [](Step step) {
    return StepObservation{step == 1 ? 4.5 : 2.8, {0, 0}, step > 8};
  };
  EXPECT_THAT(run_guard(400, observe_step), IsEmpty());
}

TEST(GuardTest, ALargeFirstChangeOfTheLossEndsAStaleStart) {
  const auto run_from_loss = [](double first_loss) {
    return run_guard(30, [=](Step step) { return StepObservation{step == 0 ? first_loss : 3, {0, 0}}; });
  };
  EXPECT_THAT(run_from_loss(6), ElementsAre(Pair(1, HasSubstr("changed the training loss by -50.0%"))));
  EXPECT_THAT(run_from_loss(2), ElementsAre(Pair(1, HasSubstr("changed the training loss by +50.0%"))));
  EXPECT_THAT(run_from_loss(3.3), IsEmpty());
}

TEST(GuardTest, ALaterInitialUpdateMayLowerTheLossButNotRaiseIt) {
  const auto run_to_loss = [](double loss) {
    return run_guard(30, [=](Step step) { return StepObservation{step < 3 ? 3 : loss, {0, 0}}; });
  };
  EXPECT_THAT(run_to_loss(4.5), ElementsAre(Pair(3, HasSubstr("changed the training loss by +50.0%"))));
  EXPECT_THAT(run_to_loss(1.5), IsEmpty());
}

TEST(GuardTest, ALossThatCollapsesEndsAStalePeriodOnlyEarlyInTheJob) {
  const auto collapse_from = [](Step first_step) {
    return [=](Step step) {
      return StepObservation{2 * std::pow(0.87, std::max<Step>(step - first_step, 0)), {0, 0}};
    };
  };
  EXPECT_THAT(run_guard(40, collapse_from(0)),
              ElementsAre(Pair(testing::Le(10), HasSubstr("within a staleness window (limit 33.3%)"))));
  EXPECT_THAT(run_guard(200, collapse_from(50)), IsEmpty());
}

// The loss falls by 0.16 per staleness window until `last_step`.
Scenario observe_falling_loss(Step last_step) {
  return [last_step](Step step) {
    return StepObservation{5 - 0.02 * static_cast<double>(std::min(step, last_step)), {0.3, 0}};
  };
}

TEST(GuardTest, AllowsCurvatureOnlyWhileTheLossFallsEarlyInTheJob) {
  const auto alarm_between = [](Step first_step, Step last_step) {
    return ElementsAre(
        Pair(testing::AllOf(testing::Ge(first_step), testing::Le(last_step)), HasSubstr("curvature")));
  };
  EXPECT_THAT(run_guard(30, observe_falling_loss(0)), alarm_between(5, 10));
  EXPECT_THAT(run_guard(60, observe_falling_loss(30)), alarm_between(35, 50));
  EXPECT_THAT(run_guard(90, observe_falling_loss(200)), alarm_between(60, 90));
}

TEST(GuardTest, StrongDropoutStartsFreshUntilATrialPasses) {
  const Scenario observe_step = [](Step) { return StepObservation{1, {0, 0}}; };
  EXPECT_THAT(run_guard(400, observe_step, 0.3), IsEmpty());
  EXPECT_THAT(run_guard(400, observe_step, 0.5), ElementsAre(Pair(32, StartsWith("returns to stale"))));
  for (const auto& [learning_rate, expected_step] : {std::pair{0.003, 112}, {0.0, 128}, {1e6, 8}}) {
    const Guard guard({.config = {.dropout = 0.5, .learning_rate = learning_rate}}, {});
    EXPECT_TRUE(guard.is_fresh());
    EXPECT_FALSE(guard.is_trial_due(expected_step - 1));
    EXPECT_TRUE(guard.is_trial_due(expected_step));
  }
}

TEST(GuardTest, FailedTrialsBecomeRarer) {
  const auto stays_fresh = StartsWith("stays fresh: after 1 discarded");
  EXPECT_THAT(run_guard(3'000, [](Step) { return observe_curvature(std::nan("")); }),
              ElementsAre(Pair(0, StartsWith("switches to fresh")), Pair(40, stays_fresh),
                          Pair(136, stays_fresh), Pair(424, stays_fresh), Pair(1'288, stays_fresh)));
}

TEST(GuardTest, RareAlarmsCostFewFreshStepsEach) {
  const auto switches = StartsWith("switches to fresh");
  const auto returns = StartsWith("returns to stale");
  const auto alarm_every = [](Step interval) {
    return [interval](Step step) { return observe_curvature(step % interval == 7 ? 1 : 0); };
  };
  EXPECT_THAT(run_guard(900, alarm_every(400)),
              ElementsAre(Pair(7, switches), Pair(40, returns), Pair(407, switches), Pair(440, returns),
                          Pair(807, switches), Pair(840, returns)));
  EXPECT_THAT(run_guard(160, alarm_every(80)),
              ElementsAre(Pair(7, switches), Pair(40, returns), Pair(87, switches)));
}

TEST(GuardTest, ReturningNeedsHalfTheLimits) {
  EXPECT_THAT(run_guard(100, [](Step step) { return observe_curvature(step == 9 ? 1 : 0.03); }),
              ElementsAre(_, Pair(48, HasSubstr("(limit 2.0%)"))));
  EXPECT_THAT(
      run_guard(100,
                [](Step step) { return StepObservation{step > 9 ? 1.02 : 1, {step == 9 ? 1.0 : 0, 0}}; }),
      ElementsAre(_, Pair(48, HasSubstr("(limit 1.5%)"))));
}

TEST(GuardTest, DecisionsDoNotDependOnTheStepCount) {
  const Scenario observe_step = [](Step step) { return observe_curvature(step % 150 == 9 ? 1 : 0); };
  const std::map<Step, std::string> decisions = run_guard(3'000, observe_step);
  for (const Step step_count : {50, 200, 700, 2'000}) {
    EXPECT_EQ(run_guard(step_count, observe_step),
              std::map(decisions.begin(), decisions.lower_bound(step_count)));
  }
}

TEST(GuardTest, RefusesTheStateOfAnotherModel) {
  const Bytes state = Guard({.config = {.layers = 4}}, {}).serialize_state();
  EXPECT_THAT([&] { Guard({.config = {.layers = 3}}, state); },
              throws_error(ErrorCode::kCorruption, "guard state"));
}

}  // namespace
}  // namespace halograph
