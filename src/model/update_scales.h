// The scalar factors that all optimizers share. Only correctly rounded IEEE operations compute them, because
// the results of the C library's pow and cos may differ between processors and library versions.
#pragma once

#include <span>

#include "common/ids.h"
#include "common/job_config.h"

namespace halograph {

// 1 - decay^step_count: the total weight of the values in a moving average that started at zero.
double get_bias_correction(double decay, Step step_count);

// config.learning_rate with its linear warm-up and its schedule. The cosine schedule is torch's
// CosineAnnealingLR with T_max = config.steps.
double get_learning_rate(const JobConfig& config, Step completed_step_count);

// As torch.nn.utils.clip_grad_norm_. `other_squared_norms` are those of the gradient's parts outside
// `gradient`.
float get_clipping_scale(const JobConfig& config, std::span<const float> gradient,
                         std::span<const float> other_squared_norms = {});

}  // namespace halograph
