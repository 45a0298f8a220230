#include "coordinator/policy/replica_planner.h"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

#include "common/checksum.h"

namespace halograph {

std::vector<std::string> plan_replica_targets(std::span<const ReplicaSource> sources,
                                              std::span<const StorageCandidate> candidates) {
  std::map<std::string_view, size_t> source_counts;
  for (const ReplicaSource& source : sources) {
    ++source_counts[source.target];
  }
  std::vector<size_t*> loads;
  loads.reserve(candidates.size());
  for (const StorageCandidate& candidate : candidates) {
    loads.push_back(&source_counts[candidate.worker]);
  }
  std::vector<std::string> targets;
  for (const ReplicaSource& source : sources) {
    --source_counts[source.target];
    std::set<std::string_view> failed_machines;
    for (const std::string& name : source.failed_targets) {
      if (const auto failed = std::ranges::find(candidates, name, &StorageCandidate::worker);
          failed != candidates.end()) {
        failed_machines.insert(failed->machine);
      }
    }
    std::optional<std::tuple<ptrdiff_t, int, bool, bool, bool, size_t, size_t>> best;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const StorageCandidate& candidate = candidates[index];
      if (candidate.machine != source.machine) {
        const auto failure = std::ranges::find(source.failed_targets, candidate.worker);
        const ptrdiff_t failure_number =
            failure == source.failed_targets.end() ? 0 : failure - source.failed_targets.begin() + 1;
        const std::tuple cost(failure_number, candidate.rank, candidate.worker != source.target,
                              failed_machines.contains(candidate.machine),
                              !failed_machines.empty() && !candidate.is_member, *loads[index], index);
        best = std::min(best.value_or(cost), cost);
      }
    }
    if (best) {
      ++*loads[std::get<6>(*best)];
    }
    targets.push_back(best ? candidates[std::get<6>(*best)].worker : "");
  }
  return targets;
}

std::vector<std::string> select_copy_targets(std::string_view file_name, uint64_t attempt,
                                             const Holders& holders, size_t machine_count,
                                             std::span<const StorageCandidate> candidates) {
  std::set<std::string_view> machines;
  for (const auto& [worker, machine] : holders) {
    machines.insert(machine);
  }
  const uint64_t seed = compute_hash(file_name, attempt);
  std::vector<std::string> targets;
  while (machines.size() < machine_count) {
    const StorageCandidate* best = nullptr;
    std::pair<int, uint64_t> best_cost;
    for (const StorageCandidate& candidate : candidates) {
      const std::pair cost(candidate.rank, compute_hash(candidate.worker, seed));
      if (!machines.contains(candidate.machine) && (best == nullptr || cost < best_cost)) {
        best = &candidate;
        best_cost = cost;
      }
    }
    if (best == nullptr) {
      break;
    }
    machines.insert(best->machine);
    targets.push_back(best->worker);
  }
  return targets;
}

}  // namespace halograph
