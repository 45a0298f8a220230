// From its highest bit down, a BinnedSum is the index of its upper bin and two limbs. With index 0, `lower`
// is a Value instead: zero, the sole nonzero term, or the sum of the non-finite terms. The functions of one
// element have no branches, so that their loops are vectorized.
#include "kernels/binned_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "common/error.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/binned_sum.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

template <typename Value>
class BinnedElement {
 public:
  using Sum = BinnedSum<Value>;
  using Bits = Sum::Bits;
  using Limb = std::make_signed_t<Bits>;

  static constexpr int kWordBits = 8 * sizeof(Bits);
  static constexpr int kSpareBits = kWordBits / 16;  // of a word that holds a limb
  static constexpr int kBinShift = kWordBits - 2 * kSpareBits;

  explicit BinnedElement(int bin_bits)
      : bin_bits_(bin_bits), bin_reciprocal_((1 << kReciprocalBits) / bin_bits + 1) {}

  static HWY_INLINE Sum encode_term(Value term) {
    const auto bits = std::bit_cast<Bits>(term);
    return {bits & ~make_mask(bits == kSignBit), 0};
  }

  HWY_INLINE Sum merge_sums(Sum left, Sum right) const {
    const Digits first = decode_digits(left);
    const Digits second = decode_digits(right);
    const Bits bin = select_bits(make_mask(first.bin > second.bin), first.bin, second.bin);
    const Bits high = get_digit(first, bin) + get_digit(second, bin);
    const Bits low = get_digit(first, bin - 1) + get_digit(second, bin - 1);
    const Bits lower = high << (kWordBits - kSpareBits) | low << kSpareBits >> kSpareBits;
    const Bits upper = bin << kBinShift | high << kSpareBits >> (2 * kSpareBits);

    const Bits left_non_finite = get_non_finite_part(left);
    const Bits right_non_finite = get_non_finite_part(right);
    const Bits is_non_finite = make_mask((left_non_finite | right_non_finite) != 0);
    const auto non_finite_sum =
        std::bit_cast<Bits>(std::bit_cast<Value>(left_non_finite) + std::bit_cast<Value>(right_non_finite));
    const Bits has_empty_sum =
        make_mask((left.lower | left.upper) == 0) | make_mask((right.lower | right.upper) == 0);
    return {select_bits(has_empty_sum, left.lower | right.lower,
                        select_bits(is_non_finite, non_finite_sum, lower)),
            select_bits(has_empty_sum, left.upper | right.upper, upper & ~is_non_finite)};
  }

  static HWY_INLINE Limb get_high_limb(Sum sum) {
    return static_cast<Limb>(sum.upper << (2 * kSpareBits) | sum.lower >> kBinShift) >> kSpareBits;
  }

  static HWY_INLINE Limb get_low_limb(Sum sum) {
    return static_cast<Limb>(sum.lower << kSpareBits) >> kSpareBits;
  }

 private:
  static constexpr int kSignificandBits = std::numeric_limits<Value>::digits;
  static constexpr int kReciprocalBits = 19;  // exact for the quotient of any exponent
  static constexpr Bits kSignBit = Bits{1} << (kWordBits - 1);
  static constexpr Bits kFractionMask = (Bits{1} << (kSignificandBits - 1)) - 1;
  static constexpr Bits kExponentMask = ~kSignBit & ~kFractionMask;

  // The number (high * 2^W + low) * 2^(W * (bin - 1)), in units of the smallest subnormal Value. The digits
  // are in two's complement.
  struct Digits {
    Bits bin;
    Bits high;
    Bits low;
  };

  static HWY_INLINE Bits make_mask(bool condition) { return -static_cast<Bits>(condition); }

  static HWY_INLINE Bits select_bits(Bits mask, Bits if_set, Bits if_clear) {
    return (if_set & mask) | (if_clear & ~mask);
  }

  static HWY_INLINE Bits clamp_negative(Bits number) {
    return number & ~make_mask(static_cast<Limb>(number) < 0);
  }

  static HWY_INLINE Bits divide_rounding(Bits magnitude, Bits shift) {
    return (magnitude + (Bits{1} << shift >> 1)) >> shift;
  }

  static HWY_INLINE Bits get_digit(Digits digits, Bits bin) {
    return (digits.high & make_mask(bin == digits.bin)) | (digits.low & make_mask(bin == digits.bin - 1));
  }

  static HWY_INLINE Bits get_non_finite_part(Sum sum) {
    return sum.lower & make_mask((sum.upper | (~sum.lower & kExponentMask)) == 0);
  }

  // Both digits are at most 2^(W - 1) in magnitude. The rounding is symmetric about zero.
  HWY_INLINE Digits split_term(Bits bits) const {
    const Bits biased_exponent = (bits & kExponentMask) >> (kSignificandBits - 1);
    const Bits significand = (bits & kFractionMask) | ((kFractionMask + 1) & make_mask(biased_exponent != 0));
    const Bits exponent = clamp_negative(biased_exponent - 1);
    const Bits low_bin =
        clamp_negative(((exponent + kSignificandBits) * bin_reciprocal_ >> kReciprocalBits) - 1);
    const Bits offset = exponent - low_bin * bin_bits_;
    // The magnitude is rounded << (W - high_offset), in units of the lower bin.
    const Bits rounded = divide_rounding(significand, clamp_negative(-offset));
    const Bits high_offset = bin_bits_ - clamp_negative(offset);
    const Bits low_bit_count = clamp_negative(high_offset);
    const Bits high = divide_rounding(rounded, low_bit_count);
    const Bits low = (rounded - (high << low_bit_count)) << (bin_bits_ - low_bit_count);
    const Bits sign = make_mask((bits & kSignBit) != 0);
    return {low_bin + 1, ((high << clamp_negative(-high_offset)) ^ sign) - sign, (low ^ sign) - sign};
  }

  HWY_INLINE Digits decode_digits(Sum sum) const {
    const Digits term = split_term(sum.lower);
    const Bits is_term = make_mask(sum.upper == 0);
    return {select_bits(is_term, term.bin, sum.upper >> kBinShift),
            select_bits(is_term, term.high, get_high_limb(sum)),
            select_bits(is_term, term.low, get_low_limb(sum))};
  }

  Bits bin_bits_;
  Bits bin_reciprocal_;
};

template <typename Value, typename GetSum>
HWY_INLINE void merge_elements(int bin_bits, std::span<BinnedSum<Value>> sums, const GetSum& get_other_sum) {
  const BinnedElement<Value> element(bin_bits);
  BinnedSum<Value>* const values = sums.data();
  const size_t count = sums.size();
#pragma omp simd
  for (size_t index = 0; index < count; ++index) {
    const auto [lower, upper] =
        element.merge_sums({values[index].lower, values[index].upper}, get_other_sum(index));
    values[index].lower = lower;
    values[index].upper = upper;
  }
}

// One of `terms` and `other_sums` is null.
template <typename Value>
void add_binned_values(int bin_bits, const Value* terms, const BinnedSum<Value>* other_sums,
                       std::span<BinnedSum<Value>> sums) {
  if (terms != nullptr) {
    merge_elements(bin_bits, sums, [terms](size_t index) HALOGRAPH_INLINE {
      return BinnedElement<Value>::encode_term(terms[index]);
    });
  } else {
    merge_elements(bin_bits, sums, [other_sums](size_t index) HALOGRAPH_INLINE {
      return BinnedSum<Value>{other_sums[index].lower, other_sums[index].upper};
    });
  }
}

}  // namespace

void add_binned_floats(int bin_bits, const float* terms, const BinnedSum<float>* other_sums,
                       std::span<BinnedSum<float>> sums) {
  add_binned_values(bin_bits, terms, other_sums, sums);
}

void add_binned_doubles(int bin_bits, const double* terms, const BinnedSum<double>* other_sums,
                        std::span<BinnedSum<double>> sums) {
  add_binned_values(bin_bits, terms, other_sums, sums);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(add_binned_floats);
HWY_EXPORT(add_binned_doubles);

namespace {

template <typename Value>
using ScalarElement = HWY_NAMESPACE::BinnedElement<Value>;

template <typename Value>
auto select_binned_kernel() {
  if constexpr (std::same_as<Value, float>) {
    return HALOGRAPH_DISPATCH(add_binned_floats);
  } else {
    return HALOGRAPH_DISPATCH(add_binned_doubles);
  }
}

}  // namespace

template <std::floating_point Value>
BinnedArithmetic<Value>::BinnedArithmetic(uint32_t max_term_count)
    : bin_bits_(ScalarElement<Value>::kWordBits - ScalarElement<Value>::kSpareBits -
                static_cast<int>(std::bit_width(max_term_count))) {
  check_invariant(max_term_count >= 1 && max_term_count <= kMaxBinnedTermCount,
                  "1 <= max_term_count <= kMaxBinnedTermCount");
}

template <std::floating_point Value>
void BinnedArithmetic<Value>::add_terms(std::span<const Value> terms, std::span<Sum> sums) const {
  check_invariant(terms.size() == sums.size(), "one term per sum");
  select_binned_kernel<Value>()(bin_bits_, terms.data(), nullptr, sums);
}

template <std::floating_point Value>
void BinnedArithmetic<Value>::merge_sums(std::span<const Sum> other_sums, std::span<Sum> sums) const {
  check_invariant(other_sums.size() == sums.size(), "one other sum per sum");
  select_binned_kernel<Value>()(bin_bits_, nullptr, other_sums.data(), sums);
}

template <std::floating_point Value>
void BinnedArithmetic<Value>::round_sums(std::span<const Sum> sums, std::span<Value> totals) const {
  check_invariant(totals.size() == sums.size(), "one total per sum");
  using Element = ScalarElement<Value>;
  using Limits = std::numeric_limits<Value>;
  using Integer = std::conditional_t<std::same_as<Value, float>, int64_t, __int128_t>;
  // A product with one of these powers of two is exact unless it overflows.
  std::array<Value, 1 << (2 * Element::kSpareBits)> units{};
  for (int bin = 1; bin < std::ssize(units); ++bin) {
    units[bin] = std::ldexp(Limits::denorm_min(), (bin - 1) * bin_bits_);
  }
  std::ranges::transform(sums, totals.begin(), [&](Sum sum) {
    if (sum.upper == 0) {
      const auto value = std::bit_cast<Value>(sum.lower);
      return std::isnan(value) ? Limits::quiet_NaN() : value;
    }
    return static_cast<Value>((Integer{Element::get_high_limb(sum)} << bin_bits_) +
                              Element::get_low_limb(sum)) *
           units[sum.upper >> Element::kBinShift];
  });
}

template class BinnedArithmetic<float>;
template class BinnedArithmetic<double>;

}  // namespace halograph
#endif
