#include "dataset/input/column_scaling.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <string>

#include "common/arithmetic.h"

namespace halograph {
namespace {

constexpr double kMaxRootMeanSquare = 10;

double round_to_digits(double value, int digit_count) {
  return std::stod(fmt::format("{:.{}g}", value, digit_count));
}

std::optional<ColumnScaling> find_scaling(const ColumnMoments& moments, const ScalingLimits& limits) {
  const double mean = moments.get_mean();
  const double deviation = moments.get_deviation();
  const bool is_large = std::hypot(mean, deviation) > kMaxRootMeanSquare;
  // Dividing by the deviation of a constant column would magnify its rounding errors.
  const bool is_constant = deviation <= std::abs(mean) * std::numeric_limits<float>::epsilon();
  const bool is_shifted = moments.get_nonzero_count() == moments.get_count() &&
                          std::abs(mean) > limits.max_mean_in_deviations * deviation;
  const bool is_small = deviation * std::sqrt(moments.get_count()) <
                        limits.min_deviation * std::sqrt(moments.get_nonzero_count());
  if (!is_large && (is_constant || (!is_shifted && !is_small))) {
    return std::nullopt;
  }
  // Rounding shortens the text of a job's record, and makes the order of the rows irrelevant.
  const double scale = round_to_digits(is_constant ? std::abs(mean) : deviation, 3);
  const double unit = std::pow(10, std::floor(std::log10(scale)) - 2);
  return ColumnScaling{.offset = round_to_digits(std::round(mean / unit) * unit + 0.0, 12), .scale = scale};
}

}  // namespace

void ColumnMoments::add_value(float value) {
  if (std::isnan(value)) {
    return;
  }
  first_value_ = count_++ == 0 ? value : first_value_;
  nonzero_count_ += value != 0 ? 1 : 0;
  sum_ += value - first_value_;
  square_sum_ += (value - first_value_) * (value - first_value_);
}

double ColumnMoments::get_mean() const { return first_value_ + sum_ / std::max<double>(count_, 1); }

double ColumnMoments::get_deviation() const {
  const double count = std::max<double>(count_, 1);
  return std::sqrt(std::max((square_sum_ - sum_ * sum_ / count) / count, 0.0));
}

std::vector<ColumnScaling> compute_column_scalings(uint32_t column_count, const ScalingLimits& limits,
                                                   const std::function<void(const VisitRows&)>& scan_rows) {
  for (uint32_t pool_width = 1;; pool_width = divide_rounding_up(column_count, kMaxScalingCount)) {
    std::vector<ColumnMoments> pools(divide_rounding_up(column_count, pool_width));
    scan_rows([&](std::span<const float> values) {
      for (size_t offset = 0; offset < values.size(); offset += column_count) {
        for (uint32_t column = 0; column < column_count; ++column) {
          pools[column / pool_width].add_value(values[offset + column]);
        }
      }
    });
    std::vector<ColumnScaling> scalings;
    for (uint32_t begin = 0; begin < column_count; begin += pool_width) {
      if (const std::optional<ColumnScaling> scaling = find_scaling(pools[begin / pool_width], limits)) {
        scalings.push_back(
            {begin, std::min(begin + pool_width, column_count), scaling->offset, scaling->scale});
      }
    }
    if (scalings.size() <= kMaxScalingCount) {
      return scalings;
    }
  }
}

}  // namespace halograph
