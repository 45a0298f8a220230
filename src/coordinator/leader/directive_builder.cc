#include "coordinator/leader/directive_builder.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "checkpoint/cache_segments.h"
#include "checkpoint/manifest.h"
#include "checkpoint/retention.h"
#include "coordinator/leader/cancellation.h"
#include "coordinator/leader/data_availability.h"
#include "coordinator/leader/download_leases.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_moves.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/network_cut.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/unsaved_commit.h"
#include "training/continuation.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// They keep a directive far below kMaxMessageBytes. The rest follow as these are done.
constexpr int kMaxManifestCount = 8;
constexpr int kMaxCopyOrderCount = 64;
constexpr int kMaxVerificationCount = 64;

proto::Assignment make_assignment(const ClusterState& state, const Job& job, Generation generation,
                                  PartitionId partition, const proto::Layout& layout) {
  proto::Assignment assignment;
  assignment.set_job_id(job.record.job_id());
  assignment.set_generation(generation);
  assignment.set_partition(partition);
  assignment.set_stop_step(get_replay_stop_step(job));
  assignment.set_replay_end_step(get_replay_end_step(job));
  assignment.set_config_json(job.record.config_json());
  assignment.set_recomputes_activations(job.record.layout().recomputes_activations());
  assignment.set_has_diverged_states(job.record.has_diverged_states());
  assignment.set_archive_marker_id(job.record.archive_marker_id());
  assignment.set_dataset_location(job.record.dataset_location());
  assignment.mutable_dataset_roots()->Assign(state.config.dataset_roots.begin(),
                                             state.config.dataset_roots.end());
  assignment.set_dataset_checksum(job.record.dataset_checksum());
  // Later, a copy may have been updated since the submission.
  assignment.set_is_dataset_version_assumed(job.record.is_dataset_version_assumed() &&
                                            get_committed_step(job) <= 0);
  *assignment.mutable_partition_map() = layout.partition_map();
  return assignment;
}

// A network cut may separate the partition from all of a few holders. So the sources include a member of the
// generation, which it must reach anyway, or else a holder that the job does not avoid.
std::vector<proto::Member> list_restore_sources(const ClusterState& state, const Job& job,
                                                const proto::Piece& piece, PartitionId partition) {
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  std::vector<proto::Member> sources = list_source_members(state, holders, partition);
  for (const bool requires_member : {true, false}) {
    const auto is_reachable = [&](const std::string& name) {
      const Worker& worker = state.workers.at(name);
      return requires_member ? worker.job_id == job.record.job_id()
                             : describe_separated_worker(worker, job).empty();
    };
    if (std::ranges::any_of(sources, is_reachable, &proto::Member::worker)) {
      break;
    }
    Holders reachable_holders = holders;
    std::erase_if(reachable_holders, [&](const auto& holder) { return !is_reachable(holder.first); });
    if (!reachable_holders.empty()) {
      sources.push_back(list_source_members(state, reachable_holders, partition).front());
      break;
    }
  }
  return sources;
}

// One partition reads each piece: its block's if the block map is the same. The workers pass other rows on.
std::vector<const proto::Piece*> select_embeddings_pieces(const proto::Manifest& manifest,
                                                          const proto::Assignment& assignment) {
  std::vector<const proto::Piece*> pieces;
  if (std::ranges::none_of(manifest.pieces(), is_embeddings_piece)) {
    return pieces;
  }
  const proto::PartitionMap& map = assignment.partition_map();
  const auto placement = is_same_block_map(manifest.partition_map(), map)
                             ? get_block_partitions(decode_partition_map(map))
                             : std::vector<PartitionId>();
  for (const proto::Piece& piece : manifest.pieces()) {
    if (const std::optional<uint32_t> index = find_embeddings_index(piece);
        index && (*index < placement.size() ? placement[*index] : *index % map.partition_count()) ==
                     assignment.partition()) {
      pieces.push_back(&piece);
    }
  }
  return pieces;
}

// Lists only the pieces that this partition reads, or repeats in its receipts.
void add_restore_manifest(const ClusterState& state, const Job& job, proto::Assignment& assignment) {
  proto::Manifest& manifest = *assignment.mutable_restore_manifest();
  manifest.set_job_id(job.record.job_id());
  manifest.set_step(job.manifest->step());
  manifest.set_generation(job.manifest->generation());
  manifest.set_dataset_checksum(job.record.dataset_checksum());
  if (job.record.has_upload_settings()) {
    *assignment.mutable_restored_settings() = job.record.upload_settings();
  } else if (const std::string& saved = job.manifest->config_json();
             !saved.empty() && saved != job.record.config_json()) {
    *assignment.mutable_restored_settings() = make_applied_settings(
        replace_automatic_numbers(parse_job_config(nlohmann::json::parse(saved)), job.config));
  }
  std::vector<const proto::Piece*> pieces = {find_piece(*job.manifest, kModelPieceName)};
  std::ranges::copy(select_embeddings_pieces(*job.manifest, assignment), std::back_inserter(pieces));
  if (job.record.restores_caches()) {
    assignment.set_restores_same_partition_map(
        is_same_block_map(job.manifest->partition_map(), assignment.partition_map()));
    for (const BlockId block :
         get_partition_blocks(decode_partition_map(assignment.partition_map()), assignment.partition())) {
      std::ranges::copy(find_cache_pieces(*job.manifest, block), std::back_inserter(pieces));
    }
  }
  if (assignment.partition() == 0) {
    const std::vector<proto::Piece> history_pieces = list_history_pieces(job.manifest->pieces());
    manifest.mutable_pieces()->Add(history_pieces.begin(), history_pieces.end());
  }
  for (const proto::Piece* listed_piece : pieces) {
    if (listed_piece == nullptr) {
      continue;
    }
    proto::Piece& piece = *manifest.add_pieces();
    piece = *listed_piece;
    piece.clear_replicas();
    for (const proto::Member& holder : list_restore_sources(state, job, piece, assignment.partition())) {
      proto::Replica& replica = *piece.add_replicas();
      replica.set_worker(holder.worker());
      replica.set_machine(holder.machine());
      if (std::ranges::count(assignment.replica_holders(), holder.worker(), &proto::Member::worker) == 0) {
        *assignment.add_replica_holders() = holder;
      }
    }
  }
}

void add_run(const ClusterState& state, const Job& job, const Worker& worker, proto::Directive& directive) {
  const PartitionId partition = *worker.partition;
  directive.set_job_id(job.record.job_id());
  directive.set_generation(job.record.generation());
  directive.set_saved_step(get_saved_step(job));
  directive.set_requested_checkpoint_step(job.record.requested_checkpoint_step());
  directive.set_checkpoint_cost_seconds(job.checkpoint_cost_seconds);
  directive.set_faults_per_second(estimate_fault_rate(state, job));
  directive.set_pause_at_checkpoint(is_job_pausing(job));
  directive.set_is_member_shutting_down(
      state.is_shutdown_checkpoint_pending &&
      std::ranges::any_of(job.record.members(), [&](const proto::JobMember& member) {
        const Worker* other = find_worker(state, member.member().worker());
        return other != nullptr && other->is_shutting_down;
      }));
  if (const Worker* target = find_worker(state, job.generation.partitions[partition].replica_target)) {
    *directive.mutable_replica_target() = make_member(*target);
  }
  for (const std::string& name : job.generation.partitions[partition].stripe_targets) {
    if (const Worker* target = find_worker(state, name)) {
      *directive.add_stripe_targets() = make_member(*target);
    }
  }
  // A restarted process must not enter a generation that its predecessor was in.
  if (find_member_process(state, job, partition) == nullptr ||
      !is_index_confirmed(state, job.generation_index) ||
      worker.current_run == std::pair(job.record.job_id(), job.record.generation())) {
    return;
  }
  proto::Assignment& assignment = *directive.mutable_assignment();
  assignment = make_assignment(state, job, job.record.generation(), partition, job.record.layout());
  for (const proto::JobMember& member : job.record.members()) {
    *assignment.add_members() = member.member();
    if (member.max_block_count() > 0) {
      assignment.add_max_block_counts(member.max_block_count());
    }
  }
  assignment.set_thread_count(job.record.members(static_cast<int>(partition)).thread_count());
  assignment.set_replay_maps_json(job.generation.replay_maps_json);
  if (job.manifest) {
    add_restore_manifest(state, job, assignment);
  }
}

void add_upcoming_assignment(const ClusterState& state, const Job& job, const Worker& worker,
                             proto::Directive& directive) {
  const Move& move = *job.generation.move;
  const auto entry = std::ranges::find(move.workers, worker.info.name());
  if (entry != move.workers.end() && needs_move_preparation(job, worker)) {
    *directive.mutable_upcoming_assignment() =
        make_assignment(state, job, job.record.generation() + 1, entry - move.workers.begin(), move.layout);
  }
}

void add_spare_prefetch(const ClusterState& state, const Job& job, PartitionId partition,
                        proto::Directive& directive) {
  // The job may have shrunk since the prefetch was planned.
  if (partition < job.record.layout().partition_map().partition_count()) {
    *directive.mutable_upcoming_assignment() =
        make_assignment(state, job, job.record.generation() + 1, partition, job.record.layout());
  }
}

void add_repairs(const ClusterState& state, const Job& job, const Worker& worker,
                 proto::Directive& directive) {
  if (job.repair.manifest_targets.contains(worker.info.name()) &&
      (is_manifest_saved(job) || is_index_confirmed(state, job.manifest_index)) &&
      directive.manifests_size() < kMaxManifestCount) {
    *directive.add_manifests() = *job.manifest;
  }
  if (const auto entry = job.repair.pieces_to_verify.find(worker.info.name());
      entry != job.repair.pieces_to_verify.end()) {
    for (const proto::JobPiece& order : entry->second) {
      if (directive.pieces_to_verify_size() < kMaxVerificationCount) {
        *directive.add_pieces_to_verify() = order;
      }
    }
  }
  const auto copies = job.repair.piece_copies.find(worker.info.name());
  // A new copy must not meet the order to delete the earlier one.
  if (copies == job.repair.piece_copies.end() ||
      !state.replicas.get_released_pieces(worker.info.name(), job.record.job_id()).empty()) {
    return;
  }
  for (const proto::Piece& piece : copies->second) {
    const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
    if (holders.contains(worker.info.name()) || directive.copy_orders_size() >= kMaxCopyOrderCount) {
      continue;
    }
    proto::CopyOrder& order = *directive.add_copy_orders();
    order.set_job_id(job.record.job_id());
    *order.mutable_piece() = piece;
    order.set_reserved_disk_bytes(compute_copy_reserve(state, job, piece, worker));
    for (proto::Member& source : list_source_members(state, holders, 0)) {
      *order.add_sources() = std::move(source);
    }
  }
}

// Not before a revocation is confirmed, nor while obsolete files may be the only weights that remain.
bool may_delete_obsolete_files(const ClusterState& state, const Job& job) {
  const proto::Manifest* saved = get_saved_manifest(job);
  return (job.record.revoked_commits().empty() || is_index_confirmed(state, job.manifest_index)) &&
         (saved == nullptr || has_live_parameters(state, job, *saved));
}

proto::Retention make_retention(const ClusterState& state, const Job& job) {
  proto::Retention retention;
  retention.set_job_id(job.record.job_id());
  *retention.mutable_revoked_commits() = job.record.revoked_commits();
  const auto& saved = job.record.saved_checkpoints();
  retention.set_saved_step(saved.empty() ? -1 : saved.rbegin()->step());
  retention.set_generation(job.record.generation() + (job.record.is_generation_running() ? 0 : 1));
  retention.set_min_pending_step(job.generation.min_pending_step);
  for (const proto::CheckpointId& checkpoint : list_retained_checkpoints(state, job)) {
    *retention.add_retained() = checkpoint;
  }
  if (job.manifest && !is_manifest_saved(job)) {
    proto::CheckpointId& committed = *retention.add_retained();
    committed.set_step(job.manifest->step());
    committed.set_generation(job.manifest->generation());
  }
  return retention;
}

// Adds the worker's obsolete history pieces to `retention`, and returns whether any of its files is obsolete.
bool find_obsolete_files(const Job& job, const proto::StoredJob& stored_job, proto::Retention& retention) {
  bool has_obsolete_file =
      is_commit_revoked(job, stored_job.manifest_step(), stored_job.manifest_generation());
  for (const auto* pieces : {&stored_job.pieces(), &stored_job.unreadable_pieces()}) {
    for (const proto::Piece& piece : *pieces) {
      if (!is_checkpoint_obsolete(piece, retention) || is_saved_history_piece(piece, job.manifest)) {
        continue;
      }
      has_obsolete_file = true;
      if (is_history_piece(piece)) {
        *retention.add_obsolete_history_pieces() = piece;
      }
    }
  }
  return has_obsolete_file;
}

// Only a history that was given up can have left a manifest above the job's. The worker would refuse to store
// or restore a lower one.
bool has_abandoned_manifest(const ClusterState& state, const Job& job, const std::string& worker) {
  const proto::StoredJob& stored_job = state.replicas.get_inventory(worker).at(job.record.job_id());
  return std::pair(stored_job.manifest_step(), stored_job.manifest_generation()) >
             std::pair(get_committed_step(job), job.manifest ? job.manifest->generation() : 0) &&
         !is_commit_revoked(job, stored_job.manifest_step(), stored_job.manifest_generation());
}

bool can_delete_abandoned_files(const ClusterState& state, const Job& job) {
  return !job.manifest || std::ranges::all_of(job.manifest->pieces(), [&](const proto::Piece& piece) {
    return std::ranges::any_of(
        state.replicas.get_piece_holders(job.record.job_id(), piece),
        [&](const auto& holder) { return !has_abandoned_manifest(state, job, holder.first); });
  });
}

// Files of an unknown job are left alone unless its tombstone may have been evicted. They may belong to a
// history that an administrator still wants to restore.
void add_retentions(const ClusterState& state, const Worker& worker, proto::Directive& directive) {
  const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(worker.info.name());
  std::set<std::string> job_ids = worker.cleanup_job_ids;
  job_ids.insert(worker.job_id);
  for (const std::string& job_id : job_ids) {
    if (!inventory.contains(job_id)) {
      continue;
    }
    const proto::StoredJob& stored_job = inventory.at(job_id);
    const auto job = state.jobs.find(job_id);
    const bool is_known = job != state.jobs.end();
    const bool is_abandoned = is_known && has_abandoned_manifest(state, job->second, worker.info.name());
    if (is_known ? is_abandoned && can_delete_abandoned_files(state, job->second)
                 : state.tombstones.contains(job_id) || state.record.evicted_sequence_number() > 0) {
      proto::Retention& retention = *directive.add_retentions();
      retention.set_job_id(job_id);
      retention.set_is_deleted(true);
    } else if (is_known && !is_abandoned && !may_delete_obsolete_files(state, job->second)) {
      // It deletes nothing, but keeps the job among the worker's cleanup_job_ids.
      proto::Retention& retention = *directive.add_retentions();
      retention.set_job_id(job_id);
      retention.set_saved_step(-1);
    } else if (is_known && !is_abandoned && job->second.record.state() != proto::JobRecord::UPLOADING) {
      proto::Retention retention = make_retention(state, job->second);
      const auto& surplus_pieces = state.replicas.get_released_pieces(worker.info.name(), job_id);
      retention.mutable_surplus_pieces()->Add(surplus_pieces.begin(), surplus_pieces.end());
      if (find_obsolete_files(job->second, stored_job, retention) || !surplus_pieces.empty() ||
          job_id == worker.job_id) {
        *directive.add_retentions() = std::move(retention);
      }
      // The revoked manifest has replaced the saved one on this worker, which must not end up with neither.
      if (job->second.manifest &&
          is_commit_revoked(job->second, stored_job.manifest_step(), stored_job.manifest_generation())) {
        *directive.add_manifests() = *job->second.manifest;
      }
    }
  }
}

proto::JobList list_writing_jobs(const ClusterState& state) {
  proto::JobList jobs;
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (state.jobs.at(job_id).record.generation() > 0) {
      jobs.add_job_ids(job_id);
    }
  }
  return jobs;
}

}  // namespace

proto::Directive build_directive(const ClusterState& state, const Worker& worker) {
  proto::Directive directive = build_keep_alive_directive(state);
  if (state.rollback_guard.is_active) {
    return directive;
  }
  directive.set_keep_previous(false);
  directive.set_saved_step(-1);
  if (!worker.job_id.empty()) {
    const Job& job = state.jobs.at(worker.job_id);
    if (worker.partition) {
      add_run(state, job, worker, directive);
    }
    if (job.generation.move) {
      add_upcoming_assignment(state, job, worker, directive);
    }
  } else if (const auto& [job_id, partition] = worker.prefetched_partition;
             state.unfinished_job_ids.contains(job_id)) {
    add_spare_prefetch(state, state.jobs.at(job_id), partition, directive);
  }
  // Unfinished jobs come first, because the repair of finished ones can fill every directive for minutes.
  for (const bool is_unfinished : {true, false}) {
    for (const std::string& job_id : state.repair_job_ids) {
      if (state.unfinished_job_ids.contains(job_id) == is_unfinished) {
        add_repairs(state, state.jobs.at(job_id), worker, directive);
      }
    }
  }
  add_retentions(state, worker, directive);
  *directive.mutable_probe_order() = worker.probe_order;
  if (!worker.storage_error.empty()) {
    *directive.mutable_writing_jobs() = list_writing_jobs(state);
  }
  if (std::optional<proto::HolderList> list = make_missing_holder_list(state, worker)) {
    *directive.mutable_holder_list() = std::move(*list);
  }
  directive.set_may_exit(worker.is_shutting_down && !state.is_shutdown_checkpoint_pending);
  return directive;
}

proto::Directive build_keep_alive_directive(const ClusterState& state) {
  proto::Directive directive;
  directive.set_leader_term(state.record.leader_term());
  directive.set_keep_previous(true);
  return directive;
}

}  // namespace halograph
