// An unfinished job as the scheduling policy sees it.
#pragma once

#include <cstdint>
#include <string>

#include "common/scheduling_settings.h"

namespace halograph {

// How many later jobs may start ahead of the first job of the queue. A queued job with this count has a
// reservation: it is first in its priority, and idle workers accumulate for it.
constexpr uint32_t kMaxOvertakeCount = 4;

enum class SchedulingPhase : uint8_t {
  kQueued,
  kWithinSlice,    // Running. Only a higher priority or a short job may preempt it.
  kAfterSlice,     // Running beyond its time slice.
  kUnpreemptible,  // Running, but a stop would discard steps.
  kStopping,       // It frees its workers after a checkpoint.
};

// Which running jobs a queued entry may preempt, within the rules of priorities and time slices.
enum class PreemptionScope : uint8_t { kAll, kLowerPriorities, kNone };

// A running job that lacks workers or asks for more has a second, queued entry for those.
struct SchedulingEntry {
  std::string job_id;
  std::string owner;
  size_t worker_count = 0;  // needed if the entry is queued; otherwise held and usable
  SchedulingPhase phase = SchedulingPhase::kQueued;
  Priority priority = Priority::kNormal;
  bool is_short = false;  // one forward pass, as for export and predict
  uint32_t overtake_count = 0;
  uint64_t sequence_number = 0;  // of the submission or latest resumption
  PreemptionScope preemption_scope = PreemptionScope::kAll;
};

}  // namespace halograph
