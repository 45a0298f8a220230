#include "checkpoint/checkpoint_archiver.h"

#include <algorithm>

#include "common/backoff.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinArchiveRetryDelay = 100ms;
constexpr Duration kMaxArchiveRetryDelay = 2s;
constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

}  // namespace

struct CheckpointArchiver::Session {
  ArchiveDestination destination;
  // Until when the archiver's thread waits for history pieces that this worker lacks.
  Instant history_deadline = kNoDeadline;
  // The history pieces that the same thread has omitted from the latest checkpoint.
  std::vector<std::string> omitted_piece_names;
};

struct CheckpointArchiver::PendingCheckpoint {
  std::shared_ptr<Session> session;
  Step step = 0;
  CheckpointKind kind = CheckpointKind::kWithCaches;
  Step previous_saved_step = -1;  // when this checkpoint began
  // The pieces that are read from the store: the history of earlier checkpoints and, once this one is saved,
  // its own.
  std::vector<proto::Piece> stored_pieces;
  bool is_saved = false;

  // Guarded by mutex_.
  PieceList pieces;
  bool is_complete = false;
  // Whether an attempt to archive all pieces has ended, and whether one has succeeded.
  bool is_attempted = false;
  bool is_finished = false;
  Instant retry_deadline = kNoDeadline;  // of a final checkpoint
  int64_t failure_count = 0;
};

CheckpointArchiver::CheckpointArchiver(Runtime& runtime, ReplicaStore& store, Duration response_timeout,
                                       std::function<void()> notify_change,
                                       std::function<void()> notify_deadline_change)
    : runtime_(runtime),
      store_(store),
      response_timeout_(response_timeout),
      notify_change_(std::move(notify_change)),
      notify_deadline_change_(std::move(notify_deadline_change)),
      error_log_(runtime),
      loop_(runtime, "archive") {
  loop_.start_loop([this] { return run_iteration(); });
}

void CheckpointArchiver::set_destination(std::optional<ArchiveDestination> destination) {
  const std::lock_guard lock(mutex_);
  checkpoint_.reset();
  status_ = {};
  session_ = destination ? std::make_shared<Session>(Session{std::move(*destination)}) : nullptr;
}

void CheckpointArchiver::begin_checkpoint(Step step, CheckpointKind kind, Step previous_saved_step,
                                          std::vector<proto::Piece> history_pieces) {
  const std::lock_guard lock(mutex_);
  if (session_) {
    checkpoint_ = std::make_shared<PendingCheckpoint>(
        PendingCheckpoint{session_, step, kind, previous_saved_step, std::move(history_pieces)});
  }
}

void CheckpointArchiver::set_pieces(PieceList pieces, bool is_complete) {
  const std::lock_guard lock(mutex_);
  if (checkpoint_ && (checkpoint_->pieces != pieces || checkpoint_->is_complete != is_complete)) {
    checkpoint_->pieces = std::move(pieces);
    checkpoint_->is_complete = is_complete;
    wake_thread();
  }
}

void CheckpointArchiver::release_pieces() {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<PendingCheckpoint> saved = std::exchange(checkpoint_, nullptr);
  if (!saved || saved->is_finished || status_.error.empty()) {
    return;
  }
  PendingCheckpoint retry{session_, saved->step, saved->kind, saved->previous_saved_step};
  retry.stored_pieces = saved->stored_pieces;
  for (const auto& encoded : saved->pieces) {
    retry.stored_pieces.push_back(encoded->piece);
  }
  retry.is_saved = retry.is_complete = true;
  checkpoint_ = std::make_shared<PendingCheckpoint>(std::move(retry));
  wake_thread();
}

bool CheckpointArchiver::is_reading_pieces(Step step) const {
  const std::lock_guard lock(mutex_);
  return reading_step_ == step;
}

bool CheckpointArchiver::is_attempt_pending() const {
  const std::lock_guard lock(mutex_);
  return checkpoint_ && !checkpoint_->is_attempted;
}

Instant CheckpointArchiver::get_receipt_deadline() const {
  const std::lock_guard lock(mutex_);
  if (!checkpoint_ || checkpoint_->is_finished) {
    return Instant::min();
  }
  if (!checkpoint_->is_attempted) {
    return kNoDeadline;
  }
  // The commit of a final checkpoint ends the generation, and with it the retries.
  return checkpoint_->kind == CheckpointKind::kFinal ? checkpoint_->retry_deadline : Instant::min();
}

void CheckpointArchiver::report_pending_attempt() {
  const std::lock_guard lock(mutex_);
  if (checkpoint_ && !checkpoint_->is_attempted) {
    status_.lacks_only_history = false;
    status_.error =
        fmt::format("archive step {}: not finished when the worker had to shut down", checkpoint_->step);
  }
}

void CheckpointArchiver::prune_archive(const proto::Retention& retention) {
  const std::lock_guard lock(mutex_);
  const auto is_publication = [&](const proto::CheckpointId& checkpoint) {
    return checkpoint.step() == unsaved_publication_->step &&
           checkpoint.generation() == unsaved_publication_->session->destination.generation;
  };
  if (unsaved_publication_ && unsaved_publication_->session->destination.job_id == retention.job_id() &&
      unsaved_publication_->step == retention.saved_step() &&
      std::ranges::any_of(retention.retained(), is_publication)) {
    saved_publication_ = std::exchange(unsaved_publication_, std::nullopt);
    wake_thread();
  }
}

bool CheckpointArchiver::is_archiving() const {
  const std::lock_guard lock(mutex_);
  return reading_step_ || saved_publication_ ||
         (checkpoint_ && checkpoint_->is_complete && !checkpoint_->is_attempted);
}

ArchiveStatus CheckpointArchiver::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

// Between two operations on the archive, the thread may read a block of a stored piece.
Instant CheckpointArchiver::get_activity_deadline() const {
  const std::lock_guard lock(mutex_);
  const Instant time = activity_.file_system
                           ? std::max(activity_.start_time, activity_.file_system->get_wakeup_time())
                           : activity_.start_time;
  return time == kNoDeadline
             ? time
             : time + response_timeout_ + get_max_transfer_time(kCopyBytes + activity_.byte_count);
}

void CheckpointArchiver::wake_thread() {
  is_woken_ = true;
  activity_.start_time = std::min(activity_.start_time, runtime_.get_time());
  loop_.wake_loop();
}

Instant CheckpointArchiver::run_iteration() {
  std::unique_lock lock(mutex_);
  is_woken_ = false;
  lock.unlock();
  delete_replaced_entries();
  const Instant next_time = archive_checkpoint();
  lock.lock();
  activity_ = {is_woken_ ? runtime_.get_time() : next_time};
  return next_time;
}

Instant CheckpointArchiver::archive_checkpoint() {
  // These outlive the lock, because freeing them takes time.
  std::shared_ptr<PendingCheckpoint> checkpoint;
  PieceList pieces;
  std::unique_lock lock(mutex_);
  checkpoint = checkpoint_;
  reading_step_.reset();  // The previous call may have thrown.
  if (!checkpoint || checkpoint->is_finished) {
    return kNoDeadline;
  }
  pieces = checkpoint->pieces;
  const bool is_complete = checkpoint->is_complete;
  reading_step_ = checkpoint->step;
  activity_ = {runtime_.get_time(), checkpoint->session->destination.file_system};
  for (const auto& encoded : pieces) {
    activity_.byte_count += encoded->payload.size();
  }
  lock.unlock();

  bool is_published = false;
  std::string failure;
  try {
    const ArchiveWriter& archive = checkpoint->session->destination.writer;
    archive.require_marker();
    const bool has_entry = archive_pieces(*checkpoint, pieces, is_complete);
    archive.require_marker();  // The file system may have been unmounted meanwhile.
    is_published = has_entry;
  } catch (const Error& error) {
    loop_.throw_if_stopping();
    failure = fmt::format("archive step {}: {}", checkpoint->step, error.what());
    error_log_.log_warning(
        fmt::format("job {}: {}; retrying", checkpoint->session->destination.job_id, failure));
    if (error.get_code() == ErrorCode::kResourceExhausted) {
      reclaim_space(*checkpoint);
    }
  } catch (const std::bad_alloc&) {
    failure = fmt::format("archive step {}: out of memory", checkpoint->step);
  }

  lock.lock();
  reading_step_.reset();
  if (failure.empty() && !is_complete) {
    return kNoDeadline;
  }
  if (checkpoint == checkpoint_) {
    status_ = {failure, is_published ? checkpoint->step : status_.archived_step};
    if (const auto& names = checkpoint->session->omitted_piece_names; failure.empty() && !names.empty()) {
      status_.lacks_only_history = true;
      status_.error = fmt::format(
          "step {} is archived without piece {}, which this worker lacks; a job that resumes from it has an "
          "incomplete history",
          checkpoint->step, fmt::join(names, ", "));
    }
  }
  checkpoint->is_finished = failure.empty();
  const bool is_deadline_changed =
      is_complete && (!std::exchange(checkpoint->is_attempted, true) || checkpoint->is_finished);
  Instant retry_time = kNoDeadline;
  if (!failure.empty()) {
    const Instant now = runtime_.get_time();
    checkpoint->retry_deadline = std::min(checkpoint->retry_deadline, now + response_timeout_);
    retry_time =
        now + compute_backoff(kMinArchiveRetryDelay, kMaxArchiveRetryDelay, checkpoint->failure_count++);
  }
  lock.unlock();
  notify_change_();
  if (is_deadline_changed) {
    notify_deadline_change_();
  }
  return retry_time;
}

bool CheckpointArchiver::archive_pieces(const PendingCheckpoint& checkpoint, const PieceList& pieces,
                                        bool is_complete) {
  ArchiveWriter& archive = checkpoint.session->destination.writer;
  // Another partition may have published it after this one's attempt failed in its last sync.
  if (!archive.is_published(checkpoint.step)) {
    checkpoint.session->omitted_piece_names.clear();
    for (const proto::Piece& piece : checkpoint.stored_pieces) {
      archive_stored_piece(checkpoint, piece);
    }
    for (const auto& encoded : pieces) {
      archive.add_piece(checkpoint.step, encoded->piece, [&](PieceWriter& writer) {
        writer.append_bytes(encoded->header);
        writer.append_bytes(encoded->payload);
      });
    }
    if (!is_complete) {
      return false;
    }
    publish_checkpoint(checkpoint);
  }
  if (!archive.sync_published_checkpoint(checkpoint.step)) {
    return false;
  }
  for (const auto& encoded : pieces) {
    archive.require_published_piece(checkpoint.step, encoded->piece);
  }
  for (const proto::Piece& piece : checkpoint.stored_pieces) {
    if (!is_history_piece(piece)) {
      archive.require_published_piece(checkpoint.step, piece);
    }
  }
  return true;
}

void CheckpointArchiver::archive_stored_piece(const PendingCheckpoint& checkpoint,
                                              const proto::Piece& piece) {
  ArchiveDestination& destination = checkpoint.session->destination;
  try {
    destination.writer.add_piece(checkpoint.step, piece, [&](PieceWriter& writer) {
      for (uint64_t offset = 0; offset < piece.byte_count(); offset += kCopyBytes) {
        loop_.throw_if_stopping();
        writer.append_bytes(store_.read_range(destination.job_id, piece, offset,
                                              std::min(kCopyBytes, piece.byte_count() - offset)));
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
    checkpoint.session->omitted_piece_names.push_back(piece.name());
  }
}

void CheckpointArchiver::publish_checkpoint(const PendingCheckpoint& checkpoint) {
  // A final checkpoint holds the job's result, and the workers may be gone as soon as it is saved.
  const bool replaces_saved_step = checkpoint.kind == CheckpointKind::kFinal || checkpoint.is_saved;
  const Step saved_step = replaces_saved_step ? checkpoint.step : checkpoint.previous_saved_step;
  ArchiveWriter& archive = checkpoint.session->destination.writer;
  if (archive.publish_if_complete(checkpoint.step, checkpoint.kind, saved_step) && !replaces_saved_step) {
    const std::lock_guard lock(mutex_);
    unsaved_publication_ = Publication{checkpoint.session, checkpoint.step};
  }
}

void CheckpointArchiver::reclaim_space(const PendingCheckpoint& checkpoint) {
  ArchiveDestination& destination = checkpoint.session->destination;
  try {
    destination.writer.reclaim_space(checkpoint.step, checkpoint.previous_saved_step);
  } catch (const Error& error) {
    error_log_.log_warning(
        fmt::format("job {}: reclaim archive space: {}", destination.job_id, error.what()));
  }
}

// After a failure, the next publication deletes them.
void CheckpointArchiver::delete_replaced_entries() {
  std::unique_lock lock(mutex_);
  const std::optional<Publication> publication = saved_publication_;
  if (!publication) {
    return;
  }
  ArchiveDestination& destination = publication->session->destination;
  activity_ = {runtime_.get_time(), destination.file_system};
  lock.unlock();
  try {
    destination.writer.delete_old_entries(publication->step, publication->step);
  } catch (const Error& error) {
    error_log_.log_warning(fmt::format("job {}: delete old archives: {}", destination.job_id, error.what()));
  }
  lock.lock();
  saved_publication_.reset();
}

}  // namespace halograph
