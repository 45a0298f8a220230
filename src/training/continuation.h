// The rules that decide whether a job trains on, why it stops, and which model it returns. The trainer, the
// leader and the CLI all call plan_continuation, each with the facts that it has.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/job_config.h"
#include "training.pb.h"

namespace halograph {

enum class StopReason : uint8_t { kNone, kSteps, kTargetMetric, kEarlyStopping, kReplayEnd };

enum class ReplayPhase : uint8_t { kNone, kRunning, kEnded };

struct ModelScore {
  std::optional<double> metric;  // the selection metric
  std::optional<double> train_loss;
};

// From exact forward passes of the last step's weight average and of the optimizer's own weights.
struct FinalScores {
  ModelScore average;
  ModelScore unaveraged;
};

// Describes a model state after `step` updates. An absent value never causes a stop or a refusal.
struct ContinuationFacts {
  Step step = 0;
  // Those that computed the last step or the result.
  std::optional<proto::AppliedSettings> applied_settings;
  // The selection metric, if `step` was evaluated.
  std::optional<double> metric;
  bool is_higher_better = true;
  int64_t evaluations_since_best = 0;
  ReplayPhase replay_phase = ReplayPhase::kNone;
  // The job has its results, so a continuation without a step would produce nothing.
  bool has_succeeded = false;
  // True if a stopping rule has kept the job synchronous, and false while it speculates for lack of one.
  std::optional<bool> had_stopping_rule;

  // These decide Continuation::result_model.
  bool has_best_model = false;
  bool stays_synchronous = false;
  bool has_speculative_steps = false;
  bool repeats_averaged_result = false;
  std::optional<double> train_loss;
  std::optional<double> best_train_loss;
  FinalScores final_scores;
};

struct Continuation {
  // Why the settings are unacceptable for this state, or empty.
  std::string refusal;
  StopReason stop_reason = StopReason::kNone;
  // What the job returns if it ends at this step.
  proto::ResultModel result_model = proto::LAST_MODEL;
  // Whether a result that the state has recorded is also that of these settings.
  bool keeps_result = false;
  // False if a job that had these settings from step 0 may have other weights, or may have ended earlier.
  bool is_comparable = true;
  // Whether these settings give every earlier step the learning rate that it had.
  bool repeats_learning_rates = true;

  bool is_finished() const { return stop_reason != StopReason::kNone; }
  bool has_stopped_early() const { return is_finished() && stop_reason != StopReason::kSteps; }
};

// What a job with the resolved `config` does next. A pure function.
Continuation plan_continuation(const JobConfig& config, const ContinuationFacts& facts);

// Throws kConflict with the refusal, if there is one.
void require_accepted(const Continuation& continuation);

proto::AppliedSettings make_applied_settings(const JobConfig& config);

// Whether the settings alone make the best validated model the job's result.
bool returns_best_model(const JobConfig& config);

// Whether ContinuationFacts::final_scores can affect the result.
bool may_return_unaveraged_model(const JobConfig& config);

// Whether no record of the history describes this kind of result.
bool is_outside_history(proto::ResultModel model);

// The value of stop_reason in the API; empty for kNone.
std::string_view get_stop_reason_name(StopReason reason);

}  // namespace halograph
