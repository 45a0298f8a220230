#include "coordinator/policy/machine_spread.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <string>
#include <tuple>
#include <unordered_map>

#include "common/checksum.h"

namespace halograph {

// The first `range_count` zones are the ranges of names.
std::vector<size_t> assign_zones(std::span<const SpreadCandidate> candidates, size_t range_count) {
  std::vector<std::string> names;
  for (const SpreadCandidate& candidate : candidates) {
    if (candidate.rack.empty()) {
      names.emplace_back(candidate.machine);
    }
  }
  std::ranges::sort(names, [](const std::string& left, const std::string& right) {
    return ::strverscmp(left.c_str(), right.c_str()) < 0;
  });
  names.erase(std::unique(names.begin(), names.end()), names.end());
  std::unordered_map<std::string_view, size_t> machine_zones;
  for (size_t index = 0; index < names.size(); ++index) {
    machine_zones[names[index]] = index * range_count / names.size();
  }
  std::unordered_map<std::string_view, size_t> rack_zones;
  std::vector<size_t> zones;
  zones.reserve(candidates.size());
  for (const SpreadCandidate& candidate : candidates) {
    zones.push_back(
        candidate.rack.empty()
            ? machine_zones.at(candidate.machine)
            : rack_zones.try_emplace(candidate.rack, range_count + rack_zones.size()).first->second);
  }
  return zones;
}

std::vector<size_t> select_spread_machines(std::span<const SpreadCandidate> candidates, size_t machine_count,
                                           uint64_t seed) {
  const std::vector<size_t> zones = assign_zones(candidates, machine_count);
  std::vector<size_t> zone_loads(machine_count + candidates.size());
  std::vector<uint64_t> hashes;
  hashes.reserve(candidates.size());
  for (const SpreadCandidate& candidate : candidates) {
    hashes.push_back(compute_hash(candidate.worker, compute_hash(candidate.machine, seed)));
  }
  std::vector<size_t> remaining_indices(candidates.size());
  std::iota(remaining_indices.begin(), remaining_indices.end(), 0);
  std::vector<size_t> selected_indices;
  while (selected_indices.size() < machine_count && !remaining_indices.empty()) {
    const size_t best_index = std::ranges::min(remaining_indices, {}, [&](size_t index) {
      const SpreadCandidate& candidate = candidates[index];
      return std::tuple(candidate.rank, zone_loads[zones[index]], !candidate.is_holder, candidate.tie_rank,
                        hashes[index]);
    });
    selected_indices.push_back(best_index);
    ++zone_loads[zones[best_index]];
    std::erase_if(remaining_indices,
                  [&](size_t index) { return candidates[index].machine == candidates[best_index].machine; });
  }
  return selected_indices;
}

}  // namespace halograph
