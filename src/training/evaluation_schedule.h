// After which steps a job evaluates its model.
#pragma once

#include "common/ids.h"
#include "model/model_spec.h"
#include "training.pb.h"

namespace halograph {

// True for the multiples of evaluation_interval, and for the step at which target_metric is predicted.
bool is_evaluation_scheduled(const JobConfig& config, const proto::TargetForecast& forecast, Step step);

// Adds the selection metric that the model has after `step`, and predicts when it reaches target_metric.
void update_target_forecast(const ModelSpec& spec, Step step, double metric, proto::TargetForecast& forecast);

}  // namespace halograph
