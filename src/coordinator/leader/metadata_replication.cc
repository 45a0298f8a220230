#include "coordinator/leader/metadata_replication.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "common/error.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/policy/restart_rule.h"

namespace halograph {
namespace {

using WorkerValue = std::function<uint64_t(const Worker&)>;

// By machine, the highest value of its holders. A holder that is no known worker was given up.
std::map<std::string, uint64_t> collect_machine_values(const ClusterState& state, const Holders& holders,
                                                       const WorkerValue& get_value) {
  std::map<std::string, uint64_t> values;
  for (const auto& [name, machine] : holders) {
    if (const Worker* worker = find_worker(state, name)) {
      values[machine] = std::max(values[machine], get_value(*worker));
    }
  }
  return values;
}

size_t count_machines(const std::map<std::string, uint64_t>& machine_values, uint64_t min_value) {
  return std::ranges::count_if(machine_values, [&](const auto& item) { return item.second >= min_value; });
}

// The highest value that `machine_count` machines reach.
uint64_t find_common_value(const std::map<std::string, uint64_t>& machine_values, size_t machine_count) {
  std::vector<uint64_t> values = {UINT64_MAX};
  std::ranges::copy(machine_values | std::views::values, std::back_inserter(values));
  std::ranges::sort(values, std::greater());
  return machine_count < values.size() ? values[machine_count] : 0;
}

// If too many holders were given up, all remaining ones form a quorum.
QuorumSizes compute_quorum_sizes(const HolderSet& set, size_t remaining_holder_count) {
  QuorumSizes sizes =
      get_quorum_sizes(list_holder_machines(set.holders).size(), list_holder_machines(set.standbys).size());
  sizes.holder_count = std::min(sizes.holder_count, remaining_holder_count);
  return sizes;
}

// The highest value that a write quorum of `set` reaches.
uint64_t find_quorum_value(const ClusterState& state, const HolderSet& set, const WorkerValue& get_value) {
  const auto holder_values = collect_machine_values(state, set.holders, get_value);
  const auto standby_values = collect_machine_values(state, set.standbys, get_value);
  const QuorumSizes sizes = compute_quorum_sizes(set, holder_values.size());
  std::set<uint64_t> values = {UINT64_MAX};
  for (const auto* machine_values : {&holder_values, &standby_values}) {
    std::ranges::copy(*machine_values | std::views::values, std::inserter(values, values.end()));
  }
  for (const uint64_t value : values | std::views::reverse) {
    if (has_write_quorum(count_machines(holder_values, value), count_machines(standby_values, value),
                         sizes)) {
      return value;
    }
  }
  return 0;
}

// The same for the present set and the next one together.
uint64_t find_quorum_value(const ClusterState& state, const WorkerValue& get_value) {
  const auto [set, next_set] = decode_holder_sets(state.replication.header);
  return std::min(find_quorum_value(state, set, get_value), find_quorum_value(state, next_set, get_value));
}

bool is_writable(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kUnconfirmed ||
         (worker.metadata && worker.storage_error.empty() && !is_holder_stalled(state, worker));
}

void examine_confirmed_jobs(ClusterState& state) {
  std::erase_if(state.replication.unconfirmed_jobs, [&](const auto& item) {
    const auto& [index, job_id] = item;
    if (!is_index_confirmed(state, index)) {
      return false;
    }
    const auto entry = state.jobs.find(job_id);
    if (entry == state.jobs.end()) {
      return true;
    }
    const Job& job = entry->second;
    state.pending.outdated_job_ids.insert(job_id);
    if (job.generation_index == index) {
      mark_members_outdated(state, job);
    }
    if (job.manifest_index != index || !job.manifest || is_manifest_saved(job)) {
      return true;
    }
    request_confirmation_commit(state, index);
    return is_confirmation_stored(state, index);
  });
}

}  // namespace

Holders decode_holders(const google::protobuf::RepeatedPtrField<proto::Member>& members) {
  Holders holders;
  for (const proto::Member& member : members) {
    holders.emplace(member.worker(), member.machine());
  }
  return holders;
}

std::array<HolderSet, 2> decode_holder_sets(const proto::MetadataHeader& header) {
  return {HolderSet{decode_holders(header.holders()), decode_holders(header.standbys())},
          HolderSet{decode_holders(header.next_holders()), decode_holders(header.next_standbys())}};
}

Holders list_metadata_holders(const ClusterState& state) {
  Holders holders = decode_holders(state.replication.header.next_holders());
  holders.merge(decode_holders(state.replication.header.holders()));
  return holders;
}

Holders list_metadata_standbys(const ClusterState& state) {
  Holders standbys = decode_holders(state.replication.header.next_standbys());
  standbys.merge(decode_holders(state.replication.header.standbys()));
  return standbys;
}

// Silent holders stay in the set for a whole failure timeout, but a job replaces its silent members earlier.
Holders list_metadata_recipients(const ClusterState& state) {
  const auto is_responsive = [&, timeout = get_timeouts(state).min_wait](const Worker& worker) {
    return is_writable(state, worker) && !has_lasted(state, worker.metadata_wait_time, timeout);
  };
  Holders recipients = list_metadata_holders(state);
  for (HolderSet& set : decode_holder_sets(state.replication.header)) {
    if (!set.standbys.empty() && find_quorum_value(state, {.holders = set.holders}, is_responsive) == 0) {
      recipients.merge(set.standbys);
    }
  }
  return recipients;
}

uint64_t get_pending_index(const ClusterState& state) { return state.replication.log.get_last_index() + 1; }

bool is_index_confirmed(const ClusterState& state, uint64_t index) {
  return index <= state.replication.confirmed_index;
}

bool is_confirmation_stored(const ClusterState& state, uint64_t index) {
  return index <= state.replication.stored_confirmed_index;
}

void request_confirmation_commit(ClusterState& state, uint64_t index) {
  if (is_index_confirmed(state, index) && state.replication.committed_confirmed_index < index) {
    change_header(state);
  }
}

uint64_t request_job_confirmation(ClusterState& state, const Job& job) {
  mark_job_changed(state, job);
  state.replication.unconfirmed_jobs.emplace(get_pending_index(state), job.record.job_id());
  return get_pending_index(state);
}

void update_confirmed_index(ClusterState& state) {
  Replication& replication = state.replication;
  if (replication.header.holders().empty()) {
    return;
  }
  const uint64_t term = state.record.leader_term();
  const auto has_promised = [&](const Worker& worker) {
    return worker.metadata && worker.metadata->holder_list().promised_term() == term;
  };
  if (replication.promised_term != term && find_quorum_value(state, has_promised) > 0) {
    replication.promised_term = term;
    put_known_version(state, replication.header, /*is_list_only=*/false);
  }
  const auto get_stored_index = [&](const Worker& worker) {
    return worker.metadata && worker.metadata->copy_header().version().term() == term &&
                   worker.metadata->copy_header().history_id() == replication.header.history_id()
               ? worker.metadata->copy_header().version().index()
               : 0;
  };
  replication.quorum_index =
      std::max(replication.quorum_index,
               std::min(find_quorum_value(state, get_stored_index), replication.log.get_last_index()));
  const uint64_t index = std::min(
      replication.quorum_index,
      find_common_value(collect_machine_values(state, list_metadata_holders(state), get_stored_index), 2));
  if (index > replication.confirmed_index) {
    const bool were_holders_confirmed = are_holders_confirmed(replication.header);
    replication.confirmed_index = index;
    replication.header.mutable_confirmed_version()->set_term(term);
    replication.header.mutable_confirmed_version()->set_index(index);
    auto& indices = replication.unstored_confirmed_indices;
    while (!indices.empty() && indices.begin()->first <= index) {
      replication.stored_confirmed_index = indices.extract(indices.begin()).mapped();
    }
    examine_confirmed_jobs(state);
    // Until then, an earlier history may still replace this one.
    if (replication.header.has_jobs()) {
      retire_previous_signing_keys(state);
    }
    if (!were_holders_confirmed && are_holders_confirmed(replication.header)) {
      change_header(state);  // Coordinators derive their lists from the store's header.
      mark_all_workers_outdated(state);
    }
  }
}

bool is_holder_stalled(const ClusterState& state, const Worker& worker) {
  return has_lasted(state, worker.metadata_wait_time, get_timeouts(state).metadata_part);
}

void update_holder_timeouts(ClusterState& state) {
  const proto::MetadataVersion& version = state.replication.header.version();
  const uint64_t term = state.record.leader_term();
  const Holders recipients = list_metadata_recipients(state);
  for (auto& [name, worker] : state.workers) {
    if (!worker.metadata || (!recipients.contains(name) && worker.metadata_wait_time == kNoDeadline)) {
      continue;
    }
    const bool is_outdated =
        version.term() == term
            ? get_version_key(worker.metadata->position().version()) != get_version_key(version)
            : worker.metadata->holder_list().promised_term() != term;
    worker.metadata_wait_time = is_outdated ? std::min(worker.metadata_wait_time, state.now) : kNoDeadline;
  }
}

void record_holder_progress(Worker& worker, const proto::MetadataStatus& status) {
  if (!worker.metadata) {
    // A worker that reconnects gets a new timeout.
    worker.has_failed_update = false;
    worker.metadata_wait_time = kNoDeadline;
    return;
  }
  const auto differs = [](const proto::MetadataVersion& left, const proto::MetadataVersion& right) {
    return get_version_key(left) != get_version_key(right);
  };
  // A full disk accepts the first parts of each attempt.
  worker.has_failed_update |= status.failure_count() > worker.metadata->failure_count();
  worker.has_failed_update &=
      !differs(status.copy_header().version(), worker.metadata->copy_header().version());
  if (!worker.has_failed_update &&
      differs(status.position().version(), worker.metadata->position().version())) {
    worker.metadata_wait_time = kNoDeadline;
  }
}

std::optional<proto::HolderList> make_missing_holder_list(const ClusterState& state, const Worker& worker) {
  const proto::MetadataHeader& header = state.replication.header;
  if (header.holders().empty() || !worker.metadata) {
    return std::nullopt;
  }
  const proto::HolderList& stored_list = worker.metadata->holder_list();
  const auto contains_worker = [&](const auto& members) {
    return std::ranges::count(members, worker.info.name(), &proto::Member::worker) > 0;
  };
  const bool lacks_promise = stored_list.promised_term() < state.record.leader_term() &&
                             (contains_worker(header.holders()) || contains_worker(header.next_holders()) ||
                              contains_worker(header.standbys()) || contains_worker(header.next_standbys()));
  if (!lacks_promise && stored_list.header().history_id() == header.history_id() &&
      get_version_key(stored_list.header().version()) == get_version_key(header.holders_version()) &&
      (stored_list.header().has_confirmed_version() || !are_holders_confirmed(header))) {
    return std::nullopt;
  }
  proto::HolderList list = make_holder_list(state.config.cluster_id, header);
  list.set_promised_term(state.record.leader_term());
  return list;
}

std::optional<proto::MetadataUpdate> make_metadata_update(const ClusterState& state,
                                                          const proto::MetadataStatus& status) {
  const Replication& replication = state.replication;
  const uint64_t term = state.record.leader_term();
  if (state.rollback_guard.is_active || replication.header.version().term() != term) {
    return std::nullopt;
  }
  const proto::MetadataPosition& position = status.position();
  uint64_t index = 0;
  if (position.history_id() == replication.header.history_id()) {
    if (position.version().term() == term) {
      index = position.version().index();
    } else if (position.start_index() == 0 &&
               get_version_key(position.version()) == get_version_key(replication.loaded_version) &&
               get_version_key(position.version()) == get_version_key(status.copy_header().version())) {
      index = replication.loaded_index;
    }
  }
  const uint64_t last_index = replication.log.get_last_index();
  if (index == last_index) {
    return std::nullopt;
  }
  proto::MetadataUpdate update;
  proto::MetadataPosition& end_position = *update.mutable_end_position();
  if (index > 0 && replication.log.has_deletions_after(std::max(index, position.start_index()))) {
    *update.mutable_start_position() = position;
    end_position.set_start_index(position.start_index());
  } else {
    index = 0;
    end_position.set_start_index(last_index);
  }
  end_position.set_history_id(replication.header.history_id());
  end_position.mutable_version()->set_term(term);
  end_position.mutable_version()->set_index(replication.log.add_entries_after(index, update));
  if (end_position.version().index() == last_index) {
    end_position.clear_start_index();
    *update.mutable_header() = replication.header;
    update.mutable_header()->set_signature(
        sign_users(state.user_signing_key, replication.header, replication.user_digest));
  }
  return update;
}

std::string describe_missing_holders(const ClusterState& state) {
  const WorkerValue get_value = std::bind_front(is_writable, std::cref(state));
  for (const HolderSet& set : decode_holder_sets(state.replication.header)) {
    if (find_quorum_value(state, set, get_value) == 0) {
      auto machines = collect_machine_values(state, set.holders, get_value);
      const size_t required_count = compute_quorum_sizes(set, machines.size()).holder_count;
      const size_t writable_count = std::erase_if(machines, [](const auto& item) { return item.second > 0; });
      return fmt::format(
          "the leader waits for machines [{}], {} of which must store its metadata; start or repair them, or "
          "give up those that are gone for good with `halograph remove-machine`",
          fmt::join(machines | std::views::keys, ", "), required_count - writable_count);
    }
  }
  return "";
}

std::string describe_missing_quorum(const ClusterState& state) {
  std::set<std::string> machines;
  for (const auto& [name, worker] : state.workers) {
    if (is_writable(state, worker) && machines.insert(worker.info.machine()).second && machines.size() == 2) {
      return describe_missing_holders(state);
    }
  }
  return "this request needs live workers on two machines whose disks accept writes; see `halograph workers`";
}

void require_write_quorum(const ClusterState& state) {
  if (const std::string error = describe_missing_quorum(state); !error.empty()) {
    throw Error(ErrorCode::kUnavailable, error);
  }
}

}  // namespace halograph
