// Selects the fused kernels, which have no derivative rules, and removes copies.
#pragma once

#include <span>

#include "program/value_graph.h"

namespace halograph::program {

// Returns the graph of `roots`, and replaces them with their IDs in it.
ValueGraph fuse_operators(const ValueGraph& graph, std::span<ValueId> roots);

}  // namespace halograph::program
