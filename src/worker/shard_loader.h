// Reads a partition's shards, and reads those of an upcoming layout ahead of time.
#pragma once

#include <optional>

#include "common/background_loop.h"
#include "common/deadline_executor.h"
#include "common/error.h"
#include "worker/worker_environment.h"

namespace halograph {

struct LoadedShards {
  DatasetInfo dataset;
  ShardData data;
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
  // `notify_change` is called when a prefetch has finished.
  ShardLoader(const WorkerEnvironment& environment, std::filesystem::path cache_directory,
              Duration read_timeout, std::function<void()> notify_change);

  // Waits for a prefetch of the same shards, if there is one. Throws DamagedDatasetError, and kTimeout if no
  // block could be read from a directory for `read_timeout`.
  LoadedShards load_shards(const proto::Assignment& assignment, int thread_count);

  // Starts to read the shards of `upcoming`, unless that has been done. Never blocks.
  void prefetch_shards(const proto::Assignment& upcoming);
  void discard_prefetch();

  // Sets prepared_job_id and prepared_generation once a prefetch has finished.
  void fill_heartbeat(proto::Heartbeat& heartbeat) const;

 private:
  struct Prefetch {
    proto::Assignment assignment;
    bool is_attempted = false;
    bool is_reading = false;
    std::optional<LoadedShards> shards;
  };

  LoadedShards take_or_read_shards(const proto::Assignment& assignment, int thread_count);
  LoadedShards read_shards(const proto::Assignment& assignment, int thread_count);
  Instant run_prefetch();

  const WorkerEnvironment& environment_;
  std::filesystem::path cache_directory_;
  Duration read_timeout_;
  std::function<void()> notify_change_;
  std::atomic<uint64_t> read_block_count_ = 0;
  mutable std::mutex mutex_;
  std::unique_ptr<ConditionVariable> prefetch_condition_;
  std::shared_ptr<Prefetch> prefetch_;
  bool is_loop_started_ = false;
  DeadlineExecutor executor_;
  BackgroundLoop loop_;
};

}  // namespace halograph
