#include "training/accuracy_policy.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "common/error.h"
#include "exchange/schedule.h"
#include "model/adam.h"
#include "model/architecture.h"
#include "training/guard_state_migration.h"
#include "training/state_size.h"

namespace halograph {
namespace {

// The end_step of a suspension that never ends. Adding a period of reduced limits to it does not overflow.
constexpr Step kPermanentEndStep = Step{1} << 62;

Step get_synchronous_step_count(const JobConfig& config, const OptimizerTraits& traits,
                                const AccuracyParameters& parameters) {
  if (config.synchronous_steps != kAutomatic) {
    return config.synchronous_steps;
  }
  if (!is_guard_enabled(config)) {
    return 0;
  }
  return config.warmup_steps + std::lround(std::clamp(parameters.synchronous_time_scales * traits.time_scale,
                                                      parameters.min_synchronous_step_count,
                                                      parameters.max_synchronous_step_count));
}

AccuracyParameters select_alarm_limits(const JobConfig& config, AccuracyParameters parameters) {
  if (config.synchronous_steps == kAutomatic) {
    parameters.max_curvature = parameters.default_max_curvature;
    parameters.min_loss_scale_per_bit *= std::clamp<double>(config.dropout / parameters.full_floor_dropout,
                                                            std::numeric_limits<float>::epsilon(), 1);
  }
  return parameters;
}

// The variance that the masks of stale rows would add to a layer's messages, relative to their square.
// With much of it, a few stale steps can deactivate units for good.
double estimate_dropout_noise(const JobConfig& config, double cut_edge_share) {
  return cut_edge_share * config.dropout / (1 - config.dropout);
}

// Denoising omits only the last mask before a point. Deeper models and the other layer types have more.
bool can_denoise_rows(const JobConfig& config) {
  return config.correction && config.layers == 3 && is_linear_in_neighbors(config);
}

// Why the model cannot have a speculative period, or empty.
std::string describe_unsuitable_model(const ModelSpec& spec) {
  if (!get_architecture(spec).tolerates_stale_rows) {
    return "stale rows can cost this kind of model over a point of accuracy";
  }
  return bound_state_array_bytes(spec, /*is_speculative=*/true) > kMaxStateArrayBytes
             ? "a checkpoint cannot hold this model and the state for a rollback"
             : "";
}

std::string describe_slow_decrease(double min_decrease) {
  return fmt::format(
      "the model may be near a plateau, because the training loss now falls by less than {:.1f}% per quarter "
      "of the synchronous start",
      100 * min_decrease);
}

}  // namespace

bool stays_synchronous(const proto::ModelState& model_state) {
  const proto::LevelSuspension& suspension = model_state.accuracy_policy().stale_rows();
  return suspension.end_step() == kPermanentEndStep && suspension.backoff() == 0;
}

bool may_speculate(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  // The whitened optimizer has the shortest start.
  const OptimizerTraits traits = is_whitened(config) ? OptimizerTraits{} : make_adam(spec)->get_traits();
  return may_stay_synchronous(config) && describe_unsuitable_model(spec).empty() &&
         config.steps >= get_synchronous_step_count(config, traits, {});
}

AccuracyPolicy::AccuracyPolicy(const ModelSpec& spec, const OptimizerTraits& traits, bool has_stale_rows,
                               double cut_edge_share, const AccuracyParameters& parameters)
    : traits_(traits),
      parameters_(select_alarm_limits(spec.config, parameters)),
      has_stale_rows_(has_stale_rows),
      is_enabled_(is_guard_enabled(spec.config)),
      may_stay_synchronous_(may_stay_synchronous(spec.config)),
      unsuitable_model_cause_(describe_unsuitable_model(spec)),
      corrects_drift_(spec.config.correction && traits.needs_delay_compensation),
      phase_count_(get_phase_count(spec.config)),
      rate_warmup_step_count_(spec.config.warmup_steps),
      synchronous_step_count_(get_synchronous_step_count(spec.config, traits, parameters)),
      cut_edge_share_(cut_edge_share),
      dropout_noise_(estimate_dropout_noise(spec.config, cut_edge_share)),
      signals_(spec, traits, parameters_) {
  // With less noise, denoising costs time and gains nothing.
  if (dropout_noise_ > parameters_.max_dropout_noise) {
    denoises_rows_ = can_denoise_rows(spec.config);
    has_excess_noise_ = !denoises_rows_ || has_excess_cut();
  }
}

// A trained model needs caches of mixed ages, which only a stale period that starts after step 0 has; see
// schedule.h.
Step AccuracyPolicy::get_warm_up_step_count(bool is_pretrained) const {
  const Step min_step_count =
      traits_.overshoots_initially ? parameters_.initial_step_count : Step{is_pretrained};
  return round_up_to_window(std::max(min_step_count, synchronous_step_count_), phase_count_);
}

// The warm-up is the only suspension without a backoff.
bool AccuracyPolicy::is_warming_up() const {
  return step_ < state_.stale_rows().end_step() && state_.stale_rows().backoff() == 0;
}

void AccuracyPolicy::restore_state(const proto::ModelState& model_state, bool is_pretrained) {
  step_ = model_state.step();
  unreported_cause_.clear();
  state_ =
      model_state.has_accuracy_policy() ? model_state.accuracy_policy() : migrate_guard_state(model_state);
  if (step_ == 0 && !model_state.has_accuracy_policy()) {
    state_.mutable_stale_rows()->set_end_step(get_warm_up_step_count(is_pretrained));
  }
  if (const Step backoff = state_.stale_rows().backoff(); backoff < 0 || backoff > parameters_.max_backoff) {
    throw_error(ErrorCode::kCorruption, "guard state has backoff={}, expected 0 to {}", backoff,
                parameters_.max_backoff);
  }
  signals_.restore_state(state_.signals());
}

void AccuracyPolicy::store_state(proto::ModelState& model_state) const {
  *model_state.mutable_accuracy_policy() = state_;
  *model_state.mutable_accuracy_policy()->mutable_signals() = signals_.get_state();
  model_state.clear_guard_state();
  model_state.clear_spike_damper();
}

// Zero if the job has never been fresh.
Step AccuracyPolicy::get_reduced_limit_end_step() const {
  const Step start_step = state_.stale_rows().end_step();
  return start_step == 0 ? 0
                         : start_step + phase_count_ +
                               std::max(parameters_.min_reduced_limit_step_count, 2 * Step{phase_count_});
}

ExchangeMode AccuracyPolicy::get_mode() const {
  // These belong to the partition map, which can change at any step.
  const bool is_excluded = may_stay_synchronous_ && (has_excess_noise_ || has_excess_cut());
  return has_stale_rows_ && !is_excluded && step_ >= state_.stale_rows().end_step() ? ExchangeMode::kStale
                                                                                    : ExchangeMode::kFresh;
}

// The step is independent of the job's own evaluations, so that evaluation_interval changes no weights.
bool AccuracyPolicy::needs_evaluated_losses() const {
  if (is_speculative()) {
    return step_ + 1 >= state_.speculation().end_step();
  }
  return may_stay_synchronous_ && is_warming_up() && step_ + 1 == state_.stale_rows().end_step();
}

UpdateDecision AccuracyPolicy::make_synchronous_decision(Step step) const {
  const auto step_count = static_cast<double>(step + 1);
  const double span = std::max(1 / traits_.averaging_rate, traits_.min_averaged_step_share * step_count);
  return {.averaging_rate = 1 / std::min(span, step_count)};
}

UpdateDecision AccuracyPolicy::observe_step(const StepObservation& observation) {
  const ExchangeMode mode = get_mode();
  const bool is_synchronous = is_warming_up();
  const bool was_speculative = is_speculative();
  const Step step = step_++;
  signals_.add_step(step, observation);
  UpdateDecision decision = make_synchronous_decision(step);
  decision.compensation_gain = update_compensation_gain(mode);
  if (!is_enabled_) {
    return decision;
  }
  if (!is_synchronous && step_ > parameters_.initial_step_count) {
    decision.learning_rate_factor = was_speculative ? 1 : update_learning_rate_factor();
    decision.averaging_rate =
        std::min(decision.averaging_rate, std::max(parameters_.min_averaging_rate, compute_trend_share()));
  }
  std::string excess = unreported_cause_.empty()
                           ? describe_permanent_excess(is_synchronous, observation.evaluated_losses)
                           : std::exchange(unreported_cause_, {});
  if (excess.empty() && was_speculative) {
    excess = update_speculation(observation);
  }
  if (!excess.empty()) {
    // A job that was damped and averaged remains so, unless those have lost their loss scale.
    end_stale_rows(/*is_guarded=*/!is_synchronous && !was_speculative && signals_.has_loss_scale());
    decision.description = "stays fresh: " + excess;
    return decision;
  }
  if (may_stay_synchronous_ && is_synchronous && !is_warming_up()) {
    start_speculation();
  }
  if (observation.has_stopping_rule && (was_speculative || is_speculative())) {
    end_stale_rows(/*is_guarded=*/false);
    decision.description = kStoppingRuleDecision;
    return decision;
  }
  if (has_stale_rows_) {
    decision.description = update_mode(mode);
  }
  return decision;
}

void AccuracyPolicy::end_stale_rows(bool is_guarded) {
  state_.clear_speculation();
  state_.mutable_stale_rows()->set_end_step(kPermanentEndStep);
  state_.mutable_stale_rows()->set_backoff(is_guarded ? parameters_.max_backoff : 0);
}

void AccuracyPolicy::abandon_speculation(std::string cause) {
  end_stale_rows(/*is_guarded=*/false);
  unreported_cause_ = std::move(cause);
}

void AccuracyPolicy::start_speculation() {
  proto::SpeculationState& speculation = *state_.mutable_speculation();
  speculation.set_end_step(step_ + std::lround(parameters_.speculative_time_scales * get_time_scale()));
  speculation.set_interval_start_loss(signals_.get_state().baseline_loss());
}

// A loss that levels off may be on a plateau, whose end the stale steps have already shifted. A spike needs
// damping, which synchronous training lacks (journal/bugs/late-plateau-missed-accuracy.md).
std::string AccuracyPolicy::update_speculation(const StepObservation& observation) {
  if (signals_.get_loss_rise() > parameters_.max_loss_rise) {
    return "the training loss has a spike soon after the synchronous start";
  }
  proto::SpeculationState& speculation = *state_.mutable_speculation();
  speculation.set_interval_length(speculation.interval_length() + observation.schedule_factor);
  const bool is_last_step = step_ >= speculation.end_step();
  // A schedule or rounding leaves the last interval incomplete, and its limit shrinks in proportion.
  const double interval_share =
      std::min(speculation.interval_length() / (parameters_.interval_time_scales * get_time_scale()), 1.0);
  if (interval_share == 1 || is_last_step) {
    const double loss = signals_.get_state().baseline_loss();
    if (loss > (1 - interval_share * parameters_.min_interval_decrease) * speculation.interval_start_loss()) {
      return describe_slow_decrease(parameters_.min_interval_decrease / parameters_.interval_time_scales);
    }
    speculation.clear_interval_length();
    speculation.set_interval_start_loss(loss);
  }
  if (!is_last_step) {
    return {};
  }
  const double error = observation.evaluated_losses ? observation.evaluated_losses->validation_error : 1;
  if (!(error <= parameters_.max_confirmed_error)) {
    return fmt::format(
        "the model may have a plateau ahead, because its validation error is still {:.1f}% (limit {:.1f}%)",
        100 * error, 100 * parameters_.max_confirmed_error);
  }
  state_.clear_speculation();
  return {};
}

// In steps, for an automatic synchronous start.
double AccuracyPolicy::get_time_scale() const {
  return static_cast<double>(synchronous_step_count_ - rate_warmup_step_count_) /
         parameters_.synchronous_time_scales;
}

// Any deviation shifts the step at which a model leaves a plateau, and its loss does not tell a plateau from
// convergence. In the first time scale, the loss of many models is only beginning to fall.
bool AccuracyPolicy::is_on_plateau() const {
  return static_cast<double>(step_ - rate_warmup_step_count_) > get_time_scale() &&
         signals_.is_decrease_below(parameters_.max_plateau_decrease / get_time_scale());
}

std::string AccuracyPolicy::describe_permanent_excess(bool is_synchronous,
                                                      std::optional<EvaluatedLosses> losses) const {
  if (!may_stay_synchronous_ || (state_.stale_rows().end_step() == kPermanentEndStep &&
                                 (is_synchronous || signals_.has_loss_scale()))) {
    return {};
  }
  if (has_excess_noise_) {
    return fmt::format("the dropout noise of the cut edges is {:.1f}% (limit {:.1f}%)", 100 * dropout_noise_,
                       100 * parameters_.max_dropout_noise);
  }
  if (!signals_.has_loss_scale()) {
    return "the training loss is negative, so no relative change of it can show an error";
  }
  // A map that the job leaves during its start does no harm.
  if (has_excess_cut() && !is_warming_up()) {
    return fmt::format("{:.1f}% of the edges are cut (limit {:.1f}%)", 100 * cut_edge_share_,
                       100 * parameters_.max_cut_edge_share);
  }
  return is_synchronous ? describe_missing_evidence(losses) : "";
}

std::string AccuracyPolicy::describe_missing_evidence(std::optional<EvaluatedLosses> losses) const {
  if (!unsuitable_model_cause_.empty()) {
    return unsuitable_model_cause_;
  }
  // Unstable training amplifies stale rows and damping alike, and their effect on the accuracy has either
  // sign (journal/damping-costs-generalization.md).
  if (signals_.has_loss_risen()) {
    return "a synchronous update raised the training loss";
  }
  if (is_on_plateau()) {
    return fmt::format(
        "the training loss is on a plateau, where it falls by less than {:.1f}% per quarter of the "
        "synchronous start",
        100 * parameters_.max_plateau_decrease);
  }
  if (step_ != state_.stale_rows().end_step()) {
    return {};
  }
  // A resumption has lowered the learning rate, and may_speculate no longer describes the stored start.
  if (step_ < synchronous_step_count_) {
    return fmt::format("the synchronous start had {} steps, but this learning rate needs {}", step_,
                       synchronous_step_count_);
  }
  if (!losses) {
    return "no validation loss shows that the model generalizes";
  }
  // Without a generalization gap, all minima of equal training loss have about the same accuracy, so it
  // matters little which one the job reaches.
  if (!(std::abs(losses->validation_loss - losses->train_loss) <=
        parameters_.max_generalization_gap * losses->train_loss)) {
    return fmt::format("the validation loss is {:.4g}, and the training loss {:.4g} (limit {:.1f}% apart)",
                       losses->validation_loss, losses->train_loss, 100 * parameters_.max_generalization_gap);
  }
  if (!signals_.is_decrease_steady(parameters_.min_steady_decrease / get_time_scale())) {
    return describe_slow_decrease(parameters_.min_steady_decrease);
  }
  if (const proto::StepSignalsState& signals = signals_.get_state();
      signals.previous_loss() > parameters_.max_remaining_loss_share * signals.initial_loss()) {
    return fmt::format(
        "the model has most of its learning ahead, because the training loss is still {:.1f}% of its initial "
        "value (limit {:.1f}%)",
        100 * signals.previous_loss() / signals.initial_loss(), 100 * parameters_.max_remaining_loss_share);
  }
  return {};
}

// The gain follows a rising overshoot at once. It decays slowly, because it suppresses its own evidence. It
// stays 0 without one, because it slows a stable job and destabilizes fresh passes.
double AccuracyPolicy::update_compensation_gain(ExchangeMode mode) {
  if (!corrects_drift_ || mode == ExchangeMode::kFresh) {
    state_.clear_compensation_gain();
    return 0;
  }
  const double required_gain = std::min(
      (signals_.get_overshoot() - parameters_.min_compensated_overshoot) * parameters_.gain_per_overshoot,
      parameters_.max_compensation_gain);
  state_.set_compensation_gain(
      std::max({0.0, state_.compensation_gain() - parameters_.gain_decrease_per_step, required_gain}));
  return state_.compensation_gain();
}

// Full-batch training sharpens the loss until its own steps become unstable, and the loss then explodes
// within a few steps, in any exchange mode (journal/loss-spikes.md).
double AccuracyPolicy::update_learning_rate_factor() {
  const double rise = signals_.get_loss_rise();
  const double max_factor = rise > parameters_.max_loss_rise ? std::max(parameters_.max_loss_rise / rise,
                                                                        parameters_.min_learning_rate_factor)
                                                             : 1;
  const double factor =
      std::min(1 - state_.rate_reduction() + 1 / parameters_.damping_recovery_step_count, max_factor);
  // Rounding ends a recovery whose increments sum to just below 1.
  state_.set_rate_reduction(static_cast<float>(factor) < 1 ? 1 - factor : 0);
  return 1 - state_.rate_reduction();
}

// Near 1 while the loss falls steadily, and near 0 while it is constant or fluctuates. The floor of the loss
// scale does not apply, because a small loss that still falls may be that of rare classes.
double AccuracyPolicy::compute_trend_share() const {
  const double decrease = std::max(signals_.get_decrease_per_step(), 0.0);
  const double max_loss = parameters_.max_averaging_loss * signals_.get_baseline() +
                          parameters_.averaging_loss_per_fluctuation * signals_.get_fluctuation();
  return decrease / (decrease + max_loss);
}

// Start-up is shortest from a multiple of the phase count.
void AccuracyPolicy::suspend_stale_rows() {
  proto::LevelSuspension& suspension = *state_.mutable_stale_rows();
  suspension.set_backoff(std::clamp(parameters_.backoff_growth * suspension.backoff(),
                                    parameters_.min_backoff, parameters_.max_backoff));
  suspension.set_end_step(round_up_to_window(step_ + suspension.backoff(), phase_count_));
}

std::string AccuracyPolicy::update_mode(ExchangeMode mode) {
  if (mode == ExchangeMode::kFresh) {
    signals_.start_period();
    return get_mode() == mode
               ? ""
               : fmt::format("returns to stale: reduced limits until step {}", get_reduced_limit_end_step());
  }
  const bool has_reduced_limits = step_ <= get_reduced_limit_end_step();
  const std::string excess =
      signals_.describe_excess(step_ - 1, has_reduced_limits ? parameters_.reduced_limit_factor : 1);
  if (excess.empty()) {
    proto::LevelSuspension& suspension = *state_.mutable_stale_rows();
    if (step_ % parameters_.backoff_recovery_step_count == 0) {
      suspension.set_backoff(std::max<Step>(suspension.backoff() - 1, 0));
    }
    return {};
  }
  suspend_stale_rows();
  return "switches to fresh: " + excess;
}

}  // namespace halograph
