#include "model/parameters.h"

#include <algorithm>

#include "common/error.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// The number of rows of a tensor that one task adds up or transposes.
constexpr uint32_t kRowsPerTask = 16;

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

ParameterStore::ParameterStore(const ModelSpec& spec, const TileScheduler& scheduler)
    : layouts_(get_tensor_layouts(spec)), weight_count_(get_weight_count(spec)), scheduler_(scheduler) {}

const TensorLayout& ParameterStore::find_layout(const std::string& key) const {
  const auto layout = std::ranges::find(layouts_, key, &TensorLayout::key);
  check_invariant(layout != layouts_.end(), "the architecture lists the tensor " + key);
  return *layout;
}

LinearParameter& ParameterStore::get_linear(const std::string& key, bool needs_input_gradient) {
  const TensorLayout& layout = find_layout(key);
  const uint32_t output_count = layout.shape.at(0);
  const uint32_t input_count = layout.shape.at(1);
  if (!linears_.contains(key)) {
    linears_.emplace(
        key,
        LinearParameter{layout, PackedWeights(ElementType::kFloat32, input_count, output_count), nullptr,
                        GradientSums(layout, needs_input_gradient ? input_count : output_count,
                                     scheduler_.get_chunk_count(), /*is_transposed=*/needs_input_gradient)});
  }
  LinearParameter& linear = linears_.at(key);
  if (needs_input_gradient && linear.backward == nullptr) {
    linear.backward = std::make_unique<PackedWeights>(ElementType::kFloat32, output_count, input_count);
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

void ParameterStore::load_weights(std::span<const float> weights, bool is_training) {
  check_invariant(weights.size() == weight_count_, "weights has get_weight_count values");
  for (auto& [key, vector] : vectors_) {
    std::copy_n(&weights[vector.layout.offset], vector.layout.element_count, vector.values.begin());
  }
  ThreadPool& pool = scheduler_.get_pool();
  for (const auto& [key, parameter] : transposed_) {
    load_transposed(weights, parameter, pool);
  }
  pool.run_tasks(linears_.size(), [&](size_t index, int /*thread_index*/) {
    LinearParameter& linear = std::next(linears_.begin(), static_cast<ptrdiff_t>(index))->second;
    const float* values = &weights[linear.layout.offset];
    linear.forward.assign_values(values, 1, linear.layout.shape[1]);
    if (is_training && linear.backward != nullptr) {
      linear.backward->assign_values(values, linear.layout.shape[1], 1);
    }
  });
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
  std::ranges::fill(gradient, 0);
  write_gradients(gradient);
}

void ParameterStore::write_gradients(std::span<float> gradient) {
  check_invariant(gradient.size() == weight_count_, "gradient has get_weight_count values");
  for (auto& [key, linear] : linears_) {
    linear.gradient.collect_gradient(gradient, scheduler_.get_pool());
  }
  for (auto& [key, parameter] : transposed_) {
    parameter.gradient.collect_gradient(gradient, scheduler_.get_pool());
  }
  for (auto& [key, vector] : vectors_) {
    vector.gradient.collect_gradient(gradient, scheduler_.get_pool());
  }
}

}  // namespace halograph
