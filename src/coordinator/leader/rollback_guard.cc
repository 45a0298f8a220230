#include "coordinator/leader/rollback_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/policy/restart_rule.h"

namespace halograph {
namespace {

// Whether the store's contents descend from `version`, or an administrator has given that up.
bool is_version_known(const ClusterState& state, uint64_t history_id, const proto::MetadataVersion& version) {
  const auto covers_version = [&](const auto& known) {
    return known.history_id() == history_id && known.version().term() == version.term() &&
           known.version().index() >= version.index();
  };
  const Replication& replication = state.replication;
  return version.term() <= replication.known_versions.dropped_term() || covers_version(replication.header) ||
         std::ranges::any_of(replication.known_versions.entries(), covers_version);
}

bool supersedes_header(const proto::MetadataHeader& header, const proto::MetadataHeader& other) {
  if (header.history_id() == other.history_id() || other.version().term() == 0) {
    return get_version_key(header.version()) > get_version_key(other.version());
  }
  // An emptied store began a history of its own before any worker of the earlier one had connected.
  return !other.has_jobs() && (header.has_jobs() || header.history_id() < other.history_id());
}

bool is_later_than_store(const ClusterState& state, const proto::MetadataHeader& header) {
  return supersedes_header(header, state.replication.header) &&
         !is_version_known(state, header.history_id(), header.version());
}

// Whether the worker's copy has a confirmed change without which the store has continued.
bool has_diverged_copy(const ClusterState& state, const Worker& worker) {
  if (!worker.metadata || state.rollback_guard.removed_holders.contains(worker.info.name())) {
    return false;
  }
  const proto::MetadataHeader& header = worker.metadata->copy_header();
  return (header.has_jobs() || header.history_id() == state.replication.header.history_id()) &&
         !is_later_than_store(state, header) &&
         !is_version_known(state, header.history_id(), header.confirmed_version());
}

// Up to release 0.3.0, a list has no header.
bool is_list_without_holders(const proto::HolderList& list) {
  return !list.cluster_id().empty() && !list.has_header();
}

// Whether the store is empty although a file, which names no holders, shows that the cluster is not new.
bool is_history_missing(const ClusterState& state) {
  const auto has_unusable_file = [](const auto& item) {
    const auto& status = item.second.metadata;
    return status && (status->has_damaged_file() || status->has_unreadable_file() ||
                      is_list_without_holders(status->holder_list()));
  };
  return state.rollback_guard.is_store_incomplete ||
         (state.rollback_guard.is_store_new && state.replication.header.version().term() == 0 &&
          (is_list_without_holders(state.rollback_guard.own_holder_list) ||
           std::ranges::any_of(state.workers, has_unusable_file)));
}

template <typename Predicate>
Holders select_workers(const ClusterState& state, Predicate is_selected) {
  Holders workers;
  for (const auto& [name, worker] : state.workers) {
    if (is_selected(worker)) {
      workers.emplace_hint(workers.end(), name, worker.info.machine());
    }
  }
  return workers;
}

Holders list_diverged_workers(const ClusterState& state) {
  return select_workers(state, [&](const Worker& worker) { return has_diverged_copy(state, worker); });
}

// Up to release 0.3.0 no worker holds a copy, so only a manifest shows that an upgraded store is an old one.
// Returns the IDs of the jobs with such a manifest. That of a job whose tombstone was evicted looks the same.
std::set<std::string> list_jobs_ahead_of_upgraded_store(const ClusterState& state) {
  std::set<std::string> job_ids;
  if (state.rollback_guard.is_store_new || state.rollback_guard.is_store_incomplete ||
      state.replication.header.version().term() > 0) {
    return job_ids;
  }
  for (const auto& [name, worker] : state.workers) {
    for (const auto& [job_id, stored_job] : state.replicas.get_inventory(name)) {
      const auto job = state.jobs.find(job_id);
      if (job != state.jobs.end() ? stored_job.manifest_step() > get_committed_step(job->second)
                                  : stored_job.manifest_step() >= 0 && !state.tombstones.contains(job_id)) {
        job_ids.insert(job_id);
      }
    }
  }
  return job_ids;
}

// Of the store, the lists of holders and the copies.
const proto::MetadataHeader& find_latest_header(const ClusterState& state) {
  const proto::MetadataHeader* latest_header = &state.replication.header;
  const auto compare_header = [&](const proto::MetadataHeader& header) {
    if (supersedes_header(header, *latest_header) && is_later_than_store(state, header)) {
      latest_header = &header;
    }
  };
  compare_header(state.rollback_guard.own_holder_list.header());
  for (const auto& [name, worker] : state.workers) {
    if (worker.metadata) {
      compare_header(worker.metadata->copy_header());
      compare_header(worker.metadata->holder_list().header());
    }
  }
  return *latest_header;
}

// A worker that has seen this term accepts no further update from an earlier leader.
bool has_replied(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kLive && worker.highest_leader_term == state.record.leader_term();
}

HolderReply get_holder_reply(const ClusterState& state, const std::string& name, bool expects_list) {
  const Worker* worker = find_worker(state, name);
  if (worker == nullptr) {
    return state.rollback_guard.removed_holders.contains(name) || list_metadata_holders(state).contains(name)
               ? HolderReply::kEmpty
               : HolderReply::kAbsent;
  }
  if (!has_replied(state, *worker) || (worker->metadata && worker->metadata->has_unreadable_file())) {
    return HolderReply::kAbsent;
  }
  if (worker->metadata && worker->metadata->is_continuous()) {
    return HolderReply::kContinuous;
  }
  // No worker has a list before the store has named its first holders.
  return worker->metadata && (worker->metadata->has_holder_list() || !expects_list) &&
                 !worker->metadata->has_damaged_file()
             ? HolderReply::kRestarted
             : HolderReply::kEmpty;
}

// The absent ones of `holders`, unless the others are a read quorum.
Holders list_required_holders(const ClusterState& state, const Holders& holders, bool expects_lists = true) {
  Holders absent_holders;
  std::map<std::string, HolderReply> machine_replies;
  for (const auto& [name, machine] : holders) {
    const HolderReply reply = get_holder_reply(state, name, expects_lists);
    HolderReply& machine_reply = machine_replies.try_emplace(machine, reply).first->second;
    machine_reply = std::min(machine_reply, reply);
    if (reply == HolderReply::kAbsent) {
      absent_holders.emplace(name, machine);
    }
  }
  const auto replies = machine_replies | std::views::values;
  return has_read_quorum(std::vector(replies.begin(), replies.end()), get_write_quorum_size(replies.size()))
             ? Holders()
             : absent_holders;
}

// The absent workers that may hold a confirmed change which no reply shows.
Holders list_required_holders(const ClusterState& state) {
  if (state.rollback_guard.is_store_continuous) {
    return {};
  }
  const proto::MetadataHeader& header = find_latest_header(state);
  if (header.holders().empty()) {
    // Any worker would list the holders that a later version of this store has named.
    const Holders workers = select_workers(
        state, [&](const Worker& worker) { return !is_machine_draining(state, worker.info.machine()); });
    return list_required_holders(state, workers, /*expects_lists=*/false);
  }
  Holders holders = list_required_holders(state, decode_holders(header.holders()));
  holders.merge(list_required_holders(state, decode_holders(header.next_holders())));
  return holders;
}

// Safety does not depend on these workers. The leader gives them time to connect, so that it neither reports
// nor repairs a loss that is none.
Holders list_connecting_workers(const ClusterState& state) {
  if (has_lasted(state, state.rollback_guard.start_time, get_timeouts(state).failure)) {
    return {};
  }
  const bool is_failover = state.rollback_guard.is_store_continuous;
  const Holders workers = select_workers(state, [&](const Worker& worker) {
    return !has_replied(state, worker) &&
           !(is_failover && worker.status == WorkerStatus::kLost && !worker.was_lost_in_term);
  });
  // The previous leader's machine may have failed with it.
  return list_holder_machines(workers).size() > (is_failover ? 1 : 0) ? workers : Holders();
}

std::string describe_workers(const Holders& workers) {
  constexpr size_t kMaxNameCount = 10;
  return fmt::format("machines [{}] (workers [{}{}])", fmt::join(list_holder_machines(workers), ", "),
                     fmt::join(workers | std::views::keys | std::views::take(kMaxNameCount), ", "),
                     workers.size() > kMaxNameCount ? ", ..." : "");
}

// No later report of these versions starts the guard again.
void record_abandoned_versions(ClusterState& state) {
  const proto::MetadataHeader& header = find_latest_header(state);
  const auto is_unregistered = [&](const auto& holder) { return !state.workers.contains(holder.first); };
  if (!std::exchange(state.rollback_guard.removed_holders, {}).empty() ||
      (!state.rollback_guard.is_store_continuous &&
       std::ranges::any_of(list_metadata_holders(state), is_unregistered))) {
    discard_earlier_terms(state);
  } else if (is_later_than_store(state, header)) {
    put_known_version(state, header.history_id(),
                      header.version());  // A list names it, but no holder has it.
  }
}

void raise_leader_term(ClusterState& state, uint64_t used_term) {
  spdlog::warn("the metadata store was rolled back: a worker knows leader_term={}", used_term);
  // Only a coordinator that still leads can commit this, and so use it.
  change_record(state).set_leader_term(used_term + 1);
  mark_all_workers_outdated(state);
}

void apply_metadata_status(ClusterState& state, Worker& worker, proto::MetadataStatus status) {
  if (status.holder_list().cluster_id() != state.config.cluster_id) {
    status.clear_holder_list();
  }
  // A promise that this leader has not requested was made to a lost leader with the same term.
  const uint64_t term = std::max(status.holder_list().promised_term(), status.copy_header().version().term());
  const bool is_first_status = !std::exchange(worker.has_reported_metadata, true);
  if (term > state.record.leader_term() ||
      (term == state.record.leader_term() && is_first_status && state.replication.promised_term != term)) {
    raise_leader_term(state, term);
  }
  const bool is_later = is_later_than_store(state, status.copy_header()) ||
                        is_later_than_store(state, status.holder_list().header());
  worker.metadata = std::make_shared<const proto::MetadataStatus>(std::move(status));
  state.pending.outdated_workers.insert(worker.info.name());
  if (is_later) {
    state.rollback_guard.is_store_continuous = false;
    change_record(state).set_verified_term(0);
  }
  if (!state.rollback_guard.is_active &&
      (is_later || has_diverged_copy(state, worker) || is_history_missing(state))) {
    state.rollback_guard.is_active = true;
    state.rollback_guard.start_time = state.now;
    spdlog::warn("{}", describe_rollback_guard(state));
  }
}

}  // namespace

void apply_metadata_report(ClusterState& state, Worker& worker, proto::Heartbeat& heartbeat) {
  worker.highest_leader_term = heartbeat.highest_leader_term();
  if (worker.highest_leader_term > state.record.leader_term()) {
    raise_leader_term(state, worker.highest_leader_term);
  }
  if (heartbeat.has_metadata_status()) {
    apply_metadata_status(state, worker, std::move(*heartbeat.mutable_metadata_status()));
  }
  if (heartbeat.has_metadata_copy() && is_later_than_store(state, heartbeat.metadata_copy().header())) {
    state.rollback_guard.later_copy = std::move(*heartbeat.mutable_metadata_copy());
  }
}

void compare_generation_with_store(ClusterState& state, const Worker& worker, const std::string& job_id) {
  const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(worker.info.name());
  const auto stored_job = inventory.find(job_id);
  const auto entry = state.jobs.find(job_id);
  if (state.rollback_guard.is_active || stored_job == inventory.end() || entry == state.jobs.end() ||
      stored_job->second.highest_generation() <= entry->second.record.generation()) {
    return;
  }
  Job& job = entry->second;
  const bool has_run = job.record.generation() >= job.record.first_generation();
  if (job.record.state() == proto::JobRecord::ACTIVE) {
    requeue_job(state, job);
  }
  proto::JobRecord& record = change_record(state, job);
  record.set_generation(std::max(job.record.generation(), stored_job->second.highest_generation()));
  record.set_minimum_step(get_committed_step(job));
  if (!has_run) {
    record.set_first_generation(job.record.generation() + 1);
  }
  mark_job_changed(state, job);
}

const Worker* find_later_copy_holder(const ClusterState& state) {
  const Worker* holder = nullptr;
  for (const auto& [name, worker] : state.workers) {
    if (worker.metadata && is_later_than_store(state, worker.metadata->copy_header()) &&
        (holder == nullptr ||
         supersedes_header(worker.metadata->copy_header(), holder->metadata->copy_header()))) {
      holder = &worker;
    }
  }
  return holder;
}

void update_rollback_guard(ClusterState& state) {
  if (!list_connecting_workers(state).empty() || find_later_copy_holder(state) != nullptr ||
      !list_required_holders(state).empty() || !list_diverged_workers(state).empty() ||
      is_history_missing(state) || !list_jobs_ahead_of_upgraded_store(state).empty()) {
    return;
  }
  spdlog::info("leader of term {} is ready after {:.3f} s", state.record.leader_term(),
               convert_to_seconds(state.now - state.rollback_guard.start_time));
  record_abandoned_versions(state);
  state.rollback_guard.is_active = false;
  change_record(state).clear_removal_terms();
  change_record(state).set_verified_term(state.rollback_guard.store_term);
  for (auto& [job_id, job] : state.jobs) {
    state.pending.outdated_job_ids.insert(job_id);
    if (!state.rollback_guard.is_store_continuous && job.manifest && !is_manifest_saved(job)) {
      change_record(state, job).set_is_saved_step_unknown(true);
      mark_job_changed(state, job);
    }
    if (is_job_unfinished(job) && job.record.store_epoch() != state.record.store_epoch()) {
      add_job_event(state, job, "the metadata store was rolled back; restored it from a worker");
    }
    for (const auto& [name, machine] : state.replicas.get_job_holders(job_id)) {
      compare_generation_with_store(state, state.workers.at(name), job_id);
    }
  }
  mark_all_workers_outdated(state);
  mark_membership_changed(state);
}

std::string describe_rollback_guard(const ClusterState& state) {
  if (const Worker* worker = find_later_copy_holder(state)) {
    return fmt::format("the metadata store was rolled back, and the leader is restoring it from worker {}",
                       worker->info.name());
  }
  Holders workers = list_required_holders(state);
  if (const Holders diverged_workers = list_diverged_workers(state);
      workers.empty() && !diverged_workers.empty()) {
    return fmt::format(
        "{} hold confirmed changes without which the cluster has continued after a rollback; discard those "
        "with "
        "`halograph remove-machine` and the token of `cluster init`, or see \"Two histories\" in "
        "docs/operations/etcd.md",
        describe_workers(diverged_workers));
  }
  if (workers.empty() && is_history_missing(state)) {
    return "the metadata store is empty although the cluster is not new, so the leader waits for machines "
           "that "
           "hold a copy; start them, or see \"An empty store\" in docs/operations/etcd.md";
  }
  if (const auto job_ids = list_jobs_ahead_of_upgraded_store(state); workers.empty() && !job_ids.empty()) {
    return fmt::format(
        "the metadata store of the earlier release is older than the workers' manifests of jobs [{}]; "
        "restore "
        "the coordinators' latest directories, or see \"An old store of an earlier release\" in "
        "docs/operations/etcd.md",
        fmt::join(job_ids, ", "));
  }
  if (workers.empty()) {
    return fmt::format("the leader gives {} up to {:g} s to connect",
                       describe_workers(list_connecting_workers(state)),
                       state.config.failure_timeout_seconds);
  }
  return fmt::format(
      "the leader is checking its metadata against the workers and waits for {}; start them, or give up a "
      "machine's workers that are gone for good with `halograph remove-machine` and the token of `cluster "
      "init`",
      describe_workers(workers));
}

void record_removal(ClusterState& state, const std::string& worker_name) {
  if (state.rollback_guard.is_active) {
    (*change_record(state).mutable_removal_terms())[worker_name] = state.record.leader_term();
  }
}

bool stop_awaiting_holders(ClusterState& state, const std::string& machine) {
  bool was_awaited = false;
  for (const auto& [name, worker_machine] :
       state.rollback_guard.is_active ? list_required_holders(state) : Holders()) {
    if (worker_machine == machine) {
      state.rollback_guard.removed_holders.insert(name);
      record_removal(state, name);
      was_awaited |= !state.workers.contains(name);
    }
  }
  for (const auto& [name, worker_machine] : list_diverged_workers(state)) {
    if (worker_machine == machine) {
      state.rollback_guard.removed_holders.insert(name);
      was_awaited = true;
    }
  }
  return was_awaited;
}

bool is_new_store_awaiting_workers(const ClusterState& state) {
  // Simulated machines share one disk.
  return state.rollback_guard.is_store_new && !state.config.is_simulated &&
         !has_lasted(state, state.rollback_guard.start_time, get_timeouts(state).report);
}

void require_initialized_store(const ClusterState& state) {
  if (!state.rollback_guard.is_store_new || !state.replication.header.holders().empty()) {
    return;
  }
  if (const size_t machine_count = list_machines(state).size(); machine_count < 2) {
    throw_error(ErrorCode::kUnavailable,
                "the leader knows workers on {} machines, expected at least 2; start the workers, which may "
                "hold jobs that the metadata store lacks",
                machine_count);
  }
  require_write_quorum(state);
  throw_error(ErrorCode::kUnavailable,
              "the metadata store is new, and workers that hold jobs may still be connecting");
}

bool is_saved_step_uncertain(const Job& job) {
  return job.record.is_saved_step_unknown() && job.manifest && !is_manifest_saved(job);
}

}  // namespace halograph
