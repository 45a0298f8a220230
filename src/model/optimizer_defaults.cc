#include "model/optimizer_defaults.h"

#include <algorithm>
#include <cmath>

#include "model/batch_spec.h"
#include "model/optimizer.h"
#include "model/preconditioner.h"

namespace halograph {
namespace {

// Above this, Adam's updates deactivate most hidden units (journal/wide-variant.md). It gives 0.003 at width
// 256.
constexpr double kMaxRateTimesWidth = 0.768;
// At 0.01, GINE became a constant on the road-sensor graph (journal/edge-features.md).
constexpr double kGineLearningRate = 0.003;
// A training row of a batch costs more than the evaluation of this many nodes (journal/batches.md), so
// evaluations take less time than the steps between them.
constexpr uint64_t kEvaluatedNodesPerBatchRow = 32;
// Noise slows the progress per step, so a job with batches has up to this many times the default steps.
constexpr double kMaxBatchStepFactor = 5;
constexpr int64_t kMaxBatchEvaluationInterval = 1'000'000;

// The member initializers of JobConfig are Adam's defaults.
JobConfig get_optimizer_defaults(const ModelSpec& spec) {
  JobConfig defaults;
  if (spec.config.model == "gine") {
    defaults.learning_rate = kGineLearningRate;
  }
  defaults.learning_rate =
      std::min(defaults.learning_rate, kMaxRateTimesWidth / static_cast<double>(spec.config.hidden));
  if (spec.config.optimizer == "adamw") {
    defaults.weight_decay = 0.01;  // as torch.optim.AdamW
  }
  if (is_whitened(spec.config)) {
    defaults.learning_rate = 0.2;
    // Each label of a multilabel task adds evidence, and needs its own part of the weights' norm.
    const double label_count = spec.task == Task::kMultilabel ? spec.output_count : 1;
    defaults.weight_decay = std::min(0.25, divide_by_train_count(4000 / std::sqrt(label_count), spec));
    // Many labels delay overfitting, and across machines an evaluation costs several steps.
    defaults.evaluation_interval = spec.train_count < 100'000 ? 4 : defaults.evaluation_interval;
  }
  if (uses_batches(spec)) {
    const double step_factor =
        std::min(std::sqrt(static_cast<double>(count_batches(spec))), kMaxBatchStepFactor);
    defaults.steps *= std::lround(step_factor);
    const auto step_count =
        static_cast<int64_t>(spec.node_count / (kEvaluatedNodesPerBatchRow * count_batch_rows(spec)));
    defaults.evaluation_interval =
        std::clamp(step_count, defaults.evaluation_interval, kMaxBatchEvaluationInterval);
  }
  // A job whose steps the user gave runs all of them.
  if (is_whitened(spec.config) && spec.config.steps == kAutomatic && spec.validation_count > 0) {
    defaults.early_stopping_evaluations = std::max<int64_t>(100 / defaults.evaluation_interval, 4);
  }
  return defaults;
}

}  // namespace

JobConfig resolve_optimizer_defaults(const ModelSpec& spec) {
  return replace_automatic_numbers(spec.config, get_optimizer_defaults(spec));
}

}  // namespace halograph
