#include "coordinator/leader/wait_limit.h"

#include <algorithm>

#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/preemption.h"
#include "coordinator/leader/recovery_cost.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

bool may_shrink(const Job& job) { return job.record.is_generation_running() && job.config.rebalance; }

// Before its first step, a job's links may only be slow to open.
bool has_short_wait_limit(const Job& job) {
  return may_shrink(job) && job.record.summary().has_applied_settings();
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
  const size_t vacancy_count = partition_count - remaining_members.size();
  const Duration wait_limit =
      may_shrink(job) || is_yielding_workers(state, job) ||
              select_idle_workers(state, job, vacancy_count, remaining_members).size() == vacancy_count
          ? compute_replacement_limit(job)
          : get_timeouts(state).grace_period;
  return wait_time >= wait_limit ? silent_members : std::vector<std::string>();
}

}  // namespace

Duration compute_wait_limit(const ClusterState& state, const Job& job) {
  const Timeouts timeouts = get_timeouts(state);
  return has_short_wait_limit(job) ? std::clamp(2 * estimate_recovery_cost(job, /*changes_block_map=*/false),
                                                timeouts.min_wait, timeouts.grace_period)
                                   : timeouts.grace_period;
}

Instant get_wait_limit_time(const ClusterState& state, const Job& job) {
  if (!job.generation.outage) {
    return kNoDeadline;
  }
  const GracePeriod& period = job.generation.outage->grace_period;
  return has_short_wait_limit(job) ? state.now + compute_wait_limit(state, job) - period.get_wait_time(state)
                                   : period.get_expiry_time(state);
}

Instant get_continuation_time(const ClusterState& state, const Job& job) {
  const GracePeriod& period = job.generation.outage->grace_period;
  // Workers return one by one, so further ones probably follow the first.
  const Duration wait_time =
      period.has_arrivals() ? get_timeouts(state).min_wait : get_timeouts(state).common_event;
  return may_shrink(job) && has_live_member(state, job) ? state.now + wait_time - period.get_wait_time(state)
                                                        : period.get_expiry_time(state);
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
