#include "coordinator/leader/replica_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "checkpoint/disk_space.h"
#include "checkpoint/piece_file.h"
#include "coordinator/leader/download_leases.h"

namespace halograph {
namespace {

template <typename Left, typename Right>
bool is_same_checkpoint(const Left& left, const Right& right) {
  return left.step() == right.step() && left.generation() == right.generation();
}

// Only the latest manifest is kept, so the pieces of an older checkpoint come from the inventories.
std::map<std::string, const proto::Piece*> list_reported_pieces(const ClusterState& state, const Job& job,
                                                                const proto::CheckpointId& checkpoint) {
  std::map<std::string, const proto::Piece*> pieces;
  for (const auto& [worker, machine] : state.replicas.get_job_holders(job.record.job_id())) {
    for (const proto::Piece& piece : state.replicas.get_inventory(worker).at(job.record.job_id()).pieces()) {
      if (is_same_checkpoint(piece, checkpoint) && !is_history_piece(piece)) {
        pieces.emplace(piece.name(), &piece);
      }
    }
  }
  return pieces;
}

// A lower bound if the record has no piece_count. The checkpoints of one generation have the same partitions.
size_t get_piece_count(const Job& job, const proto::CheckpointId& checkpoint) {
  if (checkpoint.piece_count() > 0) {
    return checkpoint.piece_count();
  }
  const bool is_same_generation = checkpoint.generation() == job.manifest->generation();
  return 1 + (is_same_generation ? job.manifest->partition_map().partition_count() : 0);
}

// The client sends each piece of an upload to both of its targets, unless one leaves.
bool has_staying_upload_targets(const ClusterState& state, const proto::Piece& piece) {
  return std::ranges::all_of(piece.replicas(), [&](const proto::Replica& replica) {
    const Worker* worker = find_worker(state, replica.worker());
    return worker != nullptr && is_worker_in_service(state, *worker) && !worker->has_storage_failed;
  });
}

Holders select_listed_holders(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  Holders listed_holders;
  for (const proto::Replica& replica : piece.replicas()) {
    if (holders.contains(replica.worker())) {
      listed_holders.emplace(replica.worker(), replica.machine());
    }
  }
  return listed_holders;
}

bool can_receive_copies(const ClusterState& state, const Worker& worker, const ReplicaPolicy& policy) {
  return is_worker_usable(state, worker) &&
         has_free_bytes(worker.disk_space,
                        compute_reserved_bytes(policy, worker.disk_space.capacity_bytes()));
}

size_t count_usable_machines(const ClusterState& state, const ReplicaPolicy& policy) {
  std::set<std::string_view> machines;
  for (const auto& [name, worker] : state.workers) {
    if (machines.size() == policy.machine_count) {
      break;
    }
    if (can_receive_copies(state, worker, policy)) {
      machines.insert(worker.info.machine());
    }
  }
  return machines.size();
}

bool has_two_usable_racks(const ClusterState& state) {
  std::set<std::string_view> racks;
  return std::ranges::any_of(state.workers, [&](const auto& item) {
    const Worker& worker = item.second;
    return !worker.info.rack().empty() && can_receive_copies(state, worker, kRecomputablePolicy) &&
           racks.insert(worker.info.rack()).second && racks.size() > 1;
  });
}

bool is_in_one_rack(const ClusterState& state, const Holders& holders) {
  const std::string& rack = state.workers.at(holders.begin()->first).info.rack();
  return !rack.empty() && std::ranges::all_of(holders, [&](const auto& holder) {
    return state.workers.at(holder.first).info.rack() == rack;
  });
}

// A member stores its own cache and one replica.
uint64_t estimate_next_save_bytes(const ClusterState& state, const Worker& worker) {
  const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(worker.info.name());
  const auto stored_job = inventory.find(worker.job_id);
  if (stored_job == inventory.end() || stored_job->second.pieces().empty()) {
    return 0;
  }
  return 2 *
         std::ranges::max_element(stored_job->second.pieces(), {}, &proto::Piece::byte_count)->byte_count();
}

bool spans_staying_machines(const ClusterState& state, const Holders& holders, size_t machine_count) {
  return state.record.draining_machines().empty()
             ? spans_machines(holders, machine_count)
             : spans_machines(select_staying_holders(state, holders), machine_count);
}

bool are_machine_files_known(const ClusterState& state, const std::string& machine) {
  bool has_worker = false;
  for (const auto& [name, worker] : state.workers) {
    if (worker.info.machine() != machine) {
      continue;
    }
    if (worker.status != WorkerStatus::kLive ||
        std::ranges::any_of(state.replicas.get_inventory(name),
                            [](const auto& item) { return !item.second.unreadable_pieces().empty(); })) {
      return false;
    }
    has_worker = true;
  }
  return has_worker;
}

// The commit of a checkpoint counts the replica that a draining machine has already received.
bool has_unsafe_pending_piece(const ClusterState& state, const Job& job, const std::string& machine) {
  const std::string& job_id = job.record.job_id();
  const auto is_unsafe = [&](const proto::Piece& piece) {
    return piece.generation() == job.record.generation() &&
           piece.step() >= std::max(get_committed_step(job), job.generation.min_pending_step) &&
           !is_file_safe(state, state.replicas.get_piece_holders(job_id, piece));
  };
  return job.record.is_generation_running() &&
         std::ranges::any_of(state.replicas.get_job_holders(job_id), [&](const auto& holder) {
           return holder.second == machine &&
                  std::ranges::any_of(state.replicas.get_inventory(holder.first).at(job_id).pieces(),
                                      is_unsafe);
         });
}

// Every change of a job's files puts it in one of these sets, and it leaves them only when it is safe.
std::array<const std::set<std::string>*, 3> list_repair_queues(const ClusterState& state) {
  return {&state.pending.outdated_job_ids, &state.repair_backlog, &state.repair_job_ids};
}

}  // namespace

Holders select_staying_holders(const ClusterState& state, Holders holders) {
  std::erase_if(holders, [&](const auto& holder) { return is_machine_draining(state, holder.second); });
  return holders;
}

bool is_file_safe(const ClusterState& state, const Holders& holders) {
  return spans_staying_machines(state, holders, kSavedMachineCount);
}

bool is_file_fully_replicated(const ClusterState& state, const ReplicaPolicy& policy,
                              const Holders& holders) {
  return spans_staying_machines(state, holders,
                                std::max(kSavedMachineCount, count_usable_machines(state, policy)));
}

uint64_t compute_copy_reserve(const ClusterState& state, const Job& job, const proto::Piece& piece,
                              const Worker& worker) {
  const std::optional<proto::Manifest>& saved = is_manifest_saved(job) ? job.manifest : job.previous_manifest;
  const bool is_saved =
      saved && std::pair(piece.generation(), piece.step()) <= std::pair(saved->generation(), saved->step());
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  // Partition 0 omits a history piece that it lacks from the archive.
  const bool is_awaited_history = is_history_piece(piece) && job.record.is_generation_running() &&
                                  worker.info.name() == get_member_name(job, 0);
  const ReplicaPolicy policy = get_replica_policy(piece);
  const bool lacks_second_replica =
      !is_recomputable_piece(piece) && !spans_machines(holders, kSavedMachineCount);
  if ((!is_saved && !is_file_safe(state, holders)) || is_awaited_history || lacks_second_replica) {
    return 0;
  }
  return compute_reserved_bytes(policy, worker.disk_space.capacity_bytes()) +
         (policy.is_irreplaceable ? 0 : estimate_next_save_bytes(state, worker));
}

Holders list_current_manifest_holders(const ClusterState& state, const Job& job) {
  const proto::Manifest& manifest = *job.manifest;
  Holders holders = state.replicas.get_manifest_holders(manifest);
  std::erase_if(holders, [&](const auto& holder) {
    return state.replicas.get_inventory(holder.first).at(manifest.job_id()).manifest_revision() <
           manifest.revision();
  });
  return holders;
}

Holders list_absent_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  Holders holders;
  for (const proto::Replica& replica : piece.replicas()) {
    const Worker* worker = find_worker(state, replica.worker());
    const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(replica.worker());
    const auto stored_job = inventory.find(job.record.job_id());
    if (worker == nullptr || worker->status != WorkerStatus::kLive ||
        (stored_job != inventory.end() &&
         std::ranges::any_of(stored_job->second.unreadable_pieces(),
                             [&](const proto::Piece& other) { return is_same_piece(other, piece); }))) {
      holders.emplace(replica.worker(), replica.machine());
    }
  }
  return holders;
}

std::vector<std::string> list_awaited_holders(const ClusterState& state, const Job& job,
                                              const proto::Piece& piece) {
  std::vector<std::string> names;
  for (const auto& [name, machine] : list_absent_replicas(state, job, piece)) {
    if (state.workers.contains(name)) {
      names.push_back(name);
    }
  }
  return names;
}

NeededPieces list_needed_pieces(const ClusterState& state, const Job& job) {
  NeededPieces needed;
  for (const proto::Piece& piece : job.record.upload_manifest().pieces()) {
    if (!has_staying_upload_targets(state, piece)) {
      needed.pieces.emplace_back(piece).clear_replicas();
    }
  }
  if (!job.manifest) {
    return needed;
  }
  needed.pieces.insert(needed.pieces.end(), job.manifest->pieces().begin(), job.manifest->pieces().end());
  for (const proto::CheckpointId& checkpoint : list_retained_checkpoints(state, job)) {
    if (is_same_checkpoint(checkpoint, *job.manifest)) {
      continue;
    }
    const auto pieces = list_reported_pieces(state, job, checkpoint);
    needed.has_unreported_piece |= pieces.size() < get_piece_count(job, checkpoint);
    for (const auto& [name, piece] : pieces) {
      needed.pieces.push_back(*piece);
    }
  }
  return needed;
}

ReplicaStatus compute_replica_status(const ClusterState& state, const Job& job) {
  const NeededPieces needed = list_needed_pieces(state, job);
  ReplicaStatus status{.has_unreported_piece = needed.has_unreported_piece};
  const bool needs_two_racks = !job.record.is_generation_running() && has_two_usable_racks(state);
  for (const proto::Piece& piece : needed.pieces) {
    const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
    if (!is_file_safe(state, holders)) {
      status.unsafe_pieces.push_back(piece);
      continue;
    }
    status.is_manifest_unsafe |=
        !piece.replicas().empty() && !is_file_safe(state, select_listed_holders(state, job, piece));
    status.lacks_further_replicas |= !is_file_fully_replicated(state, get_replica_policy(piece), holders);
    status.lacks_second_rack |=
        needs_two_racks && is_in_one_rack(state, select_staying_holders(state, holders));
  }
  if (!job.manifest) {
    return status;
  }
  // A worker replaces the saved manifest with the committed one.
  Holders manifest_holders = state.replicas.get_manifest_holders(*job.manifest);
  if (job.previous_manifest) {
    manifest_holders.merge(Holders(state.replicas.get_manifest_holders(*job.previous_manifest)));
  }
  status.is_manifest_unsafe |= !is_file_safe(state, manifest_holders);
  status.lacks_further_replicas |= !is_file_fully_replicated(state, kIrreplaceablePolicy, manifest_holders);
  status.lacks_further_replicas &= !job.record.is_generation_running();
  return status;
}

bool may_be_under_replicated(const ClusterState& state, const std::string& job_id) {
  return std::ranges::any_of(list_repair_queues(state),
                             [&](const auto* job_ids) { return job_ids->contains(job_id); });
}

std::vector<const Job*> list_under_replicated_jobs(const ClusterState& state) {
  std::set<std::string> job_ids;
  for (const std::set<std::string>* queue : list_repair_queues(state)) {
    job_ids.insert(queue->begin(), queue->end());
  }
  std::vector<const Job*> jobs;
  for (const std::string& job_id : job_ids) {
    const auto job = state.jobs.find(job_id);
    if (job != state.jobs.end() && !compute_replica_status(state, job->second).is_safe()) {
      jobs.push_back(&job->second);
    }
  }
  return jobs;
}

std::string describe_replica_dependency(const ClusterState& state, const std::string& machine) {
  const auto describe_missing_copy = [&](const std::string& job_id) {
    return fmt::format("job {} does not have its checkpoint on two other machines yet{}", job_id,
                       count_usable_machines(state, kRecomputablePolicy) < kSavedMachineCount
                           ? "; fewer than two are in service and have free disk space above the reserve"
                           : "");
  };
  if (!is_machine_draining(state, machine)) {
    return "another request has undone the drain";
  }
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (has_unsafe_pending_piece(state, state.jobs.at(job_id), machine)) {
      return describe_missing_copy(job_id);
    }
  }
  const bool are_files_known = are_machine_files_known(state, machine);
  for (const Job* job : list_under_replicated_jobs(state)) {
    const std::string& job_id = job->record.job_id();
    const ReplicaStatus status = compute_replica_status(state, *job);
    for (const proto::Piece& piece : status.unsafe_pieces) {
      if (!state.replicas.get_piece_holders(job_id, piece).empty()) {
        return describe_missing_copy(job_id);
      }
      if (const auto names = list_awaited_holders(state, *job, piece); !names.empty()) {
        return fmt::format(
            "job {} has no readable replica of piece {}; start or repair worker {}, or give its machine up "
            "with remove-machine",
            job_id, piece.name(), names.front());
      }
    }
    if (status.is_manifest_unsafe) {
      return describe_missing_copy(job_id);
    }
    if (status.lacks_further_replicas) {
      return fmt::format("job {} does not have its weights, history and manifest on {} other machines yet",
                         job_id, count_usable_machines(state, kIrreplaceablePolicy));
    }
    if (status.lacks_second_rack) {
      return fmt::format("job {} does not have its checkpoint in two racks yet", job_id);
    }
    if (!are_files_known) {
      return fmt::format(
          "job {} lacks a piece that machine {} may hold; start or repair its workers, or give it up with "
          "remove-machine",
          job_id, machine);
    }
  }
  return "";
}

std::set<std::string> list_awaited_holders(const ClusterState& state) {
  std::set<std::string> names;
  for (const Job* job : list_under_replicated_jobs(state)) {
    for (const proto::Piece& piece : compute_replica_status(state, *job).unsafe_pieces) {
      if (state.replicas.get_piece_holders(job->record.job_id(), piece).empty()) {
        std::ranges::move(list_awaited_holders(state, *job, piece), std::inserter(names, names.end()));
      }
    }
  }
  return names;
}

}  // namespace halograph
