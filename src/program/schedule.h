// Divides a graph into stages, each of which is one loop over tiles of nodes or edges.
//
// A value lives in a tile's scratch memory unless another stage needs it. An edge value is then computed
// again, and so is a cheap function of one node value. Other node values are stored.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "program/value_graph.h"

namespace halograph::program {

constexpr uint32_t kNoBuffer = UINT32_MAX;

struct Instruction {
  ValueId value = kNoValue;
  bool is_stored = false;
  // Whether it also runs on a RowBlock with is_secondary.
  bool has_secondary_rows = false;
  // Unless is_stored, its offset in the scratch memory, in columns.
  size_t scratch_column = 0;
  uint32_t buffer = kNoBuffer;  // of a stored node value, from this instruction on
};

// A collective has a stage of its own. It shares that only with the other node types of its exchange point,
// or of the built-in loss.
struct Stage {
  // Of the loop: kGlobal, kNode, which includes the halo, or a domain of edges.
  Domain domain = Domain::kGlobal;
  std::vector<Instruction> instructions;  // in the order of their IDs
  RowType type = {};                      // of the loop
};

template <typename Visitor>
void visit_inputs(const ValueGraph& graph, const Stage& stage, const Visitor& visit_input) {
  for (const Instruction& instruction : stage.instructions) {
    std::ranges::for_each(graph[instruction.value].inputs, visit_input);
  }
}

struct Schedule {
  std::vector<ValueId> outputs;
  std::vector<Stage> stages;
  // By ID, the last buffer of each stored node value, and otherwise kNoBuffer. See buffer_plan.h.
  std::vector<uint32_t> buffers;
};

// The node inputs and static values that the passes of `roots` read, and that the set-up therefore keeps.
std::vector<ValueId> list_precomputed_values(const ValueGraph& graph, std::span<const ValueId> roots);

// Computes `outputs`, except kNoValue, from the values of Access::kInput and from `precomputed_values`.
Schedule schedule_values(const ValueGraph& graph, std::span<const ValueId> outputs,
                         std::span<const ValueId> precomputed_values);

}  // namespace halograph::program
