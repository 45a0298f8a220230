#include "training/trainer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "collective/all_reduce.h"
#include "exchange/partition_builder.h"
#include "exchange/stale_exchange.h"
#include "exchange/static_exchange.h"
#include "model/negative_pairs.h"
#include "model/update_scales.h"
#include "training/cut_edge_share.h"
#include "training/evaluation_schedule.h"
#include "training/evaluator.h"
#include "training/model_state.h"
#include "training/node_results.h"
#include "training/non_finite_error.h"
#include "training/provenance.h"
#include "training/replay_record.h"
#include "training/step_reduction.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

// Caches of another version are rebuilt.
constexpr uint32_t kCacheStateVersion = 2;

bool are_all_finite(std::span<const float> values) {
  constexpr uint32_t kExponentMask = 0x7f800000;
  uint32_t max_exponent = 0;
  for (const float value : values) {
    max_exponent = std::max(max_exponent, std::bit_cast<uint32_t>(value) & kExponentMask);
  }
  return max_exponent != kExponentMask;
}

float get_relative_error(double squared_error, double squared_norm) {
  return squared_norm > 0 ? static_cast<float>(std::sqrt(std::max(squared_error, 0.0) / squared_norm)) : 0;
}

bool uses_stale_rows(const JobConfig& config, const Transport& transport) {
  return has_stale_schedule(config) && config.layers > 1 && transport.get_partition_count() > 1;
}

class PartitionTrainer final : public Trainer {
 public:
  PartitionTrainer(const TrainerOptions& options, ModelSpec spec, std::unique_ptr<Optimizer> optimizer,
                   Partition partition, Transport& transport, ThreadPool& pool)
      : spec_(std::move(spec)),
        optimizer_(std::move(optimizer)),
        policy_(spec_, optimizer_->get_traits(), uses_stale_rows(spec_.config, transport),
                needs_cut_edge_share(spec_.config) ? measure_cut_edge_share(partition.graph, transport) : 0),
        write_trace_line_(options.config.trace_rows ? options.write_trace_line : nullptr),
        pool_(pool),
        layout_(std::move(partition.layout)),
        input_node_ids_(partition.graph.input_node_ids.begin(),
                        partition.graph.input_node_ids.begin() + layout_.owned_count),
        input_pair_ids_(partition.graph.pairs.input_pair_ids),
        uses_stale_rows_(uses_stale_rows(spec_.config, transport)),
        partition_map_(options.partition_map) {
    TransportStaticExchange static_exchange(layout_, transport, pool);
    model_ = make_model(spec_, std::move(partition.graph), static_exchange, pool);
  }

  bool start_generation(Transport& transport, Generation generation, ByteView model_state,
                        ByteView cache_state) override {
    is_state_resumable_ = false;
    previous_state_.reset();
    evaluator_.reset();
    stale_exchange_.reset();
    transport_ = &transport;
    generation_ = generation;
    max_staleness_ = 0;
    try {
      load_model_state(model_state);
    } catch (const Error& error) {
      // The state has passed its checksum, so neither a retry nor another replica can help.
      const ErrorCode code = error.get_code();
      throw Error(code == ErrorCode::kCorruption ? ErrorCode::kInvalidArgument : code, error.what());
    }
    arithmetic_hash_ = compute_arithmetic_hash(transport);
    if (write_trace_line_) {
      trace_.emplace(write_trace_line_, generation, transport.get_partition(), layout_.neighbors);
    }
    all_to_all_ = std::make_unique<AllToAll>(transport, layout_.neighbors, estimate_round_bytes());
    fresh_exchange_.emplace(*all_to_all_, pool_);
    evaluator_.emplace(EvaluatorContext{spec_, *model_, transport, *fresh_exchange_, state_});
    apply_exchange_mode();
    const bool has_restored_caches = restore_caches(cache_state);
    if (!has_restored_caches) {
      state_.clear_partition_map_hash();
    }
    return has_restored_caches;
  }

  StepRequests run_step(StepRequests requests) override {
    check_invariant(!is_finished(), "run_step is not called on a finished job");
    const Step next_step = state_.step() + 1;
    if (next_step >= spec_.config.steps ||
        is_evaluation_scheduled(spec_.config, state_.target_forecast(), next_step)) {
      previous_state_ = get_survivor_state();
    }
    const bool rolls_back = state_.has_rollback_state() && stays_synchronous(state_);
    std::vector<Metrics> repeated_evaluations;
    if (rolls_back) {
      // state_ is unchanged, so that it remains a survivor state.
      updater_.emplace(spec_, *optimizer_, repeat_speculative_steps(&repeated_evaluations));
      weights_digest_ = compute_weights_digest(updater_->get_model_weights());
    }
    const std::optional<EvaluatedLosses> evaluated_losses =
        policy_.needs_evaluated_losses() ? evaluator_->compute_losses(updater_->get_model_weights())
                                         : std::nullopt;
    StepTotals totals = compute_gradient(requests);
    // Coded or predicted rows may leave the domain of a function, or the range of int16.
    const bool repeats_pass = stale_exchange_ && is_guard_enabled(spec_.config) && !is_pass_finite(totals);
    if (repeats_pass) {
      release_caches();
      totals = compute_gradient(requests);
    }
    is_state_resumable_ = false;
    if (rolls_back) {
      discard_speculative_steps(spec_, repeated_evaluations, state_);
    }
    const UpdateDecision decision = update_weights(totals, evaluated_losses, repeats_pass);
    record_step(totals, decision);
    const bool has_replay_ended = replay_verifier_->verify_step(state_);
    evaluator_->evaluate_if_due(updater_->get_model_weights());
    is_finished_ = continue_after_step(spec_, has_replay_ended, state_).is_finished();
    is_state_resumable_ = !is_finished_ && !replay_verifier_->has_record();
    if (is_state_resumable_) {
      previous_state_.reset();
    }
    apply_exchange_mode();
    return totals.requests;
  }

  void end_replay() override {
    is_finished_ =
        is_finished_ || continue_after_step(spec_, /*has_replay_ended=*/true, state_).is_finished();
  }

  std::optional<SurvivorState> get_survivor_state() const override {
    if (!is_state_resumable_) {
      return previous_state_;
    }
    // No later step has compared these weights, and a sole survivor has no peer to compare them with.
    if (compute_weights_digest(updater_->get_model_weights()) != weights_digest_) {
      return std::nullopt;
    }
    return SurvivorState{.step = state_.step(),
                         .model_state = serialize_model_state(),
                         .has_caches = policy_.get_mode() != ExchangeMode::kFresh};
  }

  Snapshot take_snapshot(Bytes spare_buffer) override {
    spare_buffer.clear();
    Snapshot snapshot = {.step = state_.step(),
                         .model_state = serialize_model_state(),
                         .cache_state = std::move(spare_buffer)};
    ByteWriter writer(snapshot.cache_state);
    writer.write_value(get_cache_header());
    if (stale_exchange_) {
      stale_exchange_->save_state(snapshot.cache_state);
    }
    return snapshot;
  }

  Bytes serialize_model_state() const override { return history_.serialize_state(state_); }

  Bytes compute_results() override {
    if (state_.replay_record().empty()) {
      state_.clear_replay_maps_json();
    }
    release_caches();
    // An earlier evaluation or earlier synchronous weights may be of another partition map than the one that
    // a replay uses for this result.
    discard_final_evaluation(state_);
    if (needs_synchronous_weights(spec_, state_)) {
      state_.set_synchronous_weights(repeat_speculative_steps(nullptr).weights());
    }
    record_arithmetic_change(arithmetic_hash_, state_);
    record_build(state_.step(), state_);
    return encode_node_results(spec_, input_node_ids_, evaluator_->evaluate_result(), input_pair_ids_);
  }

  bool is_finished() const override { return is_finished_; }

  const proto::ModelState& get_model_state() const override { return state_; }

  std::optional<HistorySegment> seal_history(int64_t min_record_count) override {
    return history_.seal_records(min_record_count, state_);
  }

  void visit_history(const StepRecordVisitor& visit_record) const override {
    history_.visit_records(visit_record);
    std::ranges::for_each(state_.history(), visit_record);
  }

  int64_t get_max_staleness() const override { return max_staleness_; }

 private:
  // The format version, the step and the layout's fingerprint.
  using CacheHeader = std::array<uint64_t, 3>;

  CacheHeader get_cache_header() const {
    return {kCacheStateVersion, static_cast<uint64_t>(state_.step()), layout_.fingerprint};
  }

  void load_model_state(ByteView model_state) {
    state_ = parse_model_state(spec_, history_.extract_records(model_state));
    const Continuation continuation = continue_from_checkpoint(spec_, state_);
    require_accepted(continuation);
    is_finished_ = continuation.is_finished();
    replay_verifier_.emplace(state_.replay_record());
    validate_rollback_state();
    updater_.emplace(spec_, *optimizer_, state_);
    const std::vector<float>& weights = updater_->get_parameters().weights;
    policy_.restore_state(state_,
                          /*is_pretrained=*/state_.step() == 0 && weights != make_initial_weights(spec_));
    // A later rollback could not give the steps before and after this one their own rates, and the memory
    // estimate for a lower rate may have no rollback state.
    if (policy_.is_speculative() && !continuation.repeats_learning_rates) {
      policy_.abandon_speculation("the learning rate changed during the speculative period");
      policy_.store_state(state_);
    }
    weights_digest_ = compute_weights_digest(updater_->get_model_weights());
    reduction_.emplace(weights.size(), spec_.config);
  }

  // Throws kCorruption now, instead of at a rollback.
  void validate_rollback_state() const {
    if (!state_.has_rollback_state()) {
      return;
    }
    if (const Step step = state_.rollback_state().step();
        step < 0 || step > state_.step() || step != state_.rollback_state().optimizer_step_count()) {
      throw_error(ErrorCode::kCorruption,
                  "rollback_state has step={}, expected its optimizer_step_count and 0 to {}", step,
                  state_.step());
    }
    const WeightUpdater updater(spec_, *optimizer_, state_.rollback_state());
  }

  int count_cached_points() const {
    return static_cast<int>(spec_.config.layers) - 1 - model_->get_first_cached_point();
  }

  uint64_t estimate_round_bytes() const {
    const JobConfig& config = spec_.config;
    const uint64_t channel_bytes =
        uint64_t{layout_.boundary_groups.get_slot_count()} * config.hidden * config.wire_bits / 8;
    return uses_stale_rows_ ? channel_bytes * count_cached_points() / get_phase_count(config) : channel_bytes;
  }

  bool restore_caches(ByteView cache_state) {
    if (state_.step() == 0 || !stale_exchange_) {
      return true;
    }
    ByteReader reader(cache_state, "cache state");
    const bool is_usable = !cache_state.empty() && reader.read_value<CacheHeader>() == get_cache_header();
    std::array<float, 1> unusable_count = {is_usable ? 0.0F : 1.0F};
    all_reduce(*transport_, unusable_count, TrafficClass::kSetup);
    if (unusable_count[0] > 0) {
      return false;
    }
    stale_exchange_->restore_state(state_.step(), reader);
    reader.expect_end();
    stale_exchange_->restore_references();
    return true;
  }

  // Returns the parameters that synchronous training has at the current step. The passes are not traced.
  // `evaluations` may be null, and receives those that early stopping needs.
  proto::ModelState repeat_speculative_steps(std::vector<Metrics>* evaluations) {
    // A resumption may have changed these. rollback_state has them from the first speculative step on.
    const proto::AppliedSettings& settings = state_.rollback_state().has_applied_settings()
                                                 ? state_.rollback_state().applied_settings()
                                                 : state_.applied_settings();
    ModelSpec applied_spec = spec_;
    applied_spec.config.learning_rate = settings.learning_rate();
    applied_spec.config.steps = settings.steps();
    const std::unique_ptr<Optimizer> optimizer = make_optimizer(applied_spec, pool_);
    WeightUpdater updater(spec_, *optimizer, state_.rollback_state());
    for (Step step = state_.rollback_state().step(); step < state_.step(); ++step) {
      const StepTotals totals = compute_gradient(updater, step, {}, nullptr);
      require_finite_pass(totals, step);
      apply_update(updater, step, totals, policy_.make_synchronous_decision(step));
      if (evaluations != nullptr && spec_.config.early_stopping_evaluations > 0 &&
          is_evaluation_scheduled(spec_.config, {}, step + 1)) {
        evaluations->push_back(evaluator_->evaluate_weights(updater.get_model_weights(), nullptr));
      }
    }
    proto::ModelState parameters;
    updater.store_state(parameters);
    return parameters;
  }

  // Until its first stale pass, a job has the optimizer's weights of synchronous training.
  void store_rollback_state() {
    if (policy_.is_speculative() && !state_.has_rollback_state()) {
      state_.mutable_rollback_state()->set_step(state_.step());
      updater_->store_state(*state_.mutable_rollback_state());
    }
  }

  StepTotals compute_gradient(StepRequests requests) {
    return compute_gradient(*updater_, state_.step(), requests, trace_ ? &*trace_ : nullptr);
  }

  // Leaves the whole graph's gradient in reduction_.
  StepTotals compute_gradient(const WeightUpdater& updater, Step step, StepRequests requests,
                              const RowTrace* trace) {
    fresh_exchange_->start_pass(step, TrafficClass::kBoundary, trace);
    if (stale_exchange_) {
      stale_exchange_->start_pass(step, trace);
    }
    const Boundary boundary = {*fresh_exchange_, stale_exchange_.get(), policy_.should_denoise_rows()};
    reduction_->set_statistic_count(optimizer_->get_statistic_count(step));
    const std::span<const float> weights = updater.get_parameters().weights;
    const double loss = model_->compute_gradient(weights, step, boundary, reduction_->get_gradient(),
                                                 reduction_->get_statistics());
    max_staleness_ = stale_exchange_ ? stale_exchange_->get_max_staleness() : 0;
    const StalenessEffects effects =
        stale_exchange_ ? stale_exchange_->take_effects()
                        : StalenessEffects{.curvatures = std::vector<double>(spec_.config.layers - 1)};
    return reduction_->reduce_share({loss, max_staleness_, requests, effects}, weights_digest_, *transport_);
  }

  bool is_pass_finite(const StepTotals& totals) {
    return std::isfinite(totals.loss) && are_all_finite(reduction_->get_gradient());
  }

  void require_finite_pass(const StepTotals& totals, Step step) {
    if (!is_pass_finite(totals)) {
      throw_non_finite(std::isfinite(totals.loss) ? "gradient" : "loss", step + 1, totals.loss);
    }
  }

  // Applies the gradient that compute_gradient has left.
  void apply_update(WeightUpdater& updater, Step step, const StepTotals& totals,
                    const UpdateDecision& decision) {
    updater.apply_update({reduction_->get_gradient(), reduction_->get_statistics(), totals.loss}, decision);
    const Parameters& parameters = updater.get_parameters();
    if (!are_all_finite(parameters.weights) || !are_all_finite(parameters.optimizer.second_moments)) {
      throw_non_finite("update", step + 1, totals.loss);
    }
  }

  UpdateDecision update_weights(const StepTotals& totals, std::optional<EvaluatedLosses> evaluated_losses,
                                bool is_repeated_pass) {
    const Step step = state_.step();
    require_finite_pass(totals, step);
    const double schedule_factor = get_learning_rate(spec_.config, step) / spec_.config.learning_rate;
    // A resumption may have changed the original job's rule, so a replay's settings do not tell.
    const bool has_rule = state_.replay_record().empty() ? has_stopping_rule(spec_.config)
                                                         : step + 1 == state_.stopping_rule_step();
    UpdateDecision decision = policy_.observe_step({.loss = totals.loss,
                                                    .curvatures = totals.effects.curvatures,
                                                    .has_stale_rows = !is_fresh_pass(),
                                                    .evaluated_losses = evaluated_losses,
                                                    .is_repeated_pass = is_repeated_pass,
                                                    .schedule_factor = schedule_factor,
                                                    .has_stopping_rule = has_rule});
    apply_update(*updater_, step, totals, decision);
    weights_digest_ = compute_weights_digest(updater_->get_model_weights());
    return decision;
  }

  bool is_fresh_pass() const { return !stale_exchange_ || stale_exchange_->is_fresh_pass(); }

  void release_caches() {
    if (stale_exchange_) {
      stale_exchange_->apply_pending_frames();
      stale_exchange_.reset();
    }
  }

  // A stale period starts with empty caches, which its first pass fills.
  void apply_exchange_mode() {
    if (policy_.get_mode() == ExchangeMode::kFresh) {
      release_caches();
    } else if (!stale_exchange_) {
      store_rollback_state();
      model_->release_fresh_buffers();
      const JobConfig& config = spec_.config;
      const ExchangeSettings settings = {.first_point = model_->get_first_cached_point(),
                                         .point_count = count_cached_points(),
                                         .width = static_cast<uint32_t>(config.hidden),
                                         .wire_bits = static_cast<uint32_t>(config.wire_bits),
                                         .staleness_bound = config.staleness,
                                         .corrects_drift = config.correction,
                                         .last_point_masks = &model_->get_loss_masks()};
      stale_exchange_ = std::make_unique<StaleExchange>(settings, layout_, *all_to_all_, pool_);
    }
  }

  void record_step(const StepTotals& totals, const UpdateDecision& decision) {
    state_.set_step(state_.step() + 1);
    state_.clear_synchronous_weights();
    updater_->store_state(state_);
    policy_.store_state(state_);
    if (decision.description == kStoppingRuleDecision) {
      state_.set_stopping_rule_step(state_.step());
    }
    if (state_.has_rollback_state() && !policy_.is_speculative() && !stays_synchronous(state_)) {
      confirm_speculative_steps(state_);
    }
    history_.take_records(state_);
    proto::StepRecord& record = *state_.add_history();
    record.set_step(state_.step());
    record.set_generation(generation_);
    record.set_loss(totals.loss);
    record.set_max_staleness(totals.max_staleness);
    record.set_is_fresh(is_fresh_pass());
    record.set_rate_reduction(static_cast<float>(1 - decision.learning_rate_factor));
    record.set_guard_decision(decision.description);
    record.set_weights_digest(weights_digest_);
    const CacheErrorSums& errors = totals.effects.cache_errors;
    record.set_cache_error_before_correction(
        get_relative_error(errors.errors_before_correction, errors.rows));
    record.set_cache_error_after_correction(get_relative_error(errors.errors_after_correction, errors.rows));
    record_arithmetic(partition_map_, arithmetic_hash_, state_);
    record_build(state_.step() - 1, state_);
  }

  const ModelSpec spec_;
  const std::unique_ptr<Optimizer> optimizer_;
  AccuracyPolicy policy_;
  const RowTrace::LineWriter write_trace_line_;
  ThreadPool& pool_;
  const HaloLayout layout_;
  const std::vector<InputNodeId> input_node_ids_;
  const LargeVector<InputPairId> input_pair_ids_;
  const bool uses_stale_rows_;
  const PartitionMap partition_map_;
  std::unique_ptr<Model> model_;

  Transport* transport_ = nullptr;
  Generation generation_ = 0;
  uint64_t arithmetic_hash_ = 0;
  std::optional<RowTrace> trace_;
  std::unique_ptr<AllToAll> all_to_all_;
  std::optional<FreshExchange> fresh_exchange_;
  std::unique_ptr<StaleExchange> stale_exchange_;  // null in fresh mode
  std::optional<Evaluator> evaluator_;

  proto::ModelState state_;
  bool is_finished_ = false;
  bool is_state_resumable_ = false;              // as a SurvivorState
  std::optional<SurvivorState> previous_state_;  // during a step that has an evaluation
  StepHistory history_;
  std::optional<WeightUpdater> updater_;
  Bytes weights_digest_;
  std::optional<StepReduction> reduction_;
  std::optional<ReplayVerifier> replay_verifier_;
  int64_t max_staleness_ = 0;
};

}  // namespace

std::unique_ptr<Trainer> make_trainer(const TrainerOptions& options, const DatasetInfo& dataset,
                                      ShardData shards, Transport& transport, ThreadPool& pool) {
  ModelSpec spec = make_model_spec(options.config, dataset);
  if (options.recomputes_activations) {
    spec = enable_recomputation(std::move(spec));
  }
  validate_model_spec(spec);
  check_invariant(options.config.wire_bits != 0, "options.config is resolved");
  std::unique_ptr<Optimizer> optimizer = make_optimizer(spec, pool);
  Partition partition = build_partition(options.config, dataset, options.partition_map, std::move(shards),
                                        transport, pool, sample_negative_candidates(spec));
  return std::make_unique<PartitionTrainer>(options, spec, std::move(optimizer), std::move(partition),
                                            transport, pool);
}

}  // namespace halograph
