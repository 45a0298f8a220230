// A worker's disk: files in memory, with latency and with a view of what would survive a power loss.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "checkpoint/replica_store.h"
#include "tests/simulation/scheduler.h"
#include "tests/support/memory_file_system.h"

namespace halograph::simulation {

constexpr const char* kWorkerDirectory = "/worker";

class SimulatedDisk final : public FileSystem {
 public:
  // The process whose threads wait for the disk.
  void set_process(Process& process) { process_ = &process; }
  void set_max_sync_time(Duration time) { max_sync_time_ = time; }
  // While a count is positive, writes or reads do not return.
  void add_blockages(int write_count, int read_count) {
    write_blockage_count_ += write_count;
    read_blockage_count_ += read_count;
  }
  // While the count is positive, reads fail.
  void add_read_failures(int count) { read_failure_count_ += count; }
  bool can_read() const { return read_blockage_count_ == 0 && read_failure_count_ == 0; }
  // The next read returns a wrong bit, although the file is intact.
  void corrupt_next_read() { is_next_read_corrupt_ = true; }
  // Reads of the file fail until it is written again.
  void add_bad_block(const StoredPiece& stored) { unreadable_paths_.insert(get_path(stored)); }

  using Observer = std::function<void(const StoredPiece&)>;
  // They are called after a piece file gets its name, and before one is removed.
  void add_observers(Observer observe_new_file, Observer observe_deletion) {
    new_file_observers_.push_back(std::move(observe_new_file));
    deletion_observers_.push_back(std::move(observe_deletion));
  }

  // A defect that the checkers must notice: a file's sync reports success and does nothing.
  void ignore_file_syncs() { ignores_file_syncs_ = true; }

  // Without latency.
  MemoryFileSystem& get_files() { return files_; }

  static std::filesystem::path get_path(const StoredPiece& stored);
  // Whether the file is readable, has the right checksum and would survive a power loss.
  bool has_durable_piece(const StoredPiece& stored);
  std::vector<StoredPiece> list_durable_pieces(std::string_view name_prefix = "");

  std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) override;
  Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override;
  std::optional<uint64_t> get_file_size(const std::filesystem::path& path) override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) override;
  void create_directory(const std::filesystem::path& directory) override;
  void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) override;
  bool link_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  void remove_path(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& directory) override;

 private:
  class DelayedFile;

  void wait_for_disk(Duration max_time = 500us, bool is_read = false);

  MemoryFileSystem files_;
  Process* process_ = nullptr;
  Duration max_sync_time_ = 5ms;
  int write_blockage_count_ = 0;
  int read_blockage_count_ = 0;
  int read_failure_count_ = 0;
  bool is_next_read_corrupt_ = false;
  std::set<std::filesystem::path> unreadable_paths_;
  bool ignores_file_syncs_ = false;
  std::vector<Observer> new_file_observers_;
  std::vector<Observer> deletion_observers_;
};

}  // namespace halograph::simulation
