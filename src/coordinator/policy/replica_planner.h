// Chooses the workers that store replicas.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/policy/replica_index.h"

namespace halograph {

// A live worker that may receive files.
struct StorageCandidate {
  std::string worker;
  std::string machine;
  // Lower is preferred, whatever the load.
  int rank = 0;
  // Of the job whose files it would store.
  bool is_member = false;
};

struct ReplicaSource {
  std::string machine;
  // The present target, or empty.
  std::string target;
  // The targets that failed for this source, the latest last. They are tried again, in this order, after all
  // others.
  std::vector<std::string> failed_targets;
};

// Returns for each source a worker on another machine, or an empty name if there is none. A source keeps its
// target unless it failed or a lower rank is available; the others get the least loaded candidates.
// After a failure it prefers machines without a failed target, and then members, whose links work.
std::vector<std::string> plan_replica_targets(std::span<const ReplicaSource> sources,
                                              std::span<const StorageCandidate> candidates);

// Returns workers on distinct machines that bring a file from `holders` to `machine_count` machines, or as
// near as possible. By rendezvous hashing of `file_name`, the choice spreads files evenly and changes little
// when candidates do. Another `attempt` gives another choice.
std::vector<std::string> select_copy_targets(std::string_view file_name, uint64_t attempt,
                                             const Holders& holders, size_t machine_count,
                                             std::span<const StorageCandidate> candidates);

}  // namespace halograph
