#include "program/program_cost.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "program/chunk_sums.h"
#include "program/executor.h"
#include "program/operators.h"

namespace halograph::program {
namespace {

// Of a SparseMatrix, with its padding and its prefetch lists. Weights double it.
constexpr double kAdjacencyBytesPerEdge = 8;
constexpr double kAdjacencyBytesPerRow = 8;
// Of an EdgeList: the endpoints, the mask and the dropout key.
constexpr double kIndexBytesPerEdge = 13;
// While the edges are divided by relation: the relation, and a second source and weight.
constexpr double kTypedCopyBytesPerEdge = 10;
// The maps between a partition's rows and those of the node types.
constexpr double kTypedIndexBytesPerRow = 10;

// The padded size of the weight that the value multiplies or sums, or 0.
double count_weight_elements(const ValueGraph& graph, const Value& value) {
  if (value.opcode == Opcode::kSumOuterProducts) {
    return 1.0 * pad_column_count(graph[value.inputs[0]].width) *
           pad_column_count(graph[value.inputs[1]].width);
  }
  double count = 0;
  for (size_t index = 0; is_product(value) && index + 1 < value.inputs.size(); index += 2) {
    count += 1.0 * pad_column_count(graph[value.inputs[index]].width) * pad_column_count(value.width);
  }
  return count;
}

// The memory that a StageRun allocates, for the stage that needs the most of each kind.
struct StageSizes {
  void add_schedule(const ValueGraph& graph, const Schedule& schedule, uint32_t thread_count) {
    for (const Stage& stage : schedule.stages) {
      double weight_count = 0;
      double sum_count = 0;
      for (const Instruction& instruction : stage.instructions) {
        const Value& value = graph[instruction.value];
        const double element_count = count_weight_elements(graph, value);
        if (get_access(value) != Access::kRowSum) {
          weight_count += 2 * element_count;
        } else if (value.opcode != Opcode::kSumEntries) {
          sum_count += std::max<double>(element_count, pad_column_count(value.width));
        }
      }
      value_count = std::max(
          value_count, weight_count + sum_count * (ChunkSums::kBytesPerElement / 4.0 * thread_count + 1));
      if (stage.domain != Domain::kGlobal) {
        double& max_count = stage.domain == Domain::kNode ? node_sum_count : edge_sum_count;
        max_count = std::max(max_count, sum_count);
      }
    }
  }

  double value_count = 0;  // of the packed weights and the threads' sums
  double node_sum_count = 0;
  double edge_sum_count = 0;
};

// The EntrySums of `value`, whose vectors have up to twice the capacity that they need.
void add_entry_sums(const ValueGraph& graph, const Value& value, uint32_t thread_count, MemoryCost& cost) {
  const TableShape shape = get_table_shape(graph, value);
  const Domain domain = graph[value.inputs[0]].domain;
  const double slot_bytes = 2 * 4.0 * (shape.entry_width + 1);
  const double row_bytes = slot_bytes * shape.index_count;
  cost.fixed_bytes += 8.0 * value.width + 8.0 * thread_count * shape.entry_count + row_bytes;
  if (domain != Domain::kGlobal) {
    MemoryCost::CappedCost slots = {.max_bytes = 2.0 * kMaxChunkCount * shape.entry_count * slot_bytes};
    (is_edge_domain(domain) ? slots.bytes_per_edge : slots.bytes_per_row) = row_bytes;
    cost.capped_costs.push_back(slots);
    cost.bytes_per_edge += slots.bytes_per_edge / EntrySums::kMaxTermsPerSlot;
    cost.bytes_per_row += slots.bytes_per_row / EntrySums::kMaxTermsPerSlot;
  }
}

// Of each node type in the nodes, and of each relation in the edges.
struct RowShares {
  explicit RowShares(const GraphSchema& schema) {
    if (!schema.is_typed()) {
      node_types = relations = {1};
    }
    std::ranges::transform(schema.node_types, std::back_inserter(node_types), &NodeType::node_count);
    std::ranges::transform(schema.relations, std::back_inserter(relations), &Relation::edge_count);
    for (std::vector<double>* counts : {&node_types, &relations}) {
      const double total = std::max(std::reduce(counts->begin(), counts->end()), 1.0);
      std::ranges::for_each(*counts, [&](double& count) { count /= total; });
    }
  }

  std::vector<double> node_types;
  std::vector<double> relations;
};

void add_row_cost(const ValueGraph& graph, const Schedule& schedule, const Instruction& instruction,
                  double row_share, RowCost& cost) {
  const Value& value = graph[instruction.value];
  cost.multiply_add_count += row_share * count_weight_elements(graph, value);
  const auto add_operand = [&](ValueId id) {
    if (graph[id].domain != Domain::kGlobal) {
      (schedule.buffers[id] == kNoBuffer ? cost.computed_value_count : cost.transferred_value_count) +=
          row_share * pad_column_count(graph[id].width);
    }
  };
  std::ranges::for_each(value.inputs, add_operand);
  add_operand(instruction.value);
}

}  // namespace

double MemoryCost::compute_capped_bytes(double row_count, double edge_count) const {
  double byte_count = 0;
  for (const CappedCost& cost : capped_costs) {
    byte_count += std::min(cost.bytes_per_row * row_count + cost.bytes_per_edge * edge_count, cost.max_bytes);
  }
  return byte_count;
}

MemoryCost compute_memory_cost(const CompiledProgram& program, bool has_training, uint32_t thread_count) {
  const ValueGraph& graph = program.graph;
  const BufferPlan& plan = has_training ? program.training_plan : program.evaluation_plan;
  // The kernels' temporary rows are at most as large as the scratch memory or as two buffers' tiles.
  double column_count = 2.0 * static_cast<double>(plan.scratch_column_count);
  MemoryCost cost;
  // Any partition may consist of the node type and the relation with the most bytes.
  std::array<double, kMaxNodeTypeCount> row_bytes = {};
  std::array<double, kMaxRelationCount> edge_bytes = {};
  for (size_t buffer = 0; const uint32_t width : plan.buffer_widths) {
    row_bytes[plan.buffer_types[buffer++]] += 4.0 * width;
    column_count = std::max(column_count, static_cast<double>(plan.scratch_column_count) + 2.0 * width);
  }
  StageSizes sizes;
  sizes.add_schedule(graph, program.setup_schedule, thread_count);
  sizes.add_schedule(graph, program.evaluation_schedule, thread_count);
  if (has_training) {
    sizes.add_schedule(graph, program.training_schedule, thread_count);
  }
  // A chunk of edges has two sums, of its non-loops and of its loops.
  cost.capped_costs.push_back({4 * sizes.node_sum_count / (2 * kMinChunkRowCount),
                               4 * sizes.edge_sum_count / kMinChunkEdgeCount,
                               4 * std::max(sizes.node_sum_count, sizes.edge_sum_count) *
                                   ChunkSums::bound_waiting_count(thread_count)});
  double fixed_value_count = column_count * Executor::kTileRowCount * thread_count + sizes.value_count;
  std::set<std::vector<double>> adjacencies;
  for (const ValueId id : program.list_used_values(has_training)) {
    if (graph[id].opcode == Opcode::kSumEntries) {
      add_entry_sums(graph, graph[id], thread_count, cost);
    }
    if (graph[id].domain == Domain::kGlobal) {
      fixed_value_count += pad_column_count(graph[id].width) + kColumnAlignment;
    } else if (graph[id].opcode == Opcode::kAggregate && adjacencies.insert(graph[id].attributes).second) {
      edge_bytes[graph[id].get_integer(3)] += (1 + graph[id].attributes[2]) * kAdjacencyBytesPerEdge;
      row_bytes[graph[id].type.get_node_type()] += kAdjacencyBytesPerRow;
    }
  }
  for (const Relation& relation : program.schema.relations) {
    row_bytes[relation.endpoint_types[kDestination]] += sizeof(EdgeIndex);
    edge_bytes[&relation - program.schema.relations.data()] += kTypedCopyBytesPerEdge;
  }
  cost.bytes_per_row +=
      std::ranges::max(row_bytes) + (program.schema.is_typed() ? kTypedIndexBytesPerRow : 0);
  cost.bytes_per_edge += std::ranges::max(edge_bytes);
  // With several threads, any edge may have a copy.
  cost.bytes_per_edge += std::min(thread_count, 2U) *
                         (kIndexBytesPerEdge + 4.0 * (program.get_input_width(Opcode::kEdgeFeatures) +
                                                      program.get_input_width(Opcode::kEdgeWeights)));
  cost.fixed_bytes += 4 * fixed_value_count;
  return cost;
}

PassCost compute_pass_cost(const ValueGraph& graph, const Schedule& schedule, const GraphSchema& schema) {
  const RowShares shares(schema);
  PassCost cost;
  for (const Stage& stage : schedule.stages) {
    for (const Instruction& instruction : stage.instructions) {
      const Value& value = graph[instruction.value];
      if (stage.domain == Domain::kGlobal || value.opcode == Opcode::kTaskLossGradient) {
        continue;
      }
      if (get_access(value) == Access::kCollective) {
        (value.opcode == Opcode::kFetchHalo ? cost.fetched_width : cost.returned_width) +=
            shares.node_types[value.type.get_node_type()] * value.width;
        cost.max_exchanged_width = std::max<double>(cost.max_exchanged_width, value.width);
        cost.exchange_count += &instruction == stage.instructions.data() ? 1 : 0;
        continue;
      }
      const double share = stage.domain == Domain::kNode ? shares.node_types[stage.type.get_node_type()]
                                                         : shares.relations[stage.type.relation];
      add_row_cost(graph, schedule, instruction, share,
                   stage.domain == Domain::kNode ? cost.owned_node : cost.edge);
      if (stage.domain == Domain::kNode && instruction.has_secondary_rows) {
        add_row_cost(graph, schedule, instruction, share, cost.halo_node);
      }
      if (value.opcode == Opcode::kAggregate) {
        cost.edge.transferred_value_count +=
            shares.relations[value.get_integer(3)] * pad_column_count(value.width);
      }
    }
  }
  return cost;
}

}  // namespace halograph::program
