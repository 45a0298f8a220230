#include "collective/block_scheduler.h"

#include <utility>

#include "common/error.h"

namespace halograph {

BlockScheduler::BlockScheduler(size_t block_count) : tasks_(block_count) {
  check_invariant(block_count > 0, "a worker has a block");
  for (size_t index = 1; index < block_count; ++index) {
    tasks_[index].fiber = std::make_unique<Fiber>([this, index] {
      while (true) {
        run_task(index);
        tasks_[index].fiber->suspend_fiber();
      }
    });
  }
}

void BlockScheduler::run_task(size_t index) {
  tasks_[index].state = State::kActive;
  try {
    (*body_)(index);
  } catch (...) {
    if (!exception_) {
      exception_ = std::current_exception();
    }
  }
  tasks_[index].state = State::kIdle;
}

void BlockScheduler::resume_task(size_t index) {
  running_index_ = index;
  tasks_[index].fiber->resume_fiber();
  running_index_ = 0;
}

void BlockScheduler::run_blocks(const std::function<void(size_t)>& body) {
  check_invariant(body_ == nullptr, "calls of run_blocks are not nested");
  body_ = &body;
  for (Task& task : tasks_) {
    task.state = State::kReady;
  }
  run_task(0);
  bool have_all_ended = true;
  for (size_t index = 1; index < tasks_.size() && !exception_; ++index) {
    resume_task(index);
    have_all_ended = have_all_ended && tasks_[index].state == State::kIdle;
  }
  cancel_tasks();
  body_ = nullptr;
  if (exception_ && have_all_ended) {
    std::rethrow_exception(std::exchange(exception_, nullptr));
  }
  exception_ = nullptr;
  check_invariant(have_all_ended, "all blocks make the same collective calls");
}

void BlockScheduler::cancel_tasks() {
  is_cancelled_ = true;
  for (size_t index = 1; index < tasks_.size(); ++index) {
    while (tasks_[index].state == State::kActive) {
      resume_task(index);
    }
  }
  is_cancelled_ = false;
}

void BlockScheduler::synchronize_blocks(uint32_t call_id, const std::function<void()>& operation) {
  if (running_index_ > 0) {
    Task& task = tasks_[running_index_];
    task.call_id = call_id;
    task.fiber->suspend_fiber();
    if (is_cancelled_) {
      throw_error(ErrorCode::kAborted, "another block of this worker has failed");
    }
    return;
  }
  for (size_t index = 1; index < tasks_.size(); ++index) {
    check_invariant(body_ != nullptr, "several blocks communicate only within run_blocks");
    resume_task(index);
    if (exception_) {
      std::rethrow_exception(exception_);
    }
    check_invariant(tasks_[index].state == State::kActive && tasks_[index].call_id == call_id,
                    "all blocks make the same collective calls");
  }
  operation();
}

}  // namespace halograph
