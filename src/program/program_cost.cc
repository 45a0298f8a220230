#include "program/program_cost.h"

#include <algorithm>
#include <set>

#include "program/chunk_sums.h"
#include "program/executor.h"
#include "program/operators.h"

namespace halograph::program {
namespace {

// Of a SparseMatrix, with its padding and its prefetch lists.
constexpr double kAdjacencyBytesPerEdge = 8;
constexpr double kAdjacencyBytesPerRow = 8;
// Of an EdgeList: the endpoints, the mask and the dropout key.
constexpr double kIndexBytesPerEdge = 13;

// The padded size of the weight that the value multiplies or sums, or 0.
double count_weight_elements(const ValueGraph& graph, const Value& value) {
  if (value.opcode != Opcode::kLinear && value.opcode != Opcode::kTransposedLinear &&
      value.opcode != Opcode::kSumOuterProducts) {
    return 0;
  }
  const Value& other = value.opcode == Opcode::kSumOuterProducts ? graph[value.inputs[1]] : value;
  return 1.0 * pad_column_count(graph[value.inputs[0]].width) * pad_column_count(other.width);
}

// The packed weights and the chunks' sums of the stage that has the most.
double count_stage_values(const ValueGraph& graph, const Schedule& schedule, uint32_t thread_count) {
  double max_count = 0;
  for (const Stage& stage : schedule.stages) {
    double count = 0;
    for (const Instruction& instruction : stage.instructions) {
      const Value& value = graph[instruction.value];
      const double element_count = count_weight_elements(graph, value);
      count += get_access(value) == Access::kRowSum
                   ? ChunkSums::kBytesPerElement / 4.0 * get_node_chunk_count(thread_count) *
                         std::max<double>(element_count, value.width)
                   : 2 * element_count;
    }
    max_count = std::max(max_count, count);
  }
  return max_count;
}

void add_row_cost(const ValueGraph& graph, const Schedule& schedule, const Instruction& instruction,
                  RowCost& cost) {
  const Value& value = graph[instruction.value];
  cost.multiply_add_count += count_weight_elements(graph, value);
  const auto add_operand = [&](ValueId id) {
    if (graph[id].domain != Domain::kGlobal) {
      (schedule.buffers[id] == kNoBuffer ? cost.computed_value_count : cost.transferred_value_count) +=
          pad_column_count(graph[id].width);
    }
  };
  std::ranges::for_each(value.inputs, add_operand);
  add_operand(instruction.value);
}

}  // namespace

MemoryCost compute_memory_cost(const CompiledProgram& program, bool has_training, uint32_t thread_count) {
  const ValueGraph& graph = program.graph;
  const BufferPlan& plan = has_training ? program.training_plan : program.evaluation_plan;
  // The kernels' temporary rows are at most as large as the scratch memory or as two buffers' tiles.
  double column_count = 2.0 * static_cast<double>(plan.scratch_column_count);
  MemoryCost cost;
  for (const uint32_t width : plan.buffer_widths) {
    cost.bytes_per_row += 4.0 * width;
    column_count = std::max(column_count, static_cast<double>(plan.scratch_column_count) + 2.0 * width);
  }
  double fixed_value_count =
      column_count * Executor::kTileRowCount * thread_count +
      std::max({count_stage_values(graph, program.setup_schedule, thread_count),
                count_stage_values(graph, program.evaluation_schedule, thread_count),
                has_training ? count_stage_values(graph, program.training_schedule, thread_count) : 0});
  std::set<std::vector<double>> adjacencies;
  for (const ValueId id : program.list_used_values(has_training)) {
    if (graph[id].domain == Domain::kGlobal) {
      fixed_value_count += pad_column_count(graph[id].width) + kColumnAlignment;
    } else if (graph[id].opcode == Opcode::kAggregate && adjacencies.insert(graph[id].attributes).second) {
      cost.bytes_per_edge += kAdjacencyBytesPerEdge;
      cost.bytes_per_row += kAdjacencyBytesPerRow;
    }
  }
  // With several threads, any edge may have a copy.
  cost.bytes_per_edge += std::min(thread_count, 2U) *
                         (kIndexBytesPerEdge + 4.0 * (program.get_input_width(Opcode::kEdgeFeatures) +
                                                      program.get_input_width(Opcode::kEdgeWeights)));
  cost.fixed_bytes = 4 * fixed_value_count;
  return cost;
}

PassCost compute_pass_cost(const ValueGraph& graph, const Schedule& schedule) {
  PassCost cost;
  for (const Stage& stage : schedule.stages) {
    for (const Instruction& instruction : stage.instructions) {
      const Value& value = graph[instruction.value];
      if (stage.domain == Domain::kGlobal || value.opcode == Opcode::kTaskLossGradient) {
        continue;
      }
      if (get_access(value) == Access::kCollective) {
        (value.opcode == Opcode::kFetchHalo ? cost.fetched_width : cost.returned_width) += value.width;
        cost.max_exchanged_width = std::max<double>(cost.max_exchanged_width, value.width);
        ++cost.exchange_count;
        continue;
      }
      add_row_cost(graph, schedule, instruction, stage.domain == Domain::kNode ? cost.owned_node : cost.edge);
      if (stage.domain == Domain::kNode && instruction.has_secondary_rows) {
        add_row_cost(graph, schedule, instruction, cost.halo_node);
      }
      if (value.opcode == Opcode::kAggregate) {
        cost.edge.transferred_value_count += pad_column_count(value.width);
      }
    }
  }
  return cost;
}

}  // namespace halograph::program
