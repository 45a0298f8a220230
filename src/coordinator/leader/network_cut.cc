#include "coordinator/leader/network_cut.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <tuple>

#include "coordinator/leader/link_diagnosis.h"
#include "coordinator/leader/worker_pool.h"

namespace halograph {
namespace {

// The index of the only end that the worker reaches.
std::optional<size_t> find_side(const NetworkCut& cut, const Worker& worker) {
  const auto reaches_end = [&](size_t end) {
    return std::ranges::count(worker.probe_errors.unreachable_link_ends(), cut.ends[end].address()) == 0;
  };
  return reaches_end(0) == reaches_end(1) ? std::nullopt : std::optional<size_t>(reaches_end(0) ? 0 : 1);
}

const Worker& get_member(const ClusterState& state, const Job& job, PartitionId partition) {
  return state.workers.at(get_member_name(job, partition));
}

bool does_link_cross_cut(const ClusterState& state, const Job& job, const BrokenLink& link) {
  const std::optional<size_t> first = find_side(job.network_cut, get_member(state, job, link.suspect));
  const std::optional<size_t> second = find_side(job.network_cut, get_member(state, job, link.peer));
  return first && second && first != second;
}

// The side with the greater rank keeps the job.
std::tuple<bool, bool, size_t> rank_side(const ClusterState& state, const Job& job, const Holders& side) {
  std::vector<std::string> names;
  std::ranges::copy(side | std::views::keys, std::back_inserter(names));
  return {spans_machines(side, 2), can_workers_hold_job(state, job, names), side.size()};
}

// A worker on neither side keeps its state, since a further cut may have divided the kept side again. The
// workers of other jobs do not probe these ends.
void separate_lower_ranked_side(const ClusterState& state, Job& job) {
  NetworkCut& cut = job.network_cut;
  std::array<Holders, 2> sides;
  for (const auto& [name, worker] : state.workers) {
    if (const std::optional<size_t> side = find_side(cut, worker);
        side && is_worker_in_service(state, worker) &&
        (worker.job_id.empty() || worker.job_id == job.record.job_id())) {
      sides.at(*side).emplace(name, worker.info.machine());
      cut.separated_workers.erase(name);
    }
  }
  const Holders& side = sides[rank_side(state, job, sides[1]) < rank_side(state, job, sides[0]) ? 1 : 0];
  // A side of one machine is left to the counts of broken links.
  if (spans_machines(side, 2)) {
    std::ranges::copy(side | std::views::keys,
                      std::inserter(cut.separated_workers, cut.separated_workers.end()));
  }
}

}  // namespace

void locate_network_cut(const ClusterState& state, Job& job) {
  NetworkCut& cut = job.network_cut;
  const std::vector<BrokenLink> links = find_broken_links(state, job);
  // A probe also fails while its link is only slow to open.
  if (links.empty() ||
      (!cut.ends.empty() && !has_lasted(state, cut.probe_time, get_timeouts(state).slow_evidence))) {
    return;
  }
  if (cut.ends.empty() || std::ranges::none_of(links, [&](const BrokenLink& link) {
        return does_link_cross_cut(state, job, link);
      })) {
    cut.ends = {make_member(get_member(state, job, links.front().suspect)),
                make_member(get_member(state, job, links.front().peer))};
    cut.probe_time = state.now;
  } else {
    separate_lower_ranked_side(state, job);
  }
}

std::string describe_separated_worker(const Worker& worker, const Job& job) {
  return job.network_cut.separated_workers.contains(worker.info.name()) &&
                 !worker.probe_errors.unreachable_link_ends().empty()
             ? fmt::format("worker {} is cut off from the workers that the job uses", worker.info.name())
             : "";
}

void remove_expired_network_cut(const ClusterState& state, Job& job) {
  const NetworkCut& cut = job.network_cut;
  const auto is_gone = [&](const proto::Member& end) {
    const Worker* worker = find_worker(state, end.worker());
    return worker == nullptr || worker->status != WorkerStatus::kLive ||
           worker->info.address() != end.address();
  };
  const auto is_separated = [&](const std::string& name) {
    const Worker* worker = find_worker(state, name);
    return worker != nullptr && !describe_separated_worker(*worker, job).empty();
  };
  // The kept side may have become too small for the job.
  const std::optional<Outage>& outage = job.generation.outage;
  const bool is_stalled =
      !job.record.is_generation_running() || (outage && outage->grace_period.has_expired(state));
  if (std::ranges::any_of(cut.ends, is_gone) ||
      (state.now >= job.failed_placements.link_expiry_time &&
       (is_stalled || std::ranges::none_of(cut.separated_workers, is_separated)))) {
    job.network_cut = {};
  }
}

}  // namespace halograph
