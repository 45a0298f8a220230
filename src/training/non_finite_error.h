// The error of a job that has diverged.
#pragma once

#include <string_view>

#include "common/error.h"
#include "common/ids.h"

namespace halograph {

[[noreturn]] inline void throw_non_finite(std::string_view quantity, Step step, double loss) {
  throw_error(ErrorCode::kNumerical,
              "the {} is not finite at step {} (loss={}); lower learning_rate, set max_gradient_norm, or "
              "normalize the features and targets",
              quantity, step, loss);
}

}  // namespace halograph
