#include "training/evaluator.h"

#include <cmath>
#include <optional>

#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/non_finite_error.h"

namespace halograph {
namespace {

ModelScore get_model_score(const ModelSpec& spec, const Metrics& metrics) {
  return {find_metric(metrics, get_selection_metric(spec).key), find_metric(metrics, "train_loss")};
}

// A result's ROC-AUC may be more precise than that of a scheduled evaluation. All other metrics are equal.
bool has_roc_auc(const Metrics& metrics) {
  return std::ranges::any_of(metrics, [](const auto& metric) { return metric.first.ends_with("roc_auc"); });
}

}  // namespace

double compute_validation_error(Task task, const Metrics& metrics) {
  if (task != Task::kRegression) {
    return 1 - find_metric(metrics, task == Task::kMulticlass ? "validation_accuracy" : "validation_f1")
                   .value_or(0);
  }
  const std::optional<double> rmse = find_metric(metrics, "validation_rmse");
  const double constant_rmse =
      find_metric(metrics, std::string(kConstantMetricPrefix) + "validation_rmse").value_or(0);
  return rmse && constant_rmse > 0 ? *rmse * *rmse / (constant_rmse * constant_rmse) : 1;
}

void Evaluator::evaluate_if_due(std::span<const float> weights) {
  const proto::ModelState& state = context_.state;
  if (is_evaluation_scheduled(context_.spec.config, state.target_forecast(), state.step())) {
    record_scheduled_evaluation(context_.spec, evaluate_weights(weights), context_.state);
  }
}

std::optional<EvaluatedLosses> Evaluator::compute_losses(std::span<const float> weights) {
  const Metrics metrics = evaluate_weights(weights);
  const std::optional<double> train_loss = find_metric(metrics, "train_loss");
  const std::optional<double> validation_loss = find_metric(metrics, "validation_loss");
  if (!train_loss || !validation_loss) {
    return std::nullopt;
  }
  return EvaluatedLosses{*train_loss, *validation_loss,
                         compute_validation_error(context_.spec.task, metrics)};
}

std::vector<Bytes> Evaluator::evaluate_result(bool is_evaluation_deferred) {
  const ModelSpec& spec = context_.spec;
  proto::ModelState& state = context_.state;
  // Those of state.weights, to which the blocks' outputs then belong.
  std::optional<Metrics> metrics;
  const std::vector<float> average = load_parameters(spec, state).weights;
  FinalScores scores;
  if (const auto& unaveraged = state.training_weights();
      !unaveraged.empty() && may_return_unaveraged_model(spec.config)) {
    scores.unaveraged = get_model_score(
        spec, evaluate_weights(std::span(unaveraged.data(), unaveraged.size()), /*keeps_outputs=*/true));
    metrics = evaluate_weights(average, /*keeps_outputs=*/true);
    scores.average = get_model_score(spec, *metrics);
  }
  // A job that stopped early, or was restored after an evaluation, has recorded that step's metrics.
  if (!state.history().empty() && state.history().rbegin()->metrics().empty()) {
    if (!metrics) {
      metrics = evaluate_weights(average, /*keeps_outputs=*/true);
    }
    if (is_evaluation_deferred &&
        is_evaluation_scheduled(spec.config, state.target_forecast(), state.step())) {
      record_scheduled_evaluation(spec, has_roc_auc(*metrics) ? evaluate_weights(average) : *metrics, state);
    }
    record_final_evaluation(spec, *metrics, state);
  }
  record_result_model(spec, state, scores);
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
