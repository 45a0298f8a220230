#include "coordinator/leader/surplus_replicas.h"

#include <algorithm>

#include "checkpoint/piece_file.h"

namespace halograph {
namespace {

// The longest-lived come first, so that a flapping worker causes no further copies. Workers that are leaving
// or faulty neither count as holders nor lose their files.
std::vector<const Worker*> list_usable_holders(const ClusterState& state, const std::string& job_id) {
  std::vector<const Worker*> workers;
  for (const auto& [name, machine] : state.replicas.get_job_holders(job_id)) {
    if (const Worker& worker = state.workers.at(name); is_worker_usable(state, worker)) {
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

}  // namespace

void release_surplus_replicas(ClusterState& state, const Job& job) {
  const std::string& job_id = job.record.job_id();
  if (is_job_unfinished(job) ||
      std::ranges::count(state.record.downloads(), job_id, &proto::Download::job_id) > 0) {
    return;
  }
  std::map<std::string, Holders> kept_holders;  // by file name
  for (const Worker* worker : list_usable_holders(state, job_id)) {
    const std::string& name = worker->info.name();
    for (const proto::Piece& piece : state.replicas.get_inventory(name).at(job_id).pieces()) {
      if (!is_saved_partition_piece(job, piece) ||
          !state.replicas.get_piece_holders(job_id, piece).contains(name)) {
        continue;
      }
      Holders& holders = kept_holders[get_piece_file_name(piece)];
      if (!spans_two_machines(holders)) {
        holders.emplace(name, worker->info.machine());
        continue;
      }
      state.replicas.release_replica(name, job_id, piece);
      state.workers.at(name).cleanup_job_ids.insert(job_id);
      state.pending.outdated_workers.insert(name);
      state.pending.outdated_job_ids.insert(job_id);
    }
  }
}

}  // namespace halograph
