#include "training/trainer.h"

#include <algorithm>
#include <cmath>

#include "dataset/partition/block_map.h"
#include "model/update_scales.h"
#include "training/background_control.h"
#include "training/block_group.h"
#include "training/evaluation_schedule.h"
#include "training/evaluator.h"
#include "training/model_state.h"
#include "training/node_embeddings.h"
#include "training/non_finite_error.h"
#include "training/provenance.h"
#include "training/replay_record.h"
#include "training/step_reduction.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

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

proto::CorrectionStatistics summarize_corrections(const StalenessEffects& effects) {
  const auto get_bits_per_value = [](const CorrectionSums& sums) {
    return sums.value_count > 0 ? static_cast<float>(sums.bit_count / sums.value_count) : 0;
  };
  const CorrectionSums& embeddings = effects.embedding_corrections;
  const CorrectionSums& gradients = effects.gradient_corrections;
  proto::CorrectionStatistics statistics;
  statistics.set_embedding_error(get_relative_error(embeddings.squared_errors, embeddings.value_count));
  statistics.set_gradient_error(get_relative_error(gradients.squared_errors, gradients.value_count));
  statistics.set_embedding_bits_per_value(get_bits_per_value(embeddings));
  statistics.set_gradient_bits_per_value(get_bits_per_value(gradients));
  return statistics;
}

// The state has passed its checksum, so neither a retry nor another replica can help.
void reject_corrupt_state(const std::function<void()>& load_state) {
  try {
    load_state();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorruption) {
      throw;
    }
    throw Error(ErrorCode::kInvalidArgument, error.what());
  }
}

// The part of a job that is the same on every partition: the model state, the optimizer and the history.
class PartitionTrainer final : public Trainer {
 public:
  // `store` has the blocks of `partition`. It is options.block_store or `own_store`.
  PartitionTrainer(const TrainerOptions& options, ModelSpec spec, BlockStore& store,
                   std::unique_ptr<BlockStore> own_store, PartitionId partition, ThreadPool& pool)
      : spec_(std::move(spec)),
        optimizer_(make_optimizer(spec_, pool)),
        block_map_(get_block_map(options.partition_map)),
        own_store_(std::move(own_store)),
        blocks_(store, get_block_partitions(options.partition_map), partition),
        background_(spec_, optimizer_->get_traits(),
                    uses_stale_rows(spec_.config, block_map_.partition_count), store.get_cut_edge_share()),
        write_trace_line_(options.config.trace_rows ? options.write_trace_line : nullptr),
        end_phase_(options.end_phase),
        pool_(pool) {}

  bool start_generation(Transport& transport, Generation generation, ByteView model_state,
                        std::span<const Bytes> cache_states,
                        std::span<const Bytes> node_embeddings) override {
    is_state_resumable_ = is_evaluation_deferred_ = false;
    previous_state_.reset();
    blocks_.end_generation();
    transport_ = &transport;
    generation_ = generation;
    max_staleness_ = 0;
    reject_corrupt_state([&] { load_model_state(model_state); });
    arithmetic_hash_ = compute_arithmetic_hash(transport, blocks_.get_block_partitions());
    blocks_.start_generation(transport, generation, write_trace_line_);
    reject_corrupt_state([&] { node_embeddings_.restore_tables(state_, node_embeddings); });
    apply_exchange_mode();
    const bool has_restored_caches = restore_caches(cache_states);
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
    if (state_.has_rollback_state()) {
      // state_ is unchanged, so that it remains a survivor state.
      updater_.emplace(spec_, *optimizer_, repeat_speculative_steps());
      weights_digest_ = compute_weights_digest(updater_->get_model_weights());
    }
    node_embeddings_.load_values(proto::UNAVERAGED_MODEL, state_);
    StepTotals totals = compute_gradient(requests);
    // Coded rows may leave the domain of a function, or the range of int16.
    if (is_corrected_pass() && !is_pass_finite(totals)) {
      release_caches();
      totals = compute_gradient(*updater_, state_.step(), requests, /*is_traced=*/true,
                                /*allows_corrections=*/false);
    }
    is_state_resumable_ = false;
    update_weights(totals);
    record_step(totals);
    const bool has_replay_ended = replay_verifier_->verify_step(state_);
    // Only a replay saves its last step before the result, which it may compute on another block map.
    is_evaluation_deferred_ =
        state_.step() >= spec_.config.steps && !has_replay_ended && !replay_verifier_->has_record();
    if (!is_evaluation_deferred_) {
      evaluator_.evaluate_if_due(updater_->get_model_weights());
    }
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
    if (spec_.config.node_embeddings > 0) {
      return std::nullopt;
    }
    if (!is_state_resumable_) {
      return previous_state_;
    }
    // No later step has compared these weights, and a sole survivor has no peer to compare them with.
    if (compute_weights_digest(updater_->get_model_weights()) != weights_digest_) {
      return std::nullopt;
    }
    return SurvivorState{.step = state_.step(),
                         .model_state = serialize_model_state(),
                         .has_caches = background_.uses_caches(state_.step()) || has_corrected_caches()};
  }

  Snapshot take_snapshot(std::vector<Bytes> spare_buffers) override {
    Snapshot snapshot = {.step = state_.step(),
                         .model_state = serialize_model_state(),
                         .cache_states = std::move(spare_buffers),
                         .node_embeddings = node_embeddings_.encode_tables()};
    snapshot.cache_states.resize(blocks_.get_size());
    blocks_.run_blocks([&](GraphBlock& block, size_t index) {
      block.save_caches(snapshot.step, snapshot.cache_states[index]);
    });
    return snapshot;
  }

  Bytes serialize_model_state() const override { return history_.serialize_state(state_); }

  std::vector<Bytes> compute_results() override {
    if (state_.replay_record().empty()) {
      state_.clear_replay_maps_json();
    }
    release_caches();
    // An earlier evaluation may be of another block map than the one that a replay uses for this result.
    discard_final_evaluation(state_);
    if (state_.has_rollback_state() && state_.result_model() == proto::NO_RESULT) {
      state_.set_synchronous_weights(repeat_speculative_steps().weights());
      state_.set_result_model(proto::SYNCHRONOUS_MODEL);
    }
    record_arithmetic_change(arithmetic_hash_, state_);
    record_build(state_.step(), state_);
    return evaluator_.evaluate_result(is_evaluation_deferred_);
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

  bool can_move_blocks() const override { return !has_caches() && !has_corrected_caches(); }

  BlockGroup& get_blocks() override { return blocks_; }

 private:
  void load_model_state(ByteView model_state) {
    state_ = parse_model_state(spec_, history_.extract_records(model_state));
    const Continuation continuation = continue_from_checkpoint(spec_, state_);
    require_accepted(continuation);
    is_finished_ = continuation.is_finished();
    replay_verifier_.emplace(state_.replay_record());
    validate_rollback_state();
    updater_.emplace(spec_, *optimizer_, state_);
    const std::vector<float>& weights = updater_->get_parameters().weights;
    background_.restore_state(state_,
                              /*is_pretrained=*/state_.step() == 0 && weights != make_initial_weights(spec_));
    weights_digest_ = compute_weights_digest(updater_->get_model_weights());
    reduction_.emplace(weights.size(), spec_.config, block_map_.partition_count);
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

  bool restore_caches(std::span<const Bytes> cache_states) {
    bool is_restored = true;
    if (state_.step() > 0 && (has_caches() || has_corrected_caches())) {
      blocks_.run_blocks([&](GraphBlock& block, size_t index) {
        is_restored = block.restore_caches(state_.step(),
                                           index < cache_states.size() ? cache_states[index] : ByteView());
      });
    }
    return is_restored;
  }

  // The rollback of a job that release 0.4.1 saved in its speculative period. Returns the parameters that
  // exact rows give at the current step. The passes are not traced.
  proto::ModelState repeat_speculative_steps() {
    // A resumption may have changed these. rollback_state has them from the first speculative step on.
    const proto::AppliedSettings& settings = state_.rollback_state().has_applied_settings()
                                                 ? state_.rollback_state().applied_settings()
                                                 : state_.applied_settings();
    ModelSpec applied_spec = spec_;
    applied_spec.config.learning_rate = settings.learning_rate();
    applied_spec.config.steps = settings.steps();
    applied_spec.config.staleness = 0;
    const std::unique_ptr<Optimizer> optimizer = make_optimizer(applied_spec, pool_);
    WeightUpdater updater(applied_spec, *optimizer, state_.rollback_state());
    for (Step step = state_.rollback_state().step(); step < state_.step(); ++step) {
      const StepTotals totals =
          compute_gradient(updater, step, {}, /*is_traced=*/false, /*allows_corrections=*/false);
      require_finite_pass(totals, step);
      apply_update(updater, step, totals);
    }
    proto::ModelState parameters;
    updater.store_state(parameters);
    return parameters;
  }

  StepTotals compute_gradient(const StepRequests& requests) {
    return compute_gradient(*updater_, state_.step(), requests, /*is_traced=*/true);
  }

  // Leaves the whole graph's gradient in reduction_.
  StepTotals compute_gradient(const WeightUpdater& updater, Step step, const StepRequests& requests,
                              bool is_traced, bool allows_corrections = true) {
    const PassInputs inputs = {updater.get_parameters().weights, step, background_.should_denoise_rows(),
                               is_traced, allows_corrections};
    reduction_->start_step(blocks_.get_size(), optimizer_->get_statistic_count(step), requests, *transport_);
    max_staleness_ = 0;
    blocks_.run_blocks([&](GraphBlock& block, size_t index) {
      const PassOutputs outputs =
          block.compute_gradient(inputs, reduction_->get_gradient(index), reduction_->get_statistics(index));
      max_staleness_ = std::max(max_staleness_, outputs.max_staleness);
      reduction_->add_share(index, {outputs.loss, outputs.max_staleness, {}, outputs.effects},
                            weights_digest_);
    });
    end_phase_(is_fresh_pass() ? TrainerPhase::kExactPass : TrainerPhase::kCachedPass);
    StepTotals totals =
        reduction_->reduce_shares(weights_digest_, *transport_, blocks_.get_slow_partitions());
    end_phase_(TrainerPhase::kAllReduce);
    return totals;
  }

  bool is_pass_finite(const StepTotals& totals) {
    return std::isfinite(totals.loss) && are_all_finite(reduction_->get_gradient()) &&
           (spec_.config.node_embeddings == 0 || are_all_finite(reduction_->get_statistics()));
  }

  void require_finite_pass(const StepTotals& totals, Step step) {
    if (!is_pass_finite(totals)) {
      throw_non_finite(std::isfinite(totals.loss) ? "gradient" : "loss", step + 1, totals.loss);
    }
  }

  // Applies the gradient that compute_gradient has left.
  void apply_update(WeightUpdater& updater, Step step, const StepTotals& totals,
                    double compensation_gain = 0) {
    updater.apply_update({reduction_->get_gradient(), reduction_->get_statistics(), totals.loss},
                         compensation_gain);
    const Parameters& parameters = updater.get_parameters();
    if (!are_all_finite(parameters.weights) || !are_all_finite(parameters.optimizer.second_moments)) {
      throw_non_finite("update", step + 1, totals.loss);
    }
  }

  void update_weights(const StepTotals& totals) {
    const Step step = state_.step();
    require_finite_pass(totals, step);
    apply_update(*updater_, step, totals,
                 background_.observe_step(step, totals.loss, totals.effects.curvatures));
    node_embeddings_.apply_update({reduction_->get_gradient(), reduction_->get_statistics()},
                                  updater_->get_average_decay(), state_);
    weights_digest_ = compute_weights_digest(updater_->get_model_weights());
  }

  bool is_fresh_pass() const { return blocks_.get_first_block().is_fresh_pass(); }

  bool has_caches() const { return blocks_.get_first_block().has_caches(); }

  bool is_corrected_pass() const { return blocks_.get_first_block().is_corrected_pass(); }

  // Whether the next pass reads caches that the last step has left.
  bool has_corrected_caches() const {
    return !state_.history().empty() && state_.history().rbegin()->has_correction() &&
           reads_corrected_caches(spec_.config, state_.step());
  }

  void release_caches() {
    blocks_.run_blocks([](GraphBlock& block, size_t /*index*/) { block.release_caches(); });
  }

  void apply_exchange_mode() {
    const bool is_fresh = !background_.uses_caches(state_.step());
    if (is_fresh && has_caches()) {
      release_caches();
    } else if (!is_fresh && !has_caches()) {
      blocks_.run_blocks([](GraphBlock& block, size_t /*index*/) { block.create_caches(); });
    }
  }

  void record_step(const StepTotals& totals) {
    if (state_.has_rollback_state()) {
      state_.set_discarded_step_count(state_.step() - state_.rollback_state().step());
      state_.clear_rollback_state();
      state_.clear_synchronous_weights();
    }
    state_.set_step(state_.step() + 1);
    updater_->store_state(state_);
    background_.store_state(state_);
    history_.take_records(state_);
    proto::StepRecord& record = *state_.add_history();
    record.set_step(state_.step());
    record.set_generation(generation_);
    record.set_loss(totals.loss);
    record.set_max_staleness(totals.max_staleness);
    record.set_is_fresh(is_fresh_pass());
    record.set_weights_digest(weights_digest_);
    const CacheErrorSums& errors = totals.effects.cache_errors;
    record.set_cache_error_before_correction(
        get_relative_error(errors.errors_before_correction, errors.rows));
    record.set_cache_error_after_correction(get_relative_error(errors.errors_after_correction, errors.rows));
    if (is_corrected_pass()) {
      *record.mutable_correction() = summarize_corrections(totals.effects);
    }
    record_arithmetic(block_map_, arithmetic_hash_, state_);
    record_build(state_.step() - 1, state_);
  }

  const ModelSpec spec_;
  const std::unique_ptr<Optimizer> optimizer_;
  const PartitionMap block_map_;
  const std::unique_ptr<BlockStore> own_store_;
  BlockGroup blocks_;
  BackgroundControl background_;
  const RowTrace::LineWriter write_trace_line_;
  const std::function<void(TrainerPhase)> end_phase_;
  ThreadPool& pool_;

  Transport* transport_ = nullptr;
  Generation generation_ = 0;
  uint64_t arithmetic_hash_ = 0;

  proto::ModelState state_;
  NodeEmbeddings node_embeddings_{spec_, blocks_, pool_};
  Evaluator evaluator_{
      {spec_, blocks_, state_, node_embeddings_, [this] { end_phase_(TrainerPhase::kEvaluation); }}};
  bool is_finished_ = false;
  bool is_evaluation_deferred_ = false;          // from the last step to compute_results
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
                                      std::vector<ShardData> block_shards, Transport& transport,
                                      ThreadPool& pool) {
  ModelSpec spec = make_model_spec(options.config, dataset);
  if (options.recomputes_activations) {
    spec = enable_recomputation(std::move(spec));
  }
  validate_model_spec(spec);
  check_invariant(options.config.wire_bits != 0, "options.config is resolved");
  auto own_store =
      options.block_store != nullptr ? nullptr : std::make_unique<BlockStore>(/*max_log_bytes=*/0);
  BlockStore& store = own_store ? *own_store : *options.block_store;
  store.build_missing_blocks(spec, dataset, options.partition_map, std::move(block_shards), transport, pool);
  return std::make_unique<PartitionTrainer>(options, std::move(spec), store, std::move(own_store),
                                            transport.get_partition(), pool);
}

}  // namespace halograph
