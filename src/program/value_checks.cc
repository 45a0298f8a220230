#include "program/value_checks.h"

#include <cmath>

#include "common/error.h"

namespace halograph::program {
namespace {

uint32_t find_viewed_column(const Value& view, uint32_t column) {
  uint32_t result = view.get_integer(0);
  for (size_t index = view.attributes.size() - 1; index > 0; index -= 2) {
    result += column % view.get_integer(index - 1) * view.get_integer(index);
    column /= view.get_integer(index - 1);
  }
  return result;
}

// Calls check_element(element, describe_column) for each element of the input, which it then copies.
template <typename CheckElement>
void check_elements(const Operands& operands, const CheckElement& check_element) {
  for (uint32_t row = 0; row < operands.output.row_count; ++row) {
    for (uint32_t column = 0; column < operands.value.width; ++column) {
      check_element(operands.inputs[0].get_row(row)[column], [&]() -> std::string {
        const auto input = find_input_column(operands.graph, operands.value.inputs[0], column);
        return input ? fmt::format("column {} of {}", input->index,
                                   input->opcode == Opcode::kFeatures ? "x" : "edge_attr")
                     : "a computed integer";
      });
    }
  }
  evaluate_elements(operands);
}

}  // namespace

std::optional<InputColumn> find_input_column(const ValueGraph& graph, ValueId id, uint32_t column) {
  while (true) {
    const Value& value = graph[id];
    size_t input_index = 0;
    switch (value.opcode) {
      case Opcode::kFeatures:
      case Opcode::kEdgeFeatures:
        return InputColumn{value.opcode, column, value.type.get_node_type()};
      case Opcode::kView:
        column = find_viewed_column(value, column);
        break;
      case Opcode::kConcatenate:
        for (; column >= graph[value.inputs[input_index]].width; ++input_index) {
          column -= graph[value.inputs[input_index]].width;
        }
        break;
      case Opcode::kTruncate:
      case Opcode::kCheckIndex:
      case Opcode::kCheckInteger:
      case Opcode::kStopGradient:
      case Opcode::kGather:
      case Opcode::kFetchHalo:
      case Opcode::kOwnedRows:
        break;
      default:
        return std::nullopt;
    }
    id = value.inputs[input_index];
  }
}

void evaluate_index_check(const Operands& operands) {
  const double minimum = operands.value.attributes[0];
  const double entry_count = operands.value.attributes[1];
  check_elements(operands, [&](float index, const auto& describe_column) {
    if (!(index >= minimum && index < entry_count) || index != std::trunc(index)) [[unlikely]] {
      throw_error(
          ErrorCode::kInvalidArgument,
          "the captured model looks up {} in a table of {} entries, but it has the {}value {}; expected "
          "an index from {} to {} that neither --standardize nor --missing-features has changed",
          describe_column(), entry_count, index < 0 ? "negative " : "", index, minimum, entry_count - 1);
    }
  });
}

void evaluate_integer_check(const Operands& operands) {
  const double limit = operands.value.attributes[0];
  check_elements(operands, [&](float integer, const auto& describe_column) {
    if (std::abs(integer) >= limit) [[unlikely]] {
      throw_error(ErrorCode::kInvalidArgument,
                  "the captured model uses {} with the value {} in integer arithmetic; expected a magnitude "
                  "below {}, because a program's fp32 arithmetic would not give PyTorch's result",
                  describe_column(), integer, limit);
    }
  });
}

}  // namespace halograph::program
