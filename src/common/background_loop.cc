#include "common/background_loop.h"

#include <spdlog/spdlog.h>

#include "common/error.h"

namespace halograph {

BackgroundLoop::BackgroundLoop(Runtime& runtime, std::string name)
    : runtime_(runtime), name_(std::move(name)), condition_(runtime.make_condition_variable()) {}

void BackgroundLoop::start_loop(std::function<Instant()> run_iteration) {
  thread_ = runtime_.start_thread(name_, [this, run_iteration = std::move(run_iteration)] {
    try {
      run_until_stopped(run_iteration);
    } catch (...) {
      spdlog::debug("thread {} ends because its runtime has stopped", name_);
    }
  });
}

void BackgroundLoop::wake_loop() {
  const std::lock_guard lock(mutex_);
  is_woken_ = true;
  condition_->notify_all();
}

void BackgroundLoop::stop_loop() {
  is_stopping_ = true;
  wake_loop();
  thread_.reset();
}

void BackgroundLoop::throw_if_stopping() const {
  if (is_stopping_) {
    throw_error(ErrorCode::kAborted, "thread {} is stopping", name_);
  }
}

void BackgroundLoop::run_until_stopped(const std::function<Instant()>& run_iteration) {
  while (!is_stopping_) {
    Instant deadline;
    try {
      deadline = run_iteration();
    } catch (const std::exception& error) {
      spdlog::log(is_stopping_ ? spdlog::level::debug : spdlog::level::err, "{}: {}", name_, error.what());
      deadline = runtime_.get_time() + std::chrono::seconds(1);
    }
    std::unique_lock lock(mutex_);
    condition_->wait_until(lock, deadline, [&] { return is_woken_ || is_stopping_; });
    is_woken_ = false;
  }
}

}  // namespace halograph
