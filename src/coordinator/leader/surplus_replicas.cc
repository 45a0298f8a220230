#include "coordinator/leader/surplus_replicas.h"

#include <algorithm>

#include "checkpoint/piece_file.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

// The longest-lived come first, so that a flapping worker causes no further copies. Workers that are leaving,
// faulty or of another build neither count as holders nor lose their files.
std::vector<const Worker*> list_usable_holders(const ClusterState& state, const std::string& job_id) {
  std::vector<const Worker*> workers;
  for (const auto& [name, machine] : state.replicas.get_job_holders(job_id)) {
    if (const Worker& worker = state.workers.at(name);
        is_worker_usable(state, worker) && has_leader_build(worker)) {
      workers.push_back(&worker);
    }
  }
  std::ranges::stable_sort(workers, {}, &Worker::status_time);
  return workers;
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

// By file name.
std::map<std::string, PieceReplicas> classify_replicas(const ClusterState& state, const Job& job) {
  const std::string& job_id = job.record.job_id();
  std::map<std::string, PieceReplicas> files;
  for (const Worker* worker : list_usable_holders(state, job_id)) {
    const std::string& name = worker->info.name();
    for (const proto::Piece& piece : state.replicas.get_inventory(name).at(job_id).pieces()) {
      if (!is_saved_partition_piece(job, piece) ||
          !state.replicas.get_piece_holders(job_id, piece).contains(name)) {
        continue;
      }
      PieceReplicas& replicas = files[get_piece_file_name(piece)];
      if (spans_two_machines(replicas.kept_holders)) {
        replicas.surplus_holders.push_back(name);
      } else {
        replicas.piece = piece;
        replicas.kept_holders.emplace(name, worker->info.machine());
      }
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
