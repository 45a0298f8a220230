#include "training/accuracy_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <map>

#include "common/random.h"
#include "tests/support/error_matchers.h"
#include "training/evaluator.h"

namespace halograph {
namespace {

using testing::_;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::StartsWith;

// What a stale step observes. A fresh step has the same loss and no curvature.
using Scenario = std::function<StepObservation(Step step)>;

struct PolicyRun {
  std::map<Step, std::string> decisions;
  std::vector<Step> validated_steps;
  // These are indexed by step.
  std::vector<ExchangeMode> modes;
  std::vector<double> factors;
  std::vector<double> averaging_rates;
  std::vector<double> gains;
};

// The loss scale is at least 0.92. The policy is rebuilt from its stored state at every step. Unless the
// scenario has evaluated losses, an evaluation shows no generalization gap and no validation error.
PolicyRun run_configured_policy(Step step_count, const Scenario& observe_step, const JobConfig& config,
                                const OptimizerTraits& traits = {}, bool has_stale_rows = true) {
  PolicyRun run;
  proto::ModelState state;
  for (Step step = 0; step < step_count; state.set_step(++step)) {
    AccuracyPolicy policy({.config = config, .output_count = 16}, traits, has_stale_rows);
    policy.restore_state(state);
    const ExchangeMode mode = run.modes.emplace_back(policy.get_mode());
    StepObservation observation = observe_step(step);
    if (mode == ExchangeMode::kFresh) {
      observation.curvatures = {0, 0};
      observation.has_stale_rows = false;
    }
    if (policy.needs_evaluated_losses()) {
      run.validated_steps.push_back(step);
      if (!observation.evaluated_losses) {
        observation.evaluated_losses = {observation.loss, observation.loss};
      }
    } else {
      observation.evaluated_losses.reset();
    }
    const UpdateDecision decision = policy.observe_step(observation);
    if (!decision.description.empty()) {
      run.decisions[step] = decision.description;
    }
    run.factors.push_back(decision.learning_rate_factor);
    run.averaging_rates.push_back(decision.averaging_rate);
    run.gains.push_back(decision.compensation_gain);
    policy.store_state(state);
  }
  return run;
}

// Without the synchronous start.
PolicyRun run_policy(Step step_count, const Scenario& observe_step, JobConfig config = {},
                     const OptimizerTraits& traits = {}, bool has_stale_rows = true) {
  config.synchronous_steps = 0;
  return run_configured_policy(step_count, observe_step, config, traits, has_stale_rows);
}

Scenario observe_curvatures(std::function<double(Step)> get_curvature) {
  return [get_curvature = std::move(get_curvature)](Step step) {
    return StepObservation{1, {-0.02, get_curvature(step)}};
  };
}

Scenario observe_losses(std::function<double(Step)> get_loss) {
  return [get_loss = std::move(get_loss)](Step step) { return StepObservation{get_loss(step), {0, 0}}; };
}

// It falls by 28% per 32 steps, which lets a default job use stale rows.
double get_steady_loss(Step step) { return std::pow(0.99, step); }

// The speculative period of a default job ends at step 384.
Scenario observe_falling_losses(std::function<double(Step)> get_factor) {
  return observe_losses([get_factor = std::move(get_factor)](Step step) {
    return get_steady_loss(step - 400) * get_factor(step);
  });
}

double draw_noise(Step step) { return convert_to_unit_interval(hash_keys(0, step)); }

const auto kSwitchesToFresh = StartsWith("switches to fresh");
const auto kReturnsToStale = StartsWith("returns to stale");

TEST(ExchangeModeTest, AJobWithinTheLimitsStaysStale) {
  EXPECT_THAT(run_policy(20'000, observe_curvatures([](Step) { return 0.039; })).modes,
              Each(ExchangeMode::kStale));
}

TEST(ExchangeModeTest, NoticesCurvatureOrARisingLossLateInALongJob) {
  EXPECT_THAT(
      run_policy(9'920, observe_curvatures([](Step step) { return step >= 9'900 ? 1 : 0; })).decisions,
      ElementsAre(Pair(9'900, HasSubstr("curvature behind the stale rows of layer 1"))));
  EXPECT_THAT(run_policy(9'920, observe_losses([](Step step) { return step >= 9'900 ? 1.2 : 1; })).decisions,
              ElementsAre(Pair(9'900, HasSubstr("training loss has risen by 5.0%"))));
}

TEST(ExchangeModeTest, ARiseOfASmallLossIsAnAlarmOnlyWithoutDropout) {
  const Scenario scenario = observe_falling_losses([](Step step) { return step >= 400 ? 0.0026 : 0.002; });
  for (const JobConfig& config : {JobConfig{}, JobConfig{.synchronous_steps = 128}}) {
    EXPECT_THAT(run_configured_policy(420, scenario, config).decisions,
                ElementsAre(Pair(127, kReturnsToStale), Pair(400, HasSubstr("training loss has risen"))));
  }
  EXPECT_THAT(run_configured_policy(420, scenario, {.dropout = 0.1}).decisions,
              ElementsAre(Pair(127, kReturnsToStale)));
}

TEST(ExchangeModeTest, TheCurvatureLimitOfADefaultJobFollowsASmallLossUnlessDropoutAddsNoise) {
  const Scenario scenario = [](Step step) {
    const double loss = 0.2 * get_steady_loss(step - 200);
    return StepObservation{loss, {0, step >= 200 ? 0.015 * loss : 0}};
  };
  for (const double dropout : {0.0, 0.01}) {
    EXPECT_THAT(run_configured_policy(220, scenario, {.dropout = dropout}).decisions,
                ElementsAre(Pair(127, kReturnsToStale), Pair(_, HasSubstr("curvature"))));
  }
  EXPECT_THAT(run_configured_policy(220, scenario, {.dropout = 0.1}).decisions,
              ElementsAre(Pair(127, kReturnsToStale)));
}

TEST(ExchangeModeTest, NegativeCurvatureIsNoAlarm) {
  EXPECT_THAT(run_policy(400, observe_curvatures([](Step) { return -1; })).decisions, IsEmpty());
}

// The first losses of 256 features and hidden 256 at rate 0.01 are like these, in synchronous training too.
TEST(ExchangeModeTest, ARiseInTheFirstUpdatesEndsAStaleStartButNotAFreshOne) {
  const Scenario scenario = observe_losses([](Step step) { return step == 1 ? 4.2 : 2.8; });
  EXPECT_THAT(run_policy(400, scenario, {}, {.overshoots_initially = true}).decisions,
              ElementsAre(Pair(7, kReturnsToStale)));
  EXPECT_THAT(run_policy(8, scenario).decisions,
              ElementsAre(Pair(1, HasSubstr("the training loss by +50.0%"))));
}

TEST(ExchangeModeTest, ALossThatCollapsesIsAnAlarmOnlyEarlyAndOnlyIfTheOptimizerDoesNotExpectIt) {
  const auto collapse_from = [](Step first_step, double ratio) {
    return observe_losses(
        [=](Step step) { return 2 * std::pow(ratio, std::max<Step>(step - first_step, 0)); });
  };
  EXPECT_THAT(run_policy(30, collapse_from(0, 0.87)).decisions,
              ElementsAre(Pair(testing::Le(10), HasSubstr("within a staleness window (limit 33.3%)"))));
  EXPECT_THAT(run_policy(30, collapse_from(0, 0.5)).decisions,
              ElementsAre(Pair(1, HasSubstr("the training loss by -50.0%"))));
  EXPECT_THAT(run_policy(200, collapse_from(50, 0.87)).decisions, IsEmpty());
  EXPECT_THAT(run_policy(200, collapse_from(0, 0.5), {}, {.has_fast_start = true}).decisions, IsEmpty());
}

TEST(SynchronousStartTest, ItsLengthFollowsTheOptimizerUnlessTheJobSetsIt) {
  const auto count_fresh_steps = [](const JobConfig& config, const OptimizerTraits& traits = {}) {
    return std::ranges::count(
        run_configured_policy(7'000, observe_falling_losses([](Step) { return 1; }), config, traits).modes,
        ExchangeMode::kFresh);
  };
  EXPECT_EQ(count_fresh_steps({}), 128);
  EXPECT_EQ(count_fresh_steps({}, {.time_scale = 160}), 640);
  EXPECT_EQ(count_fresh_steps({}, {.time_scale = HUGE_VAL}), 6'400);
  EXPECT_EQ(count_fresh_steps({.warmup_steps = 40}), 168);
  EXPECT_EQ(count_fresh_steps({.staleness = 20}), 140);
  EXPECT_EQ(count_fresh_steps({.synchronous_steps = 16}), 16);
  EXPECT_EQ(count_fresh_steps({.synchronous_steps = 0}), 0);
  EXPECT_EQ(count_fresh_steps({.guard = false}), 0);
  EXPECT_EQ(count_fresh_steps({.guard = false, .synchronous_steps = 16}), 16);
}

TEST(SynchronousStartTest, DampingAndAveragingBeginAfterItAndContinueInLaterFreshPeriods) {
  const Scenario scenario = observe_losses([](Step step) { return step == 50 || step == 250 ? 1.5 : 1; });
  for (const bool has_stale_rows : {true, false}) {
    const PolicyRun run = run_configured_policy(260, scenario, {.synchronous_steps = 128},
                                                {.overshoots_initially = true}, has_stale_rows);
    EXPECT_THAT(std::span(run.factors).first(250), Each(1));
    EXPECT_THAT(std::span(run.averaging_rates).first(128), Each(1));
    EXPECT_THAT(std::span(run.modes).subspan(251), Each(ExchangeMode::kFresh));
    EXPECT_THAT(std::span(run.factors).subspan(250), Each(testing::Lt(1)));
    EXPECT_THAT(std::span(run.averaging_rates).subspan(128), Each(testing::Lt(1)));
  }
}

TEST(SynchronousStartTest, AnUpdateThatRaisesTheLossKeepsTheJobSynchronous) {
  const Scenario scenario = observe_falling_losses([](Step step) { return step % 128 == 127 ? 1.0111 : 1; });
  for (const bool has_stale_rows : {true, false}) {
    const PolicyRun run = run_configured_policy(7'000, scenario, {}, {}, has_stale_rows);
    EXPECT_THAT(run.decisions, ElementsAre(Pair(127, StartsWith("stays fresh: a synchronous update"))));
    EXPECT_THAT(run.modes, Each(ExchangeMode::kFresh));
    EXPECT_THAT(run.factors, Each(1));
    EXPECT_THAT(run.averaging_rates, Each(1));
  }
}

TEST(SynchronousStartTest, InitialAndLaterIncreasesDoNotKeepTheJobSynchronous) {
  const std::map<Step, double> losses = {{8, 1.1}, {400, 1.5}, {410, 1.5}};
  const Scenario scenario =
      observe_falling_losses([&](Step step) { return losses.contains(step) ? losses.at(step) : 1; });
  EXPECT_THAT(
      run_configured_policy(500, scenario, {}).decisions,
      ElementsAre(Pair(127, kReturnsToStale), Pair(400, kSwitchesToFresh), Pair(439, kReturnsToStale)));
}

TEST(SynchronousStartTest, APlateauKeepsTheJobSynchronousEvenIfItEndsDuringTheStart) {
  const Scenario scenario =
      observe_losses([](Step step) { return std::pow(0.99, std::max<Step>(step - 70, 0)); });
  for (const bool has_stale_rows : {true, false}) {
    const PolicyRun run = run_configured_policy(1'000, scenario, {}, {}, has_stale_rows);
    EXPECT_THAT(run.decisions,
                ElementsAre(Pair(32, StartsWith("stays fresh: the training loss is on a plateau"))));
    EXPECT_THAT(run.modes, Each(ExchangeMode::kFresh));
    EXPECT_THAT(run.averaging_rates, Each(1));
  }
  EXPECT_THAT(run_configured_policy(300, scenario, {.synchronous_steps = 128}).decisions,
              ElementsAre(Pair(127, kReturnsToStale)));
  EXPECT_THAT(run_configured_policy(300, scenario, {.warmup_steps = 48}).decisions,
              ElementsAre(Pair(175, kReturnsToStale)));
}

TEST(SynchronousStartTest, APlateauIsRelativeToTheLossAndTheTimeScaleAndCountsOnlyUntilTheSpeculationEnds) {
  const auto list_decisions = [](double ratio, Step end_step, const OptimizerTraits& traits = {}) {
    const Scenario scenario =
        observe_losses([=](Step step) { return std::pow(ratio, std::min(step, end_step)); });
    return run_configured_policy(700, scenario, {}, traits).decisions;
  };
  const auto stays_fresh = ElementsAre(Pair(_, HasSubstr("plateau")));
  EXPECT_THAT(list_decisions(0.99, 80), stays_fresh);
  EXPECT_THAT(list_decisions(0.99, 384), ElementsAre(Pair(127, kReturnsToStale)));
  EXPECT_THAT(list_decisions(0.9, 700), ElementsAre(Pair(127, kReturnsToStale)));
  EXPECT_THAT(list_decisions(0.998, 700), stays_fresh);
  EXPECT_THAT(list_decisions(0.998, 700, {.time_scale = 160}), ElementsAre(Pair(639, kReturnsToStale)));
}

// Each loss is multiplied by its ratio in every step.
Scenario observe_both_losses(double train_ratio, double validation_ratio) {
  return [=](Step step) {
    return StepObservation{
        std::pow(train_ratio, step),
        {0, 0},
        true,
        EvaluatedLosses{std::pow(train_ratio, step), 2 * std::pow(validation_ratio, step)}};
  };
}

TEST(SynchronousStartTest, AGeneralizationGapKeepsTheJobSynchronous) {
  for (const Scenario& scenario : {observe_both_losses(0.995, 1.002), observe_both_losses(0.998, 0.999),
                                   observe_both_losses(0.99, 1.002), observe_both_losses(0.998, 0.98)}) {
    const PolicyRun run = run_configured_policy(300, scenario, {});
    EXPECT_THAT(run.decisions, ElementsAre(Pair(127, StartsWith("stays fresh: the validation loss is"))));
    EXPECT_THAT(run.modes, Each(ExchangeMode::kFresh));
    EXPECT_THAT(run.averaging_rates, Each(1));
  }
}

TEST(SynchronousStartTest, AJobWithoutValidationNodesStaysSynchronous) {
  AccuracyPolicy policy({}, {}, /*has_stale_rows=*/true);
  policy.restore_state({});
  std::string decisions;
  for (Step step = 0; step < 128; ++step) {
    decisions += policy.observe_step({std::pow(0.99, step), {0, 0}, false}).description;
  }
  EXPECT_THAT(decisions, StartsWith("stays fresh: no validation loss"));
  EXPECT_EQ(policy.get_mode(), ExchangeMode::kFresh);
}

TEST(SynchronousStartTest, OnlyAnUndecidedAutomaticStartNeedsValidationLosses) {
  const auto list_steps = [](const JobConfig& config, double train_ratio = 0.99) {
    return run_configured_policy(300, observe_both_losses(train_ratio, 1), config).validated_steps;
  };
  EXPECT_THAT(list_steps({}), ElementsAre(127));
  EXPECT_THAT(list_steps({.warmup_steps = 48}), ElementsAre(175));
  EXPECT_THAT(list_steps({.synchronous_steps = 128}), IsEmpty());
  EXPECT_THAT(list_steps({.staleness = 0}), IsEmpty());
  EXPECT_THAT(list_steps({}, /*train_ratio=*/1), IsEmpty());
}

// The validation loss is `validation_factor` times the training loss.
Scenario observe_generalization(std::function<double(Step)> get_loss, double validation_factor = 1.04) {
  return [get_loss = std::move(get_loss), validation_factor](Step step) {
    const double loss = get_loss(step);
    return StepObservation{loss, {0, 0}, true, EvaluatedLosses{loss, validation_factor * loss}};
  };
}

TEST(SynchronousStartTest, ItEndsOnlyWithEveryKindOfEvidence) {
  EXPECT_THAT(run_configured_policy(130, observe_generalization(get_steady_loss), {}).decisions,
              ElementsAre(Pair(127, kReturnsToStale)));
  const auto get_slow_loss = [](Step step) {
    return std::pow(0.98, std::min<Step>(step, 60)) * std::pow(0.9925, step);
  };
  const auto get_late_loss = [](Step step) {
    return std::pow(0.997, step) * get_steady_loss(std::max<Step>(step - 100, 0));
  };
  const auto get_fluctuating_loss = [](Step step) {
    return get_steady_loss(step) + (step == 9 ? 0.0102 : 0);
  };
  for (const Scenario& scenario :
       {observe_generalization(get_steady_loss, 1.06), observe_generalization(get_steady_loss, 0.94),
        observe_generalization(get_fluctuating_loss), observe_generalization(get_slow_loss),
        observe_generalization(get_late_loss)}) {
    EXPECT_THAT(run_configured_policy(130, scenario, {}).modes, Each(ExchangeMode::kFresh));
  }
}

TEST(SynchronousStartTest, ItNeverEndsIfACheckpointCannotHoldTheRollbackState) {
  // These have 33 and 60 million weights.
  const JobConfig storable = {.layers = 3, .hidden = 4000};
  const JobConfig oversized = {.layers = 3, .hidden = 5500};
  const Scenario scenario = observe_generalization(get_steady_loss);

  EXPECT_THAT(run_configured_policy(130, scenario, storable).decisions,
              ElementsAre(Pair(127, kReturnsToStale)));
  EXPECT_THAT(run_configured_policy(130, scenario, oversized).decisions,
              ElementsAre(Pair(_, HasSubstr("a checkpoint cannot hold this model"))));
}

TEST(ExchangeModeTest, ALossThatBecomesNegativeEndsStaleRowsDampingAndAveraging) {
  const PolicyRun run =
      run_configured_policy(400, observe_generalization([](Step step) {
                              return 1 - static_cast<double>(step) / 200 + (step == 300 ? 0.1 : 0);
                            }),
                            {});
  EXPECT_THAT(run.decisions, ElementsAre(Pair(127, kReturnsToStale), Pair(201, HasSubstr("is negative"))));
  EXPECT_THAT(std::span(run.modes).subspan(202), Each(ExchangeMode::kFresh));
  EXPECT_THAT(run.factors, Each(1));
  EXPECT_THAT(std::span(run.averaging_rates).subspan(202), Each(1));
}

TEST(ExchangeModeTest, TheScaleOfALossOtherThanTheCrossEntropyChangesNoDecision) {
  const auto run_scaled_job = [](int exponent) {
    const Scenario scenario = [=](Step step) {
      const double loss = std::ldexp(get_steady_loss(step) * (step == 450 ? 1.2 : 1), exponent);
      return StepObservation{loss, {0, step == 200 ? loss : 0}};
    };
    const PolicyRun run = run_configured_policy(500, scenario, {.dropout = 0.1, .loss = "focal"});
    return std::tuple(run.decisions, run.factors, run.averaging_rates, run.gains);
  };
  EXPECT_THAT(std::get<0>(run_scaled_job(0)), testing::Contains(Pair(200, kSwitchesToFresh)));
  for (const int exponent : {-40, -12, -1, 20}) {
    EXPECT_EQ(run_scaled_job(exponent), run_scaled_job(0)) << "exponent=" << exponent;
  }
}

TEST(ExchangeModeTest, NoStepOnANewMapIsStaleAboveTheLimitOnDropoutNoise) {
  const ModelSpec spec = {.config = {.layers = 4, .dropout = 0.5}};
  proto::ModelState state;
  state.set_step(200);
  state.mutable_accuracy_policy()->mutable_stale_rows()->set_end_step(128);
  for (const double cut_edge_share : {0.04, 0.05}) {
    AccuracyPolicy policy(spec, {}, /*has_stale_rows=*/true, cut_edge_share);
    policy.restore_state(state);
    EXPECT_EQ(policy.get_mode(), cut_edge_share < 0.045 ? ExchangeMode::kStale : ExchangeMode::kFresh);
    EXPECT_EQ(policy.observe_step({1, {0, 0, 0}, false}).description.starts_with("stays fresh: the dropout"),
              cut_edge_share > 0.045);
  }
}

TEST(ExchangeModeTest, NoStepOfADefaultJobIsStaleAboveTheLimitOnTheCut) {
  for (const Step step : {127, 200}) {
    proto::ModelState state;
    state.set_step(step);
    state.mutable_accuracy_policy()->mutable_stale_rows()->set_end_step(128);
    AccuracyPolicy policy({}, {}, /*has_stale_rows=*/true, /*cut_edge_share=*/0.21);
    policy.restore_state(state);
    EXPECT_EQ(policy.get_mode(), ExchangeMode::kFresh);
    EXPECT_THAT(policy.observe_step({0, {0, 0}, false}).description,
                StartsWith("stays fresh: 21.0% of the edges are cut"));
    policy.store_state(state);
    EXPECT_EQ(stays_synchronous(state), step == 127);
  }
}

TEST(SynchronousStartTest, OnlyLayersThatAverageWithFixedWeightsEndAnAutomaticOne) {
  const Scenario scenario = observe_generalization(get_steady_loss);
  for (const char* model : {"sage", "gcn"}) {
    EXPECT_THAT(run_configured_policy(130, scenario, {.model = model}).decisions,
                ElementsAre(Pair(127, kReturnsToStale)));
  }
  for (const char* model : {"gin", "gine", "gat", "gatv2", "transformer", kProgramModel}) {
    EXPECT_THAT(run_configured_policy(130, scenario, {.model = model}).decisions,
                ElementsAre(Pair(0, HasSubstr("this kind of model"))));
    EXPECT_THAT(run_configured_policy(130, scenario, {.model = model, .synchronous_steps = 128}).decisions,
                ElementsAre(Pair(127, kReturnsToStale)));
  }
}

TEST(SynchronousStartTest, AJobThatAnEarlierReleaseLetEndItKeepsItsStaleRows) {
  proto::ModelState state;
  state.set_step(70);
  state.mutable_accuracy_policy()->mutable_stale_rows()->set_end_step(64);
  AccuracyPolicy policy({.config = {.model = "gin"}}, {}, /*has_stale_rows=*/true);
  policy.restore_state(state);
  EXPECT_EQ(policy.get_mode(), ExchangeMode::kStale);
  EXPECT_EQ(policy.observe_step({0, {0, 0}}).description, "");
}

TEST(SynchronousStartTest, OneThatIsTooShortForANewLearningRateKeepsTheJobSynchronous) {
  const auto get_last_decision = [](double new_time_scale) {
    proto::ModelState state;
    std::string description;
    for (Step step = 0; step < 128; state.set_step(++step)) {
      AccuracyPolicy policy({}, {.time_scale = step < 100 ? 32 : new_time_scale}, /*has_stale_rows=*/true);
      policy.restore_state(state);
      description = policy.observe_step(observe_generalization(get_steady_loss)(step)).description;
      policy.store_state(state);
    }
    return description;
  };
  EXPECT_THAT(get_last_decision(64), StartsWith("stays fresh: the synchronous start had 128 steps"));
  EXPECT_THAT(get_last_decision(16), kReturnsToStale);
}

TEST(SynchronousStartTest, APlateauThatBeginsInItsSecondHalfKeepsTheJobSynchronous) {
  for (const Step plateau_step : {55, 70, 100, 116}) {
    const Scenario scenario =
        observe_generalization([=](Step step) { return std::pow(0.99, std::min(step, plateau_step)); });
    EXPECT_THAT(run_configured_policy(130, scenario, {}).decisions,
                ElementsAre(Pair(testing::Gt(plateau_step), HasSubstr("plateau"))));
  }
}

TEST(SpeculationTest, ALossThatLevelsOffMakesTheJobSynchronous) {
  const auto list_decisions = [](Step slow_step, double slow_ratio) {
    const Scenario scenario = observe_losses([=](Step step) {
      return get_steady_loss(std::min(step, slow_step)) *
             std::pow(slow_ratio, std::max<Step>(step - slow_step, 0));
    });
    return run_configured_policy(1'000, scenario, {}).decisions;
  };
  const auto returns_to_stale = Pair(127, kReturnsToStale);
  const auto reports_plateau = testing::ContainsRegex("^stays fresh: .*plateau");
  EXPECT_THAT(list_decisions(128, 0.9993), ElementsAre(returns_to_stale));
  EXPECT_THAT(list_decisions(128, 0.9995), ElementsAre(returns_to_stale, Pair(255, reports_plateau)));
  EXPECT_THAT(list_decisions(128, 1), ElementsAre(returns_to_stale, Pair(191, reports_plateau)));
  EXPECT_THAT(list_decisions(310, 1), ElementsAre(returns_to_stale, Pair(383, reports_plateau)));
  EXPECT_THAT(list_decisions(384, 1), ElementsAre(returns_to_stale));
}

TEST(SpeculationTest, ASpikeMakesTheJobSynchronousAndIsNotDamped) {
  const PolicyRun run = run_configured_policy(
      500, observe_falling_losses([](Step step) { return step % 200 == 0 ? 1.2 : 1; }), {});
  EXPECT_THAT(run.decisions,
              ElementsAre(Pair(127, kReturnsToStale),
                          Pair(200, StartsWith("stays fresh: the training loss has a spike"))));
  EXPECT_THAT(run.factors, Each(1));
  EXPECT_THAT(std::span(run.modes).subspan(201), Each(ExchangeMode::kFresh));
  EXPECT_THAT(std::span(run.averaging_rates).subspan(201), Each(1));
}

TEST(SpeculationTest, ALossThatLevelsOffWithTheLearningRateIsNoPlateau) {
  const Scenario scenario = [](Step step) {
    return StepObservation{.loss = get_steady_loss(std::min<Step>(step, 200)),
                           .curvatures = {0, 0},
                           .schedule_factor = step < 200 ? 1 : 0.1};
  };
  EXPECT_THAT(run_configured_policy(500, scenario, {}).decisions, ElementsAre(Pair(127, kReturnsToStale)));
}

TEST(SpeculationTest, AnIncompleteLastIntervalShowsAPlateauToo) {
  const auto list_decisions = [](Step plateau_step, double schedule_factor, double time_scale) {
    const Scenario scenario = [=](Step step) {
      return StepObservation{.loss = get_steady_loss(std::min(step, plateau_step)),
                             .curvatures = {0, 0},
                             .schedule_factor = step < 256 ? 1 : schedule_factor};
    };
    return run_configured_policy(500, scenario, {}, {.time_scale = time_scale}).decisions;
  };
  EXPECT_THAT(list_decisions(240, 0.3, 32), ElementsAre(_, Pair(383, HasSubstr("near a plateau"))));
  EXPECT_THAT(list_decisions(500, 0.3, 32), ElementsAre(Pair(127, kReturnsToStale)));
  // The steps 137 to 394 are three intervals of 65 steps, and 63 more.
  EXPECT_THAT(list_decisions(320, 1, 32.25), ElementsAre(_, Pair(393, HasSubstr("near a plateau"))));
}

TEST(SpeculationTest, OnlyASmallValidationErrorAtItsLastStepConfirmsIt) {
  const auto run_job = [](double validation_error) {
    const Scenario scenario = [=](Step step) {
      const double loss = get_steady_loss(step);
      return StepObservation{loss, {0, 0}, true, EvaluatedLosses{loss, loss, validation_error}};
    };
    return run_configured_policy(500, scenario, {});
  };
  EXPECT_THAT(run_job(0.079).decisions, ElementsAre(Pair(127, kReturnsToStale)));
  EXPECT_THAT(run_job(0.079).validated_steps, ElementsAre(127, 383));
  for (const double validation_error : {0.081, std::nan("")}) {
    const PolicyRun run = run_job(validation_error);
    EXPECT_THAT(run.decisions, ElementsAre(_, Pair(383, HasSubstr("validation error"))));
    EXPECT_THAT(std::span(run.modes).subspan(384), Each(ExchangeMode::kFresh));
    EXPECT_THAT(std::span(run.averaging_rates).subspan(384), Each(1));
  }
}

TEST(SpeculationTest, TheValidationErrorIsWhatTheTasksScoreLacks) {
  const Metrics classification = {{"validation_accuracy", 0.75}, {"validation_f1", 0.5}};
  EXPECT_EQ(compute_validation_error(Task::kMulticlass, classification), 0.25);
  EXPECT_EQ(compute_validation_error(Task::kMultilabel, classification), 0.5);
  const auto compute_regression_error = [](double rmse, double constant_rmse) {
    return compute_validation_error(Task::kRegression,
                                    {{"validation_rmse", rmse}, {"constant_validation_rmse", constant_rmse}});
  };
  EXPECT_EQ(compute_regression_error(1, 4), 0.0625);
  EXPECT_EQ(compute_regression_error(1024, 4096), 0.0625);
  EXPECT_EQ(compute_regression_error(0, 0), 1);
  for (const Task task : {Task::kMulticlass, Task::kMultilabel, Task::kRegression}) {
    EXPECT_EQ(compute_validation_error(task, {}), 1);
  }
}

TEST(ExchangeModeTest, FailedReturnsBecomeRarer) {
  EXPECT_THAT(run_policy(400, observe_curvatures([](Step) { return std::nan(""); })).decisions,
              ElementsAre(Pair(0, kSwitchesToFresh), Pair(39, kReturnsToStale), Pair(40, kSwitchesToFresh),
                          Pair(111, kReturnsToStale), _, Pair(247, kReturnsToStale), _));
}

TEST(ExchangeModeTest, RareAlarmsCostFewFreshStepsEach) {
  const auto alarm_every = [](Step interval) {
    return observe_curvatures([interval](Step step) { return step % interval == 7 ? 1 : 0; });
  };
  EXPECT_THAT(
      run_policy(900, alarm_every(400)).decisions,
      ElementsAre(Pair(7, kSwitchesToFresh), Pair(39, kReturnsToStale), Pair(407, kSwitchesToFresh),
                  Pair(439, kReturnsToStale), Pair(807, kSwitchesToFresh), Pair(839, kReturnsToStale)));
  EXPECT_THAT(run_policy(140, alarm_every(80)).decisions, ElementsAre(_, _, Pair(87, kSwitchesToFresh)));
}

TEST(ExchangeModeTest, ReturnToStaleRowsHalvesTheLimits) {
  const auto run_with_curvature = [](double curvature) {
    return run_policy(100, observe_curvatures([=](Step step) { return step == 9 ? 1 : curvature; }));
  };
  EXPECT_THAT(run_with_curvature(0.03).decisions, ElementsAre(_, _, Pair(_, HasSubstr("(limit 2.0%)"))));
  const std::vector<ExchangeMode> modes = run_with_curvature(0.01).modes;
  EXPECT_THAT(std::span(modes).subspan(48), Each(ExchangeMode::kStale));
}

std::vector<double> compute_factors(std::function<double(Step)> get_loss, const JobConfig& config = {}) {
  return run_policy(300, observe_losses(std::move(get_loss)), config).factors;
}

double get_spiking_loss(Step step) { return step == 100 ? 1.12 : 1; }

TEST(DampingTest, IgnoresAFallingLossSmallRisesAndTheFirstUpdates) {
  EXPECT_THAT(compute_factors([](Step step) { return 1 + 2.0 / static_cast<double>(step + 1); }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step % 2 == 0 ? 1.025 : 1; }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step == 100 ? 0.03 : 0.01; }), Each(1));
  EXPECT_THAT(compute_factors([](Step step) { return step == 1 ? 9 : 3; }), Each(1));
}

TEST(DampingTest, TheFactorFallsAtOnceAndRecoversGradually) {
  const std::vector<double> factors = compute_factors(get_spiking_loss);
  EXPECT_THAT(std::span(factors).first(100), Each(1));
  EXPECT_NEAR(factors[100], 0.25, 1e-9);
  EXPECT_NEAR(factors[106], 0.5, 1e-9);
  EXPECT_THAT(std::span(factors).subspan(119), Each(1));
}

TEST(DampingTest, TheFactorHasAFloorAndAcceptsALossThatStaysHigher) {
  const std::vector<double> factors = compute_factors([](Step step) { return step < 100 ? 1 : 9; });
  EXPECT_EQ(std::ranges::min(factors), 0.25);
  EXPECT_EQ(factors.back(), 1);
}

TEST(DampingTest, IgnoresNoiseButNotASpike) {
  const auto get_noisy_loss = [](Step step) {
    return step == 250 || step == 251 ? 2 : 1 + 0.2 * draw_noise(step);
  };
  const std::vector<double> factors = compute_factors(get_noisy_loss, {.dropout = 0.1});
  EXPECT_THAT(std::span(factors).subspan(100, 150), Each(1));
  EXPECT_EQ(factors[251], 0.25);
}

TEST(DampingTest, WithoutDropoutDampsTheOnsetOfNoiseAndASpikeOfOneStep) {
  const std::vector<double> factors = compute_factors(
      [](Step step) { return step == 250 ? 2 : 1 + (step < 50 ? 0 : 0.2 * draw_noise(step)); });
  EXPECT_LT(std::ranges::min(std::span(factors).subspan(50, 5)), 1);
  EXPECT_THAT(std::span(factors).subspan(150, 100), Each(1));
  EXPECT_EQ(factors[250], 0.25);
}

TEST(DampingTest, IgnoresTheOutlierOfASingleDropoutMask) {
  EXPECT_THAT(compute_factors([](Step step) { return step == 100 ? 3 : 1; }, {.dropout = 0.5}), Each(1));
}

TEST(DampingTest, ASustainedOscillationIsNotDampedForever) {
  const std::vector<double> factors = compute_factors([](Step step) { return step % 4 < 2 ? 1 : 2; });
  EXPECT_THAT(std::span(factors).subspan(100), Each(1));
}

TEST(AccuracyPolicyTest, TheSynchronousReferenceAndAJobWithoutGuardHaveOnlyTheOptimizersAveraging) {
  for (const JobConfig& config : {JobConfig{.staleness = 0}, JobConfig{.guard = false}}) {
    const Scenario scenario = observe_losses(get_spiking_loss);
    EXPECT_THAT(run_policy(300, scenario, config).factors, Each(1));
    EXPECT_THAT(run_policy(300, scenario, config).averaging_rates, Each(1));
    EXPECT_THAT(run_policy(4, scenario, config, {.averaging_rate = 0.4}).averaging_rates,
                ElementsAre(1, 0.5, 0.4, 0.4));
  }
}

// It is constant from step 100 on.
double get_falling_loss(Step step) { return std::max(3 - 0.02 * static_cast<double>(step), 1.0); }

TEST(AccuracyPolicyTest, TheAverageLagsOnlyWhileTheLossFallsSlowly) {
  const std::vector<double> rates = run_policy(200, observe_losses(get_falling_loss)).averaging_rates;
  EXPECT_THAT(std::span(rates).subspan(20, 80), Each(testing::Gt(0.7)));
  EXPECT_THAT(std::span(rates).subspan(150), Each(testing::Le(0.125)));
}

TEST(AccuracyPolicyTest, TheAverageFollowsAFallingLossBelowTheFloorOfTheLossScale) {
  const auto get_last_rate = [](double initial_loss) {
    const Scenario scenario = observe_losses([=](Step step) { return initial_loss * std::pow(0.99, step); });
    return run_policy(100, scenario).averaging_rates.back();
  };
  EXPECT_GT(get_last_rate(0.01), 0.9);
  EXPECT_DOUBLE_EQ(get_last_rate(0), 0.125);
}

TEST(AccuracyPolicyTest, DropoutNoiseLengthensTheAverageOnlyWhileTheLossIsAboveItsBaseline) {
  // Every second step raises the loss, but the smoothed loss falls in every step before the spike.
  const Scenario scenario = observe_losses(
      [](Step step) { return get_falling_loss(step) + (step % 2 == 0 ? 0.06 : 0) + (step == 80 ? 1 : 0); });
  const std::vector<double> rates = run_policy(100, scenario, {.dropout = 0.5}).averaging_rates;
  const std::vector<double> rates_without_dropout = run_policy(100, scenario).averaging_rates;
  EXPECT_THAT(std::span(rates).subspan(40, 40), Each(testing::Gt(0.7)));
  EXPECT_THAT(std::span(rates).subspan(80, 4), Each(testing::Lt(0.4)));
  EXPECT_THAT(std::span(rates_without_dropout).subspan(40, 44), Each(testing::Lt(0.4)));
}

TEST(AccuracyPolicyTest, CompensationStartsWithTheCurvatureAndOutlastsIt) {
  const Scenario scenario = observe_curvatures([](Step step) { return step / 10 == 10 ? 0.03 : -0.001; });
  const PolicyRun run = run_policy(20'000, scenario);
  EXPECT_THAT(run.decisions, IsEmpty());
  EXPECT_THAT(std::span(run.gains).first(100), Each(0));
  EXPECT_THAT(std::span(run.gains).subspan(105, 300), Each(testing::Gt(0.5)));
  EXPECT_EQ(run.gains.back(), 0);
  EXPECT_THAT(run_policy(200, scenario, {.correction = false}).gains, Each(0));
}

TEST(AccuracyPolicyTest, CompensationIgnoresAFallingLossAndRestartsAfterAFreshPeriod) {
  const Scenario falling_loss = [](Step step) {
    return StepObservation{5 - 0.02 * static_cast<double>(step), {step > 8 ? 0.1 : 0, 0}};
  };
  EXPECT_THAT(run_policy(100, falling_loss).gains, Each(0));
  const PolicyRun run = run_policy(100, observe_curvatures([](Step step) { return step == 9 ? 1 : 0; }));
  EXPECT_THAT(std::span(run.gains).subspan(10), Each(0));
}

// The next trial of stale rows is due at step 96.
proto::ModelState make_release_010_state(Step step) {
  proto::ModelState state;
  state.set_step(step);
  ByteWriter writer(*state.mutable_guard_state());
  writer.write_value(std::array<Step, 2>{96, 32});
  writer.write_value(std::array<double, 3>{1, 1, 1});
  writer.write_value(state.step());
  writer.write_sized(std::vector<double>(2));
  state.mutable_spike_damper()->set_baseline_loss(1);
  state.mutable_spike_damper()->set_rate_reduction(0.5);
  return state;
}

TEST(AccuracyPolicyTest, AJobOfRelease010WhoseTrialIsDueStaysFreshForOneStep) {
  AccuracyPolicy policy({}, {}, /*has_stale_rows=*/true);
  policy.restore_state(make_release_010_state(96));
  EXPECT_EQ(policy.get_mode(), ExchangeMode::kFresh);
  EXPECT_THAT(policy.observe_step({1, {0, 0}, false}).description, kReturnsToStale);
}

TEST(AccuracyPolicyTest, ContinuesTheFreshPeriodAndTheDampingOfRelease010) {
  const proto::ModelState state = make_release_010_state(95);
  AccuracyPolicy policy({}, {}, /*has_stale_rows=*/true);
  policy.restore_state(state);
  EXPECT_EQ(policy.get_mode(), ExchangeMode::kFresh);
  EXPECT_DOUBLE_EQ(policy.observe_step({1, {0, 0}, false}).learning_rate_factor, 0.5 + 1.0 / 24);
  EXPECT_EQ(policy.get_mode(), ExchangeMode::kStale);
  EXPECT_THAT([&] { AccuracyPolicy({.config = {.layers = 4}}, {}, true).restore_state(state); },
              throws_error(ErrorCode::kCorruption, "guard state"));
}

}  // namespace
}  // namespace halograph
