// Runs one generation's evaluations, and records their metrics in the model state.
#pragma once

#include <memory>
#include <optional>

#include "exchange/evaluation_exchange.h"
#include "model/metrics.h"
#include "model/model.h"
#include "training.pb.h"
#include "training/exchange_settings.h"

namespace halograph {

// Every reference must outlive the Evaluator.
struct EvaluatorContext {
  const ModelSpec& spec;
  Model& model;
  const HaloLayout& layout;
  Transport& transport;
  AllToAll& all_to_all;
  ThreadPool& pool;
  proto::ModelState& state;
};

// Every method that is not const is a collective call.
class Evaluator {
 public:
  explicit Evaluator(const EvaluatorContext& context) : context_(context) {}

  // Follows each update, once the state has its record.
  void evaluate_if_due(std::span<const float> weights, BoundaryExchange& training_exchange);

  // Runs between two steps, and records nothing. Absent if the graph has no validation nodes.
  std::optional<double> compute_validation_loss(std::span<const float> weights,
                                                BoundaryExchange& training_exchange);

  // Selects the job's result, and returns the outputs of its exact forward pass. Throws kNumerical if any
  // partition has a non-finite score.
  NodeOutputs evaluate_result();

 private:
  std::unique_ptr<EvaluationExchange> make_exchange(ExchangePurpose purpose) const;
  Metrics evaluate_between_steps(std::span<const float> weights, BoundaryExchange& training_exchange);
  Metrics evaluate_exactly(std::span<const float> weights, NodeOutputs& outputs);
  void require_finite_scores(std::span<const float> scores);
  // Runs the pass that exchange_ has started.
  Metrics evaluate_weights(std::span<const float> weights, NodeOutputs* outputs);
  Metrics derive_metrics(std::span<const double> sums, Step step) const;

  EvaluatorContext context_;
  std::unique_ptr<EvaluationExchange> exchange_;  // kept, because new pages are slow to touch
};

}  // namespace halograph
