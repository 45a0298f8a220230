// The operators that fail a job where PyTorch would raise an error, or would compute with other integers.
#pragma once

#include <optional>

#include "program/operator_kernels.h"

namespace halograph::program {

// A column of Opcode::kFeatures or kEdgeFeatures.
struct InputColumn {
  Opcode opcode = Opcode::kFeatures;
  uint32_t index = 0;
  NodeTypeId node_type = 0;  // whose features `index` counts
};

// The dataset's column of which `column` of the value is a copy, possibly without its fraction.
std::optional<InputColumn> find_input_column(const ValueGraph& graph, ValueId id, uint32_t column);

// Both copy their input, and throw kInvalidArgument for an element outside their range.
void evaluate_index_check(const Operands& operands);
void evaluate_integer_check(const Operands& operands);

}  // namespace halograph::program
