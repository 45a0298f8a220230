// How the guard smooths the training loss, and what it counts as a rise. journal/guard.md has the
// measurements behind the limits.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

constexpr double kLossDecay = 0.75;
// Relative to the loss scale.
constexpr double kMaxLossIncrease = 0.03;
// Adam's first updates move every weight by the full learning rate, which raises the loss of a wide model in
// any exchange mode. A rise is measured from the loss of later steps.
constexpr int64_t kInitialSteps = 8;
constexpr double kMinLossScale = 1e-30;

inline double update_average(double average, double value, double decay) {
  return decay * average + (1 - decay) * value;
}

// Where the cross-entropy is far below that of guessing, a large relative change of it moves few predictions.
// The floor is about a third of log(class_count), from integer arithmetic so that it is the same everywhere.
inline double get_loss_scale(const ModelSpec& spec, double loss) {
  constexpr double kLossPerBit = 0.23;
  return std::max(loss, spec.task == Task::kMulticlass && spec.output_count > 1
                            ? kLossPerBit * std::bit_width(spec.output_count - 1)
                            : kMinLossScale);
}

}  // namespace halograph
