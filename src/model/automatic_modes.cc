#include "model/automatic_modes.h"

#include "common/exchange_scheme.h"
#include "model/architecture.h"
#include "model/batch_spec.h"

namespace halograph {
namespace {

// The nodes or pairs whose losses one update averages. A node counts once in each window of a batch.
uint64_t count_rows_per_update(const ModelSpec& spec) {
  return spec.series ? spec.config.batch_size * uint64_t{spec.series->sensor_count} : count_batch_rows(spec);
}

}  // namespace

JobConfig resolve_automatic_modes(const ModelSpec& spec) {
  JobConfig config = spec.config;
  const bool is_approximate = config.staleness >= kMinStaleBound &&
                              spec.node_count >= kMinApproximateNodeCount &&
                              count_rows_per_update(spec) >= kMinApproximateRowsPerUpdate;
  if (config.exchange == "auto") {
    config.exchange = format_exchange_scheme(find_implied_exchange_scheme(config).value_or(
        is_approximate ? ExchangeScheme::kCorrected : ExchangeScheme::kExact));
    if (config.precision == "int16" && config.exchange == "exact" && config.staleness >= kMinStaleBound &&
        !is_approximate) {
      config.precision = "fp32";
    }
  }
  if (is_automatic_precision(config.precision)) {
    config.precision = is_approximate && uses_subgraphs(spec) ? "mixed" : "fp32";
  }
  return config;
}

JobConfig resolve_stored_modes(JobConfig config) {
  if (config.exchange == "auto" && select_exchange_scheme(config) == ExchangeScheme::kExact) {
    config.precision = "fp32";
  }
  return config;
}

}  // namespace halograph
