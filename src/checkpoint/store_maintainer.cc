#include "checkpoint/store_maintainer.h"

#include <algorithm>

#include "checkpoint/disk_space.h"
#include "checkpoint/manifest.h"
#include "common/backoff.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 1s;
// A pass of size checks or of the scrub covers the jobs that changed last and this many others, so its work
// does not grow with the number of finished jobs.
constexpr size_t kJobsPerPass = 16;
// A pass of the scrub starts this long after the previous one, or later if that one takes longer.
constexpr Duration kScrubInterval = 5s;
// About 0.2% of one core. A lab-sized partition with its replica, some 10 GB, takes 40 minutes.
constexpr double kScrubBytesPerSecond = 4 << 20;

}  // namespace

StoreMaintainer::StoreMaintainer(Network& network, Runtime& runtime, ReplicaStore& store,
                                 Duration response_timeout)
    : runtime_(runtime),
      store_(store),
      response_timeout_(response_timeout),
      client_(network, runtime, response_timeout),
      metadata_log_(runtime),
      replica_log_(runtime),
      metadata_loop_(runtime, "metadata"),
      replica_loop_(runtime, "replica-repair") {
  metadata_loop_.start_loop([this] { return maintain_metadata(); });
  replica_loop_.start_loop([this] { return maintain_replicas(); });
}

void StoreMaintainer::apply_directive(const proto::Directive& directive) {
  for (const proto::Retention& retention : directive.retentions()) {
    store_.withdraw_released_files(retention);
  }
  for (const proto::Manifest& manifest : directive.manifests()) {
    validate_stored_manifest(manifest, "the leader's manifest");
    store_.raise_manifest(manifest);
  }
  for (const proto::CopyOrder& order : directive.copy_orders()) {
    validate_piece(order.piece());
  }
  {
    const std::lock_guard lock(mutex_);
    retentions_.assign(directive.retentions().begin(), directive.retentions().end());
    copy_orders_.assign(directive.copy_orders().begin(), directive.copy_orders().end());
    next_copy_time_ = {};
    auto previous_verifications = std::exchange(verifications_, {});
    for (const proto::JobPiece& order : directive.pieces_to_verify()) {
      const std::filesystem::path path = get_piece_path(order.job_id(), order.piece());
      verifications_[path] = {order, previous_verifications[path].is_passed};
    }
  }
  metadata_loop_.wake_loop();
  if (!directive.copy_orders().empty() || !directive.pieces_to_verify().empty()) {
    replica_loop_.wake_loop();
  }
}

void StoreMaintainer::fill_heartbeat(proto::Heartbeat& heartbeat) const {
  const std::lock_guard lock(mutex_);
  *heartbeat.mutable_disk_space() = disk_space_;
  heartbeat.set_are_sources_unreachable(are_sources_unreachable_);
  for (const auto& [path, verification] : verifications_) {
    if (verification.is_passed) {
      *heartbeat.add_verified_pieces() = verification.order;
    }
  }
}

Instant StoreMaintainer::maintain_metadata() {
  const auto run_logged = [&](const std::function<void()>& operation) {
    try {
      operation();
    } catch (const Error& error) {
      metadata_log_.log_warning(fmt::format("maintain stored checkpoints: {}", error.what()));
    }
  };
  // Each failure makes the worker report a storage error for a moment, so the interval doubles.
  if (runtime_.get_time() >= next_listing_time_) {
    next_listing_time_ = runtime_.get_time() + compute_backoff(kMaintenanceInterval, 1h, listing_count_++);
    store_.repeat_incomplete_listings();
  }
  for (const std::string& job_id : store_.take_unflushed_job_ids()) {
    run_logged([&] { store_.flush_metadata(job_id); });
  }
  std::unique_lock lock(mutex_);
  const std::vector<proto::Retention> retentions = retentions_;
  lock.unlock();
  for (const proto::Retention& retention : retentions) {
    run_logged([&] { store_.apply_retention(retention); });
  }
  if (runtime_.get_time() >= next_size_check_time_) {
    next_size_check_time_ = runtime_.get_time() + kMaintenanceInterval;
    verify_sizes();
    run_logged([&] { update_disk_space(); });
  }
  return next_size_check_time_;
}

proto::DiskSpace StoreMaintainer::update_disk_space() {
  const proto::DiskSpace disk_space = store_.read_disk_space();
  const std::lock_guard lock(mutex_);
  disk_space_ = disk_space;
  return disk_space_;
}

void StoreMaintainer::verify_sizes() {
  for (const auto& [job_id, piece] : store_.select_pieces_to_verify(size_check_cursor_, kJobsPerPass)) {
    try {
      store_.verify_size(job_id, piece);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) {
        metadata_log_.log_warning(fmt::format("check a stored piece: {}", error.what()));
      }
    }
  }
}

Instant StoreMaintainer::maintain_replicas() {
  execute_copy_orders();
  verify_unreadable_pieces();
  verify_ordered_pieces();
  if (runtime_.get_time() >= next_scrub_time_) {
    next_scrub_time_ = runtime_.get_time() + kScrubInterval;
    for (const StoredPiece& stored : store_.select_pieces_to_verify(scrub_cursor_, kJobsPerPass)) {
      scrub_piece(stored);
    }
  }
  return runtime_.get_time() + kMaintenanceInterval;
}

void StoreMaintainer::execute_copy_orders() {
  replica_loop_.throw_if_stopping();
  std::unique_lock lock(mutex_);
  if (runtime_.get_time() < next_copy_time_) {
    return;
  }
  next_copy_time_ = runtime_.get_time() + kMaintenanceInterval;
  std::vector<proto::CopyOrder> orders = copy_orders_;
  lock.unlock();
  // The pieces that cannot be recomputed are the small ones.
  std::ranges::stable_sort(orders, {},
                           [](const proto::CopyOrder& order) { return order.piece().byte_count(); });
  std::erase_if(partial_copies_, [&](const auto& copy) {
    return !is_copy_ordered(copy.first.first, copy.second->get_piece());
  });
  for (const proto::CopyOrder& order : orders) {
    execute_copy_order(order);
  }
}

void StoreMaintainer::execute_copy_order(const proto::CopyOrder& order) {
  const Instant start_time = runtime_.get_time();
  const uint64_t chunk_count = received_chunk_count_;
  int unanswered_count = 0;
  for (const proto::Member& source : order.sources()) {
    replica_loop_.throw_if_stopping();
    try {
      copy_piece(order, source);
    } catch (const Error& error) {
      const ErrorCode code = error.get_code();
      // The leader may withdraw the order just before the first source's timeout.
      const bool is_overdue =
          code == ErrorCode::kAborted && runtime_.get_time() - start_time >= response_timeout_ / 2;
      unanswered_count +=
          is_overdue || code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ? 1 : 0;
      if (code != ErrorCode::kAborted) {
        replica_log_.log_warning(fmt::format("copy piece {} of job {} from {}: {}", order.piece().name(),
                                             order.job_id(), source.worker(), error.what()));
      }
    }
  }
  if (unanswered_count > 0 && unanswered_count == order.sources_size() &&
      received_chunk_count_ == chunk_count) {
    are_sources_unreachable_ = true;
  }
}

void StoreMaintainer::copy_piece(const proto::CopyOrder& order, const proto::Member& source) {
  if (store_.has_piece(order.job_id(), order.piece())) {
    return;
  }
  const auto get_priority = [&] {
    replica_loop_.throw_if_stopping();
    if (!is_copy_ordered(order.job_id(), order.piece())) {
      throw_error(ErrorCode::kAborted, "the copy order was withdrawn");
    }
    return TransferPriority::kBackground;
  };
  const std::pair key(order.job_id(), get_piece_file_name(order.piece()));
  auto partial_copy = partial_copies_.extract(key);
  // Without a reserve, the write itself fails, which tells the leader that the disk is full.
  if (!partial_copy && order.reserved_disk_bytes() > 0 &&
      !has_free_bytes(update_disk_space(), order.piece().byte_count() + order.reserved_disk_bytes())) {
    throw_error(ErrorCode::kResourceExhausted,
                "byte_count={} would leave less than reserved_disk_bytes={} free", order.piece().byte_count(),
                order.reserved_disk_bytes());
  }
  std::unique_ptr<PieceWriter> writer =
      partial_copy ? std::move(partial_copy.mapped()) : store_.create_writer(order.job_id(), order.piece());
  bool is_writer_valid = true;
  try {
    client_.stream_range({source.address(), order.job_id(), order.piece(), get_priority},
                         writer->get_written_byte_count(), order.piece().byte_count(), [&](ByteView chunk) {
                           ++received_chunk_count_;
                           are_sources_unreachable_ = false;
                           is_writer_valid = false;
                           writer->append_bytes(chunk);
                           is_writer_valid = true;
                         });
  } catch (const Error&) {
    if (is_writer_valid && writer->get_written_byte_count() > 0) {
      partial_copies_.emplace(key, std::move(writer));
    }
    throw;
  }
  store_.commit_piece(order.job_id(), *writer);
}

bool StoreMaintainer::is_copy_ordered(const std::string& job_id, const proto::Piece& piece) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(copy_orders_, [&](const proto::CopyOrder& order) {
    return order.job_id() == job_id && order.piece().checksum() == piece.checksum();
  });
}

void StoreMaintainer::verify_unreadable_pieces() {
  const Instant start_time = runtime_.get_time();
  if (start_time < next_unreadable_check_time_) {
    return;
  }
  for (const auto& [job_id, piece] : store_.list_unreadable_pieces()) {
    replica_loop_.throw_if_stopping();
    try {
      store_.verify_checksum(job_id, piece);
    } catch (const Error& error) {
      replica_log_.log_warning(fmt::format("verify an unreadable piece: {}", error.what()));
    }
  }
  // A bad block at the end of a large file must not keep the disk busy.
  next_unreadable_check_time_ =
      start_time + std::max(kMaintenanceInterval, 4 * (runtime_.get_time() - start_time));
}

void StoreMaintainer::verify_ordered_pieces() {
  if (runtime_.get_time() < next_verification_time_) {
    return;
  }
  std::unique_lock lock(mutex_);
  const auto verifications = verifications_;
  lock.unlock();
  for (const auto& [path, verification] : verifications) {
    if (verification.is_passed) {
      continue;
    }
    try {
      store_.scrub_piece(verification.order.job_id(), verification.order.piece(),
                         [&](uint64_t /*block_size*/) { execute_copy_orders(); });
      const std::lock_guard result_lock(mutex_);
      if (const auto entry = verifications_.find(path); entry != verifications_.end()) {
        entry->second.is_passed = true;
      }
    } catch (const Error& error) {
      replica_loop_.throw_if_stopping();
      next_verification_time_ = runtime_.get_time() + kMaintenanceInterval;
      replica_log_.log_warning(fmt::format("verify a stored piece: {}", error.what()));
    }
  }
}

void StoreMaintainer::scrub_piece(const StoredPiece& stored) {
  try {
    store_.scrub_piece(stored.job_id, stored.piece, [&](uint64_t block_size) {
      runtime_.sleep_for(convert_to_duration(static_cast<double>(block_size) / kScrubBytesPerSecond));
      // A missing replica matters more than a scrub, which may take minutes.
      execute_copy_orders();
      verify_unreadable_pieces();
      verify_ordered_pieces();
    });
  } catch (const Error& error) {
    replica_loop_.throw_if_stopping();
    if (error.get_code() != ErrorCode::kNotFound) {
      replica_log_.log_warning(fmt::format("scrub a stored piece: {}", error.what()));
    }
  }
}

}  // namespace halograph
