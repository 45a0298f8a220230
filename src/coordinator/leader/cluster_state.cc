#include "coordinator/leader/cluster_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace halograph {
namespace {

constexpr size_t kMaxSourceCount = 4;

// Together they keep a job's record far below the store's limit on a transaction.
constexpr int kMaxEventCount = 200;
constexpr size_t kMaxEventBytes = 600;
constexpr int kMinRoutineEventCount = 20;

}  // namespace

proto::JobRecord& change_record(ClusterState& state, Job& job) {
  state.pending.changed_job_ids.insert(job.record.job_id());
  return change_record_in_memory(job);
}

proto::ClusterRecord& change_record(ClusterState& state) {
  state.pending.is_cluster_record_changed = true;
  return change_record_in_memory(state);
}

proto::MetadataHeader& change_header(ClusterState& state) {
  change_record(state);
  return state.replication.header;
}

Timeouts get_timeouts(const ClusterState& state) {
  return {.failure = convert_to_duration(state.config.failure_timeout_seconds)};
}

bool has_lasted(const ClusterState& state, Instant start_time, Duration duration) {
  return start_time != kNoDeadline && state.now - start_time >= duration;
}

uint64_t take_sequence_number(ClusterState& state) {
  change_record(state).set_sequence_number(state.record.sequence_number() + 1);
  return state.record.sequence_number();
}

Worker* find_worker(ClusterState& state, const std::string& name) {
  const auto entry = state.workers.find(name);
  return entry == state.workers.end() ? nullptr : &entry->second;
}

const Worker* find_worker(const ClusterState& state, const std::string& name) {
  const auto entry = state.workers.find(name);
  return entry == state.workers.end() ? nullptr : &entry->second;
}

bool is_machine_draining(const ClusterState& state, const std::string& machine) {
  return std::ranges::count(state.record.draining_machines(), machine) > 0;
}

bool is_worker_in_service(const ClusterState& state, const Worker& worker) {
  return worker.status == WorkerStatus::kLive && !worker.is_shutting_down &&
         !is_machine_draining(state, worker.info.machine());
}

bool is_worker_faulty(const Worker& worker) {
  return worker.faults.is_excluded || !worker.storage_error.empty();
}

bool is_worker_usable(const ClusterState& state, const Worker& worker) {
  return is_worker_in_service(state, worker) && !is_worker_faulty(worker);
}

bool has_two_live_machines(const ClusterState& state) {
  const std::string* first_machine = nullptr;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status != WorkerStatus::kLive || worker.has_storage_failed) {
      continue;
    }
    if (first_machine != nullptr && *first_machine != worker.info.machine()) {
      return true;
    }
    first_machine = &worker.info.machine();
  }
  return false;
}

CoreSet get_core_set(const Worker& worker) { return {worker.info.host_id(), worker.info.core_set_id()}; }

proto::Member make_member(const Worker& worker) {
  proto::Member member;
  member.set_worker(worker.info.name());
  member.set_machine(worker.info.machine());
  member.set_address(worker.info.address());
  return member;
}

std::set<std::string> list_machines(const ClusterState& state) {
  std::set<std::string> machines;
  for (const auto& [name, worker] : state.workers) {
    machines.insert(worker.info.machine());
  }
  return machines;
}

std::set<std::string> list_holder_machines(const Holders& holders) {
  std::set<std::string> machines;
  for (const auto& [name, machine] : holders) {
    machines.insert(machine);
  }
  return machines;
}

std::vector<proto::Member> list_source_members(const ClusterState& state, const Holders& holders,
                                               size_t rotation) {
  std::vector<proto::Member> members;
  if (holders.empty()) {
    return members;
  }
  auto holder = std::next(holders.begin(), static_cast<ptrdiff_t>(rotation % holders.size()));
  while (members.size() < std::min(kMaxSourceCount, holders.size())) {
    members.push_back(make_member(state.workers.at(holder->first)));
    holder = std::next(holder) == holders.end() ? holders.begin() : std::next(holder);
  }
  return members;
}

void set_job_config(ClusterState& state, Job& job, const JobConfig& config) {
  job.config = config;
  change_record(state, job).set_config_json(format_job_config(config).dump());
}

void mark_job_changed(ClusterState& state, const Job& job) {
  const std::string& job_id = job.record.job_id();
  state.pending.changed_job_ids.insert(job_id);
  state.pending.outdated_job_ids.insert(job_id);
  mark_retention_changed(state, job_id);
  if (is_job_unfinished(job)) {
    state.unfinished_job_ids.insert(job_id);
  } else {
    state.unfinished_job_ids.erase(job_id);
  }
}

void mark_retention_changed(ClusterState& state, const std::string& job_id) {
  for (const auto& [name, machine] : state.replicas.get_job_holders(job_id)) {
    state.workers.at(name).cleanup_job_ids.insert(job_id);
    state.pending.outdated_workers.insert(name);
  }
}

void mark_members_outdated(ClusterState& state, const Job& job) {
  for (const proto::JobMember& member : job.record.members()) {
    state.pending.outdated_workers.insert(member.member().worker());
  }
  if (job.generation.move) {
    state.pending.outdated_workers.insert(job.generation.move->workers.begin(),
                                          job.generation.move->workers.end());
  }
}

void mark_all_workers_outdated(ClusterState& state) {
  for (const auto& [name, worker] : state.workers) {
    state.pending.outdated_workers.insert(name);
  }
}

void mark_membership_changed(ClusterState& state) {
  ++state.membership_version;
  state.pending.is_schedule_outdated = true;
}

void add_job_event(ClusterState& state, Job& job, const std::string& message) {
  auto& events = *change_record(state, job).mutable_events();
  uint64_t index = events.empty() ? 0 : events.rbegin()->index() + 1;
  // A rollback has lost an unknown number of events. Epochs count milliseconds, so they rise faster.
  if (job.record.store_epoch() != state.record.store_epoch() && index > 0) {
    index = std::max(index, state.record.store_epoch());
  }
  change_record(state, job).set_store_epoch(state.record.store_epoch());
  if (events.size() >= kMaxEventCount) {
    const auto is_routine = [](const proto::JobEvent& event) {
      return event.message().starts_with(kSavedStepEventPrefix);
    };
    const bool drops_routine_event = std::ranges::count_if(events, is_routine) > kMinRoutineEventCount;
    events.erase(drops_routine_event ? std::ranges::find_if(events, is_routine) : events.begin());
  }
  proto::JobEvent& event = *events.Add();
  event.set_index(index);
  event.set_time(state.wall_time);
  event.set_message(abbreviate_text(message, kMaxEventBytes));
  spdlog::info("job {}: {}", job.record.job_id(), event.message());
}

}  // namespace halograph
