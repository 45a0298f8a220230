#include "coordinator/leader/administrative_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "common/checksum.h"
#include "common/hmac.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/state_persistence.h"

namespace halograph {
namespace {

// Every worker receives them after each change, at 18 bytes each.
constexpr size_t kMaxDeletedJobCount = 1000;

void restore_users(ClusterState& state, const proto::AdministrativeState& saved) {
  std::map<std::string, proto::UserRecord> users = state.users;
  // An emptied store accepts users before any worker has shown the list.
  std::erase_if(users, [&](const auto& item) { return item.second.leader_term() <= saved.leader_term(); });
  for (const proto::UserRecord& user : saved.users()) {
    users.emplace(user.name(), user);
  }
  for (const auto& [name, user] : std::map(state.users)) {
    if (!users.contains(name)) {
      delete_user(state, name);
    }
  }
  for (const auto& [name, user] : users) {
    put_user(state, user);
  }
}

void restore_deletion(ClusterState& state, const std::string& job_id) {
  if (const auto job = state.jobs.find(job_id); job != state.jobs.end()) {
    if (is_job_unfinished(job->second)) {
      finish_job(state, job->second, proto::JobRecord::CANCELLED, "it was deleted before the rollback");
    }
    delete_job(state, job_id);
  } else if (!state.tombstones.contains(job_id)) {
    put_tombstone(state, job_id);
  }
}

std::optional<proto::AdministrativeState> parse_administrative_state(const ClusterState& state,
                                                                     const proto::MachineList& list) {
  proto::AdministrativeState saved;
  if (!is_equal_secret(list.signature(),
                       compute_hmac(state.machine_list_signing_key, list.administrative_state())) ||
      !saved.ParseFromString(list.administrative_state()) || saved.machine_list_version() != list.version()) {
    spdlog::warn(
        "users, drains and deletions are not restored: version={} of the list of machines has no valid "
        "signature",
        list.version());
    return std::nullopt;
  }
  return saved;
}

}  // namespace

void add_administrative_state(const ClusterState& state, proto::MachineList& list) {
  proto::AdministrativeState saved;
  saved.set_machine_list_version(list.version());
  saved.set_leader_term(state.record.leader_term());
  for (const auto& [name, user] : state.users) {
    *saved.add_users() = user;
  }
  *saved.mutable_draining_machines() = state.record.draining_machines();
  std::vector<std::pair<uint64_t, std::string>> deletions;
  deletions.reserve(state.tombstones.size());
  for (const auto& [job_id, sequence_number] : state.tombstones) {
    deletions.emplace_back(sequence_number, job_id);
  }
  std::ranges::sort(deletions);
  for (const auto& [sequence_number, job_id] :
       std::span(deletions).last(std::min(deletions.size(), kMaxDeletedJobCount))) {
    saved.add_deleted_job_ids(job_id);
  }
  list.set_administrative_state(saved.SerializeAsString());
  list.set_signature(compute_hmac(state.machine_list_signing_key, list.administrative_state()));
}

void restore_administrative_state(ClusterState& state, const proto::MachineList& list) {
  const std::optional<proto::AdministrativeState> saved = parse_administrative_state(state, list);
  if (!saved) {
    return;
  }
  restore_users(state, *saved);
  for (const std::string& job_id : saved->deleted_job_ids()) {
    restore_deletion(state, job_id);
  }
  *state.record.mutable_draining_machines() = saved->draining_machines();
  state.pending.is_cluster_record_changed = true;
  mark_membership_changed(state);
}

void restore_irreversible_changes(ClusterState& state, const proto::MachineList& list) {
  const std::optional<proto::AdministrativeState> saved = parse_administrative_state(state, list);
  if (!saved) {
    return;
  }
  for (const auto& [name, user] : std::map(state.users)) {
    if (user.leader_term() <= saved->leader_term() &&
        std::ranges::count(saved->users(), user.token_hash(), &proto::UserRecord::token_hash) == 0) {
      delete_user(state, name);
    }
  }
  for (const std::string& job_id : saved->deleted_job_ids()) {
    // The job may have been resumed since the rollback.
    if (const auto job = state.jobs.find(job_id);
        job == state.jobs.end() || job->second.record.request_leader_term() <= saved->leader_term()) {
      restore_deletion(state, job_id);
    }
  }
}

}  // namespace halograph
