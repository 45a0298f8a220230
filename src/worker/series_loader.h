// Reads the windows of a forecasting job ahead of the passes that need them.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "worker/run_state.h"
#include "worker/worker_environment.h"

namespace halograph {

// `environment` must outlive it, and it must outlive its readers.
class SeriesLoader {
 public:
  // A read fails if it completes no block for `read_timeout`, or from a URL for `download_timeout`.
  SeriesLoader(const WorkerEnvironment& environment, Duration read_timeout, Duration download_timeout)
      : environment_(environment), read_timeout_(read_timeout), download_timeout_(download_timeout) {}
  // Waits for the reads in progress.
  ~SeriesLoader();

  // Sets the series of each of `blocks` to a reader with a thread of its own. Thread-safe. A reader's
  // read_readings throws DamagedDatasetError, kAborted if the run is aborted, and kUnavailable for any other
  // error. It may be called again after each.
  void open_readers(const std::string& location, DatasetOptions options, std::span<ShardData> blocks);

  // The training thread calls this and the readers, which outlive a run. `run` may be null between two runs.
  void set_run(RunState* run) { run_ = run; }

 private:
  class Reader;
  struct OpenDataset;
  struct FinishedRead;
  struct ReadQueue;

  // A blocked read keeps its thread, so that the end of a job does not wait for it.
  struct ReadThread {
    std::shared_ptr<ReadQueue> queue;
    std::unique_ptr<Thread> thread;
  };

  const WorkerEnvironment& environment_;
  Duration read_timeout_;
  Duration download_timeout_;
  RunState* run_ = nullptr;
  std::mutex mutex_;
  std::vector<ReadThread> threads_;
};

}  // namespace halograph
