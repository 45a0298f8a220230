#include "training/exchange_reason.h"

#include <fmt/format.h>

#include <algorithm>

#include "exchange/schedule.h"
#include "model/automatic_modes.h"

namespace halograph {
namespace {

// The job has had `step` updates.
std::string describe_corrected_reason(const JobConfig& config, Step step, const proto::StepSummary& summary) {
  if (step == 0 && config.synchronous_steps <= 0) {
    return "fresh: no step has filled the caches yet";
  }
  if (step <= config.synchronous_steps) {
    return fmt::format("fresh until step {}: the job is in its synchronous start",
                       std::min(config.synchronous_steps, config.steps));
  }
  return summary.is_fresh()
             ? "fresh: the last step exchanged no hidden rows, or repeated a non-finite pass"
             : fmt::format("stale until the last step: cached rows are corrected to row_tolerance={}",
                           config.row_tolerance);
}

}  // namespace

std::string describe_exchange_reason(const JobConfig& config, size_t partition_count, Step step,
                                     const proto::StepSummary& summary) {
  const ExchangeScheme scheme = select_exchange_scheme(config);
  if (scheme == ExchangeScheme::kCorrected) {
    return describe_corrected_reason(config, step, summary);
  }
  if (scheme == ExchangeScheme::kExact && config.staleness >= kMinStaleBound) {
    if (config.exchange == "auto") {
      return "fresh until the last step: an earlier release admitted the job, so its further steps are exact";
    }
    return fmt::format(
        "fresh until the last step: exchange is exact, which auto selects below {} nodes or {} training rows "
        "per update",
        kMinApproximateNodeCount, kMinApproximateRowsPerUpdate);
  }
  if (!has_stale_schedule(config)) {
    return fmt::format("fresh until the last step: staleness is {}, and stale rows need at least {}",
                       config.staleness, kMinStaleBound);
  }
  if (partition_count == 1 || config.layers == 1) {
    return fmt::format("fresh until the last step: a job with one {} exchanges no hidden rows",
                       partition_count == 1 ? "worker" : "layer");
  }
  if (step == 0) {
    return "fresh: no step has filled the caches yet";
  }
  // The first step of a stale period fills the caches.
  const Step last_fresh_step = std::min(summary.fresh_mode_end_step(), config.steps) + 1;
  if (step > last_fresh_step) {
    if (summary.is_fresh()) {
      return fmt::format("fresh until step {}: the caches are being rebuilt", step);
    }
    return "stale until the last step: exchange is background";
  }
  const std::string_view cause = step >= summary.fresh_mode_end_step()
                                     ? "that step fills the caches"
                                     : "the job is in its synchronous start";
  return last_fresh_step >= config.steps ? fmt::format("fresh until the last step: {}", cause)
                                         : fmt::format("fresh until step {}: {}", last_fresh_step, cause);
}

}  // namespace halograph
