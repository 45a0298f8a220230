#include "coordinator/leader/fault_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/leader/checkpoint_commit.h"
#include "coordinator/leader/job_lifecycle.h"

namespace halograph {
namespace {

PartitionId get_running_partition_count(const Job& job) { return job.generation.partitions.size(); }

bool has_lasted(const ClusterState& state, Instant start_time, Duration duration) {
  return start_time != kNoDeadline && state.now - start_time >= duration;
}

std::optional<Fault> find_failed_run(const Job& job, bool is_permanent) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    if (report && report->phase() == proto::RunReport::FAILED &&
        report->is_error_permanent() == is_permanent) {
      return Fault{.cause = fmt::format("worker {}: {}", get_member_name(job, partition), report->error()),
                   .failed_partition = partition,
                   .is_permanent = is_permanent};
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
      return Fault{.cause = fmt::format("worker {} {}", get_member_name(job, partition), event),
                   .is_crash = worker == nullptr || !worker->is_shutting_down};
    }
  }
  return std::nullopt;
}

// Of the links that stay broken between members that the leader hears, excludes the end that has the most.
std::optional<Fault> find_broken_link(const ClusterState& state, const Job& job) {
  const std::vector<PartitionStatus>& partitions = job.generation.partitions;
  const auto is_heard = [&](PartitionId partition) {
    return partition < partitions.size() && partitions[partition].report &&
           !has_lasted(state, partitions[partition].report_time, get_failure_timeout(state) / 4);
  };
  std::map<PartitionId, std::set<PartitionId>> broken_links;
  for (PartitionId partition = 0; partition < partitions.size(); ++partition) {
    // The delay lets a worker that was paused reconnect.
    if (!is_heard(partition) ||
        !has_lasted(state, partitions[partition].unreachable_time, get_failure_timeout(state) / 4)) {
      continue;
    }
    for (const PartitionId peer : partitions[partition].report->unreachable_partitions()) {
      if (is_heard(peer)) {
        broken_links[peer].insert(partition);
        broken_links[partition].insert(peer);
      }
    }
  }
  if (broken_links.empty()) {
    return std::nullopt;
  }
  const auto& [partition, peers] =
      *std::ranges::max_element(broken_links, {}, [](const auto& item) { return item.second.size(); });
  return Fault{.cause = fmt::format("workers {} and {} cannot reach each other",
                                    get_member_name(job, partition), get_member_name(job, *peers.begin())),
               .excluded_partitions = {partition}};
}

std::string format_checkpoint_error(const Job& job, PartitionId partition) {
  return fmt::format("worker {} cannot store its checkpoint: {}", get_member_name(job, partition),
                     job.generation.partitions[partition].report->checkpoint_error());
}

std::optional<Fault> find_failed_disk(const ClusterState& state, const Job& job) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const PartitionStatus& status = job.generation.partitions[partition];
    if (has_lasted(state, status.checkpoint_error_time, get_grace_period(state)) &&
        !status.replica_target.empty() && status.report->failed_replica_target().empty()) {
      return Fault{.cause = format_checkpoint_error(job, partition), .excluded_partitions = {partition}};
    }
  }
  return std::nullopt;
}

// Such a checkpoint can never be committed, and workers take no other until it is.
std::optional<Fault> find_lost_uncommitted_piece(const ClusterState& state, const Job& job) {
  const proto::Receipt* checkpoint = get_uncommitted_checkpoint(job);
  if (checkpoint == nullptr ||
      !has_lasted(state, job.generation.receipts_complete_time, get_grace_period(state))) {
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

}  // namespace

std::optional<Fault> diagnose_fault(const ClusterState& state, const Job& job) {
  std::optional<Fault> fault = find_failed_run(job, /*is_permanent=*/true);
  fault = fault ? fault : find_missing_member(state, job);
  fault = fault ? fault : find_failed_run(job, /*is_permanent=*/false);
  fault = fault ? fault : find_lost_uncommitted_piece(state, job);
  fault = fault ? fault : find_broken_link(state, job);
  return fault ? fault : find_failed_disk(state, job);
}

std::string diagnose_storage(const ClusterState& state, const Job& job) {
  const std::string& first_machine = job.record.members(0).member().machine();
  if (std::ranges::none_of(state.workers, [&](const auto& item) {
        return item.second.status != WorkerStatus::kLost && item.second.info.machine() != first_machine;
      })) {
    return fmt::format("a checkpoint needs live workers on two machines, but only machine {} has any",
                       first_machine);
  }
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    if (job.record.is_generation_running() &&
        has_lasted(state, job.generation.partitions[partition].checkpoint_error_time,
                   get_failure_timeout(state))) {
      return format_checkpoint_error(job, partition);
    }
  }
  if (job.manifest && !is_manifest_saved(job) &&
      has_lasted(state, job.repair.start_time, get_failure_timeout(state))) {
    return fmt::format("the manifest of step {} is not yet stored on two machines; check the workers' disks",
                       job.manifest->step());
  }
  return "";
}

bool is_shutdown_checkpoint_pending(const ClusterState& state, const Job& job) {
  for (PartitionId partition = 0; partition < get_running_partition_count(job); ++partition) {
    const Worker* worker = find_member_process(state, job, partition);
    const std::optional<proto::RunReport>& report = job.generation.partitions[partition].report;
    if (worker != nullptr && worker->is_shutting_down && report &&
        (report->phase() == proto::RunReport::FINISHED ||
         (report->phase() == proto::RunReport::TRAINING && report->step() > get_saved_step(job)))) {
      return true;
    }
  }
  return false;
}

}  // namespace halograph
