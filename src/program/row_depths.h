// Finds the rows that a pass must compute if only some nodes, the targets, have outputs and losses.
//
// A node's distance is the number of edges, in either direction, to the nearest target. A pass computes a
// node value for the nodes within the value's depth, and leaves its other rows 0. Either no output depends on
// those rows, or they are 0 anyway, as those of a gradient are. An edge has the distance of its destination.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/ids.h"
#include "program/schedule.h"

namespace halograph::program {

using Depth = int8_t;

// It selects every row. Few graphs have many nodes that are farther from all targets.
constexpr Depth kUnlimitedDepth = 16;

struct RowDepths {
  // The highest one below kUnlimitedDepth, or 0.
  Depth find_max_limited_depth() const;

  // By ID. That of a sum over rows selects its terms.
  std::vector<Depth> values;
  // By stage, the highest depth of its instructions. All instructions of a loop over edges have it.
  std::vector<Depth> stages;
};

// The input kTrainingShares must be 0 outside the targets, and kTaskLossGradient has only their rows.
// Only the targets' rows of the outputs are needed, but all rows of `unlimited_outputs`.
RowDepths compute_row_depths(const ValueGraph& graph, const Schedule& schedule,
                             std::span<const ValueId> unlimited_outputs);

// By depth, the owned rows and the halo rows within it. Each range includes the previous one, and a depth
// without an entry selects every row.
using RowsByDepth = std::vector<std::array<RowRange, 2>>;

}  // namespace halograph::program
