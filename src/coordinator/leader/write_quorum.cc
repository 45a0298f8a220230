#include "coordinator/leader/write_quorum.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "coordinator/leader/machine_list.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {
namespace {

std::set<std::string> list_holder_machines(const Holders& holders) {
  std::set<std::string> machines;
  for (const auto& [name, machine] : holders) {
    machines.insert(machine);
  }
  return machines;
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

bool can_be_witness(const Worker& worker) {
  return worker.status != WorkerStatus::kLost && !worker.has_storage_failed && !worker.is_shutting_down;
}

Holders propose_witnesses_beside_store(const ClusterState& state,
                                       const std::set<std::string>& store_machines) {
  const Holders& current = state.witnesses.current;
  // Of two machines, the leader needs both anyway, and without witnesses a new one can replace a dead one.
  if (current.empty() && list_machines(state).size() <= 2) {
    return {};
  }
  const auto is_eligible = [&](const Worker& worker) {
    return !store_machines.contains(worker.info.machine()) &&
           !is_machine_draining(state, worker.info.machine());
  };
  const Holders eligible_workers = select_workers(state, is_eligible);
  Holders proposed = select_workers(
      state, [&](const Worker& worker) { return is_eligible(worker) && can_be_witness(worker); });
  if (proposed.empty() && !eligible_workers.empty()) {
    return current;
  }
  // Otherwise a cluster whose machines stop in turn would depend on the last one.
  if (list_holder_machines(eligible_workers).size() >= 3 && !spans_machines(proposed, kSavedMachineCount)) {
    for (const auto& witness : select_witness_holders(current, eligible_workers)) {
      proposed.insert(witness);
      if (spans_machines(proposed, kSavedMachineCount)) {
        return proposed;
      }
    }
    return {};
  }
  // Only a witness can approve its successor, so a worker gets time to restart before one machine remains.
  const bool has_recent_loss =
      std::ranges::any_of(select_witness_holders(current, eligible_workers), [&](const auto& witness) {
        const Worker& worker = state.workers.at(witness.first);
        return worker.status == WorkerStatus::kLost &&
               !has_lasted(state, worker.status_time, get_failure_timeout(state));
      });
  return has_recent_loss && !spans_machines(proposed, kSavedMachineCount) ? current : proposed;
}

Holders propose_witnesses(const ClusterState& state) {
  if (const std::set<std::string> store_machines = list_store_machines(state); !store_machines.empty()) {
    return propose_witnesses_beside_store(state, store_machines);
  }
  const Holders available_workers = select_workers(state, can_be_witness);
  const Holders lost_workers =
      select_workers(state, [](const Worker& worker) { return worker.status == WorkerStatus::kLost; });
  // The witnesses then lose their quorum only if at least half of the undrained machines are down.
  const bool are_most_available =
      list_holder_machines(available_workers).size() >=
      list_holder_machines(select_staying_holders(state, lost_workers)).size() + 2;
  return spans_machines(lost_workers, kSavedMachineCount) && are_most_available ? available_workers
                                                                                : Holders();
}

void require_quorum_among(const ClusterState& state, Holders candidates) {
  if (const std::string error = describe_missing_quorum(state, std::move(candidates)); !error.empty()) {
    throw Error(ErrorCode::kUnavailable, error);
  }
}

}  // namespace

std::set<std::string> list_store_machines(const ClusterState& state) {
  if (state.store_machine.empty()) {
    return {};
  }
  // A coordinator's machine defaults to its host name, while the workers of that host may name a rack. If
  // they name several machines, those are failure domains of their own.
  const std::string host_id_prefix = state.store_machine + "/";
  std::set<std::string> machines = list_holder_machines(select_workers(
      state, [&](const Worker& worker) { return worker.info.host_id().starts_with(host_id_prefix); }));
  if (machines.size() > 1) {
    machines.clear();
  }
  if (std::ranges::any_of(state.workers, [&](const auto& item) {
        return item.second.info.machine() == state.store_machine;
      })) {
    machines.insert(state.store_machine);
  }
  return machines;
}

std::set<std::string> list_restarted_store_machines(const ClusterState& state) {
  const std::set<std::string> machines = list_store_machines(state);
  return list_holder_machines(select_workers(state, [&](const Worker& worker) {
    return machines.contains(worker.info.machine()) &&
           std::ranges::count(state.record.store_worker_incarnations(), worker.info.incarnation()) == 0;
  }));
}

void record_store_workers(ClusterState& state) {
  if (list_restarted_store_machines(state).empty()) {
    return;
  }
  const std::set<std::string> machines = list_store_machines(state);
  state.record.clear_store_worker_incarnations();
  for (const auto& [name, worker] : state.workers) {
    if (machines.contains(worker.info.machine())) {
      state.record.add_store_worker_incarnations(worker.info.incarnation());
    }
  }
  state.pending.is_cluster_record_changed = true;
}

size_t compute_quorum_size(const Holders& witnesses) { return witnesses.empty() ? 0 : 1; }

Holders select_witness_holders(const Holders& witnesses, const Holders& holders) {
  Holders witness_holders;
  for (const auto& [name, machine] : holders) {
    if (const auto witness = witnesses.find(name); witness != witnesses.end()) {
      witness_holders.insert(*witness);
    }
  }
  return witness_holders;
}

bool has_witness_quorum(const Holders& witnesses, const Holders& holders) {
  return list_holder_machines(select_witness_holders(witnesses, holders)).size() >=
         compute_quorum_size(witnesses);
}

bool has_write_quorum(const ClusterState& state, const Holders& holders) {
  return spans_machines(holders, kSavedMachineCount) &&
         has_witness_quorum(state.witnesses.current, holders) &&
         has_witness_quorum(state.witnesses.previous, holders);
}

Holders list_writable_workers(const ClusterState& state) {
  return select_workers(state, [](const Worker& worker) {
    return worker.status != WorkerStatus::kLost && worker.storage_error.empty();
  });
}

Holders list_remaining_workers(const ClusterState& state) {
  return select_workers(state, [](const Worker& worker) { return worker.status != WorkerStatus::kLost; });
}

Holders list_machine_list_holders(const ClusterState& state, uint64_t min_version) {
  return select_workers(state, [&](const Worker& worker) {
    return worker.status == WorkerStatus::kLive && worker.written_machine_list_version >= min_version;
  });
}

std::string describe_missing_witnesses(const ClusterState& state) {
  for (const Holders* witnesses : {&state.witnesses.current, &state.witnesses.previous}) {
    if (witnesses->empty()) {
      continue;
    }
    if (const Holders writable = list_writable_workers(state); !has_witness_quorum(*witnesses, writable)) {
      Holders missing_witnesses = *witnesses;
      std::erase_if(missing_witnesses, [&](const auto& item) { return writable.contains(item.first); });
      return fmt::format(
          "the leader waits for machines [{}], one of which must store its metadata; start or "
          "repair "
          "one, or give up those that are gone for good with `halograph remove-machine`",
          fmt::join(list_holder_machines(missing_witnesses), ", "));
    }
  }
  return "";
}

std::string describe_missing_quorum(const ClusterState& state, Holders candidates) {
  const Holders writable_workers = list_writable_workers(state);
  if (!spans_machines(writable_workers, kSavedMachineCount)) {
    return "this request needs live workers on two machines whose disks accept writes; see `halograph "
           "workers`";
  }
  if (std::string error = describe_missing_witnesses(state); !error.empty()) {
    return error;
  }
  std::erase_if(candidates, [&](const auto& item) { return !writable_workers.contains(item.first); });
  return has_write_quorum(state, candidates)
             ? ""
             : "too few workers run the leader's build to store a new job; upgrade them";
}

void require_write_quorum(const ClusterState& state) {
  require_quorum_among(state, list_remaining_workers(state));
}

void require_quorum_for_submissions(const ClusterState& state) {
  require_quorum_among(state, select_workers(state, has_leader_build));
}

bool is_witness_handover_pending(const ClusterState& state) {
  const Witnesses& witnesses = state.witnesses;
  const Holders staying_workers = select_workers(state, can_be_witness);
  return !has_write_quorum(state, staying_workers) && spans_machines(staying_workers, kSavedMachineCount) &&
         (!witnesses.previous.empty() || propose_witnesses(state) != witnesses.current);
}

bool is_witness(const ClusterState& state, const std::string& worker) {
  return state.witnesses.current.contains(worker) || state.witnesses.previous.contains(worker);
}

bool is_witness_machine(const ClusterState& state, const std::string& machine) {
  if (list_store_machines(state).empty()) {
    return false;
  }
  return list_holder_machines(state.witnesses.current).contains(machine) ||
         list_holder_machines(state.witnesses.previous).contains(machine) ||
         (state.witnesses.current.empty() && !propose_witnesses(state).empty());
}

void remove_witness(ClusterState& state, const std::string& worker) {
  state.pending.are_witnesses_changed |=
      state.witnesses.current.erase(worker) + state.witnesses.previous.erase(worker) > 0;
}

void update_witnesses(ClusterState& state) {
  Witnesses& witnesses = state.witnesses;
  const Holders proposed = propose_witnesses(state);
  const bool is_new_proposal = std::exchange(witnesses.proposed, proposed) != proposed;
  if (proposed == witnesses.current && witnesses.previous.empty()) {
    return;
  }
  if (is_new_proposal) {
    witnesses.min_list_version = request_new_machine_list(state);
  }
  const Holders holders = list_machine_list_holders(state, witnesses.min_list_version);
  if (!has_witness_quorum(witnesses.previous, holders)) {
    return;
  }
  state.pending.are_witnesses_changed |= !std::exchange(witnesses.previous, {}).empty();
  // Proposed witnesses may have failed together with those that they replace, and would then block writes.
  if (proposed != witnesses.current && has_witness_quorum(witnesses.current, holders) &&
      has_witness_quorum(proposed, holders)) {
    witnesses.previous = std::exchange(witnesses.current, proposed);
    witnesses.min_list_version = request_new_machine_list(state);
    state.pending.are_witnesses_changed = true;
  }
  if (state.pending.are_witnesses_changed && witnesses.previous.empty()) {
    spdlog::info("the store's witnesses are on {} machines", list_holder_machines(witnesses.current).size());
  }
}

}  // namespace halograph
