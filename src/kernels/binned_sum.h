// An associative addition of floating-point values, after Demmel and Nguyen's binned summation.
//
// The exponent range is divided into fixed bins of W bits, and a term into one signed digit per bin. A
// partial sum keeps the integer sums of the digits in the highest bin that any term reaches and in the one
// below. The results are bit-identical on every instruction set.
#pragma once

#include <concepts>
#include <cstdint>
#include <span>
#include <type_traits>

namespace halograph {

constexpr uint32_t kMaxBinnedTermCount = 2047;

// All zeros is the empty sum.
template <std::floating_point Value>
struct BinnedSum {
  using Bits = std::conditional_t<std::same_as<Value, float>, uint32_t, uint64_t>;

  Bits lower = 0;
  Bits upper = 0;
};

// Before a total is rounded to a Value, each term is off by at most 2^-W of the largest one, where W is 30
// for float or 60 for double, less the bit width of max_term_count. A sole nonzero term is the total.
// Infinities and NaNs add as in IEEE 754. A total of zero is positive.
template <std::floating_point Value>
class BinnedArithmetic {
 public:
  using Sum = BinnedSum<Value>;

  // No sum may have more nonzero terms, and all sums that are merged must have had the same count.
  explicit BinnedArithmetic(uint32_t max_term_count);

  // These are element-wise, on spans of equal size.
  void add_terms(std::span<const Value> terms, std::span<Sum> sums) const;
  void merge_sums(std::span<const Sum> other_sums, std::span<Sum> sums) const;
  void round_sums(std::span<const Sum> sums, std::span<Value> totals) const;

 private:
  int bin_bits_;
};

}  // namespace halograph
