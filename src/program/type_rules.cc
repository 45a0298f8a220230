#include "program/type_rules.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "kernels/indexing.h"
#include "program/operators.h"

namespace halograph::program {
namespace {

bool is_index(double number) { return number >= 0 && number <= INT32_MAX && number == std::floor(number); }

bool is_endpoint(double number) { return number == kSource || number == kDestination; }

// Whether `layout` selects `element_count` elements from a row of `viewed_width` columns.
bool is_layout(std::span<const double> layout, uint32_t element_count, uint32_t viewed_width) {
  if (layout.size() < 3 || layout.size() % 2 == 0 || layout.size() / 2 > ColumnView::kMaxRank ||
      !std::ranges::all_of(layout, is_index)) {
    return false;
  }
  double count = 1;
  double last_column = layout[0];
  for (size_t index = 1; index < layout.size(); index += 2) {
    count *= layout[index];
    last_column += (layout[index] - 1) * layout[index + 1];
  }
  return count == element_count && last_column < viewed_width;
}

bool keeps_domain(const ValueGraph& graph, const Value& value) {
  return value.inputs.size() == 1 && graph[value.inputs[0]].domain == value.domain;
}

bool keeps_width(const ValueGraph& graph, const Value& value, size_t attribute_count) {
  return has_counts(value, 1, attribute_count) && graph[value.inputs[0]].width == value.width;
}

// Whether a loop over the rows of `loop` can read them from a value of the domain `input`.
bool covers_rows(Domain input, Domain loop) {
  return input == loop || (input == Domain::kLocal && loop == Domain::kNode);
}

bool has_executable_domains(const ValueGraph& graph, const Value& value) {
  const Domain first = graph[value.inputs[0]].domain;
  const auto other_inputs = std::span(value.inputs).subspan(1);
  const auto are_covering = [&](std::span<const ValueId> ids, Domain loop) {
    return std::ranges::all_of(ids, [&](ValueId id) { return covers_rows(graph[id].domain, loop); });
  };
  switch (get_access(value)) {
    case Access::kGather:
      // An aggregation reads the endpoint at which it does not sum.
      return covers_rows(first, (value.attributes[0] == kSource) == (value.opcode == Opcode::kGather)
                                    ? Domain::kLocal
                                    : Domain::kNode);
    case Access::kScatter:
      return is_edge_domain(first) && are_covering(other_inputs, first);
    case Access::kRowSum:
      return value.domain == Domain::kGlobal && are_covering(other_inputs, first);
    case Access::kCollective:
      return !is_edge_domain(first) && (first == Domain::kGlobal) == (value.domain == Domain::kGlobal);
    default:
      break;
  }
  if (is_product(value) || value.opcode == Opcode::kLookup) {
    // The inputs are pairs of rows and a global value, and possibly one more global value.
    return std::ranges::all_of(std::views::iota(size_t{0}, value.inputs.size()), [&](size_t index) {
      const bool has_rows = index % 2 == 0 && index + 1 < value.inputs.size();
      return covers_rows(graph[value.inputs[index]].domain, has_rows ? value.domain : Domain::kGlobal);
    });
  }
  const Domain loop = value.opcode == Opcode::kZeroHalo ? Domain::kNode : value.domain;
  return std::ranges::all_of(value.inputs, [&](ValueId id) {
    return graph[id].domain == Domain::kGlobal || covers_rows(graph[id].domain, loop);
  });
}

bool has_executable_widths(const ValueGraph& graph, const Value& value) {
  const auto get_width = [&](size_t index) -> uint64_t { return graph[value.inputs[index]].width; };
  switch (value.opcode) {
    case Opcode::kView:
      return is_layout(value.attributes, value.width, get_width(0));
    case Opcode::kSumColumns:
    case Opcode::kMaxColumns:
      return is_layout(value.attributes, get_width(0), value.width);
    case Opcode::kAddColumns:
      return get_width(0) == value.width && is_layout(value.attributes, get_width(1), value.width);
    case Opcode::kConcatenate:
      return true;  // No rewrite changes its parts' widths.
    case Opcode::kLinear:
    case Opcode::kTransposedLinear:
      return std::ranges::all_of(
                 std::views::iota(size_t{0}, value.inputs.size() / 2),
                 [&](size_t term) { return get_width(2 * term + 1) == get_width(2 * term) * value.width; }) &&
             (value.inputs.size() % 2 == 0 || get_width(value.inputs.size() - 1) == value.width);
    case Opcode::kLookup:
      return value.width % get_width(0) == 0 && get_width(1) % (value.width / get_width(0)) == 0;
    case Opcode::kSumEntries:
      return get_width(0) % get_width(1) == 0 && value.width % (get_width(0) / get_width(1)) == 0;
    case Opcode::kSumOuterProducts:
      return value.width == get_width(0) * get_width(1);
    case Opcode::kScaleGroups:
    case Opcode::kSumEdges:
      return get_width(0) == value.width && value.width % get_width(value.inputs.size() - 1) == 0;
    case Opcode::kGroupProducts:
      return get_width(0) == get_width(1) && get_width(0) % value.width == 0;
    default:
      return std::ranges::all_of(value.inputs, [&](ValueId id) { return graph[id].width == value.width; });
  }
}

}  // namespace

bool has_matching_row_types(const ValueGraph& graph, const Value& value) {
  std::optional<RowType> type;
  for (const ValueId id : value.inputs) {
    if (graph[id].domain != Domain::kGlobal &&
        std::exchange(type, graph[id].type).value_or(graph[id].type) != graph[id].type) {
      return false;
    }
  }
  return value.opcode == Opcode::kGather ? type == value.type.select_endpoint(value.get_integer(0))
                                         : infer_row_type(graph, value) == value.type;
}

bool has_matching_inputs(const ValueGraph& graph, const Value& value) {
  const auto has_domain = [&](ValueId input) { return graph[input].domain == value.domain; };
  return std::ranges::any_of(value.inputs, has_domain) &&
         std::ranges::all_of(value.inputs, [&](ValueId input) {
           return graph[input].width == value.width &&
                  (has_domain(input) || graph[input].domain == Domain::kGlobal);
         });
}

bool is_tensor(const ValueGraph& /*graph*/, const Value& value) {
  return has_counts(value, 0, 1) && value.domain == Domain::kGlobal && is_index(value.attributes[0]);
}

bool is_node_input(const ValueGraph& /*graph*/, const Value& value) {
  return has_counts(value, 0, 0) && value.domain == Domain::kNode &&
         (value.width == 1 ||
          (value.opcode != Opcode::kSampleWeights && value.opcode != Opcode::kTrainingShares));
}

bool is_global_input(const ValueGraph& /*graph*/, const Value& value) {
  return has_counts(value, 0, 0) && value.domain == Domain::kGlobal;
}

bool is_edge_input(const ValueGraph& /*graph*/, const Value& value) {
  return has_counts(value, 0, 0) && is_edge_domain(value.domain) &&
         (value.opcode != Opcode::kEdgeWeights || value.width == 1);
}

bool is_constant(const ValueGraph& /*graph*/, const Value& value) {
  return (has_counts(value, 0, 1) || has_counts(value, 0, value.width)) && value.domain == Domain::kGlobal;
}

bool is_window_sum(const ValueGraph& graph, const Value& value) {
  return value.domain == Domain::kGlobal && is_elementwise<1>(graph, value);
}

bool is_broadcast(const ValueGraph& graph, const Value& value) {
  return keeps_width(graph, value, 0) && graph[value.inputs[0]].domain == Domain::kGlobal &&
         value.domain != Domain::kGlobal;
}

bool is_dropout(const ValueGraph& graph, const Value& value) {
  constexpr double kMaxProbability = 0.95;
  return is_elementwise<1, 2>(graph, value) && value.domain != Domain::kGlobal && value.attributes[0] > 0 &&
         value.attributes[0] <= kMaxProbability && is_index(value.attributes[1]);
}

bool is_view(const ValueGraph& graph, const Value& value) {
  return keeps_domain(graph, value) && is_layout(value.attributes, value.width, graph[value.inputs[0]].width);
}

bool is_column_reduction(const ValueGraph& graph, const Value& value) {
  return keeps_domain(graph, value) && is_layout(value.attributes, graph[value.inputs[0]].width, value.width);
}

bool is_concatenation(const ValueGraph& graph, const Value& value) {
  uint64_t width = 0;
  for (const ValueId input : value.inputs) {
    if (graph[input].domain != value.domain) {
      return false;
    }
    width += graph[input].width;
  }
  return width == value.width && value.attributes.empty();
}

bool is_linear_map(const ValueGraph& graph, const Value& value) {
  if (!has_counts(value, 2, 0)) {
    return false;
  }
  const Value& rows = graph[value.inputs[0]];
  const Value& weight = graph[value.inputs[1]];
  return rows.domain == value.domain && weight.domain == Domain::kGlobal &&
         weight.width == uint64_t{rows.width} * value.width;
}

bool is_index_check(const ValueGraph& graph, const Value& value) {
  return is_elementwise<1, 2>(graph, value) && is_index(value.attributes[1]);
}

bool is_lookup(const ValueGraph& graph, const Value& value) {
  return has_counts(value, 2, 0) && graph[value.inputs[0]].domain == value.domain &&
         graph[value.inputs[1]].domain == Domain::kGlobal && has_executable_widths(graph, value);
}

bool is_gather(const ValueGraph& graph, const Value& value) {
  return keeps_width(graph, value, 1) && is_endpoint(value.attributes[0]) &&
         graph[value.inputs[0]].domain == Domain::kNode && is_edge_domain(value.domain);
}

bool is_edge_reduction(const ValueGraph& graph, const Value& value) {
  return keeps_width(graph, value, 1) && is_endpoint(value.attributes[0]) &&
         is_edge_domain(graph[value.inputs[0]].domain) && value.domain == Domain::kNode;
}

bool is_single_loop(const ValueGraph& graph, const Value& value) {
  return is_edge_reduction(graph, value) && graph[value.inputs[0]].domain == Domain::kLoop &&
         value.attributes[0] == kDestination;
}

bool is_row_sum(const ValueGraph& graph, const Value& value) {
  return keeps_width(graph, value, 0) && graph[value.inputs[0]].domain != Domain::kGlobal &&
         value.domain == Domain::kGlobal;
}

bool is_outer_product_sum(const ValueGraph& graph, const Value& value) {
  return has_counts(value, 2, 0) && value.domain == Domain::kGlobal &&
         graph[value.inputs[0]].domain != Domain::kGlobal &&
         graph[value.inputs[0]].domain == graph[value.inputs[1]].domain &&
         has_executable_widths(graph, value);
}

bool is_executable(const ValueGraph& graph, const Value& value) {
  return value.inputs.empty() ||
         (has_executable_domains(graph, value) && has_executable_widths(graph, value) &&
          has_matching_row_types(graph, value));
}

void validate_operands(const ValueGraph& graph) {
  for (ValueId id = 0; id < graph.get_value_count(); ++id) {
    if (!is_executable(graph, graph[id])) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the compiler gave the program's operator {} an operand of the wrong domain or width; this "
                  "is a bug in Halograph",
                  get_operator(graph[id].opcode).name);
    }
  }
}

}  // namespace halograph::program
