#include "checkpoint/deadline_file_system.h"

#include <algorithm>

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr double kMinBytesPerSecond = 1 << 20;
// A large file passes to the helper thread in blocks of this size, which makes the thread switches
// negligible.
constexpr size_t kBytesPerOperation = size_t{1} << 20;

}  // namespace

Duration get_max_transfer_time(uint64_t byte_count) {
  return convert_to_duration(static_cast<double>(byte_count) / kMinBytesPerSecond);
}

class DeadlineFileSystem::File final : public WritableFile {
 public:
  File(DeadlineFileSystem& owner, fs::path path, std::unique_ptr<WritableFile> base)
      : owner_(owner), path_(std::move(path)), shared_(std::make_shared<Shared>(Shared{std::move(base)})) {}

  void bypass_page_cache() override {
    is_buffered_ = true;
    shared_->base->bypass_page_cache();
  }

  void append_bytes(ByteView bytes) override {
    while (!bytes.empty()) {
      check_invariant(shared_ != nullptr, "a file is not written after a failure");
      const ByteView part = bytes.substr(0, kBytesPerOperation - shared_->block.size());
      shared_->block += part;
      byte_count_ += part.size();
      bytes.remove_prefix(part.size());
      if (!is_buffered_ || shared_->block.size() == kBytesPerOperation) {
        write_block(/*syncs_file=*/false);
      }
    }
  }

  void sync_to_disk() override {
    check_invariant(shared_ != nullptr, "a file is not synced after a failure");
    write_block(/*syncs_file=*/true);
  }

 private:
  struct Shared {
    std::unique_ptr<WritableFile> base;
    Bytes block;
  };

  void write_block(bool syncs_file) {
    // The whole of a large file has a deadline too, which a disk misses that just meets each block's.
    const Duration transfer_time =
        std::min(get_max_transfer_time(syncs_file ? byte_count_ : shared_->block.size()),
                 get_max_transfer_time(byte_count_) - buffered_write_time_);
    const Duration timeout = owner_.timeout_ + transfer_time;
    const Instant start_time = owner_.runtime_.get_time();
    std::shared_ptr<Shared> shared = std::exchange(shared_, nullptr);
    const auto write = [shared, syncs_file, check_write = owner_.check_write_, path = path_] {
      if (!shared->block.empty()) {
        if (check_write) {
          check_write(path, shared->block.size());
        }
        shared->base->append_bytes(shared->block);
        shared->block.clear();
      }
      if (syncs_file) {
        shared->base->sync_to_disk();
      }
    };
    owner_.run_reported(syncs_file ? "sync" : "write", path_, timeout, byte_count_, write);
    shared_ = std::move(shared);
    if (is_buffered_) {
      // The limit keeps one pause of this process from using up the file's time.
      buffered_write_time_ += std::min(owner_.runtime_.get_time() - start_time, timeout / 2);
    }
  }

  DeadlineFileSystem& owner_;
  const fs::path path_;
  std::shared_ptr<Shared> shared_;  // null after a failure, when an overdue operation may still use it
  bool is_buffered_ = false;
  uint64_t byte_count_ = 0;
  Duration buffered_write_time_{};
};

DeadlineFileSystem::DeadlineFileSystem(FileSystem& base, Runtime& runtime, Duration timeout,
                                       FailureHandler handle_failure, std::function<void()> handle_read_error)
    : base_(base),
      runtime_(runtime),
      timeout_(timeout),
      handle_failure_(std::move(handle_failure)),
      handle_read_error_(std::move(handle_read_error)),
      read_executor_(runtime),
      executor_(runtime) {}

bool DeadlineFileSystem::has_overdue_operation() const {
  try {
    executor_.throw_if_overdue();
    read_executor_.throw_if_overdue();
    return false;
  } catch (const Error&) {
    return true;
  }
}

void DeadlineFileSystem::run_reported(std::string_view verb, const fs::path& path, Duration timeout,
                                      uint64_t file_byte_count, std::function<void()> operation) {
  try {
    executor_.run_operation(fmt::format("{} {}", verb, path.native()), timeout, std::move(operation));
  } catch (const Error& error) {
    if (handle_failure_ && error.get_code() != ErrorCode::kNotFound) {
      handle_failure_(error, path, file_byte_count);
    }
    throw;
  }
}

template <typename Method, typename... Arguments>
auto DeadlineFileSystem::call_in_order(std::string_view verb, Method method, const fs::path& path,
                                       const Arguments&... arguments) {
  executor_.throw_if_overdue();
  repeat_deferred_removals();
  const auto call_method = std::bind_front(method, &base_, path, arguments...);
  using Result = decltype(call_method());
  if constexpr (std::is_void_v<Result>) {
    run_reported(verb, path, timeout_, 0, call_method);
  } else {
    const auto result = std::make_shared<Result>();
    run_reported(verb, path, timeout_, 0, [result, call_method] { *result = call_method(); });
    return Result(std::move(*result));
  }
}

void DeadlineFileSystem::repeat_deferred_removals() {
  std::unique_lock lock(mutex_);
  while (!deferred_removals_.empty()) {
    const fs::path path = deferred_removals_.extract(deferred_removals_.begin()).value();
    lock.unlock();
    run_reported("remove", path, timeout_, 0, [this, path] { base_.remove_path(path); });
    lock.lock();
  }
}

void DeadlineFileSystem::defer_removal_after_timeout(const Error& error, const fs::path& path) {
  if (error.get_code() == ErrorCode::kTimeout) {
    const std::lock_guard lock(mutex_);
    deferred_removals_.insert(path);
  }
}

std::unique_ptr<WritableFile> DeadlineFileSystem::create_file(const fs::path& path) {
  executor_.throw_if_overdue();  // A refused creation leaves nothing to remove.
  try {
    return std::make_unique<File>(*this, path, call_in_order("create", &FileSystem::create_file, path));
  } catch (const Error& error) {
    defer_removal_after_timeout(error, path);
    throw;
  }
}

Bytes DeadlineFileSystem::read_range(const fs::path& path, uint64_t offset, uint64_t byte_count) {
  const auto bytes = std::make_shared<Bytes>();
  try {
    read_executor_.throw_if_overdue();
    read_executor_.run_operation("read " + path.native(), timeout_ + get_max_transfer_time(byte_count),
                                 [=, this] { *bytes = base_.read_range(path, offset, byte_count); });
  } catch (const Error& error) {
    if (handle_failure_ && error.get_code() == ErrorCode::kTimeout) {
      handle_failure_(error, path, 0);
    } else if (handle_read_error_ && error.get_code() == ErrorCode::kIo) {
      handle_read_error_();
    }
    throw;
  }
  return std::move(*bytes);
}

void DeadlineFileSystem::evict_range(const fs::path& path, uint64_t offset, uint64_t byte_count) {
  read_executor_.throw_if_overdue();
  read_executor_.run_operation("evict " + path.native(), timeout_,
                               [=, this] { base_.evict_range(path, offset, byte_count); });
}

std::optional<uint64_t> DeadlineFileSystem::get_file_size(const fs::path& path) {
  return call_in_order("stat", &FileSystem::get_file_size, path);
}

fs::space_info DeadlineFileSystem::get_space(const fs::path& path) {
  return call_in_order("statvfs", &FileSystem::get_space, path);
}

std::vector<std::string> DeadlineFileSystem::list_directory(const fs::path& directory) {
  return call_in_order("list", &FileSystem::list_directory, directory);
}

void DeadlineFileSystem::create_directory(const fs::path& directory) {
  call_in_order("create directory", &FileSystem::create_directory, directory);
}

void DeadlineFileSystem::rename_path(const fs::path& source, const fs::path& target) {
  call_in_order("rename", &FileSystem::rename_path, source, target);
}

bool DeadlineFileSystem::link_file(const fs::path& source, const fs::path& target) {
  return call_in_order("link", &FileSystem::link_file, source, target);
}

void DeadlineFileSystem::remove_path(const fs::path& path) {
  try {
    call_in_order("remove", &FileSystem::remove_path, path);
  } catch (const Error& error) {
    defer_removal_after_timeout(error, path);
    throw;
  }
}

void DeadlineFileSystem::sync_directory(const fs::path& directory) {
  call_in_order("sync", &FileSystem::sync_directory, directory);
}

}  // namespace halograph
