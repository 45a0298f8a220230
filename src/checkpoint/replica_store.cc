#include "checkpoint/replica_store.h"

#include <spdlog/spdlog.h>

#include "checkpoint/manifest.h"
#include "checkpoint/piece_reader.h"

namespace halograph {
namespace {

constexpr size_t kStoreBlockBytes = size_t{16} << 20;
constexpr uint64_t kReadBlockBytes = uint64_t{1} << 20;
constexpr uint64_t kMinUncachedBytes = uint64_t{4} << 20;
constexpr size_t kRecentJobCount = 4;
// No job ID ends with it.
constexpr std::string_view kUnreadableDirectorySuffix = "~unreadable";

bool is_damage_error(const Error& error) {
  return error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kCorruption;
}

bool is_device_error(const Error& error) {
  return error.get_code() == ErrorCode::kIo || error.get_code() == ErrorCode::kTimeout;
}

void retry_once(const std::function<void()>& read_file) {
  try {
    read_file();
  } catch (const Error& error) {
    if (!is_damage_error(error) && !is_device_error(error)) {
      throw;
    }
    read_file();
  }
}

}  // namespace

ReplicaStore::ReplicaStore(FileSystem& file_system, std::filesystem::path directory,
                           std::function<void()> notify_change)
    : file_system_(file_system), directory_(std::move(directory)) {
  for (const std::string& job_id : file_system_.list_directory(directory_ / kJobsDirectoryName)) {
    if (is_valid_identifier(job_id)) {
      load_job(job_id);
    }
  }
  changed_job_ids_.clear();
  notify_change_ = std::move(notify_change);
}

void ReplicaStore::load_job(const std::string& job_id) {
  if (!list_job_files(job_id)) {
    return;
  }
  try {
    remove_temporary_files(file_system_, get_directory(job_id));
    sync_files(job_id);
  } catch (const Error& error) {
    spdlog::warn("clean up the directory of job {}: {}", job_id, error.what());
  }
}

bool ReplicaStore::list_job_files(const std::string& job_id) {
  const std::filesystem::path directory = get_directory(job_id);
  std::optional<std::vector<std::string>> file_names;
  std::vector<proto::Piece> pieces;
  bool is_complete = true;
  const auto run_logged = [&](const std::function<void()>& operation) {
    try {
      operation();
    } catch (const Error& error) {
      spdlog::warn("some replicas of job {} are unreadable: {}", job_id, error.what());
      is_complete = false;
    }
  };
  run_logged([&] { file_names = file_system_.list_directory(directory); });
  for (const std::string& file_name : file_names.value_or(std::vector<std::string>())) {
    run_logged([&] {
      std::optional<proto::Piece> piece = parse_piece_file_name(file_name);
      if (const auto byte_count = piece ? file_system_.get_file_size(directory / file_name) : std::nullopt) {
        piece->set_byte_count(*byte_count);
        pieces.push_back(std::move(*piece));
      }
    });
  }
  const std::lock_guard lock(mutex_);
  Job& job = jobs_[job_id];
  job.is_listing_incomplete = !is_complete;
  job.is_directory_unreadable = !file_names;
  unflushed_job_ids_.insert(job_id);
  // The previous process may have ended between a rename and its sync.
  for (const proto::Piece& piece : pieces) {
    const std::string file_name = get_piece_file_name(piece);
    if (!job.inventory.has_piece(piece) && !job.inventory.has_unreadable_piece(piece) &&
        !job.undeleted_files.contains(file_name)) {
      job.unsynced_files.emplace(file_name, piece);
      job.inventory.raise_generation_to_piece(piece);
    }
  }
  return file_names.has_value();
}

void ReplicaStore::repeat_incomplete_listings() {
  std::vector<std::string> job_ids;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [job_id, job] : jobs_) {
      if (job.is_listing_incomplete) {
        job_ids.push_back(job_id);
      }
    }
  }
  for (const std::string& job_id : job_ids) {
    list_job_files(job_id);
  }
}

// Such a directory usually refuses new files too. It is kept, because a repair of the file system may recover
// it.
void ReplicaStore::replace_unreadable_directory(const std::string& job_id) {
  if (list_job_files(job_id)) {
    return;
  }
  const std::filesystem::path directory = get_directory(job_id);
  std::filesystem::path new_path = directory;
  new_path += kUnreadableDirectorySuffix;
  try {
    file_system_.rename_path(directory, new_path);
    spdlog::warn("renamed the unreadable directory of job {} to {}; delete it after a file system check",
                 job_id, new_path.native());
    list_job_files(job_id);
  } catch (const Error& error) {
    spdlog::warn("rename the unreadable directory of job {}: {}", job_id, error.what());
  }
}

void ReplicaStore::sync_files(const std::string& job_id) {
  std::unique_lock lock(mutex_);
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end() || job->second.unsynced_files.empty()) {
    return;
  }
  std::map<std::string, proto::Piece> files = std::exchange(job->second.unsynced_files, {});
  lock.unlock();
  try {
    // A write may also have failed before its rename.
    std::erase_if(files, [&](const auto& file) {
      return !file_system_.get_file_size(get_directory(job_id) / file.first);
    });
    if (files.empty()) {
      return;
    }
    file_system_.sync_directory(get_directory(job_id));
  } catch (const Error&) {
    lock.lock();
    jobs_[job_id].unsynced_files.merge(files);
    throw;
  }
  lock.lock();
  for (const auto& [file_name, piece] : files) {
    jobs_[job_id].inventory.add_piece(piece);
  }
  lock.unlock();
  for (const auto& [file_name, piece] : files) {
    if (piece.name() == kManifestPieceName) {
      load_manifest(job_id, piece);
    }
  }
  publish_change(job_id);
}

void ReplicaStore::load_manifest(const std::string& job_id, const proto::Piece& piece) {
  try {
    const proto::Manifest manifest =
        parse_stored_manifest(read_payload(job_id, piece), get_piece_file_name(piece));
    if (manifest.job_id() == job_id) {
      raise_manifest(manifest);
    }
  } catch (const Error& error) {
    spdlog::warn("load a manifest of job {}: {}", job_id, error.what());
  }
}

std::filesystem::path ReplicaStore::get_directory(const std::string& job_id) const {
  return directory_ / get_job_directory(job_id);
}

void ReplicaStore::create_job_directory(const std::string& job_id) {
  create_durable_directory(file_system_, get_directory(job_id));
  const std::lock_guard lock(mutex_);
  jobs_[job_id].has_durable_directory = true;
  changed_job_ids_.insert(job_id);
}

std::unique_ptr<PieceWriter> ReplicaStore::create_writer(const std::string& job_id,
                                                         const proto::Piece& piece) {
  const std::filesystem::path directory = get_directory(job_id);
  validate_piece(piece);
  std::unique_lock lock(mutex_);
  const bool has_durable_directory = jobs_[job_id].has_durable_directory;
  const bool is_deletion_pending = jobs_[job_id].undeleted_files.erase(get_piece_file_name(piece)) > 0;
  const bool is_directory_unreadable = std::exchange(jobs_[job_id].is_directory_unreadable, false);
  lock.unlock();
  if (is_directory_unreadable) {
    replace_unreadable_directory(job_id);
  }
  // Deferred, it could remove the new file. Cancelled, it would leave the old one if this write fails.
  if (is_deletion_pending) {
    delete_file(job_id, get_piece_file_name(piece));
  }
  if (!has_durable_directory) {
    create_job_directory(job_id);
  }
  try {
    auto writer = std::make_unique<PieceWriter>(file_system_, directory, piece, ++writer_count_);
    if (piece.byte_count() >= kMinUncachedBytes) {
      writer->bypass_page_cache();
    }
    return writer;
  } catch (const Error&) {
    // The directory may have been deleted, so the next attempt creates it.
    lock.lock();
    jobs_[job_id].has_durable_directory = false;
    throw;
  }
}

void ReplicaStore::commit_piece(const std::string& job_id, PieceWriter& writer) {
  proto::Piece piece = writer.get_piece();
  piece.clear_replicas();
  try {
    writer.commit_file();
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    jobs_[job_id].unsynced_files.emplace(get_piece_file_name(piece), piece);
    unflushed_job_ids_.insert(job_id);
    throw;
  }
  {
    const std::lock_guard lock(mutex_);
    jobs_[job_id].inventory.add_piece(piece);
    jobs_[job_id].undeleted_files.erase(get_piece_file_name(piece));
  }
  publish_change(job_id);
}

void ReplicaStore::store_piece(const std::string& job_id, const EncodedPiece& encoded,
                               const std::function<void()>& finish_block) {
  const std::unique_ptr<PieceWriter> writer = create_writer(job_id, encoded.piece);
  writer->append_bytes(encoded.header);
  for (size_t offset = 0; offset < encoded.payload.size(); offset += kStoreBlockBytes) {
    writer->append_bytes(encoded.payload.substr(offset, kStoreBlockBytes));
    if (finish_block) {
      finish_block();
    }
  }
  commit_piece(job_id, *writer);
}

bool ReplicaStore::has_piece(const std::string& job_id, const proto::Piece& piece) const {
  validate_piece(piece);
  const std::lock_guard lock(mutex_);
  const auto job = jobs_.find(job_id);
  return job != jobs_.end() && job->second.inventory.has_piece(piece);
}

void ReplicaStore::read_or_discard(const std::string& job_id, const proto::Piece& piece,
                                   const std::function<void(const std::filesystem::path&)>& read_file) {
  const std::filesystem::path path = directory_ / get_piece_path(job_id, piece);
  {
    const std::lock_guard lock(mutex_);
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end() ||
        (!job->second.inventory.has_piece(piece) && !job->second.inventory.has_unreadable_piece(piece))) {
      throw_error(ErrorCode::kNotFound, "{} with {} bytes is not stored", path.native(), piece.byte_count());
    }
  }
  try {
    retry_once([&] { read_file(path); });
  } catch (const Error& error) {
    if (!is_damage_error(error)) {
      if (is_device_error(error) && set_readable(job_id, piece, false)) {
        spdlog::warn("a replica of job {} is unreadable: {}", job_id, error.what());
      }
      throw;
    }
    if (const std::lock_guard lock(mutex_); !jobs_.contains(job_id) || jobs_.at(job_id).is_deleted) {
      throw_error(ErrorCode::kNotFound, "{} was deleted with its job", path.native());
    }
    delete_pieces(job_id, [&](const JobInventory& /*inventory*/, const proto::Piece& stored_piece) {
      const bool is_match = get_piece_file_name(stored_piece) == path.filename();
      if (is_match) {
        spdlog::warn("discarding a damaged replica of job {}: {}", job_id, error.what());
      }
      return is_match;
    });
    throw_error(ErrorCode::kNotFound, "{} is missing or damaged: {}", path.native(), error.what());
  }
}

bool ReplicaStore::set_readable(const std::string& job_id, const proto::Piece& piece, bool is_readable) {
  std::unique_lock lock(mutex_);
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end() || !job->second.inventory.set_readable(piece, is_readable)) {
    return false;
  }
  lock.unlock();
  publish_change(job_id);
  return true;
}

Bytes ReplicaStore::read_payload(const std::string& job_id, const proto::Piece& piece) {
  Bytes payload;
  const auto get_buffer = [&] {
    payload.resize(get_payload_size(piece));
    return std::span(payload);
  };
  read_payload(job_id, piece, get_buffer, [] {});
  return payload;
}

void ReplicaStore::read_payload(const std::string& job_id, const proto::Piece& piece,
                                const std::function<std::span<char>()>& get_buffer,
                                const std::function<void()>& finish_block) {
  read_or_discard(job_id, piece, [&](const std::filesystem::path& path) {
    PieceDecoder decoder(piece, get_buffer());
    for (uint64_t offset = 0; offset < piece.byte_count(); offset += kReadBlockBytes) {
      const uint64_t block_size = std::min(kReadBlockBytes, piece.byte_count() - offset);
      decoder.append_bytes(file_system_.read_range(path, offset, block_size));
      finish_block();
    }
    decoder.verify_file();
    if (piece.byte_count() >= kMinUncachedBytes) {
      file_system_.evict_range(path, 0, piece.byte_count());
    }
  });
}

Bytes ReplicaStore::read_range(const std::string& job_id, const proto::Piece& piece, uint64_t offset,
                               uint64_t byte_count) {
  if (offset > piece.byte_count() || byte_count > piece.byte_count() - offset) {
    throw_error(ErrorCode::kInvalidArgument, "read piece {}: {} bytes at offset {} exceed its byte_count={}",
                piece.name(), byte_count, offset, piece.byte_count());
  }
  Bytes bytes;
  read_or_discard(job_id, piece, [&](const std::filesystem::path& path) {
    bytes = file_system_.read_range(path, offset, byte_count);
  });
  return bytes;
}

void ReplicaStore::verify_checksum(const std::string& job_id, const proto::Piece& piece) {
  scrub_piece(job_id, piece, [](uint64_t /*byte_count*/) {});
  if (set_readable(job_id, piece, true) && piece.name() == kManifestPieceName) {
    load_manifest(job_id, piece);
    publish_change(job_id);
  }
}

void ReplicaStore::scrub_piece(const std::string& job_id, const proto::Piece& piece,
                               const std::function<void(uint64_t)>& finish_block) {
  read_or_discard(job_id, piece, [&](const std::filesystem::path& path) {
    // Cached pages would hide a damaged block. A length of 0 includes the last, partial page.
    file_system_.evict_range(path, 0, 0);
    verify_file_checksum(file_system_, path, piece, [&](uint64_t offset, uint64_t byte_count) {
      if (piece.byte_count() >= kMinUncachedBytes) {
        file_system_.evict_range(path, offset, byte_count);
      }
      finish_block(byte_count);
    });
  });
}

void ReplicaStore::verify_size(const std::string& job_id, const proto::Piece& piece) {
  read_or_discard(job_id, piece, [&](const std::filesystem::path& path) {
    try {
      verify_file_size(file_system_, path, piece, "use another replica");
    } catch (const Error& error) {
      if (!is_device_error(error)) {
        throw;
      }
      // The size is unavailable behind a blocked write, although the disk may still serve the piece.
      file_system_.read_range(path, 0, 1);
    }
  });
}

void ReplicaStore::raise_manifest(const proto::Manifest& manifest) {
  validate_job_id(manifest.job_id());
  std::unique_lock lock(mutex_);
  if (jobs_[manifest.job_id()].inventory.raise_manifest(manifest)) {
    unflushed_job_ids_.insert(manifest.job_id());
    lock.unlock();
    raise_generation(manifest.job_id(), manifest.generation());
  }
}

void ReplicaStore::raise_generation(const std::string& job_id, Generation generation) {
  validate_job_id(job_id);
  std::unique_lock lock(mutex_);
  if (jobs_[job_id].inventory.raise_generation(generation)) {
    lock.unlock();
    publish_change(job_id);
  }
}

void ReplicaStore::flush_metadata(const std::string& job_id) {
  try {
    write_metadata(job_id);
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    unflushed_job_ids_.insert(job_id);
    throw;
  }
}

void ReplicaStore::write_metadata(const std::string& job_id) {
  sync_files(job_id);
  std::unique_lock lock(mutex_);
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end()) {
    return;
  }
  const std::vector<EncodedPiece> missing_pieces = job->second.inventory.encode_missing_metadata();
  const std::set<std::string> undeleted_files = std::exchange(job->second.undeleted_files, {});
  lock.unlock();
  for (const std::string& file_name : undeleted_files) {
    delete_file(job_id, file_name);
  }
  for (const EncodedPiece& encoded : missing_pieces) {
    store_piece(job_id, encoded);
  }
  delete_pieces(job_id, &JobInventory::is_superseded_metadata);
}

void ReplicaStore::apply_retention(const proto::Retention& retention) {
  if (!retention.is_deleted()) {
    delete_pieces(retention.job_id(), [&](const JobInventory& inventory, const proto::Piece& piece) {
      return inventory.is_released_by(piece, retention);
    });
    return;
  }
  std::unique_lock lock(mutex_);
  if (const auto job = jobs_.find(retention.job_id()); job != jobs_.end()) {
    job->second.is_deleted = true;
    lock.unlock();
    file_system_.remove_path(get_directory(retention.job_id()));
    lock.lock();
    jobs_.erase(retention.job_id());
    lock.unlock();
    publish_change(retention.job_id());
  }
}

void ReplicaStore::withdraw_released_files(const proto::Retention& retention) {
  std::unique_lock lock(mutex_);
  const auto job = jobs_.find(retention.job_id());
  if (job == jobs_.end() || (retention.surplus_pieces().empty() && retention.revoked_commits().empty())) {
    return;
  }
  JobInventory& inventory = job->second.inventory;
  const std::vector<std::string> file_names = inventory.remove_pieces([&](const proto::Piece& piece) {
    return std::ranges::any_of(retention.surplus_pieces(),
                               [&](const proto::Piece& surplus) { return is_same_piece(piece, surplus); });
  });
  bool is_changed = !retention.surplus_pieces().empty();
  for (const proto::CheckpointId& commit : retention.revoked_commits()) {
    is_changed |= inventory.revoke_manifest(commit);
  }
  job->second.undeleted_files.insert(file_names.begin(), file_names.end());
  lock.unlock();
  if (is_changed) {
    publish_change(retention.job_id());
  }
}

void ReplicaStore::delete_pieces(
    const std::string& job_id,
    const std::function<bool(const JobInventory&, const proto::Piece&)>& is_selected) {
  std::vector<std::string> file_names;
  {
    const std::lock_guard lock(mutex_);
    const auto job = jobs_.find(job_id);
    if (job == jobs_.end()) {
      return;
    }
    JobInventory& inventory = job->second.inventory;
    file_names =
        inventory.remove_pieces([&](const proto::Piece& piece) { return is_selected(inventory, piece); });
  }
  for (const std::string& file_name : file_names) {
    delete_file(job_id, file_name);
  }
  if (!file_names.empty()) {
    publish_change(job_id);
  }
}

void ReplicaStore::delete_file(const std::string& job_id, const std::string& file_name) {
  try {
    file_system_.remove_path(get_directory(job_id) / file_name);
  } catch (const Error& error) {
    spdlog::debug("delete a piece of job {}: {}", job_id, error.what());
    const std::lock_guard lock(mutex_);
    if (const auto job = jobs_.find(job_id);
        job != jobs_.end() && !job->second.inventory.get_files().contains(file_name)) {
      job->second.undeleted_files.insert(file_name);
      unflushed_job_ids_.insert(job_id);
    }
  }
}

void ReplicaStore::publish_change(const std::string& job_id) {
  {
    const std::lock_guard lock(mutex_);
    changed_job_ids_.insert(job_id);
    unflushed_job_ids_.insert(job_id);
    std::erase(recent_job_ids_, job_id);
    recent_job_ids_.push_back(job_id);
    if (recent_job_ids_.size() > kRecentJobCount) {
      recent_job_ids_.pop_front();
    }
  }
  if (notify_change_) {
    notify_change_();
  }
}

Generation ReplicaStore::get_highest_generation(const std::string& job_id) const {
  const std::lock_guard lock(mutex_);
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() ? 0 : job->second.inventory.get_generation();
}

Step ReplicaStore::get_highest_manifest_step(const std::string& job_id) const {
  const std::optional<proto::Manifest> manifest = get_manifest(job_id);
  return manifest && !is_record_manifest(*manifest) ? manifest->step() : -1;
}

std::optional<proto::Manifest> ReplicaStore::get_manifest(const std::string& job_id) const {
  const std::lock_guard lock(mutex_);
  const auto job = jobs_.find(job_id);
  const proto::Manifest* manifest = job == jobs_.end() ? nullptr : job->second.inventory.get_manifest();
  return manifest != nullptr ? std::optional(*manifest) : std::nullopt;
}

proto::DiskSpace ReplicaStore::read_disk_space() const {
  const std::filesystem::space_info space = file_system_.get_space(directory_);
  proto::DiskSpace disk_space;
  disk_space.set_capacity_bytes(space.capacity);
  disk_space.set_free_bytes(space.available);
  return disk_space;
}

std::vector<proto::StoredJob> ReplicaStore::get_inventory() const {
  const std::lock_guard lock(mutex_);
  std::vector<proto::StoredJob> inventory;
  inventory.reserve(jobs_.size());
  for (const auto& [job_id, job] : jobs_) {
    inventory.push_back(job.inventory.describe_job(job_id));
  }
  return inventory;
}

void ReplicaStore::take_inventory_changes(proto::Heartbeat& heartbeat) {
  const std::lock_guard lock(mutex_);
  for (const std::string& job_id : std::exchange(changed_job_ids_, {})) {
    if (const auto job = jobs_.find(job_id); job != jobs_.end()) {
      *heartbeat.add_stored_jobs() = job->second.inventory.describe_job(job_id);
    } else {
      heartbeat.add_removed_job_ids(job_id);
    }
  }
}

std::set<std::string> ReplicaStore::take_unflushed_job_ids() {
  const std::lock_guard lock(mutex_);
  return std::exchange(unflushed_job_ids_, {});
}

std::vector<StoredPiece> ReplicaStore::select_pieces_to_verify(std::string& cursor, size_t job_count) const {
  const std::lock_guard lock(mutex_);
  std::set<std::string> job_ids(recent_job_ids_.begin(), recent_job_ids_.end());
  for (size_t count = std::min(job_count, jobs_.size()); count > 0; --count) {
    const auto next_job = jobs_.upper_bound(cursor);
    cursor = (next_job != jobs_.end() ? next_job : jobs_.begin())->first;
    job_ids.insert(cursor);
  }
  std::vector<StoredPiece> pieces;
  for (const std::string& job_id : job_ids) {
    if (const auto job = jobs_.find(job_id); job != jobs_.end()) {
      for (const auto& [file_name, piece] : job->second.inventory.get_files()) {
        pieces.push_back({job_id, piece});
      }
    }
  }
  return pieces;
}

std::vector<StoredPiece> ReplicaStore::list_unreadable_pieces() const {
  const std::lock_guard lock(mutex_);
  std::vector<StoredPiece> pieces;
  for (const auto& [job_id, job] : jobs_) {
    for (const auto& [file_name, piece] : job.inventory.get_unreadable_files()) {
      pieces.push_back({job_id, piece});
    }
  }
  return pieces;
}

}  // namespace halograph
