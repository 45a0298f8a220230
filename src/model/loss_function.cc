#include "model/loss_function.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"

namespace halograph {

void validate_loss(const ModelSpec& spec) {
  const std::string& name = spec.config.loss;
  const bool is_regression = spec.task == Task::kRegression;
  if (name != "auto" && is_regression == (name == "cross_entropy" || name == "focal")) {
    throw_error(ErrorCode::kInvalidArgument, "loss is {}, but the task is {}; expected {}", name,
                get_task_name(spec.task), is_regression ? "mse, mae or huber" : "cross_entropy or focal");
  }
}

LossFunction::LossFunction(const JobConfig& config)
    : huber_delta_(static_cast<float>(config.huber_delta)),
      focal_gamma_(static_cast<float>(config.focal_gamma)) {
  if (config.loss == "focal") {
    kind_ = Kind::kFocal;
  } else if (config.loss == "mae") {
    kind_ = Kind::kAbsoluteError;
  } else if (config.loss == "huber") {
    kind_ = Kind::kHuber;
  }
}

LossValue LossFunction::compute_regression_loss(float error) const {
  if (kind_ == Kind::kAbsoluteError) {
    return {std::abs(error), error == 0 ? 0 : std::copysign(1.0F, error)};
  }
  if (kind_ == Kind::kHuber) {
    const float derivative = std::clamp(error, -huber_delta_, huber_delta_);
    return {derivative * (error - derivative / 2), derivative};
  }
  return {error * error, 2 * error};
}

LossValue LossFunction::compute_focal_loss(float cross_entropy) const {
  // The floor keeps the quotient below defined, and its limit is 1.
  constexpr float kMinCrossEntropy = 1e-12F;
  cross_entropy = std::max(cross_entropy, kMinCrossEntropy);
  const float error_probability = -std::expm1(-cross_entropy);
  const float factor = std::pow(error_probability, focal_gamma_);
  return {factor * cross_entropy,
          factor * (1 + focal_gamma_ * (1 - error_probability) * cross_entropy / error_probability)};
}

LossValue LossFunction::compute_binary_focal_loss(float logit, bool is_positive) const {
  const float margin = is_positive ? logit : -logit;
  const float odds = std::exp(-std::abs(margin));
  const LossValue focal = compute_focal_loss(std::log1p(odds) + std::max(-margin, 0.0F));
  const float error_probability = (margin > 0 ? odds : 1) / (1 + odds);
  return {focal.loss, focal.derivative * (is_positive ? -error_probability : error_probability)};
}

}  // namespace halograph
