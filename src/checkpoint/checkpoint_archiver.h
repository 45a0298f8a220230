// Copies one partition's pieces of each checkpoint to the job's archive, in the background.
#pragma once

#include <optional>

#include "checkpoint/archive_writer.h"
#include "checkpoint/deadline_file_system.h"
#include "checkpoint/replica_store.h"
#include "common/background_loop.h"
#include "common/log_limiter.h"

namespace halograph {

// What the archived checkpoints of one generation share.
struct ArchiveDestination {
  std::string job_id;
  Generation generation = 0;
  std::shared_ptr<DeadlineFileSystem> file_system;  // keeps that of `writer` alive
  ArchiveWriter writer;
};

struct ArchiveStatus {
  std::string error;
  Step archived_step = -1;          // the latest that this worker has seen complete in the archive
  bool lacks_only_history = false;  // as in RunReport
};

// Thread-safe; no method blocks. It holds at most one checkpoint, and retries a failure until the next one
// begins. The constructor's references must outlive it.
class CheckpointArchiver {
 public:
  using PieceList = std::vector<std::shared_ptr<const EncodedPiece>>;

  // `notify_change` is called after the status changes, and `notify_deadline_change` after an attempt changes
  // get_receipt_deadline. Neither is called with a lock.
  CheckpointArchiver(Runtime& runtime, ReplicaStore& store, Duration response_timeout,
                     std::function<void()> notify_change, std::function<void()> notify_deadline_change);

  // Abandons the current checkpoint and clears the status. Without `destination`, nothing is archived.
  void set_destination(std::optional<ArchiveDestination> destination);

  // Abandons the current checkpoint. `history_pieces` are read from the store.
  void begin_checkpoint(Step step, CheckpointKind kind, Step previous_saved_step,
                        std::vector<proto::Piece> history_pieces);
  // Sets the current checkpoint's other pieces, which are all of them if `is_complete`.
  void set_pieces(PieceList pieces, bool is_complete);
  // Releases those pieces once the checkpoint is saved. Further retries read them from the store.
  void release_pieces();
  // Whether an attempt is still reading the pieces of `step`.
  bool is_reading_pieces(Step step) const;

  // Whether the current checkpoint awaits the end of the first attempt to archive all of its pieces.
  bool is_attempt_pending() const;
  // Until when the current checkpoint's receipt should wait: for that attempt and, if the checkpoint is
  // final, for `response_timeout` of retries.
  Instant get_receipt_deadline() const;
  // Reports a pending attempt as an error, because the receipt no longer waits for it.
  void report_pending_attempt();

  // Lets the archive drop what a step that this worker published replaces, also after the generation's end.
  void prune_archive(const proto::Retention& retention);

  // Whether an attempt to write the archive is under way, or the first one is due.
  bool is_archiving() const;
  ArchiveStatus get_status() const;
  // The time by which its thread will be active again unless it hangs, however slow the archive is.
  // kNoDeadline while it is idle.
  Instant get_activity_deadline() const;

 private:
  struct Session;
  struct PendingCheckpoint;

  // A checkpoint that this worker has published in the archive.
  struct Publication {
    std::shared_ptr<Session> session;
    Step step = 0;
  };

  // What the thread does, or is due to do.
  struct Activity {
    Instant start_time = kNoDeadline;
    std::shared_ptr<DeadlineFileSystem> file_system;  // Each of its operations shows progress.
    uint64_t byte_count = 0;                          // of the pieces in memory, whose checksums do not
  };

  // Requires mutex_.
  void wake_thread();
  Instant run_iteration();
  Instant archive_checkpoint();
  // Returns whether the checkpoint is published.
  bool archive_pieces(const PendingCheckpoint& checkpoint, const PieceList& pieces, bool is_complete);
  void archive_stored_piece(const PendingCheckpoint& checkpoint, const proto::Piece& piece);
  void publish_checkpoint(const PendingCheckpoint& checkpoint);
  void reclaim_space(const PendingCheckpoint& checkpoint);
  void delete_replaced_entries();

  Runtime& runtime_;
  ReplicaStore& store_;
  const Duration response_timeout_;
  const std::function<void()> notify_change_;
  const std::function<void()> notify_deadline_change_;
  LogLimiter error_log_;

  mutable std::mutex mutex_;
  std::shared_ptr<Session> session_;
  std::shared_ptr<PendingCheckpoint> checkpoint_;
  ArchiveStatus status_;
  std::optional<Step> reading_step_;  // of the attempt that is under way
  std::optional<Publication> unsaved_publication_;
  std::optional<Publication> saved_publication_;
  Activity activity_;
  bool is_woken_ = false;  // since the start of the thread's latest iteration

  BackgroundLoop loop_;
};

}  // namespace halograph
