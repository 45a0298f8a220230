// Which member of each group sums which slice of an update. The owner of slice 0 is the group's decider.
#pragma once

#include <span>
#include <vector>

#include "training/quorum/participation.h"

namespace halograph {

// Every partition has an instance, and all of them agree because they see the same updates.
class SliceOwners {
 public:
  SliceOwners(uint32_t partition_count, size_t value_count);

  size_t get_slice_count() const { return owners_.size(); }
  size_t find_group_index(PartitionId partition) const;
  // Consecutive partitions.
  std::span<const PartitionId> get_group(size_t group_index) const;
  // By group.
  std::span<const PartitionId> get_owners(size_t slice_index) const { return owners_[slice_index]; }

  // Replaces each owner that has recently been slow much more often than another member of its group.
  void replace_slow_owners(const Participation& participation);

 private:
  std::vector<PartitionId> partitions_;
  std::vector<std::vector<PartitionId>> owners_;  // by slice, then by group
  std::vector<float> slowness_;  // by partition: a running average of being late or delaying an update
};

}  // namespace halograph
