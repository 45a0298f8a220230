#include "coordinator/leader/surplus_replicas.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "checkpoint/manifest.h"
#include "common/checksum.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {
namespace {

// Workers that are leaving or of another build neither justify a deletion nor lose their files.
bool may_take_part_in_deletion(const ClusterState& state, const Worker& worker) {
  return is_worker_in_service(state, worker) && has_leader_build(worker);
}

size_t count_kept_pieces(const ClusterState& state, const std::string& worker, const std::string& job_id) {
  return state.replicas.get_inventory(worker).at(job_id).pieces_size() -
         state.replicas.get_released_pieces(worker, job_id).size();
}

bool may_delete_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  const auto contains_piece = [&](const proto::CheckpointId& checkpoint) {
    return checkpoint.step() == piece.step() && checkpoint.generation() == piece.generation();
  };
  const bool is_saved = std::ranges::any_of(job.record.saved_checkpoints(), contains_piece) ||
                        (is_manifest_saved(job) && is_saved_history_piece(piece, job.manifest));
  return is_saved && !(get_replica_policy(piece).is_irreplaceable && is_job_unfinished(job)) &&
         std::ranges::count(state.record.downloads(), job.record.job_id(), &proto::Download::job_id) == 0 &&
         (!job.record.is_generation_running() || is_generation_training(job));
}

// An irreplaceable piece keeps as many replicas as a save can give it. The save writes the history twice and
// the model on every member, and the spread may use only one of those.
size_t count_additional_replicas(const Job& job, const proto::Piece& piece) {
  if (!get_replica_policy(piece).is_irreplaceable) {
    return 0;
  }
  const size_t writer_count = is_history_piece(piece) ? 1 : job.manifest->partition_map().partition_count();
  return std::max(writer_count, kSavedMachineCount) - 1;
}

// The confirmation of an earlier request may come from a holder that has since failed silently.
proto::JobPiece make_verification_order(const ClusterState& state, Job& job, const proto::Piece& piece,
                                        const Holders& kept_holders) {
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  VerificationRequest& request = job.repair.verification_requests[get_piece_file_name(piece)];
  if (request.holders != holders || request.kept_holders != kept_holders) {
    request = {holders, kept_holders, state.now};
  }
  proto::JobPiece order;
  order.set_job_id(job.record.job_id());
  *order.mutable_piece() = piece;
  order.set_request_id(request.time.time_since_epoch().count());
  return order;
}

bool has_confirmed_order(const ClusterState& state, const Worker& worker, const proto::JobPiece& order) {
  // Until the worker has seen this term, an earlier leader may still order it to delete the piece.
  return worker.highest_leader_term == state.record.leader_term() &&
         std::ranges::any_of(worker.verified_pieces, [&](const proto::JobPiece& verified) {
           return verified.request_id() == order.request_id() && verified.job_id() == order.job_id() &&
                  is_same_piece(verified.piece(), order.piece());
         });
}

}  // namespace

void sort_holders_by_preference(const ClusterState& state, const Job& job, const proto::Piece& piece,
                                std::vector<std::string>& holders) {
  const std::string& job_id = job.record.job_id();
  const uint64_t file_hash = compute_hash(job_id + piece.checksum());
  // The hash frees some space on each full disk. An unfinished job needs an even load, since its next save
  // adds the same to each disk. Otherwise the longest-lived come first, so that a flapping worker causes no
  // further copies.
  std::ranges::stable_sort(holders, {}, [&](const std::string& name) {
    const Worker& worker = state.workers.at(name);
    const bool has_storage_error = !worker.storage_error.empty();
    return std::tuple(!may_take_part_in_deletion(state, worker), has_storage_error,
                      is_job_unfinished(job) ? count_kept_pieces(state, name, job_id) : 0,
                      has_storage_error ? compute_hash(name, file_hash) : 0, worker.faults.is_excluded,
                      worker.faults.fault_count, worker.status_time);
  });
}

void reset_verification_orders(const ClusterState& state, Job& job) {
  job.repair.pieces_to_verify.clear();
  // A holder repeats its confirmation without reading the file again, so a long verification still ends.
  std::erase_if(job.repair.verification_requests, [&](const auto& item) {
    return has_lasted(state, item.second.time, get_timeouts(state).verification);
  });
}

void release_surplus_replicas(ClusterState& state, Job& job, const proto::Piece& piece,
                              const Holders& intended_holders) {
  const std::string& job_id = job.record.job_id();
  Holders kept_holders;
  std::vector<std::string> surplus_holders;
  for (const auto& [name, machine] : state.replicas.get_piece_holders(job_id, piece)) {
    if (!may_take_part_in_deletion(state, state.workers.at(name))) {
      continue;
    }
    if (intended_holders.contains(name)) {
      kept_holders.emplace(name, machine);
    } else {
      surplus_holders.push_back(name);
    }
  }
  if (surplus_holders.empty() || kept_holders != intended_holders ||
      !spans_machines(kept_holders, get_replica_policy(piece).machine_count) ||
      !may_delete_replicas(state, job, piece)) {
    return;
  }
  const size_t additional_count = count_additional_replicas(job, piece);
  if (surplus_holders.size() <= additional_count) {
    return;
  }
  const proto::JobPiece order = make_verification_order(state, job, piece, kept_holders);
  if (!std::ranges::all_of(kept_holders | std::views::keys, [&](const std::string& name) {
        return has_confirmed_order(state, state.workers.at(name), order);
      })) {
    for (const auto& [name, machine] : kept_holders) {
      job.repair.pieces_to_verify[name].push_back(order);
    }
    return;
  }
  sort_holders_by_preference(state, job, piece, surplus_holders);
  for (const std::string& name : surplus_holders | std::views::drop(additional_count)) {
    state.replicas.release_replica(name, job_id, piece);
    state.workers.at(name).cleanup_job_ids.insert(job_id);
    state.pending.outdated_workers.insert(name);
    state.pending.outdated_job_ids.insert(job_id);
  }
}

}  // namespace halograph
