// Tracks whether a worker's directory accepts writes, so that the leader need not find out with a job.
#pragma once

#include <map>

#include "checkpoint/deadline_file_system.h"
#include "common/background_loop.h"
#include "control.pb.h"

namespace halograph {

// The subdirectory for downloaded ranges. StorageMonitor removes it when the disk is full.
constexpr std::string_view kDatasetCacheName = "dataset-cache";

// Thread-safe. After a failed or blocked operation, the monitor reports an error until it can write, sync and
// read a probe file as large as the one that failed, unless the job of that has ended. A failed read only
// starts a probe. The references must outlive it.
class StorageMonitor {
 public:
  StorageMonitor(FileSystem& base, Runtime& runtime, std::filesystem::path directory,
                 Duration failure_timeout, std::function<void()> notify_change);

  // All access to the directory goes through it.
  FileSystem& get_file_system() { return file_system_; }

  // Until this call, operations have no timeout: a worker that cannot list its files does not join the
  // cluster.
  void enable_timeouts() { file_system_.set_timeouts_enabled(true); }

  // Sets storage_error and has_storage_failed. Never blocks.
  void fill_heartbeat(proto::Heartbeat& heartbeat) const;

  // Never blocks.
  void apply_directive(const proto::Directive& directive);

 private:
  struct FailedWrite {
    uint64_t byte_count = 0;  // the largest
    Instant time;             // of the latest
  };

  struct Failure {
    std::string message;
    Instant start_time;
    std::map<std::string, FailedWrite> writes;  // by job ID, which is empty for other files
    bool has_lasted_timeout = false;
    bool is_disk_full = false;
  };

  void record_failure(const Error& error, const std::filesystem::path& path, uint64_t byte_count);
  uint64_t compute_probe_size() const;
  void request_probe();
  Instant probe_storage();
  void write_probe_file(const std::filesystem::path& path, uint64_t byte_count);

  Runtime& runtime_;
  const std::filesystem::path directory_;
  const Duration failure_timeout_;
  const std::function<void()> notify_change_;
  mutable std::mutex mutex_;
  std::optional<Failure> failure_;
  // Of the latest directive. The leader does not repeat it for a further failed write.
  std::optional<proto::JobList> writing_jobs_;
  bool is_probe_requested_ = false;
  DeadlineFileSystem file_system_;
  BackgroundLoop loop_;
};

}  // namespace halograph
