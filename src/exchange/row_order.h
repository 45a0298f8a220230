// The row order that lets a fresh exchange overlap with computation.
#pragma once

#include <span>

#include "common/parallel.h"
#include "model/local_graph.h"

namespace halograph {

// Several tiles, so that most tiles have rows of one kind, and few enough rows to keep the graph's locality.
constexpr LocalRowId kOrderBlockRows = 1024;

// Within each block of owned rows, moves those listed in `boundary_rows` before the others, keeping the order
// within both sets. Renumbers `boundary_rows`. graph.input_node_ids has no halo rows yet.
void group_boundary_rows(LocalGraph& graph, std::span<LocalRowId> boundary_rows, ThreadPool& pool);

}  // namespace halograph
