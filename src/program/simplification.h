// Rewrites that make a program cheaper and change only its rounding.
#pragma once

#include <span>

#include "program/value_graph.h"

namespace halograph::program {

// Each function returns the graph of `roots`, and replaces them with their IDs in it.

// Moves work from the edges to the nodes: functions of one endpoint, the endpoints' parts of a linear map,
// and the endpoints' factors of a sum. The last makes a softmax's denominator a division per node.
ValueGraph hoist_edge_values(const ValueGraph& graph, std::span<ValueId> roots);

// Applies a linear map that narrows a sum over edges to the sum's sources, and turns a mean's division into a
// product. It follows place_exchanges, so it changes no exchange point.
ValueGraph narrow_edge_sums(const ValueGraph& graph, std::span<ValueId> roots);

// Within a sum of node values, adds up the biases, and the weights of the linear maps of the same rows. The
// layers of the relations into one node type each map that type's own rows, which then happens once.
ValueGraph merge_linear_maps(const ValueGraph& graph, std::span<ValueId> roots);

}  // namespace halograph::program
