#include "coordinator/leader/holder_selection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/policy/machine_spread.h"
#include "coordinator/policy/restart_rule.h"

namespace halograph {
namespace {

enum HolderRank : uint8_t { kAvailable, kRecentlyStopped, kUnavailable, kDraining, kIneligible };

HolderRank get_holder_rank(const ClusterState& state, const Worker& worker, bool is_holder,
                           bool needs_handover = false) {
  const bool is_available =
      !is_holder_stalled(state, worker) &&
      (is_holder ? worker.status != WorkerStatus::kLost && !worker.has_storage_failed &&
                       !(needs_handover && worker.is_shutting_down)
                 : worker.metadata && worker.storage_error.empty() && !worker.is_shutting_down);
  const bool is_draining = is_machine_draining(state, worker.info.machine());
  if (is_available) {
    return is_draining ? kDraining : kAvailable;
  }
  if (!is_holder || is_draining) {
    return kIneligible;
  }
  // Otherwise a cluster that is stopped could not restart without the machines that stopped last.
  return !needs_handover && worker.status == WorkerStatus::kLost && worker.has_shut_down &&
                 !has_lasted(state, worker.status_time, get_timeouts(state).grace_period)
             ? kRecentlyStopped
             : kUnavailable;
}

// The number of machines up to which those of `rank` are holders.
size_t get_max_machine_count(HolderRank rank) {
  switch (rank) {
    case kUnavailable:
      return 3;  // A set of two would depend on both of them, even after the third has returned.
    case kDraining:
      return 2;
    case kIneligible:
      return 0;
    default:
      return kMaxHolderMachineCount;
  }
}

// Whether the holders that are shutting down would take the write quorum with them, although the workers that
// stay could form one.
bool needs_holder_handover(const ClusterState& state) {
  const Holders holders = decode_holders(state.replication.header.holders());
  bool has_exiting_holder = false;
  std::set<std::string_view> staying_machines;
  std::set<std::string_view> staying_holder_machines;
  for (const auto& [name, worker] : state.workers) {
    if (worker.is_shutting_down) {
      has_exiting_holder |= holders.contains(name);
    } else if (worker.metadata && worker.storage_error.empty() && !is_holder_stalled(state, worker)) {
      staying_machines.insert(worker.info.machine());
      if (holders.contains(name)) {
        staying_holder_machines.insert(worker.info.machine());
      }
    }
  }
  return has_exiting_holder && staying_machines.size() >= 2 &&
         staying_holder_machines.size() < get_write_quorum_size(list_holder_machines(holders).size());
}

struct MachineCandidate {
  HolderRank rank = kIneligible;
  std::vector<const Worker*> workers;  // of that rank, the present holders first
};

std::vector<MachineCandidate> list_machine_candidates(const ClusterState& state, const Holders& holders) {
  std::map<std::string_view, size_t> indices;
  std::vector<MachineCandidate> machines;
  const bool needs_handover = needs_holder_handover(state);
  for (const auto& [name, worker] : state.workers) {
    const auto [entry, is_new] = indices.try_emplace(worker.info.machine(), machines.size());
    MachineCandidate& machine = is_new ? machines.emplace_back() : machines[entry->second];
    const HolderRank rank = get_holder_rank(state, worker, holders.contains(name), needs_handover);
    if (rank < machine.rank) {
      machine = {rank};
    }
    if (rank == machine.rank) {
      machine.workers.insert(holders.contains(name) ? machine.workers.begin() : machine.workers.end(),
                             &worker);
    }
  }
  return machines;
}

Instant get_stop_time(const MachineCandidate& machine) {
  Instant time = Instant::min();
  for (const Worker* worker : machine.workers) {
    time = std::max(time, worker->status == WorkerStatus::kLost ? worker->status_time : kNoDeadline);
  }
  return time;
}

// Orders by HolderRank. Of the unavailable machines, those that stopped last are the likeliest to return.
int get_spread_rank(const std::vector<MachineCandidate>& machines, const MachineCandidate& machine) {
  const auto has_stopped_later = [&](const MachineCandidate& other) {
    return other.rank == kUnavailable && get_stop_time(other) > get_stop_time(machine);
  };
  return static_cast<int>(
      machine.rank * std::ssize(machines) +
      (machine.rank == kUnavailable ? std::ranges::count_if(machines, has_stopped_later) : 0));
}

// Up to `machine_count` of `machines`, in ascending order of their ranks.
std::vector<const MachineCandidate*> select_voting_machines(const std::vector<MachineCandidate>& machines,
                                                            const Holders& holders, size_t machine_count) {
  std::vector<SpreadCandidate> candidates;
  for (const MachineCandidate& machine : machines) {
    const proto::WorkerInfo& info = machine.workers.front()->info;
    candidates.push_back(
        {info.machine(), info.rack(), get_spread_rank(machines, machine), holders.contains(info.name())});
  }
  std::vector<const MachineCandidate*> selected_machines;
  for (const size_t index : select_spread_machines(candidates, machine_count, /*seed=*/0)) {
    selected_machines.push_back(&machines[index]);
  }
  return selected_machines;
}

// A machine has stored a change once any of its holders has, so it outlives the crash of one.
Holders list_voting_workers(const std::vector<const MachineCandidate*>& machines,
                            size_t holder_machine_count) {
  const size_t worker_count = std::max<size_t>(2, kMaxHolderMachineCount / holder_machine_count);
  Holders workers;
  for (const MachineCandidate* machine : machines) {
    for (const Worker* worker : machine->workers | std::views::take(worker_count)) {
      workers.emplace(worker->info.name(), worker->info.machine());
    }
  }
  return workers;
}

// A standby that is not available would only enlarge the quorums.
Holders propose_standbys(const ClusterState& state, const Holders& holders) {
  const Holders standbys = list_metadata_standbys(state);
  const std::set<std::string> holder_machines = list_holder_machines(holders);
  std::vector<MachineCandidate> machines = list_machine_candidates(state, standbys);
  std::erase_if(machines, [&](const MachineCandidate& machine) {
    return machine.rank != kAvailable || holder_machines.contains(machine.workers.front()->info.machine());
  });
  return list_voting_workers(select_voting_machines(machines, standbys, kMaxStandbyMachineCount),
                             holder_machines.size());
}

// Returns the present set if the preferable holders would have no write quorum.
HolderSet propose_holders(const ClusterState& state) {
  const Holders holders = list_metadata_holders(state);
  const std::vector<MachineCandidate> machines = list_machine_candidates(state, holders);
  std::vector<const MachineCandidate*> selected_machines;
  size_t available_count = 0;
  for (const MachineCandidate* machine : select_voting_machines(machines, holders, kMaxHolderMachineCount)) {
    if (selected_machines.size() < get_max_machine_count(machine->rank)) {
      selected_machines.push_back(machine);
      available_count += machine->rank == kAvailable || machine->rank == kDraining ? 1 : 0;
    }
  }
  if (selected_machines.empty() || available_count < get_write_quorum_size(selected_machines.size())) {
    return decode_holder_sets(state.replication.header).front();
  }
  HolderSet set{.holders = list_voting_workers(selected_machines, selected_machines.size())};
  set.standbys = propose_standbys(state, set.holders);
  return set;
}

bool changes_only_spread(const ClusterState& state, const Holders& holders, const Holders& proposed_holders) {
  return holders.size() == proposed_holders.size() &&
         list_holder_machines(holders).size() == list_holder_machines(proposed_holders).size() &&
         std::ranges::all_of(holders, [&](const auto& holder) {
           const Worker* worker = find_worker(state, holder.first);
           return proposed_holders.contains(holder.first) ||
                  (worker != nullptr && get_holder_rank(state, *worker, /*is_holder=*/true) == kAvailable);
         });
}

bool changes_only_spread(const ClusterState& state, const HolderSet& set, const HolderSet& proposed_set) {
  return changes_only_spread(state, set.holders, proposed_set.holders) &&
         changes_only_spread(state, set.standbys, proposed_set.standbys);
}

void encode_holders(const Holders& holders, google::protobuf::RepeatedPtrField<proto::Member>& members) {
  members.Clear();
  for (const auto& [name, machine] : holders) {
    proto::Member& member = *members.Add();
    member.set_worker(name);
    member.set_machine(machine);
  }
}

void set_next_holders(ClusterState& state, const HolderSet& set) {
  encode_holders(set.holders, *change_header(state).mutable_next_holders());
  encode_holders(set.standbys, *change_header(state).mutable_next_standbys());
  state.replication.next_holders_index = get_pending_index(state);
  change_record(state).set_may_abandon_next_holders(!set.holders.empty());
}

void promote_next_holders(ClusterState& state) {
  proto::MetadataHeader& header = change_header(state);
  header.mutable_holders()->Swap(header.mutable_next_holders());
  header.mutable_standbys()->Swap(header.mutable_next_standbys());
  header.clear_next_holders();
  header.clear_next_standbys();
  header.clear_holders_version();
  change_record(state).clear_may_abandon_next_holders();
  state.replication.holders_index = get_pending_index(state);
  state.replication.holders_time = state.now;
  spdlog::info("the holders of the metadata are on machines [{}], with {} standbys",
               fmt::join(list_holder_machines(decode_holders(header.holders())), ", "),
               header.standbys_size());
}

void request_promises(ClusterState& state) {
  for (const Holders& workers : {list_metadata_holders(state), list_metadata_standbys(state)}) {
    for (const auto& [name, machine] : workers) {
      state.pending.outdated_workers.insert(name);
    }
  }
}

// Until a first version exists, no quorum has anything to approve.
void set_first_holders(ClusterState& state, const HolderSet& set) {
  set_next_holders(state, set);
  promote_next_holders(state);
  change_header(state).set_began_empty(state.rollback_guard.is_store_new ||
                                       state.replication.header.began_empty());
  // An incarnation is random.
  change_header(state).set_history_id(
      state.record.leader_term() << 16 |
      (state.workers.at(set.holders.begin()->first).info.incarnation() & 0xffff));
  request_promises(state);
}

}  // namespace

void advance_holder_change(ClusterState& state) {
  const Replication& replication = state.replication;
  if (replication.header.holders().empty()) {
    if (!is_bootstrap_required(state) && !is_new_store_awaiting_workers(state) &&
        has_two_live_machines(state)) {
      if (const HolderSet set = propose_holders(state); !set.holders.empty()) {
        set_first_holders(state, set);
      }
    }
  } else if (!replication.header.next_holders().empty() &&
             replication.quorum_index >= replication.next_holders_index) {
    promote_next_holders(state);
  }
}

void plan_holder_change(ClusterState& state) {
  update_holder_timeouts(state);
  // A cluster that is stopped as a whole keeps its holders.
  if (may_further_shutdowns_follow(state) && needs_holder_handover(state)) {
    return;
  }
  const Replication& replication = state.replication;
  const auto [set, next_set] = decode_holder_sets(replication.header);
  const HolderSet proposed_set = propose_holders(state);
  if (set.holders.empty() || proposed_set == (next_set.holders.empty() ? set : next_set)) {
    return;
  }
  if (replication.promised_term == 0 && replication.header.version().term() == 0) {
    set_first_holders(state, proposed_set);
    return;
  }
  const bool can_wait =
      next_set.holders.empty() && changes_only_spread(state, set, proposed_set) &&
      state.now < replication.holders_time + Timeouts::kHolderChangeInterval * std::ssize(state.workers);
  // After a restart of the store, a lost commit may have completed an inherited change. Both of its quorums
  // must then store this term first.
  if (!can_wait &&
      (state.record.may_abandon_next_holders() || replication.quorum_index >= replication.holders_index)) {
    set_next_holders(state, proposed_set == set ? HolderSet() : proposed_set);
    request_promises(state);
  }
}

bool is_holder_change_pending(const ClusterState& state) {
  const Replication& replication = state.replication;
  return describe_missing_quorum(state).empty() &&
         (!replication.header.next_holders().empty() ||
          replication.quorum_index < replication.holders_index ||
          !changes_only_spread(state, decode_holder_sets(replication.header).front(),
                               propose_holders(state)));
}

bool is_holder_handover_pending(const ClusterState& state) {
  return state.now < state.last_shutdown_time + get_timeouts(state).failure && needs_holder_handover(state);
}

bool may_further_shutdowns_follow(const ClusterState& state) {
  return state.now < state.last_shutdown_time + get_timeouts(state).common_event;
}

std::string describe_holder_dependency(const ClusterState& state, const std::string& machine) {
  if (list_holder_machines(list_metadata_holders(state)).contains(machine)) {
    const std::string error = describe_missing_holders(state);
    return error.empty() ? "the metadata is not on two other machines yet" : error;
  }
  return is_holder_change_pending(state) ? "the other machines have not stored the drain yet" : "";
}

}  // namespace halograph
