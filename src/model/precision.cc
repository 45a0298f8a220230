#include "model/precision.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "kernels/int16_rows.h"
#include "model/architecture.h"

namespace halograph {

bool accepts_int16(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  // A narrower fp32 row is a single cache line, and int16 takes 20% longer.
  const bool is_faster = config.hidden > kColumnAlignment;
  return config.precision != "fp32" && (is_faster || config.precision == "int16") && has_int16_kernels() &&
         !spec.program && get_architecture(spec).supports_int16 &&
         std::max<int64_t>({int64_t{2} * pad_column_count(spec.feature_count), config.hidden,
                            get_node_output_width(spec)}) <= kMaxInt16ColumnCount;
}

PrecisionSelector::PrecisionSelector(const ModelSpec& spec) : spec_(spec) {
  if (!accepts_int16(spec)) {
    return;
  }
  const std::vector<TensorLayout> layouts = get_tensor_layouts(spec);
  const auto select_layouts = [&](const auto& is_selected) {
    std::vector<TensorLayout> selected;
    std::ranges::copy_if(layouts, std::back_inserter(selected), is_selected, &TensorLayout::key);
    return selected;
  };
  std::vector<TensorLayout> producers;
  for (int index = 0; index < spec.config.layers; ++index) {
    std::vector<TensorLayout> norms = select_layouts(
        [&](const std::string& key) { return key.starts_with(format_norm_name(index) + "."); });
    for (const AffineKeys& map : list_affine_keys(spec, index)) {
      const auto is_weight = [&](const std::string& key) { return std::ranges::count(map.weights, key) > 0; };
      const bool is_convolution = map.input == AffineInput::kAggregate;
      if (is_convolution && !producers.empty()) {
        hidden_units_.push_back({producers, select_layouts(is_weight)});
      }
      producers = is_convolution && !norms.empty() ? norms : select_layouts([&](const std::string& key) {
        return is_weight(key) || key == map.bias;
      });
    }
  }
}

// The units of a row share one scale, so a small unit has the rounding error of the large ones, and its
// weights in the next layer amplify that. Returns the error relative to that with units of equal magnitude.
double PrecisionSelector::estimate_error_factor(const HiddenUnits& units,
                                                std::span<const float> weights) const {
  const auto width = static_cast<size_t>(spec_.config.hidden);
  std::vector<double> magnitudes(width);
  std::vector<double> gains(width);
  for (const TensorLayout& layout : units.producers) {
    const size_t input_count = layout.element_count / width;
    for (size_t unit = 0; unit < width; ++unit) {
      const float* row = &weights[layout.offset + unit * input_count];
      magnitudes[unit] += std::transform_reduce(row, row + input_count, row, 0.0);
    }
  }
  for (const TensorLayout& layout : units.consumers) {
    for (size_t offset = layout.offset; offset < layout.offset + layout.element_count; offset += width) {
      std::ranges::transform(gains, weights.subspan(offset, width), gains.begin(),
                             [](double sum, double weight) { return sum + weight * weight; });
    }
  }
  const double signal = std::transform_reduce(magnitudes.begin(), magnitudes.end(), gains.begin(), 0.0);
  return std::sqrt(std::reduce(magnitudes.begin(), magnitudes.end()) *
                   std::reduce(gains.begin(), gains.end()) / (static_cast<double>(width) * signal));
}

ElementType PrecisionSelector::select_stale_type(std::span<const float> weights) const {
  const auto is_unbalanced = [&](const HiddenUnits& units) {
    return estimate_error_factor(units, weights) > kMaxInt16ErrorFactor;
  };
  return accepts_int16(spec_) && std::ranges::none_of(hidden_units_, is_unbalanced) ? ElementType::kInt16
                                                                                    : ElementType::kFloat32;
}

}  // namespace halograph
