// Decides which job starts next and which jobs are preempted. docs/operations/sharing.md states the rules,
// and journal/fair-shares.md their alternatives.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "coordinator/policy/worker_usage.h"

namespace halograph {

struct SchedulingInput {
  std::vector<SchedulingEntry> entries;
  size_t idle_worker_count = 0;
  double time_slice_seconds = 0;  // the cluster's minimum
  // Whether the hosts have the memory for the queued entry `index` once the entries `released` have stopped.
  // It is called only if the worker count suffices.
  std::function<bool(size_t index, std::span<const size_t> released)> has_memory =
      [](size_t /*index*/, std::span<const size_t> /*released*/) { return true; };
  // Called for each entry that starts, so that has_memory accounts for it from then on.
  std::function<void(size_t index)> start_entry = [](size_t /*index*/) {};
};

enum class WaitCause : uint8_t {
  kStoppingJobs,    // The jobs whose workers it gets are saving a checkpoint.
  kEarlierJob,      // Workers are reserved for a job ahead of it.
  kFairShare,       // The running jobs are within their slices, or rank before it.
  kHigherPriority,  // It needs workers of jobs that it can never preempt.
};

struct WaitingEntry {
  size_t index = 0;
  WaitCause cause = WaitCause::kEarlierJob;
  uint32_t overtake_count = 0;  // the new value
};

// All indices refer to SchedulingInput::entries.
struct SchedulingDecision {
  // Consecutive entries of the queue. If there are any, the caller asks for another decision.
  std::vector<size_t> started_indices;
  // By the entry to preempt: the entry that needs its workers.
  std::map<size_t, size_t> preemptions;
  // In the order of the queue, up to started_indices.
  std::vector<WaitingEntry> waiting;
};

SchedulingDecision decide_schedule(const SchedulingInput& input, const UsageMap& usage);

// The time slice of a job whose stop and start take `switch_seconds`.
double compute_time_slice_seconds(double switch_seconds, double minimum_seconds);

}  // namespace halograph
