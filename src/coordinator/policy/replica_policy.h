// How many replicas each kind of file has, and how they are spread.
#pragma once

#include <algorithm>

#include "checkpoint/piece_file.h"

namespace halograph {

// A step counts as saved once each of its files is on this many machines. Repair adds any further replicas.
constexpr size_t kSavedMachineCount = 2;

struct ReplicaPolicy {
  size_t machine_count = kSavedMachineCount;
  // Such a file is also spread over the names of machines without a rack, and keeps some surplus replicas.
  bool is_irreplaceable = false;
};

// Caches and results are large, and follow from the model and the dataset. Node embeddings do not follow, but
// are as large, so they are placed alike.
constexpr ReplicaPolicy kRecomputablePolicy;
// Models, history pieces and manifests are small.
constexpr ReplicaPolicy kIrreplaceablePolicy{.machine_count = 5, .is_irreplaceable = true};

inline ReplicaPolicy get_replica_policy(const proto::Piece& piece) {
  return piece.name() == kModelPieceName || is_history_piece(piece) ? kIrreplaceablePolicy
                                                                    : kRecomputablePolicy;
}

// The space that repair leaves free for new checkpoints, and for a coordinator on the same disk.
// Irreplaceable files may use half of it.
inline uint64_t compute_reserved_bytes(const ReplicaPolicy& policy, uint64_t capacity_bytes) {
  constexpr uint64_t kMaxReservedBytes = uint64_t{1} << 30;
  return std::min(kMaxReservedBytes, capacity_bytes / 4) / (policy.is_irreplaceable ? 2 : 1);
}

}  // namespace halograph
