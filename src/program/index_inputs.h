// The input columns with which a captured model looks up the entries of a table.
#pragma once

#include <vector>

#include "program/program.h"

namespace halograph::program {

// In a program of version 1, a lookup compares the column with each position, so any other value selects
// zeros instead of failing. A later program checks its indices, but may truncate a standardized column.
struct IndexInput {
  Opcode opcode = Opcode::kFeatures;  // or kEdgeFeatures
  uint32_t column = 0;
  uint32_t entry_count = 0;
  // False if only a standardized column must have indices.
  bool selects_entry = false;
  // True if the program may discard the entry of a negative index, for which zeros are then correct.
  bool may_be_masked = false;
  NodeTypeId node_type = 0;  // whose features `column` counts
};

std::vector<IndexInput> find_index_inputs(const Program& program);

}  // namespace halograph::program
