// The rules that decide whether a job trains on, and why it stops. The trainer, the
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
};

struct Continuation {
  // Why the settings are unacceptable for this state, or empty.
  std::string refusal;
  StopReason stop_reason = StopReason::kNone;
  // Whether a result that the state has recorded is also that of these settings.
  bool keeps_result = false;
  // False if a job that had these settings from step 0 may have other weights, or may have ended earlier.
  bool is_comparable = true;

  bool is_finished() const { return stop_reason != StopReason::kNone; }
  bool has_stopped_early() const { return is_finished() && stop_reason != StopReason::kSteps; }
};

// What a job with the resolved `config` does next. A pure function.
Continuation plan_continuation(const JobConfig& config, const ContinuationFacts& facts);

// Throws kConflict with the refusal, if there is one.
void require_accepted(const Continuation& continuation);

proto::AppliedSettings make_applied_settings(const JobConfig& config);

// Whether the job's result is its best validated model, instead of its last one.
bool returns_best_model(const JobConfig& config);

// The value of stop_reason in the API; empty for kNone.
std::string_view get_stop_reason_name(StopReason reason);

}  // namespace halograph
