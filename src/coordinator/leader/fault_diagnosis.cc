#include "coordinator/leader/fault_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/metadata_replication.h"
#include "coordinator/leader/replica_repair.h"
#include "coordinator/leader/unsaved_commit.h"
#include "coordinator/leader/wait_limit.h"
#include "coordinator/leader/worker_exclusion.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {
namespace {

PartitionId get_running_partition_count(const Job& job) { return job.generation.partitions.size(); }

std::optional<Fault> find_failed_run(const Job& job, bool is_permanent) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    if (report && report->phase() == proto::RunReport::FAILED &&
        report->is_error_permanent() == is_permanent) {
      return Fault{.cause = fmt::format("worker {}: {}", get_member_name(job, partition), report->error()),
                   .kind = is_permanent ? Fault::Kind::kPermanentError : Fault::Kind::kFailedRun,
                   .partition = partition};
    }
  }
  return std::nullopt;
}

std::optional<Fault> find_missing_member(const ClusterState& state, const Job& job) {
  const bool is_saving = is_shutdown_checkpoint_pending(state, job);
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    const char* event = worker == nullptr                        ? "restarted"
                        : worker->status == WorkerStatus::kLost  ? "was lost"
                        : worker->is_shutting_down && !is_saving ? "shut down"
                                                                 : nullptr;
    if (event != nullptr) {
      const bool is_crash = worker == nullptr || !worker->is_shutting_down;
      return Fault{fmt::format("worker {} {}", get_member_name(job, partition), event),
                   is_crash ? Fault::Kind::kCrash : Fault::Kind::kOther, partition};
    }
  }
  return std::nullopt;
}

std::optional<Fault> find_unreachable_member(const ClusterState& state, const Job& job) {
  const std::vector<BrokenLink> links = find_broken_links(state, job);
  if (links.empty()) {
    return std::nullopt;
  }
  return Fault{.cause = describe_broken_link(job, links.front()), .partition = links.front().suspect};
}

// No timeout of a member or a link covers this: each member answers probes, and none has work.
std::optional<Fault> find_deadlock(const ClusterState& state, const Job& job) {
  const double timeout_seconds = convert_to_seconds(get_timeouts(state).grace_period);
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    if (!has_recent_report(state, job, partition) || report->blocked_seconds() < timeout_seconds ||
        !report->unreachable_partitions().empty()) {
      return std::nullopt;
    }
  }
  return Fault{fmt::format("all workers have waited for each other for {:g} s", timeout_seconds)};
}

std::string format_checkpoint_error(const Job& job, PartitionId partition) {
  return fmt::format("worker {} cannot store its checkpoint: {}", get_member_name(job, partition),
                     job.generation.partitions[partition].report->checkpoint_error());
}

std::optional<Fault> find_excluded_member(const ClusterState& state, const Job& job) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    if (worker != nullptr && worker->faults.is_excluded) {
      return Fault{.cause = worker->faults.cause, .partition = partition};
    }
  }
  return std::nullopt;
}

std::optional<Fault> find_divergence(const Job& job) {
  const std::string& error = job.generation.divergence_error;
  return error.empty() ? std::nullopt : std::optional(Fault{error});
}

// Such a checkpoint can never be committed, and workers take no other until it is.
std::optional<Fault> find_lost_uncommitted_piece(const ClusterState& state, const Job& job) {
  const proto::Receipt* checkpoint = get_uncommitted_checkpoint(job);
  if (checkpoint == nullptr ||
      !has_lasted(state, job.generation.receipts_complete_time, get_timeouts(state).grace_period)) {
    return std::nullopt;
  }
  for (const proto::Piece& piece : checkpoint->pieces()) {
    if (state.replicas.get_piece_holders(job.record.job_id(), piece).empty() &&
        !is_saved_history_piece(piece, job.manifest)) {
      return Fault{fmt::format("piece {} of step {} was lost before its commit", piece.name(), piece.step())};
    }
  }
  return std::nullopt;
}

bool has_silent_member(const ClusterState& state, const Job& job) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    if (job.generation.partitions[partition].report && !has_recent_report(state, job, partition)) {
      return true;
    }
  }
  return false;
}

// Until a generation has trained, its links may only be slow to open, and a probe waits behind them.
bool is_isolation_confirmed(const ClusterState& state, const Job& job, const Worker& suspect) {
  return suspect.probe_errors.is_isolated() &&
         (job.generation.has_trained ||
          has_lasted(state, suspect.isolation_time, get_timeouts(state).slow_evidence));
}

// A machine may be a whole rack, so its workers that reach a peer stay.
void exclude_isolated_workers(ClusterState& state, const std::string& machine) {
  for (auto& [name, worker] : state.workers) {
    if (worker.info.machine() == machine && worker.probe_errors.is_isolated()) {
      exclude_worker(state, worker,
                     fmt::format("worker {} cannot reach the workers of other machines", name));
    }
  }
}

}  // namespace

void exclude_overdue_members(ClusterState& state, const Job& job) {
  const auto exclude_member = [&](PartitionId partition, const std::string& cause) {
    exclude_worker(state, state.workers.at(get_member_name(job, partition)), cause);
  };
  std::set<std::string> isolated_machines;
  for (const BrokenLink& link : find_broken_links(state, job)) {
    if (const Worker& suspect = state.workers.at(get_member_name(job, link.suspect));
        is_isolation_confirmed(state, job, suspect)) {
      isolated_machines.insert(suspect.info.machine());
    }
  }
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    if (has_lasted(state, job.generation.partitions[partition].unexplained_error_time,
                   get_timeouts(state).grace_period) &&
        has_recent_report(state, job, partition) && !is_trying_further_machine(state, job, partition)) {
      exclude_member(partition, format_checkpoint_error(job, partition));
      // A machine that only accepts connections trains, but none of its workers can send a replica.
      isolated_machines.insert(job.record.members(static_cast<int>(partition)).member().machine());
    }
  }
  for (const std::string& machine : isolated_machines) {
    exclude_isolated_workers(state, machine);
  }
  // Until the wait limit another suspect only changes places with a spare, since its link may be slow or its
  // peer at fault.
  if (state.now >= get_wait_limit_time(state, job, get_running_partition_count(job) - 1)) {
    for (const BrokenLink& link : find_broken_links(state, job)) {
      exclude_member(link.suspect, describe_broken_link(job, link));
    }
  }
}

std::optional<Fault> diagnose_fault(const ClusterState& state, const Job& job) {
  std::optional<Fault> fault = find_failed_run(job, /*is_permanent=*/true);
  fault = fault ? fault : find_missing_member(state, job);
  fault = fault ? fault : find_failed_run(job, /*is_permanent=*/false);
  fault = fault ? fault : find_divergence(job);
  fault = fault ? fault : find_lost_uncommitted_piece(state, job);
  fault = fault ? fault : find_excluded_member(state, job);
  fault = fault ? fault : find_deadlock(state, job);
  return fault ? fault : find_unreachable_member(state, job);
}

std::string diagnose_storage(const ClusterState& state, const Job& job) {
  const std::string& first_machine = job.record.members(0).member().machine();
  if (std::ranges::none_of(state.workers, [&](const auto& item) {
        return item.second.status != WorkerStatus::kLost && item.second.info.machine() != first_machine;
      })) {
    return fmt::format("a checkpoint needs live workers on two machines, but only machine {} has any",
                       first_machine);
  }
  // Such a member stores nothing either. The job's reason names it, and the wait limit replaces it.
  if (job.record.is_generation_running() && has_silent_member(state, job)) {
    return "";
  }
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    if (job.record.is_generation_running() &&
        has_lasted(state, job.generation.partitions[partition].checkpoint_error_time,
                   get_timeouts(state).failure)) {
      return format_checkpoint_error(job, partition);
    }
  }
  if (has_unsaved_commit(job) && has_lasted(state, job.repair.start_time, get_timeouts(state).failure)) {
    if (std::string error = describe_missing_holders(state); !error.empty()) {
      return error;
    }
    if (!is_confirmation_stored(state, job.manifest_index) ||
        !spans_machines(state.replicas.get_manifest_holders(*job.manifest), kSavedMachineCount)) {
      return fmt::format(
          "the manifest of step {} is not yet stored on two machines; check the workers' disks",
          job.manifest->step());
    }
    if (const proto::Piece* piece = find_unreplicated_piece(state, job)) {
      return fmt::format(
          "piece {} of step {} has lost replicas before that step was saved; waiting for its "
          "copies or its holders",
          piece->name(), job.manifest->step());
    }
  }
  return is_index_confirmed(state, job.generation_index) ? "" : describe_missing_holders(state);
}

bool is_shutdown_checkpoint_pending(const ClusterState& state, const Job& job) {
  bool is_pending = false;
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    if (worker == nullptr || !worker->is_shutting_down) {
      continue;
    }
    is_pending |= is_survivor_step_expected(job);
    if (!report) {
      continue;
    }
    const bool is_training = report->phase() == proto::RunReport::TRAINING;
    // A step in progress may complete, and be reported, before this member exits.
    const bool may_advance = report->is_step_in_progress() && is_generation_training(job);
    // The other members can take no further checkpoint without this one.
    if (is_training && !may_advance && report->step() <= get_saved_step(job)) {
      return false;
    }
    is_pending |=
        is_training || report->phase() == proto::RunReport::FINISHED || has_unsaved_survivor_step(job);
  }
  return is_pending;
}

}  // namespace halograph
