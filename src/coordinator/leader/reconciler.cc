#include "coordinator/leader/reconciler.h"

#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/candidate_probes.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/dataset_comparison.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/holder_selection.h"
#include "coordinator/leader/job_resize.h"
#include "coordinator/leader/job_supervisor.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/rebalancer.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/scheduler.h"
#include "coordinator/leader/scheduling_state.h"
#include "coordinator/leader/spare_prefetch.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_registry.h"

namespace halograph {
namespace {

void reconcile_job(ClusterState& state, Job& job) {
  // Whatever marked the job may have changed its files.
  if (!is_job_unfinished(job)) {
    state.repair_backlog.insert(job.record.job_id());
  } else if (state.repair_job_ids.insert(job.record.job_id()).second) {
    job.repair.start_time = state.now;
  }
  if (job.record.state() == proto::JobRecord::UPLOADING) {
    return;
  }
  // A short job would otherwise wait for the next periodic check.
  if (job.record.awaits_dataset_comparison() && is_awaiting_success(job)) {
    compare_job_dataset(state, job);
  }
  advance_checkpoints(state, job);
  renew_pause_checkpoint(state, job);
  advance_cancellation(state, job);
  advance_automatic_stop(state, job);
  if (job.record.state() == proto::JobRecord::ACTIVE) {
    supervise_job(state, job);
  }
  advance_resize(state, job);
}

void reconcile_marked_jobs(ClusterState& state) {
  while (!state.pending.outdated_job_ids.empty()) {
    const auto job = state.jobs.find(
        state.pending.outdated_job_ids.extract(state.pending.outdated_job_ids.begin()).value());
    if (job != state.jobs.end()) {
      reconcile_job(state, job->second);
    }
  }
}

void delete_expired_uploads(ClusterState& state) {
  if (state.now < state.next_upload_check_time) {
    return;
  }
  state.next_upload_check_time = state.now + get_timeouts(state).lease;
  std::vector<std::string> upload_ids;
  for (const auto& [job_id, job] : state.jobs) {
    if (job.record.state() == proto::JobRecord::UPLOADING &&
        state.now - job.queue_time > Timeouts::kUploadExpiry) {
      upload_ids.push_back(job_id);
    }
  }
  for (const std::string& upload_id : upload_ids) {
    delete_job(state, upload_id);
  }
}

}  // namespace

void reconcile_cluster(ClusterState& state) {
  if (state.rollback_guard.is_active) {
    update_rollback_guard(state);
  }
  if (state.rollback_guard.is_active) {
    return;
  }
  update_confirmed_index(state);
  advance_holder_change(state);
  if (state.pending.outdated_job_ids.empty() && !state.pending.is_schedule_outdated) {
    return;
  }
  reconcile_marked_jobs(state);
  while (std::exchange(state.pending.is_schedule_outdated, false)) {
    // Active jobs take the spares that they need before the queue does.
    for (const std::string& job_id : state.unfinished_job_ids) {
      if (const Job& job = state.jobs.at(job_id);
          job.record.state() == proto::JobRecord::ACTIVE || has_final_manifest(job)) {
        state.pending.outdated_job_ids.insert(job_id);
      }
    }
    reconcile_marked_jobs(state);
    schedule_queued_jobs(state);
    reconcile_marked_jobs(state);
  }
  update_shutdown_permission(state);
}

void run_periodic_checks(ClusterState& state) {
  if (state.rollback_guard.is_active) {
    return;
  }
  update_exclusions(state);
  account_run_time(state);
  compare_dataset_copies(state);
  state.pending.is_schedule_outdated = true;
  reconcile_cluster(state);
  for (const std::string& job_id : std::set(state.unfinished_job_ids)) {
    consider_rebalance(state, state.jobs.at(job_id));
  }
  plan_spare_prefetches(state);
  plan_candidate_probes(state);
  repair_replicas(state);
  unregister_expired_workers(state);
  plan_holder_change(state);
  delete_expired_uploads(state);
  remove_expired_download_leases(state);
}

}  // namespace halograph
