#include "program/value_ranges.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

namespace halograph::program {
namespace {

// With these limits, no product or quotient of two bounds overflows or underflows a double.
constexpr double kMaxValue = std::numeric_limits<float>::max();
constexpr double kMinPositiveValue = std::numeric_limits<float>::min();

struct Range {
  double minimum = -kMaxValue;
  double maximum = kMaxValue;
};

double limit_bound(double bound) {
  return bound > 0 ? std::clamp(bound, kMinPositiveValue, kMaxValue) : std::max(bound, -kMaxValue);
}

Range enclose_bounds(const std::vector<double>& bounds) {
  const auto [minimum, maximum] = std::ranges::minmax(bounds);
  return {limit_bound(minimum), limit_bound(maximum)};
}

// For a function that is monotonic in each argument.
template <typename Function>
Range combine_ranges(Range left, Range right, const Function& function) {
  return enclose_bounds({function(left.minimum, right.minimum), function(left.minimum, right.maximum),
                         function(left.maximum, right.minimum), function(left.maximum, right.maximum)});
}

Range join_ranges(std::span<const ValueId> ids, std::span<const Range> ranges) {
  std::vector<double> bounds;
  for (const ValueId id : ids) {
    bounds.insert(bounds.end(), {ranges[id].minimum, ranges[id].maximum});
  }
  return enclose_bounds(bounds);
}

// Returns x if `selection` is a captured log1p(x), which is select(c > x * x, series, log(x + 1)).
std::optional<ValueId> find_log1p_argument(const ValueGraph& graph, const Value& selection) {
  const Value& condition = graph[selection.inputs[0]];
  const Value& logarithm = graph[selection.inputs[2]];
  if (condition.opcode != Opcode::kGreater || logarithm.opcode != Opcode::kLog) {
    return std::nullopt;
  }
  const Value& square = graph[condition.inputs[1]];
  const Value& sum = graph[logarithm.inputs[0]];
  const bool is_log1p = sum.opcode == Opcode::kAdd && graph[sum.inputs[1]].opcode == Opcode::kConstant &&
                        graph[sum.inputs[1]].attributes == std::vector{1.0} &&
                        square.opcode == Opcode::kMultiply && square.inputs == std::vector(2, sum.inputs[0]);
  return is_log1p ? std::optional(sum.inputs[0]) : std::nullopt;
}

// A clamp selects one of the two values that it compares.
Range compute_selection_range(const ValueGraph& graph, const Value& value, std::span<const Range> ranges) {
  if (const auto argument = find_log1p_argument(graph, value); argument && ranges[*argument].minimum > 0) {
    return {.minimum = kMinPositiveValue};
  }
  const Value& condition = graph[value.inputs[0]];
  const std::span<const ValueId> branches = std::span(value.inputs).subspan(1);
  if (condition.opcode != Opcode::kGreater || !std::ranges::is_permutation(condition.inputs, branches)) {
    Range range = join_ranges(branches, ranges);
    // As in softplus, the first branch may be selected only above a threshold.
    if (condition.opcode == Opcode::kGreater && condition.inputs[0] == branches[0]) {
      range.minimum =
          std::max(range.minimum, std::min(ranges[condition.inputs[1]].minimum, ranges[branches[1]].minimum));
    }
    return range;
  }
  const bool selects_maximum = condition.inputs[0] == branches[0];
  return combine_ranges(ranges[branches[0]], ranges[branches[1]], [&](double left, double right) {
    return selects_maximum ? std::max(left, right) : std::min(left, right);
  });
}

// A reduction over no edges is ignored.
Range compute_range(const ValueGraph& graph, const Value& value, std::span<const Range> ranges) {
  const auto get_input = [&](size_t index) { return ranges[value.inputs[index]]; };
  const auto combine_inputs = [&](const auto& function) {
    return combine_ranges(get_input(0), get_input(1), function);
  };
  switch (value.opcode) {
    case Opcode::kConstant:
      return enclose_bounds(value.attributes);
    case Opcode::kSigmoid:
      return {kMinPositiveValue, 1};
    case Opcode::kTanh:
      return {-1, 1};
    case Opcode::kExp:
      return {kMinPositiveValue, get_input(0).maximum <= 0 ? 1 : kMaxValue};
    case Opcode::kSqrt:
      return enclose_bounds(
          {std::sqrt(std::max(get_input(0).minimum, 0.0)), std::sqrt(std::max(get_input(0).maximum, 0.0))});
    case Opcode::kLeakyRelu:
      return value.attributes[0] == 0
                 ? Range{std::max(get_input(0).minimum, 0.0), std::max(get_input(0).maximum, 0.0)}
                 : Range();
    case Opcode::kAdd:
      return combine_inputs(std::plus());
    case Opcode::kSubtract:
      return combine_inputs(std::minus());
    case Opcode::kMultiply:
      return combine_inputs(std::multiplies());
    case Opcode::kDivide:
      return get_input(1).minimum > 0 ? combine_inputs(std::divides()) : Range();
    case Opcode::kMaximum:
      return combine_inputs([](double left, double right) { return std::max(left, right); });
    case Opcode::kSelect:
      return compute_selection_range(graph, value, ranges);
    case Opcode::kSumColumns:
    case Opcode::kSumEdges:
    case Opcode::kSumRows:
      return get_input(0).minimum >= 0 ? Range{.minimum = get_input(0).minimum} : Range();
    case Opcode::kLookup:
      return get_input(1);
    case Opcode::kBroadcast:
    case Opcode::kStopGradient:
    case Opcode::kView:
    case Opcode::kMaxColumns:
    case Opcode::kConcatenate:
    case Opcode::kGather:
    case Opcode::kMaxEdges:
      return join_ranges(value.inputs, ranges);
    default:
      return {};
  }
}

}  // namespace

bool is_probability(const ValueGraph& graph, ValueId id) {
  std::vector<Range> ranges(graph.get_value_count());
  for (const ValueId dependency : graph.list_dependencies({&id, 1})) {
    ranges[dependency] = compute_range(graph, graph[dependency], ranges);
  }
  return ranges[id].minimum > 0 || (ranges[id].minimum == 0 && ranges[id].maximum <= 1);
}

}  // namespace halograph::program
