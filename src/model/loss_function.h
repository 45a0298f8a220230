// The functions that JobConfig::loss selects, for one value.
#pragma once

#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

// Throws kInvalidArgument for a loss of another task.
void validate_loss(const ModelSpec& spec);

// A loss, and its derivative with respect to the function's argument.
struct LossValue {
  float loss = 0;
  float derivative = 0;
};

class LossFunction {
 public:
  explicit LossFunction(const JobConfig& config);

  bool is_focal() const { return kind_ == Kind::kFocal; }

  // `error` is the prediction minus the target.
  LossValue compute_regression_loss(float error) const;

  // (1 - p)^gamma * cross_entropy, where p = exp(-cross_entropy) is the probability of the right answer.
  LossValue compute_focal_loss(float cross_entropy) const;

  // The focal loss of one label.
  LossValue compute_binary_focal_loss(float logit, bool is_positive) const;

 private:
  enum class Kind : uint8_t { kTaskDefault, kFocal, kAbsoluteError, kHuber };

  Kind kind_ = Kind::kTaskDefault;
  float huber_delta_;
  float focal_gamma_;
};

}  // namespace halograph
