#include "coordinator/leader/cancellation.h"

#include <fmt/format.h>

#include "coordinator/leader/job_lifecycle.h"

namespace halograph {
namespace {

constexpr int kSaveTimeoutInFailureTimeouts = 30;

void finish_cancellation(ClusterState& state, Job& job, const std::string& user) {
  std::string reason = "cancelled by " + user;
  if (const Step step = compute_job_step(job).value_or(0); step > get_committed_step(job)) {
    reason += fmt::format("; steps {} to {} were not saved", get_committed_step(job) + 1, step);
  }
  finish_job(state, job, proto::JobRecord::CANCELLED, reason);
}

}  // namespace

void cancel_job(ClusterState& state, Job& job, const std::string& user, bool saves_first) {
  if (!saves_first) {
    finish_cancellation(state, job, user);
  } else if (!job.record.has_cancellation()) {
    const Step step =
        is_job_pausing(job) ? job.record.requested_checkpoint_step() : request_checkpoint(state, job);
    job.record.mutable_cancellation()->set_user(user);
    job.record.mutable_cancellation()->set_step(step);
    mark_job_changed(state, job);
  }
}

void advance_cancellation(ClusterState& state, Job& job) {
  if (!job.record.has_cancellation()) {
    return;
  }
  Instant& deadline = job.generation.cancellation_deadline;
  deadline = std::min(deadline, state.now + kSaveTimeoutInFailureTimeouts * get_failure_timeout(state));
  const bool is_saving = is_generation_training(job) && !job.generation.outage && job.stall_reason.empty() &&
                         get_saved_step(job) < job.record.cancellation().step();
  if (!is_saving || state.now >= deadline) {
    finish_cancellation(state, job, job.record.cancellation().user());
  }
}

bool is_job_pausing(const Job& job) {
  return job.record.has_cancellation() ||
         (job.generation.move && job.generation.move->phase == Move::Phase::kSaving);
}

}  // namespace halograph
