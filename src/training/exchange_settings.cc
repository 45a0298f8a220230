#include "training/exchange_settings.h"

#include <algorithm>

namespace halograph {
namespace {

// Adam's first updates move every weight by the learning rate, and so a unit's input by about the rate times
// its fan-in. Above 1 they overshoot, and stale gradients of those steps leave a model that learns much more
// slowly (journal/staleness-schedule.md).
Step get_warm_up_step_count(const ModelSpec& spec) {
  constexpr Step kWarmUpSteps = 8;
  const double fan_in = std::max<double>(spec.feature_count, static_cast<double>(spec.config.hidden));
  return spec.config.learning_rate * fan_in > 1 ? kWarmUpSteps : 0;
}

}  // namespace

ExchangeSettings make_exchange_settings(const ModelSpec& spec, const Model& model, ExchangePurpose purpose,
                                        bool is_pretrained) {
  const JobConfig& config = spec.config;
  ExchangeSettings settings = {.wire_bits = static_cast<uint32_t>(config.wire_bits)};
  switch (purpose) {
    case ExchangePurpose::kStaleTraining:
      settings.form = RowForm::kHidden;
      settings.staleness_bound = config.staleness;
      settings.corrects_drift = config.correction;
      // Only step 0 has the short start-up of an untrained model; see schedule.h.
      settings.warm_up_step_count = std::max(get_warm_up_step_count(spec), Step{is_pretrained});
      break;
    case ExchangePurpose::kFreshTraining:
      break;
    case ExchangePurpose::kEvaluation:
      settings.has_gradients = false;
      settings.wire_bits = std::max(settings.wire_bits, 8U);
      break;
    case ExchangePurpose::kExactEvaluation:
      settings.has_gradients = false;
      settings.wire_bits = 32;
      break;
  }
  for (int point = 0; point + 1 < config.layers; ++point) {
    settings.widths.push_back(model.get_exchange_width(point, settings.form));
  }
  return settings;
}

}  // namespace halograph
