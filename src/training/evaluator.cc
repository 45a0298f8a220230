#include "training/evaluator.h"

#include <cmath>
#include <optional>

#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/non_finite_error.h"

namespace halograph {
namespace {

// A result's ROC-AUC may be more precise than that of a scheduled evaluation. All other metrics are equal.
bool has_roc_auc(const Metrics& metrics) {
  return std::ranges::any_of(metrics, [](const auto& metric) { return metric.first.ends_with("roc_auc"); });
}

}  // namespace

void Evaluator::evaluate_if_due(std::span<const float> weights) {
  const proto::ModelState& state = context_.state;
  if (is_evaluation_scheduled(context_.spec.config, state.target_forecast(), state.step())) {
    record_scheduled_evaluation(context_.spec, evaluate_weights(weights), context_.state);
  }
}

std::vector<Bytes> Evaluator::evaluate_result(bool is_evaluation_deferred) {
  const ModelSpec& spec = context_.spec;
  proto::ModelState& state = context_.state;
  // Those of state.weights, to which the blocks' outputs then belong.
  std::optional<Metrics> metrics;
  const std::vector<float> last_weights = load_parameters(spec, state).weights;
  // A job that stopped early, or was restored after an evaluation, has recorded that step's metrics.
  if (!state.history().empty() && state.history().rbegin()->metrics().empty()) {
    metrics = evaluate_weights(last_weights, /*keeps_outputs=*/true);
    if (is_evaluation_deferred &&
        is_evaluation_scheduled(spec.config, state.target_forecast(), state.step())) {
      record_scheduled_evaluation(spec, has_roc_auc(*metrics) ? evaluate_weights(last_weights) : *metrics,
                                  state);
    }
    record_final_evaluation(spec, *metrics, state);
  }
  record_result_model(spec, state);
  if (const std::vector<float> weights = load_result_weights(spec, state);
      !metrics || view_bytes(weights) != state.weights()) {
    metrics = evaluate_weights(weights, /*keeps_outputs=*/true);
  }
  std::vector<Bytes> results(context_.blocks.get_size());
  context_.blocks.run_blocks(
      [&](GraphBlock& block, size_t index) { results[index] = block.take_results(state.step()); });
  *state.mutable_final_metrics() = {metrics->begin(), metrics->end()};
  return results;
}

Metrics Evaluator::evaluate_weights(std::span<const float> weights, bool keeps_outputs) {
  const Step step = context_.state.step();
  Metrics metrics;
  context_.blocks.run_blocks([&](GraphBlock& block, size_t /*index*/) {
    metrics = block.evaluate_weights(weights, step, keeps_outputs);
  });
  if (!keeps_outputs) {
    context_.end_evaluation();
  }
  // Without steps, labels affect only the metrics, and the scores have a check of their own.
  if (const auto loss = metrics.find("train_loss");
      context_.spec.config.steps > 0 && loss != metrics.end() && !std::isfinite(loss->second)) {
    throw_non_finite("evaluation loss", step, loss->second);
  }
  return metrics;
}

}  // namespace halograph
