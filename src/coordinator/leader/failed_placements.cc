#include "coordinator/leader/failed_placements.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/backoff.h"
#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/network_cut.h"

namespace halograph {

void record_failed_links(const ClusterState& state, Job& job) {
  const Timeouts timeouts = get_timeouts(state);
  FailedPlacements& placements = job.failed_placements;
  const auto get_machine = [&](PartitionId partition) -> const std::string& {
    return job.record.members(static_cast<int>(partition)).member().machine();
  };
  for (const BrokenLink& link : find_broken_links(state, job)) {
    const auto [first, second] = std::minmax(get_machine(link.suspect), get_machine(link.peer));
    if (job.generation.failed_machine_pairs.emplace(first, second).second) {
      const uint32_t failure_count = ++placements.link_failure_counts[first][second];
      placements.link_failure_counts[second][first] = failure_count;
    }
    placements.link_expiry_time = state.now + compute_backoff(timeouts.link_opening, timeouts.max_backoff,
                                                              placements.link_expiry_count);
  }
  locate_network_cut(state, job);
}

bool has_spare_behind_failed_link(const ClusterState& state, const Job& job,
                                  const std::vector<std::string>& workers) {
  std::set<std::string_view> kept_machines;
  std::set<std::string_view> spare_machines;
  for (const std::string& name : workers) {
    const Worker& worker = state.workers.at(name);
    (worker.job_id == job.record.job_id() ? kept_machines : spare_machines).insert(worker.info.machine());
  }
  return std::ranges::any_of(job.failed_placements.link_failure_counts, [&](const auto& item) {
    return spare_machines.contains(item.first) && std::ranges::any_of(item.second, [&](const auto& peer) {
             return peer.second > 1 && kept_machines.contains(peer.first);
           });
  });
}

void avoid_crashed_workers(const ClusterState& state, Job& job) {
  FailedPlacements& placements = job.failed_placements;
  const WorkersByMachine& crashed_workers = job.failures.crashed_workers;
  // The exclusion of a single worker grows as fast as the job's backoff.
  if (!job.config.rebalance || (crashed_workers.size() == 1 && crashed_workers.begin()->second.size() == 1)) {
    return;
  }
  placements.avoided_workers = crashed_workers;
  // A queued job shrinks after one grace period, and a refused plan is repeated after another.
  placements.worker_expiry_time = job.failures.backoff_deadline + 2 * get_timeouts(state).grace_period;
}

std::string describe_avoided_worker(const Worker& worker, const Job& job) {
  const auto& avoided_workers = job.failed_placements.avoided_workers;
  const auto entry = avoided_workers.find(worker.info.machine());
  return entry != avoided_workers.end() &&
                 (entry->second.size() > 1 || entry->second.contains(worker.info.name()))
             ? fmt::format("workers of machine {} crashed whenever they started the job", entry->first)
             : describe_separated_worker(worker, job);
}

void remove_expired_placement_failures(const ClusterState& state, Job& job) {
  remove_expired_network_cut(state, job);
  FailedPlacements& placements = job.failed_placements;
  if (state.now >= placements.worker_expiry_time) {
    placements.avoided_workers.clear();
  }
  // Without progress, the job would repeat its first attempts before it has made the last ones.
  if (state.now >= placements.link_expiry_time && job.failures.link_restart_count == 0 &&
      !placements.link_failure_counts.empty()) {
    placements.link_failure_counts.clear();
    ++placements.link_expiry_count;
  }
}

}  // namespace halograph
