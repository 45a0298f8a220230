#include "tests/simulation/scheduler.h"

#include <pthread.h>

#include <cmath>
#include <memory>

#include "common/checksum.h"
#include "common/fiber.h"
#include "tests/simulation/outcome.h"

namespace halograph::simulation {
namespace {

class SimulatedThread;

// Null in the scheduler itself and on the real threads of the reference run.
thread_local SimulatedThread* running_thread = nullptr;

class SimulatedThread : public std::enable_shared_from_this<SimulatedThread> {
 public:
  SimulatedThread(Process& process, std::function<void()> body)
      : process_(process), fiber_(std::move(body)) {}

  static std::shared_ptr<SimulatedThread> start_thread(Process& process, std::function<void()> body) {
    auto thread = std::make_shared<SimulatedThread>(process, std::move(body));
    thread->self_reference_ = thread;
    thread->wake_thread(0);
    return thread;
  }

  // The calling thread, which is about to block.
  static SimulatedThread& get_blocking_thread() {
    if (running_thread == nullptr) {
      report_violation("runtime", "a network handler blocks");
    }
    return *running_thread;
  }

  // Identifies the next wait, or the present one. Only the first wake-up with that number counts.
  uint64_t get_wait_number() const { return wait_number_; }

  void wake_thread(uint64_t wait_number, Duration delay = {}) {
    Scheduler& scheduler = process_.get_scheduler();
    scheduler.schedule_action(delay + scheduler.get_random().draw_duration(1us, 100us), &process_,
                              [reference = weak_from_this(), wait_number] {
                                if (const auto thread = reference.lock()) {
                                  thread->run_if_waiting(wait_number);
                                }
                              });
  }

  void block_until(Instant deadline) {
    if (held_mutex_count_ > 0) {
      report_violation("runtime", "a thread of {} blocks while it holds a mutex", process_.get_name());
    }
    if (deadline != kNoDeadline) {
      wake_thread(wait_number_, std::max(deadline, process_.get_time()) - process_.get_time());
    }
    fiber_.suspend_fiber();
  }

  void join_thread() {
    if (!fiber_.is_finished()) {
      joining_thread_ = &get_blocking_thread();
      joining_thread_->block_until(kNoDeadline);
    }
  }

  void prepare_lock() {
    Scheduler& scheduler = process_.get_scheduler();
    if (held_mutex_count_ == 0 &&
        scheduler.get_random().draw_chance(scheduler.get_preemption_probability())) {
      block_until(scheduler.get_time() + scheduler.get_random().draw_duration(1us, 5ms));
    }
  }

  void count_held_mutexes(int change) { held_mutex_count_ += change; }

 private:
  void run_if_waiting(uint64_t wait_number) {
    if (wait_number != wait_number_) {
      return;
    }
    ++wait_number_;
    running_thread = this;
    fiber_.resume_fiber();
    running_thread = nullptr;
    if (fiber_.is_finished()) {
      self_reference_.reset();
      if (joining_thread_ != nullptr) {
        joining_thread_->wake_thread(joining_thread_->wait_number_);
      }
    }
  }

  Process& process_;
  Fiber fiber_;
  // Keeps the stack until the body ends.
  std::shared_ptr<SimulatedThread> self_reference_;
  SimulatedThread* joining_thread_ = nullptr;
  uint64_t wait_number_ = 0;
  int held_mutex_count_ = 0;
};

class JoiningThread final : public Thread {
 public:
  explicit JoiningThread(std::shared_ptr<SimulatedThread> thread) : thread_(std::move(thread)) {}
  ~JoiningThread() override { thread_->join_thread(); }

 private:
  std::shared_ptr<SimulatedThread> thread_;
};

class SimulatedCondition final : public ConditionVariable {
 public:
  explicit SimulatedCondition(Process& process) : process_(process) {}

  void notify_all() override {
    for (SimulatedThread* thread : std::exchange(waiting_threads_, {})) {
      thread->wake_thread(thread->get_wait_number());
    }
  }

  bool wait_for_notification(std::unique_lock<std::mutex>& lock, Instant deadline) override {
    SimulatedThread& thread = SimulatedThread::get_blocking_thread();
    waiting_threads_.push_back(&thread);
    lock.unlock();
    thread.block_until(deadline);
    std::erase(waiting_threads_, &thread);
    lock.lock();
    return process_.get_time() < deadline;
  }

 private:
  Process& process_;
  std::vector<SimulatedThread*> waiting_threads_;
};

}  // namespace

AtomicSection::AtomicSection() { SimulatedThread::get_blocking_thread().count_held_mutexes(1); }

AtomicSection::~AtomicSection() { SimulatedThread::get_blocking_thread().count_held_mutexes(-1); }

Duration Random::draw_duration(Duration minimum, Duration maximum) {
  const double ratio = convert_to_seconds(maximum) / convert_to_seconds(minimum);
  return convert_to_duration(convert_to_seconds(minimum) *
                             std::pow(ratio, convert_to_unit_interval(draw_bits())));
}

void Scheduler::schedule_action(Duration delay, Process* owner, std::function<void()> action) {
  events_.emplace(time_ + delay, Event{owner, std::move(action)});
}

void Scheduler::run_until(const std::function<bool()>& is_done) {
  while (!is_done()) {
    check_invariant(!events_.empty(), "some action is scheduled");
    auto entry = events_.extract(events_.begin());
    time_ = entry.key();
    auto& [owner, action] = entry.mapped();
    if (owner != nullptr && (owner->is_killed() || owner->is_paused())) {
      // A killed process keeps its actions too, so that no destructor of its objects runs.
      owner->deferred_actions_.push_back(std::move(action));
      continue;
    }
    trace_hash_ = hash_keys(trace_hash_, time_.time_since_epoch().count(),
                            owner != nullptr ? compute_hash(owner->get_name()) : 0);
    running_process_ = owner;
    action();
    running_process_ = nullptr;
  }
}

void Process::resume_process() {
  if (--pause_count_ == 0) {
    // The threads wake in any order, so a timeout may fire before an earlier message is read.
    for (std::function<void()>& action : std::exchange(deferred_actions_, {})) {
      scheduler_.schedule_action(scheduler_.get_random().draw_duration(1us, 1ms), this, std::move(action));
    }
  }
}

void Process::start_detached_thread(std::function<void()> body) {
  SimulatedThread::start_thread(*this, [this, body = std::move(body)] {
    try {
      body();
    } catch (const std::exception& error) {
      report_violation("runtime", "a thread of {} threw: {}", name_, error.what());
    }
  });
}

void Process::sleep_for(Duration duration) {
  SimulatedThread::get_blocking_thread().block_until(get_time() + duration);
}

std::unique_ptr<Thread> Process::start_thread(const std::string& /*name*/, std::function<void()> body) {
  return std::make_unique<JoiningThread>(SimulatedThread::start_thread(*this, std::move(body)));
}

std::unique_ptr<ConditionVariable> Process::make_condition_variable() {
  return std::make_unique<SimulatedCondition>(*this);
}

// The linker's --wrap option sends this program's std::mutex calls here.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_mutex_trylock(pthread_mutex_t* mutex);
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (running_thread == nullptr) {
    return __real_pthread_mutex_lock(mutex);
  }
  running_thread->prepare_lock();
  running_thread->count_held_mutexes(1);
  if (__real_pthread_mutex_trylock(mutex) != 0) {
    report_violation("runtime", "a thread locks a mutex that it already holds");
  }
  return 0;
}

int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  const int result = __real_pthread_mutex_trylock(mutex);
  if (running_thread != nullptr && result == 0) {
    running_thread->count_held_mutexes(1);
  }
  return result;
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  if (running_thread != nullptr) {
    running_thread->count_held_mutexes(-1);
  }
  return __real_pthread_mutex_unlock(mutex);
}
}
// NOLINTEND(readability-identifier-naming)

}  // namespace halograph::simulation
