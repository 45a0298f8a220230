#include "training/evaluator.h"

#include <cmath>

#include "collective/all_reduce.h"
#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/non_finite_error.h"

namespace halograph {

// The last step's evaluation is that of evaluate_result, unless that may be of other weights.
bool Evaluator::is_evaluation_due() const {
  const JobConfig& config = context_.spec.config;
  const proto::ModelState& state = context_.state;
  return state.step() == config.steps
             ? returns_best_model(config)
             : is_evaluation_scheduled(config, state.target_forecast(), state.step());
}

std::unique_ptr<EvaluationExchange> Evaluator::make_exchange(ExchangePurpose purpose) const {
  return std::make_unique<EvaluationExchange>(make_exchange_settings(context_.spec, context_.model, purpose),
                                              context_.layout, context_.all_to_all, context_.pool);
}

void Evaluator::evaluate_if_due(std::span<const float> weights, bool is_update_complete,
                                BoundaryExchange& training_exchange) {
  const bool is_due = is_evaluation_due();
  if (deferred_evaluation_ && (deferred_evaluation_->has_run_all_stages() || is_update_complete || is_due)) {
    const Step step = deferred_evaluation_->get_step();
    record_evaluation(context_.spec, step, view_bytes(deferred_evaluation_->get_weights()),
                      derive_metrics(deferred_evaluation_->finish_evaluation(), step), context_.state);
    deferred_evaluation_.reset();
  }
  if (!is_due) {
    return;
  }
  if (!exchange_) {
    exchange_ = make_exchange(ExchangePurpose::kEvaluation);
  }
  const Step step = context_.state.step();
  if (!is_update_complete && exchange_->get_settings().widths.size() == 1 &&
      !context_.all_to_all.is_relayed()) {
    deferred_evaluation_.emplace(step, weights, context_.model, *exchange_, context_.transport);
    return;
  }
  exchange_->start_evaluation_pass(step, is_update_complete ? &training_exchange : nullptr);
  record_evaluation(context_.spec, step, view_bytes(weights), evaluate_weights(weights, nullptr),
                    context_.state);
}

void Evaluator::continue_deferred_evaluation() {
  if (deferred_evaluation_) {
    deferred_evaluation_->run_due_stages(context_.state.step());
  }
}

NodeOutputs Evaluator::evaluate_result() {
  proto::ModelState& state = context_.state;
  exchange_.reset();
  exchange_ = make_exchange(ExchangePurpose::kExactEvaluation);
  exchange_->start_evaluation_pass(state.step(), nullptr);
  NodeOutputs outputs = {.include_embeddings = context_.spec.config.output_embeddings};
  const Metrics metrics = evaluate_weights(load_result_weights(context_.spec, state), &outputs);
  exchange_.reset();
  // A job that stopped early, or was restored after its last step, has recorded that step's evaluation.
  if (!state.history().empty() && state.history().rbegin()->metrics().empty()) {
    record_evaluation(context_.spec, state.step(), state.weights(), metrics, state);
  }
  *state.mutable_final_metrics() = {metrics.begin(), metrics.end()};
  return outputs;
}

Metrics Evaluator::evaluate_weights(std::span<const float> weights, NodeOutputs* outputs) {
  std::vector<double> sums = context_.model.evaluate_nodes(weights, *exchange_, outputs);
  all_reduce(context_.transport, sums, TrafficClass::kEvaluation);
  return derive_metrics(sums, context_.state.step());
}

Metrics Evaluator::derive_metrics(std::span<const double> sums, Step step) const {
  Metrics metrics = compute_metrics(context_.spec, sums);
  if (const auto loss = metrics.find("train_loss"); loss != metrics.end() && !std::isfinite(loss->second)) {
    throw_non_finite("evaluation loss", step, loss->second);
  }
  return metrics;
}

}  // namespace halograph
