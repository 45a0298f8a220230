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

ExchangeSettings make_exchange_settings(const ModelSpec& spec, const Model& model, ExchangePurpose purpose);

// ExchangeSettings::omits_unread_rows of training passes.
bool omits_unread_rows(const JobConfig& config, bool is_stale);

}  // namespace halograph
