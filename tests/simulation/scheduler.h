// Virtual time and seeded scheduling. All simulated threads are fibers on the one thread of the simulation.
//
// A fiber may be preempted before any mutex lock while it holds no other. A killed process is never scheduled
// again and nothing of it is destroyed, as with SIGKILL, so each seed runs in an operating system process of
// its own (seed_runner.h).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/random.h"
#include "common/runtime.h"

namespace halograph::simulation {

using namespace std::chrono_literals;

// Gives the same sequence with every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  uint64_t draw_bits() { return hash_keys(seed_, draw_count_++); }
  bool draw_chance(double probability) { return convert_to_unit_interval(draw_bits()) < probability; }
  // Both limits are inclusive.
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(convert_to_index(draw_bits(), maximum - minimum + 1));
  }
  // Uniform in the logarithm, so every order of magnitude is equally likely.
  Duration draw_duration(Duration minimum, Duration maximum);

  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements.at(convert_to_index(draw_bits(), elements.size()));
  }

 private:
  uint64_t seed_;
  uint64_t draw_count_ = 0;
};

// While one exists, the calling thread is not preempted, so a checker sees a single instant.
class AtomicSection {
 public:
  AtomicSection();
  AtomicSection(const AtomicSection&) = delete;
  ~AtomicSection();
};

class Process;

class Scheduler {
 public:
  Scheduler(uint64_t seed, double preemption_probability)
      : random_(seed), preemption_probability_(preemption_probability) {}

  Instant get_time() const { return time_; }
  Random& get_random() { return random_; }
  double get_preemption_probability() const { return preemption_probability_; }

  // `action` must not block. With an `owner`, it waits while that is paused and is dropped once it is killed.
  void schedule_action(Duration delay, Process* owner, std::function<void()> action);

  // Runs actions in the order of their times until `is_done` returns true.
  void run_until(const std::function<bool()>& is_done);

  // Null outside the actions of a process.
  const Process* get_running_process() const { return running_process_; }

  // Covers the time and the owner of every action so far.
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    Process* owner;
    std::function<void()> action;
  };

  Random random_;
  double preemption_probability_;
  // Far from zero, like a real monotonic clock.
  Instant time_{1h};
  std::multimap<Instant, Event> events_;
  Process* running_process_ = nullptr;
  uint64_t trace_hash_ = 0;
};

// One start of a worker or coordinator.
class Process final : public Runtime {
 public:
  Process(Scheduler& scheduler, std::string name) : scheduler_(scheduler), name_(std::move(name)) {}

  const std::string& get_name() const { return name_; }
  Scheduler& get_scheduler() { return scheduler_; }
  bool is_killed() const { return is_killed_; }
  bool is_paused() const { return pause_count_ > 0; }

  void kill_process() { is_killed_ = true; }
  // Pauses nest.
  void pause_process() { ++pause_count_; }
  void resume_process();

  // Starts a thread that nobody joins.
  void start_detached_thread(std::function<void()> body);

  Instant get_time() override { return scheduler_.get_time(); }
  void sleep_for(Duration duration) override;
  std::unique_ptr<Thread> start_thread(const std::string& name, std::function<void()> body) override;
  std::unique_ptr<ConditionVariable> make_condition_variable() override;
  uint64_t generate_random_number() override { return scheduler_.get_random().draw_bits(); }

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  std::string name_;
  bool is_killed_ = false;
  int pause_count_ = 0;
  std::vector<std::function<void()>> deferred_actions_;
};

}  // namespace halograph::simulation
