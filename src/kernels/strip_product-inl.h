// The inner loops of the products of strips. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_STRIP_PRODUCT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_STRIP_PRODUCT_INL_H
#undef HALOGRAPH_KERNELS_STRIP_PRODUCT_INL_H
#else
#define HALOGRAPH_KERNELS_STRIP_PRODUCT_INL_H
#endif

#include "kernels/code_rows-inl.h"
#include "kernels/strip_product.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// A block of sums has this many rows, and up to kMaxBlockLineCount * 16 columns.
constexpr size_t kBlockRowCount = kHas32Registers ? 8 : kLaneCount > 1 ? 4 : 1;
constexpr size_t kMaxBlockLineCount = kHas32Registers ? 2 : 1;

#ifdef HALOGRAPH_X86

// Each of these adds the dot products of words to sums. Highway 1.0 has no VNNI target, and inline assembly
// lets its AVX-512 target use the instructions. With intrinsics for the additions, GCC reassociates the sums
// or copies them in every iteration.
template <bool kHasVnni>
struct Int16Products {
  static constexpr StripFormat kFormat = StripFormat::kInt16;
  static constexpr bool kHasHalfSums = false;

  static HWY_INLINE void add_products(WordVector left, WordVector right, WordVector& sums) {
    auto raw = sums.raw;
    if constexpr (kHasVnni) {
      asm("vpdpwssd %2, %1, %0" : "+v"(raw) : "v"(left.raw), "v"(right.raw));
    } else {
      decltype(raw) products;
      asm volatile("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0"
                   : "+v"(raw), "=&v"(products)
                   : "v"(left.raw), "v"(right.raw));
    }
    sums.raw = raw;
  }
};

template <bool kHasVnni>
struct Int8Products {
  static constexpr StripFormat kFormat = StripFormat::kInt8;
  static constexpr bool kHasHalfSums = !kHasVnni;

  static HWY_INLINE void add_products(WordVector left, WordVector right, WordVector& sums) {
    auto raw = sums.raw;
    if constexpr (kHasVnni) {
      asm("vpdpbusd %2, %1, %0" : "+v"(raw) : "v"(left.raw), "v"(right.raw));
    } else {
      decltype(raw) products;
      asm volatile("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0"
                   : "+v"(raw), "=&v"(products)
                   : "v"(left.raw), "v"(right.raw));
    }
    sums.raw = raw;
  }
};

// The sum of the signed halves of each word.
HWY_INLINE WordVector add_halves(WordVector halves) {
  return {HALOGRAPH_X86(madd_epi16)(halves.raw, hn::Set(kHalves, 1).raw)};
}

// The sums of the two signed bytes of each half.
HWY_INLINE HalfVector add_byte_pairs(WordVector bytes) {
  return {HALOGRAPH_X86(maddubs_epi16)(hn::Set(kBytes, 1).raw, bytes.raw)};
}

// Calls body(Products()).
template <typename Body>
HWY_INLINE void visit_products(StripFormat format, const Body& body) {
#if HWY_TARGET == HWY_AVX3
  if (get_instruction_set() >= InstructionSet::kAvx512Vnni) {
    return format == StripFormat::kInt16 ? body(Int16Products<true>()) : body(Int8Products<true>());
  }
#endif
  format == StripFormat::kInt16 ? body(Int16Products<false>()) : body(Int8Products<false>());
}

#endif

// Calls body.operator()<kLineCount>(column) for blocks that cover the columns.
template <typename Body>
HWY_INLINE void visit_block_columns(size_t column_count, const Body& body) {
  constexpr size_t kWidth = kMaxBlockLineCount * kColumnAlignment;
  size_t column = 0;
  for (; column + kWidth <= column_count; column += kWidth) {
    body.template operator()<kMaxBlockLineCount>(column);
  }
  if constexpr (kMaxBlockLineCount > 1) {
    if (column < column_count) {
      body.template operator()<1>(column);
    }
  }
}

// Vector `part` of consecutive columns whose lines are `line_stride` words apart.
HWY_INLINE WordVector load_part(const uint32_t* words, size_t line_stride, size_t part) {
  return load_words(words + part / kLineVectorCount * line_stride + part % kLineVectorCount * kLaneCount);
}

// Adds one word of each row of a block, at get_left(row), times one word of each of its columns.
template <typename Products, typename Sum, size_t kRowCount, size_t kPartCount, typename GetLeft>
HWY_INLINE void add_outer_product(const GetLeft& get_left, const uint32_t* right, size_t right_line_stride,
                                  Sum (&sums)[kRowCount][kPartCount]) {
  WordVector columns[kPartCount];
  HALOGRAPH_UNROLL
  for (size_t part = 0; part < kPartCount; ++part) {
    columns[part] = load_part(right, right_line_stride, part);
  }
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    const WordVector factor = broadcast_word(get_left(row));
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kPartCount; ++part) {
      Products::add_products(factor, columns[part], sums[row][part]);
    }
  }
}

HWY_INLINE size_t count_blocks(size_t row_count, size_t column_count) {
  return row_count / kBlockRowCount * divide_rounding_up(column_count, kMaxBlockLineCount * kColumnAlignment);
}

// Calls body(index) for each index below `count`, which is positive. A loop that may run zero times makes GCC
// keep two copies of the sums.
template <typename Body>
HWY_INLINE void repeat_body(size_t count, const Body& body) {
  size_t index = 0;
  do {
    body(index);
  } while (++index < count);
}

// Spreads PrefetchedRows over the blocks of a product.
class Prefetcher {
 public:
  HWY_INLINE Prefetcher(const PrefetchedRows& rows, size_t block_count)
      : rows_(rows.rows != nullptr || rows.matrices[1] != nullptr ? &rows : nullptr),
        position_(rows_ != nullptr ? 0 : reinterpret_cast<uintptr_t>(rows.matrices[0])),
        end_(position_ + rows.row_count * (rows_ != nullptr ? 1 : rows.row_bytes)),
        share_(divide_rounding_up(end_ - position_, std::max<size_t>(block_count, 1))) {}

  HWY_INLINE void prefetch_share() {
    const uintptr_t end = std::min(position_ + share_, end_);
    if (rows_ == nullptr) {
      for (; position_ < end; position_ += 2 * kCacheLineBytes) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is only prefetched.
        const auto* line = reinterpret_cast<const std::byte*>(position_);
        prefetch_line(line);
        prefetch_line(line + kCacheLineBytes);
      }
      return;
    }
    const auto* first = static_cast<const std::byte*>(rows_->matrices[0]);
    const auto* second =
        rows_->matrices[1] != nullptr ? static_cast<const std::byte*>(rows_->matrices[1]) : first;
    for (; position_ < end; ++position_) {
      const size_t begin = (rows_->rows != nullptr ? rows_->rows[position_] : position_) * rows_->row_bytes;
      for (size_t offset = begin; offset < begin + rows_->row_bytes; offset += kCacheLineBytes) {
        prefetch_line(first + offset);
        prefetch_line(second + offset);
      }
    }
  }

 private:
  const PrefetchedRows* rows_;  // null if they are one range of memory
  // Addresses and bytes of such a range, and otherwise rows.
  uintptr_t position_;
  uintptr_t end_;
  size_t share_;
};

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
