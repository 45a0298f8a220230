#include "coordinator/leader/link_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/backoff.h"
#include "coordinator/leader/job_lifecycle.h"
#include "coordinator/leader/network_cut.h"
#include "coordinator/leader/worker_exclusion.h"

namespace halograph {
namespace {

using Link = std::pair<PartitionId, PartitionId>;

// Whether a link is broken that has been reported as unreachable since `report_time`.
bool is_link_overdue(const ClusterState& state, const Job& job, Instant report_time) {
  const Timeouts timeouts = get_timeouts(state);
  // The delay lets a worker that was paused reconnect.
  if (!has_lasted(state, report_time, timeouts.report)) {
    return false;
  }
  const Instant silence_start = report_time - timeouts.failure;
  const Instant progress_time =
      std::clamp(job.generation.last_connection_time, silence_start, silence_start + timeouts.link_opening);
  return has_lasted(
      state, progress_time,
      compute_backoff(timeouts.failure, timeouts.slow_evidence, job.failures.link_restart_count));
}

// The lower partition of a link comes first.
std::set<Link> find_overdue_links(const ClusterState& state, const Job& job) {
  const std::vector<PartitionStatus>& partitions = job.generation.partitions;
  std::set<Link> links;
  for (PartitionId partition = 0; partition < partitions.size(); ++partition) {
    if (!is_link_overdue(state, job, partitions[partition].unreachable_time) ||
        !has_recent_report(state, job, partition)) {
      continue;
    }
    for (const PartitionId peer : partitions[partition].report->unreachable_partitions()) {
      if (has_recent_report(state, job, peer) &&
          state.now >= partitions[peer].mesh_pending_time + get_timeouts(state).failure) {
        links.insert(std::minmax(partition, peer));
      }
    }
  }
  return links;
}

}  // namespace

std::vector<BrokenLink> find_broken_links(const ClusterState& state, const Job& job) {
  const std::set<Link> links = find_overdue_links(state, job);
  if (links.empty()) {
    return {};
  }
  const auto get_member = [&](PartitionId partition) -> const Worker& {
    return state.workers.at(get_member_name(job, partition));
  };
  std::map<std::string_view, uint32_t> machine_link_counts;
  std::map<PartitionId, uint32_t> partition_link_counts;
  for (const auto& [name, worker] : state.workers) {
    machine_link_counts[worker.info.machine()] += worker.faults.broken_link_count;
  }
  for (const auto& [first, second] : links) {
    for (const PartitionId partition : {first, second}) {
      ++machine_link_counts[get_member(partition).info.machine()];
      ++partition_link_counts[partition];
    }
  }
  // A member that the job avoids or that is excluded leaves anyway. The machine's name puts all suspects of a
  // cut between two machines on one side.
  const auto rank_suspect = [&](PartitionId partition) {
    const Worker& worker = get_member(partition);
    const std::string_view machine = worker.info.machine();
    return std::tuple(!describe_separated_worker(worker, job).empty(), worker.faults.is_excluded,
                      machine_link_counts.at(machine), machine,
                      worker.faults.broken_link_count + partition_link_counts.at(partition));
  };
  // A member stays unless it has a broken link to one that ranks lower and stays, so after a cut between two
  // groups all members of one group stay.
  std::map<PartitionId, std::vector<PartitionId>> peers;
  for (const auto& [first, second] : links) {
    peers[first].push_back(second);
    peers[second].push_back(first);
  }
  std::vector<PartitionId> partitions;
  std::ranges::copy(std::views::keys(peers), std::back_inserter(partitions));
  std::ranges::stable_sort(partitions, {}, rank_suspect);
  std::set<PartitionId> staying;
  for (const PartitionId partition : partitions) {
    if (std::ranges::none_of(peers.at(partition), [&](PartitionId peer) { return staying.contains(peer); })) {
      staying.insert(partition);
    }
  }
  std::vector<BrokenLink> broken_links;
  broken_links.reserve(links.size());
  for (const auto& [first, second] : links) {
    const bool is_first_suspect =
        staying.contains(second) || (!staying.contains(first) && rank_suspect(first) > rank_suspect(second));
    broken_links.push_back(is_first_suspect ? BrokenLink{first, second} : BrokenLink{second, first});
  }
  return broken_links;
}

std::string describe_broken_link(const Job& job, const BrokenLink& link) {
  const auto [first, second] = std::minmax(link.suspect, link.peer);
  return fmt::format("workers {} and {} cannot reach each other", get_member_name(job, first),
                     get_member_name(job, second));
}

void record_broken_links(ClusterState& state, Job& job, const std::vector<std::string>& next_workers) {
  std::map<std::string, std::string> causes;  // by suspect
  for (const BrokenLink& link : find_broken_links(state, job)) {
    causes.emplace(get_member_name(job, link.suspect), describe_broken_link(job, link));
    for (const PartitionId partition : {link.suspect, link.peer}) {
      count_broken_link(state, state.workers.at(get_member_name(job, partition)));
    }
  }
  for (const auto& [name, cause] : causes) {
    if (std::ranges::count(next_workers, name) == 0) {
      record_worker_fault(state, state.workers.at(name), cause);
    }
  }
  job.failures.link_restart_count += causes.empty() ? 0 : 1;
}

}  // namespace halograph
