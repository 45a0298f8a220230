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
  static constexpr bool kHasPairs = false;
  static constexpr uint32_t kLeftOffset = 0;  // the word of a left operand whose codes are 0
  using Term = int16_t;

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
  static constexpr bool kHasPairs = false;
  static constexpr uint32_t kLeftOffset = 0x1010101 * kInt8Offset;
  using Term = int8_t;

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

// Winograd's inner product: l0 r0 + l1 r1 = (l0 + r1) (l1 + r0) - l0 l1 - r0 r1, whose last two terms are
// shared by a row and by a column. It trades one multiplication for two additions, which VNNI leaves idle
// ports for, so the first kPairedRowCount rows of a block use it. Sums may wrap around before they are
// complete, and are exactly those of `Base`.
template <typename Base>
struct PairedProducts : Base {
  static constexpr bool kHasPairs = true;

  // Adds (l0 + r1) (l1 + r0). The offsets keep the first factor of kInt8 unsigned, and the second signed.
  static HWY_INLINE void add_pair(WordVector left0, WordVector left1, WordVector right0, WordVector right1,
                                  WordVector& sums) {
    constexpr hn::Repartition<typename Base::Term, decltype(kWords)> kTerms;
    const auto get_terms = [&](WordVector words) HALOGRAPH_INLINE { return hn::BitCast(kTerms, words); };
    const auto offset = get_terms(hn::Set(kWords, Base::kLeftOffset));
    const auto first = hn::Add(get_terms(right1), offset).raw;
    const auto second = hn::Sub(get_terms(right0), offset).raw;
    auto raw = sums.raw;
    decltype(raw) temporaries[2];
    if constexpr (Base::kFormat == StripFormat::kInt16) {
      asm volatile("vpaddw %3, %5, %1; vpaddw %4, %6, %2; vpdpwssd %2, %1, %0"
                   : "+v"(raw), "=&v"(temporaries[0]), "=&v"(temporaries[1])
                   : "v"(left0.raw), "v"(left1.raw), "v"(first), "v"(second));
    } else {
      asm volatile("vpaddb %3, %5, %1; vpaddb %4, %6, %2; vpdpbusd %2, %1, %0"
                   : "+v"(raw), "=&v"(temporaries[0]), "=&v"(temporaries[1])
                   : "v"(left0.raw), "v"(left1.raw), "v"(first), "v"(second));
    }
    sums.raw = raw;
  }

  // These add what add_pair has in excess of the products of the codes.
  static HWY_INLINE void add_left_excess(WordVector left0, WordVector left1, WordVector& sums) {
    add_pair(left0, left1, hn::Zero(kWords), hn::Zero(kWords), sums);
  }
  static HWY_INLINE void add_right_excess(WordVector right0, WordVector right1, WordVector& sums) {
    const WordVector zero_codes = hn::Set(kWords, Base::kLeftOffset);
    add_pair(zero_codes, zero_codes, right0, right1, sums);
  }
};

constexpr size_t kPairedRowCount = kBlockRowCount / 2;

// The sum of the signed halves of each word.
HWY_INLINE WordVector add_halves(WordVector halves) {
  return {HALOGRAPH_X86(madd_epi16)(halves.raw, hn::Set(kHalves, 1).raw)};
}

// The sums of the two signed bytes of each half.
HWY_INLINE HalfVector add_byte_pairs(WordVector bytes) {
  return {HALOGRAPH_X86(maddubs_epi16)(hn::Set(kBytes, 1).raw, bytes.raw)};
}

// Calls body(Products()). `allows_pairs` means that the sum of any two kInt16 codes fits in 16 bits.
template <typename Body>
HWY_INLINE void visit_products(StripFormat format, [[maybe_unused]] bool allows_pairs, const Body& body) {
#if HWY_TARGET == HWY_AVX3
  if (get_instruction_set() >= InstructionSet::kAvx512Vnni) {
    if (allows_pairs) {
      return format == StripFormat::kInt16 ? body(PairedProducts<Int16Products<true>>())
                                           : body(PairedProducts<Int8Products<true>>());
    }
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

// broadcast_word, with the floating-point instruction that GCC does not choose for integers.
HWY_INLINE WordVector broadcast_factor(const uint32_t* word) {
#if HWY_TARGET == HWY_AVX2
  __m256i raw;
  asm("vbroadcastss %1, %0" : "=x"(raw) : "m"(*reinterpret_cast<const char(*)[sizeof(uint32_t)]>(word)));
  return {raw};
#else
  return broadcast_word(word);
#endif
}

// Adds one word of each row of a block, at get_left(row), times one word of each of its columns.
template <typename Products, typename Sum, size_t kRowCount, size_t kPartCount, typename GetLeft>
HWY_INLINE void add_outer_product(const GetLeft& get_left, const uint32_t* right, size_t right_line_stride,
                                  Sum (&sums)[kRowCount][kPartCount]) {
  // The operand with fewer vectors stays in registers.
  if constexpr (kRowCount < kPartCount) {
    WordVector factors[kRowCount];
    visit_block<kRowCount, 1>([&](size_t row, size_t /*part*/)
                                  HALOGRAPH_INLINE { factors[row] = broadcast_factor(get_left(row)); });
    visit_block<kPartCount, 1>([&](size_t part, size_t /*row*/) HALOGRAPH_INLINE {
      const WordVector column = load_part(right, right_line_stride, part);
      visit_block<kRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
        Products::add_products(factors[row], column, sums[row][part]);
      });
    });
  } else {
    WordVector columns[kPartCount];
    visit_block<kPartCount, 1>([&](size_t part, size_t /*row*/) HALOGRAPH_INLINE {
      columns[part] = load_part(right, right_line_stride, part);
    });
    visit_block<kRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
      const WordVector factor = broadcast_factor(get_left(row));
      visit_block<kPartCount, 1>([&](size_t part, size_t /*row*/) HALOGRAPH_INLINE {
        Products::add_products(factor, columns[part], sums[row][part]);
      });
    });
  }
}

#ifdef HALOGRAPH_X86

// add_outer_product for two words, the second of which follows the first at the given distances.
template <typename Products, size_t kPartCount, typename GetLeft>
HWY_INLINE void add_outer_products(const GetLeft& get_left, size_t left_distance, const uint32_t* right,
                                   size_t right_distance, size_t right_line_stride,
                                   WordVector (&sums)[kBlockRowCount][kPartCount]) {
  if constexpr (Products::kHasPairs) {
    WordVector columns[2][kPartCount];
    visit_block<2, kPartCount>([&](size_t word, size_t part) HALOGRAPH_INLINE {
      columns[word][part] = load_part(right + word * right_distance, right_line_stride, part);
    });
    // Paired and other rows alternate, which keeps both kinds of ports busy.
    visit_block<kPairedRowCount, 2>([&](size_t index, size_t kind) HALOGRAPH_INLINE {
      const size_t row = index + kind * kPairedRowCount;
      const WordVector factors[2] = {broadcast_factor(get_left(row)),
                                     broadcast_factor(get_left(row) + left_distance)};
      visit_block<2, kPartCount>([&](size_t word, size_t part) HALOGRAPH_INLINE {
        if (kind == 1) {
          Products::add_products(factors[word], columns[word][part], sums[row][part]);
        } else if (word == 0) {
          Products::add_pair(factors[0], factors[1], columns[0][part], columns[1][part], sums[row][part]);
        }
      });
    });
  } else {
    add_outer_product<Products>(get_left, right, right_line_stride, sums);
    add_outer_product<Products>([&](size_t row) HALOGRAPH_INLINE { return get_left(row) + left_distance; },
                                right + right_distance, right_line_stride, sums);
  }
}

// `right_sums` are the initial sums of the other rows, and then those of the paired ones before their
// `left_excess` is subtracted.
template <typename Products, size_t kPartCount>
HWY_INLINE void start_sums(const WordVector (&right_sums)[2][kPartCount], const uint32_t* left_excess,
                           WordVector (&sums)[kBlockRowCount][kPartCount]) {
  visit_block<kBlockRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
    sums[row][part] = Products::kHasPairs && row < kPairedRowCount
                          ? hn::Sub(right_sums[1][part], broadcast_word(left_excess + row))
                          : right_sums[0][part];
  });
}

#endif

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
