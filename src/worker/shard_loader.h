// Reads a partition's shards, and reads those of an upcoming layout ahead of time.
#pragma once

#include <atomic>
#include <exception>
#include <mutex>
#include <optional>

#include "common/error.h"
#include "worker/series_loader.h"
#include "worker/worker_environment.h"

namespace halograph {

struct LoadedShards {
  DatasetInfo dataset;
  std::vector<ShardData> block_shards;
};

// The dataset, as this machine sees it, is damaged or differs from the job's.
class DamagedDatasetError : public Error {
 public:
  explicit DamagedDatasetError(const std::string& message) : Error(ErrorCode::kCorruption, message) {}
};

// Throws kInvalidArgument unless the assignment's partition is in its map.
PartitionMap get_partition_map(const proto::Assignment& assignment);

// Thread-safe. `environment` must outlive it.
class ShardLoader {
 public:
  // `notify_change` is called when a prefetch has finished. The default `download_timeout` leaves time
  // for the retry of a stalled HTTP request.
  ShardLoader(const WorkerEnvironment& environment, std::filesystem::path cache_directory,
              Duration read_timeout, std::function<void()> notify_change,
              Duration download_timeout = std::chrono::minutes(2));
  // Cancels the reads and waits for them.
  ~ShardLoader();

  // Reads `blocks` of the assignment's block map. Throws DamagedDatasetError, whatever
  // `throw_if_aborted` throws, and kUnavailable for any other error of the dataset, as when no block could be
  // read from a directory for `read_timeout`, or from a URL for download_timeout_.
  LoadedShards load_shards(const proto::Assignment& assignment, std::vector<BlockId> blocks, int thread_count,
                           const std::function<void()>& throw_if_aborted);

  // Starts to read the shards of `upcoming`, unless that has been done. Never blocks. No memory is reserved
  // for them while the running generation has its own, so the read only fills the page cache and the cache
  // directory.
  void prefetch_shards(const proto::Assignment& upcoming);
  void discard_prefetch();

  // It has opened the series of the loaded blocks.
  SeriesLoader& get_series_loader() { return series_loader_; }

  // Sets prepared_job_id and prepared_generation once a prefetch has finished.
  void fill_heartbeat(proto::Heartbeat& heartbeat) const;

 private:
  // Each read has a thread of its own, so a blocked one delays only later reads of its dataset.
  struct Read {
    const proto::Assignment assignment;
    const std::vector<BlockId> kept_blocks;  // none in a prefetch
    std::atomic<uint64_t> block_count = 0;
    std::atomic<bool> is_cancelled = false;
    // The loader's mutex guards these.
    bool is_overdue = false;
    bool is_finished = false;
    std::optional<LoadedShards> shards;
    std::exception_ptr exception;
  };

  struct ReadThread {
    std::shared_ptr<Read> read;
    std::unique_ptr<Thread> thread;
  };

  std::shared_ptr<Read> start_read(const proto::Assignment& assignment, int thread_count,
                                   std::vector<BlockId> kept_blocks);
  void run_read(Read& read, int thread_count);
  LoadedShards read_shards(Read& read, int thread_count);
  void wait_for_read(Read& read, const std::function<void()>& throw_if_aborted);
  // Ignores null.
  void cancel_read(const std::shared_ptr<Read>& read);
  std::vector<std::shared_ptr<Read>> list_unfinished_reads(const std::string& location) const;

  const WorkerEnvironment& environment_;
  std::filesystem::path cache_directory_;
  Duration read_timeout_;
  // Its expiry lets the leader try another machine. It doubles at each expiry, so a
  // download that is slow on all machines still completes. Guarded by the mutex.
  Duration download_timeout_;
  std::function<void()> notify_change_;
  SeriesLoader series_loader_;
  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> finish_condition_;
  std::shared_ptr<Read> prefetch_;
  std::vector<ReadThread> threads_;
};

}  // namespace halograph
