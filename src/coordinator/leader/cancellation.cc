#include "coordinator/leader/cancellation.h"

#include <fmt/format.h>

#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"

namespace halograph {
namespace {

constexpr int kSaveTimeoutInFailureTimeouts = 30;

Step compute_reached_step(const Job& job) {
  return std::max(job.record.cancellation().reached_step(), compute_job_step(job).value_or(0));
}

void finish_cancellation(ClusterState& state, Job& job, const std::string& user) {
  std::string reason = "cancelled by " + user;
  const Step committed_step = get_committed_step(job);
  if (committed_step > std::max<Step>(get_saved_step(job), 0)) {
    reason += fmt::format("; step {} was not saved yet, and will be once two machines store its manifest",
                          committed_step);
  }
  if (const Step step = compute_reached_step(job); step > committed_step) {
    reason += fmt::format("; steps {} to {} were not saved", committed_step + 1, step);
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
    revise_manifest(state, job);
  }
}

void advance_cancellation(ClusterState& state, Job& job) {
  if (!job.record.has_cancellation()) {
    return;
  }
  Instant& deadline = job.generation.cancellation_deadline;
  deadline = std::min(deadline, state.now + kSaveTimeoutInFailureTimeouts * get_failure_timeout(state));
  job.record.mutable_cancellation()->set_reached_step(compute_reached_step(job));
  const bool is_saving = is_generation_training(job) && !job.generation.outage && job.stall_reason.empty() &&
                         get_saved_step(job) < job.record.cancellation().step();
  // A committed checkpoint needs no generation to become saved, and the commit of a final one has ended it.
  const bool is_storing_manifest = job.manifest && !is_manifest_saved(job) && has_two_live_machines(state) &&
                                   !has_lasted(state, job.repair.start_time, get_failure_timeout(state));
  if ((!is_saving && !is_storing_manifest) || state.now >= deadline) {
    finish_cancellation(state, job, job.record.cancellation().user());
  }
}

bool is_job_pausing(const Job& job) {
  return job.record.has_cancellation() ||
         (job.generation.move && job.generation.move->phase == Move::Phase::kSaving);
}

}  // namespace halograph
