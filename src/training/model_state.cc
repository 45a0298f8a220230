#include "training/model_state.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <climits>
#include <cmath>

#include "dataset/job_view.h"
#include "model/constant_baseline.h"
#include "model/forecast_metrics.h"
#include "model/optimizer_defaults.h"
#include "model/program_spec.h"
#include "training/evaluation_schedule.h"
#include "training/model_state_scan.h"
#include "training/trainer.h"

namespace halograph {
namespace {

std::vector<float> load_array(ByteView bytes, size_t weight_count, std::string_view name) {
  if (bytes.size() != weight_count * sizeof(float)) {
    throw_error(ErrorCode::kCorruption, "model state has {} bytes of {}, expected {} for this job's model",
                bytes.size(), name, weight_count * sizeof(float));
  }
  std::vector<float> values(weight_count);
  bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
  return values;
}

// Returns whether `metrics` have a new minimum.
bool update_min_validation_loss(const Metrics& metrics, proto::ModelState& state) {
  const auto loss = metrics.find("validation_loss");
  if (loss == metrics.end() ||
      (state.has_min_validation_loss() && loss->second >= state.min_validation_loss())) {
    return false;
  }
  state.set_min_validation_loss(loss->second);
  return true;
}

// Copies what record_evaluation derives from the metrics.
void copy_selection(const proto::ModelState& source, proto::ModelState& destination) {
  if (destination.best_step() != source.best_step()) {
    destination.set_best_step(source.best_step());
    destination.set_best_weights(source.best_weights());
  }
  *destination.mutable_best_metrics() = source.best_metrics();
  destination.set_evaluations_since_best(source.evaluations_since_best());
  *destination.mutable_target_forecast() = source.target_forecast();
  destination.clear_min_validation_loss();
  if (source.has_min_validation_loss()) {
    destination.set_min_validation_loss(source.min_validation_loss());
  }
}

ContinuationFacts collect_facts(const ModelSpec& spec, const proto::ModelState& state) {
  const SelectionMetric selection = get_selection_metric(spec);
  ContinuationFacts facts = {
      .step = state.step(),
      .is_higher_better = selection.is_higher_better,
      .evaluations_since_best = state.evaluations_since_best(),
      .replay_phase = state.replay_record().empty() ? ReplayPhase::kNone : ReplayPhase::kRunning};
  if (state.has_applied_settings()) {
    facts.applied_settings = state.applied_settings();
  }
  if (!state.history().empty()) {
    facts.metric = find_metric(state.history().rbegin()->metrics(), selection.key);
  }
  return facts;
}

Continuation apply_continuation(const JobConfig& config, const ContinuationFacts& facts,
                                proto::ModelState& state) {
  Continuation continuation = plan_continuation(config, facts);
  state.set_stopped_early(continuation.has_stopped_early());
  state.set_has_numerical_change(state.has_numerical_change() || !continuation.is_comparable);
  if (!continuation.keeps_result || state.result_model() == proto::NO_RESULT) {
    state.clear_result_model();
    state.clear_final_metrics();
  }
  return continuation;
}

ByteView get_result_weights(const proto::ModelState& state) {
  if (state.result_model() == proto::UNAVERAGED_MODEL) {
    return view_bytes(std::span(state.training_weights().data(), state.training_weights().size()));
  }
  if (state.result_model() == proto::SYNCHRONOUS_MODEL) {
    return state.synchronous_weights();
  }
  return state.result_model() == proto::BEST_MODEL ? state.best_weights() : state.weights();
}

bool is_better_model(const ModelSpec& spec, const Metrics& metrics, const Metrics& best_metrics) {
  const SelectionMetric selection = get_selection_metric(spec);
  const std::optional<double> metric = find_metric(metrics, selection.key);
  const std::optional<double> best_metric = find_metric(best_metrics, selection.key);
  if (!metric || !best_metric) {
    return metric.has_value();
  }
  if (is_selection_metric_uninformative(selection.key, metrics) &&
      is_selection_metric_uninformative(selection.key, best_metrics)) {
    return find_metric(metrics, "validation_loss") < find_metric(best_metrics, "validation_loss");
  }
  return selection.is_higher_better ? metric > best_metric : metric < best_metric;
}

// Returns whether the last step's `weights`, which have `metrics`, became the best model.
bool update_best_model(const ModelSpec& spec, ByteView weights, const Metrics& metrics,
                       proto::ModelState& state) {
  if (!is_better_model(spec, metrics, {state.best_metrics().begin(), state.best_metrics().end()})) {
    return false;
  }
  state.set_best_step(state.step());
  state.mutable_best_weights()->assign(weights);
  *state.mutable_best_metrics() = {metrics.begin(), metrics.end()};
  return true;
}

void record_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state) {
  check_invariant(!state.history().empty(), "state.history has the record of the last step");
  const Step step = state.step();
  proto::StepRecord& record = *state.mutable_history()->rbegin();
  record.mutable_metrics()->insert(metrics.begin(), metrics.end());
  const SelectionMetric selection = get_selection_metric(spec);
  const auto metric = metrics.find(selection.key);
  // Whether these are defined depends on the labels alone, so no later evaluation would have them.
  if (const std::string& name = spec.config.metric; metric == metrics.end() &&
                                                    (name == "roc_auc" || is_link_metric(name)) &&
                                                    metrics.contains("validation_loss")) {
    throw_error(ErrorCode::kInvalidArgument,
                "metric is {}, which is undefined, because no output has both positive and negative "
                "validation {}; change the split or the metric",
                name, spec.pairs ? "pairs" : "nodes");
  }
  if (metric == metrics.end() || std::isnan(metric->second)) {
    return;
  }
  if (update_best_model(spec, state.weights(), metrics, state)) {
    state.set_evaluations_since_best(0);
  } else if (step != state.target_forecast().predicted_step()) {
    state.set_evaluations_since_best(state.evaluations_since_best() + 1);
  }
  // F1 can stay at 0 long after the loss has begun to fall, and this job stops early by default.
  if (returns_best_model(spec.config) && update_min_validation_loss(metrics, state)) {
    state.set_evaluations_since_best(0);
  }
  if (spec.config.target_metric != 0) {
    update_target_forecast(spec, step, metric->second, *state.mutable_target_forecast());
  }
}

void undo_final_evaluation(const ModelSpec& spec, proto::ModelState& state) {
  discard_final_evaluation(state);
  const std::unique_ptr<proto::FinalEvaluationUndo> undo(state.release_final_evaluation_undo());
  state.mutable_history()->rbegin()->clear_metrics();
  if (const auto& metrics = undo->scheduled_metrics(); !metrics.empty()) {
    record_evaluation(spec, {metrics.begin(), metrics.end()}, state);
  }
}

}  // namespace

ModelSpec make_model_spec(const JobConfig& config, const DatasetInfo& stored_dataset) {
  const DatasetInfo dataset = view_dataset_info(config, stored_dataset);
  ModelSpec spec = {.config = config,
                    .feature_count = dataset.feature_count,
                    .output_count = dataset.output_count,
                    .task = dataset.task,
                    .dataset_has_edge_weights = dataset.has_edge_weights,
                    .has_sample_weights = dataset.has_sample_weights,
                    .edge_feature_count = dataset.edge_feature_count,
                    .standardization = dataset.standardization,
                    .node_count = dataset.node_count,
                    .train_count = dataset.train_count,
                    .validation_count = dataset.validation_count};
  if (dataset.pair_count > 0) {
    spec.pairs = {dataset.pair_count, dataset.pair_feature_count, dataset.is_link_prediction,
                  dataset.is_link_prediction && !dataset.has_training_negatives};
  }
  spec.series = dataset.series;
  spec.schema = dataset.schema;
  attach_program(spec);
  // A built-in model computes the same without weights as with weights of 1.
  spec.dataset_has_edge_weights |=
      is_captured(config) && spec.config.edge_weights && dataset.preparation.has_unit_weights;
  spec.config = resolve_optimizer_defaults(spec);
  return config.recompute_activations == "on" ? enable_recomputation(std::move(spec)) : spec;
}

Bytes make_initial_model_state(const ModelSpec& spec, std::span<const float> weights) {
  if (weights.size() != get_weight_count(spec)) {
    throw_error(ErrorCode::kInvalidArgument,
                "initial weights have {} values, expected {} for this job's model", weights.size(),
                get_weight_count(spec));
  }
  const std::vector<float> zeros(weights.size());
  proto::ModelState state;
  store_parameters({{weights.begin(), weights.end()}, {0, zeros, zeros}}, state);
  return serialize_message(state);
}

proto::ModelState parse_model_state(const ModelSpec& spec, ByteView bytes) {
  if (bytes.empty()) {
    return parse_model_state(spec, make_initial_model_state(spec, make_initial_weights(spec)));
  }
  proto::ModelState state;
  if (bytes.size() > INT_MAX || !state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw_error(ErrorCode::kCorruption, "model state of {} bytes is not a valid ModelState", bytes.size());
  }
  if (state.step() < 0 || state.step() != state.optimizer_step_count()) {
    throw_error(ErrorCode::kCorruption, "model state has step={}, expected optimizer_step_count={}",
                state.step(), state.optimizer_step_count());
  }
  return state;
}

void add_missing_applied_settings(const proto::AppliedSettings& settings, Bytes& model_state) {
  validate_model_state(model_state);
  proto::ModelState state;
  if (state.ParseFromString(model_state) && state.step() > 0 && !state.has_applied_settings()) {
    *state.mutable_applied_settings() = settings;
    model_state = serialize_message(state);
  }
}

Parameters load_parameters(const ModelSpec& spec, const proto::ModelState& state) {
  const size_t weight_count = get_weight_count(spec);
  // An upload of initial weights needs no moments.
  const auto load_moments = [&](ByteView bytes, std::string_view name) {
    return bytes.empty() && state.step() == 0 ? std::vector<float>(weight_count)
                                              : load_array(bytes, weight_count, name);
  };
  return {
      load_array(state.weights(), weight_count, "weights"),
      {state.optimizer_step_count(), load_moments(state.first_moments(), "first_moments"),
       load_moments(state.second_moments(), "second_moments"),
       load_array(state.preconditioner(), state.preconditioner().size() / sizeof(float), "preconditioner")}};
}

void store_parameters(const Parameters& parameters, proto::ModelState& state) {
  state.mutable_weights()->assign(view_bytes(parameters.weights));
  state.mutable_first_moments()->assign(view_bytes(parameters.optimizer.first_moments));
  state.mutable_second_moments()->assign(view_bytes(parameters.optimizer.second_moments));
  state.mutable_preconditioner()->assign(view_bytes(parameters.optimizer.preconditioner));
  state.set_optimizer_step_count(parameters.optimizer.step_count);
}

std::vector<float> load_result_weights(const ModelSpec& spec, const proto::ModelState& state) {
  return load_array(get_result_weights(state), get_weight_count(spec), "weights");
}

void record_scheduled_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state) {
  if (state.step() < spec.config.steps) {
    record_evaluation(spec, metrics, state);
  } else {
    *state.mutable_final_evaluation_undo()->mutable_scheduled_metrics() = {metrics.begin(), metrics.end()};
  }
}

void record_final_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state) {
  proto::ModelState& previous = *state.mutable_final_evaluation_undo()->mutable_previous_selection();
  copy_selection(state, previous);
  record_evaluation(spec, thin_detailed_metrics(metrics, /*max_step_count=*/0), state);
  if (state.best_step() == previous.best_step()) {
    previous.clear_best_weights();
  }
}

void discard_final_evaluation(proto::ModelState& state) {
  if (state.final_evaluation_undo().has_previous_selection() && !state.history().empty()) {
    copy_selection(state.final_evaluation_undo().previous_selection(), state);
    state.mutable_final_evaluation_undo()->clear_previous_selection();
    state.mutable_history()->rbegin()->clear_metrics();
  }
}

Continuation continue_from_checkpoint(const ModelSpec& spec, proto::ModelState& state) {
  if (state.has_final_evaluation_undo() && !state.history().empty() && state.step() < spec.config.steps) {
    undo_final_evaluation(spec, state);
  }
  return apply_continuation(spec.config, collect_facts(spec, state), state);
}

Continuation continue_after_step(const ModelSpec& spec, bool has_replay_ended, proto::ModelState& state) {
  *state.mutable_applied_settings() = make_applied_settings(spec.config);
  ContinuationFacts facts = collect_facts(spec, state);
  if (has_replay_ended) {
    facts.replay_phase = ReplayPhase::kEnded;
  }
  return apply_continuation(spec.config, facts, state);
}

void record_result_model(const ModelSpec& spec, proto::ModelState& state) {
  *state.mutable_applied_settings() = make_applied_settings(spec.config);
  if (state.result_model() == proto::NO_RESULT) {
    const bool has_best_model = returns_best_model(spec.config) && !state.best_weights().empty();
    state.set_result_model(has_best_model ? proto::BEST_MODEL : proto::LAST_MODEL);
  }
}

void promote_result_to_best_model(const ModelSpec& spec, proto::ModelState& state) {
  if (state.result_model() == proto::UNAVERAGED_MODEL || state.result_model() == proto::SYNCHRONOUS_MODEL) {
    update_best_model(spec, get_result_weights(state),
                      {state.final_metrics().begin(), state.final_metrics().end()}, state);
  }
}

Bytes serialize_message(const google::protobuf::MessageLite& message, Bytes bytes) {
  const size_t byte_count = message.ByteSizeLong();
  if (byte_count > INT_MAX) {
    throw_error(ErrorCode::kResourceExhausted,
                "{} has {} bytes, expected at most {}; use more workers or a smaller hidden width",
                message.GetTypeName(), byte_count, INT_MAX);
  }
  bytes.resize(byte_count);
  google::protobuf::io::ArrayOutputStream array_stream(bytes.data(), static_cast<int>(byte_count));
  {
    google::protobuf::io::CodedOutputStream stream(&array_stream);
    stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&stream);
  }
  return bytes;
}

}  // namespace halograph
