// Reading and updating a proto::ModelState.
#pragma once

#include <vector>

#include "dataset/dataset.h"
#include "model/metrics.h"
#include "model/model_spec.h"
#include "model/optimizer.h"
#include "training.pb.h"

namespace halograph {

struct Parameters {
  std::vector<float> weights;
  OptimizerState optimizer;
};

// Throws kCorruption unless `bytes` is a proto::ModelState. Empty `bytes` give step 0 of `spec`.
proto::ModelState parse_model_state(const ModelSpec& spec, ByteView bytes);

// Throws kCorruption unless the arrays of `state` have the size that `spec` requires.
Parameters load_parameters(const ModelSpec& spec, const proto::ModelState& state);

void store_parameters(const Parameters& parameters, proto::ModelState& state);

// True after config.steps updates, or after early stopping.
bool is_training_finished(const JobConfig& config, const proto::ModelState& state);

// Whether the result of the job is its best validated model instead of its last one.
bool returns_best_model(const JobConfig& config);

// Whether the job has finished with that model as its result. So does a job that the guard kept synchronous,
// if its last step is inside a loss spike.
bool has_best_model_as_result(const JobConfig& config, const proto::ModelState& state);

// The weights of the job's result or, until it has finished, of its current model.
std::vector<float> load_result_weights(const ModelSpec& spec, const proto::ModelState& state);

// Appends `metrics` of the `weights` of `step` to its record in state.history, and updates the best model and
// the early-stopping state.
void record_evaluation(const ModelSpec& spec, Step step, ByteView weights, const Metrics& metrics,
                       proto::ModelState& state);

// Records the exact `metrics` of the last step's weights so that restore_stopping_state can undo it.
void record_final_evaluation(const ModelSpec& spec, const Metrics& metrics, proto::ModelState& state);

// Makes a restored `state` that of a job that reached its step with the steps and the stopping rule of
// `spec`.
void restore_stopping_state(const ModelSpec& spec, proto::ModelState& state);

bool has_reached_target(const JobConfig& config, const SelectionMetric& selection,
                        const google::protobuf::Map<std::string, double>& metrics);

// Throws kConflict if the stopping rule of `config` ended the job at `step`.
void refuse_extension_after_early_stop(const JobConfig& config, Step step, bool stopped_early,
                                       bool may_have_reached_target, int64_t evaluations_since_best);

// Equal messages give equal bytes. Throws kResourceExhausted above the 2 GiB that protobuf can parse.
Bytes serialize_message(const google::protobuf::MessageLite& message);

}  // namespace halograph
