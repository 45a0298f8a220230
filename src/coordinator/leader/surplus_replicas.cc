#include "coordinator/leader/surplus_replicas.h"

#include <algorithm>
#include <tuple>

#include "checkpoint/piece_file.h"
#include "common/checksum.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

// The lowest ranks keep the file. Faulty workers come last, so that none displaces a healthy
// machine, and the hash frees some space on each full disk. Otherwise the longest-lived come first, so that a
// flapping worker causes no further copies.
auto compute_holder_rank(const Worker& worker, uint64_t file_hash) {
  const bool has_storage_error = !worker.storage_error.empty();
  return std::tuple(has_storage_error, has_storage_error ? compute_hash(worker.info.name(), file_hash) : 0,
                    worker.faults.is_excluded, worker.faults.fault_count, worker.status_time);
}

bool is_saved_partition_piece(const Job& job, const proto::Piece& piece) {
  return piece.name() != kModelPieceName && !is_history_piece(piece) &&
         std::ranges::any_of(job.record.saved_checkpoints(), [&](const proto::CheckpointId& checkpoint) {
           return checkpoint.step() == piece.step() && checkpoint.generation() == piece.generation();
         });
}

struct PieceReplicas {
  proto::Piece piece;
  Holders kept_holders;
  std::vector<std::string> surplus_holders;
};

// By file name. Workers that are leaving or of another build neither count as holders nor lose their files.
std::map<std::string, PieceReplicas> classify_replicas(const ClusterState& state, const Job& job) {
  const std::string& job_id = job.record.job_id();
  std::map<std::string, PieceReplicas> files;
  std::map<std::string, std::vector<const Worker*>> file_holders;
  for (const auto& [name, machine] : state.replicas.get_job_holders(job_id)) {
    const Worker& worker = state.workers.at(name);
    if (!is_worker_in_service(state, worker) || !has_leader_build(worker)) {
      continue;
    }
    for (const proto::Piece& piece : state.replicas.get_inventory(name).at(job_id).pieces()) {
      if (is_saved_partition_piece(job, piece) &&
          state.replicas.get_piece_holders(job_id, piece).contains(name)) {
        const std::string file_name = get_piece_file_name(piece);
        files[file_name].piece = piece;
        file_holders[file_name].push_back(&worker);
      }
    }
  }
  for (auto& [file_name, holders] : file_holders) {
    const uint64_t file_hash = compute_hash(job_id + file_name);
    std::ranges::stable_sort(holders, {},
                             [&](const Worker* worker) { return compute_holder_rank(*worker, file_hash); });
    PieceReplicas& replicas = files.at(file_name);
    for (const Worker* worker : holders) {
      if (spans_two_machines(replicas.kept_holders) ||
          (worker != holders.front() && worker->info.machine() == holders.front()->info.machine())) {
        replicas.surplus_holders.push_back(worker->info.name());
      } else {
        replicas.kept_holders.emplace(worker->info.name(), worker->info.machine());
      }
    }
    if (!spans_two_machines(replicas.kept_holders)) {
      replicas.surplus_holders.clear();
    }
  }
  return files;
}

bool are_kept_replicas_verified(const ClusterState& state, const std::string& job_id,
                                const PieceReplicas& replicas) {
  return std::ranges::all_of(replicas.kept_holders, [&](const auto& holder) {
    return std::ranges::any_of(
        state.workers.at(holder.first).verified_pieces, [&](const proto::JobPiece& verified) {
          return verified.job_id() == job_id && is_same_piece(verified.piece(), replicas.piece);
        });
  });
}

}  // namespace

void release_surplus_replicas(ClusterState& state, Job& job) {
  const std::string& job_id = job.record.job_id();
  if (is_job_unfinished(job) ||
      std::ranges::count(state.record.downloads(), job_id, &proto::Download::job_id) > 0) {
    return;
  }
  for (const auto& [file_name, replicas] : classify_replicas(state, job)) {
    if (!replicas.surplus_holders.empty() && !are_kept_replicas_verified(state, job_id, replicas)) {
      for (const auto& [name, machine] : replicas.kept_holders) {
        job.repair.pieces_to_verify[name].push_back(replicas.piece);
        state.pending.outdated_workers.insert(name);
      }
      state.repair_job_ids.insert(job_id);
      continue;
    }
    for (const std::string& name : replicas.surplus_holders) {
      state.replicas.release_replica(name, job_id, replicas.piece);
      state.workers.at(name).cleanup_job_ids.insert(job_id);
      state.pending.outdated_workers.insert(name);
      state.pending.outdated_job_ids.insert(job_id);
    }
  }
}

}  // namespace halograph
