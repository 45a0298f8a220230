#include "tests/simulation/simulated_disk.h"

#include "checkpoint/piece_file.h"
#include "common/checksum.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {

namespace fs = std::filesystem;

namespace {

void notify_observers(const std::vector<SimulatedDisk::Observer>& observers, const fs::path& path) {
  const AtomicSection atomic_section;
  const std::optional<proto::Piece> piece = parse_piece_file_name(path.filename().native());
  if (piece && path.parent_path().parent_path().filename() == kJobsDirectoryName) {
    for (const SimulatedDisk::Observer& observe_file : observers) {
      observe_file({path.parent_path().filename(), *piece});
    }
  }
}

}  // namespace

class SimulatedDisk::DelayedFile final : public WritableFile {
 public:
  DelayedFile(SimulatedDisk& disk, std::unique_ptr<WritableFile> file)
      : disk_(disk), file_(std::move(file)) {}

  void append_bytes(ByteView bytes) override {
    disk_.wait_for_disk();
    file_->append_bytes(bytes);
  }

  void sync_to_disk() override {
    record_event("file sync");
    disk_.wait_for_disk(disk_.max_sync_time_);
    if (!disk_.ignores_file_syncs_) {
      file_->sync_to_disk();
    }
  }

 private:
  SimulatedDisk& disk_;
  std::unique_ptr<WritableFile> file_;
};

fs::path SimulatedDisk::get_path(const StoredPiece& stored) {
  return kWorkerDirectory / get_piece_path(stored.job_id, stored.piece);
}

bool SimulatedDisk::has_durable_piece(const StoredPiece& stored) {
  const std::optional<Bytes> contents = files_.read_durable_file(get_path(stored));
  // A deleted file is no replica, although a power loss would restore it until its directory is synced.
  return contents && files_.get_file_size(get_path(stored)) &&
         !unreadable_paths_.contains(get_path(stored)) &&
         compute_checksum(*contents) == stored.piece.checksum();
}

std::vector<StoredPiece> SimulatedDisk::list_durable_pieces(std::string_view name_prefix) {
  const fs::path jobs_directory = fs::path(kWorkerDirectory) / kJobsDirectoryName;
  std::vector<StoredPiece> pieces;
  for (const std::string& job_id : files_.list_directory(jobs_directory)) {
    for (const std::string& file_name : files_.list_directory(jobs_directory / job_id)) {
      const std::optional<proto::Piece> piece =
          file_name.starts_with(name_prefix) ? parse_piece_file_name(file_name) : std::nullopt;
      if (piece && has_durable_piece({job_id, *piece})) {
        pieces.push_back({job_id, *piece});
      }
    }
  }
  return pieces;
}

void SimulatedDisk::wait_for_disk(Duration max_time, bool is_read) {
  while ((is_read ? read_blockage_count_ : write_blockage_count_) > 0) {
    process_->sleep_for(100ms);
  }
  process_->sleep_for(process_->get_scheduler().get_random().draw_duration(max_time / 20, max_time));
}

std::unique_ptr<WritableFile> SimulatedDisk::create_file(const fs::path& path) {
  wait_for_disk();
  return std::make_unique<DelayedFile>(*this, files_.create_file(path));
}

Bytes SimulatedDisk::read_range(const fs::path& path, uint64_t offset, uint64_t byte_count) {
  wait_for_disk(500us, /*is_read=*/true);
  if (read_failure_count_ > 0 || unreadable_paths_.contains(path)) {
    throw_error(ErrorCode::kIo, "read {}: Input/output error", path.native());
  }
  Bytes bytes = files_.read_range(path, offset, byte_count);
  if (!bytes.empty() && std::exchange(is_next_read_corrupt_, false)) {
    bytes.back() ^= 1;
  }
  return bytes;
}

std::optional<uint64_t> SimulatedDisk::get_file_size(const fs::path& path) {
  return files_.get_file_size(path);
}

std::vector<std::string> SimulatedDisk::list_directory(const fs::path& directory) {
  return files_.list_directory(directory);
}

void SimulatedDisk::create_directory(const fs::path& directory) {
  wait_for_disk();
  files_.create_directory(directory);
}

void SimulatedDisk::rename_path(const fs::path& source, const fs::path& target) {
  wait_for_disk();
  files_.rename_path(source, target);
  unreadable_paths_.erase(target);
  notify_observers(new_file_observers_, target);
}

bool SimulatedDisk::link_file(const fs::path& source, const fs::path& target) {
  wait_for_disk();
  return files_.link_file(source, target);
}

void SimulatedDisk::remove_path(const fs::path& path) {
  wait_for_disk();
  notify_observers(deletion_observers_, path);
  files_.remove_path(path);
}

void SimulatedDisk::sync_directory(const fs::path& directory) {
  record_event("directory sync");
  wait_for_disk(max_sync_time_);
  files_.sync_directory(directory);
}

}  // namespace halograph::simulation
