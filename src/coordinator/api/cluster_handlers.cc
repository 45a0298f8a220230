// Workers, machines and users.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/checksum.h"
#include "coordinator/api/cluster_views.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/api/job_views.h"
#include "coordinator/api/tokens.h"
#include "coordinator/leader/holder_selection.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/state_persistence.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/leader/worker_pool.h"
#include "coordinator/leader/worker_registry.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr size_t kMaxUserNameBytes = 64;
constexpr size_t kMaxUserCount = 10'000;
constexpr Duration kHolderChangeTimeout = std::chrono::seconds(2);

std::vector<const Worker*> list_machine_workers(const ClusterState& state, const std::string& machine) {
  std::vector<const Worker*> workers;
  for (const auto& [name, worker] : state.workers) {
    if (worker.info.machine() == machine) {
      workers.push_back(&worker);
    }
  }
  return workers;
}

void require_known_machine(const ClusterState& state, const std::string& machine) {
  if (list_machine_workers(state, machine).empty() && !is_machine_draining(state, machine)) {
    throw_error(ErrorCode::kNotFound, "no worker is on machine '{}'; `halograph workers` lists the machines",
                machine);
  }
}

void set_machine_draining(ClusterState& state, const std::string& machine, bool is_draining) {
  require_known_machine(state, machine);
  if (is_machine_draining(state, machine) == is_draining) {
    return;
  }
  auto& machines = *change_record(state).mutable_draining_machines();
  if (is_draining) {
    *machines.Add() = machine;
  } else {
    machines.erase(std::ranges::find(machines, machine));
  }
  for (auto& [job_id, job] : state.jobs) {
    job.next_move_time = std::min(job.next_move_time, state.now);
    job.drain_error.clear();
    state.pending.outdated_job_ids.insert(job_id);
  }
  mark_membership_changed(state);
}

// Why the running generation of `job` still needs the draining `machine`, or empty.
std::string describe_job_dependency(const ClusterState& state, const Job& job, const std::string& machine) {
  const auto is_on_machine = [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && worker->info.machine() == machine;
  };
  for (PartitionId partition = 0;
       job.record.is_generation_running() && partition < job.generation.partitions.size(); ++partition) {
    if (is_on_machine(get_member_name(job, partition))) {
      return job.drain_error.empty() ? "is moving off it" : "cannot move: " + job.drain_error;
    }
    if (is_on_machine(job.generation.partitions[partition].replica_target)) {
      return "has no other machine for its replicas";
    }
  }
  return "";
}

std::string describe_drain_dependency(const ClusterState& state, const std::string& machine) {
  for (const auto& [job_id, job] : state.jobs) {
    if (const std::string dependency = describe_job_dependency(state, job, machine); !dependency.empty()) {
      return fmt::format("job {} {}", job_id, dependency);
    }
  }
  const std::string dependency = describe_replica_dependency(state, machine);
  return dependency.empty() ? describe_holder_dependency(state, machine) : dependency;
}

// Returns the store's key of the last change that it makes.
std::string remove_absent_workers(ClusterState& state, const std::string& machine) {
  std::vector<const Worker*> workers = list_machine_workers(state, machine);
  const bool has_live_worker =
      std::erase_if(workers, [](const Worker* worker) { return worker->status == WorkerStatus::kLive; }) > 0;
  if (has_live_worker && std::ranges::count(workers, WorkerStatus::kUnconfirmed, &Worker::status) > 0) {
    throw_error(ErrorCode::kUnavailable, "the workers of machine {} are still connecting to the leader",
                machine);
  }
  const bool was_awaited = does_guard_await_machine(state, machine);
  if (has_live_worker && workers.empty() && !was_awaited) {
    throw_error(ErrorCode::kConflict, "machine {} has a live worker; drain and stop it first", machine);
  }
  if (!has_live_worker && (!was_awaited || is_machine_draining(state, machine))) {
    set_machine_draining(state, machine, false);
  }
  give_up_machine(state, machine);
  std::string last_key = workers.empty() ? get_cluster_key() : get_worker_key(workers.back()->info.name());
  for (const Worker* worker : workers) {
    unregister_worker(state, std::string(worker->info.name()));
  }
  return last_key;
}

std::string get_valid_user_name(const json& body) {
  std::string name = get_json_string(body, "name", kMaxUserNameBytes).value_or("");
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("._-@").find(letter) != std::string_view::npos;
  };
  if (name.empty() || name.starts_with('.') || !std::ranges::all_of(name, is_allowed) ||
      name == kAdministratorName) {
    throw_error(ErrorCode::kInvalidArgument,
                "name is '{}', expected letters, digits and . _ - @, without a leading dot, and not '{}'",
                name, kAdministratorName);
  }
  return name;
}

json format_user(const proto::UserRecord& user) {
  return {{"name", user.name()},
          {"is_administrator", user.is_administrator()},
          {"may_use_high_priority", may_use_high_priority(user)}};
}

}  // namespace

ApiResponse handle_get_health(ApiCall& call) {
  json health;
  call.access_state([&](ClusterState& state) {
    health = {{"worker_count", std::ranges::count_if(state.workers,
                                                     [](const auto& item) {
                                                       return item.second.status == WorkerStatus::kLive;
                                                     })},
              {"has_unfinished_jobs", !state.unfinished_job_ids.empty()},
              {"is_shutdown_checkpoint_pending", state.is_shutdown_checkpoint_pending},
              {"is_holder_change_pending", is_holder_change_pending(state)},
              {"leader_term", state.record.leader_term()}};
  });
  const std::optional<Leadership> leadership = call.get_environment().store.get_leadership();
  health["leader"] = leadership ? leadership->leader_name : "";
  return make_json_response(health);
}

ApiResponse handle_list_workers(ApiCall& call) {
  json workers = json::array();
  call.access_state([&](ClusterState& state) {
    const Holders holders = list_metadata_holders(state);
    for (const auto& [name, worker] : state.workers) {
      workers.push_back(
          {{"name", name},
           {"machine", worker.info.machine()},
           {"rack", worker.info.rack().empty() ? json() : json(worker.info.rack())},
           {"address", worker.info.address()},
           {"state", get_worker_state_name(state, worker)},
           {"is_unresponsive", is_worker_unresponsive(state, worker)},
           {"exclusion_reason", get_exclusion_reason(worker)},
           {"holds_metadata", holders.contains(name)},
           {"job_id", worker.job_id.empty() ? json() : json(worker.job_id)},
           {"partition", worker.partition ? json(*worker.partition) : json()},
           {"core_count", worker.info.core_count()},
           {"memory_bytes", get_memory_limit(worker.info)},
           {"free_disk_bytes",
            worker.disk_space.capacity_bytes() > 0 ? json(worker.disk_space.free_bytes()) : json()},
           {"instruction_set", worker.info.instruction_set()},
           {"build_commit", worker.info.build_commit()}});
    }
  });
  return make_json_response(
      {{"workers", std::move(workers)}, {"is_simulated", call.get_options().cluster.is_simulated}});
}

ApiResponse handle_drain_machine(ApiCall& call) {
  call.access_state(
      [&](ClusterState& state) { set_machine_draining(state, call.get_path_parameter(0), true); });
  return handle_get_drain(call);
}

ApiResponse handle_get_drain(ApiCall& call) {
  const std::string& machine = call.get_path_parameter(0);
  call.access_state([&](ClusterState& state) { require_known_machine(state, machine); });
  call.wait_for_confirmation();
  std::string dependency;
  bool is_draining = false;
  call.access_state(
      [&](ClusterState& state) {
        is_draining = is_machine_draining(state, machine);
        dependency = is_draining ? describe_drain_dependency(state, machine) : "the machine is in service";
      },
      std::not_fn(is_holder_change_pending),
      call.get_environment().runtime.get_time() + kHolderChangeTimeout);
  return make_json_response({{"machine", machine},
                             {"is_draining", is_draining},
                             {"is_drained", dependency.empty()},
                             {"reason", dependency}});
}

ApiResponse handle_undrain_machine(ApiCall& call) {
  const std::string& machine = call.get_path_parameter(0);
  call.access_state([&](ClusterState& state) {
    set_machine_draining(state, machine, false);
    for (const Worker* worker : list_machine_workers(state, machine)) {
      clear_worker_faults(state, state.workers.at(worker->info.name()));
    }
  });
  call.wait_for_confirmation();
  return make_json_response({{"machine", machine}, {"is_drained", false}, {"reason", ""}});
}

ApiResponse handle_remove_machine(ApiCall& call) {
  const std::string& machine = call.get_path_parameter(0);
  bool is_removed = false;
  bool has_quorum = false;
  call.access_unverified_state([&](ClusterState& state) {
    if (!call.is_request_applied()) {
      call.mark_request_applied(state, remove_absent_workers(state, machine));
    }
    is_removed = list_machine_workers(state, machine).empty();
    has_quorum = !state.rollback_guard.is_active && describe_missing_quorum(state).empty();
  });
  // Otherwise the removal may be one of several that restore the quorum.
  if (has_quorum) {
    call.wait_for_confirmation();
  }
  return make_json_response({{"machine", machine}, {"is_removed", is_removed}});
}

ApiResponse handle_bootstrap_cluster(ApiCall& call) {
  const bool is_permitted =
      !get_json_boolean(call.parse_json_body({"only_if_new"}), "only_if_new").value_or(false) ||
      !call.get_environment().is_bootstrap_marker_used();
  // The permission must not outlast a request that fails.
  call.access_state(
      [&](ClusterState& state) {
        const bool had_permission = std::exchange(state.rollback_guard.may_bootstrap, is_permitted);
        advance_holder_change(state);
        state.rollback_guard.may_bootstrap = had_permission;
        require_initialized_store(state);
      },
      std::not_fn(is_new_store_awaiting_workers), kNoDeadline);
  call.wait_for_confirmation();
  return make_json_response(json::object());
}

ApiResponse handle_get_caller(ApiCall& call) {
  call.access_state([](ClusterState&) {});  // Checks the token.
  return make_json_response(format_user(call.get_caller()));
}

ApiResponse handle_list_users(ApiCall& call) {
  json users = json::array();
  call.access_state([&](ClusterState& state) {
    require_initialized_store(state);
    for (const auto& [name, user] : state.users) {
      users.push_back(format_user(user));
    }
  });
  return make_json_response({{"users", std::move(users)}});
}

ApiResponse handle_create_user(ApiCall& call) {
  const json body = call.parse_json_body({"name", "is_administrator", "may_use_high_priority"});
  const std::optional<bool> allows_high_priority = get_json_boolean(body, "may_use_high_priority");
  const std::string token = generate_user_token(call.get_options());
  proto::UserRecord user;
  user.set_name(get_valid_user_name(body));
  user.set_token_hash(compute_sha256(token));
  user.set_is_administrator(get_json_boolean(body, "is_administrator").value_or(false));
  const auto create_user = [&](ClusterState& state) {
    require_initialized_store(state);
    if (state.users.size() >= kMaxUserCount) {
      throw_error(ErrorCode::kResourceExhausted, "the cluster has {} users; delete some", state.users.size());
    }
    // The store keeps no token, so a repetition issues another one. A late duplicate must not revoke that.
    if (call.is_request_applied() && !call.is_new_attempt()) {
      throw_error(ErrorCode::kUnavailable, "this attempt has issued a token already; send the next attempt");
    }
    require_write_quorum(state);
    // A new token keeps the permission.
    const auto previous = state.users.find(user.name());
    user.set_may_use_high_priority(allows_high_priority.value_or(previous != state.users.end() &&
                                                                 previous->second.may_use_high_priority()));
    user.set_leader_term(state.record.leader_term());
    put_user(state, user);
    call.mark_request_applied(state, get_user_key(user.name()));
  };
  call.access_state(create_user, std::not_fn(is_new_store_awaiting_workers), kNoDeadline);
  call.wait_for_confirmation();
  return make_json_response({{"name", user.name()}, {"token", token}});
}

ApiResponse handle_update_user(ApiCall& call) {
  const std::string& name = call.get_path_parameter(0);
  const std::optional<bool> allows_high_priority =
      get_json_boolean(call.parse_json_body({"may_use_high_priority"}), "may_use_high_priority");
  if (!allows_high_priority) {
    throw_error(ErrorCode::kInvalidArgument, "an update of a user needs the key may_use_high_priority");
  }
  json reply;
  call.access_state([&](ClusterState& state) {
    require_initialized_store(state);
    const auto entry = state.users.find(name);
    if (entry == state.users.end() ? name == kAdministratorName : entry->second.is_administrator()) {
      throw_error(ErrorCode::kConflict, "user '{}' is an administrator, who may always use priority high",
                  name);
    }
    if (entry == state.users.end()) {
      throw_error(ErrorCode::kNotFound, "user '{}' does not exist", name);
    }
    proto::UserRecord user = entry->second;
    if (!call.is_request_applied()) {
      user.set_may_use_high_priority(*allows_high_priority);
      put_user(state, user);
      call.mark_request_applied(state, get_user_key(name));
    }
    reply = format_user(user);
  });
  call.wait_for_confirmation();
  return make_json_response(reply);
}

ApiResponse handle_delete_user(ApiCall& call) {
  const std::string& name = call.get_path_parameter(0);
  bool is_unknown = false;
  call.access_state([&](ClusterState& state) {
    if (call.is_request_applied()) {
      return;
    }
    if (!state.users.contains(name)) {
      require_initialized_store(state);
      is_unknown = true;
      return;
    }
    delete_user(state, name);
    call.mark_request_applied(state, get_user_key(name));
  });
  call.wait_for_confirmation();
  // This reply confirms an earlier revocation too.
  if (is_unknown) {
    throw_error(ErrorCode::kNotFound, "user '{}' does not exist", name);
  }
  return make_json_response({{"name", name}, {"is_deleted", true}});
}

}  // namespace halograph
