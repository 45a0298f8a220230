#include "collective/reproducible_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "collective/all_reduce.h"

namespace halograph {
namespace {

template <typename Value>
struct PartialFormat;

template <>
struct PartialFormat<float> {
  using Bits = uint32_t;
  using Limb = int32_t;
  using Word = uint64_t;
  using SignedWord = int64_t;
  static constexpr int kLimbBits = 30;
};

template <>
struct PartialFormat<double> {
  using Bits = uint64_t;
  using Limb = int64_t;
  using Word = __uint128_t;
  using SignedWord = __int128_t;
  static constexpr int kLimbBits = 60;
};

template <typename T>
T load_element(const char* elements, size_t index) {
  T element;
  std::memcpy(&element, elements + index * sizeof(T), sizeof(T));
  return element;
}

template <typename T>
void store_element(char* elements, size_t index, T element) {
  std::memcpy(elements + index * sizeof(T), &element, sizeof(T));
}

// A Word is the index of its upper bin and two limbs, from the highest bits down. With index 0, its low bits
// are a Value instead: zero, the sole nonzero term, or the sum of the non-finite terms.
template <typename Value>
class PartialArithmetic {
 public:
  using Format = PartialFormat<Value>;
  using Bits = Format::Bits;
  using Limb = Format::Limb;
  using Word = Format::Word;
  using SignedWord = Format::SignedWord;

  explicit PartialArithmetic(int bin_bits)
      : bin_bits_(bin_bits), bin_reciprocal_((1 << kReciprocalBits) / bin_bits + 1) {}

  static Word encode_term(Value term) {
    const auto bits = std::bit_cast<Bits>(term);
    return bits == kSignBit ? 0 : bits;
  }

  Word merge_partials(Word left, Word right) const {
    if (left == 0 || right == 0) {
      return left | right;
    }
    if (is_non_finite(left) || is_non_finite(right)) [[unlikely]] {
      return std::bit_cast<Bits>(get_non_finite_part(left) + get_non_finite_part(right));
    }
    const Digits first = decode_digits(left);
    const Digits second = decode_digits(right);
    const int bin = std::max(first.bin, second.bin);
    const auto sum_digits = [&](int digit_bin) {
      return static_cast<Word>(static_cast<Bits>(first.get_digit(digit_bin) + second.get_digit(digit_bin)) &
                               kLimbMask);
    };
    return static_cast<Word>(bin) << (2 * kLimbBits) | sum_digits(bin) << kLimbBits | sum_digits(bin - 1);
  }

  Value finish_partial(Word partial) const {
    if (get_bin(partial) == 0) {
      const auto value = std::bit_cast<Value>(static_cast<Bits>(partial));
      return std::isnan(value) ? Limits::quiet_NaN() : value;
    }
    const Digits digits = decode_digits(partial);
    return std::ldexp(static_cast<Value>((SignedWord{digits.high} << bin_bits_) + digits.low),
                      (digits.bin - 1) * bin_bits_ + Limits::min_exponent - Limits::digits);
  }

 private:
  using Limits = std::numeric_limits<Value>;
  static constexpr int kLimbBits = Format::kLimbBits;
  static constexpr int kFractionBits = Limits::digits - 1;
  static constexpr int kReciprocalBits = 19;  // exact for the quotient of any exponent
  static constexpr Bits kLimbMask = (Bits{1} << kLimbBits) - 1;
  static constexpr Bits kSignBit = Bits{1} << (8 * sizeof(Bits) - 1);
  static constexpr Bits kFractionMask = (Bits{1} << kFractionBits) - 1;
  static constexpr Bits kExponentMask = ~kSignBit & ~kFractionMask;

  // The number (high * 2^W + low) * 2^(W * (bin - 1)), in units of the smallest subnormal Value.
  struct Digits {
    int bin = 0;
    Limb high = 0;
    Limb low = 0;

    Limb get_digit(int digit_bin) const {
      return (digit_bin == bin ? high : 0) | (digit_bin == bin - 1 ? low : 0);
    }
  };

  static int get_bin(Word partial) { return static_cast<int>(partial >> (2 * kLimbBits)); }

  static bool is_non_finite(Word partial) { return get_bin(partial) == 0 && (~partial & kExponentMask) == 0; }

  static Value get_non_finite_part(Word partial) {
    return is_non_finite(partial) ? std::bit_cast<Value>(static_cast<Bits>(partial)) : 0;
  }

  static Limb extend_sign(Word limb) {
    constexpr int kUnusedBits = 8 * sizeof(Limb) - kLimbBits;
    return static_cast<Limb>(limb << kUnusedBits) >> kUnusedBits;
  }

  Digits decode_digits(Word partial) const {
    const int bin = get_bin(partial);
    return bin == 0 ? split_term(static_cast<Bits>(partial))
                    : Digits{bin, extend_sign(partial >> kLimbBits), extend_sign(partial)};
  }

  // Both digits are at most 2^(W - 1) in magnitude, and each is the term rounded to its bin, less the bins
  // above. The rounding is symmetric about zero.
  Digits split_term(Bits bits) const {
    const auto biased_exponent = static_cast<int>((bits & kExponentMask) >> kFractionBits);
    const Word significand = (bits & kFractionMask) | (biased_exponent > 0 ? kFractionMask + 1 : 0);
    const int exponent = std::max(biased_exponent, 1) - 1;
    const int bin = std::max((exponent + Limits::digits) * bin_reciprocal_ >> kReciprocalBits, 1);
    // The significand reaches at most this far below the lower bin.
    constexpr int kGuardBits = 5;
    const int shift = exponent - (bin - 1) * bin_bits_ + kGuardBits;
    const Word units = ((significand << shift) + (1 << (kGuardBits - 1))) >> kGuardBits;
    const Word high = (units + (Word{1} << (bin_bits_ - 1))) >> bin_bits_;
    const Limb sign = (bits & kSignBit) != 0 ? -1 : 1;
    return {bin, sign * static_cast<Limb>(high), sign * static_cast<Limb>(units - (high << bin_bits_))};
  }

  int bin_bits_;
  int bin_reciprocal_;
};

}  // namespace

template <std::floating_point Value>
ReproducibleSum<Value>::ReproducibleSum(uint32_t max_term_count)
    : bin_bits_(PartialFormat<Value>::kLimbBits - static_cast<int>(std::bit_width(max_term_count))) {
  check_invariant(max_term_count >= 1 && max_term_count <= kMaxReproducibleTermCount,
                  "1 <= max_term_count <= kMaxReproducibleTermCount");
}

template <std::floating_point Value>
void ReproducibleSum<Value>::reset_sums(size_t element_count) {
  partials_.assign(element_count * sizeof(typename PartialFormat<Value>::Word), 0);
}

template <std::floating_point Value>
void ReproducibleSum<Value>::add_terms(std::span<const Value> terms) {
  using Word = PartialFormat<Value>::Word;
  check_invariant(terms.size() * sizeof(Word) == partials_.size(), "one term per element");
  const PartialArithmetic<Value> arithmetic(bin_bits_);
  char* const partials = partials_.data();
  for (size_t index = 0; index < terms.size(); ++index) {
    store_element(
        partials, index,
        arithmetic.merge_partials(load_element<Word>(partials, index), arithmetic.encode_term(terms[index])));
  }
}

template <std::floating_point Value>
void ReproducibleSum<Value>::reduce_sums(Transport& transport, std::span<Value> totals,
                                         TrafficClass traffic) {
  using Word = PartialFormat<Value>::Word;
  check_invariant(totals.size() * sizeof(Word) == partials_.size(), "one total per element");
  const PartialArithmetic<Value> arithmetic(bin_bits_);
  const auto merge_partials = [arithmetic](ByteView terms, std::span<char> partials) {
    for (size_t index = 0; index < partials.size() / sizeof(Word); ++index) {
      store_element(partials.data(), index,
                    arithmetic.merge_partials(load_element<Word>(partials.data(), index),
                                              load_element<Word>(terms.data(), index)));
    }
  };
  const auto finish_partials = [arithmetic](ByteView partials, std::span<char> results) {
    for (size_t index = 0; index < partials.size() / sizeof(Word); ++index) {
      store_element(results.data(), index,
                    arithmetic.finish_partial(load_element<Word>(partials.data(), index)));
    }
  };
  all_reduce(transport, {sizeof(Word), sizeof(Value), merge_partials, finish_partials}, partials_,
             {reinterpret_cast<char*>(totals.data()), totals.size_bytes()}, traffic);
}

template class ReproducibleSum<float>;
template class ReproducibleSum<double>;

}  // namespace halograph
