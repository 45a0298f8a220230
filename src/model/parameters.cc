#include "model/parameters.h"

#include <algorithm>
#include <functional>

#include "common/error.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// The number of rows of a tensor that one task adds up or transposes.
constexpr uint32_t kRowsPerTask = 16;
// Enough turns of the weights' copies that each sees every part of the graph, and so few that a copy stays in
// the processor's cache for many tiles.
constexpr uint32_t kCopyTurnCount = 128;

template <typename Value>
struct StridedValues {
  Value* values;
  size_t stride;
};

// Either count should be small, so that the cache holds the rows on that side.
void transpose_values(StridedValues<const float> input, size_t row_count, size_t column_count,
                      StridedValues<float> output) {
  for (size_t column = 0; column < column_count; ++column) {
    for (size_t row = 0; row < row_count; ++row) {
      output.values[column * output.stride + row] = input.values[row * input.stride + column];
    }
  }
}

void load_transposed(std::span<const float> weights, const TransposedParameter& parameter, ThreadPool& pool) {
  const MatrixView& values = parameter.values.get_view();
  pool.run_tasks(divide_rounding_up(values.row_count, kRowsPerTask),
                 [&](size_t task_index, int /*thread_index*/) {
                   const RowRange rows = get_tile_rows({0, values.row_count}, kRowsPerTask, task_index);
                   transpose_values({&weights[parameter.layout.offset + rows.begin], values.row_count},
                                    parameter.layout.shape[0], rows.get_row_count(),
                                    {values.get_row(rows.begin), values.stride});
                 });
}

// `values` are the weights of `linear` or their gradients.
void apply_input_scales(const LinearParameter& linear, float* values) {
  const size_t input_count = linear.layout.shape[1];
  for (int64_t row = 0; row < linear.layout.shape[0] && !linear.input_scales.empty();
       ++row, values += input_count) {
    std::transform(values, values + input_count, linear.input_scales.begin(), values, std::multiplies());
  }
}

}  // namespace

GradientSums::GradientSums(const TensorLayout& layout, uint32_t row_count, uint32_t chunk_count,
                           bool is_transposed)
    : offset_(layout.offset),
      row_count_(row_count),
      column_count_(layout.element_count / row_count),
      padded_row_count_(pad_column_count(row_count)),
      chunk_count_(chunk_count),
      is_transposed_(is_transposed),
      sums_(size_t{chunk_count} * padded_row_count_ * pad_column_count(column_count_)) {}

MatrixView GradientSums::get_sums(uint32_t chunk_index) {
  const uint32_t stride = pad_column_count(column_count_);
  return view_matrix(sums_.data() + size_t{chunk_index} * padded_row_count_ * stride, padded_row_count_,
                     stride);
}

void GradientSums::collect_gradient(std::span<float> gradient, ThreadPool& pool) {
  pool.run_tasks(divide_rounding_up(row_count_, kRowsPerTask), [&](size_t task_index, int /*thread_index*/) {
    const RowRange rows = get_tile_rows({0, row_count_}, kRowsPerTask, task_index);
    const MatrixView total = get_sums(0);
    for (uint32_t chunk_index = 1; chunk_index < chunk_count_; ++chunk_index) {
      copy_rows(get_sums(chunk_index).get_rows(rows), total.get_rows(rows), {.accumulate = true});
    }
    if (is_transposed_) {
      transpose_values({total.get_row(rows.begin), total.stride}, rows.get_row_count(), column_count_,
                       {&gradient[offset_ + rows.begin], row_count_});
      return;
    }
    for (size_t row = rows.begin; row < rows.end; ++row) {
      std::copy_n(total.get_row(row), column_count_, &gradient[offset_ + row * column_count_]);
    }
  });
}

ParameterStore::ParameterStore(const ModelSpec& spec, ElementType element_type, PartitionPosition position,
                               LocalRowId owned_count, const TileScheduler& scheduler)
    : layouts_(get_tensor_layouts(spec)),
      weight_count_(get_weight_count(spec)),
      element_type_(element_type),
      position_(position),
      scheduler_(scheduler),
      rows_per_copy_(std::max(owned_count / kCopyTurnCount, scheduler.get_tile_row_count())) {
  if (get_product_type(element_type) == ElementType::kBfloat16) {
    roundings_ = make_weight_roundings(weight_count_, position);
  }
}

void ParameterStore::fill_copies(std::vector<PackedWeights>& copies, ElementType type, uint32_t input_count,
                                 uint32_t output_count) const {
  while (copies.size() < count_partition_roundings(get_product_type(type), position_)) {
    copies.emplace_back(type, input_count, output_count);
  }
}

const TensorLayout& ParameterStore::find_layout(const std::string& key) const {
  const auto layout = std::ranges::find(layouts_, key, &TensorLayout::key);
  check_invariant(layout != layouts_.end(), "the architecture lists the tensor " + key);
  return *layout;
}

LinearParameter& ParameterStore::get_linear(const std::string& key, bool needs_input_gradient,
                                            bool has_quantized_operands) {
  const TensorLayout& layout = find_layout(key);
  if (!linears_.contains(key)) {
    linears_.emplace(key,
                     LinearParameter{layout,
                                     {},
                                     {},
                                     rows_per_copy_,
                                     GradientSums(layout, layout.shape.at(has_quantized_operands ? 1 : 0),
                                                  scheduler_.get_chunk_count(),
                                                  /*is_transposed=*/has_quantized_operands),
                                     has_quantized_operands ? ElementType::kInt8 : element_type_});
  }
  LinearParameter& linear = linears_.at(key);
  fill_copies(linear.forward_copies, linear.type, layout.shape.at(1), layout.shape.at(0));
  if (needs_input_gradient) {
    fill_copies(linear.backward_copies, linear.type, layout.shape.at(0), layout.shape.at(1));
  }
  return linear;
}

TransposedParameter& ParameterStore::get_transposed(const std::string& key) {
  if (!transposed_.contains(key)) {
    const TensorLayout& layout = find_layout(key);
    const uint32_t input_count = layout.shape.at(1);
    Matrix values(ElementType::kFloat32, input_count, layout.shape[0]);
    fill_with_zeros(values.get_view());
    transposed_.emplace(
        key, TransposedParameter{
                 layout, std::move(values),
                 GradientSums(layout, input_count, scheduler_.get_chunk_count(), /*is_transposed=*/true)});
  }
  return transposed_.at(key);
}

VectorParameter& ParameterStore::get_vector(const std::string& key) {
  if (!vectors_.contains(key)) {
    const TensorLayout& layout = find_layout(key);
    vectors_.emplace(key,
                     VectorParameter{layout, LargeVector<float>(pad_column_count(layout.element_count), 0),
                                     GradientSums(layout, 1, scheduler_.get_chunk_count())});
  }
  return vectors_.at(key);
}

void ParameterStore::load_copy(std::span<const float> weights, bool is_training, size_t copy_index,
                               LinearParameter& linear) {
  const float* values = is_training && !roundings_.empty()
                            ? roundings_[copy_index].round_tensor(weights, linear.layout)
                            : &weights[linear.layout.offset];
  linear.forward_copies[copy_index].assign_values(values, 1, linear.layout.shape[1]);
  if (is_training && !linear.backward_copies.empty()) {
    linear.backward_copies[copy_index].assign_values(values, linear.layout.shape[1], 1);
  }
}

void ParameterStore::load_quantized_copies(std::span<const float> weights, bool is_backward,
                                           const LinearParameter& first_term) {
  const uint32_t output_count = first_term.layout.shape[0];
  const uint32_t input_count = first_term.layout.shape[1];
  std::vector<WeightCopies> terms;
  for (auto& [key, linear] : linears_) {
    if (&linear != &first_term && linear.first_term != &first_term) {
      continue;
    }
    const std::span tensor = weights.subspan(linear.layout.offset, linear.layout.element_count);
    std::vector<float> values(tensor.begin(), tensor.end());
    apply_input_scales(linear, values.data());
    PackedWeights source(ElementType::kFloat32, is_backward ? output_count : input_count,
                         is_backward ? input_count : output_count);
    source.assign_values(values.data(), is_backward ? input_count : 1, is_backward ? 1 : input_count);
    terms.push_back({std::move(source), is_backward ? linear.backward_copies : linear.forward_copies});
  }
  const auto rounding_count = static_cast<uint32_t>(position_.partition_count * terms[0].copies.size());
  PackedWeights::quantize_weights(terms, {position_.partition, position_.partition_count, rounding_count});
}

void ParameterStore::load_weights(std::span<const float> weights, bool is_training) {
  check_invariant(weights.size() == weight_count_, "weights has get_weight_count values");
  for (auto& [key, vector] : vectors_) {
    std::copy_n(&weights[vector.layout.offset], vector.layout.element_count, vector.values.begin());
  }
  ThreadPool& pool = scheduler_.get_pool();
  for (const auto& [key, parameter] : transposed_) {
    load_transposed(weights, parameter, pool);
  }
  std::vector<std::function<void()>> tasks;
  for (auto& item : linears_) {
    LinearParameter& linear = item.second;
    if (linear.first_term != nullptr) {
      continue;
    }
    if (is_quantized(linear.type)) {
      tasks.emplace_back([&] { load_quantized_copies(weights, /*is_backward=*/false, linear); });
      if (is_training && !linear.backward_copies.empty()) {
        tasks.emplace_back([&] { load_quantized_copies(weights, /*is_backward=*/true, linear); });
      }
    } else {
      for (size_t index = 0; index < linear.forward_copies.size(); ++index) {
        tasks.emplace_back([&, index] { load_copy(weights, is_training, index, linear); });
      }
    }
  }
  pool.run_tasks(tasks.size(), [&](size_t task_index, int /*thread_index*/) { tasks[task_index](); });
  pool.run_tasks(is_training ? scheduler_.get_chunk_count() : 0,
                 [&](size_t chunk_index, int /*thread_index*/) {
                   for (auto& [key, linear] : linears_) {
                     fill_with_zeros(linear.gradient.get_sums(chunk_index));
                   }
                   for (auto& [key, parameter] : transposed_) {
                     fill_with_zeros(parameter.gradient.get_sums(chunk_index));
                   }
                   for (auto& [key, vector] : vectors_) {
                     fill_with_zeros(vector.gradient.get_sums(chunk_index).get_rows({0, 1}));
                   }
                 });
}

void ParameterStore::collect_gradient(std::span<float> gradient) {
  check_invariant(gradient.size() == weight_count_, "gradient has get_weight_count values");
  std::ranges::fill(gradient, 0);
  for (auto& [key, linear] : linears_) {
    linear.gradient.collect_gradient(gradient, scheduler_.get_pool());
    apply_input_scales(linear, &gradient[linear.layout.offset]);
  }
  for (auto& [key, parameter] : transposed_) {
    parameter.gradient.collect_gradient(gradient, scheduler_.get_pool());
  }
  for (auto& [key, vector] : vectors_) {
    vector.gradient.collect_gradient(gradient, scheduler_.get_pool());
  }
}

}  // namespace halograph
