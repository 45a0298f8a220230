#include "coordinator/leader/wait_limit.h"

#include <algorithm>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/worker_pool.h"
#include "training/job_map.h"

namespace halograph {
namespace {

// A job that is still exact may be sensitive to the rounding of another block map.
bool tolerates_numerical_change(const Job& job) {
  const proto::StepSummary& summary = job.record.summary();
  // Only the summary of a step has applied settings.
  return job.record.is_generation_running() && job.config.rebalance && summary.has_applied_settings() &&
         !summary.is_fresh();
}

bool keeps_blocks(const Job& job, size_t worker_count) {
  return keeps_block_map(job.config, job.record.layout().partition_map(), worker_count);
}

bool may_shrink_with_same_blocks(const Job& job, size_t worker_count) {
  return job.record.is_generation_running() && job.config.rebalance && keeps_blocks(job, worker_count);
}

// A job that keeps its blocks shrinks without a numerical change. It has caches to lose only once it
// tolerates one.
bool may_shrink_early(const Job& job, size_t worker_count) {
  return tolerates_numerical_change(job) || may_shrink_with_same_blocks(job, worker_count);
}

// Repeated steps count with a tenth of their time, because the wait saves them only if the silence ends
// within the failure timeout. In full, they would be paid twice for every dead machine.
Duration compute_replacement_limit(const Job& job) {
  const Duration restore_time = estimate_recovery_cost(job, /*changes_block_map=*/true);
  return restore_time + (estimate_recovery_cost(job, /*changes_block_map=*/false) - restore_time) / 10;
}

// The partitions from which a member that reports to the leader receives nothing.
std::set<PartitionId> list_silent_peers(const ClusterState& state, const Job& job) {
  std::set<PartitionId> peers;
  for (PartitionId partition = 0; partition < job.generation.partitions.size(); ++partition) {
    if (has_recent_report(state, job, partition)) {
      const auto& silent_partitions = job.generation.partitions[partition].report->silent_partitions();
      peers.insert(silent_partitions.begin(), silent_partitions.end());
    }
  }
  return peers;
}

// A member names only the peer that it waits for first, so one confirmed silence decides for all.
std::vector<std::string> list_replaceable_job_members(const ClusterState& state, const Job& job,
                                                      const std::map<std::string, Duration>& silences) {
  const std::set<PartitionId> silent_peers = list_silent_peers(state, job);
  const size_t partition_count = job.generation.partitions.size();
  std::vector<std::string> silent_members;
  std::vector<std::string> remaining_members;
  Duration wait_time{};
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    const std::string& name = get_member_name(job, partition);
    if (const auto silence = silences.find(name); silence != silences.end()) {
      silent_members.push_back(name);
      wait_time = std::max(wait_time, silent_peers.contains(partition) ? silence->second : Duration{});
    } else if (has_recent_report(state, job, partition)) {
      remaining_members.push_back(name);
    }
  }
  // If most members are late, the likely cause is the leader's link or an overloaded host.
  if (wait_time == Duration{} || 2 * remaining_members.size() < partition_count) {
    return {};
  }
  const size_t worker_count =
      remaining_members.size() +
      select_idle_workers(state, job, partition_count - remaining_members.size(), remaining_members).size();
  const Duration wait_limit = worker_count == partition_count || is_yielding_workers(state, job) ||
                                      may_shrink_with_same_blocks(job, worker_count)
                                  ? compute_replacement_limit(job)
                                  : compute_wait_limit(state, job, worker_count);
  return wait_time >= wait_limit ? silent_members : std::vector<std::string>();
}

}  // namespace

Duration compute_wait_limit(const ClusterState& state, const Job& job, size_t remaining_worker_count) {
  const Timeouts timeouts = get_timeouts(state);
  if (!may_shrink_early(job, remaining_worker_count) || remaining_worker_count == 0) {
    return timeouts.grace_period;
  }
  // Growing back costs as much again, and the wait forgoes only the remaining workers' share of the speed.
  const Duration cost = std::max(timeouts.min_wait,
                                 2 * estimate_recovery_cost(job, !keeps_blocks(job, remaining_worker_count)));
  return std::min(timeouts.grace_period,
                  cost * job.record.members_size() / static_cast<int64_t>(remaining_worker_count));
}

Instant get_wait_limit_time(const ClusterState& state, const Job& job, size_t remaining_worker_count) {
  if (!job.generation.outage) {
    return kNoDeadline;
  }
  const GracePeriod& period = job.generation.outage->grace_period;
  return may_shrink_early(job, remaining_worker_count)
             ? state.now + compute_wait_limit(state, job, remaining_worker_count) -
                   period.get_wait_time(state)
             : period.get_expiry_time(state);
}

Instant get_continuation_time(const ClusterState& state, const Job& job, size_t remaining_worker_count) {
  const Instant time = get_wait_limit_time(state, job, remaining_worker_count);
  const std::optional<Outage>& outage = job.generation.outage;
  return outage && may_shrink_with_same_blocks(job, remaining_worker_count)
             ? std::min(time, state.now + get_timeouts(state).common_event -
                                  outage->grace_period.get_wait_time(state))
             : time;
}

std::vector<std::string> list_replaceable_members(const ClusterState& state,
                                                  const std::map<std::string, Duration>& silences) {
  std::vector<std::string> names;
  for (const std::string& job_id : state.unfinished_job_ids) {
    // The cost of a recovery is unknown until a generation has trained.
    if (const Job& job = state.jobs.at(job_id); !silences.empty() && job.record.is_generation_running() &&
                                                job.record.totals().startup_seconds() > 0) {
      std::ranges::move(list_replaceable_job_members(state, job, silences), std::back_inserter(names));
    }
  }
  return names;
}

}  // namespace halograph
