// The input columns with which a captured model looks up the entries of a table.
#pragma once

#include <vector>

#include "program/value_graph.h"

namespace halograph::program {

// A lookup compares the column with each position, so any other value selects zeros instead of failing.
struct IndexInput {
  Opcode opcode = Opcode::kFeatures;  // or kEdgeFeatures
  uint32_t column = 0;
  uint32_t entry_count = 0;
  // False for a one-hot encoding or another comparison, for which any value may be valid.
  bool selects_entry = false;
  // True if the program may discard the entry of a negative index, for which zeros are then correct.
  bool may_be_masked = false;
};

// `graph` is that of a program as it was captured.
std::vector<IndexInput> find_index_inputs(const ValueGraph& graph);

}  // namespace halograph::program
