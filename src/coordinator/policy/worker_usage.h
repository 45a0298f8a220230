// The recent worker time of each user, by which jobs of one priority share the cluster.
#pragma once

#include <map>
#include <span>
#include <string>

#include "coordinator/policy/scheduling_entry.h"

namespace halograph {

constexpr double kUsageHalfLifeInTimeSlices = 24;

struct UsageKey {
  std::string owner;
  Priority priority = Priority::kNormal;
  // Short jobs count under both values, and other jobs only under false.
  bool is_short = false;

  auto operator<=>(const UsageKey&) const = default;
};

// Exponentially decayed worker-seconds.
using UsageMap = std::map<UsageKey, double>;

double get_usage(const UsageMap& usage, const UsageKey& key);

// Decays `usage` by `elapsed_seconds`, and adds that time for the entries that hold workers. While a job is
// queued, the running jobs of its priority are also charged for the workers that are idle or left to lower
// priorities. Otherwise a one-worker job would keep a job for all workers waiting nearly all the time.
void accumulate_usage(UsageMap& usage, std::span<const SchedulingEntry> entries, size_t idle_worker_count,
                      double elapsed_seconds, double time_slice_seconds);

}  // namespace halograph
