#include "coordinator/leader/worker_registry.h"

#include <spdlog/spdlog.h>

#include "common/worker_name.h"
#include "coordinator/leader/candidate_probes.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replica_status.h"
#include "coordinator/leader/rollback_guard.h"
#include "coordinator/leader/run_reports.h"
#include "coordinator/leader/worker_pool.h"
#include "net/address.h"

namespace halograph {
namespace {

void mark_files_changed(ClusterState& state, const std::vector<std::string>& job_ids) {
  state.pending.outdated_job_ids.insert(job_ids.begin(), job_ids.end());
}

void register_worker(ClusterState& state, Worker& worker, const proto::WorkerInfo& info) {
  const bool is_same_process = worker.info.incarnation() == info.incarnation();
  if (worker.status == WorkerStatus::kLive) {
    mark_worker_lost(state, worker, "it restarted");
  }
  if (!is_same_process || worker.status == WorkerStatus::kLost) {
    state.pending.changed_workers.insert(info.name());
    spdlog::info("worker {} on machine {} is live at {}", info.name(), info.machine(), info.address());
  }
  if (worker.was_lost_in_term || worker.faults.is_excluded) {
    worker.faults.last_fault_time = state.now;
  }
  worker.info = info;
  worker.status = WorkerStatus::kLive;
  worker.status_time = state.now;
  state.pending.outdated_workers.insert(info.name());
  mark_membership_changed(state);
}

void apply_inventory(ClusterState& state, Worker& worker, proto::Heartbeat& heartbeat) {
  ReplicaIndex::Inventory inventory;
  for (proto::StoredJob& stored_job : *heartbeat.mutable_stored_jobs()) {
    const std::string job_id = stored_job.job_id();
    inventory[job_id] = std::move(stored_job);
  }
  const std::string& name = worker.info.name();
  const std::vector<std::string> job_ids =
      heartbeat.has_inventory()
          ? state.replicas.update_inventory(name, worker.info.machine(), std::move(inventory))
          : state.replicas.apply_changes(
                name, worker.info.machine(), std::move(inventory),
                {heartbeat.removed_job_ids().begin(), heartbeat.removed_job_ids().end()});
  mark_files_changed(state, job_ids);
  for (const std::string& job_id : job_ids) {
    compare_generation_with_store(state, worker, job_id);
  }
  worker.cleanup_job_ids.insert(job_ids.begin(), job_ids.end());
  state.pending.outdated_workers.insert(name);
}

void apply_storage_status(ClusterState& state, Worker& worker, const proto::Heartbeat& heartbeat) {
  if (worker.storage_error.empty() != heartbeat.storage_error().empty()) {
    mark_membership_changed(state);
  }
  worker.storage_error = abbreviate_text(heartbeat.storage_error(), kMaxReasonBytes);
  worker.has_storage_failed = heartbeat.has_storage_failed();
  worker.are_sources_unreachable = heartbeat.are_sources_unreachable();
  worker.disk_space = heartbeat.disk_space();
}

// `charged_bytes` are the unreleasable ones before this heartbeat.
void apply_memory_status(ClusterState& state, Worker& worker, const proto::Heartbeat& heartbeat,
                         uint64_t charged_bytes) {
  const uint64_t retained_bytes = worker.retained_memory_bytes;
  worker.loaded_job_id = heartbeat.loaded_job_id();
  if (worker.loaded_job_id.empty()) {
    worker.retained_memory_bytes = 0;
  } else if (worker.partition && worker.loaded_job_id == worker.job_id) {
    worker.retained_memory_bytes = compute_worker_reservation(state, worker);
    worker.reservation_time = state.now;
  }
  if (worker.retained_memory_bytes != retained_bytes) {
    state.pending.changed_workers.insert(worker.info.name());
  }
  if (get_unreleasable_memory_bytes(state, worker) != charged_bytes) {
    mark_membership_changed(state);
  }
}

}  // namespace

void validate_worker_info(const proto::WorkerInfo& info) {
  validate_worker_or_machine_name(info.name());
  validate_worker_or_machine_name(info.machine());
  validate_rack_name(info.rack());
  parse_address(info.address());
}

void apply_heartbeat(ClusterState& state, proto::Heartbeat heartbeat) {
  const std::string& name = heartbeat.worker().name();
  Worker& worker = state.workers[name];
  const uint64_t charged_bytes = get_unreleasable_memory_bytes(state, worker);
  if (worker.status != WorkerStatus::kLive || worker.info.incarnation() != heartbeat.worker().incarnation()) {
    register_worker(state, worker, heartbeat.worker());
  }
  worker.heartbeat_time = state.now;
  worker.info.set_core_count(heartbeat.worker().core_count());
  worker.info.set_core_set_id(heartbeat.worker().core_set_id());
  apply_metadata_report(state, worker, heartbeat);
  if (std::exchange(worker.is_shutting_down, heartbeat.is_shutting_down()) != worker.is_shutting_down) {
    state.last_shutdown_time = state.now;
    state.pending.outdated_workers.insert(name);
    mark_membership_changed(state);
  }
  const std::pair current_run(heartbeat.run().job_id(), heartbeat.run().generation());
  if (std::exchange(worker.current_run, current_run) != current_run) {
    state.pending.outdated_workers.insert(name);
  }
  const std::pair prepared_run(heartbeat.prepared_job_id(), heartbeat.prepared_generation());
  if (std::exchange(worker.prepared_run, prepared_run) != prepared_run) {
    state.pending.outdated_job_ids.insert(worker.job_id);
  }
  apply_storage_status(state, worker, heartbeat);
  apply_probe_errors(state, worker, heartbeat.probe_errors());
  worker.dataset_versions = heartbeat.dataset_versions();
  worker.hang_reason = heartbeat.hang_reason();
  apply_memory_status(state, worker, heartbeat, charged_bytes);
  worker.verified_pieces = heartbeat.verified_pieces();
  if (heartbeat.has_inventory() || !heartbeat.stored_jobs().empty() || !heartbeat.removed_job_ids().empty()) {
    apply_inventory(state, worker, heartbeat);
  }
  // A heartbeat that has not seen this leader may be older than what the previous leader reported.
  if (heartbeat.has_run() && worker.highest_leader_term == state.record.leader_term()) {
    apply_run_report(state, worker, std::move(*heartbeat.mutable_run()));
  }
}

void mark_worker_lost(ClusterState& state, Worker& worker, const std::string& cause) {
  const std::string& name = worker.info.name();
  spdlog::warn("worker {} on machine {} is lost: {}", name, worker.info.machine(), cause);
  worker.status = WorkerStatus::kLost;
  worker.status_time = state.now;
  worker.has_shut_down = std::exchange(worker.is_shutting_down, false);
  worker.was_lost_in_term = true;
  worker.metadata.reset();
  mark_files_changed(state, state.replicas.remove_worker(name));
  state.pending.changed_workers.insert(name);
  mark_membership_changed(state);
}

void unregister_worker(ClusterState& state, const std::string& name) {
  state.pending.changed_workers.insert(name);
  state.workers.erase(name);
  mark_membership_changed(state);
}

void unregister_expired_workers(ClusterState& state) {
  const Holders metadata_holders = list_metadata_holders(state);
  std::vector<std::string> names;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status == WorkerStatus::kLost && worker.job_id.empty() && !metadata_holders.contains(name) &&
        state.now - worker.status_time > get_timeouts(state).expiry) {
      names.push_back(name);
    }
  }
  // With one machine left, a lost worker may hold the only other copy of a manifest.
  if (!names.empty() && has_two_live_machines(state)) {
    const std::set<std::string> awaited_holders = list_awaited_holders(state);
    for (const std::string& name : names) {
      if (!awaited_holders.contains(name)) {
        unregister_worker(state, name);
      }
    }
  }
}

}  // namespace halograph
