#include "program/index_inputs.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "program/value_checks.h"

namespace halograph::program {
namespace {

ValueId skip_view(const ValueGraph& graph, ValueId id) {
  return graph[id].opcode == Opcode::kView ? graph[id].inputs[0] : id;
}

// Whether a value other than the `lookup_values` compares, selects or scales by a function of the dataset's
// columns alone, or by a looked-up entry. Every mask such as `index >= 0` needs one.
bool may_have_mask(const ValueGraph& graph, const std::set<ValueId>& lookup_values) {
  constexpr std::array kColumnOpcodes = {Opcode::kFeatures, Opcode::kEdgeFeatures, Opcode::kEdgeWeights};
  constexpr std::array kMaskOpcodes = {Opcode::kGreater, Opcode::kEqual, Opcode::kSelect, Opcode::kMultiply,
                                       Opcode::kDivide};
  std::vector<bool> is_column_function(graph.get_value_count());
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    const Value& value = graph[id];
    const bool reads_columns =
        std::ranges::any_of(value.inputs, [&](ValueId input) -> bool { return is_column_function[input]; });
    if (reads_columns && !lookup_values.contains(id) && std::ranges::count(kMaskOpcodes, value.opcode) > 0) {
      return true;
    }
    // The entries of one lookup may be the mask of another.
    const bool is_entry = (value.opcode == Opcode::kSumColumns && lookup_values.contains(value.inputs[0])) ||
                          (value.opcode == Opcode::kView && reads_columns);
    is_column_function[id] =
        is_entry ||
        (graph.is_static(id) && (reads_columns || std::ranges::count(kColumnOpcodes, value.opcode) > 0));
  }
  return false;
}

std::vector<IndexInput> find_compared_columns(const ValueGraph& graph) {
  // The condition and the selection of each lookup.
  std::set<ValueId> lookup_values;
  bool has_computed_table = false;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (graph[id].opcode != Opcode::kSumColumns) {
      continue;
    }
    // A lookup is sum(select(condition, table, 0)).
    const Value& selection = graph[graph[id].inputs[0]];
    if (selection.opcode == Opcode::kSelect && graph[selection.inputs[1]].domain == Domain::kGlobal &&
        graph[selection.inputs[2]].opcode == Opcode::kConstant &&
        graph[selection.inputs[2]].attributes == std::vector{0.0}) {
      lookup_values.insert({skip_view(graph, selection.inputs[0]), graph[id].inputs[0]});
      has_computed_table |= graph[skip_view(graph, selection.inputs[1])].opcode != Opcode::kTensor;
    }
  }
  // A computed table may end in an appended row of zeros for the index -1.
  const bool may_be_masked = has_computed_table || may_have_mask(graph, lookup_values);
  std::vector<IndexInput> inputs;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    const Value& value = graph[id];
    if (value.opcode != Opcode::kEqual) {
      continue;
    }
    const Value& index = graph[value.inputs[0]];
    const Value& positions = graph[value.inputs[1]];
    // The layout is {column, entry_count, 0}, or {column, column_count, stride, entry_count, 0}.
    const size_t layout_size = index.opcode == Opcode::kView ? index.attributes.size() : 0;
    const bool selects_entry = lookup_values.contains(id);
    const bool has_several_columns = layout_size == 5 && selects_entry;
    if ((layout_size != 3 && !has_several_columns) || index.attributes.back() != 0) {
      continue;
    }
    const uint32_t entry_count = index.get_integer(layout_size - 2);
    const auto expected_positions =
        std::views::iota(0U, value.width) |
        std::views::transform([=](uint32_t column) { return column % entry_count; });
    const Opcode opcode = graph[index.inputs[0]].opcode;
    if (positions.opcode != Opcode::kConstant || entry_count < 2 ||
        !std::ranges::equal(positions.attributes, expected_positions) ||
        (opcode != Opcode::kFeatures && opcode != Opcode::kEdgeFeatures)) {
      continue;
    }
    const uint32_t stride = has_several_columns ? index.get_integer(2) : 0;
    for (uint32_t group = 0; group < value.width / entry_count; ++group) {
      inputs.push_back(
          {opcode, index.get_integer(0) + group * stride, entry_count, selects_entry, may_be_masked});
    }
  }
  return inputs;
}

std::vector<IndexInput> find_checked_columns(const ValueGraph& graph) {
  // It bounds the time. The job still checks each further index, but not its standardization.
  constexpr size_t kMaxTracedColumnCount = 1 << 12;
  std::vector<IndexInput> inputs;
  size_t column_count = 0;
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    const Value& value = graph[id];
    for (uint32_t column = 0; value.opcode == Opcode::kCheckIndex && column < value.width &&
                              column_count++ < kMaxTracedColumnCount;
         ++column) {
      if (const std::optional<InputColumn> input = find_input_column(graph, id, column)) {
        inputs.push_back({.opcode = input->opcode,
                          .column = input->index,
                          .entry_count = value.get_integer(1),
                          .node_type = input->node_type});
      }
    }
  }
  return inputs;
}

}  // namespace

std::vector<IndexInput> find_index_inputs(const Program& program) {
  return program.version == 1 ? find_compared_columns(program.graph) : find_checked_columns(program.graph);
}

}  // namespace halograph::program
