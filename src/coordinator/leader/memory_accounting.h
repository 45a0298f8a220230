// What jobs reserve of the memory of hosts and cgroups, and what workers still hold of it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/leader/cluster_state.h"
#include "coordinator/policy/memory_demand.h"

namespace halograph {

// The workers of a pool share the memory of a host, or the limit of a cgroup.
struct MemoryLimit {
  std::string pool;
  uint64_t byte_count = 0;
};

// Each pool contains the next one.
std::vector<MemoryLimit> list_memory_limits(const proto::WorkerInfo& info);

// Both refer to `layout`. The first assumes that the job recomputes activations if its settings allow that.
MemoryDemand get_min_memory_demand(const proto::Layout& layout);
MemoryDemand get_memory_demand(const proto::Layout& layout, bool recomputes_activations);

// What the member with the largest partition of `layout` takes from its pools.
uint64_t get_reserved_memory_bytes(const proto::Layout& layout);

// The most that the worker's job needs on it, now or after its pending move.
uint64_t compute_worker_reservation(const ClusterState& state, const Worker& worker);

// The worker's retained_memory_bytes, unless it can be expected to free them soon after it is told to.
uint64_t get_unreleasable_memory_bytes(const ClusterState& state, const Worker& worker);

// By pool, without what `job` itself and the jobs `released_job_ids` reserve. A lost member keeps its
// reservation, because it gets its partition back when it returns. Memory that is about to be released counts
// as free, so that no further job is preempted for it.
std::map<std::string, uint64_t> compute_free_memory(const ClusterState& state, const Job& job,
                                                    const std::set<std::string>& released_job_ids = {});

// Why `workers` cannot take `demand` for `job` yet, although compute_free_memory has it: a worker in one of
// their pools has not reported the release of an earlier job. Otherwise it is empty.
std::string describe_pending_release(const ClusterState& state, const Job& job,
                                     const std::vector<std::string>& workers, MemoryDemand demand);

}  // namespace halograph
