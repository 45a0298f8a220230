#include "common/exchange_scheme.h"

#include <array>

#include "common/error.h"

namespace halograph {

namespace {

struct UnusedSetting {
  std::string_view name;
  std::string value;
  std::string_view exchanges;  // those that read it
};

// The settings with other values than their defaults that `scheme` does not read. A reference is any job with
// --staleness 0 added, so it may have all of them.
std::vector<UnusedSetting> list_unused_settings(const JobConfig& config, ExchangeScheme scheme) {
  std::vector<UnusedSetting> settings;
  if (config.staleness < kMinStaleBound) {
    return settings;
  }
  const bool is_exact = scheme == ExchangeScheme::kExact;
  const bool is_background = scheme == ExchangeScheme::kBackground;
  // A job's stored settings have the resolved default.
  const int64_t bits = config.wire_bits;
  if (!is_background && bits != 0 && bits != resolve_job_config({}, 1).wire_bits &&
      !(is_exact && bits == 32)) {
    settings.push_back({"wire_bits", fmt::to_string(bits), "background"});
  }
  if (!is_background && !config.correction) {
    settings.push_back({"correction", "off", "background"});
  }
  if (scheme != ExchangeScheme::kCorrected && config.row_tolerance != JobConfig().row_tolerance) {
    settings.push_back({"row_tolerance", fmt::to_string(config.row_tolerance), "corrected"});
  }
  if (is_exact && config.synchronous_steps != kAutomatic) {
    settings.push_back(
        {"synchronous_steps", fmt::to_string(config.synchronous_steps), "corrected or background"});
  }
  return settings;
}

}  // namespace

std::optional<ExchangeScheme> find_implied_exchange_scheme(const JobConfig& config) {
  if (config.exchange == "exact" || config.staleness < kMinStaleBound) {
    return ExchangeScheme::kExact;
  }
  if (config.exchange == "corrected") {
    return ExchangeScheme::kCorrected;
  }
  if (config.exchange == "background" || !config.guard || !config.correction) {
    return ExchangeScheme::kBackground;
  }
  if (config.wire_bits == 32) {
    return ExchangeScheme::kExact;
  }
  return config.synchronous_steps == kAutomatic ? std::nullopt : std::optional(ExchangeScheme::kCorrected);
}

ExchangeScheme select_exchange_scheme(const JobConfig& config) {
  return find_implied_exchange_scheme(config).value_or(ExchangeScheme::kExact);
}

void validate_exchange_settings(const JobConfig& config) {
  const std::optional<ExchangeScheme> scheme = find_implied_exchange_scheme(config);
  if (!scheme) {
    return;
  }
  for (const UnusedSetting& setting : list_unused_settings(config, *scheme)) {
    // Release 0.4.1 accepts every combination of the other settings.
    if (config.exchange != "auto" || setting.name == "row_tolerance") {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} is {}, which is a setting of exchange {}, but the other settings select exchange {}",
                  setting.name, setting.value, setting.exchanges, format_exchange_scheme(*scheme));
    }
  }
}

std::vector<std::string> describe_unused_exchange_settings(const JobConfig& config) {
  const ExchangeScheme scheme = select_exchange_scheme(config);
  std::vector<std::string> notes;
  for (const UnusedSetting& setting : list_unused_settings(config, scheme)) {
    notes.push_back(
        fmt::format("{}={} has no effect, because it is a setting of exchange {}, and this job has {}.",
                    setting.name, setting.value, setting.exchanges, format_exchange_scheme(scheme)));
  }
  return notes;
}

std::string_view format_exchange_scheme(ExchangeScheme scheme) {
  constexpr std::array kNames = {"exact", "corrected", "background"};
  return kNames.at(static_cast<size_t>(scheme));
}

}  // namespace halograph
