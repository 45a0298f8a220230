// Vector operations on kInt16 rows, for AVX2 and AVX-512. Highway includes this file once per instruction
// set.
#if defined(HALOGRAPH_KERNELS_INT16_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_INT16_INL_H
#undef HALOGRAPH_KERNELS_INT16_INL_H
#else
#define HALOGRAPH_KERNELS_INT16_INL_H
#endif

#include <utility>

#include "kernels/int16_rows.h"
#include "kernels/simd-inl.h"

// HALOGRAPH_DISPATCH for a function that exists only where has_int16_kernels() is true.
#define HALOGRAPH_DISPATCH_INT16(function)                                        \
  (check_invariant(has_int16_kernels(), "the instruction set has int16 kernels"), \
   get_instruction_set() >= InstructionSet::kAvx512 ? N_AVX3::function : N_AVX2::function)

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// Decoding shifts a code into the high half of a word, so its result is in multiples of this.
constexpr float kDecodedUnit = 0x1p-16F;

// kLaneCount columns from `column` on, of a `row` that has kWidth columns.
template <size_t kWidth>
HWY_INLINE FloatVector decode_columns(const uint16_t* row, size_t column);

#ifdef HALOGRAPH_X86

constexpr hn::Repartition<int16_t, decltype(kFloats)> kCodes;
using CodeVector = hn::Vec<decltype(kCodes)>;

// The columns whose codes fill one vector of words: kLaneCount from `column` on in the low halves and, if
// kCount is 2, those kColumnAlignment further on in the high halves. See get_code_index.
template <uint32_t kCount>
struct CodeGroup {
  static constexpr uint32_t kPartCount = kCount;
  static constexpr hn::Rebind<uint16_t, decltype(kFloats)> kHalfWords{};

  HWY_INLINE size_t get_column(size_t part) const { return block + offset + part * kColumnAlignment; }

  HWY_INLINE WordVector load_codes(const uint16_t* row) const {
    if constexpr (kCount == 2) {
      return load_words(row + block + 2 * offset);
    } else {
      return hn::PromoteTo(kWords, hn::LoadU(kHalfWords, row + block + offset));
    }
  }

  HWY_INLINE void store_codes(CodeVector codes, uint16_t* row, bool bypasses_cache) const {
    if constexpr (kCount == 2) {
      store_block({hn::BitCast(kFloats, codes)}, reinterpret_cast<float*>(row + block + 2 * offset),
                  bypasses_cache);
    } else {
      hn::StoreU(hn::TruncateTo(kHalfWords, hn::BitCast(kWords, codes)), kHalfWords, row + block + offset);
    }
  }

  // With kCount 1, part 1 repeats part 0.
  HWY_INLINE FloatVector load_values(const float* row, size_t part) const {
    return hn::LoadU(kFloats, row + get_column(part % kCount));
  }

  size_t block;   // a multiple of kCodeBlockWidth
  size_t offset;  // below kColumnAlignment
};

// Calls body(CodeGroup<kCount>) for the groups of one block.
template <uint32_t kCount, typename Body>
HWY_INLINE void visit_block_groups(size_t block, const Body& body) {
  HALOGRAPH_UNROLL
  for (size_t offset = 0; offset < kColumnAlignment; offset += kLaneCount) {
    body(CodeGroup<kCount>{block, offset});
  }
}

// Calls body(CodeGroup) for groups that cover the columns.
template <typename Body>
HWY_INLINE void visit_code_groups(size_t column_count, const Body& body) {
  size_t block = 0;
  for (; block + kCodeBlockWidth <= column_count; block += kCodeBlockWidth) {
    visit_block_groups<2>(block, body);
  }
  if (block < column_count) {
    visit_block_groups<1>(block, body);
  }
}

// Part 0 or 1 of a CodeGroup.
HWY_INLINE WordVector select_codes(WordVector words, size_t part) {
  return part == 0 ? hn::ShiftLeft<16>(words) : hn::And(words, hn::Set(kWords, 0xffff0000U));
}
HWY_INLINE FloatVector decode_codes(WordVector words, size_t part) {
  return hn::ConvertTo(kFloats, hn::BitCast(kIntegers, select_codes(words, part)));
}

template <size_t kWidth>
HWY_INLINE FloatVector decode_columns(const uint16_t* row, size_t column) {
  const CodeGroup<(kWidth < kCodeBlockWidth ? 1 : 2)> group{column - column % kCodeBlockWidth,
                                                            column % kColumnAlignment};
  return decode_codes(group.load_codes(row), column % kCodeBlockWidth / kColumnAlignment);
}

// Each word of the result has the low halves, or the high halves, of the words of `first` and `second`.
HWY_INLINE CodeVector join_low_halves(WordVector first, WordVector second) {
  return hn::OddEven(hn::BitCast(kCodes, hn::ShiftLeft<16>(second)), hn::BitCast(kCodes, first));
}
HWY_INLINE CodeVector join_high_halves(WordVector first, WordVector second) {
  return hn::OddEven(hn::BitCast(kCodes, second), hn::BitCast(kCodes, hn::ShiftRight<16>(first)));
}

// The low half of each word is values * factors, rounded to the nearest integer.
HWY_INLINE WordVector round_products(FloatVector values, FloatVector factors) {
  return get_bits(hn::MulAdd(values, factors, hn::Set(kFloats, 0x1.8p23F)));
}

// Lane i of the result is the sum of the lanes of rows[i]. It adds lanes that are kStride apart, then half as
// far, and so on, which is the same order at every vector width.
template <size_t kStride = kLaneCount / 2>
HWY_INLINE FloatVector sum_lanes(const FloatVector* rows) {
  const auto add_lanes = []<size_t... kLanes>(FloatVector first, FloatVector second,
                                              std::index_sequence<kLanes...>) HALOGRAPH_INLINE {
    constexpr size_t kFactor = kLaneCount / kStride;
    return FloatVector{
        __builtin_shufflevector(first.raw, second.raw,
                                (kLanes & ~kStride) + (kLanes & kStride) * kFactor...) +
        __builtin_shufflevector(first.raw, second.raw, (kLanes | kStride) + (kLanes & kStride) * kFactor...)};
  };
  FloatVector sums[kStride];
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kStride; ++row) {
    sums[row] = add_lanes(rows[row], rows[row + kStride], std::make_index_sequence<kLaneCount>());
  }
  if constexpr (kStride > 1) {
    return sum_lanes<kStride / 2>(sums);
  }
  return sums[0];
}

// Quantizes the fp32 `values` into `output`. A row's scale follows from the norm of select_values(vector)
// over its vectors, and is stored multiplied by `scale_factor`. encode_group(group, row, row_values, factor)
// returns the codes of row_values * factor.
template <bool kBypassesCache = false, typename SelectValues, typename EncodeGroup>
HWY_INLINE void encode_rows(const MatrixView& values, const MatrixView& output, float scale_factor,
                            const SelectValues& select_values, const EncodeGroup& encode_group) {
  // Enough rows to hide the latency of their square roots, and few enough for the level 1 cache.
  constexpr size_t kMaxBatchSize = 128;
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    const size_t batch_size = column_count <= 2 * kCodeBlockWidth ? kMaxBatchSize : kColumnAlignment;
    for (size_t begin = 0; begin < values.row_count; begin += batch_size) {
      const size_t row_count = std::min<size_t>(batch_size, values.row_count - begin);
      HWY_ALIGN float factors[kMaxBatchSize];
      const auto sum_squares = [&](size_t index) HALOGRAPH_INLINE {
        const float* row_values = values.get_row(begin + index);
        // The initial value also keeps subnormal squares, which are slow, out of the sums.
        FloatVector sums[] = {hn::Set(kFloats, kMinSquare), hn::Set(kFloats, kMinSquare)};
        visit_code_groups(column_count, [&](auto group) HALOGRAPH_INLINE {
          HALOGRAPH_UNROLL
          for (size_t part = 0; part < group.kPartCount; ++part) {
            const FloatVector vector = select_values(group.load_values(row_values, part));
            sums[group.offset / kLaneCount] = hn::MulAdd(vector, vector, sums[group.offset / kLaneCount]);
          }
        });
        return kLaneCount < kColumnAlignment ? hn::Add(sums[0], sums[1]) : sums[0];
      };
      const auto compute_scales = [&](size_t first, size_t count) HALOGRAPH_INLINE {
        FloatVector squares[kLaneCount];
        HALOGRAPH_UNROLL
        for (size_t lane = 0; lane < kLaneCount; ++lane) {
          squares[lane] = sum_squares(first + std::min(lane, count - 1));
        }
        const FloatVector norms = hn::Sqrt(sum_lanes(squares));
        hn::Store(hn::Div(hn::Set(kFloats, kMaxRowNorm), norms), kFloats, factors + first);
        const FloatVector scales = hn::Mul(norms, hn::Set(kFloats, scale_factor / kMaxRowNorm));
        std::memcpy(output.row_scales + begin + first, &scales, count * sizeof(float));
      };
      size_t first = 0;
      for (; first + kLaneCount <= row_count; first += kLaneCount) {
        compute_scales(first, kLaneCount);
      }
      if (first < row_count) {
        compute_scales(first, row_count - first);
      }
      for (first = 0; first < row_count; first += kCodeBlockWidth) {
        const size_t end = std::min(row_count, first + kCodeBlockWidth);
        get_prefetch_queue().prefetch_lines(2 * (end - first) * column_count / kLaneCount);
#pragma GCC unroll 2
        for (size_t row = begin + first; row < begin + end; ++row) {
          const FloatVector factor = hn::Set(kFloats, factors[row - begin]);
          visit_code_groups(column_count, [&](auto group) HALOGRAPH_INLINE {
            group.store_codes(encode_group(group, row, values.get_row(row), factor),
                              output.get_row<uint16_t>(row), kBypassesCache);
          });
        }
      }
    }
  });
}

#endif

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
