#include "coordinator/policy/replica_planner.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

namespace halograph {

std::vector<std::string> plan_replica_targets(std::span<const ReplicaSource> sources,
                                              std::span<const StorageCandidate> candidates) {
  std::map<std::string_view, size_t> source_counts;
  // A source is about to leave a target that has failed.
  const auto get_load = [](const ReplicaSource& source) -> size_t {
    return std::ranges::count(source.failed_targets, source.target) == 0 ? 1 : 0;
  };
  for (const ReplicaSource& source : sources) {
    source_counts[source.target] += get_load(source);
  }
  std::vector<size_t*> loads;
  loads.reserve(candidates.size());
  for (const StorageCandidate& candidate : candidates) {
    loads.push_back(&source_counts[candidate.worker]);
  }
  std::vector<std::string> targets;
  for (const ReplicaSource& source : sources) {
    source_counts[source.target] -= get_load(source);
    std::set<std::string_view> failed_machines;
    std::set<std::string_view> failed_racks;
    for (const std::string& name : source.failed_targets) {
      if (const auto failed = std::ranges::find(candidates, name, &StorageCandidate::worker);
          failed != candidates.end()) {
        failed_machines.insert(failed->machine);
        failed_racks.insert(failed->rack);
      }
    }
    // Safety, then the signs of a working link, then the load, then preferences. The last element is the
    // index.
    using Cost =
        std::tuple<ptrdiff_t, int, bool, bool, bool, bool, bool, bool, size_t, int, bool, size_t, size_t>;
    std::optional<Cost> best;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const StorageCandidate& candidate = candidates[index];
      if (candidate.machine != source.machine && candidate.rank < kAbsent) {
        const auto failure = std::ranges::find(source.failed_targets, candidate.worker);
        const ptrdiff_t failure_number =
            failure == source.failed_targets.end() ? 0 : failure - source.failed_targets.begin() + 1;
        const bool is_in_avoided_rack =
            !source.rack.empty() && candidate.rack == source.rack && failed_machines.size() < 2;
        const bool is_slow = std::ranges::count(source.slow_targets, candidate.worker) > 0;
        const bool is_in_failed_rack = !candidate.rack.empty() && failed_racks.contains(candidate.rack);
        const bool is_new_target = candidate.worker != source.target;
        const Cost cost(failure_number, std::max(candidate.rank, kMaxHealthyRank), is_in_avoided_rack,
                        candidate.rank == kSlowNetwork, is_slow,
                        is_new_target && failed_machines.contains(candidate.machine),
                        is_new_target && !failed_machines.empty() && !candidate.is_member,
                        is_new_target && is_in_failed_rack, *loads[index], candidate.rank, is_new_target,
                        candidate.other_source_count, index);
        best = std::min(best.value_or(cost), cost);
      }
    }
    if (best) {
      ++*loads[std::get<12>(*best)];
    }
    targets.push_back(best ? candidates[std::get<12>(*best)].worker : "");
  }
  return targets;
}

std::vector<std::vector<std::string>> plan_stripe_targets(std::span<const ReplicaSource> sources,
                                                          std::span<const StorageCandidate> candidates,
                                                          std::span<const std::string> targets) {
  // Each further target adds a pair of disks whose loss forces a cache rebuild.
  constexpr size_t kMaxStripeTargetCount = 3;
  std::map<std::string_view, const StorageCandidate*> candidates_by_name;
  for (const StorageCandidate& candidate : candidates) {
    candidates_by_name[candidate.worker] = &candidate;
  }
  std::vector<const StorageCandidate*> selected;
  selected.reserve(targets.size());
  for (const std::string& target : targets) {
    selected.push_back(candidates_by_name[target]);
  }
  std::vector<std::vector<std::string>> stripe_targets(sources.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    const ReplicaSource& source = sources[index];
    const StorageCandidate* own_target = selected[index];
    std::vector<std::string>& names = stripe_targets[index];
    for (size_t offset = 1;
         own_target != nullptr && offset < sources.size() && names.size() < kMaxStripeTargetCount; ++offset) {
      const StorageCandidate* candidate = selected[(index + offset) % sources.size()];
      if (candidate != nullptr && candidate != own_target && candidate->machine != source.machine &&
          candidate->rank <= own_target->rank &&
          (candidate->rack != source.rack || own_target->rack == source.rack) &&
          std::ranges::count(source.failed_targets, candidate->worker) == 0 &&
          std::ranges::count(names, candidate->worker) == 0) {
        names.push_back(candidate->worker);
      }
    }
  }
  return stripe_targets;
}

}  // namespace halograph
