#include "training/continuation.h"

#include <array>

#include "common/error.h"
#include "model/optimizer.h"

namespace halograph {
namespace {

JobConfig replace_settings(JobConfig config, const proto::AppliedSettings& settings) {
  config.steps = settings.steps();
  config.learning_rate = settings.learning_rate();
  config.threads = settings.threads();
  config.early_stopping_evaluations = settings.early_stopping_evaluations();
  config.target_metric = settings.target_metric();
  return config;
}

// The stopping rule consists of target_metric and early_stopping_evaluations.
StopReason apply_stopping_rule(const JobConfig& config, const ContinuationFacts& facts) {
  if (!facts.metric) {
    return StopReason::kNone;
  }
  const double target = config.target_metric;
  if (target != 0 && (facts.is_higher_better ? *facts.metric >= target : *facts.metric <= target)) {
    return StopReason::kTargetMetric;
  }
  const int64_t limit = config.early_stopping_evaluations;
  return limit > 0 && facts.evaluations_since_best >= limit ? StopReason::kEarlyStopping : StopReason::kNone;
}

StopReason find_stop_reason(const JobConfig& config, const ContinuationFacts& facts) {
  if (facts.step >= config.steps) {
    return StopReason::kSteps;
  }
  // A replay follows its record past the stopping rule, because the original may have had another one.
  if (facts.replay_phase == ReplayPhase::kRunning) {
    return StopReason::kNone;
  }
  const StopReason reason = apply_stopping_rule(config, facts);
  return reason == StopReason::kNone && facts.replay_phase == ReplayPhase::kEnded ? StopReason::kReplayEnd
                                                                                  : reason;
}

bool changes_schedule_length(const JobConfig& applied, const JobConfig& config) {
  return config.learning_rate_schedule == "cosine" && config.steps != applied.steps;
}

// Whether `config` would have computed and evaluated the same steps as `applied`, without stopping sooner.
bool repeats_steps(const JobConfig& applied, const JobConfig& config) {
  const auto get_limit = [](const JobConfig& settings) {
    return settings.early_stopping_evaluations == 0 ? INT64_MAX : settings.early_stopping_evaluations;
  };
  // A target adds evaluations, each of which may select the result.
  return config.learning_rate == applied.learning_rate && !changes_schedule_length(applied, config) &&
         config.threads == applied.threads && config.target_metric == applied.target_metric &&
         get_limit(config) >= get_limit(applied);
}

std::string describe_stopping_rule(const JobConfig& config) {
  return fmt::format("early_stopping_evaluations={} and target_metric={}", config.early_stopping_evaluations,
                     config.target_metric);
}

// A job that takes no further step must not report settings that had no effect.
std::string find_refusal(const JobConfig& applied, const JobConfig& config, const ContinuationFacts& facts,
                         StopReason stop_reason) {
  if (config.steps < facts.step) {
    return fmt::format("steps is {}, but the checkpoint is already at step {}", config.steps, facts.step);
  }
  if (stop_reason == StopReason::kNone) {
    return "";
  }
  const bool has_all_steps = stop_reason == StopReason::kSteps;
  const std::string ending =
      has_all_steps
          ? fmt::format("the job has finished its {} steps; resume it with more --steps", facts.step)
          : fmt::format(
                "the job stopped early at step {} with {}, as it would with more steps; to train on, change "
                "one of the two with --resume-from",
                facts.step, describe_stopping_rule(config));
  if (facts.step > 0 && config.learning_rate != applied.learning_rate) {
    return fmt::format("no step would use learning_rate={} instead of the checkpoint's {}, because {}",
                       config.learning_rate, applied.learning_rate, ending);
  }
  const bool applied_rule_stops = apply_stopping_rule(applied, facts) != StopReason::kNone;
  if (config.early_stopping_evaluations != applied.early_stopping_evaluations ||
      config.target_metric != applied.target_metric) {
    const bool has_effect =
        (!has_all_steps && !applied_rule_stops) || returns_best_model(config) != returns_best_model(applied);
    return has_effect || facts.step == 0
               ? ""
               : fmt::format("no step would use {} instead of the checkpoint's {}, because {}",
                             describe_stopping_rule(config), describe_stopping_rule(applied), ending);
  }
  // The extension of a job that had all its steps may find that the stopping rule ends it at that very step.
  const bool had_stopped_early = !has_all_steps && facts.step < applied.steps;
  const bool needs_steps = config.steps > applied.steps || changes_schedule_length(applied, config);
  return (had_stopped_early && needs_steps) || (facts.has_succeeded && (had_stopped_early || has_all_steps))
             ? ending
             : "";
}

}  // namespace

Continuation plan_continuation(const JobConfig& config, const ContinuationFacts& facts) {
  const JobConfig applied =
      facts.applied_settings ? replace_settings(config, *facts.applied_settings) : config;
  const StopReason stop_reason = find_stop_reason(config, facts);
  const bool overrides_rule =
      stop_reason == StopReason::kNone && apply_stopping_rule(config, facts) != StopReason::kNone;
  return {.refusal = find_refusal(applied, config, facts, stop_reason),
          .stop_reason = stop_reason,
          .keeps_result = stop_reason != StopReason::kNone && config == applied,
          .is_comparable = facts.step == 0 || (repeats_steps(applied, config) && !overrides_rule)};
}

void require_accepted(const Continuation& continuation) {
  if (!continuation.refusal.empty()) {
    throw Error(ErrorCode::kConflict, continuation.refusal);
  }
}

proto::AppliedSettings make_applied_settings(const JobConfig& config) {
  proto::AppliedSettings settings;
  settings.set_steps(config.steps);
  settings.set_learning_rate(config.learning_rate);
  settings.set_threads(config.threads);
  settings.set_early_stopping_evaluations(config.early_stopping_evaluations);
  settings.set_target_metric(config.target_metric);
  return settings;
}

// This optimizer overfits within the evaluations that early stopping waits for.
bool returns_best_model(const JobConfig& config) {
  return is_whitened(config) && config.early_stopping_evaluations > 0;
}

std::string_view get_stop_reason_name(StopReason reason) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"", "steps", "target_metric", "early_stopping", "replay_end"});
  return kNames.at(static_cast<size_t>(reason));
}

}  // namespace halograph
