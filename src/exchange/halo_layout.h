// Which rows a partition exchanges with which neighbor, and in which order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "exchange/range_map.h"
#include "exchange/schedule.h"
#include "exchange/slot_index.h"

namespace halograph {

// Divides the slots of one end of a channel into groups, ordered by phase and then by neighbor. Both ends
// list the slots of a group in the same order.
struct SlotGroups {
  uint32_t phase_count = 1;
  uint32_t neighbor_count = 0;
  std::vector<SlotId> offsets = {0};  // [phase_count * neighbor_count + 1]

  SlotId get_slot_count() const { return offsets.back(); }

  size_t get_group_index(uint32_t phase, uint32_t neighbor) const {
    return size_t{phase} * neighbor_count + neighbor;
  }

  RowRange get_group_slots(uint32_t phase, uint32_t neighbor) const {
    const size_t index = get_group_index(phase, neighbor);
    return {offsets[index], offsets[index + 1]};
  }

  RowRange get_phase_slots(PhaseRange phases) const {
    return {offsets[get_group_index(phases.begin, 0)], offsets[get_group_index(phases.end, 0)]};
  }

  size_t count_neighbor_slots(PhaseSet phases, uint32_t neighbor) const {
    size_t slot_count = 0;
    for (const uint32_t phase : phases) {
      slot_count += get_group_slots(phase, neighbor).get_row_count();
    }
    return slot_count;
  }
};

struct HaloLayout {
  LocalRowId owned_count = 0;
  // The owned rows and the partial means after them.
  LocalRowId source_row_count = 0;
  // The partitions that read a row of this one or own one of its halo rows, ascending.
  std::vector<PartitionId> neighbors;

  SlotGroups halo_groups;
  // Between halo slots and halo rows, which count from owned_count here. Both maps are the identity for the
  // default staleness bound. The slots of one neighbor are always in the order of its rows.
  RangeMap halo_rows_to_slots;
  RangeMap halo_slots_to_rows;
  std::vector<LocalRowId> mean_halo_rows;  // as in LocalGraph

  // An owned row has one boundary slot for each partition that reads it.
  SlotGroups boundary_groups;
  std::vector<LocalRowId> boundary_rows;  // by slot
  SlotIndex boundary_index;
  std::vector<SlotIndex> phase_indices;  // boundary_index, divided by phase

  // A hash of the node IDs of all slots, in order. Caches fit only the layout with their fingerprint.
  uint64_t fingerprint = 0;
};

}  // namespace halograph
