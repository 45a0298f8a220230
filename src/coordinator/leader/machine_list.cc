#include "coordinator/leader/machine_list.h"

#include <algorithm>

#include "coordinator/leader/administrative_state.h"
#include "coordinator/leader/rollback_recovery.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {
namespace {

// They bound the rate at which the leader sends lists, each of which a worker syncs.
constexpr Duration kIntervalPerWorker = std::chrono::milliseconds(10);
constexpr Duration kRequestedIntervalPerWorker = std::chrono::milliseconds(1);
constexpr int kMaxSkippedRangeCount = 100;

proto::MachineList make_machine_list(const ClusterState& state, uint64_t version) {
  const std::set<std::string> machines = list_machines(state);
  proto::MachineList list;
  list.set_cluster_id(state.config.cluster_id);
  list.set_version(version);
  list.mutable_machines()->Assign(machines.begin(), machines.end());
  for (const auto& [name, worker] : state.workers) {
    add_worker_location(*list.mutable_workers(), {worker.info.machine(), name});
  }
  add_administrative_state(state, list);
  return list;
}

bool is_machine_list_current(const ClusterState& state) {
  return make_machine_list(state, get_known_machine_list_version(state)).SerializeAsString() ==
         state.machine_list.SerializeAsString();
}

// The first list makes a store that may have been emptied count as initialized. One without machines cannot
// be adopted.
bool has_too_few_machines(const ClusterState& state) {
  return list_machines(state).size() < (get_known_machine_list_version(state) == 0 ? 2 : 1);
}

// Terms follow the wall clock, so the version usually rises even if every earlier one is lost. The first
// lists of a new store must not supersede that of a worker that is still connecting.
uint64_t get_min_version(const ClusterState& state) {
  return is_new_store_awaiting_workers(state) ? 1 : state.record.leader_term();
}

uint64_t take_next_version(ClusterState& state) {
  const uint64_t version = get_known_machine_list_version(state) + 1;
  if (version >= get_min_version(state)) {
    return version;
  }
  auto& ranges = *state.record.mutable_skipped_machine_list_versions();
  ranges.DeleteSubrange(0, ranges.size() < kMaxSkippedRangeCount ? 0 : 1);
  proto::VersionRange& range = *ranges.Add();
  range.set_begin(version);
  range.set_end(get_min_version(state));
  return range.end();
}

}  // namespace

std::set<std::string> list_machines(const ClusterState& state) {
  std::set<std::string> machines;
  for (const auto& [name, worker] : state.workers) {
    machines.insert(worker.info.machine());
  }
  return machines;
}

uint64_t get_known_machine_list_version(const ClusterState& state) {
  return std::max(state.record.machine_list_version(), state.guard.adopted_machine_list_version);
}

void update_machine_list(ClusterState& state) {
  const Duration interval =
      state.is_machine_list_requested
          ? kRequestedIntervalPerWorker * std::ssize(state.workers)
          : std::max(get_failure_timeout(state) / 10, kIntervalPerWorker * std::ssize(state.workers));
  if (state.now < state.machine_list_time + interval) {
    return;
  }
  state.is_machine_list_requested |=
      state.machine_list.version() > 0 && state.machine_list.version() < get_min_version(state);
  const std::pair source_version(state.record.sequence_number(), state.membership_version);
  const bool is_source_changed =
      std::exchange(state.machine_list_source_version, source_version) != source_version;
  if ((!state.is_machine_list_requested && (!is_source_changed || is_machine_list_current(state))) ||
      has_too_few_machines(state)) {
    return;
  }
  state.is_machine_list_requested = false;
  state.machine_list_time = state.now;
  state.machine_list = make_machine_list(state, take_next_version(state));
  put_machine_list(state);
  for (const auto& [name, worker] : state.workers) {
    state.pending.outdated_workers.insert(name);
  }
}

uint64_t request_new_machine_list(ClusterState& state) {
  state.is_machine_list_requested = true;
  return get_known_machine_list_version(state) + 1;
}

uint64_t request_current_machine_list(ClusterState& state) {
  return is_machine_list_current(state) ? state.machine_list.version() : request_new_machine_list(state);
}

}  // namespace halograph
