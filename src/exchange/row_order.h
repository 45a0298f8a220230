// The row order that lets a fresh exchange overlap with computation.
#pragma once

#include <span>

#include "common/parallel.h"
#include "model/local_graph.h"

namespace halograph {

// Moves the owned rows listed in `boundary_rows` before the others, keeping the order within both sets.
// Sets graph.interior_begin, graph.feature_rows and the owned rows of graph.dataset_positions, and renumbers
// `boundary_rows`. graph.input_node_ids has no halo rows yet.
void move_boundary_rows_first(LocalGraph& graph, std::span<LocalRowId> boundary_rows, ThreadPool& pool);

}  // namespace halograph
