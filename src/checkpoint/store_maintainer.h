// The background work on a worker's store: manifests, retention, re-created replicas and scrubbing.
#pragma once

#include "checkpoint/replica_client.h"
#include "checkpoint/replica_store.h"
#include "common/background_loop.h"
#include "common/log_limiter.h"

namespace halograph {

// Thread-safe. Failed work is retried for as long as the leader orders it. The arguments must outlive it.
//
// A commit waits for its manifest to be stored, so metadata has one thread, and the slow work has another.
class StoreMaintainer {
 public:
  StoreMaintainer(Network& network, Runtime& runtime, ReplicaStore& store, Duration response_timeout);

  // Replaces the orders with the manifests, retentions, copy_orders and pieces_to_verify of `directive`.
  // Never blocks.
  void apply_directive(const proto::Directive& directive);
  // Sets verified_pieces, disk_space and are_sources_unreachable.
  void fill_heartbeat(proto::Heartbeat& heartbeat) const;

 private:
  struct Verification {
    proto::JobPiece order;
    bool is_passed = false;
  };

  Instant maintain_metadata();
  Instant maintain_replicas();
  void copy_piece(const proto::CopyOrder& order, const proto::Member& source);
  void execute_copy_order(const proto::CopyOrder& order);
  void execute_copy_orders();
  bool is_copy_ordered(const std::string& job_id, const proto::Piece& piece) const;
  proto::DiskSpace update_disk_space();
  void verify_sizes();
  void verify_unreadable_pieces();
  void verify_ordered_pieces();
  void scrub_piece(const StoredPiece& stored);

  Runtime& runtime_;
  ReplicaStore& store_;
  const Duration response_timeout_;
  ReplicaClient client_;
  std::atomic<bool> are_sources_unreachable_ = false;

  mutable std::mutex mutex_;
  std::vector<proto::Retention> retentions_;
  std::vector<proto::CopyOrder> copy_orders_;
  Instant next_copy_time_{};
  std::map<std::filesystem::path, Verification> verifications_;
  proto::DiskSpace disk_space_;

  LogLimiter metadata_log_;
  Instant next_size_check_time_{};
  Instant next_listing_time_{};
  int64_t listing_count_ = 0;
  std::string size_check_cursor_;

  LogLimiter replica_log_;
  // Interrupted copies by job ID and file name. The next attempt continues them, from any source.
  std::map<std::pair<std::string, std::string>, std::unique_ptr<PieceWriter>> partial_copies_;
  uint64_t received_chunk_count_ = 0;
  Instant next_unreadable_check_time_{};
  Instant next_verification_time_{};
  Instant next_scrub_time_{};
  std::string scrub_cursor_;

  BackgroundLoop metadata_loop_;
  BackgroundLoop replica_loop_;
};

}  // namespace halograph
