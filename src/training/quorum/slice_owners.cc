#include "training/quorum/slice_owners.h"

#include <limits>
#include <numeric>

#include "collective/all_reduce.h"

namespace halograph {
namespace {

// Each further slice puts one more machine and one more message on an update's critical path.
constexpr size_t kMinSliceBytes = size_t{64} << 10;
constexpr float kSlownessDecay = 0.875F;
// A move costs a message of all predictions, and a machine that is late in one step is seldom late in the
// next.
constexpr float kMinSlownessDifference = 0.3F;

}  // namespace

SliceOwners::SliceOwners(uint32_t partition_count, size_t value_count)
    : partitions_(partition_count), slowness_(partition_count) {
  std::iota(partitions_.begin(), partitions_.end(), 0);
  const size_t group_count = choose_group_count(partition_count);
  owners_.resize(
      std::clamp<size_t>(value_count * sizeof(float) / kMinSliceBytes, 1, partition_count / group_count),
      std::vector<PartitionId>(group_count));
  for (size_t slice_index = 0; slice_index < owners_.size(); ++slice_index) {
    for (size_t group_index = 0; group_index < group_count; ++group_index) {
      owners_[slice_index][group_index] = get_group(group_index)[slice_index];
    }
  }
}

size_t SliceOwners::find_group_index(PartitionId partition) const {
  size_t group_index = 0;
  while (get_group(group_index).back() < partition) {
    ++group_index;
  }
  return group_index;
}

std::span<const PartitionId> SliceOwners::get_group(size_t group_index) const {
  return get_part(std::span(partitions_), group_index, owners_.front().size());
}

void SliceOwners::replace_slow_owners(const Participation& participation) {
  for (float& slowness : slowness_) {
    slowness *= kSlownessDecay;
  }
  for (const PartitionId partition : participation.late_partitions) {
    slowness_[partition] += 1 - kSlownessDecay;
  }
  for (const auto& [partition, delay] : participation.delays) {
    slowness_[partition] += 1 - kSlownessDecay;
  }
  for (size_t group_index = 0; group_index < owners_.front().size(); ++group_index) {
    const auto get_rank = [&](PartitionId member) {
      const bool is_owner =
          std::ranges::any_of(owners_, [&](const auto& owners) { return owners[group_index] == member; });
      return is_owner ? std::numeric_limits<float>::infinity() : slowness_[member];
    };
    for (std::vector<PartitionId>& owners : owners_) {
      const PartitionId candidate = std::ranges::min(get_group(group_index), {}, get_rank);
      if (get_rank(candidate) + kMinSlownessDifference <= slowness_[owners[group_index]]) {
        owners[group_index] = candidate;
      }
    }
  }
}

}  // namespace halograph
