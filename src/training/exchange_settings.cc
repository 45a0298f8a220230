#include "training/exchange_settings.h"

#include <algorithm>

#include "model/optimizer.h"

namespace halograph {

// The drift predictor scores only rows that travel, so omitting some would change how a stored stale job
// in bf16 or fp32 continues.
bool omits_unread_rows(const JobConfig& config, bool is_stale) {
  return !is_stale || config.precision == "int8";
}

ExchangeSettings make_exchange_settings(const ModelSpec& spec, const Model& model, ExchangePurpose purpose) {
  const JobConfig& config = spec.config;
  ExchangeSettings settings = {.wire_bits = static_cast<uint32_t>(config.wire_bits),
                               .first_point = model.get_first_exchange_point()};
  switch (purpose) {
    case ExchangePurpose::kStaleTraining:
      settings.form = RowForm::kHidden;
      settings.staleness_bound = config.staleness;
      settings.corrects_drift = config.correction;
      break;
    case ExchangePurpose::kFreshTraining:
      settings.form = is_whitened(config) ? RowForm::kHidden : settings.form;
      break;
    case ExchangePurpose::kEvaluation:
      settings.has_gradients = false;
      settings.wire_bits = std::max(settings.wire_bits, 8U);
      break;
    case ExchangePurpose::kExactEvaluation:
      settings.has_gradients = false;
      settings.wire_bits = 32;
      settings.first_point = 0;
      break;
  }
  settings.omits_unread_rows =
      settings.has_gradients && omits_unread_rows(config, settings.staleness_bound > 0);
  for (int point = settings.first_point; point + 1 < config.layers; ++point) {
    settings.widths.push_back(model.get_exchange_width(point, settings.form));
  }
  return settings;
}

}  // namespace halograph
