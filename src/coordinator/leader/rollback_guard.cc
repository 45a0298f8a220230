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

// Whether the store's contents descend from `version`. For that of a list, it suffices that a leader has
// searched for its copy.
bool is_version_known(const ClusterState& state, uint64_t history_id, const proto::MetadataVersion& version,
                      bool is_list = false) {
  const auto covers_version = [&](const auto& known) {
    return known.history_id() == history_id && known.version().term() == version.term() &&
           known.version().index() >= version.index();
  };
  const Replication& replication = state.replication;
  return version.term() <= replication.known_versions.dropped_term() || covers_version(replication.header) ||
         std::ranges::any_of(replication.known_versions.entries(), [&](const auto& entry) {
           return (is_list || !entry.is_list_only()) && covers_version(entry);
         });
}

// Whether an administrator has given up `machine` after the term of header.version.
bool is_machine_given_up(const ClusterState& state, const std::string& machine,
                         const proto::MetadataHeader& header) {
  const auto& terms = state.replication.known_versions.removal_terms();
  const auto entry = terms.find(machine);
  return entry != terms.end() && entry->second > header.version().term();
}

bool supersedes_header(const proto::MetadataHeader& header, const proto::MetadataHeader& other) {
  // A store of release 0.3.0 or earlier has no version. A copy, unlike a list, has a holders_version.
  if (other.version().term() == 0 && other.has_jobs() && !other.began_empty() &&
      (header.began_empty() || (header.has_holders_version() && !header.has_jobs()))) {
    return false;
  }
  if (header.history_id() == other.history_id() || other.version().term() == 0) {
    return get_version_key(header.version()) > get_version_key(other.version());
  }
  // An emptied store began a history of its own before any worker of the earlier one had connected.
  return !other.has_jobs() && (header.has_jobs() || header.history_id() < other.history_id());
}

bool is_later_than_store(const ClusterState& state, const proto::MetadataHeader& header,
                         bool is_list = false) {
  return supersedes_header(header, state.replication.header) &&
         !is_version_known(state, header.history_id(), header.version(), is_list);
}

// A worker that is no holder keeps the copy of a history that was given up, but gets the list of the kept
// one.
bool has_later_copy(const ClusterState& state, const Worker& worker) {
  if (!worker.metadata) {
    return false;
  }
  const proto::MetadataHeader& header = worker.metadata->copy_header();
  const proto::MetadataHeader& list_header = worker.metadata->holder_list().header();
  return is_later_than_store(state, header) &&
         (!list_header.has_confirmed_version() || list_header.history_id() == header.history_id());
}

// Up to release 0.3.0, a list has no header.
bool is_list_without_holders(const proto::HolderList& list) {
  return !list.cluster_id().empty() && !list.has_header();
}

// Whether the worker has a confirmed change without which the store has continued.
bool has_diverged_copy(const ClusterState& state, const Worker& worker) {
  if (!worker.metadata || is_machine_given_up(state, worker.info.machine(), worker.metadata->copy_header())) {
    return false;
  }
  if (state.replication.header.began_empty() && is_list_without_holders(worker.metadata->holder_list())) {
    return true;
  }
  const proto::MetadataHeader& header = worker.metadata->copy_header();
  return (header.has_jobs() || header.history_id() == state.replication.header.history_id()) &&
         !has_later_copy(state, worker) &&
         !is_version_known(state, header.history_id(), header.confirmed_version());
}

// Whether `list` is evidence of a confirmed version that the store lacks. If one of its holders was given up,
// the version may have existed only there. A copy on any other machine still starts the guard.
bool names_missing_version(const ClusterState& state, const proto::HolderList& list) {
  const proto::MetadataHeader& header = list.header();
  return header.has_confirmed_version() &&
         (header.history_id() == state.replication.header.history_id() ||
          supersedes_header(header, state.replication.header)) &&
         !is_version_known(state, header.history_id(), header.version(), /*is_list=*/true) &&
         std::ranges::none_of(header.holders(), [&](const proto::Member& holder) {
           return is_machine_given_up(state, holder.machine(), header);
         });
}

// This coordinator's, and those of the live workers.
std::vector<const proto::HolderList*> list_holder_lists(const ClusterState& state) {
  std::vector lists = {&state.rollback_guard.own_holder_list};
  for (const auto& [name, worker] : state.workers) {
    if (worker.metadata) {
      lists.push_back(&worker.metadata->holder_list());
    }
  }
  return lists;
}

// The holders of the confirmed versions that only lists name.
Holders list_holders_of_missing_versions(const ClusterState& state) {
  Holders holders;
  for (const proto::HolderList* list : list_holder_lists(state)) {
    if (names_missing_version(state, *list)) {
      holders.merge(decode_holders(list->header().holders()));
    }
  }
  return holders;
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

Holders list_unsigned_copy_holders(const ClusterState& state) {
  return select_workers(state, [&](const Worker& worker) {
    return state.rollback_guard.unsigned_copy_holders.contains(worker.info.name()) &&
           has_later_copy(state, worker);
  });
}

// Whether this store may have had the job in a manifest of release 0.3.0 or earlier, and evicted its
// tombstone.
bool may_tombstone_be_evicted(const proto::ClusterRecord& record, const proto::StoredJob& stored_job) {
  const uint64_t number = stored_job.submission_sequence_number();
  return number < record.evicted_sequence_number() &&
         (record.upgrade_sequence_number() == 0 || number < record.upgrade_sequence_number());
}

// Up to release 0.3.0 no worker holds a copy, so only a manifest or a generation shows that an upgraded store
// is an old one. A job that may have been deleted halts only the first start.
bool is_job_ahead_of_upgraded_store(const ClusterState& state, const Worker& worker,
                                    const proto::StoredJob& stored_job) {
  const proto::MetadataHeader& header = state.replication.header;
  const bool has_files_of_earlier_release =
      header.version().term() == 0 ||
      (worker.metadata && is_list_without_holders(worker.metadata->holder_list()));
  if (state.rollback_guard.is_store_new || state.rollback_guard.is_store_incomplete || header.began_empty() ||
      !has_files_of_earlier_release) {
    return false;
  }
  const auto entry = state.jobs.find(stored_job.job_id());
  if (entry == state.jobs.end()) {
    return stored_job.manifest_step() >= 0 && !state.tombstones.contains(stored_job.job_id()) &&
           (header.version().term() == 0 || !may_tombstone_be_evicted(state.record, stored_job));
  }
  // An uploaded manifest has the generation of another job.
  const Job& job = entry->second;
  return stored_job.manifest_step() > get_committed_step(job) ||
         stored_job.highest_generation() >
             std::max(job.record.generation(), job.manifest ? job.manifest->generation() : 0);
}

std::set<std::string> list_jobs_ahead_of_upgraded_store(const ClusterState& state) {
  std::set<std::string> job_ids;
  for (const auto& [name, worker] : state.workers) {
    for (const auto& [job_id, stored_job] : state.replicas.get_inventory(name)) {
      if (is_job_ahead_of_upgraded_store(state, worker, stored_job)) {
        job_ids.insert(job_id);
      }
    }
  }
  return job_ids;
}

void start_rollback_guard(ClusterState& state) {
  state.rollback_guard.is_active = true;
  state.rollback_guard.start_time = state.now;
  spdlog::warn("{}", describe_rollback_guard(state));
}

// Of the store, the lists of holders and the copies.
const proto::MetadataHeader& find_latest_header(const ClusterState& state) {
  const proto::MetadataHeader* latest_header = &state.replication.header;
  const auto compare_header = [&](const proto::MetadataHeader& header, bool is_list) {
    if (supersedes_header(header, *latest_header) && is_later_than_store(state, header, is_list)) {
      latest_header = &header;
    }
  };
  compare_header(state.rollback_guard.own_holder_list.header(), /*is_list=*/true);
  for (const auto& [name, worker] : state.workers) {
    if (has_later_copy(state, worker)) {
      compare_header(worker.metadata->copy_header(), /*is_list=*/false);
    }
    if (worker.metadata) {
      compare_header(worker.metadata->holder_list().header(), /*is_list=*/true);
    }
  }
  return *latest_header;
}

// A worker that has seen this term accepts no further update from an earlier leader.
bool has_replied(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kLive && worker.highest_leader_term == state.record.leader_term();
}

// `header` is the latest one.
HolderReply get_holder_reply(const ClusterState& state, const proto::MetadataHeader& header,
                             const std::string& name, const std::string& machine) {
  const Worker* worker = find_worker(state, name);
  if (worker == nullptr) {
    return is_machine_given_up(state, machine, header) || list_metadata_holders(state).contains(name)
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
  return worker->metadata && (worker->metadata->has_holder_list() || header.holders().empty()) &&
                 !worker->metadata->has_damaged_file()
             ? HolderReply::kRestarted
             : HolderReply::kEmpty;
}

// One reply per machine of `workers`.
std::vector<HolderReply> list_machine_replies(const ClusterState& state, const proto::MetadataHeader& header,
                                              const Holders& workers) {
  std::map<std::string, HolderReply> machine_replies;
  for (const auto& [name, machine] : workers) {
    const HolderReply reply = get_holder_reply(state, header, name, machine);
    HolderReply& machine_reply = machine_replies.try_emplace(machine, reply).first->second;
    machine_reply = std::min(machine_reply, reply);
  }
  const auto replies = machine_replies | std::views::values;
  return {replies.begin(), replies.end()};
}

// The absent holders of `set` or, without any, its absent standbys, unless the replies are a read quorum.
Holders list_required_holders(const ClusterState& state, const proto::MetadataHeader& header, HolderSet set) {
  std::vector<HolderReply> replies = list_machine_replies(state, header, set.holders);
  const size_t holder_count = replies.size();
  std::ranges::copy(list_machine_replies(state, header, set.standbys), std::back_inserter(replies));
  if (has_read_quorum(replies, holder_count, get_quorum_sizes(holder_count, replies.size() - holder_count))) {
    return {};
  }
  for (Holders* workers : {&set.holders, &set.standbys}) {
    std::erase_if(*workers, [&](const auto& worker) {
      return get_holder_reply(state, header, worker.first, worker.second) != HolderReply::kAbsent;
    });
  }
  return std::move(set.holders.empty() ? set.standbys : set.holders);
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
    return list_required_holders(state, header, {.holders = workers});
  }
  Holders holders;
  for (HolderSet& set : decode_holder_sets(header)) {
    holders.merge(list_required_holders(state, header, std::move(set)));
  }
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

// No later report of these lists starts the guard again, but a copy of their versions does.
void record_abandoned_lists(ClusterState& state) {
  for (const proto::HolderList* list : list_holder_lists(state)) {
    if (is_later_than_store(state, list->header(), /*is_list=*/true)) {
      put_known_version(state, list->header(), /*is_list_only=*/true);
    }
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
  record_holder_progress(worker, status);
  worker.metadata = std::make_shared<const proto::MetadataStatus>(std::move(status));
  const bool is_later = has_later_copy(state, worker) ||
                        is_later_than_store(state, worker.metadata->holder_list().header(), /*is_list=*/true);
  state.pending.outdated_workers.insert(worker.info.name());
  if (is_later) {
    state.rollback_guard.is_store_continuous = false;
    change_record(state).set_verified_term(0);
  }
  if (!state.rollback_guard.is_active &&
      (is_later || has_diverged_copy(state, worker) ||
       names_missing_version(state, worker.metadata->holder_list()) || is_history_missing(state))) {
    start_rollback_guard(state);
  }
}

void apply_metadata_part(ClusterState& state, Worker& worker, proto::MetadataPart part) {
  MetadataCopy& copy = state.rollback_guard.later_copy;
  if (copy.header || &worker != find_later_copy_holder(state)) {
    return;
  }
  if (copy.worker != worker.info.name() || part.index() == 0 ||
      copy.position.SerializeAsString() != part.position().SerializeAsString()) {
    copy = {.worker = worker.info.name(), .position = part.position()};
  }
  if (part.index() != copy.part_count) {
    return;
  }
  ++copy.part_count;
  worker.metadata_wait_time = kNoDeadline;
  for (proto::MetadataEntry& entry : *part.mutable_update()->mutable_entries()) {
    copy.contents[entry.key()] = std::move(*entry.mutable_value());
  }
  if (!part.update().has_header()) {
    return;
  }
  const proto::MetadataHeader& header = copy.header.emplace(part.update().header());
  if (!is_later_than_store(state, header)) {
    copy = {};
  } else if (!is_copy_signed(state, copy) && !is_machine_given_up(state, worker.info.machine(), header)) {
    state.rollback_guard.unsigned_copy_holders.insert(worker.info.name());
    copy = {};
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
  if (heartbeat.has_metadata_part()) {
    apply_metadata_part(state, worker, std::move(*heartbeat.mutable_metadata_part()));
  }
}

void compare_generation_with_store(ClusterState& state, const Worker& worker, const std::string& job_id) {
  const ReplicaIndex::Inventory& inventory = state.replicas.get_inventory(worker.info.name());
  const auto stored_job = inventory.find(job_id);
  if (!state.rollback_guard.is_active && stored_job != inventory.end() &&
      is_job_ahead_of_upgraded_store(state, worker, stored_job->second)) {
    start_rollback_guard(state);
  }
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
  // Among equal copies, a transfer that has begun continues, unless its next part is overdue.
  const auto get_preference = [&](const Worker& worker) {
    return std::pair(!is_holder_stalled(state, worker),
                     worker.info.name() == state.rollback_guard.later_copy.worker);
  };
  const auto supersedes_worker = [&](const Worker& worker, const Worker& other) {
    const proto::MetadataHeader& header = worker.metadata->copy_header();
    return supersedes_header(header, other.metadata->copy_header()) ||
           (get_preference(worker) > get_preference(other) &&
            !supersedes_header(other.metadata->copy_header(), header));
  };
  const Worker* holder = nullptr;
  for (const auto& [name, worker] : state.workers) {
    if (has_later_copy(state, worker) && !state.rollback_guard.unsigned_copy_holders.contains(name) &&
        (holder == nullptr || supersedes_worker(worker, *holder))) {
      holder = &worker;
    }
  }
  return holder;
}

void update_rollback_guard(ClusterState& state) {
  if (const Worker* holder = find_later_copy_holder(state)) {
    Instant& wait_time = state.workers.at(holder->info.name()).metadata_wait_time;
    wait_time = std::min(wait_time, state.now);
    return;
  }
  if (!list_connecting_workers(state).empty() || !list_required_holders(state).empty() ||
      !list_diverged_workers(state).empty() || !list_unsigned_copy_holders(state).empty() ||
      !list_holders_of_missing_versions(state).empty() || is_history_missing(state) ||
      !list_jobs_ahead_of_upgraded_store(state).empty()) {
    return;
  }
  spdlog::info("leader of term {} is ready after {:.3f} s", state.record.leader_term(),
               convert_to_seconds(state.now - state.rollback_guard.start_time));
  record_abandoned_lists(state);
  state.rollback_guard.is_active = false;
  state.rollback_guard.later_copy = {};
  for (auto& [name, worker] : state.workers) {
    worker.metadata_wait_time = kNoDeadline;  // The guard has sent no update.
  }
  change_record(state).set_verified_term(state.rollback_guard.store_term);
  if (!state.rollback_guard.is_store_new && state.replication.header.version().term() == 0) {
    change_record(state).set_upgrade_sequence_number(state.record.sequence_number() + 1);
  }
  if (!state.rollback_guard.is_store_continuous) {
    change_record(state).clear_may_abandon_next_holders();
  }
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
    return fmt::format(
        "the metadata store was rolled back, and the leader is restoring it from worker {}{}",
        worker->info.name(),
        is_holder_stalled(state, *worker) ? ", which sends nothing; check its release, disk and link" : "");
  }
  if (const Holders holders = list_unsigned_copy_holders(state); !holders.empty()) {
    return fmt::format(
        "the metadata store was rolled back, and no known token of the administrator has signed the users in "
        "the copies of {}; see \"Unsigned users\" in docs/operations/etcd.md",
        describe_workers(holders));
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
  if (const Holders holders = list_holders_of_missing_versions(state); workers.empty() && !holders.empty()) {
    return fmt::format(
        "the metadata store lacks confirmed changes that {} held, and no running worker has a copy of them; "
        "start those machines with their directories, or give the changes up with `halograph remove-machine` "
        "and the token of `cluster init`",
        describe_workers(holders));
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

Holders list_awaited_metadata_holders(const ClusterState& state) {
  if (state.rollback_guard.is_active) {
    return list_required_holders(state);
  }
  return describe_missing_holders(state).empty() ? Holders() : list_metadata_holders(state);
}

bool does_guard_await_machine(const ClusterState& state, const std::string& machine) {
  if (!state.rollback_guard.is_active) {
    return false;
  }
  // A live worker that has not replied yet may still show a copy.
  Holders workers = list_required_holders(state);
  std::erase_if(workers, [&](const auto& item) {
    const Worker* worker = find_worker(state, item.first);
    return worker != nullptr && worker->status == WorkerStatus::kLive;
  });
  workers.merge(list_diverged_workers(state));
  workers.merge(list_unsigned_copy_holders(state));
  if (find_later_copy_holder(state) == nullptr && list_required_holders(state).empty()) {
    workers.merge(list_holders_of_missing_versions(state));
  }
  return list_holder_machines(workers).contains(machine);
}

void give_up_machine(ClusterState& state, const std::string& machine) {
  if (!state.rollback_guard.is_active) {
    return;
  }
  // A recorded removal also lets an empty store begin a history, so it must concern the earlier one.
  if (is_bootstrap_required(state)) {
    Holders holders = list_holders_of_missing_versions(state);
    for (HolderSet& set : decode_holder_sets(find_latest_header(state))) {
      holders.merge(set.holders);
      holders.merge(set.standbys);
    }
    holders.merge(list_diverged_workers(state));
    holders.merge(list_unsigned_copy_holders(state));
    if (!list_holder_machines(holders).contains(machine)) {
      return;
    }
  }
  // The removal must follow every version that a list names.
  for (const proto::HolderList* list : list_holder_lists(state)) {
    const uint64_t term = list->header().version().term();
    if (term >= state.record.leader_term() &&
        !is_version_known(state, list->header().history_id(), list->header().version())) {
      raise_leader_term(state, term);
    }
  }
  (*change_known_versions(state).mutable_removal_terms())[machine] = state.record.leader_term();
  std::erase_if(state.rollback_guard.unsigned_copy_holders, [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && worker->info.machine() == machine;
  });
}

bool is_bootstrap_required(const ClusterState& state) {
  const Replication& replication = state.replication;
  // A store of release 0.1.0 may have only users. A removal has given up the history that a list names.
  return state.rollback_guard.is_store_new && !state.rollback_guard.may_bootstrap &&
         replication.header.holders().empty() && !replication.header.has_jobs() &&
         replication.known_versions.removal_terms().empty();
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
  if (is_bootstrap_required(state)) {
    throw_error(
        ErrorCode::kUnavailable,
        "the metadata store and the directories of all running workers are empty; start the workers "
        "that have the cluster's directories. If the cluster is new, or is to begin again without jobs "
        "and users, run `halograph bootstrap` with the token of `cluster init`");
  }
  require_write_quorum(state);
  throw_error(ErrorCode::kUnavailable,
              "the metadata store is new, and workers that hold jobs may still be connecting");
}

bool is_saved_step_uncertain(const Job& job) {
  return job.record.is_saved_step_unknown() && job.manifest && !is_manifest_saved(job);
}

}  // namespace halograph
