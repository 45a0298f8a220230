// Chooses the workers to which a running job sends its new pieces.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace halograph {

enum StorageRank : uint8_t {
  kOwnOrIdle,
  kOtherJob,
  kSlowNetwork,
  kExcluded,
  kLeaving,
  kFailedUpload,
  kStorageError,
  kAbsent,  // It is never given a file.
};

// Up to this rank, the spread of a file's replicas matters more than the rank.
constexpr int kMaxHealthyRank = kSlowNetwork;

struct StorageCandidate {
  std::string worker;
  std::string machine;
  // A StorageRank. Lower is preferred. Between kOwnOrIdle and kOtherJob, the load decides first.
  int rank = 0;
  // Of the job whose files it would store.
  bool is_member = false;
  std::string rack;
  size_t other_source_count = 0;  // the partitions of other jobs whose target it is
};

struct ReplicaSource {
  std::string machine;
  // The present target, or empty.
  std::string target;
  // The targets that failed for this source, the latest last. They are tried again, in this order, after all
  // others.
  std::vector<std::string> failed_targets;
  std::string rack;
  // They are replaced only by targets that are as safe.
  std::vector<std::string> slow_targets;
};

// Returns for each source a worker on another machine, or an empty name if there is none. It is in another
// rack if a healthy one is, unless targets on two machines have failed, as they do if the rack is cut off.
// A source keeps its target unless it failed, or a safer or less loaded one is available. After a failure it
// prefers machines without a failed target, then members, whose links work, and then racks without one.
std::vector<std::string> plan_replica_targets(std::span<const ReplicaSource> sources,
                                              std::span<const StorageCandidate> candidates);

// Returns for each source up to three further workers, over which it spreads a large cache. They are the
// `targets` of the following sources, so the load stays even. None is less healthy than the source's own
// target, or in the source's rack unless that is too.
std::vector<std::vector<std::string>> plan_stripe_targets(std::span<const ReplicaSource> sources,
                                                          std::span<const StorageCandidate> candidates,
                                                          std::span<const std::string> targets);

}  // namespace halograph
