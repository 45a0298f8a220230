// The precondition of Opcode::kSingleLoop.
#pragma once

#include "program/edge_list.h"

namespace halograph::program {

// A dataset does not keep the order of its edges, by which PyTorch chooses among a node's self-loops. Throws
// kInvalidArgument if that choice could change a value of `values` or a gradient.
void validate_self_loops(const ValueGraph& values, const PartitionGraph& graph);

}  // namespace halograph::program
