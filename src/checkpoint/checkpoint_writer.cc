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
// A TLS handshake costs as much as the rest of a small checkpoint. A firewall may drop a connection that
// stays idle for longer.
constexpr Duration kMaxConnectionIdleTime = 30s;
// The retry of a large piece can take longer than the leader tolerates an error. So an interrupted transfer
// stops being an error once its retry continues it. A retry from offset 0 must send this much, and
// counts only a few times.
constexpr uint64_t kMinRetryProgressBytes = uint64_t{8} << 20;
constexpr int kMaxClearedErrorCount = 3;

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
};

// Only the writer's thread changes it. The archiver reads `encoded` once that is set.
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
  CheckpointKind kind = CheckpointKind::kWithCaches;
  std::vector<proto::Piece> saved_pieces;  // the history of earlier checkpoints

  // Guarded by mutex_.
  PieceList pieces;
  bool is_complete = false;
  bool is_urgent = false;
  double max_bytes_per_second = std::numeric_limits<double>::infinity();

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

  static CheckpointArchiver::PieceList list_archived_pieces(const PieceList& encoded_pieces) {
    CheckpointArchiver::PieceList archived_pieces;
    for (const auto& pending : encoded_pieces) {
      if (pending->input.is_sent_to_others) {
        archived_pieces.emplace_back(pending, &*pending->encoded);
      }
    }
    return archived_pieces;
  }

  proto::Receipt make_receipt(const PieceList& stored_pieces) const {
    proto::Receipt receipt;
    receipt.set_step(step);
    receipt.set_is_final(kind == CheckpointKind::kFinal);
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
      loop_(runtime, "checkpoint"),
      archiver_(runtime, store, response_timeout, notify_change_, [this] { loop_.wake_loop(); }) {
  loop_.start_loop([this] { return write_checkpoint(); });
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
  session_ = std::make_shared<Session>(Session{
      std::move(destination),
      std::make_unique<ReplicaClient>(network_, runtime_, response_timeout_, kMaxConnectionIdleTime)});
}

void CheckpointWriter::end_generation() {
  const std::lock_guard lock(mutex_);
  checkpoint_.reset();
  archiver_.set_destination(std::nullopt);
  session_.reset();
}

void CheckpointWriter::begin_checkpoint(Step step, CheckpointKind kind) {
  const std::lock_guard lock(mutex_);
  PendingCheckpoint checkpoint{session_, step, kind, session_->destination.history_pieces};
  if (checkpoint_) {
    std::ranges::copy_if(checkpoint_->pieces, std::back_inserter(checkpoint.pieces),
                         [](const auto& pending) { return is_history_piece_name(pending->input.name); });
  }
  checkpoint_ = std::make_shared<PendingCheckpoint>(std::move(checkpoint));
  archiver_.begin_checkpoint(step, kind, saved_step_, checkpoint_->saved_pieces);
  session_->status.begun_step = step;
  session_->status.cache_transfer.Clear();
}

void CheckpointWriter::add_pieces(std::vector<PiecePayload> payloads, bool is_last) {
  const std::lock_guard lock(mutex_);
  for (PiecePayload& payload : payloads) {
    const Duration duration =
        convert_to_duration(static_cast<double>(payload.payload.size()) / checkpoint_->max_bytes_per_second);
    checkpoint_->pieces.push_back(std::make_shared<PendingPiece>(PendingPiece{std::move(payload), duration}));
  }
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
  saved_checkpoint_ = std::exchange(checkpoint_, nullptr);
  archiver_.release_pieces();
  loop_.wake_loop();
}

Bytes CheckpointWriter::take_spare_buffer() {
  const std::lock_guard lock(mutex_);
  return std::exchange(session_->spare_buffer, {});
}

void CheckpointWriter::release_saved_checkpoint() {
  std::shared_ptr<PendingCheckpoint> checkpoint;  // outlives the lock, because freeing it takes time
  const std::lock_guard lock(mutex_);
  checkpoint = std::exchange(saved_checkpoint_, nullptr);
  if (!checkpoint || archiver_.is_reading_pieces(checkpoint->step) || checkpoint->session != session_) {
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
  ArchiveStatus archive_status = archiver_.get_status();
  status.archive_error = std::move(archive_status.error);
  status.archived_step = archive_status.archived_step;
  return status;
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
  const proto::Member target = replica_target_;
  lock.unlock();

  checkpoint->encode_pieces(pieces);
  lock.lock();
  if (checkpoint == checkpoint_) {
    archiver_.set_pieces(PendingCheckpoint::list_archived_pieces(pieces), is_complete);
  }
  lock.unlock();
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
    return is_urgent(checkpoint) ? TransferPriority::kUrgent : TransferPriority::kBackground;
  };
  uint64_t& acknowledged_byte_count = pending.acknowledged_byte_counts[target.worker()];
  uint64_t start_offset = 0;
  Instant start_time;
  const auto report_progress = [&](uint64_t offset) {
    acknowledged_byte_count = offset;
    record_cache_transfer(checkpoint, pending, target.worker(), offset - start_offset, start_time);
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
    start_time = runtime_.get_time();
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

void CheckpointWriter::record_cache_transfer(const PendingCheckpoint& checkpoint, const PendingPiece& pending,
                                             const std::string& target, uint64_t sent_byte_count,
                                             Instant start_time) {
  const proto::Piece& piece = pending.encoded->piece;
  const std::lock_guard lock(mutex_);
  if (checkpoint_.get() == &checkpoint && is_cache_piece(piece)) {
    proto::ReplicaTransfer& transfer = checkpoint.session->status.cache_transfer;
    transfer.set_target(target);
    transfer.set_sent_byte_count(sent_byte_count);
    transfer.set_remaining_byte_count(piece.byte_count() - pending.acknowledged_byte_counts.at(target));
    transfer.set_seconds(convert_to_seconds(runtime_.get_time() - start_time));
    transfer.set_paced_seconds(is_urgent(checkpoint) ? 0 : convert_to_seconds(pending.min_transfer_duration));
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
