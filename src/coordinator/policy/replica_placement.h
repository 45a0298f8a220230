// Computes the intended holders of a file, from which uploads, repair, drains and deletions all follow.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "coordinator/policy/replica_index.h"
#include "coordinator/policy/replica_planner.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {

struct HolderRequest {
  ReplicaPolicy policy;
  // For rendezvous hashing, which spreads files evenly and changes few choices when the candidates change.
  std::string hash_key;
  // The workers whose replicas count. Among those that give the same spread, earlier ones are preferred.
  std::vector<std::string> holders;
  // Rises while the copies do not end. Each attempt has other targets.
  uint64_t attempt = 0;
  // May raise the rank of a candidate that is no holder.
  std::function<int(const StorageCandidate&)> get_rank = &StorageCandidate::rank;
};

class ReplicaPlacement {
 public:
  // `candidates` are sorted by worker. They include the workers that are down, with the rank kAbsent, so that
  // an outage does not shift the zones of machine_spread.h.
  explicit ReplicaPlacement(std::vector<StorageCandidate> candidates);

  // Returns workers on up to policy.machine_count machines: as widely spread as the healthy candidates allow,
  // and otherwise request.holders. An unhealthy candidate is added only to reach kSavedMachineCount.
  //
  // From the third attempt on, the result also has enough targets that were chosen without regard to the
  // spread or to exclusions, since the preferred ones may all be cut off from the holders.
  //
  // If the holders need no change, the time does not grow with the number of candidates.
  Holders select_holders(const HolderRequest& request) const;

 private:
  using Indices = std::vector<size_t>;

  Indices select_indices(const HolderRequest& request, const Indices& holders, const Indices& targets,
                         bool is_fallback = false) const;

  std::vector<StorageCandidate> candidates_;
  std::vector<std::string> zones_;  // by candidate, for irreplaceable files
  Indices all_indices_;
  // One best selection for each policy. If it cannot improve on a file's holders, no other candidate can.
  Indices irreplaceable_sample_;
  Indices recomputable_sample_;
};

}  // namespace halograph
