#include "checkpoint/checkpoint_writer.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <limits>

#include "checkpoint/cache_segments.h"
#include "checkpoint/deadline_file_system.h"
#include "checkpoint/manifest.h"
#include "common/backoff.h"
#include "common/concurrent_tasks.h"
#include "common/pages.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
// While a checkpoint waits for its commit, its copies are confirmed at this interval.
constexpr Duration kConfirmationInterval = 2s;
constexpr Duration kMinLoggedSaveTime = 1s;
// The retry of a large piece can take longer than the leader tolerates an error. So an interrupted transfer
// stops being an error once its retry continues it. A retry from offset 0 must send this much, and
// counts only a few times.
constexpr uint64_t kMinRetryProgressBytes = uint64_t{8} << 20;
constexpr int kMaxClearedErrorCount = 3;

void add_replica(proto::Piece& piece, const proto::Member& member) {
  proto::Replica& replica = *piece.add_replicas();
  replica.set_worker(member.worker());
  replica.set_machine(member.machine());
}

}  // namespace

struct CheckpointWriter::Session {
  CheckpointDestination destination;  // history_pieces is guarded by mutex_
  std::unique_ptr<ReplicaSender> sender;
  CheckpointStatus status;          // guarded by mutex_
  std::deque<Bytes> spare_buffers;  // likewise
};

// Only the writer's thread and its sender change it. The archiver reads `encoded` once that has a checksum.
struct CheckpointWriter::PendingPiece : OutgoingPiece {
  bool is_sent_to_others = true;
  bool is_history = false;
};

struct CheckpointWriter::PendingCheckpoint {
  std::shared_ptr<Session> session;
  Step step = 0;
  CheckpointKind kind = CheckpointKind::kWithCaches;
  std::vector<proto::Piece> saved_pieces;  // the history of earlier checkpoints
  Instant start_time;

  // Guarded by mutex_.
  PieceList pieces;
  bool is_complete = false;
  bool is_urgent = false;
  bool is_striped = false;
  double max_bytes_per_second = std::numeric_limits<double>::infinity();
  bool was_transfer_interrupted = false;
  int cleared_error_count = 0;

  int64_t failure_count = 0;  // Only the writer's thread uses it.

  Duration take_retry_delay() { return compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count++); }

  void encode_pieces(const PieceList& added_pieces) const {
    for (const auto& pending : added_pieces) {
      if (EncodedPiece& encoded = pending->encoded; encoded.piece.checksum().empty()) {
        EncodedPiece described =
            describe_payload(encoded.piece.name(), step, session->destination.generation, encoded.payload);
        described.buffer = encoded.buffer;
        encoded = std::move(described);
      }
    }
  }

  static CheckpointArchiver::PieceList list_archived_pieces(const PieceList& encoded_pieces) {
    CheckpointArchiver::PieceList archived_pieces;
    for (const auto& pending : encoded_pieces) {
      if (pending->is_sent_to_others) {
        archived_pieces.emplace_back(pending, &pending->encoded);
      }
    }
    return archived_pieces;
  }

  proto::Receipt make_receipt(const PieceList& stored_pieces) const {
    proto::Receipt receipt;
    receipt.set_step(step);
    receipt.set_is_final(kind == CheckpointKind::kFinal);
    for (const auto& pending : stored_pieces) {
      proto::Piece& piece = *receipt.add_pieces() = pending->encoded.piece;
      add_replica(piece, session->destination.local_member);
      if (pending->holder) {
        add_replica(piece, *pending->holder);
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
      loop_(runtime, "checkpoint"),
      archiver_(runtime, store, response_timeout, notify_change_, [this] { loop_.wake_loop(); }) {
  loop_.start_loop([this] { return run_iteration(); });
}

// loop_ uses archiver_, which is destroyed first because it wakes loop_.
CheckpointWriter::~CheckpointWriter() { loop_.stop_loop(); }

void CheckpointWriter::start_generation(CheckpointDestination destination) {
  end_generation();
  const std::lock_guard lock(mutex_);
  if (std::optional<ArchiveWriter> archive = std::move(destination.archive)) {
    archiver_.set_destination(ArchiveDestination{destination.job_id, destination.generation,
                                                 std::move(destination.archive_file_system),
                                                 std::move(*archive)});
  }
  destination.archive.reset();
  auto sender = std::make_unique<ReplicaSender>(network_, runtime_, destination.job_id, response_timeout_);
  session_ = std::make_shared<Session>(Session{std::move(destination), std::move(sender)});
}

void CheckpointWriter::end_generation() {
  const std::lock_guard lock(mutex_);
  checkpoint_.reset();
  archiver_.set_destination(std::nullopt);
  session_.reset();
}

void CheckpointWriter::begin_checkpoint(Step step, CheckpointKind kind) {
  const std::lock_guard lock(mutex_);
  PendingCheckpoint checkpoint{session_, step, kind, session_->destination.history_pieces,
                               runtime_.get_time()};
  if (checkpoint_) {
    std::ranges::copy_if(checkpoint_->pieces, std::back_inserter(checkpoint.pieces),
                         [](const auto& pending) { return pending->is_history; });
  }
  checkpoint_ = std::make_shared<PendingCheckpoint>(std::move(checkpoint));
  archiver_.begin_checkpoint(step, kind, saved_step_, checkpoint_->saved_pieces);
  session_->status.begun_step = step;
  session_->status.cache_transfer.Clear();
}

void CheckpointWriter::add_pieces(std::vector<PiecePayload> payloads, bool is_last) {
  const std::lock_guard lock(mutex_);
  for (PiecePayload& input : payloads) {
    checkpoint_->is_striped = checkpoint_->is_striped || input.is_striped;
    const auto buffer = std::make_shared<Bytes>(std::move(input.payload));
    for (size_t index = 0; index < input.segment_count; ++index) {
      const auto pending = std::make_shared<PendingPiece>();
      pending->encoded = {.payload = get_segment_payload(*buffer, index, input.segment_count),
                          .buffer = buffer};
      pending->encoded.piece.set_name(get_segment_name(input.name, index, input.segment_count));
      pending->min_transfer_duration = convert_to_duration(
          static_cast<double>(pending->encoded.payload.size()) / checkpoint_->max_bytes_per_second);
      pending->is_sent_to_others = input.is_sent_to_others;
      pending->is_history = is_history_piece_name(input.name);
      checkpoint_->pieces.push_back(pending);
    }
  }
  checkpoint_->is_complete = is_last;
  has_new_pieces_ = true;
  if (activity_deadline_ == kNoDeadline) {
    activity_deadline_ = runtime_.get_time();
  }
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

void CheckpointWriter::set_replica_target(const proto::Member& target,
                                          std::vector<proto::Member> stripe_targets) {
  stripe_targets.insert(stripe_targets.begin(), target);
  const std::lock_guard lock(mutex_);
  if (!std::ranges::equal(stripe_targets, targets_, is_same_member)) {
    targets_ = std::move(stripe_targets);
    loop_.wake_loop();
  }
}

void CheckpointWriter::set_saved_step(const std::string& job_id, Step saved_step) {
  const std::lock_guard lock(mutex_);
  saved_step_ = saved_step;
  // A final checkpoint may repeat the step of a saved one, so it stays until the generation ends.
  if (!checkpoint_ || session_->destination.job_id != job_id || checkpoint_->kind == CheckpointKind::kFinal ||
      checkpoint_->step > saved_step) {
    return;
  }
  CheckpointStatus& status = session_->status;
  if (!status.receipt || status.receipt->step() != checkpoint_->step) {
    return;
  }
  status.error.clear();
  status.failed_replica_target.clear();
  session_->destination.history_pieces = list_history_pieces(status.receipt->pieces());
  if (const Duration duration = runtime_.get_time() - checkpoint_->start_time;
      duration >= kMinLoggedSaveTime) {
    spdlog::info("job {}: saving step {} took {:.3f} s", job_id, checkpoint_->step,
                 convert_to_seconds(duration));
  }
  saved_checkpoint_ = std::exchange(checkpoint_, nullptr);
  archiver_.release_pieces();
  loop_.wake_loop();
}

Bytes CheckpointWriter::take_spare_buffer() {
  const std::lock_guard lock(mutex_);
  Bytes buffer;
  if (std::deque<Bytes>& buffers = session_->spare_buffers; !buffers.empty()) {
    buffer = std::move(buffers.front());
    buffers.pop_front();
  }
  return buffer;
}

void CheckpointWriter::release_saved_checkpoint() {
  std::shared_ptr<PendingCheckpoint> checkpoint;  // outlives the lock, because freeing it takes time
  const std::lock_guard lock(mutex_);
  checkpoint = std::exchange(saved_checkpoint_, nullptr);
  if (!checkpoint || archiver_.is_reading_pieces(checkpoint->step) || checkpoint->session != session_) {
    return;
  }
  checkpoint->session->spare_buffers.clear();
  for (const auto& pending : checkpoint->pieces) {
    if (const EncodedPiece& encoded = pending->encoded; is_cache_piece(encoded.piece) &&
                                                        !is_cache_segment(encoded.piece) &&
                                                        !should_release_pages(encoded.payload.size())) {
      checkpoint->session->spare_buffers.push_back(std::move(*encoded.buffer));
    }
  }
}

CheckpointStatus CheckpointWriter::get_status(const std::string& job_id, Generation generation) const {
  const std::lock_guard lock(mutex_);
  if (!session_ || session_->destination.job_id != job_id || session_->destination.generation != generation) {
    return {};
  }
  CheckpointStatus status = session_->status;
  status.transferred_byte_count = session_->sender->get_transferred_byte_count();
  ArchiveStatus archive_status = archiver_.get_status();
  status.archive_error = std::move(archive_status.error);
  status.archive_lacks_only_history = archive_status.lacks_only_history;
  status.archived_step = archive_status.archived_step;
  return status;
}

Instant CheckpointWriter::get_activity_deadline() const {
  const std::lock_guard lock(mutex_);
  return std::min(activity_deadline_, archiver_.get_activity_deadline());
}

void CheckpointWriter::record_activity(Duration duration) {
  const std::lock_guard lock(mutex_);
  activity_deadline_ = std::max(activity_deadline_, runtime_.get_time() + response_timeout_ / 2 + duration);
}

void CheckpointWriter::reset_activity_deadline() {
  const std::lock_guard lock(mutex_);
  activity_deadline_ = runtime_.get_time() + response_timeout_ / 2;
}

Instant CheckpointWriter::run_iteration() {
  std::unique_lock lock(mutex_);
  has_new_pieces_ = false;
  activity_deadline_ = runtime_.get_time();
  lock.unlock();
  const Instant next_time = write_checkpoint();
  lock.lock();
  activity_deadline_ = has_new_pieces_ ? runtime_.get_time() : next_time;
  return next_time;
}

Instant CheckpointWriter::write_checkpoint() {
  release_saved_checkpoint();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<PendingCheckpoint> checkpoint = checkpoint_;
  if (!checkpoint) {
    return kNoDeadline;
  }
  const PieceList pieces = checkpoint->pieces;
  const bool is_complete = checkpoint->is_complete;
  const std::vector<proto::Member> targets = targets_;
  lock.unlock();

  uint64_t byte_count = 0;
  for (const auto& pending : pieces) {
    byte_count += pending->encoded.payload.size();
  }
  // The checksums show no activity, and take longer for larger pieces.
  record_activity(get_max_transfer_time(byte_count));
  std::optional<StoreFailure> failure;
  try {
    checkpoint->encode_pieces(pieces);
    reset_activity_deadline();
    if (const std::lock_guard archiver_lock(mutex_); checkpoint == checkpoint_) {
      archiver_.set_pieces(PendingCheckpoint::list_archived_pieces(pieces), is_complete);
    }
    failure = store_pieces(*checkpoint, pieces, targets);
  } catch (const std::exception& error) {
    // The process lacks memory or threads. Only a reported error lets the leader replace this worker.
    failure = {ErrorCode::kResourceExhausted,
               fmt::format("save step {}: {}", checkpoint->step, error.what())};
  }
  if (failure && failure->code == ErrorCode::kAborted) {
    return runtime_.get_time();
  }
  Instant next_time =
      runtime_.get_time() + (failure ? checkpoint->take_retry_delay() : kConfirmationInterval);
  publish_status(*checkpoint, [&](CheckpointStatus& status) {
    checkpoint->was_transfer_interrupted =
        failure && (failure->code == ErrorCode::kUnavailable || failure->code == ErrorCode::kTimeout);
    status.error = failure ? failure->message : "";
    status.failed_replica_target = failure ? failure->failed_target : "";
    if (is_complete && !archiver_.is_attempt_pending()) {
      status.attempted_step = checkpoint->step;
    }
    if (!is_complete || failure) {
      return;
    }
    const Instant deadline = std::min(archive_wait_deadline_, archiver_.get_receipt_deadline());
    if (runtime_.get_time() < deadline) {
      next_time = std::min(next_time, deadline);
      return;
    }
    archiver_.report_pending_attempt();
    status.receipt = checkpoint->make_receipt(pieces);
  });
  if (failure) {
    error_log_.log_warning(
        fmt::format("job {}: {}; retrying", checkpoint->session->destination.job_id, failure->message));
  }
  return next_time;
}

std::optional<CheckpointWriter::StoreFailure> CheckpointWriter::store_pieces(
    PendingCheckpoint& checkpoint, const PieceList& pieces, const std::vector<proto::Member>& targets) {
  std::optional<StoreFailure> local_failure;
  std::optional<StoreFailure> remote_failure;
  std::atomic<bool> has_local_failure = false;
  run_concurrent_tasks(runtime_, "replica-stream", 2, [&](size_t index) {
    const bool is_local = index == 0;
    try {
      if (is_local) {
        write_local_pieces(checkpoint, pieces);
        reset_activity_deadline();
      } else {
        replicate_pieces(checkpoint, pieces, targets, /*is_cancelled=*/has_local_failure);
      }
    } catch (const Error& error) {
      const std::string target = is_local ? "" : targets.front().worker();
      const std::string location = target.empty() ? "" : " on " + target;
      const std::string message = fmt::format("save step {}{}: {}", checkpoint.step, location, error.what());
      std::optional<StoreFailure>& failure = is_local ? local_failure : remote_failure;
      failure = {error.get_code(), message, target};
      if (is_local) {
        has_local_failure = true;
      }
    }
  });
  return local_failure ? local_failure : remote_failure;
}

void CheckpointWriter::write_local_pieces(const PendingCheckpoint& checkpoint, const PieceList& pieces) {
  const std::string& job_id = checkpoint.session->destination.job_id;
  for (const auto& pending : pieces) {
    if (!store_.has_piece(job_id, pending->encoded.piece)) {
      store_.store_piece(job_id, pending->encoded, [&] {
        // Several operations complete a file, and each has a timeout of its own.
        record_activity(response_timeout_ + get_max_transfer_time(pending->encoded.payload.size()));
        const std::lock_guard lock(mutex_);
        throw_if_abandoned(checkpoint);
      });
    }
  }
}

void CheckpointWriter::replicate_pieces(PendingCheckpoint& checkpoint, const PieceList& pieces,
                                        const std::vector<proto::Member>& targets,
                                        const std::atomic<bool>& is_cancelled) {
  ReplicationRequest request;
  for (const auto& pending : pieces) {
    if (pending->is_sent_to_others) {
      request.pieces.push_back(pending.get());
    }
  }
  if (request.pieces.empty()) {
    return;
  }
  const bool is_striped = [&] {
    const std::lock_guard lock(mutex_);
    return checkpoint.is_striped;
  }();
  request.targets.assign(targets.begin(), is_striped ? targets.end() : targets.begin() + 1);
  const std::string& local_machine = checkpoint.session->destination.local_member.machine();
  for (const proto::Member& target : request.targets) {
    if (target.worker().empty() || target.machine() == local_machine) {
      throw_error(ErrorCode::kUnavailable,
                  "no worker on a machine other than {} is available for the second replica; start one",
                  local_machine);
    }
  }
  request.get_priority = [&] {
    record_activity();
    const std::lock_guard lock(mutex_);
    throw_if_abandoned(checkpoint);
    const bool has_same_targets = is_striped ? std::ranges::equal(targets, targets_, is_same_member)
                                             : is_same_member(targets.front(), targets_.front());
    if (is_cancelled || !has_same_targets) {
      throw_error(ErrorCode::kAborted, "the local write failed, or a target was replaced");
    }
    return is_urgent(checkpoint) ? TransferPriority::kUrgent : TransferPriority::kBackground;
  };
  request.report_progress = std::bind_front(&CheckpointWriter::record_progress, this, std::ref(checkpoint));
  checkpoint.session->sender->replicate_pieces(request);
}

void CheckpointWriter::record_progress(PendingCheckpoint& checkpoint, const OutgoingPiece& piece,
                                       const proto::Member& target, const TransferProgress& progress) {
  std::unique_lock lock(mutex_);
  if (checkpoint_.get() != &checkpoint) {
    return;
  }
  CheckpointStatus& status = checkpoint.session->status;
  // The sender itself avoids a slow stripe target.
  if (const proto::Piece& file = piece.encoded.piece; is_cache_piece(file) && !checkpoint.is_striped) {
    proto::ReplicaTransfer& transfer = status.cache_transfer;
    transfer.set_target(target.worker());
    transfer.set_sent_byte_count(progress.offset - progress.start_offset);
    transfer.set_remaining_byte_count(file.byte_count() - progress.offset);
    transfer.set_seconds(convert_to_seconds(runtime_.get_time() - progress.start_time));
    transfer.set_paced_seconds(is_urgent(checkpoint) ? 0 : convert_to_seconds(piece.min_transfer_duration));
  }
  const bool is_continued = progress.start_offset > 0;
  if ((is_continued || progress.offset >= kMinRetryProgressBytes) &&
      std::exchange(checkpoint.was_transfer_interrupted, false) &&
      (is_continued || checkpoint.cleared_error_count++ < kMaxClearedErrorCount)) {
    status.error.clear();
    status.failed_replica_target.clear();
    lock.unlock();
    notify_change_();
  }
}

bool CheckpointWriter::is_urgent(const PendingCheckpoint& checkpoint) const {
  const bool is_shutting_down = archive_wait_deadline_ != kNoDeadline;
  return checkpoint.is_urgent || is_shutting_down;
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
