#include "common/exchange_scheme.h"

namespace halograph {

ExchangeScheme select_exchange_scheme(const JobConfig& config) {
  // The guard also damps and averages a job whose bound allows no cached rows.
  if (config.exchange == "auto" && config.guard && config.staleness > 0) {
    return ExchangeScheme::kGuarded;
  }
  if (config.exchange == "exact" || config.staleness < kMinStaleBound) {
    return ExchangeScheme::kExact;
  }
  return config.exchange == "corrected" ? ExchangeScheme::kCorrected : ExchangeScheme::kBackground;
}

}  // namespace halograph
