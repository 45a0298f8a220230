#include "program/index_inputs.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace halograph::program {

std::vector<IndexInput> find_index_inputs(const ValueGraph& graph) {
  std::set<ValueId> conditions;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (graph[id].opcode != Opcode::kSumColumns) {
      continue;
    }
    // A lookup is sum(select(condition, table, 0)).
    const Value& selection = graph[graph[id].inputs[0]];
    if (selection.opcode == Opcode::kSelect && graph[selection.inputs[1]].domain == Domain::kGlobal &&
        graph[selection.inputs[2]].opcode == Opcode::kConstant &&
        graph[selection.inputs[2]].attributes == std::vector{0.0}) {
      const ValueId condition = selection.inputs[0];
      conditions.insert(graph[condition].opcode == Opcode::kView ? graph[condition].inputs[0] : condition);
    }
  }
  std::vector<IndexInput> inputs;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    const Value& value = graph[id];
    if (value.opcode != Opcode::kEqual) {
      continue;
    }
    const Value& index = graph[value.inputs[0]];
    const Value& positions = graph[value.inputs[1]];
    const bool repeats_column =
        index.opcode == Opcode::kView && index.attributes.size() == 3 && index.attributes[2] == 0;
    if (!repeats_column || positions.opcode != Opcode::kConstant || value.width < 2 ||
        !std::ranges::equal(positions.attributes, std::views::iota(0U, value.width))) {
      continue;
    }
    if (const Opcode opcode = graph[index.inputs[0]].opcode;
        opcode == Opcode::kFeatures || opcode == Opcode::kEdgeFeatures) {
      inputs.push_back({opcode, index.get_integer(0), value.width, conditions.contains(id)});
    }
  }
  return inputs;
}

}  // namespace halograph::program
