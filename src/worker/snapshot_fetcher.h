// Obtains the pieces from which a run restores, from the local store or from other workers.
#pragma once

#include <exception>

#include "checkpoint/replica_client.h"
#include "checkpoint/replica_store.h"
#include "worker/run_state.h"
#include "worker/worker_environment.h"

namespace halograph {

// No holder delivered the partition's cache. Its code is kUnavailable.
class UndeliveredCacheError : public Error {
 public:
  explicit UndeliveredCacheError(const std::string& message) : Error(ErrorCode::kUnavailable, message) {}
};

// Works on its own threads, so that it overlaps with loading the graph, and reads the segments of a cache
// from all their holders at once. Every byte that it returns matches the checksums of the assignment's
// manifest. The arguments must outlive it.
class SnapshotFetcher {
 public:
  SnapshotFetcher(const WorkerEnvironment& environment, ReplicaStore& store, const RunState& run,
                  Duration failure_timeout);
  ~SnapshotFetcher();

  // Both states are empty without a manifest. cache_state is also empty if the manifest lists no cache for
  // this partition and partition map. Throws kUnavailable if no holder delivers a listed piece.
  Snapshot wait_for_snapshot();

 private:
  // Returns the memory for a piece's payload. Call it only once a holder has confirmed the piece's size.
  using GetBuffer = std::function<std::span<char>()>;

  void fetch_snapshot();
  // The concatenation of the payloads.
  Bytes fetch_payloads(const std::vector<const proto::Piece*>& pieces);
  void fetch_payload(const proto::Piece& piece, const GetBuffer& get_buffer);
  std::vector<proto::Member> get_holders(const proto::Piece& piece) const;
  void throw_if_cancelled() const;

  Runtime& runtime_;
  ReplicaStore& store_;
  const RunState& run_;
  Duration failure_timeout_;
  ReplicaClient client_;
  std::atomic<bool> is_cancelled_ = false;
  Snapshot snapshot_;
  std::exception_ptr exception_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace halograph
