// Runs a job's evaluations, and records their metrics in the model state.
#pragma once

#include <optional>

#include "model/metrics.h"
#include "training.pb.h"
#include "training/block_group.h"
#include "training/step_signals.h"

namespace halograph {

// The most by which another model can have a higher validation score, which is the accuracy, the micro F1 of
// a multilabel task, or R squared. It is 1 if that score is undefined.
double compute_validation_error(Task task, const Metrics& metrics);

// Every reference must outlive the Evaluator.
struct EvaluatorContext {
  const ModelSpec& spec;
  BlockGroup& blocks;
  proto::ModelState& state;
  std::function<void()> end_evaluation;  // Follows each evaluation but those of evaluate_result.
};

// Every method that is not const is a collective call.
class Evaluator {
 public:
  explicit Evaluator(EvaluatorContext context) : context_(std::move(context)) {}

  // Follows each update, once the state has its record.
  void evaluate_if_due(std::span<const float> weights);

  // Runs between two steps, and records nothing. Absent if the graph has no validation nodes.
  std::optional<EvaluatedLosses> compute_losses(std::span<const float> weights);

  // Selects the job's result, and returns each block's GraphBlock::take_results for it. With
  // `is_evaluation_deferred`, its forward pass also replaces the last step's call of evaluate_if_due.
  std::vector<Bytes> evaluate_result(bool is_evaluation_deferred);

  // Records nothing. See GraphBlock::evaluate_weights.
  Metrics evaluate_weights(std::span<const float> weights, bool keeps_outputs = false);

 private:
  EvaluatorContext context_;
};

}  // namespace halograph
