#include "coordinator/policy/placement.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace halograph {
namespace {

std::string find_most_common_instruction_set(const std::vector<PlacementCandidate>& candidates) {
  std::map<std::string, size_t> counts;
  for (const PlacementCandidate& candidate : candidates) {
    ++counts[candidate.instruction_set];
  }
  const auto most_common = std::ranges::max_element(counts, {}, [](const auto& item) { return item.second; });
  return most_common == counts.end() ? "" : most_common->first;
}

}  // namespace

std::vector<std::string> select_workers(const PlacementRequest& request,
                                        const std::vector<PlacementCandidate>& candidates,
                                        std::map<std::string, uint64_t> free_memory_bytes) {
  const std::string instruction_set = request.instruction_set.empty()
                                          ? find_most_common_instruction_set(candidates)
                                          : request.instruction_set;
  std::vector<std::tuple<bool, bool, uint32_t, size_t, bool, size_t>> costs;
  std::map<std::string, size_t> machine_worker_counts;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const PlacementCandidate& candidate = candidates[index];
    costs.emplace_back(candidate.is_silent, candidate.instruction_set != instruction_set,
                       candidate.fault_count, machine_worker_counts[candidate.machine]++,
                       !candidate.has_cached_shards, index);
  }
  std::ranges::sort(costs);

  // By machine: the highest count of link failures with any machine of the job.
  std::map<std::string, uint32_t> failure_counts;
  const auto add_machine = [&](const std::string& machine) {
    if (const auto peers = request.link_failure_counts.find(machine);
        peers != request.link_failure_counts.end()) {
      for (const auto& [peer, count] : peers->second) {
        failure_counts[peer] = std::max(failure_counts[peer], count);
      }
    }
  };
  std::ranges::for_each(request.kept_machines, add_machine);
  std::map<std::string, size_t> ranks = request.pool_worker_counts;
  const auto has_memory = [&](const std::string& pool) {
    return free_memory_bytes[pool] >= request.memory.get_bytes(ranks[pool]);
  };
  const auto take_memory = [&](const std::string& pool) {
    free_memory_bytes[pool] -= request.memory.get_bytes(ranks[pool]++);
  };
  std::set<size_t> indices;
  for (const uint32_t max_failure_count : {0U, 1U, request.rejects_failed_links ? 1U : UINT32_MAX}) {
    for (auto cost = costs.begin(); cost != costs.end() && indices.size() < request.worker_count; ++cost) {
      const size_t index = std::get<5>(*cost);
      const PlacementCandidate& candidate = candidates[index];
      if (has_memory(candidate.memory_pool) &&
          std::ranges::all_of(candidate.outer_memory_pools, has_memory) &&
          failure_counts[candidate.machine] <= max_failure_count && indices.insert(index).second) {
        take_memory(candidate.memory_pool);
        std::ranges::for_each(candidate.outer_memory_pools, take_memory);
        add_machine(candidate.machine);
      }
    }
  }
  std::vector<std::string> workers;
  workers.reserve(indices.size());
  for (const size_t index : indices) {
    workers.push_back(candidates[index].worker);
  }
  return workers;
}

}  // namespace halograph
