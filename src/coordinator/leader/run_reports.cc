#include "coordinator/leader/run_reports.h"

#include <algorithm>

#include "common/error.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_profile.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

void update_condition_time(Instant& start_time, bool is_present, Instant now) {
  start_time = is_present ? std::min(start_time, now) : kNoDeadline;
}

void record_summary(Job& job, const proto::RunReport& report) {
  const proto::StepSummary& summary = report.summary();
  *change_record_in_memory(job).mutable_summary() = summary;
  for (const auto& [step, point] : report.history()) {
    if (step > job.history_step) {
      job.history[step] = point;
    }
  }
  add_history_points(job.history, report, job.history_step);
}

void record_cache_rebuild(ClusterState& state, Job& job) {
  if (job.record.totals().last_cache_rebuild_generation() == job.record.generation()) {
    return;
  }
  proto::JobTotals& totals = *change_record(state, job).mutable_totals();
  totals.set_last_cache_rebuild_generation(job.record.generation());
  totals.set_cache_rebuild_count(totals.cache_rebuild_count() + 1);
  totals.set_has_numerical_change(true);
  add_job_event(state, job, "rebuilt all boundary caches with one exact exchange");
}

void record_storage_errors(ClusterState& state, Job& job, PartitionStatus& status,
                           const proto::RunReport& report) {
  update_condition_time(status.checkpoint_error_time, !report.checkpoint_error().empty(), state.now);
  const Worker* target = find_worker(state, status.replica_target);
  update_condition_time(status.unexplained_error_time,
                        !report.checkpoint_error().empty() && target != nullptr && !is_worker_faulty(*target),
                        state.now);
  std::vector<std::string>& failed_targets = status.failed_replica_targets;
  if (target != nullptr && report.failed_replica_target() == status.replica_target &&
      (failed_targets.empty() || failed_targets.back() != status.replica_target)) {
    std::erase(failed_targets, status.replica_target);
    failed_targets.push_back(status.replica_target);
    status.target_fault_time = state.now;
    job.generation.replica_plan_version = 0;
  }
  // A leaving or faulty target is only a last resort, so the next checkpoint tries the others again.
  if (target != nullptr && !failed_targets.empty() && !is_worker_usable(state, *target) &&
      report.receipt().step() >= report.begun_checkpoint_step()) {
    failed_targets.clear();
    job.generation.replica_plan_version = 0;
  }
}

// No step compares the whole model state, so a memory error may show only in the receipts.
void record_divergence(ClusterState& state, Job& job, Step step) {
  const std::vector<PartitionId>& partitions = job.generation.commit_tracker.get_diverged_partitions();
  if (partitions.empty() || !job.generation.divergence_error.empty()) {
    return;
  }
  for (const PartitionId partition : partitions) {
    const std::string& name = get_member_name(job, partition);
    job.generation.divergence_error = fmt::format(
        "worker {} has another model state at step {} than other members; check its memory", name, step);
    if (Worker* worker = find_worker(state, name)) {
      record_worker_fault(state, *worker, job.generation.divergence_error);
    }
  }
  change_record(state, job).set_has_diverged_states(true);
  mark_job_changed(state, job);
}

// Only partition 0 knows whether the archived checkpoint lacks a history piece.
void clear_resolved_archive_error(ClusterState& state, Job& job, const proto::RunReport& report) {
  const auto& first_report = job.generation.partitions.front().report;
  if (!job.record.archive_error().empty() && shows_archived_step(report, get_committed_step(job)) &&
      first_report && first_report->archive_error().empty()) {
    set_archive_error(state, job, "");
  }
}

// The final checkpoint, or that of a move, replaces a pending one, whose files would otherwise take its
// space.
void release_abandoned_checkpoints(ClusterState& state, Job& job, const proto::RunReport& report) {
  const Step receipt_step = report.receipt().step();
  const Step step = receipt_step > get_committed_step(job) ? receipt_step : report.begun_checkpoint_step();
  if (step > job.generation.min_pending_step) {
    job.generation.min_pending_step = step;
    mark_retention_changed(state, job.record.job_id());
  }
}

}  // namespace

void apply_run_report(ClusterState& state, const Worker& worker, proto::RunReport report) {
  if (worker.job_id != report.job_id() || worker.partition != report.partition()) {
    return;
  }
  Job& job = state.jobs.at(worker.job_id);
  if (report.generation() != job.record.generation() ||
      find_member_process(state, job, report.partition()) == nullptr) {
    return;
  }
  PartitionStatus& status = job.generation.partitions.at(report.partition());
  bool is_notable = !status.report || status.report->phase() != report.phase() || worker.is_shutting_down;
  try {
    if (report.has_receipt() &&
        job.generation.commit_tracker.add_receipt(report.partition(), report.receipt())) {
      job.generation.receipts_complete_time = state.now;
      is_notable = true;
    }
  } catch (const Error& error) {
    finish_job(state, job, proto::JobRecord::FAILED, error.what());
    return;
  }
  record_divergence(state, job, report.receipt().step());
  release_abandoned_checkpoints(state, job, report);
  record_storage_errors(state, job, status, report);
  report.clear_receipt();
  if (report.has_summary()) {
    record_summary(job, report);
    report.clear_history();
  }
  if (report.rebuilt_caches()) {
    record_cache_rebuild(state, job);
  }
  update_condition_time(status.unreachable_time, !report.unreachable_partitions().empty(), state.now);
  update_condition_time(status.failure_time, report.phase() == proto::RunReport::FAILED, state.now);
  if (report.is_mesh_pending()) {
    status.mesh_pending_time = state.now;
  }
  if (report.opened_connection_count() > (status.report ? status.report->opened_connection_count() : 0)) {
    job.generation.last_connection_time = state.now;
  }
  report.set_step(std::max(report.step(), status.report ? status.report->step() : 0));
  status.report = std::move(report);
  status.report_time = state.now;
  record_rounds(state, job, status.report->partition(), status.report->round_batch());
  status.report->clear_round_batch();
  clear_resolved_archive_error(state, job, *status.report);
  if (is_notable) {
    state.pending.outdated_job_ids.insert(job.record.job_id());
  }
}

}  // namespace halograph
