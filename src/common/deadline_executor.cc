#include "common/deadline_executor.h"

#include "common/error.h"

namespace halograph {
namespace {

// A timeout is counted in intervals, so a pause of this process uses up only one of them.
constexpr int kIntervalCount = 8;

std::exception_ptr capture_exception(std::function<void()> operation) {
  try {
    std::exchange(operation, nullptr)();
    return nullptr;
  } catch (...) {
    return std::current_exception();
  }
}

}  // namespace

struct DeadlineExecutor::Helper {
  std::unique_ptr<ConditionVariable> condition;
  std::function<void()> operation;
  bool is_running = false;
  std::exception_ptr exception;
  // Set while the operation is overdue.
  std::string timeout_message;
  std::unique_ptr<Thread> thread;
};

DeadlineExecutor::DeadlineExecutor(Runtime& runtime) : runtime_(runtime) {}

DeadlineExecutor::~DeadlineExecutor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    for (const auto& helper : helpers_) {
      helper->condition->notify_all();
    }
  }
  for (const auto& helper : helpers_) {
    helper->thread.reset();
  }
}

void DeadlineExecutor::run_operation(std::string_view description, Duration timeout,
                                     std::function<void()> operation,
                                     const std::atomic<uint64_t>* progress_count) {
  if (!are_timeouts_enabled_) {
    operation();
    return;
  }
  std::unique_lock lock(mutex_);
  Helper& helper = start_operation(lock, std::move(operation));
  uint64_t seen_progress_count = 0;
  const auto wait_for_interval = [&] {
    const Instant deadline = runtime_.get_time() + timeout / kIntervalCount;
    wakeup_time_ = deadline;
    const bool has_ended = helper.condition->wait_until(lock, deadline, [&] { return !helper.is_running; });
    wakeup_time_ = runtime_.get_time();
    return has_ended;
  };
  for (int interval_count = 1; !wait_for_interval(); ++interval_count) {
    const uint64_t count = progress_count != nullptr ? progress_count->load() : 0;
    if (std::exchange(seen_progress_count, count) != count) {
      interval_count = 0;
    } else if (interval_count == kIntervalCount) {
      helper.timeout_message =
          fmt::format("{}: blocked for more than {:.3g} s", description, convert_to_seconds(timeout));
      throw Error(ErrorCode::kTimeout, helper.timeout_message);
    }
  }
  idle_helpers_.push_back(&helper);
  if (helper.exception) {
    std::rethrow_exception(std::exchange(helper.exception, nullptr));
  }
}

void DeadlineExecutor::throw_if_overdue() const {
  const std::lock_guard lock(mutex_);
  for (const auto& helper : helpers_) {
    if (!helper->timeout_message.empty()) {
      throw Error(ErrorCode::kTimeout, helper->timeout_message);
    }
  }
}

DeadlineExecutor::Helper& DeadlineExecutor::start_operation(std::unique_lock<std::mutex>& lock,
                                                            std::function<void()> operation) {
  Helper* helper = nullptr;
  if (idle_helpers_.empty()) {
    helper =
        helpers_.emplace_back(std::make_unique<Helper>(Helper{runtime_.make_condition_variable()})).get();
    lock.unlock();
    helper->thread = runtime_.start_thread("blocking-io", [this, helper] { run_helper(*helper); });
    lock.lock();
  } else {
    helper = idle_helpers_.back();
    idle_helpers_.pop_back();
  }
  helper->operation = std::move(operation);
  helper->is_running = true;
  helper->condition->notify_all();
  return *helper;
}

void DeadlineExecutor::run_helper(Helper& helper) {
  std::unique_lock lock(mutex_);
  while (helper.condition->wait_until(lock, kNoDeadline, [&] { return helper.is_running || is_stopping_; }) &&
         helper.is_running) {
    std::function<void()> operation = std::exchange(helper.operation, nullptr);
    lock.unlock();
    std::exception_ptr exception = capture_exception(std::move(operation));
    lock.lock();
    helper.exception = std::move(exception);
    helper.is_running = false;
    if (!std::exchange(helper.timeout_message, "").empty()) {
      idle_helpers_.push_back(&helper);
    }
    helper.condition->notify_all();
  }
}

}  // namespace halograph
