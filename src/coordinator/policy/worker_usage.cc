#include "coordinator/policy/worker_usage.h"

#include <cmath>
#include <set>

namespace halograph {

double get_usage(const UsageMap& usage, const UsageKey& key) {
  const auto entry = usage.find(key);
  return entry == usage.end() ? 0 : entry->second;
}

void accumulate_usage(UsageMap& usage, std::span<const SchedulingEntry> entries, size_t idle_worker_count,
                      double elapsed_seconds, double time_slice_seconds) {
  const double decay = std::exp2(-elapsed_seconds / (kUsageHalfLifeInTimeSlices * time_slice_seconds));
  for (auto& [key, worker_seconds] : usage) {
    worker_seconds *= decay;
  }
  std::map<Priority, double> held_counts;
  std::set<Priority> queued_priorities;
  for (const SchedulingEntry& entry : entries) {
    if (entry.phase == SchedulingPhase::kQueued) {
      queued_priorities.insert(entry.priority);
    } else if (entry.worker_count > 0) {
      held_counts[entry.priority] += static_cast<double>(entry.worker_count);
    }
  }
  std::map<Priority, double> factors;
  auto available_count = static_cast<double>(idle_worker_count);
  for (const auto& [priority, held_count] : held_counts) {
    available_count += held_count;
    factors[priority] = queued_priorities.contains(priority) ? available_count / held_count : 1;
  }
  for (const SchedulingEntry& entry : entries) {
    if (entry.phase == SchedulingPhase::kQueued) {
      continue;
    }
    const double worker_seconds =
        elapsed_seconds * static_cast<double>(entry.worker_count) * factors[entry.priority];
    usage[{entry.owner, entry.priority, false}] += worker_seconds;
    if (entry.is_short) {
      usage[{entry.owner, entry.priority, true}] += worker_seconds;
    }
  }
}

}  // namespace halograph
