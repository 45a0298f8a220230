#include "coordinator/leader/rollback_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <regex>
#include <tuple>

#include "checkpoint/manifest.h"
#include "common/error.h"
#include "coordinator/leader/administrative_state.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/job_replay.h"
#include "coordinator/leader/machine_list.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_registry.h"
#include "coordinator/leader/write_quorum.h"

namespace halograph {
namespace {

// The step, generation and revision.
using ManifestVersion = std::tuple<Step, Generation, uint64_t>;

bool is_manifest_unknown(const ClusterState& state, const std::string& job_id,
                         const ManifestVersion& version) {
  if (std::get<0>(version) < 0 || state.tombstones.contains(job_id)) {
    return false;
  }
  const auto entry = state.jobs.find(job_id);
  if (entry == state.jobs.end()) {
    return true;
  }
  if (!entry->second.manifest) {
    return version > ManifestVersion(0, 0, entry->second.record.record_revision());
  }
  const proto::Manifest& manifest = *entry->second.manifest;
  return version > ManifestVersion(manifest.step(), manifest.generation(), manifest.revision());
}

bool contains_version(const proto::VersionRange& range, uint64_t version) {
  return version >= range.begin() && version < range.end();
}

std::string describe_worker(const Worker& worker) { return "worker " + worker.info.name(); }

void report_rollback(ClusterState& state, const std::string& source, const std::string& evidence) {
  if (state.guard.is_active && state.guard.trust == StoreTrust::kRolledBack) {
    return;
  }
  spdlog::warn("the metadata store was rolled back: {} knows {}", source, evidence);
  state.guard.trust = StoreTrust::kRolledBack;
  state.record.set_verified_term(0);
  state.record.set_store_epoch(state.record.leader_term());
  state.pending.is_cluster_record_changed = true;
  if (!std::exchange(state.guard.is_active, true)) {
    state.guard.start_time = state.now;
  }
}

// Outdated metadata may name workers that were removed long ago, so later metadata replaces its references.
void set_referenced_workers(ClusterState& state, const std::string& source_id,
                            const std::set<WorkerLocation>& locations) {
  auto& references = state.guard.referenced_workers;
  for (auto& [location, source_ids] : references) {
    source_ids.erase(source_id);
  }
  for (const WorkerLocation& location : locations) {
    references[location].insert(source_id);
  }
  std::erase_if(references, [](const auto& item) { return item.second.empty(); });
}

// A worker's `list` has no machines until the leader asks for them.
void adopt_machine_list(ClusterState& state, const std::string& source, const proto::MachineList& list) {
  report_rollback(state, source, fmt::format("version={} of the list of machines", list.version()));
  if (!list.machines().empty()) {
    std::set<WorkerLocation> locations;
    for (const proto::Member& worker : list.workers()) {
      locations.emplace(worker.machine(), worker.worker());
    }
    if (locations.empty()) {
      for (const std::string& machine : list.machines()) {
        locations.emplace(machine, "");
      }
    }
    set_referenced_workers(state, "", locations);
    restore_administrative_state(state, list);
    state.guard.adopted_machine_list_version = list.version();
  }
}

void merge_skipped_machine_list(ClusterState& state, const Worker& worker, const proto::MachineList& list) {
  spdlog::warn(
      "{} knows version={} of the list of machines, which a rollback of the metadata store has lost; "
      "restoring "
      "its revocations and deletions, but not its users and drains",
      describe_worker(worker), list.version());
  restore_irreversible_changes(state, list);
  for (proto::VersionRange& range : *state.record.mutable_skipped_machine_list_versions()) {
    if (contains_version(range, list.version())) {
      range.set_begin(list.version() + 1);
      state.pending.is_cluster_record_changed = true;
    }
  }
}

// The job's generation without the increments of restart_job.
Generation get_known_generation(const Job& job) {
  return job.restored_generation == job.record.generation() ? job.generation_before_restoration
                                                            : job.record.generation();
}

// The lost records may have held a later step, so the generation rises past every known one.
void restart_job(ClusterState& state, Job& job, Generation known_generation) {
  end_generation(state, job);
  job.record.set_generation(std::max(job.record.generation(), known_generation) + 1);
  job.restored_generation = job.record.generation();
  job.generation_before_restoration = known_generation;
  job.record.set_minimum_step(get_committed_step(job));
  job.record.set_is_manifest_outdated(true);
  if (is_job_unfinished(job)) {
    requeue_job(state, job);
  }
  mark_job_changed(state, job);
}

// Carries the job's latest cancellation or resumption over to the `record` of `manifest`.
void copy_latest_request(const Job& job, const proto::Manifest& manifest, proto::JobRecord& record) {
  record.set_request_leader_term(job.record.request_leader_term());
  record.set_state(job.record.state());
  record.set_reason(job.record.reason());
  record.clear_cancellation();
  if (job.record.has_cancellation()) {
    *record.mutable_cancellation() = job.record.cancellation();
  }
  record.set_first_generation(
      std::max(job.record.first_generation(), manifest.is_final() ? manifest.generation() + 1 : 0));
  record.set_accepts_fewer_workers(job.record.accepts_fewer_workers());
  record.set_dataset_location(job.record.dataset_location());
  if (manifest.step() <= job.config.steps) {
    record.set_config_json(job.record.config_json());
  }
  // The layout of a replay follows from its step.
  if (!is_replay(job.record)) {
    record.set_requested_worker_count(job.record.requested_worker_count());
    *record.mutable_layout() = job.record.layout();
  }
}

void adopt_manifest(ClusterState& state, const proto::Manifest& manifest) {
  proto::JobRecord record;
  if (!record.ParseFromString(manifest.job_record()) || record.job_id() != manifest.job_id()) {
    spdlog::error("the stored manifest of job {} has no valid job record", manifest.job_id());
    return;
  }
  Job& job = state.jobs[manifest.job_id()];
  const Generation known_generation = std::max(get_known_generation(job), record.generation());
  end_generation(state, job);
  record.set_generation(std::max(record.generation(), job.record.generation()));
  // A revision is at least the term in which it was written.
  if (job.record.request_leader_term() > manifest.revision() &&
      job.record.state() != proto::JobRecord::SUCCEEDED) {
    copy_latest_request(job, manifest, record);
  }
  record.mutable_events()->Swap(job.record.mutable_events());
  record.set_is_generation_running(false);
  *record.mutable_possibly_saved_checkpoints() = job.record.possibly_saved_checkpoints();
  if (!record.layout().has_partition_map()) {
    *record.mutable_layout()->mutable_partition_map() = manifest.partition_map();
  }
  // Later submissions then follow this job in the list of jobs.
  state.record.set_sequence_number(
      std::max(state.record.sequence_number(), record.submission_sequence_number()));
  job.record = std::move(record);
  // The last reports describe members that the stored record does not list.
  job.generation = {};
  if (!is_record_manifest(manifest)) {
    job.manifest = manifest;
    job.previous_manifest.reset();
    job.is_manifest_changed = true;
  }
  initialize_job_from_record(state, job);
  distrust_saved_step(state, job);
  std::set<WorkerLocation> holders;
  for (const proto::Piece& piece : manifest.pieces()) {
    for (const proto::Replica& replica : piece.replicas()) {
      holders.emplace(replica.machine(), replica.worker());
    }
  }
  set_referenced_workers(state, manifest.job_id(), holders);
  const bool has_run = known_generation >= job.record.first_generation();
  restart_job(state, job, known_generation);
  // Otherwise the raised generation would let the job start on fewer workers than it asked for.
  if (!has_run) {
    job.record.set_first_generation(job.record.generation() + 1);
  }
  add_job_event(state, job,
                fmt::format("the metadata store was rolled back; restored the {} from a worker",
                            job.manifest ? fmt::format("manifest of step {}", manifest.step()) : "job"));
}

// A rollback may lose a job whose submission was not confirmed, and a late worker or a second rollback may
// bring it back after the submission was repeated.
void cancel_repeated_submissions(ClusterState& state) {
  const auto get_priority = [](const Job* job) {
    return std::pair(job->manifest.has_value(), job->record.submission_leader_term());
  };
  std::map<std::pair<std::string, std::string>, std::vector<Job*>> jobs_by_key;
  for (auto& [job_id, job] : state.jobs) {
    if (!job.record.idempotency_key().empty()) {
      jobs_by_key[{job.record.owner(), job.record.idempotency_key()}].push_back(&job);
    }
  }
  for (const auto& [key, jobs] : jobs_by_key) {
    const Job* kept_job = std::ranges::max(jobs, {}, get_priority);
    for (Job* job : jobs) {
      if (job != kept_job && !job->manifest) {
        job->record.clear_idempotency_key();
        finish_job(state, *job, proto::JobRecord::CANCELLED,
                   fmt::format("job {} has the same Idempotency-Key", kept_job->record.job_id()));
      }
    }
  }
}

// Whether the store has held the job since its last rollback, and then deleted it and evicted its tombstone.
bool was_tombstone_evicted(const ClusterState& state, const proto::Manifest& manifest) {
  proto::JobRecord record;
  return !state.jobs.contains(manifest.job_id()) && !state.tombstones.contains(manifest.job_id()) &&
         record.ParseFromString(manifest.job_record()) &&
         record.store_epoch() == state.record.store_epoch() && record.submission_sequence_number() > 0 &&
         record.submission_sequence_number() < state.record.evicted_sequence_number();
}

bool has_replied(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kLive && !has_unknown_metadata(state, worker) &&
         worker.highest_leader_term == state.record.leader_term();
}

const Worker* find_worker_at(const ClusterState& state, const WorkerLocation& location) {
  if (!location.second.empty()) {
    return find_worker(state, location.second);
  }
  const auto entry = std::ranges::find_if(
      state.workers, [&](const auto& item) { return item.second.info.machine() == location.first; });
  return entry == state.workers.end() ? nullptr : &entry->second;
}

// Whether only the rolled-back store names the worker, and the later metadata does not.
bool was_worker_removed(const ClusterState& state, const Worker& worker) {
  const auto& references = state.guard.referenced_workers;
  return state.guard.adopted_machine_list_version > state.record.machine_list_version() &&
         worker.is_inherited && worker.status != WorkerStatus::kLive &&
         !references.contains({worker.info.machine(), worker.info.name()}) &&
         !references.contains({worker.info.machine(), ""});
}

void forget_removed_workers(ClusterState& state) {
  for (auto entry = state.workers.begin(); entry != state.workers.end();) {
    if (const Worker& worker = (entry++)->second; was_worker_removed(state, worker)) {
      forget_worker(state, std::string(worker.info.name()));
    }
  }
}

std::set<WorkerLocation> list_missing_workers(const ClusterState& state) {
  std::set<WorkerLocation> locations;
  for (const auto& [name, worker] : state.workers) {
    // An earlier leader re-created the replicas of a worker that it had lost, if the store is right.
    const bool is_excused = state.guard.trust == StoreTrust::kContinuous &&
                            worker.status == WorkerStatus::kLost && !worker.was_lost_in_term;
    if (!has_replied(state, worker) && !is_excused && !was_worker_removed(state, worker)) {
      locations.emplace(worker.info.machine(), name);
    }
  }
  for (const auto& [location, source_ids] : state.guard.referenced_workers) {
    if (find_worker_at(state, location) == nullptr) {
      locations.insert(location);
    }
  }
  return locations;
}

std::set<std::string> list_location_machines(const std::set<WorkerLocation>& locations) {
  std::set<std::string> machines;
  for (const auto& [machine, name] : locations) {
    machines.insert(machine);
  }
  return machines;
}

// Whether the cluster knows the worker, but the worker has no readable list of machines.
bool has_lost_directory(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kLive && worker.machine_list_version == 0 &&
         get_known_machine_list_version(state) > 0 &&
         (worker.is_inherited ||
          state.guard.referenced_workers.contains({worker.info.machine(), worker.info.name()}));
}

GuardStatus compute_guard_status(const ClusterState& state, std::set<WorkerLocation> missing_workers) {
  GuardStatus status{.trust = state.guard.trust,
                     .missing_machine_count = list_location_machines(missing_workers).size(),
                     .has_timeout_elapsed = state.now - state.guard.start_time >= get_failure_timeout(state)};
  if (status.trust == StoreTrust::kContinuous || missing_workers.empty() || !status.has_timeout_elapsed) {
    return status;
  }
  // A missing worker may hold the only other copy of what an emptied one has lost.
  for (const auto& [name, worker] : state.workers) {
    if (has_lost_directory(state, worker)) {
      missing_workers.emplace(worker.info.machine(), name);
    }
  }
  // If the store is old, so may be the workers on its machine.
  std::set<std::string> missing_machines = list_restarted_store_machines(state);
  Holders possible_holders;
  for (const auto& [machine, name] : missing_workers) {
    missing_machines.insert(machine);
    possible_holders.emplace(name, machine);
  }
  status.missing_machine_count = missing_machines.size();
  status.have_witnesses_replied =
      state.record.verified_term() > 0 && !has_witness_quorum(state.witnesses.current, possible_holders);
  return status;
}

bool is_later_than_manifest(const Job& job, Step step, Generation generation) {
  return !job.manifest || std::pair(step, generation) >
                              std::pair<Step, Generation>(job.manifest->step(), job.manifest->generation());
}

// If a disk was lost together with the store, a missing worker may hold the only manifest of these pieces.
void record_possibly_saved_checkpoints(ClusterState& state, Job& job) {
  std::set<std::pair<Step, Generation>> checkpoints;
  for (const auto& [name, machine] : state.replicas.get_job_holders(job.record.job_id())) {
    for (const proto::Piece& piece : state.replicas.get_inventory(name).at(job.record.job_id()).pieces()) {
      if (is_later_than_manifest(job, piece.step(), piece.generation())) {
        checkpoints.emplace(piece.step(), piece.generation());
      }
    }
  }
  job.record.clear_possibly_saved_checkpoints();
  for (const auto& [step, generation] : checkpoints) {
    proto::CheckpointId& checkpoint = *job.record.add_possibly_saved_checkpoints();
    checkpoint.set_step(step);
    checkpoint.set_generation(generation);
    state.pending.changed_job_ids.insert(job.record.job_id());
  }
}

// Returns whether any was removed.
bool remove_unverified_workers(ClusterState& state,
                               const std::function<bool(const proto::Member&)>& is_selected) {
  auto& workers = *state.record.mutable_unverified_workers();
  const auto removed = std::ranges::remove_if(workers, is_selected);
  if (removed.empty()) {
    return false;
  }
  workers.erase(removed.begin(), removed.end());
  state.pending.is_cluster_record_changed = true;
  for (auto& [job_id, job] : state.jobs) {
    if (workers.empty() && !job.record.possibly_saved_checkpoints().empty()) {
      job.record.clear_possibly_saved_checkpoints();
      mark_job_changed(state, job);
    }
  }
  return true;
}

}  // namespace

void compare_term_with_store(ClusterState& state, const Worker& worker) {
  const uint64_t term = worker.highest_leader_term;
  if (term <= state.guard.previous_leader_term || term == state.record.leader_term()) {
    return;
  }
  report_rollback(state, describe_worker(worker), fmt::format("leader_term={}", term));
  state.guard.previous_leader_term = std::max(term, state.guard.previous_leader_term);
  if (term > state.record.leader_term()) {
    // Only a coordinator that still leads can commit this, and so use it.
    state.record.set_leader_term(term + 1);
    state.pending.is_cluster_record_changed = true;
  }
}

void compare_stored_job_with_store(ClusterState& state, Worker& worker, const std::string& job_id) {
  worker.unknown_manifest_job_ids.erase(job_id);
  const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(worker.info.name());
  const auto inventory_entry = inventory.find(job_id);
  if (inventory_entry == inventory.end()) {
    return;
  }
  const proto::StoredJob& stored = inventory_entry->second;
  if (is_manifest_unknown(
          state, job_id,
          {stored.manifest_step(), stored.manifest_generation(), stored.manifest_revision()})) {
    worker.unknown_manifest_job_ids.insert(job_id);
    // Otherwise only the manifest tells whether the job was lost or deleted.
    if (state.jobs.contains(job_id) || state.record.evicted_sequence_number() == 0) {
      report_rollback(state, describe_worker(worker),
                      fmt::format("step={} of job {}", stored.manifest_step(), job_id));
    }
  }
  const auto entry = state.jobs.find(job_id);
  if (entry == state.jobs.end()) {
    return;
  }
  if (stored.highest_generation() > get_known_generation(entry->second)) {
    report_rollback(state, describe_worker(worker),
                    fmt::format("generation={} of job {}", stored.highest_generation(), job_id));
    restart_job(state, entry->second, stored.highest_generation());
  }
}

void compare_machine_list_with_store(ClusterState& state, Worker& worker, const proto::MachineList& list) {
  // An unreadable list has only a version. It shows that a store without any list was emptied. Otherwise it
  // counts as absent, so that the leader replaces it.
  const bool is_evidence = list.cluster_id() == state.config.cluster_id ||
                           (list.cluster_id().empty() && get_known_machine_list_version(state) == 0);
  worker.machine_list_version = is_evidence ? list.version() : 0;
  // Up to release 0.2.0, a worker names its build but no version, and does not report its writes.
  const bool reports_writes = !worker.info.version().empty() || worker.info.build_commit().empty();
  worker.written_machine_list_version =
      std::min(worker.machine_list_version, reports_writes ? list.written_version() : list.version());
  if (!has_unknown_machine_list(state, worker)) {
    return;
  }
  if (worker.machine_list_version > get_known_machine_list_version(state)) {
    adopt_machine_list(state, describe_worker(worker), list);
  } else if (!list.machines().empty()) {
    merge_skipped_machine_list(state, worker, list);
  }
  state.pending.outdated_workers.insert(worker.info.name());
}

void compare_own_machine_list_with_store(ClusterState& state, const proto::MachineList& list) {
  if (list.version() > get_known_machine_list_version(state)) {
    adopt_machine_list(state, "this coordinator", list);
  }
}

bool has_unknown_machine_list(const ClusterState& state, const Worker& worker) {
  return worker.machine_list_version > get_known_machine_list_version(state) ||
         std::ranges::any_of(state.record.skipped_machine_list_versions(),
                             [&](const proto::VersionRange& range) {
                               return contains_version(range, worker.machine_list_version);
                             });
}

bool has_unknown_metadata(const ClusterState& state, const Worker& worker) {
  return !worker.unknown_manifest_job_ids.empty() || has_unknown_machine_list(state, worker);
}

void adopt_stored_manifests(ClusterState& state, Worker& worker,
                            const google::protobuf::RepeatedPtrField<proto::Manifest>& manifests) {
  for (const proto::Manifest& manifest : manifests) {
    if (was_tombstone_evicted(state, manifest)) {
      put_tombstone(state, manifest.job_id());
    }
    if (is_manifest_unknown(state, manifest.job_id(),
                            {manifest.step(), manifest.generation(), manifest.revision()})) {
      report_rollback(state, describe_worker(worker),
                      fmt::format("step={} of job {}", manifest.step(), manifest.job_id()));
      adopt_manifest(state, manifest);
    }
    // Other workers may know a later generation of the job.
    for (const auto& [name, machine] : state.replicas.get_job_holders(manifest.job_id())) {
      compare_stored_job_with_store(state, state.workers.at(name), manifest.job_id());
      state.pending.outdated_workers.insert(name);
    }
    worker.unknown_manifest_job_ids.erase(manifest.job_id());
  }
}

std::string describe_missing_workers(const ClusterState& state) {
  constexpr size_t kMaxNameCount = 10;
  const std::set<WorkerLocation> locations = list_missing_workers(state);
  std::vector<std::string> names;
  for (const auto& [machine, name] : locations) {
    if (!name.empty() && names.size() <= kMaxNameCount) {
      names.push_back(names.size() < kMaxNameCount ? name : "...");
    }
  }
  return fmt::format("machines [{}] (workers [{}])", fmt::join(list_location_machines(locations), ", "),
                     fmt::join(names, ", "));
}

bool forget_awaited_workers(ClusterState& state, const std::string& machine) {
  const size_t reference_count = std::erase_if(state.guard.referenced_workers, [&](const auto& item) {
    return item.first.first == machine && find_worker_at(state, item.first) == nullptr;
  });
  return remove_unverified_workers(
             state, [&](const proto::Member& member) { return member.machine() == machine; }) ||
         reference_count > 0;
}

void retain_possibly_saved_checkpoints(const Job& job, proto::Retention& retention) {
  const auto& saved = job.record.saved_checkpoints();
  for (const proto::CheckpointId& checkpoint : job.record.possibly_saved_checkpoints()) {
    // The manifest of an earlier generation would not replace one of the same step.
    if (saved.empty() || std::pair(checkpoint.step(), checkpoint.generation()) >=
                             std::pair(saved.rbegin()->step(), saved.rbegin()->generation())) {
      *retention.add_retained() = checkpoint;
    }
  }
}

void update_unverified_workers(ClusterState& state) {
  remove_unverified_workers(state, [&](const proto::Member& member) {
    const Worker* worker = find_worker_at(state, {member.machine(), member.worker()});
    return worker != nullptr && has_replied(state, *worker);
  });
}

void update_rollback_guard(ClusterState& state) {
  const bool is_manifest_outstanding = std::ranges::any_of(state.workers, [&](const auto& item) {
    return item.second.status == WorkerStatus::kLive && has_unknown_metadata(state, item.second);
  });
  const std::set<WorkerLocation> missing_workers = list_missing_workers(state);
  if (is_manifest_outstanding || !is_rollback_excluded(compute_guard_status(state, missing_workers))) {
    return;
  }
  spdlog::info("leader of term {} is ready after {:.3f} s", state.record.leader_term(),
               convert_to_seconds(state.now - state.guard.start_time));
  state.guard.is_active = false;
  if (state.guard.trust == StoreTrust::kRolledBack) {
    forget_removed_workers(state);
    cancel_repeated_submissions(state);
  }
  state.record.set_verified_term(state.guard.store_term);
  state.pending.is_cluster_record_changed = true;
  state.guard.referenced_workers.clear();
  state.record.set_machine_list_version(get_known_machine_list_version(state));
  if (state.guard.trust != StoreTrust::kContinuous && !missing_workers.empty()) {
    remove_unverified_workers(state, [&](const proto::Member& member) {
      return missing_workers.contains({member.machine(), member.worker()});
    });
    for (const WorkerLocation& location : missing_workers) {
      add_worker_location(*state.record.mutable_unverified_workers(), location);
    }
    for (auto& [job_id, job] : state.jobs) {
      record_possibly_saved_checkpoints(state, job);
    }
  }
  for (const auto& [name, worker] : state.workers) {
    state.pending.outdated_workers.insert(name);
  }
  for (auto& [job_id, job] : state.jobs) {
    job.restart_time = state.now;
    state.pending.outdated_job_ids.insert(job_id);
  }
  mark_membership_changed(state);
}

bool is_new_store_awaiting_workers(const ClusterState& state) {
  // Simulated machines share one disk.
  return state.guard.is_store_new && !state.config.is_simulated &&
         !has_lasted(state, state.guard.start_time, get_failure_timeout(state) / 4);
}

void require_known_machines(const ClusterState& state) {
  if (const size_t machine_count = list_machines(state).size(); machine_count < 2) {
    throw_error(ErrorCode::kUnavailable,
                "the leader knows workers on {} machines, expected at least 2; start the workers, which may "
                "hold jobs that the metadata store lacks",
                machine_count);
  }
  if (is_new_store_awaiting_workers(state)) {
    throw_error(ErrorCode::kUnavailable,
                "the metadata store is new, and workers that hold jobs may still be connecting");
  }
}

void require_initialized_store(const ClusterState& state) {
  if (get_known_machine_list_version(state) == 0) {
    require_known_machines(state);
  }
}

void require_absent_job(const ClusterState& state, const std::string& job_id) {
  static const std::regex job_id_pattern("job-[0-9a-f]{12}");
  if (state.tombstones.contains(job_id) || job_id.size() > 16 || !std::regex_match(job_id, job_id_pattern)) {
    return;
  }
  require_known_machines(state);
  if (state.now - state.guard.start_time < get_failure_timeout(state)) {
    throw_error(ErrorCode::kUnavailable,
                "job {} is not in the metadata store, but a worker may still report it", job_id);
  }
}

void distrust_saved_step(ClusterState& state, Job& job) {
  if (job.is_manifest_inherited) {
    job.record.set_is_saved_step_unknown(true);
    mark_job_changed(state, job);
  }
}

bool is_saved_step_uncertain(const ClusterState& state, const Job& job) {
  return job.is_manifest_inherited &&
         (job.record.is_saved_step_unknown() || state.guard.trust != StoreTrust::kContinuous ||
          state.now - state.guard.start_time < get_failure_timeout(state));
}

}  // namespace halograph
