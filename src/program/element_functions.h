// The kernel of the operators that are functions of corresponding elements.
#pragma once

#include <span>

#include "kernels/indexing.h"
#include "program/value_graph.h"

namespace halograph {

// Computes the first `width` columns of `output` and zeroes the others. An input may have a stride of 0,
// or be the output.
// `parameter` is the operator's attribute. An operator that changes no number copies its first input.
void apply_element_function(program::Opcode opcode, std::span<const IndexedRows> inputs, float parameter,
                            uint32_t width, const MatrixView& output);

}  // namespace halograph
