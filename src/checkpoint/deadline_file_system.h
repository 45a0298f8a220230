// A file system on which a blocked disk fails as a full one does: with an error, in bounded time.
#pragma once

#include <algorithm>
#include <set>

#include "checkpoint/file_system.h"
#include "common/deadline_executor.h"
#include "common/error.h"

namespace halograph {

// The time that a read or write of `byte_count` bytes may take, besides the timeout of each operation.
Duration get_max_transfer_time(uint64_t byte_count);

// An operation throws kTimeout after `timeout`, plus a second for each MiB that it transfers, and may still
// take effect later. Until it has, operations on names fail at once, so none overtakes it, and refused
// removals are repeated afterwards. read_range continues unless a read is overdue, since a frozen disk still
// serves replicas. The references must outlive the object, and the object its files.
class DeadlineFileSystem final : public FileSystem {
 public:
  // Receives each timeout and each failed write, with the size that the file should have reached.
  using FailureHandler =
      std::function<void(const Error& error, const std::filesystem::path& path, uint64_t byte_count)>;

  // `handle_read_error` is called after an I/O error of a read, which may concern only that file.
  DeadlineFileSystem(FileSystem& base, Runtime& runtime, Duration timeout,
                     FailureHandler handle_failure = nullptr,
                     std::function<void()> handle_read_error = nullptr);

  void set_timeouts_enabled(bool is_enabled) {
    executor_.set_timeouts_enabled(is_enabled);
    read_executor_.set_timeouts_enabled(is_enabled);
  }

  // `check_write` runs before each write of a block, and may refuse it by throwing. Set it before any use.
  using WriteCheck = std::function<void(const std::filesystem::path& path, uint64_t byte_count)>;
  void set_write_check(WriteCheck check_write) { check_write_ = std::move(check_write); }

  bool has_overdue_operation() const;
  // As for DeadlineExecutor.
  Instant get_wakeup_time() const {
    return std::max(executor_.get_wakeup_time(), read_executor_.get_wakeup_time());
  }

  std::unique_ptr<WritableFile> create_file(const std::filesystem::path& path) override;
  Bytes read_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override;
  void evict_range(const std::filesystem::path& path, uint64_t offset, uint64_t byte_count) override;
  std::optional<uint64_t> get_file_size(const std::filesystem::path& path) override;
  std::filesystem::space_info get_space(const std::filesystem::path& path) override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) override;
  void create_directory(const std::filesystem::path& directory) override;
  void rename_path(const std::filesystem::path& source, const std::filesystem::path& target) override;
  bool link_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  void remove_path(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& directory) override;

 private:
  class File;

  // Runs `operation` on executor_, and reports its failure as that of a file of `file_byte_count` bytes.
  void run_reported(std::string_view verb, const std::filesystem::path& path, Duration timeout,
                    uint64_t file_byte_count, std::function<void()> operation);
  // Calls `method` of base_ with copies of the arguments, after the overdue operations and deferred removals.
  template <typename Method, typename... Arguments>
  auto call_in_order(std::string_view verb, Method method, const std::filesystem::path& path,
                     const Arguments&... arguments);
  void repeat_deferred_removals();
  void defer_removal_after_timeout(const Error& error, const std::filesystem::path& path);

  FileSystem& base_;
  Runtime& runtime_;
  const Duration timeout_;
  const FailureHandler handle_failure_;
  const std::function<void()> handle_read_error_;
  WriteCheck check_write_;
  std::mutex mutex_;
  std::set<std::filesystem::path> deferred_removals_;
  DeadlineExecutor read_executor_;
  DeadlineExecutor executor_;
};

}  // namespace halograph
