// Assigns memory to the values of schedules. Values whose lifetimes do not overlap share it.
#pragma once

#include <vector>

#include "program/schedule.h"

namespace halograph::program {

// The memory of the schedules that have been added. They run one at a time.
struct BufferPlan {
  // The padded width of each buffer, which has a row for each owned node and each halo node of its type.
  std::vector<uint32_t> buffer_widths;
  std::vector<NodeTypeId> buffer_types;
  // Of one thread, for each row of a tile.
  size_t scratch_column_count = 0;
};

// Sets schedule.buffers and each scratch_column. The outputs of `setup` keep their buffers. Without `setup`,
// `schedule` is the set-up, and gets a buffer for each node input of the graph.
void assign_buffers(const ValueGraph& graph, const Schedule* setup, Schedule& schedule, BufferPlan& plan);

}  // namespace halograph::program
