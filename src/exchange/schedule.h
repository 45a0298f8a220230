// Which rows travel in which step.
//
// Every halo row has a phase. In a stale pass of step t, the rows of phase t % phase_count are sent, and the
// frame is applied in step t + 1. A row is therefore used at the ages 1 to phase_count.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "common/job_config.h"
#include "exchange/lab.h"

namespace halograph {

// A smaller bound mixes too few ages to damp the optimizer's oscillation (journal/staleness-schedule.md).
constexpr int64_t kMinStaleBound = 4;

// Whether the job has stale passes at all.
inline bool has_stale_schedule(const JobConfig& config) {
  return config.staleness >= X(min_stale_bound, kMinStaleBound);
}

inline uint32_t get_phase_count(const JobConfig& config) {
  return has_stale_schedule(config) && X(every_step, 0) == 0 ? config.staleness : 1;
}

// The half-open interval of phases that a pass sends.
struct PhaseRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

inline PhaseRange get_sent_phases(Step step, bool is_fresh, uint32_t phase_count) {
  const auto phase = static_cast<uint32_t>(step % phase_count);
  return is_fresh ? PhaseRange{0, phase_count} : PhaseRange{phase, phase + 1};
}

}  // namespace halograph
