#include "coordinator/leader/planner_pool.h"

#include <algorithm>
#include <vector>

namespace halograph {

PlannerPool::~PlannerPool() {
  const std::lock_guard lock(mutex_);
  pending_plans_.clear();
}

void PlannerPool::submit_plan(const std::string& job_id, std::function<void()> plan) {
  // They are joined after the mutex is released.
  std::vector<std::unique_ptr<Thread>> finished_threads;
  std::unique_lock lock(mutex_);
  for (Planner& planner : planners_) {
    if (planner.is_finished) {
      finished_threads.push_back(std::move(planner.thread));
    }
  }
  planners_.remove_if([](const Planner& planner) { return planner.is_finished; });
  pending_plans_[job_id] = std::move(plan);
  if (std::ranges::count(planners_, job_id, &Planner::job_id) >= kMaxThreadsPerJob) {
    return;
  }
  lock.unlock();
  std::list<Planner> added(1);
  added.front().job_id = job_id;
  added.front().thread = runtime_.start_thread("planner", [this, &planner = added.front()] {
    while (const std::function<void()> next_plan = take_next_plan(planner)) {
      next_plan();
    }
  });
  planners_.splice(planners_.end(), added);
}

std::function<void()> PlannerPool::take_next_plan(Planner& planner) {
  const std::lock_guard lock(mutex_);
  auto entry = pending_plans_.extract(planner.job_id);
  planner.is_finished = entry.empty();
  return entry ? std::move(entry.mapped()) : nullptr;
}

}  // namespace halograph
