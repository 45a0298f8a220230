#include "program/fusion.h"

#include "program/operators.h"

namespace halograph::program {
namespace {

using enum Opcode;

// A tile of owned rows can read a local value directly. The first input of a sum selects its rows, though,
// and a collective overwrites its input.
void bypass_owned_rows(const ValueGraph& graph, Value& value) {
  const bool keeps_first = get_access(value) == Access::kRowSum || get_access(value) == Access::kCollective;
  for (ValueId& input : std::span(value.inputs).subspan(keeps_first ? 1 : 0)) {
    input = graph[input].opcode == kOwnedRows ? graph[input].inputs[0] : input;
  }
}

// Whether `layout` repeats each of `count` columns consecutively, which gives `width` columns.
bool is_group_layout(const std::vector<double>& layout, double count, double width) {
  return layout == std::vector<double>{0, count, 1, width / count, 0} ||
         (count == 1 && layout == std::vector<double>{0, width, 0});
}

void fuse_column_groups(const ValueGraph& graph, Value& value) {
  if (value.opcode == kSumColumns) {
    if (const Value& input = graph[value.inputs[0]];
        input.opcode == kMultiply && input.domain == value.domain &&
        is_group_layout(value.attributes, value.width, input.width)) {
      value = {kGroupProducts, value.domain, value.width, input.inputs};
    }
  }
  for (size_t index = 0; index < 2 && value.opcode == kMultiply; ++index) {
    if (const Value& input = graph[value.inputs[index]];
        input.opcode == kView && input.domain != Domain::kGlobal &&
        is_group_layout(input.attributes, graph[input.inputs[0]].width, input.width)) {
      value = {kScaleGroups, value.domain, value.width, {value.inputs[1 - index], input.inputs[0]}};
    }
  }
}

void fuse_edge_sum(const ValueGraph& graph, Value& value) {
  const Value& input = graph[value.inputs[0]];
  const bool has_weights = input.opcode == kScaleGroups && graph[input.inputs[1]].opcode == kEdgeWeights;
  if (const Value& messages = has_weights ? graph[input.inputs[0]] : input;
      messages.opcode == kGather && messages.attributes != value.attributes) {
    value.opcode = kAggregate;
    value.inputs = messages.inputs;
    value.attributes.insert(value.attributes.end(), {static_cast<double>(input.domain),
                                                     has_weights ? 1.0 : 0.0, 1.0 * input.type.relation});
  } else if (input.opcode == kScaleGroups && graph[input.inputs[0]].domain == input.domain) {
    // The first input of a scatter selects its edges.
    value.inputs = input.inputs;
  }
}

// `are_exclusive` says of each input of the kAdd whether nothing else reads it.
void fuse_products(const ValueGraph& graph, std::array<bool, 2> are_exclusive, Value& value) {
  std::optional<Opcode> opcode;
  std::vector<ValueId> terms;
  std::vector<ValueId> biases;
  for (size_t index = 0; index < 2; ++index) {
    const Value& input = graph[value.inputs[index]];
    if (is_product(input) && input.domain == value.domain && are_exclusive[index] &&
        opcode.value_or(input.opcode) == input.opcode) {
      opcode = input.opcode;
      const auto terms_end = input.inputs.end() - std::ssize(input.inputs) % 2;
      terms.insert(terms.end(), input.inputs.begin(), terms_end);
      biases.insert(biases.end(), terms_end, input.inputs.end());
    } else if (input.domain == Domain::kGlobal) {
      biases.push_back(value.inputs[index]);
    } else {
      return;
    }
  }
  if (opcode && biases.size() <= 1 && terms.size() <= 2 * kMaxTermCount) {
    terms.insert(terms.end(), biases.begin(), biases.end());
    value = {*opcode, value.domain, value.width, terms};
  }
}

// Otherwise the gradients of a value's slices would each take the time of the whole value.
void fuse_column_addition(const ValueGraph& graph, Value& value) {
  for (size_t index = 2; value.opcode == kAdd && index-- > 0;) {
    if (const Value& input = graph[value.inputs[index]]; input.opcode == kSumColumns &&
                                                         input.domain == value.domain &&
                                                         graph[input.inputs[0]].width < value.width) {
      value = {kAddColumns,
               value.domain,
               value.width,
               {value.inputs[1 - index], input.inputs[0]},
               input.attributes};
    }
  }
}

void fuse_relu_and_dropout(ValueGraph& graph, Value& value) {
  const auto is_rectifier = [](const Value& other, Opcode opcode) {
    return other.opcode == opcode && other.attributes[0] == 0;
  };
  if (value.opcode == kDropout && is_rectifier(graph[value.inputs[0]], kLeakyRelu)) {
    value = {kReluDropout, value.domain, value.width, graph[value.inputs[0]].inputs, value.attributes};
  } else if (is_rectifier(value, kLeakyReluGradient) && graph[value.inputs[1]].opcode == kDropout &&
             graph[value.inputs[0]].domain != Domain::kGlobal) {
    const Value& dropout = graph[value.inputs[1]];
    const ValueId result =
        graph.add_value({kReluDropout, value.domain, value.width, {value.inputs[0]}, dropout.attributes});
    value = {
        kReluDropoutGradient, value.domain, value.width, {result, dropout.inputs[0]}, dropout.attributes};
  }
}

}  // namespace

ValueGraph fuse_operators(const ValueGraph& graph, std::span<ValueId> roots) {
  const std::vector<uint32_t> use_counts = graph.count_uses(roots);
  ValueGraph result;
  rewrite_values(graph, roots, [&](ValueId id, Value value) {
    if (value.opcode == kStopGradient) {
      return value.inputs[0];
    }
    bypass_owned_rows(result, value);
    fuse_column_groups(result, value);
    fuse_relu_and_dropout(result, value);
    if (value.opcode == kSumEdges) {
      fuse_edge_sum(result, value);
    } else if (const std::vector<ValueId>& inputs = graph[id].inputs; value.opcode == kAdd) {
      fuse_products(result, {use_counts[inputs[0]] == 1, use_counts[inputs[1]] == 1}, value);
      fuse_column_addition(result, value);
    }
    return result.add_value(value);
  });
  return result;
}

}  // namespace halograph::program
