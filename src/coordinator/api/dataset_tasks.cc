#include "coordinator/api/dataset_tasks.h"

#include <algorithm>

#include "common/api_condition.h"
#include "common/scope_exit.h"

namespace halograph {
namespace {

// A sweep plans several jobs per turn, and a single job waits for at most this long per waiting request.
constexpr Duration kMinTurnDuration = std::chrono::milliseconds(50);

}  // namespace

DatasetTasks::DatasetTasks(Runtime& runtime, Duration inactivity_timeout)
    : runtime_(runtime),
      inactivity_timeout_(inactivity_timeout),
      finish_condition_(runtime.make_condition_variable()),
      turn_condition_(runtime.make_condition_variable()) {}

DatasetTasks::~DatasetTasks() {
  std::vector<std::shared_ptr<Task>> tasks;  // joined after the mutex is released
  const std::lock_guard lock(mutex_);
  tasks.swap(tasks_);
  for (const std::shared_ptr<Task>& task : tasks) {
    task->controls.is_cancelled = true;
  }
  turn_condition_->notify_all();
}

std::any DatasetTasks::run_task(Request request) {
  const Instant deadline = request.deadline;
  const std::shared_ptr<Task> task = find_or_start_task(std::move(request));
  std::unique_lock lock(mutex_);
  while (!finish_condition_->wait_until(lock,
                                        std::min(deadline, runtime_.get_time() + inactivity_timeout_ / 8),
                                        [&] { return task->is_finished; })) {
    throw_if_blocked(*task);
    if (runtime_.get_time() >= deadline) {
      throw ApiConditionError(ErrorCode::kUnavailable, kInProgressCondition,
                              "the leader is still reading " + task->subject);
    }
  }
  std::erase(tasks_, task);
  if (task->exception) {
    std::rethrow_exception(task->exception);
  }
  return task->result;
}

void DatasetTasks::run_sweep(Instant deadline, const std::function<void()>& submit_sweep) {
  std::unique_lock lock(mutex_);
  if (!finish_condition_->wait_until(lock, deadline,
                                     [&] { return running_sweep_count_ < kMaxRunningSweepCount; })) {
    throw ApiConditionError(ErrorCode::kUnavailable, kInProgressCondition,
                            "the leader is accepting other sweeps first");
  }
  ++running_sweep_count_;
  lock.unlock();
  const ScopeExit end_sweep([&] {
    lock.lock();
    --running_sweep_count_;
    finish_condition_->notify_all();
  });
  submit_sweep();
}

std::shared_ptr<DatasetTasks::Task> DatasetTasks::find_or_start_task(Request request) {
  std::vector<std::shared_ptr<Task>> abandoned_tasks;  // joined after the mutex is released
  std::unique_lock lock(mutex_);
  const Instant now = runtime_.get_time();
  for (std::shared_ptr<Task>& task : std::exchange(tasks_, {})) {
    const bool is_abandoned = task->is_finished && now - task->progress_time >= inactivity_timeout_;
    (is_abandoned ? abandoned_tasks : tasks_).push_back(std::move(task));
  }
  for (const std::shared_ptr<Task>& task : tasks_) {
    if (task->subject == request.subject) {
      throw_if_blocked(*task);
      if (!request.key.empty() && task->key == request.key) {
        return task;
      }
    }
  }
  std::shared_ptr<Task> task = tasks_.emplace_back(std::make_shared<Task>());
  task->key = request.key;
  task->subject = request.subject;
  task->progress_time = now;
  task->controls.wait_for_turn = [this, &started = *task] { wait_for_turn(started); };
  lock.unlock();
  try {
    task->thread = runtime_.start_thread(
        "dataset", [this, &started = *task, compute_result = std::move(request.compute_result)] {
          execute_task(started, compute_result);
        });
  } catch (...) {
    lock.lock();
    std::erase(tasks_, task);
    throw;
  }
  return task;
}

void DatasetTasks::execute_task(Task& task, const std::function<std::any(Controls&)>& compute_result) {
  try {
    task.result = compute_result(task.controls);
  } catch (...) {
    task.exception = std::current_exception();
  }
  const std::lock_guard lock(mutex_);
  task.is_finished = true;
  task.progress_time = runtime_.get_time();
  task.turn_start_time = kNoDeadline;
  finish_condition_->notify_all();
  turn_condition_->notify_all();
}

void DatasetTasks::wait_for_turn(Task& task) {
  std::unique_lock lock(mutex_);
  if (task.turn_start_time != kNoDeadline && runtime_.get_time() < task.turn_start_time + kMinTurnDuration) {
    return;
  }
  task.turn_start_time = kNoDeadline;
  waiting_tasks_.push_back(&task);
  turn_condition_->notify_all();
  const auto is_due = [&] {
    return task.controls.is_cancelled || (waiting_tasks_.front() == &task && has_free_turn());
  };
  while (!turn_condition_->wait_until(lock, runtime_.get_time() + inactivity_timeout_ / 60, is_due)) {
    task.progress_time = runtime_.get_time();
  }
  std::erase(waiting_tasks_, &task);
  task.turn_start_time = task.progress_time = runtime_.get_time();
  turn_condition_->notify_all();
  if (task.controls.is_cancelled) {
    throw_error(ErrorCode::kAborted, "the coordinator is stopping");
  }
}

// A task whose turn lasts much longer than a plan probably waits for its file system or server.
bool DatasetTasks::has_free_turn() const {
  const Instant earliest_time = runtime_.get_time() - inactivity_timeout_ / 12;
  return std::cmp_less(std::ranges::count_if(tasks_,
                                             [&](const std::shared_ptr<Task>& task) {
                                               return task->turn_start_time != kNoDeadline &&
                                                      task->turn_start_time > earliest_time;
                                             }),
                       kMaxComputingTaskCount);
}

void DatasetTasks::throw_if_blocked(Task& task) const {
  const uint64_t block_count = task.controls.read_block_count;
  if (std::exchange(task.seen_block_count, block_count) != block_count) {
    task.progress_time = runtime_.get_time();
  }
  if (!task.is_finished && !task.controls.has_read_timeout &&
      runtime_.get_time() - task.progress_time >= inactivity_timeout_) {
    const std::string message = fmt::format(
        "the leader's access to {} has made no progress for {:g} s; check the file system or server",
        task.subject, convert_to_seconds(inactivity_timeout_));
    if (task.controls.is_opening_dataset) {
      throw UnreadableDatasetError(ErrorCode::kInvalidArgument, message);
    }
    throw Error(ErrorCode::kInvalidArgument, message);
  }
}

}  // namespace halograph
