#include "coordinator/leader/replica_repair.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "checkpoint/disk_space.h"
#include "checkpoint/manifest.h"
#include "common/backoff.h"
#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/slow_transfers.h"
#include "coordinator/leader/surplus_replicas.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/policy/replica_placement.h"

namespace halograph {
namespace {

// One call of repair_replicas examines finished jobs with about this many pieces, which takes milliseconds,
// and stops once this many of them have copies under way.
constexpr int kBacklogPieceCount = 2000;
constexpr ptrdiff_t kMaxFinishedRepairCount = 32;

StorageRank get_health_rank(const ClusterState& state, const Worker& worker) {
  if (worker.status != WorkerStatus::kLive) {
    return kAbsent;
  }
  if (!worker.storage_error.empty()) {
    return kStorageError;
  }
  if (!is_worker_in_service(state, worker)) {
    return kLeaving;
  }
  return worker.faults.is_excluded ? kExcluded : kOwnOrIdle;
}

StorageRank get_storage_rank(const ClusterState& state, const Job& job, const Worker& worker) {
  if (const StorageRank rank = get_health_rank(state, worker); rank != kOwnOrIdle) {
    return rank;
  }
  if (const std::optional<Move>& move = job.generation.move;
      move && move->has_slow_link && move->stragglers.contains(worker.info.name())) {
    return kSlowNetwork;
  }
  return worker.job_id.empty() || worker.job_id == job.record.job_id() ? kOwnOrIdle : kOtherJob;
}

std::vector<StorageCandidate> list_candidates_by_health(const ClusterState& state) {
  std::vector<StorageCandidate> candidates;
  candidates.reserve(state.workers.size());
  for (const auto& [name, worker] : state.workers) {
    candidates.push_back({.worker = name,
                          .machine = worker.info.machine(),
                          .rank = get_health_rank(state, worker),
                          .rack = worker.info.rack()});
  }
  return candidates;
}

// A job's irreplaceable files share one hash_key, so they tend to the same machines. The job needs all of
// them, and one set of machines is less likely to fail than any of several.
HolderRequest make_holder_request(const ClusterState& state, const Job& job, const ReplicaPolicy& policy,
                                  const Holders& holders) {
  HolderRequest request{.policy = policy,
                        .hash_key = job.record.job_id(),
                        .get_rank = [&state, &job](const StorageCandidate& candidate) {
                          return get_storage_rank(state, job, state.workers.at(candidate.worker));
                        }};
  for (const auto& [name, machine] : holders) {
    if (!is_machine_draining(state, machine)) {
      request.holders.push_back(name);
    }
  }
  return request;
}

HolderRequest make_piece_request(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  HolderRequest request = make_holder_request(state, job, get_replica_policy(piece),
                                              state.replicas.get_piece_holders(job.record.job_id(), piece));
  request.get_rank = [&state, &job, &piece](const StorageCandidate& candidate) {
    const Worker& worker = state.workers.at(candidate.worker);
    if (!has_free_bytes(worker.disk_space,
                        piece.byte_count() + compute_copy_reserve(state, job, piece, worker))) {
      return kAbsent;
    }
    // A worker that would use its reserve is chosen last, and only to reach kSavedMachineCount.
    const uint64_t reserved_bytes =
        compute_reserved_bytes(get_replica_policy(piece), worker.disk_space.capacity_bytes());
    return std::max(
        get_storage_rank(state, job, worker),
        has_free_bytes(worker.disk_space, piece.byte_count() + reserved_bytes) ? kOwnOrIdle : kExcluded);
  };
  if (!request.policy.is_irreplaceable) {
    request.hash_key += piece.name();
  }
  if (!request.policy.is_irreplaceable || !is_job_unfinished(job)) {
    sort_holders_by_preference(state, job, piece, request.holders);
  }
  return request;
}

// A worker that could reach no source keeps its orders, whose first byte ends that state. After a short wait
// for that, another worker takes its place, or none, so that it does not delay every save.
HolderRequest avoid_unreachable_workers(const ClusterState& state, const Job& job, const proto::Piece& piece,
                                        HolderRequest request) {
  const auto start_time = job.repair.copy_start_times.find(piece.checksum());
  if (start_time != job.repair.copy_start_times.end() &&
      has_lasted(state, start_time->second, get_timeouts(state).report)) {
    request.get_rank = [&state, get_rank = request.get_rank](const StorageCandidate& candidate) {
      return std::max<int>(get_rank(candidate), state.workers.at(candidate.worker).are_sources_unreachable
                                                    ? kExcluded
                                                    : kOwnOrIdle);
    };
  }
  return request;
}

std::vector<std::string> list_missing_holders(const Holders& intended_holders, const Holders& holders) {
  std::vector<std::string> names;
  std::ranges::copy_if(intended_holders | std::views::keys, std::back_inserter(names),
                       [&](const std::string& name) { return !holders.contains(name); });
  return names;
}

Duration get_copy_timeout(const ClusterState& state, uint64_t byte_count) {
  constexpr double kMinBytesPerSecond = 16 << 20;
  return std::max<Duration>(get_timeouts(state).failure,
                            convert_to_duration(static_cast<double>(byte_count) / kMinBytesPerSecond));
}

// Rises at doubling intervals, so that a target that cannot store is replaced and a long copy still ends.
// A replaced target finishes its copy, so the first interval leaves time for `byte_count`.
uint64_t compute_copy_attempt(const ClusterState& state, const Job& job, Instant start_time,
                              uint64_t byte_count = 0) {
  return job.repair.deferral_count + std::bit_width(static_cast<uint64_t>(
                                         (state.now - start_time) / get_copy_timeout(state, byte_count)));
}

bool has_unconfirmed_worker(const ClusterState& state) {
  return std::ranges::any_of(
      state.workers, [](const auto& item) { return item.second.status == WorkerStatus::kUnconfirmed; });
}

// A worker that a new leader has not heard from may be an intended holder.
bool is_file_placed(const ClusterState& state, const ReplicaPlacement& placement,
                    const HolderRequest& request, const Holders& holders) {
  return holders.empty() ||
         (list_missing_holders(placement.select_holders(request), holders).empty() &&
          (spans_machines(holders, request.policy.machine_count) || !has_unconfirmed_worker(state)));
}

// A new leader does not know what a worker holds before its first heartbeat. Any worker may hold a piece that
// has no replica list.
bool has_unconfirmed_replica(const ClusterState& state, const proto::Piece& piece) {
  if (piece.replicas().empty()) {
    return has_unconfirmed_worker(state);
  }
  return std::ranges::any_of(piece.replicas(), [&](const proto::Replica& replica) {
    const Worker* worker = find_worker(state, replica.worker());
    return worker != nullptr && worker->status == WorkerStatus::kUnconfirmed;
  });
}

// The holders to list in the manifest: the live ones and, while those are too few, any that may return.
Holders list_replicas(const ClusterState& state, const Job& job, const proto::Piece& piece) {
  Holders holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  const bool is_safe = is_file_safe(state, holders);
  if (!is_file_fully_replicated(state, get_replica_policy(piece), holders)) {
    holders.merge(list_absent_replicas(state, job, piece));
  }
  return is_safe ? select_staying_holders(state, holders) : holders;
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

// Orders the next of: the copies to the piece's intended holders, their verification, the surplus's deletion.
void repair_piece(ClusterState& state, Job& job, const ReplicaPlacement& placement, proto::Piece piece) {
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  if (holders.empty() || has_unconfirmed_replica(state, piece)) {
    return;
  }
  piece.clear_replicas();
  HolderRequest request = make_piece_request(state, job, piece);
  const Instant start_time =
      job.repair.copy_start_times.try_emplace(piece.checksum(), state.now).first->second;
  request.attempt = compute_copy_attempt(state, job, start_time, piece.byte_count());
  Holders intended_holders = placement.select_holders(request);
  if (request.policy.is_irreplaceable && is_job_unfinished(job)) {
    intended_holders.merge(placement.select_holders(avoid_unreachable_workers(state, job, piece, request)));
  }
  // Partition 0 archives the history.
  if (is_history_piece(piece) && job.record.is_generation_running()) {
    intended_holders.emplace(get_member_name(job, 0), job.record.members(0).member().machine());
  }
  for (const std::string& target : list_missing_holders(intended_holders, holders)) {
    job.repair.piece_copies[target].push_back(piece);
  }
  release_surplus_replicas(state, job, piece, intended_holders);
}

// Whether the piece would need a further copy if every disk had room for it.
bool can_improve_placement(const ClusterState& state, const Job& job, const ReplicaPlacement& placement,
                           const proto::Piece& piece) {
  const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
  const HolderRequest request = make_holder_request(state, job, get_replica_policy(piece), holders);
  return !list_missing_holders(placement.select_holders(request), holders).empty();
}

// Orders the replicas for which the commit of `checkpoint` waits.
void repair_uncommitted_pieces(ClusterState& state, Job& job, const ReplicaPlacement& placement,
                               const proto::Receipt& checkpoint) {
  // A holder's inventory may trail the receipt briefly. After that, the replica was lost.
  const bool are_inventories_current =
      state.now - job.generation.receipts_complete_time > get_timeouts(state).keep_alive;
  for (const proto::Piece& piece : checkpoint.pieces()) {
    const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
    const bool needs_further_replicas =
        get_replica_policy(piece).is_irreplaceable && spans_machines(holders, kSavedMachineCount);
    if (!is_saved_history_piece(piece, job.manifest) &&
        (needs_further_replicas || (are_inventories_current && !is_file_safe(state, holders)))) {
      repair_piece(state, job, placement, piece);
    }
  }
}

bool plan_manifest_copies(ClusterState& state, Job& job, const ReplicaPlacement& placement) {
  const Holders holders = list_current_manifest_holders(state, job);
  job.repair.manifest_targets.clear();
  HolderRequest request = make_holder_request(state, job, kIrreplaceablePolicy, holders);
  request.attempt = compute_copy_attempt(state, job, job.repair.start_time);
  for (const std::string& target : list_missing_holders(placement.select_holders(request), holders)) {
    job.repair.manifest_targets.insert(target);
    state.pending.outdated_workers.insert(target);
  }
  return job.repair.manifest_targets.empty() && is_file_safe(state, holders);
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
  const auto outdated_workers =
      std::inserter(state.pending.outdated_workers, state.pending.outdated_workers.end());
  std::ranges::copy(job.repair.piece_copies | std::views::keys, outdated_workers);
  std::ranges::copy(job.repair.pieces_to_verify | std::views::keys, outdated_workers);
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

// Whether a worker has recently exited after SIGTERM, and no drain waits for copies.
bool is_restart_expected(const ClusterState& state) {
  return state.record.draining_machines().empty() &&
         std::ranges::any_of(state.workers, [&](const auto& item) {
           const Worker& worker = item.second;
           return worker.status == WorkerStatus::kLost && worker.has_shut_down &&
                  !has_lasted(state, worker.status_time, get_timeouts(state).expiry);
         });
}

void repair_job_replicas(ClusterState& state, Job& job, const ReplicaPlacement& placement) {
  mark_copy_targets_outdated(state, job);
  job.repair.piece_copies.clear();
  reset_verification_orders(state, job);
  bool is_complete = true;
  const bool awaits_restart =
      !is_job_unfinished(job) && !has_unsaved_commit(job) && is_restart_expected(state);
  for (proto::Piece& piece : list_needed_pieces(state, job).pieces) {
    // No event returns a job to the backlog when a disk has room again.
    is_complete = is_complete && !can_improve_placement(state, job, placement, piece);
    // The fifth replica of an irreplaceable piece is not worth a copy that is surplus once that worker is
    // back.
    const ReplicaPolicy policy = get_replica_policy(piece);
    if (!awaits_restart || !policy.is_irreplaceable ||
        !spans_machines(state.replicas.get_piece_holders(job.record.job_id(), piece),
                        policy.machine_count - 1)) {
      repair_piece(state, job, placement, std::move(piece));
    }
  }
  is_complete = is_complete && compute_replica_status(state, job).is_safe();
  if (const proto::Receipt* checkpoint = get_uncommitted_checkpoint(job)) {
    is_complete = false;
    repair_uncommitted_pieces(state, job, placement, *checkpoint);
  }
  erase_ended_copy_times(job.repair);
  mark_copy_targets_outdated(state, job);
  if (job.manifest) {
    update_replica_lists(state, job);
    is_complete &= std::ranges::none_of(job.manifest->pieces(), [&](const proto::Piece& piece) {
      return has_unconfirmed_replica(state, piece);
    });
    is_complete &= plan_manifest_copies(state, job, placement);
  }
  const std::string& job_id = job.record.job_id();
  state.repair_job_ids.erase(job_id);
  state.repair_backlog.erase(job_id);
  const bool has_orders = !job.repair.piece_copies.empty() || !job.repair.manifest_targets.empty() ||
                          !job.repair.pieces_to_verify.empty();
  if (has_orders || !is_complete) {
    (has_orders || is_job_unfinished(job) ? state.repair_job_ids : state.repair_backlog).insert(job_id);
  } else {
    job.repair.deferral_count = 0;
  }
}

// It waits until no checkpoint is pending, whose transfer a new target would repeat. A source then keeps its
// target unless a former one is safer or less loaded. That retry may cost a timeout, so its backoff doubles.
void expire_target_faults(const ClusterState& state, Job& job) {
  const Timeouts timeouts = get_timeouts(state);
  for (PartitionStatus& status : job.generation.partitions) {
    if (status.failed_replica_targets.empty() && status.slow_replica_targets.empty()) {
      if (has_lasted(state, std::max(status.target_fault_time, job.generation.start_time),
                     2 * timeouts.expiry)) {
        status.target_retry_count = 0;
      }
    } else if (status.report &&
               status.report->begun_checkpoint_step() <= std::max<Step>(get_saved_step(job), 0) &&
               status.report->checkpoint_error().empty() &&
               has_lasted(state, status.target_fault_time,
                          compute_backoff(timeouts.failure, timeouts.expiry, status.target_retry_count))) {
      status.failed_replica_targets.clear();
      status.slow_replica_targets.clear();
      ++status.target_retry_count;
      job.generation.replica_plan_version = 0;
    }
  }
}

// By worker: how many partitions of other jobs send it their replicas.
std::map<std::string_view, size_t> count_other_sources(const ClusterState& state, const Job& job) {
  std::map<std::string_view, size_t> source_counts;
  for (const std::string& job_id : state.unfinished_job_ids) {
    if (const Job& other = state.jobs.at(job_id); &other != &job && other.record.is_generation_running()) {
      for (const PartitionStatus& status : other.generation.partitions) {
        ++source_counts[status.replica_target];
      }
    }
  }
  return source_counts;
}

// Another machine or rack changes the intended holders of files that did not change themselves.
void refill_repair_backlog(ClusterState& state) {
  if (std::exchange(state.repair_membership_version, state.membership_version) == state.membership_version) {
    return;
  }
  for (const auto& [job_id, job] : state.jobs) {
    if (!state.repair_job_ids.contains(job_id)) {
      state.repair_backlog.insert(state.repair_backlog.end(), job_id);
    }
  }
}

}  // namespace

std::vector<StorageCandidate> list_storage_candidates(const ClusterState& state, const Job& job) {
  std::vector<StorageCandidate> candidates = list_candidates_by_health(state);
  for (StorageCandidate& candidate : candidates) {
    const Worker& worker = state.workers.at(candidate.worker);
    candidate.rank = get_storage_rank(state, job, worker);
    candidate.is_member = worker.job_id == job.record.job_id();
  }
  return candidates;
}

bool is_trying_further_machine(const ClusterState& state, const Job& job, PartitionId partition) {
  // Each attempt can take a failure timeout, so a sender that reaches nobody cannot try a large cluster.
  constexpr size_t kMaxFailedMachineCount = 8;
  const PartitionStatus& status = job.generation.partitions[partition];
  std::set<std::string_view> failed_machines;
  for (const std::string& name : status.failed_replica_targets) {
    if (const Worker* worker = find_worker(state, name)) {
      // The sender exchanges rows with a member, so their link is not the cause.
      if (worker->job_id == job.record.job_id() && worker->partition) {
        return false;
      }
      failed_machines.insert(worker->info.machine());
    }
  }
  const Worker* target = find_worker(state, status.replica_target);
  const bool is_target_outdated = job.generation.replica_plan_version != state.membership_version;
  return !status.report->failed_replica_target().empty() && failed_machines.size() < kMaxFailedMachineCount &&
         (is_target_outdated || (target != nullptr && !failed_machines.contains(target->info.machine())));
}

void update_replica_targets(ClusterState& state, Job& job) {
  expire_target_faults(state, job);
  replace_slow_replica_targets(state, job);
  if (std::exchange(job.generation.replica_plan_version, state.membership_version) ==
      state.membership_version) {
    return;
  }
  std::vector<PartitionStatus>& partitions = job.generation.partitions;
  std::vector<ReplicaSource> sources;
  sources.reserve(partitions.size());
  for (size_t index = 0; index < partitions.size(); ++index) {
    const proto::Member& member = job.record.members(static_cast<int>(index)).member();
    const Worker* worker = find_worker(state, member.worker());
    sources.push_back({member.machine(), partitions[index].replica_target,
                       partitions[index].failed_replica_targets, worker != nullptr ? worker->info.rack() : "",
                       partitions[index].slow_replica_targets});
  }
  // Members come first, which decides ties: their disks already hold the model piece.
  std::vector<StorageCandidate> candidates = list_storage_candidates(state, job);
  std::ranges::stable_partition(candidates, &StorageCandidate::is_member);
  std::map<std::string_view, size_t> other_source_counts = count_other_sources(state, job);
  for (StorageCandidate& candidate : candidates) {
    candidate.other_source_count = other_source_counts[candidate.worker];
  }
  const std::vector<std::string> targets = plan_replica_targets(sources, candidates);
  std::vector<std::vector<std::string>> stripe_targets = plan_stripe_targets(sources, candidates, targets);
  for (size_t index = 0; index < partitions.size(); ++index) {
    partitions[index].replica_target = targets[index];
    partitions[index].stripe_targets = std::move(stripe_targets[index]);
  }
  mark_members_outdated(state, job);
}

void plan_manifest_copies(ClusterState& state, Job& job) {
  if (state.repair_job_ids.insert(job.record.job_id()).second) {
    job.repair.start_time = state.now;
  }
  plan_manifest_copies(state, job, ReplicaPlacement(list_candidates_by_health(state)));
}

bool are_new_pieces_placed(const ClusterState& state, const Job& job, const PieceList& pieces,
                           const std::optional<proto::Manifest>& earlier_manifest) {
  const ReplicaPlacement placement(list_candidates_by_health(state));
  return std::ranges::all_of(pieces, [&](const proto::Piece& piece) {
    return !get_replica_policy(piece).is_irreplaceable || is_saved_history_piece(piece, earlier_manifest) ||
           is_file_placed(state, placement,
                          avoid_unreachable_workers(state, job, piece, make_piece_request(state, job, piece)),
                          state.replicas.get_piece_holders(job.record.job_id(), piece));
  });
}

bool are_final_files_placed(const ClusterState& state, const Job& job) {
  const Holders& manifest_holders = state.replicas.get_manifest_holders(*job.manifest);
  return !has_unconfirmed_worker(state) &&
         is_file_placed(state, ReplicaPlacement(list_candidates_by_health(state)),
                        make_holder_request(state, job, kIrreplaceablePolicy, manifest_holders),
                        manifest_holders) &&
         are_new_pieces_placed(state, job, job.manifest->pieces(), std::nullopt) &&
         std::ranges::all_of(job.manifest->pieces(), [&](const proto::Piece& piece) {
           const Holders& holders = state.replicas.get_piece_holders(job.record.job_id(), piece);
           return holders.empty() || spans_machines(holders, kSavedMachineCount);
         });
}

Duration get_further_replica_timeout(const ClusterState& state, uint64_t model_byte_count) {
  return 3 * get_copy_timeout(state, model_byte_count);
}

void repair_job_replicas(ClusterState& state, Job& job) {
  repair_job_replicas(state, job, ReplicaPlacement(list_candidates_by_health(state)));
}

void repair_replicas(ClusterState& state) {
  refill_repair_backlog(state);
  if (state.repair_job_ids.empty() && state.repair_backlog.empty()) {
    state.repair_backlog_cursor.clear();
    return;
  }
  const ReplicaPlacement placement(list_candidates_by_health(state));
  const bool is_backlog_blocked =
      !state.repair_backlog.empty() && count_finished_repairs(state) >= kMaxFinishedRepairCount;
  for (const std::string& job_id : std::set(state.repair_job_ids)) {
    Job& job = state.jobs.at(job_id);
    repair_job_replicas(state, job, placement);
    // Its save has timeouts, and no other check examines a job that is not active.
    if (has_unsaved_commit(job)) {
      state.pending.outdated_job_ids.insert(job_id);
    }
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
    repair_job_replicas(state, job, placement);
    piece_count +=
        1 +
        (job.manifest ? job.manifest->pieces_size() * std::max(1, job.record.saved_checkpoints_size()) : 0);
    repair_count += state.repair_job_ids.contains(cursor) ? 1 : 0;
  }
}

}  // namespace halograph
