#include "model/subgraph_layer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "kernels/normalization.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"
#include "model/architecture.h"
#include "model/input_projection.h"

namespace halograph {
namespace {

TensorLayout find_layout(const ModelSpec& spec, const std::string& key) {
  const std::vector<TensorLayout> layouts = get_encoder_layouts(spec);
  const auto layout = std::ranges::find(layouts, key, &TensorLayout::key);
  check_invariant(layout != layouts.end(), "the architecture lists the tensor " + key);
  return *layout;
}

// A map's first weight reads part 0, and the others part 1.
LinearShape make_shape(const ModelSpec& spec, const AffineKeys& keys, int layer_index,
                       bool has_input_gradient) {
  LinearShape shape{.layer_index = layer_index, .has_input_gradient = has_input_gradient};
  for (const std::string& key : keys.weights) {
    shape.terms.push_back({find_layout(spec, key), shape.terms.empty() ? 0U : 1U});
  }
  if (!keys.bias.empty()) {
    shape.bias = find_layout(spec, keys.bias);
  }
  shape.output_count = shape.terms[0].weight.shape[0];
  shape.part_width = shape.terms[0].weight.shape[1];
  return shape;
}

// Of one part of the output layer, as part 0. The own rows have the bias.
LinearShape make_message_shape(const ModelSpec& spec, size_t part) {
  const int index = static_cast<int>(spec.config.layers) - 1;
  LinearShape shape =
      make_shape(spec, list_affine_keys(spec, index).at(0), index, /*has_input_gradient=*/true);
  std::erase_if(shape.terms, [&](const LinearShape::Term& term) { return term.part != part; });
  for (LinearShape::Term& term : shape.terms) {
    term.part = 0;
  }
  if (part == kAggregatePart) {
    shape.bias.reset();
  }
  return shape;
}

// Two matrices of a tile and the prefetched next one fit the level 1 cache.
uint32_t count_normalized_tile_rows(uint32_t column_count) {
  constexpr uint32_t kTileValueCount = 2048;
  return pad_column_count(std::max(kTileValueCount / column_count, 1U));
}

}  // namespace

SubgraphLayer::SubgraphLayer(const ModelSpec& spec, int index, bool has_sparse_input, size_t& sum_count)
    : spec_(spec), index_(index), first_sum_(sum_count) {
  const bool is_projection = index == kInputProjectionIndex;
  const bool has_hidden_rows = !is_projection && has_hidden_input(spec, index);
  const auto make_norm = [&](const std::string& name) {
    Norm norm{{find_layout(spec, name + ".weight"), find_layout(spec, name + ".bias")}, sum_count};
    norm.values.assign(size_t{2} * pad_column_count(norm.tensors[0].element_count), 0);
    sum_count += norm.values.size();
    return norm;
  };
  for (const AffineKeys& keys : list_affine_keys(spec, std::max(index, 0))) {
    if ((keys.input == AffineInput::kFeatures) == is_projection) {
      LinearShape shape = make_shape(spec, keys, index, has_hidden_rows || !units_.empty());
      shape.has_sparse_input = has_sparse_input && units_.empty();
      units_.push_back({SubgraphLinear(std::move(shape), sum_count)});
    }
  }
  if (!is_projection) {
    const Architecture& architecture = get_architecture(spec);
    const bool has_second_map = !architecture.dense_name.empty();
    Unit& last_unit = units_[has_second_map ? 1 : 0];
    if (has_second_map && spec.config.layer_norm) {
      units_[0].norm = make_norm(format_layer_key(index, architecture.inner_norm_name));
    }
    if (has_layer_norm(spec, index)) {
      last_unit.norm = make_norm(format_norm_name(index));
    }
    if (has_linear_residual(spec) && has_second_map) {
      residual_linear_.emplace(
          make_shape(spec, {.weights = {format_residual_key(spec, index)}}, index, has_hidden_rows),
          sum_count);
    }
    last_unit.adds_residual = has_residual_ =
        has_residual(spec, index) && (residual_linear_ || !has_linear_residual(spec));
    units_.back().has_input_dropout = &units_.back() != &last_unit;
  }
  end_sum_ = sum_count;
}

Dropout SubgraphLayer::make_dropout(std::optional<Step> step) const {
  return step ? make_hidden_dropout(spec_, *step, index_) : Dropout();
}

void SubgraphLayer::load_weights(std::span<const float> weights, bool is_training, ThreadPool& pool) {
  for (auto& [linear, adds_residual, norm, has_input_dropout] : units_) {
    linear.load_weights(weights, is_training, pool);
    for (size_t index = 0; norm && index < norm->tensors.size(); ++index) {
      std::copy_n(&weights[norm->tensors[index].offset], norm->tensors[index].element_count,
                  &norm->values[index * linear.get_output_column_count()]);
    }
  }
  if (residual_linear_) {
    residual_linear_->load_weights(weights, is_training, pool);
  }
}

// A normalized product may need a second attempt.
float* SubgraphLayer::allocate_values(const Visit& visit, const LinearInput& input) const {
  const bool keeps_input = input.feature_rows != nullptr ||
                           (units_[0].norm && visit.precision != Precision::kFloat32) ||
                           units_[0].linear.get_depth() != get_part_count() * get_output_column_count();
  return keeps_input ? allocate_output(visit, get_output_column_count()).values
                     : input.parts[kAggregatePart].values;
}

// Normalizes output.values, and then applies `output` to them. Returns false if that amplifies its rounding
// error too much, as it does in a row of almost equal values.
bool SubgraphLayer::normalize_product(const Visit& visit, const Norm& norm, const RowOutput& output,
                                      const SavedLayer::Unit& saved) const {
  const uint32_t tile_row_count = count_normalized_tile_rows(output.column_count);
  // Relative to the deviation of any row, without the epsilon, which later layers would undo. That is ten
  // times the limit of typical rows.
  constexpr float kMaxRowError = 0.008F;
  const float min_deviation = saved.input.output_error / kMaxRowError;
  const float max_inverse = 1 / std::sqrt(min_deviation * min_deviation + kVarianceEpsilon);
  const size_t column_count = output.column_count;
  for (uint32_t row = 0; row < visit.row_count; row += tile_row_count) {
    float* tile = output.values + row * column_count;
    const std::span inverse_deviations(saved.inverse_deviations + row,
                                       std::min(tile_row_count, visit.row_count - row));
    normalize_rows(view_matrix(tile, inverse_deviations.size(), column_count), norm.tensors[0].element_count,
                   inverse_deviations.data(), {norm.values.data(), &norm.values[column_count]},
                   {visit.saved != nullptr ? saved.normalized_rows + row * column_count : nullptr,
                    visit.bypasses_cache});
    if (saved.input.format &&
        std::ranges::any_of(inverse_deviations, [&](float inverse) { return inverse > max_inverse; })) {
      return false;
    }
    write_row_output(tile, inverse_deviations.size(), output.skip_rows(row));
  }
  return true;
}

// `product` has the values of `output`, and any addend.
void SubgraphLayer::compute_normalized_output(const Visit& visit, const Unit& unit, const LinearInput& input,
                                              const RowOutput& product, const RowOutput& output,
                                              SavedLayer::Unit& saved) const {
  saved.inverse_deviations = visit.get_saved_arena().allocate_values<float>(visit.row_count);
  saved.normalized_rows =
      visit.saved != nullptr
          ? visit.saved->allocate_values<float>(size_t{visit.row_count} * output.column_count)
          : nullptr;
  if (visit.precision != Precision::kFloat32) {
    saved.input = unit.linear.compute_output(visit, input, product);
    if (normalize_product(visit, *unit.norm, output, saved)) {
      return;
    }
    *visit.first_outlier_layer = index_;
  }
  Visit float_visit = visit;
  float_visit.precision = Precision::kFloat32;
  saved.input = unit.linear.compute_output(float_visit, input, product);
  normalize_product(visit, *unit.norm, output, saved);
}

const float* SubgraphLayer::compute_residual(const Visit& visit, const LinearInput& input,
                                             SavedLayer& saved) const {
  LinearInput own_rows{{input.parts[kOwnPart]}};
  if (!residual_linear_) {
    return decode_values(own_rows.parts[0]);
  }
  if (input.feature_rows != nullptr) {
    const uint32_t column_count = pad_column_count(spec_.feature_count);
    auto* values = visit.scratch.allocate_values<float>(size_t{visit.row_count} * column_count);
    copy_rows(view_matrix(own_rows.parts[0].values, UINT32_MAX, column_count),
              view_matrix(values, visit.row_count, column_count), {.source_rows = input.feature_rows});
    own_rows.parts[0] = measure_rows(visit, values, column_count);
  }
  const RowOutput output = allocate_output(visit, residual_linear_->get_output_column_count());
  saved.residual = residual_linear_->compute_output(visit, own_rows, output);
  return output.values;
}

void SubgraphLayer::compute_output(const Visit& visit, std::optional<Step> step, const LinearInput& input,
                                   const RowOutput& output, SavedLayer& saved,
                                   const InputObserver& observer) const {
  const ArenaScope scope(visit.scratch);
  LinearInput unit_input = input;
  for (size_t index = 0; index < units_.size(); ++index) {
    const Unit& unit = units_[index];
    RowOutput unit_output = output;
    if (index + 1 < units_.size()) {
      unit_output =
          add_activation(visit, units_[index + 1].has_input_dropout ? make_dropout(step) : Dropout(),
                         allow_codes(visit, allocate_output(visit, unit.linear.get_output_column_count())));
      saved.units[index + 1].input_masks = unit_output.masks;
    }
    RowOutput product = unit.norm ? RowOutput{unit_output.values, unit_output.column_count} : unit_output;
    if (unit.adds_residual) {
      product.addend = compute_residual(visit, input, saved);
      product.addend_row_count = visit.row_count;
    }
    if (observer) {
      std::ranges::for_each(unit_input.parts, decode_values);
      observer(index, unit_input);
    }
    if (unit.norm) {
      compute_normalized_output(visit, unit, unit_input, product, unit_output, saved.units[index]);
    } else {
      saved.units[index].input = unit.linear.compute_output(visit, unit_input, product);
    }
    unit_input = {{get_rows(unit_output)}};
  }
}

// Overwrites `gradient`.
MeasuredRows SubgraphLayer::propagate_normalization(const Visit& visit, const Norm& norm,
                                                    const SavedLayer::Unit& saved, float* gradient) const {
  const auto column_count = static_cast<uint32_t>(norm.values.size() / 2);
  float* sums = &visit.gradient_sums[norm.first_sum - visit.first_sum];
  float* maxima = allocate_maxima(visit, column_count);
  const uint32_t tile_row_count = count_normalized_tile_rows(column_count);
  PrefetchQueue& queue = get_prefetch_queue();
  for (uint32_t row = 0; row < visit.row_count; row += tile_row_count) {
    const uint32_t row_count = std::min(tile_row_count, visit.row_count - row);
    const size_t offset = size_t{row} * column_count;
    queue.start_tile();
    queue.add_values(std::span(saved.normalized_rows, size_t{visit.row_count} * column_count),
                     offset + size_t{row_count} * column_count, size_t{tile_row_count} * column_count);
    apply_normalization_derivative(
        view_matrix(saved.normalized_rows + offset, row_count, column_count), norm.tensors[0].element_count,
        saved.inverse_deviations + row, view_matrix(gradient + offset, row_count, column_count),
        {norm.values.data(), &norm.values[column_count], sums, sums + column_count});
    if (maxima != nullptr) {
      raise_column_maxima(gradient + offset, row_count, column_count, maxima);
    }
  }
  queue.finish_tiles();
  return {gradient, maxima};
}

void SubgraphLayer::propagate_gradient(const Visit& visit, std::optional<Step> step,
                                       const LinearInput& features, const SavedLayer& saved,
                                       MeasuredRows gradient, std::span<const RowOutput> outputs) const {
  const ArenaScope scope(visit.scratch);
  std::array<RowOutput, 2> part_outputs;
  std::ranges::copy(outputs, part_outputs.begin());
  for (size_t index = units_.size(); index-- > 0;) {
    const Unit& unit = units_[index];
    const SavedLayer::Unit& saved_unit = saved.units[index];
    if (unit.norm || unit.adds_residual) {
      decode_values(gradient);
    }
    if (const std::optional<Norm>& norm = unit.norm) {
      gradient = propagate_normalization(visit, *norm, saved_unit, gradient.values);
    }
    if (unit.adds_residual && residual_linear_) {
      residual_linear_->propagate_gradient(visit, {}, saved.residual, gradient,
                                           outputs.empty() ? outputs : outputs.subspan(kOwnPart));
    } else if (unit.adds_residual && get_part_count() > 1) {
      part_outputs[kOwnPart].addend = gradient.values;
      part_outputs[kOwnPart].addend_row_count = visit.row_count;
    } else if (unit.adds_residual) {
      write_row_output(gradient.values, visit.row_count, outputs[kOwnPart]);
    }
    if (index == 0) {
      return unit.linear.propagate_gradient(
          visit, features, saved_unit.input, gradient,
          std::span(part_outputs).first(outputs.empty() ? 0 : get_part_count()));
    }
    RowOutput output = allocate_output(visit, units_[index - 1].linear.get_output_column_count());
    output = units_[index - 1].norm ? output : allow_codes(visit, output);
    output.masks = saved_unit.input_masks;
    output.mask_scale = unit.has_input_dropout ? make_dropout(step).get_scale() : 1;
    unit.linear.propagate_gradient(visit, {}, saved_unit.input, gradient, {&output, 1});
    gradient = get_rows(output);
  }
}

void SubgraphLayer::add_tensor_gradients(std::span<const float> sums, std::span<float> gradient,
                                         ThreadPool& pool) const {
  for (const auto& [linear, adds_residual, norm, has_input_dropout] : units_) {
    linear.add_tensor_gradients(sums, gradient, pool);
    for (size_t index = 0; norm && index < norm->tensors.size(); ++index) {
      std::copy_n(&sums[norm->first_sum + index * linear.get_output_column_count()],
                  norm->tensors[index].element_count, &gradient[norm->tensors[index].offset]);
    }
  }
  if (residual_linear_) {
    residual_linear_->add_tensor_gradients(sums, gradient, pool);
  }
}

MessageLayer::MessageLayer(const ModelSpec& spec, size_t& sum_count)
    : neighbor_linear(make_message_shape(spec, kAggregatePart), sum_count),
      own_linear(make_message_shape(spec, kOwnPart), sum_count),
      end_sum(sum_count) {}

}  // namespace halograph
