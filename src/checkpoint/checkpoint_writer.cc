#include "checkpoint/checkpoint_writer.h"

#include <array>
#include <limits>

#include "checkpoint/manifest.h"
#include "common/backoff.h"
#include "common/pages.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
// While a checkpoint waits for its commit, its copies are confirmed at this interval.
constexpr Duration kConfirmationInterval = 2s;
// To write and send a piece and to receive a replica of its size. See journal/checkpoint-replication.md.
constexpr double kCoreSecondsPerByte = 6e-9;
// The retry of a large piece can take longer than the leader tolerates an error. So an interrupted transfer
// stops being an error once its retry continues it. A retry from offset 0 must send this much, and
// counts only a few times.
constexpr uint64_t kMinRetryProgressBytes = uint64_t{8} << 20;
constexpr int kMaxClearedErrorCount = 3;
constexpr uint64_t kArchiveCopyBytes = uint64_t{4} << 20;

bool is_same_member(const proto::Member& left, const proto::Member& right) {
  return left.worker() == right.worker() && left.machine() == right.machine() &&
         left.address() == right.address();
}

void add_replica(proto::Piece& piece, const proto::Member& member) {
  proto::Replica& replica = *piece.add_replicas();
  replica.set_worker(member.worker());
  replica.set_machine(member.machine());
}

}  // namespace

struct CheckpointWriter::Session {
  CheckpointDestination destination;  // history_pieces is guarded by mutex_
  std::unique_ptr<ReplicaClient> client;
  CheckpointStatus status;  // guarded by mutex_
  Bytes spare_buffer;       // likewise
  // Until when the archive's thread waits for history pieces that this worker lacks.
  Instant history_deadline = kNoDeadline;
};

// Only the writer's thread changes it. The archive's thread reads `encoded` once that is set.
struct CheckpointWriter::PendingPiece {
  PiecePayload input;
  Duration min_transfer_duration;
  std::optional<EncodedPiece> encoded;
  std::optional<proto::Member> remote_holder;
  // By target worker, how much of an interrupted transfer it has acknowledged.
  std::map<std::string, uint64_t> acknowledged_byte_counts;
};

struct CheckpointWriter::PendingCheckpoint {
  std::shared_ptr<Session> session;
  Step step = 0;
  bool is_final = false;
  // The pieces that are read from the store: the history of earlier checkpoints and, once this one is saved
  // and only its archive is missing, its own.
  std::vector<proto::Piece> saved_pieces;
  bool is_saved = false;
  Step previous_saved_step = -1;  // when this checkpoint began

  // Guarded by mutex_.
  PieceList pieces;
  Instant start_time;
  bool is_complete = false;
  bool is_urgent = false;
  double max_bytes_per_second = std::numeric_limits<double>::infinity();
  // The pieces that the writer's thread has encoded for the archive, and whether they are all.
  PieceList encoded_pieces;
  bool is_encoded = false;
  // Whether an attempt to archive all of them has ended, and whether one has succeeded.
  bool is_archive_attempted = false;
  bool is_archive_finished = false;
  Instant archive_retry_deadline = kNoDeadline;  // of a final checkpoint
  int64_t archive_failure_count = 0;

  // Only the writer's thread uses these.
  bool was_transfer_interrupted = false;
  int cleared_error_count = 0;
  int64_t failure_count = 0;

  Duration take_retry_delay() { return compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count++); }

  void encode_pieces(const PieceList& added_pieces) const {
    for (const auto& pending : added_pieces) {
      if (!pending->encoded) {
        PiecePayload& input = pending->input;
        pending->encoded = describe_payload(input.name, step, session->destination.generation, input.payload);
        pending->encoded->payload = std::move(input.payload);
      }
    }
  }

  proto::Receipt make_receipt(const PieceList& stored_pieces) const {
    proto::Receipt receipt;
    receipt.set_step(step);
    receipt.set_is_final(is_final);
    for (const auto& pending : stored_pieces) {
      proto::Piece& piece = *receipt.add_pieces() = pending->encoded->piece;
      add_replica(piece, session->destination.local_member);
      if (pending->remote_holder) {
        add_replica(piece, *pending->remote_holder);
      }
    }
    receipt.mutable_pieces()->Add(saved_pieces.begin(), saved_pieces.end());
    return receipt;
  }
};

CheckpointWriter::CheckpointWriter(Network& network, Runtime& runtime, ReplicaStore& store,
                                   Duration response_timeout, std::function<void()> notify_change)
    : network_(network),
      runtime_(runtime),
      store_(store),
      response_timeout_(response_timeout),
      notify_change_(std::move(notify_change)),
      error_log_(runtime),
      archive_log_(runtime),
      loop_(runtime, "checkpoint"),
      archive_loop_(runtime, "archive") {
  loop_.start_loop([this] { return write_checkpoint(); });
  archive_loop_.start_loop([this] { return archive_checkpoint(); });
}

// Each loop wakes the other.
CheckpointWriter::~CheckpointWriter() {
  loop_.stop_loop();
  archive_loop_.stop_loop();
}

void CheckpointWriter::start_generation(CheckpointDestination destination) {
  end_generation();
  const std::lock_guard lock(mutex_);
  session_ = std::make_shared<Session>(Session{
      std::move(destination), std::make_unique<ReplicaClient>(network_, runtime_, response_timeout_)});
}

void CheckpointWriter::end_generation() {
  const std::lock_guard lock(mutex_);
  checkpoint_.reset();
  if (session_) {
    Bytes().swap(session_->spare_buffer);  // A Publication may keep the session.
  }
  session_.reset();
}

void CheckpointWriter::begin_checkpoint(Step step, bool is_final) {
  const std::lock_guard lock(mutex_);
  PendingCheckpoint checkpoint{session_, step, is_final, session_->destination.history_pieces};
  if (checkpoint_) {
    std::ranges::copy_if(checkpoint_->pieces, std::back_inserter(checkpoint.pieces),
                         [](const auto& pending) { return is_history_piece_name(pending->input.name); });
  }
  checkpoint_ = std::make_shared<PendingCheckpoint>(std::move(checkpoint));
  checkpoint_->start_time = runtime_.get_time();
  checkpoint_->previous_saved_step = saved_step_;
  session_->status.begun_step = step;
}

void CheckpointWriter::add_pieces(std::vector<PiecePayload> payloads, bool is_last) {
  const std::lock_guard lock(mutex_);
  double cost_seconds = convert_to_seconds(runtime_.get_time() - checkpoint_->start_time);
  for (PiecePayload& payload : payloads) {
    cost_seconds += kCoreSecondsPerByte * static_cast<double>(payload.payload.size()) /
                    session_->destination.thread_count;
    const Duration duration =
        convert_to_duration(static_cast<double>(payload.payload.size()) / checkpoint_->max_bytes_per_second);
    checkpoint_->pieces.push_back(std::make_shared<PendingPiece>(PendingPiece{std::move(payload), duration}));
  }
  session_->status.cost_seconds =
      std::min(cost_seconds, session_->status.cost_seconds.value_or(cost_seconds));
  checkpoint_->is_complete = is_last;
  loop_.wake_loop();
}

void CheckpointWriter::limit_transfer_rate(double bytes_per_second) {
  const std::lock_guard lock(mutex_);
  checkpoint_->max_bytes_per_second = bytes_per_second;
}

void CheckpointWriter::expedite_checkpoint() {
  const std::lock_guard lock(mutex_);
  if (checkpoint_) {
    checkpoint_->is_urgent = true;
  }
}

void CheckpointWriter::limit_archive_wait(Instant deadline) {
  const std::lock_guard lock(mutex_);
  archive_wait_deadline_ = deadline;
  loop_.wake_loop();
}

bool CheckpointWriter::is_archiving() const {
  const std::lock_guard lock(mutex_);
  return archived_checkpoint_ != nullptr || saved_publication_ ||
         (checkpoint_ && session_->destination.archive && checkpoint_->is_encoded &&
          !checkpoint_->is_archive_attempted);
}

void CheckpointWriter::set_replica_target(const proto::Member& target) {
  const std::lock_guard lock(mutex_);
  if (!is_same_member(target, replica_target_)) {
    replica_target_ = target;
    loop_.wake_loop();
  }
}

void CheckpointWriter::set_saved_step(const std::string& job_id, Step saved_step) {
  const std::lock_guard lock(mutex_);
  saved_step_ = saved_step;
  // A final checkpoint may repeat the step of a saved one, so it stays until the generation ends.
  if (!checkpoint_ || session_->destination.job_id != job_id || checkpoint_->is_final ||
      checkpoint_->is_saved || checkpoint_->step > saved_step) {
    return;
  }
  CheckpointStatus& status = session_->status;
  if (!status.receipt || status.receipt->step() != checkpoint_->step) {
    return;
  }
  status.error.clear();
  status.failed_replica_target.clear();
  std::vector<proto::Piece>& history_pieces = session_->destination.history_pieces;
  history_pieces = list_history_pieces(status.receipt->pieces());
  saved_checkpoint_ = std::exchange(checkpoint_, nullptr);
  const Step step = saved_checkpoint_->step;
  if (!status.archive_error.empty()) {
    PendingCheckpoint retry{session_, step, /*is_final=*/false, history_pieces, /*is_saved=*/true};
    std::ranges::copy_if(status.receipt->pieces(), std::back_inserter(retry.saved_pieces),
                         [](const proto::Piece& piece) {
                           // A piece without a second replica is the model, which another partition archives.
                           return !is_history_piece(piece) && piece.replicas_size() > 1;
                         });
    retry.previous_saved_step = saved_checkpoint_->previous_saved_step;
    retry.is_complete = retry.is_encoded = true;
    checkpoint_ = std::make_shared<PendingCheckpoint>(std::move(retry));
    archive_loop_.wake_loop();
  }
  loop_.wake_loop();
}

void CheckpointWriter::prune_archive(const proto::Retention& retention) {
  const std::lock_guard lock(mutex_);
  const auto is_publication = [&](const proto::CheckpointId& checkpoint) {
    return checkpoint.step() == unsaved_publication_->step &&
           checkpoint.generation() == unsaved_publication_->session->destination.generation;
  };
  if (unsaved_publication_ && unsaved_publication_->session->destination.job_id == retention.job_id() &&
      unsaved_publication_->step == retention.saved_step() &&
      std::ranges::any_of(retention.retained(), is_publication)) {
    saved_publication_ = std::exchange(unsaved_publication_, std::nullopt);
    archive_loop_.wake_loop();
  }
}

// After a failure, the next publication deletes them.
void CheckpointWriter::delete_replaced_archives() {
  std::unique_lock lock(mutex_);
  const std::optional<Publication> publication = saved_publication_;
  lock.unlock();
  if (!publication) {
    return;
  }
  CheckpointDestination& destination = publication->session->destination;
  try {
    destination.archive->delete_old_entries(publication->step, publication->step);
  } catch (const Error& error) {
    archive_log_.log_warning(
        fmt::format("job {}: delete old archives: {}", destination.job_id, error.what()));
  }
  lock.lock();
  saved_publication_.reset();
}

Bytes CheckpointWriter::take_spare_buffer() {
  const std::lock_guard lock(mutex_);
  return std::exchange(session_->spare_buffer, {});
}

void CheckpointWriter::release_saved_checkpoint() {
  std::shared_ptr<PendingCheckpoint> checkpoint;  // outlives the lock, because freeing it takes time
  const std::lock_guard lock(mutex_);
  checkpoint = std::exchange(saved_checkpoint_, nullptr);
  if (!checkpoint || checkpoint.get() == archived_checkpoint_ || checkpoint->session != session_) {
    return;
  }
  for (const auto& pending : checkpoint->pieces) {
    if (auto& encoded = pending->encoded;
        encoded && is_cache_piece(encoded->piece) && !should_release_pages(encoded->payload.size())) {
      checkpoint->session->spare_buffer = std::move(encoded->payload);
    }
  }
}

CheckpointStatus CheckpointWriter::get_status(const std::string& job_id, Generation generation) const {
  const std::lock_guard lock(mutex_);
  if (!session_ || session_->destination.job_id != job_id || session_->destination.generation != generation) {
    return {};
  }
  CheckpointStatus status = session_->status;
  status.transferred_byte_count = session_->client->get_transferred_byte_count();
  return status;
}

Instant CheckpointWriter::write_checkpoint() {
  release_saved_checkpoint();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<PendingCheckpoint> checkpoint = checkpoint_;
  if (!checkpoint || checkpoint->is_saved) {
    return kNoDeadline;
  }
  const PieceList pieces = checkpoint->pieces;
  const bool is_complete = checkpoint->is_complete;
  const proto::Member target = replica_target_;
  lock.unlock();

  checkpoint->encode_pieces(pieces);
  if (checkpoint->session->destination.archive) {
    lock.lock();
    if (checkpoint->encoded_pieces != pieces || checkpoint->is_encoded != is_complete) {
      checkpoint->encoded_pieces = pieces;
      checkpoint->is_encoded = is_complete;
      archive_loop_.wake_loop();
    }
    lock.unlock();
  }
  const std::optional<StoreFailure> failure = store_pieces(*checkpoint, pieces, target);
  if (failure && failure->code == ErrorCode::kAborted) {
    return runtime_.get_time();
  }
  checkpoint->was_transfer_interrupted =
      failure && (failure->code == ErrorCode::kUnavailable || failure->code == ErrorCode::kTimeout);
  Instant next_time =
      runtime_.get_time() + (failure ? checkpoint->take_retry_delay() : kConfirmationInterval);
  publish_status(*checkpoint, [&](CheckpointStatus& status) {
    status.error = failure ? failure->message : "";
    status.failed_replica_target = failure ? failure->failed_target : "";
    const bool is_archive_pending =
        checkpoint->session->destination.archive && !checkpoint->is_archive_attempted;
    status.attempted_step = is_complete && !is_archive_pending ? checkpoint->step : status.attempted_step;
    if (!is_complete || failure) {
      return;
    }
    if (const Instant deadline = get_archive_wait_deadline(*checkpoint); runtime_.get_time() < deadline) {
      next_time = std::min(next_time, deadline);
      return;
    }
    if (is_archive_pending) {
      status.archive_error =
          fmt::format("archive step {}: not finished when the worker had to shut down", checkpoint->step);
    }
    status.receipt = checkpoint->make_receipt(pieces);
  });
  if (failure) {
    error_log_.log_warning(
        fmt::format("job {}: {}; retrying", checkpoint->session->destination.job_id, failure->message));
  }
  return next_time;
}

Instant CheckpointWriter::get_archive_wait_deadline(const PendingCheckpoint& checkpoint) const {
  if (!checkpoint.session->destination.archive || checkpoint.is_archive_finished) {
    return Instant::min();
  }
  if (!checkpoint.is_archive_attempted) {
    return archive_wait_deadline_;
  }
  // The commit of a final checkpoint ends the generation, and with it the retries.
  return checkpoint.is_final ? std::min(archive_wait_deadline_, checkpoint.archive_retry_deadline)
                             : Instant::min();
}

Instant CheckpointWriter::archive_checkpoint() {
  delete_replaced_archives();
  std::shared_ptr<PendingCheckpoint> checkpoint;  // outlives the lock, because freeing it takes time
  std::unique_lock lock(mutex_);
  checkpoint = checkpoint_;
  archived_checkpoint_ = nullptr;  // The previous call may have thrown.
  if (!checkpoint || !checkpoint->session->destination.archive || checkpoint->is_archive_finished) {
    return kNoDeadline;
  }
  const PieceList pieces = checkpoint->encoded_pieces;
  const bool is_complete = checkpoint->is_encoded;
  archived_checkpoint_ = checkpoint.get();
  lock.unlock();

  const bool is_archived = archive_pieces(*checkpoint, pieces, is_complete);

  lock.lock();
  archived_checkpoint_ = nullptr;
  checkpoint->is_archive_finished = is_complete && is_archived;
  if (is_complete && (!std::exchange(checkpoint->is_archive_attempted, true) || is_archived)) {
    loop_.wake_loop();
  }
  if (is_archived) {
    return kNoDeadline;
  }
  const Instant now = runtime_.get_time();
  checkpoint->archive_retry_deadline = std::min(checkpoint->archive_retry_deadline, now + response_timeout_);
  return now + compute_backoff(kMinRetryDelay, kMaxRetryDelay, checkpoint->archive_failure_count++);
}

std::optional<CheckpointWriter::StoreFailure> CheckpointWriter::store_pieces(PendingCheckpoint& checkpoint,
                                                                             const PieceList& pieces,
                                                                             const proto::Member& target) {
  const std::string& job_id = checkpoint.session->destination.job_id;
  std::string current_target;
  try {
    for (const auto& pending : pieces) {
      if (!store_.has_piece(job_id, pending->encoded->piece)) {
        store_.store_piece(job_id, *pending->encoded, [&] {
          const std::lock_guard lock(mutex_);
          throw_if_abandoned(checkpoint);
        });
      }
    }
    current_target = target.worker();
    for (const auto& pending : pieces) {
      replicate_piece(checkpoint, *pending, target);
    }
    return std::nullopt;
  } catch (const Error& error) {
    const std::string location = current_target.empty() ? "" : " on " + current_target;
    return StoreFailure{error.get_code(),
                        fmt::format("save step {}{}: {}", checkpoint.step, location, error.what()),
                        current_target};
  }
}

bool CheckpointWriter::archive_pieces(PendingCheckpoint& checkpoint, const PieceList& pieces,
                                      bool is_complete) {
  CheckpointDestination& destination = checkpoint.session->destination;
  ArchiveWriter& archive = *destination.archive;
  try {
    // Another partition may have published it after this one's attempt failed in its last sync.
    if (!archive.is_published(checkpoint.step)) {
      for (const proto::Piece& piece : checkpoint.saved_pieces) {
        archive_stored_piece(checkpoint, piece);
      }
      for (const auto& pending : pieces) {
        if (pending->input.is_sent_to_others) {
          archive.add_piece(checkpoint.step, pending->encoded->piece, [&](PieceWriter& writer) {
            writer.append_bytes(pending->encoded->header);
            writer.append_bytes(pending->encoded->payload);
          });
        }
      }
      if (!is_complete) {
        return true;
      }
      publish_archive(checkpoint);
    }
    const bool is_published = archive.sync_published_checkpoint(checkpoint.step);
    for (const auto& pending : pieces) {
      if (is_published && pending->input.is_sent_to_others) {
        archive.require_published_piece(checkpoint.step, pending->encoded->piece);
      }
    }
    for (const proto::Piece& piece : checkpoint.saved_pieces) {
      if (is_published && !is_history_piece(piece)) {
        archive.require_published_piece(checkpoint.step, piece);
      }
    }
    publish_status(checkpoint, [&](CheckpointStatus& status) {
      status.archive_error.clear();
      status.archived_step = is_published ? checkpoint.step : status.archived_step;
    });
    return true;
  } catch (const Error& error) {
    archive_loop_.throw_if_stopping();
    const std::string message = fmt::format("archive step {}: {}", checkpoint.step, error.what());
    archive_log_.log_warning(fmt::format("job {}: {}; retrying", destination.job_id, message));
    if (error.get_code() == ErrorCode::kResourceExhausted) {
      reclaim_archive_space(checkpoint);
    }
    publish_status(checkpoint, [&](CheckpointStatus& status) { status.archive_error = message; });
    return false;
  }
}

void CheckpointWriter::reclaim_archive_space(const PendingCheckpoint& checkpoint) {
  CheckpointDestination& destination = checkpoint.session->destination;
  try {
    destination.archive->reclaim_space(checkpoint.step, checkpoint.previous_saved_step);
  } catch (const Error& error) {
    archive_log_.log_warning(
        fmt::format("job {}: reclaim archive space: {}", destination.job_id, error.what()));
  }
}

void CheckpointWriter::publish_archive(const PendingCheckpoint& checkpoint) {
  // A final checkpoint holds the job's result, and the workers may be gone as soon as it is saved.
  const bool replaces_saved_step = checkpoint.is_final || checkpoint.is_saved;
  const Step saved_step = replaces_saved_step ? checkpoint.step : checkpoint.previous_saved_step;
  if (checkpoint.session->destination.archive->publish_if_complete(checkpoint.step, checkpoint.is_final,
                                                                   saved_step) &&
      !replaces_saved_step) {
    const std::lock_guard lock(mutex_);
    unsaved_publication_ = Publication{checkpoint.session, checkpoint.step};
  }
}

void CheckpointWriter::archive_stored_piece(const PendingCheckpoint& checkpoint, const proto::Piece& piece) {
  CheckpointDestination& destination = checkpoint.session->destination;
  try {
    destination.archive->add_piece(checkpoint.step, piece, [&](PieceWriter& writer) {
      for (uint64_t offset = 0; offset < piece.byte_count(); offset += kArchiveCopyBytes) {
        archive_loop_.throw_if_stopping();
        writer.append_bytes(store_.read_range(destination.job_id, piece, offset,
                                              std::min(kArchiveCopyBytes, piece.byte_count() - offset)));
      }
    });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound || !is_history_piece(piece) ||
        store_.has_piece(destination.job_id, piece)) {
      throw;
    }
    // The leader has a surviving history piece copied to this worker. A lost one must not stop the backups.
    Instant& deadline = checkpoint.session->history_deadline;
    deadline = std::min(deadline, runtime_.get_time() + response_timeout_ / 2);
    if (runtime_.get_time() < deadline) {
      throw;
    }
  }
}

void CheckpointWriter::replicate_piece(PendingCheckpoint& checkpoint, PendingPiece& pending,
                                       const proto::Member& target) {
  if (!pending.input.is_sent_to_others) {
    return;
  }
  const CheckpointDestination& destination = checkpoint.session->destination;
  if (target.worker().empty() || target.machine() == destination.local_member.machine()) {
    throw_error(ErrorCode::kUnavailable,
                "no worker on a machine other than {} is available for the second replica; start one",
                destination.local_member.machine());
  }
  const auto get_priority = [&] {
    const std::lock_guard lock(mutex_);
    throw_if_abandoned(checkpoint);
    if (!is_same_member(target, replica_target_)) {
      throw_error(ErrorCode::kAborted, "the replica target was replaced");
    }
    const bool is_shutting_down = archive_wait_deadline_ != kNoDeadline;
    return checkpoint.is_urgent || is_shutting_down ? TransferPriority::kUrgent
                                                    : TransferPriority::kBackground;
  };
  uint64_t& acknowledged_byte_count = pending.acknowledged_byte_counts[target.worker()];
  uint64_t start_offset = 0;
  const auto report_progress = [&](uint64_t offset) {
    acknowledged_byte_count = offset;
    if ((start_offset > 0 || offset >= kMinRetryProgressBytes) &&
        std::exchange(checkpoint.was_transfer_interrupted, false) &&
        (start_offset > 0 || checkpoint.cleared_error_count++ < kMaxClearedErrorCount)) {
      publish_status(checkpoint, [](CheckpointStatus& status) {
        status.error.clear();
        status.failed_replica_target.clear();
      });
    }
  };
  const EncodedPiece& encoded = *pending.encoded;
  const PieceTransfer transfer{
      target.address(), destination.job_id, encoded.piece, get_priority, pending.min_transfer_duration,
      report_progress};
  ReplicaClient& client = *checkpoint.session->client;
  if (pending.remote_holder && is_same_member(*pending.remote_holder, target)) {
    try {
      client.read_range(transfer, 0, 0);
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) {
        throw;
      }
    }
  }
  pending.remote_holder.reset();
  for (bool has_restarted = false; !pending.remote_holder;) {
    start_offset = acknowledged_byte_count;
    const size_t header_offset = std::min<uint64_t>(start_offset, encoded.header.size());
    try {
      client.write_range(transfer, start_offset,
                         std::array{ByteView(encoded.header).substr(header_offset),
                                    ByteView(encoded.payload).substr(start_offset - header_offset)});
      acknowledged_byte_count = 0;
      pending.remote_holder = target;
    } catch (const Error& error) {
      // The leader replaces a target that is reported, and the next one would start at offset 0.
      const bool is_reset_after_progress =
          error.get_code() == ErrorCode::kUnavailable &&
          acknowledged_byte_count > std::max(start_offset, encoded.header.size());
      // A target that refuses a chunk has no partial file, perhaps because it restarted.
      const bool is_refused = error.get_code() == ErrorCode::kIo;
      if (is_refused) {
        acknowledged_byte_count = 0;
      }
      const bool may_restart = is_refused && start_offset > 0 && !std::exchange(has_restarted, true);
      if (!is_reset_after_progress && !may_restart) {
        throw;
      }
    }
  }
}

void CheckpointWriter::throw_if_abandoned(const PendingCheckpoint& checkpoint) const {
  loop_.throw_if_stopping();
  if (checkpoint_.get() != &checkpoint) {
    throw_error(ErrorCode::kAborted, "the checkpoint of step {} was replaced", checkpoint.step);
  }
}

void CheckpointWriter::publish_status(const PendingCheckpoint& checkpoint,
                                      const std::function<void(CheckpointStatus&)>& update_status) {
  {
    const std::lock_guard lock(mutex_);
    if (checkpoint_.get() != &checkpoint) {
      return;
    }
    update_status(checkpoint.session->status);
  }
  notify_change_();
}

}  // namespace halograph
