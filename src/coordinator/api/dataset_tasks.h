// The work of API requests on datasets and archive directories, which may be slow or block without a bound.
#pragma once

#include <any>
#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/runtime.h"

namespace halograph {

// This coordinator cannot read a dataset. Its own copy or mount may be the cause.
class UnreadableDatasetError : public Error {
 public:
  using Error::Error;
};

// Thread-safe. Each task has a thread, so it outlasts an attempt of its request. The destructor cancels the
// tasks and waits for them.
//
// Only a few tasks compute at a time, so that the threads that renew the lease and answer the workers keep
// their share of the processor.
class DatasetTasks {
 public:
  static constexpr size_t kMaxComputingTaskCount = 2;
  static constexpr size_t kMaxRunningSweepCount = 2;

  // As in DatasetOptions.
  struct Controls {
    std::atomic<uint64_t> read_block_count = 0;
    std::atomic<bool> is_cancelled = false;
    // Set by a task whose remaining reads time out and retry by themselves. Disables inactivity_timeout.
    std::atomic<bool> has_read_timeout = false;
    // While it is set, the task's inactivity is an UnreadableDatasetError.
    std::atomic<bool> is_opening_dataset = false;
    // A task calls it before each computation. Tasks get their turns in the order of these calls.
    std::function<void()> wait_for_turn;
  };

  struct Request {
    // Equal for the attempts of one request. An empty key equals no other.
    std::string key;
    // Names the locations that the task accesses.
    std::string subject;
    Instant deadline = kNoDeadline;
    // It must own all that it uses.
    std::function<std::any(Controls&)> compute_result;
  };

  explicit DatasetTasks(Runtime& runtime, Duration inactivity_timeout = std::chrono::seconds(60));
  ~DatasetTasks();

  // Starts the task unless an earlier attempt has, and returns its result or rethrows its exception. Throws
  // kInProgressCondition at the deadline, and kInvalidArgument while a task of the same subject has read no
  // block for inactivity_timeout.
  std::any run_task(Request request);

  // Calls `submit_sweep` once few other such calls are running. Each ends when its jobs are confirmed, which
  // bounds the writes that the store and the holders have pending. Throws kInProgressCondition at `deadline`.
  void run_sweep(Instant deadline, const std::function<void()>& submit_sweep);

 private:
  struct Task {
    std::string key;
    std::string subject;
    Controls controls;
    uint64_t seen_block_count = 0;
    Instant progress_time;
    Instant turn_start_time = kNoDeadline;
    bool is_finished = false;
    std::any result;
    std::exception_ptr exception;
    std::unique_ptr<Thread> thread;
  };

  std::shared_ptr<Task> find_or_start_task(Request request);
  void execute_task(Task& task, const std::function<std::any(Controls&)>& compute_result);
  void wait_for_turn(Task& task);
  // The caller holds the mutex.
  bool has_free_turn() const;
  void throw_if_blocked(Task& task) const;

  Runtime& runtime_;
  const Duration inactivity_timeout_;
  std::mutex mutex_;
  std::unique_ptr<ConditionVariable> finish_condition_;
  std::unique_ptr<ConditionVariable> turn_condition_;
  std::deque<const Task*> waiting_tasks_;
  size_t running_sweep_count_ = 0;
  std::vector<std::shared_ptr<Task>> tasks_;
};

}  // namespace halograph
