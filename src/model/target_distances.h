// Orders a partition's rows by their distance from the targets, so that a pass of a program can skip the rows
// that the targets do not need; see program/row_depths.h.
#pragma once

#include <span>

#include "common/parallel.h"
#include "model/boundary.h"
#include "model/local_graph.h"
#include "program/row_depths.h"

namespace halograph {

// A collective call. Renumbers the rows of `graph`, which has no targets, pairs or partial means, and returns
// the rows of each depth up to `max_depth`. The rows that exchange values with other partitions stay before
// the others.
program::RowsByDepth order_rows_by_distance(std::span<const LocalRowId> target_rows, program::Depth max_depth,
                                            LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool);

}  // namespace halograph
