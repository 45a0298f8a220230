#include "program/operator_kernels.h"

#include "common/random.h"
#include "kernels/activation.h"
#include "kernels/column_groups.h"
#include "kernels/normalization.h"
#include "kernels/rows.h"
#include "program/element_functions.h"

namespace halograph::program {
namespace {

// Uninitialized, and valid until the thread's next call.
template <typename Element>
std::span<Element> get_temporary_values(size_t count) {
  thread_local LargeVector<Element> values;
  values.resize(std::max(values.size(), count));
  return {values.data(), count};
}

ColumnView get_column_view(const Value& value) {
  ColumnView view{value.get_integer(0), static_cast<uint32_t>(value.attributes.size() / 2)};
  for (uint32_t axis = 0; axis < view.rank; ++axis) {
    view.dimensions[axis] = {value.get_integer(2 * axis + 1), value.get_integer(2 * axis + 2)};
  }
  return view;
}

void copy_input(const Operands& operands, size_t index, const MatrixView& output) {
  if (operands.inputs[index].matrix.data == output.data) {
    return;
  }
  apply_element_function(Opcode::kBroadcast, operands.inputs.subspan(index), 0, output.column_count, output);
}

Dropout get_dropout(const Operands& operands) {
  return {hash_keys(operands.dropout_seed, operands.value.get_integer(1)),
          static_cast<float>(operands.value.attributes[0])};
}

// Of an operator whose second input has the factors.
ColumnGroups get_scaled_groups(const Operands& operands) {
  const uint32_t count = operands.graph[operands.value.inputs[1]].width;
  return {count, operands.value.width / count};
}

}  // namespace

Reduction get_reduction(const Value& value) {
  return value.opcode == Opcode::kMaxColumns || value.opcode == Opcode::kMaxEdges ||
                 value.opcode == Opcode::kSingleLoop || value.opcode == Opcode::kReturnMaxima
             ? Reduction::kMaximum
             : Reduction::kSum;
}

void evaluate_elements(const Operands& operands) {
  const Value& value = operands.value;
  apply_element_function(value.opcode, operands.inputs,
                         value.attributes.empty() ? 0 : static_cast<float>(value.attributes[0]), value.width,
                         operands.output);
}

void evaluate_edge_input(const Operands& operands) {
  const uint32_t width = operands.value.width;
  const float* values = operands.value.opcode == Opcode::kEdgeFeatures ? operands.block.edge_features
                                                                       : operands.block.edge_weights;
  gather_columns(view_matrix(values, operands.output.row_count, width), {.dimensions = {{{width, 1}}}},
                 operands.output);
}

void evaluate_constant(const Operands& operands) {
  const std::vector<double>& numbers = operands.value.attributes;
  for (uint32_t column = 0; column < operands.value.width; ++column) {
    operands.output.get_row(0)[column] = static_cast<float>(numbers[column % numbers.size()]);
  }
}

void evaluate_normalization(const Operands& operands) {
  copy_input(operands, 0, operands.output);
  normalize_rows(operands.output, operands.value.width,
                 get_temporary_values<float>(operands.output.row_count).data());
}

void evaluate_normalization_gradient(const Operands& operands) {
  const MatrixView& output = operands.output;
  const std::span values = get_temporary_values<float>(size_t{output.row_count} * (output.column_count + 1));
  const MatrixView normalized = view_matrix(values.data(), output.row_count, output.column_count);
  float* inverse_deviations = values.last(output.row_count).data();
  copy_input(operands, 0, normalized);
  normalize_rows(normalized, operands.value.width, inverse_deviations);
  copy_input(operands, 1, output);
  apply_normalization_derivative(normalized, operands.value.width, inverse_deviations, output);
}

void evaluate_dropout(const Operands& operands) {
  copy_input(operands, 0, operands.output);
  apply_dropout(operands.output, get_dropout(operands), operands.block.dropout_keys);
}

void evaluate_relu_dropout(const Operands& operands) {
  apply_relu_and_dropout(operands.inputs[0].matrix, get_dropout(operands), operands.block.dropout_keys,
                         operands.output);
}

void evaluate_relu_dropout_gradient(const Operands& operands) {
  apply_element_function(Opcode::kReluDropoutGradient, operands.inputs, get_dropout(operands).get_scale(),
                         operands.value.width, operands.output);
}

void evaluate_view(const Operands& operands) {
  gather_columns(operands.inputs[0].matrix, get_column_view(operands.value), operands.output);
}

void evaluate_column_reduction(const Operands& operands) {
  const Value& value = operands.value;
  fill_with_identity(get_reduction(value), value.width, operands.output);
  scatter_columns(get_reduction(value), operands.inputs[0].matrix, get_column_view(value), operands.output);
}

void evaluate_column_addition(const Operands& operands) {
  copy_input(operands, 0, operands.output);
  scatter_columns(Reduction::kSum, operands.inputs[1].matrix, get_column_view(operands.value),
                  operands.output);
}

void evaluate_concatenation(const Operands& operands) {
  fill_with_zeros(operands.output);
  ColumnView view;
  for (size_t index = 0; index < operands.inputs.size(); ++index) {
    view.dimensions[0] = {operands.graph[operands.value.inputs[index]].width, 1};
    scatter_columns(Reduction::kSum, operands.inputs[index].matrix, view, operands.output);
    view.offset += view.dimensions[0].size;
  }
}

void evaluate_linear_map(const Operands& operands) {
  std::array<ProductTerm, kMaxTermCount> terms;
  for (size_t index = 0; index < operands.weights.size(); ++index) {
    terms[index] = {operands.inputs[2 * index].matrix, &operands.weights[index]};
  }
  multiply_rows(std::span(terms).first(operands.weights.size()), operands.output,
                {.bias = operands.inputs.size() % 2 == 1 ? operands.inputs.back().get_row(0) : nullptr});
}

void evaluate_gather(const Operands& operands) {
  gather_rows(operands.gathered_rows->get_view(), operands.block.endpoints[operands.value.get_integer(0)],
              operands.output);
}

void prefetch_gather(const Operands& operands) {
  // The destinations ascend, so the processor prefetches them.
  if (operands.value.get_integer(0) == kSource) {
    prefetch_later_rows({operands.output, operands.block.endpoints[kSource]});
  }
}

void evaluate_edge_reduction(const Operands& operands) {
  const uint32_t endpoint = operands.value.get_integer(0);
  const LocalRowId* indices = operands.block.endpoints[endpoint];
  const uint8_t* mask = endpoint == kSource ? operands.block.source_mask : nullptr;
  if (operands.inputs.size() == 1) {
    scatter_rows(get_reduction(operands.value), operands.inputs[0], indices, mask, operands.output);
  } else {
    scatter_scaled_groups(operands.inputs[0], operands.inputs[1], get_scaled_groups(operands), indices, mask,
                          operands.output);
  }
}

void evaluate_row_sum(const Operands& operands) {
  add_column_sums(operands.inputs[0].matrix, operands.output.get_row(0));
}

void evaluate_outer_products(const Operands& operands) {
  const MatrixView& left = operands.inputs[0].matrix;
  const MatrixView& right = operands.inputs[1].matrix;
  const size_t left_count = get_packed_word_count(left.type, left.row_count, left.column_count);
  const std::span words = get_temporary_values<uint32_t>(
      left_count + get_packed_word_count(right.type, right.row_count, right.column_count));
  add_transposed_product(pack_rows(left, words.first(left_count)),
                         pack_rows(right, words.subspan(left_count)), operands.output);
}

void evaluate_group_scaling(const Operands& operands) {
  scale_groups(operands.inputs[0], operands.inputs[1], get_scaled_groups(operands), operands.output);
}

void evaluate_group_products(const Operands& operands) {
  const Value& value = operands.value;
  compute_group_products(operands.inputs[0], operands.inputs[1],
                         {value.width, operands.graph[value.inputs[0]].width / value.width}, operands.output);
}

void evaluate_aggregation(const Operands& operands) {
  operands.adjacency->multiply_tile(operands.block.rows, *operands.gathered_rows, nullptr, operands.output);
}

void evaluate_zero_halo(const Operands& operands) {
  operands.block.is_secondary ? fill_with_zeros(operands.output) : copy_input(operands, 0, operands.output);
}

}  // namespace halograph::program
