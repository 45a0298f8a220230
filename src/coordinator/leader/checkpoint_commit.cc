#include "coordinator/leader/checkpoint_commit.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "common/error.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_statistics.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/unsaved_commit.h"
#include "coordinator/policy/replica_policy.h"
#include "training/model_state.h"

namespace halograph {
namespace {

// Every partition tries to archive before it sends its receipt, so the reports show the outcome.
std::string find_archive_error(const Job& job, Step step) {
  bool is_archived = job.config.archive_directory.empty();
  // It says that the step is archived, so every other error precedes it.
  std::string history_error;
  for (const PartitionStatus& partition : job.generation.partitions) {
    if (!partition.report->archive_error().empty()) {
      std::string error = fmt::format("worker {}: {}", get_member_name(job, partition.report->partition()),
                                      partition.report->archive_error());
      if (!partition.report->archive_lacks_only_history()) {
        return error;
      }
      history_error = std::move(error);
    }
    is_archived |= shows_archived_step(*partition.report, step);
  }
  return is_archived ? history_error
                     : fmt::format(
                           "archive step {}: no worker found all pieces in {}; expected a directory "
                           "that all workers share",
                           step, job.config.archive_directory);
}

void commit_summary(ClusterState& state, Job& job, const proto::Receipt& checkpoint) {
  const proto::RunReport& report = *job.generation.partitions.front().report;
  if (checkpoint.is_final()) {
    *change_record(state, job).mutable_committed_summary() = job.record.summary();
  } else if (report.snapshot_step() == checkpoint.step()) {
    *change_record(state, job).mutable_committed_summary() = report.snapshot_summary();
  }
}

void commit_checkpoint(ClusterState& state, Job& job, const proto::Receipt& checkpoint) {
  proto::Manifest manifest;
  manifest.set_job_id(job.record.job_id());
  manifest.set_step(checkpoint.step());
  manifest.set_generation(job.record.generation());
  manifest.set_is_final(checkpoint.is_final());
  *manifest.mutable_pieces() = checkpoint.pieces();
  *manifest.mutable_partition_map() = job.record.layout().partition_map();
  manifest.set_config_json(job.record.config_json());
  manifest.set_dataset_checksum(job.record.dataset_checksum());
  if (!has_unsaved_commit(job)) {
    *change_record(state, job).mutable_saved_summary() = job.record.committed_summary();
  }
  commit_summary(state, job, checkpoint);
  *change_record(state, job).mutable_totals()->mutable_committed_statistics() = compute_job_statistics(job);
  change_record(state, job).set_has_diverged_states(false);
  job.failures = {};
  if (std::ranges::any_of(checkpoint.pieces(), is_cache_piece)) {
    job.checkpoint_cost_seconds = 0;
    for (const PartitionStatus& partition : job.generation.partitions) {
      job.checkpoint_cost_seconds =
          std::max(job.checkpoint_cost_seconds, partition.report->checkpoint_cost_seconds());
    }
  } else {
    add_job_event(state, job, fmt::format("continuing from the survivors' step {}", checkpoint.step()));
  }
  set_archive_error(state, job, find_archive_error(job, checkpoint.step()));
  if (manifest.is_final()) {
    job.generation.is_inherited = false;  // The final step is the highest.
    const Instant deadline = job.generation.further_replica_deadline;
    end_generation(state, job);
    job.generation.further_replica_deadline = deadline;
  }
  commit_manifest(state, job, std::move(manifest));
}

void mark_manifest_saved(ClusterState& state, Job& job) {
  auto& saved = *change_record(state, job).mutable_saved_checkpoints();
  // Initial weights are not a checkpoint to keep.
  const bool replaces_last =
      !saved.empty() && (saved.rbegin()->generation() == 0 || saved.rbegin()->step() == job.manifest->step());
  if (replaces_last) {
    saved.RemoveLast();
  }
  proto::CheckpointId& checkpoint = *saved.Add();
  checkpoint.set_step(job.manifest->step());
  checkpoint.set_generation(job.manifest->generation());
  checkpoint.set_piece_count(std::ranges::count(job.manifest->pieces(), false, is_history_piece));
  saved.DeleteSubrange(0, std::max(0, saved.size() - static_cast<int>(job.config.keep_checkpoints)));
  job.previous_manifest.reset();
  proto::JobRecord& record = change_record(state, job);
  record.set_is_saved_step_unknown(false);
  record.clear_saved_summary();
  // The saved manifest supersedes theirs on any worker.
  auto& revoked = *record.mutable_revoked_commits();
  revoked.erase(std::remove_if(revoked.begin(), revoked.end(),
                               [&](const auto& commit) { return commit.step() <= job.manifest->step(); }),
                revoked.end());
  if (!is_awaiting_success(job)) {
    job.generation.further_replica_deadline = kNoDeadline;
  }
  if (job.manifest->generation() > 0) {
    add_job_event(state, job, fmt::format("{}{}", kSavedStepEventPrefix, job.manifest->step()));
  }
  mark_members_outdated(state, job);
  mark_job_changed(state, job);
}

// Returns whether the checkpoint may advance. Copies that cannot be made delay it only once, for a timeout.
bool wait_for_further_replicas(ClusterState& state, Job& job, const PieceList& pieces, bool are_placed) {
  Instant& deadline = job.generation.further_replica_deadline;
  if (are_placed) {
    deadline = state.now < deadline ? kNoDeadline : deadline;
    return true;
  }
  const auto model = std::ranges::find(pieces, kModelPieceName, &proto::Piece::name);
  // While the members wait for the save, it allows for only one of the three attempts.
  const bool is_blocking =
      has_unsaved_survivor_step(job) || is_job_pausing(job) || state.is_shutdown_checkpoint_pending;
  const Duration timeout = get_further_replica_timeout(state, model->byte_count()) / (is_blocking ? 3 : 1);
  deadline = std::min(deadline, state.now + timeout);
  return state.now >= deadline;
}

// The save frees the previous checkpoint, so it relies on the present inventories, not on those of the
// commit.
void advance_save(ClusterState& state, Job& job) {
  const PieceList& pieces = job.manifest->pieces();
  if (is_confirmation_stored(state, job.manifest_index) &&
      spans_machines(state.replicas.get_manifest_holders(*job.manifest), kSavedMachineCount) &&
      find_unreplicated_piece(state, job) == nullptr &&
      wait_for_further_replicas(state, job, pieces,
                                are_new_pieces_placed(state, job, pieces, job.previous_manifest))) {
    mark_manifest_saved(state, job);
  } else {
    plan_manifest_copies(state, job);
  }
}

// No job succeeds while its weights or results are unreadable.
void advance_success(ClusterState& state, Job& job) {
  if (has_missing_piece(job) || !has_live_parameters(state, job, *job.manifest)) {
    job.generation.further_replica_deadline = kNoDeadline;
    return;
  }
  const bool are_placed = are_final_files_placed(state, job);
  if (!wait_for_further_replicas(state, job, job.manifest->pieces(), are_placed) ||
      job.record.awaits_dataset_comparison()) {
    return;
  }
  if (!are_placed) {
    add_job_event(state, job, "further replicas of the final weights are overdue; check the workers' links");
  }
  finish_job(state, job, proto::JobRecord::SUCCEEDED, "");
}

void advance_commit(ClusterState& state, Job& job, const proto::Receipt& checkpoint) {
  const bool is_overdue =
      has_lasted(state, job.generation.receipts_complete_time, get_timeouts(state).failure);
  // It replaces an unsaved commit only if repair cannot complete that one.
  if (has_unsaved_commit(job) && !has_missing_piece(job) &&
      !(is_overdue && find_unreplicated_piece(state, job) != nullptr)) {
    return;
  }
  // The only holder of a history piece may be live, but unable to reach any other worker.
  if (!is_checkpoint_replicated(state.replicas, job.record.job_id(), checkpoint, job.manifest,
                                /*awaits_history=*/!is_overdue)) {
    return;
  }
  // After a power cut, a committed step may count as saved, so its weights have all their replicas first.
  const bool was_waiting = job.generation.further_replica_deadline != kNoDeadline;
  if (wait_for_further_replicas(state, job, checkpoint.pieces(),
                                are_new_pieces_placed(state, job, checkpoint.pieces(), job.manifest))) {
    commit_checkpoint(state, job, checkpoint);
  } else if (was_waiting) {
    return;
  }
  repair_job_replicas(state, job);
}

}  // namespace

void advance_checkpoints(ClusterState& state, Job& job) {
  resolve_missing_pieces(state, job);
  if (has_unsaved_commit(job)) {
    advance_save(state, job);
  }
  if (is_awaiting_success(job) && is_manifest_saved(job)) {
    advance_success(state, job);
  }
  if (const proto::Receipt* checkpoint = get_uncommitted_checkpoint(job)) {
    advance_commit(state, job, *checkpoint);
  }
}

const proto::Receipt* get_uncommitted_checkpoint(const Job& job) {
  const std::optional<proto::Receipt>& checkpoint = job.generation.commit_tracker.get_complete_checkpoint();
  // Workers may delete a released checkpoint at any time, whatever their latest inventories show.
  if (!checkpoint || checkpoint->step() < job.generation.min_pending_step) {
    return nullptr;
  }
  if (!job.manifest) {
    return &*checkpoint;
  }
  // A generation that starts at the last step adds the results without a further step.
  const bool adds_results = checkpoint->is_final() && checkpoint->step() == job.manifest->step() &&
                            job.record.generation() > job.manifest->generation();
  return checkpoint->step() > job.manifest->step() || adds_results ? &*checkpoint : nullptr;
}

void commit_manifest(ClusterState& state, Job& job, proto::Manifest manifest) {
  for (proto::Piece& piece : *manifest.mutable_pieces()) {
    set_replicas(piece, state.replicas.get_piece_holders(job.record.job_id(), piece));
  }
  if (has_unsaved_commit(job)) {
    record_revoked_commit(state, job);
  } else {
    job.previous_manifest = std::move(job.manifest);
  }
  job.manifest = std::move(manifest);
  job.missing_piece_time = kNoDeadline;
  job.repair.start_time = state.now;
  job.manifest_index = request_job_confirmation(state, job);
  revise_manifest(state, job);
}

void commit_uploaded_manifest(ClusterState& state, Job& job, proto::Manifest manifest) {
  // Initial weights are not reported as a saved step.
  if (!job.config.archive_directory.empty() && manifest.generation() > 0) {
    set_archive_error(state, job,
                      fmt::format("step {} was uploaded, so it is not in {}; keep its source until the job "
                                  "has archived its next checkpoint",
                                  manifest.step(), job.config.archive_directory));
  }
  commit_manifest(state, job, std::move(manifest));
}

void revise_manifest(ClusterState& state, Job& job) {
  // A revision thus exceeds those that a rollback has lost, which a late worker may still hold.
  job.manifest->set_revision(std::max(job.manifest->revision() + 1, state.record.leader_term()));
  job.is_manifest_changed = true;
  mark_job_changed(state, job);
  plan_manifest_copies(state, job);
}

bool shows_archived_step(const proto::RunReport& report, Step step) {
  return report.has_archived_checkpoint() && report.archived_checkpoint().step() >= step;
}

void set_archive_error(ClusterState& state, Job& job, const std::string& error) {
  if (error.empty() != job.record.archive_error().empty()) {
    add_job_event(state, job, error.empty() ? "the archive is up to date again" : "cannot archive: " + error);
  }
  change_record(state, job).set_archive_error(abbreviate_text(error, kMaxReasonBytes));
}

void set_replicas(proto::Piece& piece, const Holders& holders) {
  piece.clear_replicas();
  for (const auto& [worker, machine] : holders) {
    proto::Replica& replica = *piece.add_replicas();
    replica.set_worker(worker);
    replica.set_machine(machine);
  }
}

}  // namespace halograph
