#include "worker/storage_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/piece_file.h"

namespace halograph {
namespace {

constexpr std::string_view kProbeFileName = "storage-probe.tmp";
constexpr uint64_t kMaxProbeBytes = uint64_t{256} << 20;
constexpr uint64_t kProbeBlockBytes = uint64_t{1} << 20;

std::string find_job_id(const std::filesystem::path& relative_path) {
  const std::vector<std::string> parts(relative_path.begin(), relative_path.end());
  return parts.size() > 1 && parts[0] == kJobsDirectoryName ? parts[1] : "";
}

// A coordinator may share the disk. If its store cannot write, no leader can order the deletions that would
// free space. A tiny file system is not worth sharing, and would lose much of its space.
void require_coordinator_reserve(FileSystem& file_system, const std::filesystem::path& directory,
                                 const std::filesystem::path& path, uint64_t byte_count) {
  constexpr uint64_t kReservedBytes = uint64_t{20} << 20;
  constexpr uint64_t kMinSharedCapacityBytes = uint64_t{128} << 20;
  if (find_job_id(path.lexically_relative(directory)).empty() && path.filename() != kProbeFileName) {
    return;
  }
  if (const std::filesystem::space_info space = file_system.get_space(directory);
      space.capacity >= kMinSharedCapacityBytes && space.available < kReservedBytes + byte_count) {
    throw_error(ErrorCode::kResourceExhausted,
                "write {}: No space left on device, besides the {} MiB that are reserved for the metadata",
                path.native(), kReservedBytes >> 20);
  }
}

}  // namespace

StorageMonitor::StorageMonitor(FileSystem& base, Runtime& runtime, std::filesystem::path directory,
                               Duration failure_timeout, std::function<void()> notify_change)
    : runtime_(runtime),
      directory_(std::move(directory)),
      failure_timeout_(failure_timeout),
      notify_change_(std::move(notify_change)),
      file_system_(base, runtime, failure_timeout, std::bind_front(&StorageMonitor::record_failure, this),
                   [this] { request_probe(); }),
      loop_(runtime, "storage-probe") {
  file_system_.set_timeouts_enabled(false);
  file_system_.set_write_check(std::bind_front(require_coordinator_reserve, std::ref(base), directory_));
  loop_.start_loop([this] { return probe_storage(); });
}

void StorageMonitor::fill_heartbeat(proto::Heartbeat& heartbeat) const {
  const std::lock_guard lock(mutex_);
  if (failure_) {
    heartbeat.set_storage_error(failure_->message);
    heartbeat.set_has_storage_failed(failure_->has_lasted_timeout);
  }
}

void StorageMonitor::apply_directive(const proto::Directive& directive) {
  const std::lock_guard lock(mutex_);
  writing_jobs_ = directive.has_writing_jobs() ? std::optional(directive.writing_jobs()) : std::nullopt;
}

// An upload or a repair has no running job. Its write counts for long enough that another worker is chosen,
// and not so long that this one is excluded.
uint64_t StorageMonitor::compute_probe_size() const {
  uint64_t byte_count = 1;
  for (const auto& [job_id, write] : failure_->writes) {
    const bool has_job_ended =
        writing_jobs_ && !job_id.empty() && std::ranges::count(writing_jobs_->job_ids(), job_id) == 0;
    if (!has_job_ended || runtime_.get_time() < write.time + failure_timeout_ / 2) {
      byte_count = std::max(byte_count, write.byte_count);
    }
  }
  return std::min(byte_count, kMaxProbeBytes);
}

void StorageMonitor::record_failure(const Error& error, const std::filesystem::path& path,
                                    uint64_t byte_count) {
  std::unique_lock lock(mutex_);
  const Instant now = runtime_.get_time();
  if (!failure_) {
    spdlog::warn("the worker's directory fails: {}", error.what());
    failure_ = {error.what(), now};
    loop_.wake_loop();
  }
  if (path.filename() != kProbeFileName) {
    FailedWrite& write = failure_->writes[find_job_id(path.lexically_relative(directory_))];
    write.byte_count = std::max(write.byte_count, byte_count);
    write.time = now;
  }
  failure_->is_disk_full |= error.get_code() == ErrorCode::kResourceExhausted;
  failure_->has_lasted_timeout |=
      error.get_code() == ErrorCode::kTimeout || now - failure_->start_time >= failure_timeout_;
  lock.unlock();
  notify_change_();
}

void StorageMonitor::request_probe() {
  const std::lock_guard lock(mutex_);
  if (!failure_ && !std::exchange(is_probe_requested_, true)) {
    loop_.wake_loop();
  }
}

Instant StorageMonitor::probe_storage() {
  std::unique_lock lock(mutex_);
  const bool has_failure = failure_.has_value();
  if (!std::exchange(is_probe_requested_, false) && !has_failure) {
    return kNoDeadline;
  }
  const uint64_t byte_count = failure_ ? compute_probe_size() : 1;
  const bool is_disk_full = failure_ && failure_->is_disk_full;
  lock.unlock();
  const std::filesystem::path path = directory_ / kProbeFileName;
  const auto try_operation = [&](const std::function<void()>& operation) {
    try {
      operation();
      return true;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kIo) {
        record_failure(error, path, 0);  // The file system does not report a failed read of the probe file.
      }
      return false;
    }
  };
  if (is_disk_full) {
    try_operation([&] { file_system_.remove_path(directory_ / kDatasetCacheName); });
  }
  const bool is_written = try_operation([&] { write_probe_file(path, byte_count); });
  if (!try_operation([&] { file_system_.remove_path(path); }) || !is_written) {
    return runtime_.get_time() + failure_timeout_ / 10;
  }
  if (has_failure) {
    spdlog::info("the worker's directory accepts writes again");
    lock.lock();
    failure_.reset();
    lock.unlock();
    notify_change_();
  }
  return kNoDeadline;
}

void StorageMonitor::write_probe_file(const std::filesystem::path& path, uint64_t byte_count) {
  create_durable_directory(file_system_, directory_);
  const std::unique_ptr<WritableFile> file = file_system_.create_file(path);
  const Bytes block(std::min(byte_count, kProbeBlockBytes), 'x');
  for (uint64_t offset = 0; offset < byte_count; offset += block.size()) {
    loop_.throw_if_stopping();
    file->append_bytes(ByteView(block).substr(0, byte_count - offset));
  }
  file->sync_to_disk();
  file_system_.read_range(path, 0, 1);
}

}  // namespace halograph
