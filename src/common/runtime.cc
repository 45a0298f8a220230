#include "common/runtime.h"

#include <pthread.h>

#include <condition_variable>
#include <thread>

#include "common/checksum.h"
#include "common/error.h"
#include "common/heap.h"

namespace halograph {
namespace {

class SystemThread final : public Thread {
 public:
  SystemThread(const std::string& name, std::function<void()> body)
      : thread_([name = name.substr(0, kMaxNameLength), body = std::move(body)] {
          pthread_setname_np(pthread_self(), name.c_str());
          register_thread_arena();
          body();
        }) {}

 private:
  static constexpr size_t kMaxNameLength = 15;

  std::jthread thread_;
};

class SystemConditionVariable final : public ConditionVariable {
 public:
  void notify_all() override { condition_.notify_all(); }

  bool wait_for_notification(std::unique_lock<std::mutex>& lock, Instant deadline) override {
    if (deadline == kNoDeadline) {
      condition_.wait(lock);
      return true;
    }
    return condition_.wait_until(lock, deadline) == std::cv_status::no_timeout;
  }

 private:
  std::condition_variable condition_;
};

class SystemRuntime final : public Runtime {
 public:
  Instant get_time() override { return std::chrono::steady_clock::now(); }

  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }

  std::unique_ptr<Thread> start_thread(const std::string& name, std::function<void()> body) override {
    try {
      return std::make_unique<SystemThread>(name, std::move(body));
    } catch (const std::system_error& error) {
      throw_error(
          ErrorCode::kResourceExhausted,
          "pthread_create of thread {}: {}; raise the limit on memory (ulimit -v) or processes (ulimit -u)",
          name, error.what());
    }
  }

  std::unique_ptr<ConditionVariable> make_condition_variable() override {
    return std::make_unique<SystemConditionVariable>();
  }

  uint64_t generate_random_number() override { return compute_hash(generate_random_bytes(sizeof(uint64_t))); }
};

}  // namespace

Runtime& get_system_runtime() {
  static SystemRuntime runtime;
  return runtime;
}

}  // namespace halograph
