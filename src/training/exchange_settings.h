// The exchanges that a job's settings imply.
#pragma once

#include "exchange/boundary_exchange.h"
#include "model/model.h"

namespace halograph {

enum class ExchangePurpose : uint8_t {
  kStaleTraining,
  kFreshTraining,
  // An evaluation during training. Its rows have at least 8 bits.
  kEvaluation,
  kExactEvaluation,
};

// `is_pretrained` tells that the weights of step 0 are the user's. It has no effect on a later first pass.
ExchangeSettings make_exchange_settings(const ModelSpec& spec, const Model& model, ExchangePurpose purpose,
                                        bool is_pretrained);

}  // namespace halograph
