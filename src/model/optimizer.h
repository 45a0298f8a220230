// Adam with weight decay, gradient clipping and a learning rate schedule.
#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "common/job_config.h"

namespace halograph {

struct OptimizerState {
  Step step_count = 0;
  std::vector<float> first_moments;   // as long as the weights, initially zero
  std::vector<float> second_moments;  // likewise
};

// Applies one update and increments state.step_count. The result is bit-identical on every instruction set.
void apply_update(const JobConfig& config, std::span<const float> gradient, OptimizerState& state,
                  std::span<float> weights, double learning_rate_factor = 1);

}  // namespace halograph
