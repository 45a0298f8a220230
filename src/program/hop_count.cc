#include "program/hop_count.h"

#include <algorithm>

#include "program/operators.h"
#include "program/row_depths.h"

namespace halograph::program {

HopCount count_training_hops(const CompiledProgram& program) {
  constexpr int kUnused = -1;
  const ValueGraph& graph = program.graph;
  const RowDepths depths =
      compute_row_depths(graph, program.training_schedule, program.node_embedding_gradients);
  // By ID, the farthest rows that the forward pass reads. An edge has the distance of its destination.
  std::vector<int> distances(graph.get_value_count(), kUnused);
  std::vector<ValueId> roots = {program.training.losses};
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (graph[id].opcode == Opcode::kTaskLossGradient) {
      roots.push_back(graph[id].inputs[0]);
    }
  }
  std::ranges::transform(program.tensors, std::back_inserter(roots), &Tensor::update);
  for (const ValueId id : roots) {
    if (id != kNoValue) {
      distances[id] = 0;
    }
  }
  HopCount hops;
  for (ValueId id = graph.get_value_count(); id-- > 0;) {
    if (distances[id] == kUnused || std::ranges::count(program.setup_schedule.outputs, id) > 0) {
      continue;
    }
    const Value& value = graph[id];
    const Access access = get_access(value);
    int distance = value.domain == Domain::kGlobal ? 0 : distances[id];
    if (access == Access::kRowSum && depths.values[id] > 0) {
      hops.obstacle = "sums over all nodes or edges in each step, as a batch normalization does";
    } else if (access == Access::kScatter || value.opcode == Opcode::kAggregate) {
      const bool is_reverse = value.get_integer(0) == kSource;
      hops.has_reverse_hops |= is_reverse;
      hops.count = std::max<uint32_t>(hops.count, distance + 1);
      distance += is_reverse || value.opcode == Opcode::kAggregate ? 1 : 0;
    } else if (value.opcode == Opcode::kGather) {
      hops.count = std::max<uint32_t>(hops.count, distance + 1);
      distance += value.get_integer(0) == kSource ? 1 : 0;
    }
    for (const ValueId input : value.inputs) {
      distances[input] = std::max(distances[input], distance);
    }
  }
  return hops;
}

}  // namespace halograph::program
