#include "dataset/input/column_moments.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "common/arithmetic.h"

namespace halograph {
namespace {

// Sums the significands of each exponent as integers.
class ExactSums {
 public:
  void add_value(float value) {
    if (std::isnan(value)) {
      return;
    }
    ++count_;
    nonzero_count_ += value != 0 ? 1 : 0;
    const auto bits = std::bit_cast<uint32_t>(value);
    const uint32_t exponent = bits >> kFractionBitCount & 0xff;
    const int64_t significand = bits % kImplicitBit + (exponent > 0 ? kImplicitBit : 0);
    auto& [sum, square_sum] = sums_[std::max(exponent, 1U)];
    sum += value < 0 ? -significand : significand;
    square_sum += static_cast<Integer>(significand * significand);
  }

  ColumnMoments compute_moments() const {
    const long double count = std::max<uint64_t>(count_, 1);
    long double sum = 0;
    long double square_sum = 0;
    for (int exponent = 0; std::cmp_less(exponent, sums_.size()); ++exponent) {
      const int power = exponent - kExponentBias - kFractionBitCount;
      sum += std::ldexp(static_cast<long double>(sums_[exponent][0]), power);
      square_sum += std::ldexp(static_cast<long double>(sums_[exponent][1]), 2 * power);
    }
    const long double mean = sum / count;
    return {count_, nonzero_count_, static_cast<double>(mean),
            static_cast<double>(square_sum / count - mean * mean)};
  }

 private:
  __extension__ using Integer = __int128;
  static constexpr int kFractionBitCount = 23;
  static constexpr int kExponentBias = 127;
  static constexpr uint32_t kImplicitBit = 1U << kFractionBitCount;

  uint64_t count_ = 0;
  uint64_t nonzero_count_ = 0;
  // By exponent, of the significands and of their squares.
  std::array<std::array<Integer, 2>, 256> sums_{};
};

template <typename Sums>
std::vector<Sums> sum_columns(uint32_t column_count, uint32_t pool_width, const ScanRows& scan_rows) {
  std::vector<Sums> pools(divide_rounding_up(column_count, pool_width));
  scan_rows([&](std::span<const float> values) {
    for (size_t offset = 0; offset < values.size(); offset += column_count) {
      for (uint32_t column = 0; column < column_count; ++column) {
        pools[column / pool_width].add_value(values[offset + column]);
      }
    }
  });
  return pools;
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

std::vector<ColumnMoments> compute_column_moments(uint32_t column_count, uint32_t pool_width,
                                                  const ScanRows& scan_rows, Summation summation) {
  if (summation == Summation::kRounded) {
    return sum_columns<ColumnMoments>(column_count, pool_width, scan_rows);
  }
  std::vector<ColumnMoments> moments;
  std::ranges::transform(sum_columns<ExactSums>(column_count, pool_width, scan_rows),
                         std::back_inserter(moments), &ExactSums::compute_moments);
  return moments;
}

}  // namespace halograph
