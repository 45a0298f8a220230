// Chooses the workers of a job.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "coordinator/policy/memory_demand.h"

namespace halograph {

struct PlacementCandidate {
  std::string worker;
  std::string machine;
  std::string memory_pool;
  std::string instruction_set;
  // How often the worker was recently lost or replaced. Reliable workers are chosen first.
  uint32_t fault_count = 0;
  bool has_cached_shards = false;
  // A spare whose heartbeat is overdue may have failed together with the worker that it would replace.
  bool is_silent = false;
  // The pools that contain memory_pool, such as its host's.
  std::vector<std::string> outer_memory_pools;
};

// By two machines, in both orders: the generations that ended with a broken link between them.
using LinkFailureCounts = std::map<std::string, std::map<std::string, uint32_t>>;

struct PlacementRequest {
  size_t worker_count = 0;
  MemoryDemand memory;
  // Preferred, because another one changes the job's numbers. Empty means the most common one.
  std::string instruction_set;
  // A candidate comes last if its machine has had link failures with a selected one or one of kept_machines.
  LinkFailureCounts link_failure_counts;
  std::vector<std::string> kept_machines;
  // It is then not selected at all after two. A single one may have been the fault of one worker.
  bool rejects_failed_links = false;
  // By pool: the job's workers whose memory has already been subtracted.
  std::map<std::string, size_t> pool_worker_counts;
};

// Returns up to request.worker_count of `candidates`, spread evenly over machines so that few of them fail
// together, and in the order of `candidates`. The workers of a pool share its entry in `free_memory_bytes`.
std::vector<std::string> select_workers(const PlacementRequest& request,
                                        const std::vector<PlacementCandidate>& candidates,
                                        std::map<std::string, uint64_t> free_memory_bytes);

}  // namespace halograph
