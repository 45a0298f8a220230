// The conditions under which an operator's kernel stays within its operands. The inputs of `value` exist.
#pragma once

#include "program/value_graph.h"

namespace halograph::program {

inline bool has_counts(const Value& value, size_t input_count, size_t attribute_count) {
  return value.inputs.size() == input_count && value.attributes.size() == attribute_count;
}

// Every input has the value's width, and is global or has its domain. At least one has its domain.
bool has_matching_inputs(const ValueGraph& graph, const Value& value);

// All inputs with rows have one type, from which that of the value follows. The value is otherwise well
// typed.
bool has_matching_row_types(const ValueGraph& graph, const Value& value);

template <size_t kInputCount, size_t kAttributeCount = 0>
bool is_elementwise(const ValueGraph& graph, const Value& value) {
  return has_counts(value, kInputCount, kAttributeCount) && has_matching_inputs(graph, value);
}

bool is_tensor(const ValueGraph& graph, const Value& value);
bool is_node_input(const ValueGraph& graph, const Value& value);
bool is_global_input(const ValueGraph& graph, const Value& value);
bool is_edge_input(const ValueGraph& graph, const Value& value);
bool is_constant(const ValueGraph& graph, const Value& value);
bool is_broadcast(const ValueGraph& graph, const Value& value);
bool is_dropout(const ValueGraph& graph, const Value& value);
bool is_view(const ValueGraph& graph, const Value& value);
bool is_column_reduction(const ValueGraph& graph, const Value& value);
bool is_concatenation(const ValueGraph& graph, const Value& value);
bool is_linear_map(const ValueGraph& graph, const Value& value);
bool is_index_check(const ValueGraph& graph, const Value& value);
bool is_lookup(const ValueGraph& graph, const Value& value);
bool is_gather(const ValueGraph& graph, const Value& value);
bool is_edge_reduction(const ValueGraph& graph, const Value& value);
bool is_single_loop(const ValueGraph& graph, const Value& value);
bool is_row_sum(const ValueGraph& graph, const Value& value);
bool is_outer_product_sum(const ValueGraph& graph, const Value& value);
bool is_window_sum(const ValueGraph& graph, const Value& value);

// The rule of a compiled value, which may be fused and have halo rows: each operand is either global or has
// the rows over which the kernel loops, and is as wide as the kernel reads it.
bool is_executable(const ValueGraph& graph, const Value& value);

// Throws kInvalidArgument unless every value is executable, so a wrong rewrite cannot end a worker.
void validate_operands(const ValueGraph& graph);

}  // namespace halograph::program
