// Which rows travel in which step.
//
// Every halo row has a phase. In a stale pass of step t, the rows of phase t % phase_count are sent, and the
// frame is applied in step t + 1. A row is therefore used at the ages 1 to phase_count.
//
// Start-up passes precede the stale ones, and apply their frames within their own step. The first sends every
// phase, and a phase is sent in each of them up to its first turn, so that the caches start with mixed ages.
// Caches of one step would repeat that step's gradient for phase_count updates, which destabilizes a trained
// model (journal/staleness-schedule.md).
#pragma once

#include <cstdint>

#include "common/arithmetic.h"
#include "common/exchange_scheme.h"
#include "common/ids.h"
#include "common/job_config.h"
#include "exchange/phase_set.h"

namespace halograph {

// Whether the job has passes with the background refresh at all.
inline bool has_stale_schedule(const JobConfig& config) {
  return select_exchange_scheme(config) == ExchangeScheme::kBackground;
}

inline uint32_t get_phase_count(const JobConfig& config) {
  return has_stale_schedule(config) ? config.staleness : 1;
}

// The first step from `step` on whose turn is phase 0.
inline Step round_up_to_window(Step step, uint32_t phase_count) {
  return static_cast<Step>(divide_rounding_up(step, phase_count) * phase_count);
}

// The step after the start-up passes that begin in `start_step`. An untrained model needs only one.
inline Step get_first_stale_step(Step start_step, uint32_t phase_count) {
  return start_step == 0 ? 1 : round_up_to_window(start_step, phase_count) + phase_count;
}

inline PhaseSet get_sent_phases(Step step, Step first_stale_step, uint32_t phase_count) {
  const auto phase = static_cast<uint32_t>(step % phase_count);
  if (step >= first_stale_step) {
    return {phase, phase + 1};
  }
  return {first_stale_step - step <= phase_count ? phase : 0, phase_count};
}

}  // namespace halograph
