#include "training/evaluator.h"

#include <cmath>
#include <optional>

#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/non_finite_error.h"
#include "training/weight_update.h"

namespace halograph {
namespace {

// A result's ROC-AUC may be more precise than that of a scheduled evaluation. All other metrics are equal.
bool has_roc_auc(const Metrics& metrics) {
  return std::ranges::any_of(metrics, [](const auto& metric) { return metric.first.ends_with("roc_auc"); });
}

// The export of an unfinished job has the average, so a replay that ends there returns that too.
bool may_return_unaveraged_weights(const ModelSpec& spec, const proto::ModelState& state) {
  if (!averages_approximate_weights(spec.config) || state.training_weights().empty() ||
      state.history().empty() || state.result_model() != proto::NO_RESULT) {
    return false;
  }
  const SelectionMetric selection = get_selection_metric(spec);
  return plan_continuation(spec.config,
                           {.step = state.step(),
                            .metric = find_metric(state.history().rbegin()->metrics(), selection.key),
                            .is_higher_better = selection.is_higher_better,
                            .evaluations_since_best = state.evaluations_since_best()})
      .is_finished();
}

// The average lags while the model improves quickly. Without a validation metric, the training loss decides.
bool is_better_result(const ModelSpec& spec, const Metrics& metrics, const Metrics& other_metrics) {
  const SelectionMetric selection = get_selection_metric(spec);
  const std::optional<double> metric = find_metric(metrics, selection.key);
  const std::optional<double> other_metric = find_metric(other_metrics, selection.key);
  if (!metric || !other_metric) {
    return find_metric(metrics, "train_loss") < find_metric(other_metrics, "train_loss");
  }
  return selection.is_higher_better ? metric > other_metric : metric < other_metric;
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
  if (may_return_unaveraged_weights(spec, state)) {
    const auto& weights = state.training_weights();
    const Metrics unaveraged_metrics = evaluate_weights(std::span(weights.data(), weights.size()),
                                                        /*keeps_outputs=*/true, proto::UNAVERAGED_MODEL);
    metrics = evaluate_weights(last_weights, /*keeps_outputs=*/true);
    if (is_better_result(spec, unaveraged_metrics, *metrics)) {
      state.set_result_model(proto::UNAVERAGED_MODEL);
    }
  }
  // A job that stopped early, or was restored after an evaluation, has recorded that step's metrics.
  if (!state.history().empty() && state.history().rbegin()->metrics().empty()) {
    if (!metrics) {
      metrics = evaluate_weights(last_weights, /*keeps_outputs=*/true);
    }
    if (is_evaluation_deferred &&
        is_evaluation_scheduled(spec.config, state.target_forecast(), state.step())) {
      record_scheduled_evaluation(spec, has_roc_auc(*metrics) ? evaluate_weights(last_weights) : *metrics,
                                  state);
    }
    record_final_evaluation(spec, *metrics, state);
  }
  record_result_model(spec, state);
  if (const std::vector<float> weights = load_result_weights(spec, state);
      !metrics || view_bytes(weights) != state.weights() ||
      (spec.config.node_embeddings > 0 && state.result_model() != proto::LAST_MODEL)) {
    metrics = evaluate_weights(weights, /*keeps_outputs=*/true, state.result_model());
  }
  std::vector<Bytes> results(context_.blocks.get_size());
  context_.blocks.run_blocks(
      [&](GraphBlock& block, size_t index) { results[index] = block.take_results(state.step()); });
  *state.mutable_final_metrics() = {metrics->begin(), metrics->end()};
  return results;
}

Metrics Evaluator::evaluate_weights(std::span<const float> weights, bool keeps_outputs,
                                    proto::ResultModel model) {
  context_.node_embeddings.load_values(model, context_.state);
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
