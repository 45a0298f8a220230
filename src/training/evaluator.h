// Runs one generation's evaluations, and records their metrics in the model state.
#pragma once

#include <optional>

#include "exchange/fresh_exchange.h"
#include "model/metrics.h"
#include "model/model.h"
#include "training.pb.h"
#include "training/step_signals.h"

namespace halograph {

// The most by which another model can have a higher validation score, which is the accuracy, the micro F1 of
// a multilabel task, or R squared. It is 1 if that score is undefined.
double compute_validation_error(Task task, const Metrics& metrics);

// Every reference must outlive the Evaluator.
struct EvaluatorContext {
  const ModelSpec& spec;
  Model& model;
  Transport& transport;
  FreshExchange& exchange;
  proto::ModelState& state;
};

// Every method that is not const is a collective call.
class Evaluator {
 public:
  explicit Evaluator(const EvaluatorContext& context) : context_(context) {}

  // Follows each update, once the state has its record.
  void evaluate_if_due(std::span<const float> weights);

  // Runs between two steps, and records nothing. Absent if the graph has no validation nodes.
  std::optional<EvaluatedLosses> compute_losses(std::span<const float> weights);

  // Selects the job's result, and returns the outputs of its exact forward pass. Throws kNumerical if any
  // partition has a non-finite score.
  NodeOutputs evaluate_result();

  // Records nothing. Fills `outputs` unless it is null.
  Metrics evaluate_weights(std::span<const float> weights, NodeOutputs* outputs);

 private:
  void require_finite_scores(std::span<const float> scores);
  Metrics derive_metrics(std::span<const double> sums, Step step) const;

  EvaluatorContext context_;
};

}  // namespace halograph
