#include "coordinator/policy/replica_placement.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/error.h"
#include "coordinator/policy/machine_spread.h"

namespace halograph {
namespace {

constexpr uint64_t kFirstFallbackAttempt = 2;

}  // namespace

ReplicaPlacement::ReplicaPlacement(std::vector<StorageCandidate> candidates)
    : candidates_(std::move(candidates)) {
  std::vector<SpreadCandidate> machines;
  for (const StorageCandidate& candidate : candidates_) {
    all_indices_.push_back(machines.size());
    machines.push_back({candidate.machine, candidate.rack});
  }
  for (const size_t zone : assign_zones(machines, kIrreplaceablePolicy.machine_count)) {
    zones_.push_back(std::to_string(zone));
  }
  irreplaceable_sample_ = select_indices({kIrreplaceablePolicy}, {}, all_indices_);
  recomputable_sample_ = select_indices({kRecomputablePolicy}, {}, all_indices_);
}

Holders ReplicaPlacement::select_holders(const HolderRequest& request) const {
  Indices holders;
  for (const std::string& name : request.holders) {
    const auto holder = std::ranges::lower_bound(candidates_, name, {}, &StorageCandidate::worker);
    check_invariant(holder != candidates_.end() && holder->worker == name, "a holder is a candidate");
    holders.push_back(holder - candidates_.begin());
  }
  Indices indices =
      select_indices({request.policy}, holders,
                     request.policy.is_irreplaceable ? irreplaceable_sample_ : recomputable_sample_);
  if (std::ranges::any_of(indices, [&](size_t index) { return std::ranges::count(holders, index) == 0; })) {
    indices = select_indices(request, holders, all_indices_);
    if (request.attempt >= kFirstFallbackAttempt) {
      std::ranges::copy(select_indices(request, holders, all_indices_, /*is_fallback=*/true),
                        std::back_inserter(indices));
    }
  }
  Holders intended_holders;
  for (const size_t index : indices) {
    intended_holders.emplace(candidates_[index].worker, candidates_[index].machine);
  }
  return intended_holders;
}

ReplicaPlacement::Indices ReplicaPlacement::select_indices(const HolderRequest& request,
                                                           const Indices& holders, const Indices& targets,
                                                           bool is_fallback) const {
  Indices indices;
  std::vector<SpreadCandidate> options;
  const auto add_option = [&](size_t index, int rank, bool is_holder, int tie_rank) {
    const StorageCandidate& candidate = candidates_[index];
    const std::string& zone = request.policy.is_irreplaceable ? zones_[index] : candidate.rack;
    indices.push_back(index);
    options.push_back({candidate.machine, is_fallback || zone.empty() ? candidate.machine : zone, rank,
                       is_holder, tie_rank, candidate.worker});
  };
  const int min_rank = is_fallback ? kExcluded : kMaxHealthyRank;
  for (const size_t index : holders) {
    add_option(index, min_rank, /*is_holder=*/true, static_cast<int>(options.size()));
  }
  for (const size_t index : targets) {
    if (const int rank = request.get_rank(candidates_[index]); rank < kAbsent) {
      const int tie_rank = std::max<int>(rank, request.attempt == 0 ? kOwnOrIdle : kOtherJob);
      add_option(index, std::max(rank, min_rank), /*is_holder=*/false, is_fallback ? 0 : tie_rank);
    }
  }
  Indices selected_indices;
  for (const size_t option : select_spread_machines(options, request.policy.machine_count,
                                                    compute_hash(request.hash_key, request.attempt))) {
    if (options[option].is_holder || request.get_rank(candidates_[indices[option]]) <= kMaxHealthyRank ||
        selected_indices.size() < kSavedMachineCount) {
      selected_indices.push_back(indices[option]);
    }
  }
  return selected_indices;
}

}  // namespace halograph
