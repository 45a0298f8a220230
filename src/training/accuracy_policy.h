// Decides how much approximation each step of a job may use. Users know it as the guard.
//
// A job starts as synchronous training: with fresh rows, and without damping or averaging. It stays so unless
// that training shows that a deviation leads to an equally good model: its loss falls in every step, and its
// validation loss follows. After this warm-up, it uses stale rows. When StepSignals reports an excess, the
// policy suspends them with a backoff. A job that returns from fresh rows first has reduced limits. The
// policy also damps loss spikes and controls the weight average.
//
// The first steps after an automatic start are speculative. If the loss then levels off or has a spike, or if
// the validation error is still high after them, the job becomes synchronous for good, and the trainer rolls
// back: it repeats those steps with fresh rows. A job with a stopping rule does not speculate, because only
// synchronous steps show where its reference stops.
//
// It reads all-reduced values only, so every partition makes the same decisions. None of them
// depends on config.steps, so an extended job equals one that was longer from the start.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/exchange_scheme.h"
#include "training/step_signals.h"

namespace halograph {

enum class ExchangeMode : uint8_t { kStale, kFresh };

// Applies to the update that follows an observed pass.
struct UpdateDecision {
  double learning_rate_factor = 1;  // in (0, 1]
  double averaging_rate = 1;        // in (0, 1]; see weight_update.h
  double compensation_gain = 0;     // likewise, at least 0
  // Describes a change of the next pass's mode for the history, or is empty.
  std::string description;
};

// A replay finds ModelState.stopping_rule_step by this UpdateDecision::description.
inline constexpr std::string_view kStoppingRuleDecision =
    "stays fresh: stale rows would shift the step at which early stopping or a target metric ends the job";

inline bool has_stopping_rule(const JobConfig& config) {
  return config.early_stopping_evaluations > 0 || config.target_metric != 0;
}

inline bool is_guard_enabled(const JobConfig& config) {
  return select_exchange_scheme(config) == ExchangeScheme::kGuarded;
}

// A job that sets the length of its synchronous start asks for stale rows after it.
inline bool may_stay_synchronous(const JobConfig& config) {
  return is_guard_enabled(config) && config.synchronous_steps == kAutomatic;
}

inline bool needs_cut_edge_share(const JobConfig& config) {
  return may_stay_synchronous(config) || (config.staleness > 0 && config.dropout > 0);
}

// Whether the policy has decided that the job trains as with --staleness 0, so that it damps no spike.
bool stays_synchronous(const proto::ModelState& model_state);

// Whether a job with stale rows and these settings can reach its speculative period.
bool may_speculate(const ModelSpec& spec);

// The settings from which to estimate the memory of a job that continues a checkpoint of `saved_config`. That
// may have a rollback state, although a lower learning rate gives `config` a start without an end.
inline JobConfig bound_learning_rate(JobConfig config, const JobConfig& saved_config) {
  config.learning_rate = std::max(config.learning_rate, saved_config.learning_rate);
  return config;
}

class AccuracyPolicy {
 public:
  // With --guard off or --staleness 0, only the initial
  // fresh steps, the delay compensation and the optimizer's own averaging remain. Without `has_stale_rows`,
  // the mode is always kFresh.
  AccuracyPolicy(const ModelSpec& spec, const OptimizerTraits& traits, bool has_stale_rows,
                 double cut_edge_share = 0, const AccuracyParameters& parameters = {});

  // Continues from `model_state`, which may be one of release 0.1.0. `is_pretrained` tells that the weights
  // of step 0 are the user's. Throws kCorruption for a malformed state.
  void restore_state(const proto::ModelState& model_state, bool is_pretrained = false);
  void store_state(proto::ModelState& model_state) const;

  // The mode of the next pass.
  ExchangeMode get_mode() const;

  // See Boundary::denoises_rows.
  bool should_denoise_rows() const { return denoises_rows_; }

  // Whether the next observation must have evaluated_losses. Only the last of the synchronous start and the
  // last of the speculative period do.
  bool needs_evaluated_losses() const;

  // Whether a later observation may still make stays_synchronous true for the steps since the start.
  bool is_speculative() const { return state_.has_speculation(); }

  // Makes stays_synchronous true before the next pass, whose decision then reports `cause`.
  void abandon_speculation(std::string cause);

  // The decision of --staleness 0 for the update that follows the pass of `step`.
  UpdateDecision make_synchronous_decision(Step step) const;

  // Follows the reduction of every step and precedes its update. It may change get_mode().
  UpdateDecision observe_step(const StepObservation& observation);

 private:
  Step get_warm_up_step_count(bool is_pretrained) const;
  bool is_warming_up() const;
  Step get_reduced_limit_end_step() const;
  double get_time_scale() const;
  bool is_on_plateau() const;
  bool has_excess_cut() const { return cut_edge_share_ > parameters_.max_cut_edge_share; }
  double update_compensation_gain(ExchangeMode mode);
  double update_learning_rate_factor();
  double compute_trend_share() const;
  // These follow a pass, when step_ is already that of the next one.
  // Why the job must not use stale rows again, or empty.
  std::string describe_permanent_excess(bool is_synchronous, std::optional<EvaluatedLosses> losses) const;
  // The part of that which applies only during the synchronous start.
  std::string describe_missing_evidence(std::optional<EvaluatedLosses> losses) const;
  void end_stale_rows(bool is_guarded);
  void start_speculation();
  // Returns why the speculation has failed, or nothing.
  std::string update_speculation(const StepObservation& observation);
  // The pass was at `mode`.
  std::string update_mode(ExchangeMode mode);
  void suspend_stale_rows();

  OptimizerTraits traits_;
  AccuracyParameters parameters_;
  bool has_stale_rows_;
  bool is_enabled_;
  bool may_stay_synchronous_;
  std::string unsuitable_model_cause_;  // empty if the model may speculate
  bool corrects_drift_;
  uint32_t phase_count_;
  Step rate_warmup_step_count_;  // config.warmup_steps
  Step synchronous_step_count_;
  double cut_edge_share_;
  double dropout_noise_;  // see estimate_dropout_noise
  bool denoises_rows_ = false;
  bool has_excess_noise_ = false;

  Step step_ = 0;  // of the next pass
  std::string unreported_cause_;
  StepSignals signals_;
  proto::AccuracyPolicyState state_;  // except its signals
};

}  // namespace halograph
