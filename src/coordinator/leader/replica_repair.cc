#include "coordinator/leader/replica_repair.h"

#include <algorithm>
#include <bit>

#include "checkpoint/manifest.h"
#include "common/backoff.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/surplus_replicas.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/write_quorum.h"

namespace halograph {
namespace {

// One more than saving needs, so that one slow or paused worker does not delay a saved step.
constexpr size_t kManifestMachineCount = 3;
// The model is on every machine of its job, and the history is as irreplaceable. The limit keeps manifests
// and inventories small in a large job.
constexpr size_t kHistoryMachineCount = 5;

// One call of repair_replicas examines finished jobs with about this many pieces, which takes milliseconds,
// and stops once this many of them have copies under way.
constexpr int kBacklogPieceCount = 2000;
constexpr ptrdiff_t kMaxFinishedRepairCount = 32;

StorageRank get_storage_rank(const ClusterState& state, const Job& job, const Worker& worker) {
  if (!worker.storage_error.empty()) {
    return kStorageError;
  }
  if (!is_worker_usable(state, worker)) {
    return is_worker_in_service(state, worker) ? kExcluded : kLeaving;
  }
  if (const std::optional<Move>& move = job.generation.move;
      move && move->has_slow_link && move->stragglers.contains(worker.info.name())) {
    return kSlowNetwork;
  }
  return worker.job_id.empty() || worker.job_id == job.record.job_id() ? kOwnOrIdle : kOtherJob;
}

Duration get_copy_timeout(const ClusterState& state, uint64_t byte_count) {
  constexpr double kMinBytesPerSecond = 16 << 20;
  return std::max<Duration>(get_failure_timeout(state),
                            convert_to_duration(static_cast<double>(byte_count) / kMinBytesPerSecond));
}

// Rises at doubling intervals, so that a target that cannot store is replaced and a long copy still ends.
// A replaced target finishes its copy, so the first interval leaves time for `byte_count`.
uint64_t compute_copy_attempt(const ClusterState& state, const Job& job, Instant start_time,
                              uint64_t byte_count = 0) {
  return job.repair.deferral_count + std::bit_width(static_cast<uint64_t>(
                                         (state.now - start_time) / get_copy_timeout(state, byte_count)));
}

// The preferred workers may all be cut off from the holders, so later attempts draw from every worker that
// stays and has a working disk.
std::vector<std::string> select_attempt_targets(std::string_view file_name, uint64_t attempt,
                                                const Holders& holders, size_t machine_count,
                                                std::span<const StorageCandidate> candidates) {
  if (attempt == 0) {
    return select_copy_targets(file_name, attempt, holders, machine_count, candidates);
  }
  std::vector<StorageCandidate> unranked_candidates(candidates.begin(), candidates.end());
  for (StorageCandidate& candidate : unranked_candidates) {
    candidate.rank = std::max<int>(candidate.rank, attempt == 1 ? kOtherJob : kExcluded);
  }
  return select_copy_targets(file_name, attempt, holders, machine_count, unranked_candidates);
}

// A new leader does not know what a worker holds before its first heartbeat. Any worker may hold a piece that
// has no replica list.
bool has_unconfirmed_replica(const ClusterState& state, const proto::Piece& piece) {
  if (piece.replicas().empty()) {
    return std::ranges::any_of(
        state.workers, [](const auto& item) { return item.second.status == WorkerStatus::kUnconfirmed; });
  }
  return std::ranges::any_of(piece.replicas(), [&](const proto::Replica& replica) {
    const Worker* worker = find_worker(state, replica.worker());
    return worker != nullptr && worker->status == WorkerStatus::kUnconfirmed;
  });
}

// The holders to list in the manifest: the live ones and, while those are too few, any that may return.
Holders list_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  Holders holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  if (is_file_safe(state, holders)) {
    return select_staying_holders(state, std::move(holders));
  }
  holders.merge(list_absent_replicas(state, job, piece));
  return holders;
}

void update_replica_lists(ClusterState& state, Job& job) {
  bool is_changed = false;
  for (proto::Piece& piece : *job.manifest->mutable_pieces()) {
    if (has_unconfirmed_replica(state, piece)) {
      continue;
    }
    const Holders holders = list_replicas(state, job, piece);
    if (!std::ranges::equal(holders, piece.replicas(), [](const auto& holder, const proto::Replica& replica) {
          return holder.first == replica.worker() && holder.second == replica.machine();
        })) {
      set_replicas(piece, holders);
      is_changed = true;
    }
  }
  if (is_changed) {
    revise_manifest(state, job);
  }
}

void plan_piece_copies(const ClusterState& state, Job& job, const std::vector<proto::Piece>& pieces,
                       std::map<std::string, std::vector<proto::Piece>>& copies) {
  std::optional<std::vector<StorageCandidate>> candidates;
  for (const proto::Piece& piece : pieces) {
    const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
    if (holders.empty() || is_file_safe(state, holders) || has_unconfirmed_replica(state, piece)) {
      continue;
    }
    if (!candidates) {
      candidates = list_storage_candidates(state, job);
    }
    const Instant start_time =
        job.repair.copy_start_times.try_emplace(piece.checksum(), state.now).first->second;
    for (const std::string& target :
         select_attempt_targets(job.record.job_id() + piece.name(),
                                compute_copy_attempt(state, job, start_time, piece.byte_count()),
                                select_staying_holders(state, holders), 2, *candidates)) {
      if (!holders.contains(target)) {
        copies[target].emplace_back(piece).clear_replicas();
      }
    }
  }
}

// Gives each history piece to partition 0, which archives it, and to the job's next machines. Returns whether
// no copy is missing.
bool plan_history_copies(const ClusterState& state, const Job& job,
                         std::map<std::string, std::vector<proto::Piece>>& copies) {
  bool is_complete = true;
  for (const proto::Piece& piece : list_history_pieces(job.manifest->pieces())) {
    const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
    std::set<std::string> machines;
    for (const auto& [worker, machine] : holders) {
      machines.insert(machine);
    }
    for (int partition = 0; partition < job.record.members_size() && !holders.empty() &&
                            (partition == 0 || machines.size() < kHistoryMachineCount);
         ++partition) {
      const proto::Member& member = job.record.members(partition).member();
      if ((machines.insert(member.machine()).second || partition == 0) &&
          !holders.contains(member.worker())) {
        copies[member.worker()].push_back(piece);
        is_complete = false;
      }
    }
  }
  return is_complete;
}

void erase_ended_copy_times(RepairStatus& repair) {
  std::map<std::string, Instant> start_times = std::exchange(repair.copy_start_times, {});
  for (const auto& [worker, pieces] : repair.piece_copies) {
    for (const proto::Piece& piece : pieces) {
      repair.copy_start_times.insert(start_times.extract(piece.checksum()));
    }
  }
}

void mark_copy_targets_outdated(ClusterState& state, const Job& job) {
  for (const auto* orders : {&job.repair.piece_copies, &job.repair.pieces_to_verify}) {
    for (const auto& [worker, pieces] : *orders) {
      state.pending.outdated_workers.insert(worker);
    }
  }
}

// Returns a finished job whose copies do not end to the backlog, so that other jobs are repaired meanwhile.
// Its timeout doubles each time, so a slow copy still ends.
void defer_overdue_repair(ClusterState& state, Job& job) {
  uint64_t byte_count = 0;
  for (const auto& [worker, pieces] : job.repair.piece_copies) {
    for (const proto::Piece& piece : pieces) {
      byte_count = std::max(byte_count, piece.byte_count());
    }
  }
  const Duration timeout = 4 * get_copy_timeout(state, byte_count);
  if (is_job_unfinished(job) ||
      !has_lasted(state, job.repair.start_time,
                  compute_backoff(timeout, 64 * timeout, job.repair.deferral_count))) {
    return;
  }
  mark_copy_targets_outdated(state, job);
  job.repair = {.start_time = state.now, .deferral_count = job.repair.deferral_count + 1};
  state.repair_backlog.insert(state.repair_job_ids.extract(job.record.job_id()));
}

ptrdiff_t count_finished_repairs(const ClusterState& state) {
  return std::ranges::count_if(state.repair_job_ids, [&](const std::string& job_id) {
    return !state.unfinished_job_ids.contains(job_id);
  });
}

void repair_job_replicas(ClusterState& state, Job& job) {
  if (job.record.is_manifest_outdated()) {
    revise_manifest(state, job);
  }
  std::map<std::string, std::vector<proto::Piece>> copies;
  const ReplicaStatus status = compute_replica_status(state, job);
  plan_piece_copies(state, job, status.unsafe_pieces, copies);
  bool are_files_safe = status.is_safe();
  bool is_complete = true;
  if (job.manifest) {
    update_replica_lists(state, job);
    is_complete &= plan_manifest_copies(state, job);
    are_files_safe &= std::ranges::none_of(job.manifest->pieces(), [&](const proto::Piece& piece) {
      return has_unconfirmed_replica(state, piece);
    });
    if (job.record.is_generation_running()) {
      is_complete &= plan_history_copies(state, job, copies);
    }
  } else if (job.record.state() != proto::JobRecord::UPLOADING) {
    is_complete &= plan_manifest_copies(state, job);
  }
  if (const proto::Receipt* checkpoint = get_uncommitted_checkpoint(job)) {
    is_complete = false;
    // A holder's inventory may trail the receipt briefly. After that, the replica was lost.
    if (state.now - job.generation.receipts_complete_time > get_failure_timeout(state) / 10) {
      plan_piece_copies(state, job, {checkpoint->pieces().begin(), checkpoint->pieces().end()}, copies);
    }
  }
  mark_copy_targets_outdated(state, job);
  job.repair.piece_copies = std::move(copies);
  erase_ended_copy_times(job.repair);
  job.repair.pieces_to_verify.clear();
  mark_copy_targets_outdated(state, job);
  state.repair_job_ids.erase(job.record.job_id());
  state.repair_backlog.erase(job.record.job_id());
  // The manifest's latest revision may need the space that this frees.
  if (are_files_safe) {
    release_surplus_replicas(state, job);
  }
  const bool has_orders = !job.repair.piece_copies.empty() || !job.repair.manifest_targets.empty() ||
                          !job.repair.pieces_to_verify.empty();
  if (are_files_safe && is_complete) {
    if (job.repair.pieces_to_verify.empty()) {
      job.repair.deferral_count = 0;
    }
  } else {
    (has_orders || is_job_unfinished(job) ? state.repair_job_ids : state.repair_backlog)
        .insert(job.record.job_id());
  }
}

}  // namespace

std::vector<StorageCandidate> list_storage_candidates(const ClusterState& state, const Job& job) {
  std::vector<StorageCandidate> candidates;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status == WorkerStatus::kLive) {
      candidates.push_back({name, worker.info.machine(), get_storage_rank(state, job, worker),
                            worker.job_id == job.record.job_id()});
    }
  }
  return candidates;
}

void update_replica_targets(ClusterState& state, Job& job) {
  if (std::exchange(job.generation.replica_plan_version, state.membership_version) ==
      state.membership_version) {
    return;
  }
  std::vector<PartitionStatus>& partitions = job.generation.partitions;
  std::vector<ReplicaSource> sources;
  sources.reserve(partitions.size());
  for (size_t index = 0; index < partitions.size(); ++index) {
    sources.push_back({job.record.members(static_cast<int>(index)).member().machine(),
                       partitions[index].replica_target, partitions[index].failed_replica_targets});
  }
  // Members come first, which decides ties: their disks already hold the model piece.
  std::vector<StorageCandidate> candidates = list_storage_candidates(state, job);
  std::ranges::stable_partition(candidates, &StorageCandidate::is_member);
  const std::vector<std::string> targets = plan_replica_targets(sources, candidates);
  for (size_t index = 0; index < partitions.size(); ++index) {
    partitions[index].replica_target = targets[index];
  }
  mark_members_outdated(state, job);
}

bool plan_manifest_copies(ClusterState& state, Job& job) {
  const Holders holders = list_current_manifest_holders(state, job);
  job.repair.manifest_targets.clear();
  if (is_file_safe(state, holders) && has_write_quorum(state, holders)) {
    return true;
  }
  if (state.repair_job_ids.insert(job.record.job_id()).second) {
    job.repair.start_time = state.now;
  }
  const auto order_copies = [&](const Holders& counted_holders, size_t machine_count,
                                std::span<const StorageCandidate> targets) {
    for (const std::string& target :
         select_attempt_targets(job.record.job_id(), compute_copy_attempt(state, job, job.repair.start_time),
                                counted_holders, machine_count, targets)) {
      // A draining holder is selected again if no other machine is left.
      if (!holders.contains(target)) {
        job.repair.manifest_targets.insert(target);
        state.pending.outdated_workers.insert(target);
      }
    }
  };
  std::vector<StorageCandidate> candidates = list_storage_candidates(state, job);
  std::erase_if(candidates, [&](const auto& item) { return !can_store_manifest(state, job, item.worker); });
  order_copies(select_staying_holders(state, holders), kManifestMachineCount, candidates);
  // Those targets usually include the witnesses' quorum, but may include no further witness.
  const bool is_overdue = has_lasted(state, job.repair.start_time, get_failure_timeout(state) / 10);
  for (const Holders* witnesses : {&state.witnesses.current, &state.witnesses.previous}) {
    if (!has_witness_quorum(*witnesses, holders)) {
      std::vector<StorageCandidate> targets = candidates;
      std::erase_if(targets, [&](const auto& item) { return !witnesses->contains(item.worker); });
      order_copies(select_witness_holders(*witnesses, holders),
                   compute_quorum_size(*witnesses) + (is_overdue ? 1 : 0), targets);
    }
  }
  return false;
}

void repair_replicas(ClusterState& state) {
  const bool is_backlog_blocked =
      !state.repair_backlog.empty() && count_finished_repairs(state) >= kMaxFinishedRepairCount;
  for (const std::string& job_id : std::set(state.repair_job_ids)) {
    Job& job = state.jobs.at(job_id);
    repair_job_replicas(state, job);
    if (is_backlog_blocked && state.repair_job_ids.contains(job_id)) {
      defer_overdue_repair(state, job);
    }
  }
  ptrdiff_t repair_count = count_finished_repairs(state);
  std::string& cursor = state.repair_backlog_cursor;
  for (int piece_count = 0; piece_count < kBacklogPieceCount && repair_count < kMaxFinishedRepairCount;) {
    const auto next_job_id = state.repair_backlog.upper_bound(cursor);
    if (next_job_id == state.repair_backlog.end()) {
      cursor.clear();
      break;
    }
    cursor = *next_job_id;
    Job& job = state.jobs.at(cursor);
    job.repair.start_time = state.now;
    repair_job_replicas(state, job);
    piece_count +=
        1 +
        (job.manifest ? job.manifest->pieces_size() * std::max(1, job.record.saved_checkpoints_size()) : 0);
    repair_count += state.repair_job_ids.contains(cursor) ? 1 : 0;
  }
}

}  // namespace halograph
