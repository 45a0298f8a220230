#include "program/self_loops.h"

#include <algorithm>
#include <set>

#include "common/error.h"

namespace halograph::program {
namespace {

// The opcodes of all values on which a kSingleLoop of `relation` depends.
std::set<Opcode> list_loop_opcodes(const ValueGraph& values, RelationId relation) {
  std::vector<ValueId> roots;
  for (ValueId id = 0; id < values.get_value_count(); ++id) {
    if (values[id].opcode == Opcode::kSingleLoop && values[values[id].inputs[0]].type.relation == relation) {
      roots.push_back(id);
    }
  }
  std::set<Opcode> opcodes;
  for (const ValueId id : values.list_dependencies(roots)) {
    opcodes.insert(values[id].opcode);
  }
  return opcodes;
}

// Why `edge` and the preceding edge are not interchangeable, or null if they are.
const char* find_difference(const std::set<Opcode>& opcodes, const PartitionEdges& graph, EdgeIndex edge) {
  // PyTorch gives each duplicate the whole gradient, although only one has an effect.
  if (opcodes.contains(Opcode::kTensor) || opcodes.contains(Opcode::kDropout)) {
    return "learned or random weights";
  }
  if (opcodes.contains(Opcode::kEdgeWeights) &&
      graph.in_edges.weights[edge] != graph.in_edges.weights[edge - 1]) {
    return "different weights";
  }
  const auto get_features = [&](EdgeIndex index) {
    return std::span(graph.features).subspan(index * graph.feature_count, graph.feature_count);
  };
  return opcodes.contains(Opcode::kEdgeFeatures) &&
                 !std::ranges::equal(get_features(edge), get_features(edge - 1))
             ? "different edge features"
             : nullptr;
}

void validate_relation_loops(const ValueGraph& values, const PartitionGraph& graph, RelationId relation) {
  const std::set<Opcode> opcodes = list_loop_opcodes(values, relation);
  const CsrMatrix& edges = graph.relations[relation].in_edges;
  for (LocalRowId row = 0; !opcodes.empty() && row < edges.get_row_count(); ++row) {
    for (EdgeIndex edge = edges.offsets[row] + 1; edge < edges.offsets[row + 1]; ++edge) {
      if (edges.columns[edge] != row || edges.columns[edge - 1] != row) {
        continue;
      }
      if (const char* difference = find_difference(opcodes, graph.relations[relation], edge)) {
        throw_error(ErrorCode::kInvalidArgument,
                    "the node with index {} has several self-loops with {}, but the model uses one self-loop "
                    "per node; merge them in the input",
                    graph.get_endpoint_nodes(relation, kDestination).input_node_ids[row], difference);
      }
    }
  }
}

}  // namespace

void validate_self_loops(const ValueGraph& values, const PartitionGraph& graph) {
  for (size_t relation = 0; relation < graph.relations.size(); ++relation) {
    validate_relation_loops(values, graph, relation);
  }
}

}  // namespace halograph::program
