#include "model/optimizer_defaults.h"

#include <algorithm>
#include <cmath>

#include "model/optimizer.h"
#include "model/preconditioner.h"

namespace halograph {
namespace {

// Above this, Adam's updates deactivate most hidden units (journal/wide-variant.md). It gives 0.003 at width
// 256.
constexpr double kMaxRateTimesWidth = 0.768;
// At 0.01, GINE became a constant on the road-sensor graph (journal/edge-features.md).
constexpr double kGineLearningRate = 0.003;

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
    // A job whose steps the user gave runs all of them.
    defaults.early_stopping_evaluations =
        spec.config.steps == kAutomatic && spec.validation_count > 0 ? 100 / defaults.evaluation_interval : 0;
  }
  return defaults;
}

}  // namespace

JobConfig resolve_optimizer_defaults(const ModelSpec& spec) {
  return replace_automatic_numbers(spec.config, get_optimizer_defaults(spec));
}

}  // namespace halograph
