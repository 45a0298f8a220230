#include "training/evaluator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "collective/all_reduce.h"
#include "model/pair_spec.h"
#include "training/evaluation_schedule.h"
#include "training/model_state.h"
#include "training/non_finite_error.h"

namespace halograph {
namespace {

ModelScore get_model_score(const ModelSpec& spec, const Metrics& metrics) {
  return {find_metric(metrics, get_selection_metric(spec).key), find_metric(metrics, "train_loss")};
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
    record_scheduled_evaluation(context_.spec, evaluate_weights(weights, nullptr), context_.state);
  }
}

std::optional<EvaluatedLosses> Evaluator::compute_losses(std::span<const float> weights) {
  const Metrics metrics = evaluate_weights(weights, nullptr);
  const std::optional<double> train_loss = find_metric(metrics, "train_loss");
  const std::optional<double> validation_loss = find_metric(metrics, "validation_loss");
  if (!train_loss || !validation_loss) {
    return std::nullopt;
  }
  return EvaluatedLosses{*train_loss, *validation_loss,
                         compute_validation_error(context_.spec.task, metrics)};
}

NodeOutputs Evaluator::evaluate_result() {
  const ModelSpec& spec = context_.spec;
  proto::ModelState& state = context_.state;
  NodeOutputs outputs = {.include_embeddings = spec.config.output_embeddings};
  // Those of state.weights, to which `outputs` then belong.
  std::optional<Metrics> metrics;
  const std::vector<float> average = load_parameters(spec, state).weights;
  FinalScores scores;
  if (const auto& unaveraged = state.training_weights();
      !unaveraged.empty() && may_return_unaveraged_model(spec.config)) {
    scores.unaveraged =
        get_model_score(spec, evaluate_weights(std::span(unaveraged.data(), unaveraged.size()), &outputs));
    metrics = evaluate_weights(average, &outputs);
    scores.average = get_model_score(spec, *metrics);
  }
  // A job that stopped early, or was restored after an evaluation, has recorded that step's metrics.
  if (!state.history().empty() && state.history().rbegin()->metrics().empty()) {
    if (!metrics) {
      metrics = evaluate_weights(average, &outputs);
    }
    record_final_evaluation(spec, *metrics, state);
  }
  record_result_model(spec, state, scores);
  if (const std::vector<float> weights = load_result_weights(spec, state);
      !metrics || view_bytes(weights) != state.weights()) {
    metrics = evaluate_weights(weights, &outputs);
  }
  require_finite_scores(outputs.scores);
  *state.mutable_final_metrics() = {metrics->begin(), metrics->end()};
  return outputs;
}

void Evaluator::require_finite_scores(std::span<const float> scores) {
  std::array count = {
      static_cast<double>(std::ranges::count_if(scores, [](float score) { return !std::isfinite(score); }))};
  all_reduce(context_.transport, count, TrafficClass::kEvaluation);
  if (count[0] > 0) {
    throw_error(ErrorCode::kNumerical,
                "{} of the model's scores are not finite at step {}; check for features or edge weights that "
                "overflow fp32, or lower learning_rate",
                count[0], context_.state.step());
  }
}

Metrics Evaluator::evaluate_weights(std::span<const float> weights, NodeOutputs* outputs) {
  const auto sum_over_partitions = [&](std::span<double> values) {
    all_reduce(context_.transport, values, TrafficClass::kEvaluation);
  };
  const bool ranks_links = has_binary_pairs(context_.spec);
  const bool refines_roc_auc = ranks_links || outputs != nullptr || context_.spec.config.metric == "roc_auc";
  context_.exchange.start_pass(context_.state.step(), TrafficClass::kEvaluation, nullptr);
  RankedScores ranked_scores;
  std::vector<double> sums = context_.model.evaluate_nodes(weights, context_.exchange, outputs,
                                                           refines_roc_auc ? &ranked_scores : nullptr);
  sum_over_partitions(sums);
  Metrics metrics = derive_metrics(sums, context_.state.step());
  ranked_scores.refine_metrics(sum_over_partitions, metrics, ranks_links);
  return metrics;
}

Metrics Evaluator::derive_metrics(std::span<const double> sums, Step step) const {
  Metrics metrics = compute_metrics(context_.spec, sums);
  // Without steps, labels affect only the metrics, and the scores have a check of their own.
  if (const auto loss = metrics.find("train_loss");
      context_.spec.config.steps > 0 && loss != metrics.end() && !std::isfinite(loss->second)) {
    throw_non_finite("evaluation loss", step, loss->second);
  }
  return metrics;
}

}  // namespace halograph
