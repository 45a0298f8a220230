// Which rows travel in which step.
//
// Every halo row has a phase. In a stale pass of step t, the rows of phase t % phase_count are sent, and the
// frame is applied in step t + 1. A row is therefore used at the ages 1 to phase_count.
//
// Start-up passes precede the stale ones, and apply their frames within their own step. The first sends every
// phase, and a phase is sent in each of them up to its first turn, so that the caches start with mixed ages.
// Caches of one step would repeat that step's gradient for phase_count updates, which destabilizes a trained
// model (journal/staleness-schedule.md).
//
// That schedule has no slack: each update needs every partition's pass. Under a quorum, a partition that may
// be late sends each phase up to `lead` steps before it expires (journal/quorum.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "common/arithmetic.h"
#include "common/ids.h"
#include "common/job_config.h"
#include "exchange/phase_set.h"

namespace halograph {

// A smaller bound mixes too few ages to damp the optimizer's oscillation (journal/staleness-schedule.md).
constexpr int64_t kMinStaleBound = 4;

// Whether the job has stale passes at all.
inline bool has_stale_schedule(const JobConfig& config) { return config.staleness >= kMinStaleBound; }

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

// The first update that cannot close without a further pass of the partition whose phases have
// `sent_versions`.
inline Step get_row_deadline(std::span<const Step> sent_versions) {
  return std::ranges::min(sent_versions) + std::ssize(sent_versions);
}

// The phases of a stale pass after which get_row_deadline is above `step` + `lead`. Passes without a lead
// return to the fixed schedule within one period.
inline PhaseSet choose_sent_phases(Step step, int64_t lead, std::span<const Step> sent_versions) {
  const int64_t phase_count = std::ssize(sent_versions);
  PhaseSet phases;
  phases.insert_phase(lead == 0 ? step % phase_count
                                : std::ranges::min_element(sent_versions) - sent_versions.begin());
  for (uint32_t phase = 0; phase < phase_count; ++phase) {
    if (sent_versions[phase] + phase_count <= step + lead) {
      phases.insert_phase(phase);
    }
  }
  return phases;
}

// A pass whose gradient has entered an update, after which its rows are visible.
struct JoinedPass {
  PartitionId partition = 0;
  Step step = 0;
  PhaseSet phases;

  bool operator==(const JoinedPass&) const = default;
};

}  // namespace halograph
