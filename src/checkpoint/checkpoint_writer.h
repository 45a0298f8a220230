// Makes one partition's pieces of a checkpoint durable, in the background, and produces its receipt.
#pragma once

#include <optional>

#include "checkpoint/checkpoint_archiver.h"
#include "checkpoint/replica_sender.h"
#include "checkpoint/replica_store.h"
#include "common/background_loop.h"
#include "common/log_limiter.h"

namespace halograph {

// What the checkpoints of one generation share.
struct CheckpointDestination {
  std::string job_id;
  Generation generation = 0;
  proto::Member local_member;
  std::optional<ArchiveWriter> archive;
  // On partition 0, those of the restored checkpoint. The writer adds later ones as they are saved.
  std::vector<proto::Piece> history_pieces;
  std::shared_ptr<DeadlineFileSystem> archive_file_system;  // keeps that of `archive` alive
};

struct PiecePayload {
  std::string name;
  Bytes payload;
  // False for the model on all partitions but one, since every partition stores it locally.
  bool is_sent_to_others = true;
  size_t segment_count = 1;  // see cache_segments.h
  // Whether the checkpoint's pieces are spread over the stripe targets.
  bool is_striped = segment_count > 1;
};

struct CheckpointStatus {
  std::optional<proto::Receipt> receipt;  // the latest one of the generation
  Step begun_step = 0;                    // of the latest begin_checkpoint
  // The latest step whose pieces the writer has tried to store and archive at least once, or -1.
  Step attempted_step = -1;
  std::string error;
  std::string failed_replica_target;
  std::string archive_error;
  bool archive_lacks_only_history = false;
  Step archived_step = -1;
  uint64_t transferred_byte_count = 0;
  proto::ReplicaTransfer cache_transfer;
};

// Thread-safe; no method blocks. It holds at most one checkpoint, and retries, follows changes of the replica
// targets and re-creates lost copies until that one is saved. While it writes the local files, a
// ReplicaSender sends the replicas and a CheckpointArchiver writes the archive; the receipt waits for all
// three. The constructor's references must outlive it.
class CheckpointWriter {
 public:
  // `notify_change` is called after a receipt or an error appears.
  CheckpointWriter(Network& network, Runtime& runtime, ReplicaStore& store, Duration response_timeout,
                   std::function<void()> notify_change);
  ~CheckpointWriter();

  // Each abandons the current checkpoint and clears the status.
  void start_generation(CheckpointDestination destination);
  void end_generation();

  // Abandons the current checkpoint and starts one that has only its history pieces.
  void begin_checkpoint(Step step, CheckpointKind kind);
  // The receipt follows the call with `is_last`.
  void add_pieces(std::vector<PiecePayload> payloads, bool is_last);
  // Limits the rate at which the pieces that are added later travel to the replica target.
  void limit_transfer_rate(double bytes_per_second);
  // Transfers the rest of the current checkpoint at the link's full speed.
  void expedite_checkpoint();

  // For the shutdown of any member: no receipt waits for the archive beyond `deadline`, and every checkpoint
  // is expedited. kNoDeadline undoes both.
  void limit_archive_wait(Instant deadline);
  // See CheckpointArchiver.
  bool is_archiving() const { return archiver_.is_archiving(); }
  void prune_archive(const proto::Retention& retention) { archiver_.prune_archive(retention); }

  // An empty worker name means that no other machine is available. The pieces of a striped checkpoint
  // are spread over `target` and `stripe_targets`.
  void set_replica_target(const proto::Member& target, std::vector<proto::Member> stripe_targets = {});
  // Frees a checkpoint that is no longer pending.
  void set_saved_step(const std::string& job_id, Step saved_step);

  // The memory of the generation's last saved cache piece, for the next snapshot, or an empty buffer.
  Bytes take_spare_buffer();

  // The time by which the writer's threads will be active again unless they hang. kNoDeadline while it is
  // idle.
  Instant get_activity_deadline() const;

  // The status of `generation` of `job_id`; empty for any other.
  CheckpointStatus get_status(const std::string& job_id, Generation generation) const;

 private:
  struct Session;
  struct PendingPiece;
  struct PendingCheckpoint;
  using PieceList = std::vector<std::shared_ptr<PendingPiece>>;

  struct StoreFailure {
    ErrorCode code;
    std::string message;
    std::string failed_target;  // empty if the local disk failed
  };

  Instant run_iteration();
  Instant write_checkpoint();
  // Postpones the activity deadline, for an operation that may take `duration` besides the response timeout.
  void record_activity(Duration duration = {});
  // Withdraws the time that such an operation has not needed.
  void reset_activity_deadline();
  void release_saved_checkpoint();
  // Makes every piece durable locally and on one of `targets`, skipping copies that are confirmed to exist.
  std::optional<StoreFailure> store_pieces(PendingCheckpoint& checkpoint, const PieceList& pieces,
                                           const std::vector<proto::Member>& targets);
  void write_local_pieces(const PendingCheckpoint& checkpoint, const PieceList& pieces);
  void replicate_pieces(PendingCheckpoint& checkpoint, const PieceList& pieces,
                        const std::vector<proto::Member>& targets, const std::atomic<bool>& is_cancelled);
  void record_progress(PendingCheckpoint& checkpoint, const OutgoingPiece& piece, const proto::Member& target,
                       const TransferProgress& progress);
  // Requires mutex_.
  bool is_urgent(const PendingCheckpoint& checkpoint) const;
  // Throws kAborted if `checkpoint` has been abandoned. Requires mutex_.
  void throw_if_abandoned(const PendingCheckpoint& checkpoint) const;
  // Applies `update_status` unless `checkpoint` has been abandoned.
  void publish_status(const PendingCheckpoint& checkpoint,
                      const std::function<void(CheckpointStatus&)>& update_status);

  Network& network_;
  Runtime& runtime_;
  ReplicaStore& store_;
  Duration response_timeout_;
  std::function<void()> notify_change_;
  LogLimiter error_log_;

  mutable std::mutex mutex_;
  std::shared_ptr<Session> session_;
  std::shared_ptr<PendingCheckpoint> checkpoint_;
  // Until the writer's thread, which may still be using it, releases it.
  std::shared_ptr<PendingCheckpoint> saved_checkpoint_;
  std::vector<proto::Member> targets_{proto::Member()};  // the replica target, then the stripe targets
  Step saved_step_ = -1;                                 // of the latest set_saved_step
  Instant archive_wait_deadline_ = kNoDeadline;
  Instant activity_deadline_ = kNoDeadline;
  bool has_new_pieces_ = false;  // since the start of the thread's latest iteration

  BackgroundLoop loop_;
  CheckpointArchiver archiver_;  // has the step of checkpoint_, since both change under mutex_
};

}  // namespace halograph
