// The threads that plan layouts. They outlive a leader's term, because a dataset may block without a bound.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "common/ids.h"
#include "common/runtime.h"

namespace halograph {

// One thread at a time may use it. The destructor waits for the plans that have started.
class PlannerPool {
 public:
  // The second one lets a job proceed if its first plan is blocked for good.
  static constexpr int kMaxThreadsPerJob = 2;

  explicit PlannerPool(Runtime& runtime) : runtime_(runtime) {}
  ~PlannerPool();

  // Does not block. `plan` replaces the job's plan that has not started yet, and must not throw.
  void submit_plan(const std::string& job_id, std::function<void()> plan);

  // Returns whether this is the first failure to read the job's dataset for that generation.
  bool record_read_failure(const std::string& job_id, Generation generation) {
    return std::exchange(failed_generations_[job_id], generation) != generation;
  }

 private:
  struct Planner {
    std::string job_id;
    bool is_finished = false;
    std::unique_ptr<Thread> thread;
  };

  // Returns null, and finishes `planner`, if its job has no further plan.
  std::function<void()> take_next_plan(Planner& planner);

  Runtime& runtime_;
  std::map<std::string, std::optional<Generation>> failed_generations_;
  std::mutex mutex_;
  std::map<std::string, std::function<void()>> pending_plans_;
  std::list<Planner> planners_;
};

}  // namespace halograph
