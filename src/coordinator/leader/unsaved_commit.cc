#include "coordinator/leader/unsaved_commit.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {
namespace {

const Holders& get_holders(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  return state.replicas.get_piece_holders(job.record.job_id(), piece);
}

bool is_results_piece(const proto::Piece& piece) { return !is_restorable_piece(piece); }

// A job without a saved checkpoint can start again, unless it has started from an upload.
bool is_previous_step_restorable(const ClusterState& state, const Job& job) {
  return job.previous_manifest ? has_live_parameters(state, job, *job.previous_manifest)
                               : job.record.has_saved_summary();
}

// No step needs a history piece, so it is required only while the save would delete its records' other copy.
bool is_required_for_save(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  return !is_history_piece(piece) ||
         (!is_saved_history_piece(piece, job.previous_manifest) && is_previous_step_restorable(state, job));
}

// Whether the piece can be recomputed, has no live holder, and was last known to be on enough machines.
bool is_saved_on_absent_holders(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  if (!is_recomputable_piece(piece) || !get_holders(state, job, piece).empty()) {
    return false;
  }
  Holders holders = list_absent_replicas(state, job, piece);
  std::erase_if(holders, [&](const auto& holder) { return !state.workers.contains(holder.first); });
  return spans_machines(holders, kSavedMachineCount);
}

std::vector<proto::Piece> list_missing_pieces(const ClusterState& state, const Job& job) {
  std::vector<proto::Piece> pieces;
  const bool is_unsaved = has_unsaved_commit(job);
  if (is_unsaved || is_awaiting_success(job)) {
    std::ranges::copy_if(job.manifest->pieces(), std::back_inserter(pieces), [&](const proto::Piece& piece) {
      return get_holders(state, job, piece).empty() &&
             (is_unsaved ? is_required_for_save(state, job, piece) : is_results_piece(piece));
    });
  }
  return pieces;
}

void revoke_commit(ClusterState& state, Job& job, const proto::Piece& missing_piece) {
  if (is_job_unfinished(job)) {
    requeue_job(state, job);
  }
  const Step revoked_step = job.manifest->step();
  proto::JobRecord& record = change_record(state, job);
  record_revoked_commit(state, job);
  job.manifest = std::exchange(job.previous_manifest, std::nullopt);
  job.is_manifest_changed = false;
  *record.mutable_committed_summary() = record.saved_summary();
  record.clear_saved_summary();
  record.set_is_saved_step_unknown(false);
  raise_generation(state, job);
  job.generation = {};
  job.repair.manifest_targets.clear();
  job.manifest_index = request_job_confirmation(state, job);
  add_job_event(state, job,
                fmt::format("piece {} of step {} has no replica, and that step was not saved; returning to "
                            "step {}",
                            missing_piece.name(), revoked_step, get_committed_step(job)));
  mark_job_changed(state, job);
}

// Only a final manifest of first_generation or a later one completes the job.
void repeat_final_checkpoint(ClusterState& state, Job& job, const proto::Piece& missing_piece) {
  requeue_job(state, job);
  change_record(state, job).set_first_generation(job.record.generation() + 1);
  change_record(state, job).set_accepts_fewer_workers(true);
  add_job_event(state, job,
                fmt::format("piece {} of the final step {} has no replica; computing the results again",
                            missing_piece.name(), job.manifest->step()));
}

// An aborted generation has a higher number but no running member, and restores_caches is its predecessor's.
bool has_started_without_caches(const Job& job) {
  return !job.record.restores_caches() &&
         std::ranges::any_of(job.record.members(),
                             [](const proto::JobMember& member) { return member.incarnation() != 0; });
}

// The caches of some partitions are of no use without the others, and neither are their results.
void drop_pieces_of_kind(ClusterState& state, Job& job, const proto::Piece& missing_piece) {
  const bool is_cache = is_cache_piece(missing_piece);
  auto& pieces = *job.manifest->mutable_pieces();
  pieces.erase(std::remove_if(pieces.begin(), pieces.end(), is_cache ? is_cache_piece : is_results_piece),
               pieces.end());
  job.manifest->set_is_final(job.manifest->is_final() && is_cache);
  add_job_event(state, job,
                fmt::format("piece {} of step {} has no replica; saving that step without its {}",
                            missing_piece.name(), job.manifest->step(), is_cache ? "caches" : "results"));
  revise_manifest(state, job);
}

}  // namespace

const proto::Piece* find_unreplicated_piece(const ClusterState& state, const Job& job) {
  // A step that may have been reported as saved blocks the job's progress replies. It does not wait longer
  // for the holders of a cache or result, which had it at the commit, and which a recovery may still use.
  const bool awaits_absent_holders =
      !job.record.is_saved_step_unknown() ||
      !has_lasted(state, job.missing_piece_time, get_timeouts(state).grace_period);
  const auto piece = std::ranges::find_if(job.manifest->pieces(), [&](const proto::Piece& candidate) {
    return !spans_machines(get_holders(state, job, candidate), kSavedMachineCount) &&
           is_required_for_save(state, job, candidate) &&
           (awaits_absent_holders || !is_saved_on_absent_holders(state, job, candidate));
  });
  return piece == job.manifest->pieces().end() ? nullptr : &*piece;
}

void resolve_missing_pieces(ClusterState& state, Job& job) {
  const std::vector<proto::Piece> pieces = list_missing_pieces(state, job);
  job.is_commit_lost = false;
  // While almost all workers are down, the holders are as likely to return as any other.
  job.missing_piece_time = pieces.empty()                 ? kNoDeadline
                           : has_two_live_machines(state) ? std::min(job.missing_piece_time, state.now)
                                                          : state.now;
  // Members re-create the lost files of their pending checkpoint within the shortest wait.
  const Timeouts timeouts = get_timeouts(state);
  if (!has_lasted(state, job.missing_piece_time, timeouts.min_wait)) {
    return;
  }
  const proto::Piece& piece = *std::ranges::min_element(pieces, {}, [](const proto::Piece& candidate) {
    return std::pair(is_recomputable_piece(candidate), is_cache_piece(candidate));
  });
  const bool is_lost = compute_piece_availability(state, job, piece).state == DataState::kLost;
  const bool is_overdue = has_lasted(state, job.missing_piece_time, timeouts.grace_period);
  const bool is_running = job.record.is_generation_running();
  const bool is_later_generation = job.record.generation() > job.manifest->generation();
  if (!is_recomputable_piece(piece)) {
    // After a rollback of the store, the step may have been reported as saved, so its holders are awaited.
    const bool may_give_up_holders = is_job_unfinished(job) && !job.record.is_saved_step_unknown();
    if (is_previous_step_restorable(state, job) && (is_lost || (is_overdue && may_give_up_holders))) {
      revoke_commit(state, job, piece);
    } else {
      job.is_commit_lost = is_lost;
    }
  } else if (is_awaiting_success(job)) {
    if (is_lost || is_overdue) {
      is_cache_piece(piece) ? drop_pieces_of_kind(state, job, piece)
                            : repeat_final_checkpoint(state, job, piece);
    }
  } else if (is_running && is_later_generation ? is_lost || has_started_without_caches(job)
                                               : is_lost && !is_running) {
    drop_pieces_of_kind(state, job, piece);
  }
  if (list_missing_pieces(state, job).empty()) {
    job.missing_piece_time = kNoDeadline;
  }
}

bool has_missing_piece(const Job& job) { return job.missing_piece_time != kNoDeadline; }

void record_revoked_commit(ClusterState& state, Job& job) {
  proto::CheckpointId& commit = *change_record(state, job).add_revoked_commits();
  commit.set_step(job.manifest->step());
  commit.set_generation(job.manifest->generation());
}

bool is_commit_revoked(const Job& job, Step step, Generation generation) {
  return std::ranges::any_of(job.record.revoked_commits(), [&](const proto::CheckpointId& commit) {
    return commit.step() == step && commit.generation() == generation;
  });
}

}  // namespace halograph
