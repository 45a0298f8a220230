#include "common/exchange_scheme.h"

#include <array>

#include "common/error.h"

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

void validate_exchange_settings(const JobConfig& config) {
  const int64_t bits = config.wire_bits;
  if (bits != 0 && bits != 4 && bits != 8 && bits != 16 && bits != 32) {
    throw_error(ErrorCode::kInvalidArgument, "wire_bits is {}, expected 4, 8, 16 or 32", bits);
  }
  if (config.exchange != "corrected" && config.row_tolerance != JobConfig().row_tolerance) {
    throw_error(ErrorCode::kInvalidArgument,
                "row_tolerance is {}, which needs exchange corrected instead of {}", config.row_tolerance,
                config.exchange);
  }
  if (select_exchange_scheme(config) != ExchangeScheme::kCorrected) {
    return;
  }
  // A job's stored settings have the resolved default.
  if (bits != 0 && bits != resolve_job_config({}, 1).wire_bits) {
    throw_error(ErrorCode::kInvalidArgument,
                "wire_bits is {}, but exchange corrected chooses each row's bits; set row_tolerance instead",
                bits);
  }
  if (!config.correction) {
    throw_error(ErrorCode::kInvalidArgument,
                "correction is off, which is a setting of exchange background, but exchange is corrected");
  }
}

std::string_view format_exchange_scheme(ExchangeScheme scheme) {
  constexpr std::array kNames = {"exact", "corrected", "background", "guarded"};
  return kNames.at(static_cast<size_t>(scheme));
}

}  // namespace halograph
