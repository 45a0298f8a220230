// Reading and updating a proto::ModelState.
#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <vector>

#include "dataset/dataset.h"
#include "model/metrics.h"
#include "model/model_spec.h"
#include "model/optimizer.h"
#include "training.pb.h"
#include "training/continuation.h"

namespace halograph {

struct Parameters {
  std::vector<float> weights;
  OptimizerState optimizer;
};

// Throws kCorruption unless `bytes` is a proto::ModelState. Empty `bytes` give step 0 of `spec`.
proto::ModelState parse_model_state(const ModelSpec& spec, ByteView bytes);

// Converts a serialized state of a release before 0.4.0, whose manifest alone had these settings.
void add_missing_applied_settings(const proto::AppliedSettings& settings, Bytes& model_state);

// Throws kCorruption unless the arrays of `state` have the size that `spec` requires.
Parameters load_parameters(const ModelSpec& spec, const proto::ModelState& state);

void store_parameters(const Parameters& parameters, proto::ModelState& state);

// The weights of the job's result or, until it has finished, of its current model.
std::vector<float> load_result_weights(const ModelSpec& spec, const proto::ModelState& state);

// Adds `metrics` of state.weights to the last record of state.history, and updates the best model and the
// inputs of the stopping rule. At config.steps, only an extension uses them, in place of the exact ones.
void record_scheduled_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state);

// Records the exact `metrics` of the last step's weights so that continue_from_checkpoint can undo it.
void record_final_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state);

// Reverts record_final_evaluation, if `state` has one.
void discard_final_evaluation(proto::ModelState& state);

// Makes a restored `state` that of a job that reached its step with the settings of `spec`. The caller
// handles a refusal.
Continuation continue_from_checkpoint(const ModelSpec& spec, proto::ModelState& state);

// Follows each step and its evaluation.
Continuation continue_after_step(const ModelSpec& spec, bool has_replay_ended, proto::ModelState& state);

// Sets the result_model of a finished job whose last step has its metrics, unless it has one.
void record_result_model(const ModelSpec& spec, proto::ModelState& state);

// Makes a result outside the history the best model if its selection metric is better. Only for a `state`
// that is exported, because a continuation needs the best model of the history.
void promote_result_to_best_model(const ModelSpec& spec, proto::ModelState& state);

// Absent if `metrics` lack `key`, or if its value is NaN.
std::optional<double> find_metric(const auto& metrics, const std::string& key) {
  const auto metric = metrics.find(key);
  return metric == metrics.end() || std::isnan(metric->second) ? std::nullopt : std::optional(metric->second);
}

// Equal messages give equal bytes. Throws kResourceExhausted above the 2 GiB that protobuf can parse.
// The result keeps the capacity of `bytes`.
Bytes serialize_message(const google::protobuf::MessageLite& message, Bytes bytes = {});

}  // namespace halograph
