#include "kernels/float_product.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/float_product.cc"
#include <hwy/foreach_target.h>

#include "kernels/strip_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// A bit mask covers this many terms of a sum, whose dense rows stay in the level 1 cache.
constexpr size_t kMaskDepth = 64;
static_assert(kFloatTileRowCount == kMaskDepth);
// One nonzero value multiplies a group of columns, whose 8 vectors hide the latency of a multiply-add. The
// narrow group has 4 with AVX-512, which suffices on processors that split its vectors.
constexpr size_t kNarrowGroupWidth = 64;
constexpr size_t kGroupWidth = std::max<size_t>(8 * kLaneCount, kNarrowGroupWidth);
// With a larger share of nonzero values, the dense product is faster.
constexpr double kMaxDensity = 0.75;

constexpr size_t kUnrollCount = kStripRowCount;

struct FloatProducts {
  static HWY_INLINE void add_products(WordVector left, WordVector right, FloatVector& sums) {
#ifdef HALOGRAPH_X86
    // With an intrinsic, GCC reorders the block and spills its sums.
    auto raw = sums.raw;
    asm volatile("vfmadd231ps %2, %1, %0" : "+v"(raw) : "v"(left.raw), "v"(right.raw));
    sums.raw = raw;
#else
    sums = hn::MulAdd(get_floats(left), get_floats(right), sums);
#endif
  }
};

// The thread's buffers are valid until its next product.
template <typename Value>
std::span<Value> allocate_buffer(size_t count) {
  static thread_local LargeVector<Value> buffer;
  buffer.resize(std::max(buffer.size(), count));
  return std::span(buffer).first(count);
}

// Prefetches PrefetchedRows from the innermost loop of a product, a pair of cache lines at a time. These
// products read so many rows from the memory that a burst for each block would stall them.
class LinePrefetcher {
 public:
  // prefetch_next will be called about `call_count` times.
  LinePrefetcher(const PrefetchedRows& rows, size_t call_count) {
    const size_t pair_count = divide_rounding_up(rows.row_bytes, 2 * kCacheLineBytes);
    const std::span addresses = allocate_buffer<LinePair>(2 * rows.row_count * pair_count);
    next_ = addresses.data();
    LinePair* end = addresses.data();
    for (const void* matrix : rows.matrices) {
      for (size_t offset = 0; matrix != nullptr && offset < rows.row_bytes; offset += 2 * kCacheLineBytes) {
        for (size_t index = 0; index < rows.row_count; ++index) {
          (end++)->address = static_cast<const std::byte*>(matrix) + offset +
                             (rows.rows != nullptr ? rows.rows[index] : index) * rows.row_bytes;
        }
      }
    }
    rate_ = (end - next_) * kOne / std::max<size_t>(call_count, 1);
    end_ = end;
  }

  HWY_INLINE void prefetch_next() {
    for (credit_ += rate_; credit_ >= kOne && next_ < end_; credit_ -= kOne, ++next_) {
      prefetch_line(next_->address);
      prefetch_line(next_->address + kCacheLineBytes);
    }
  }

 private:
  struct LinePair {
    const std::byte* address;
  };

  static constexpr size_t kOne = 1 << 16;

  const LinePair* next_;
  const LinePair* end_;
  size_t rate_;  // pairs per call, times kOne
  size_t credit_ = kOne - 1;
};

HWY_INLINE const uint32_t* get_words(const float* values) {
  return reinterpret_cast<const uint32_t*>(values);
}

// The rows of a block with kLineCount lines. With 16 registers, its 12 sums hide the latency of a
// multiply-add.
template <size_t kLineCount>
constexpr size_t kTallRowCount = kBlockRowCount == 4 ? 6 / kLineCount : kBlockRowCount;

// Calls body.operator()<kRowCount>(first_row) for blocks that cover whole strips.
template <size_t kLineCount = 1, typename Body>
HWY_INLINE void visit_row_blocks(size_t row_count, const Body& body) {
  constexpr size_t kTallCount = kTallRowCount<kLineCount>;
  constexpr size_t kShortCount = std::bit_floor(kTallCount);
  size_t row = 0;
  if constexpr (kTallCount != kShortCount) {
    for (; row + kTallCount <= row_count && row + 2 * kShortCount != row_count; row += kTallCount) {
      body.template operator()<kTallCount>(row);
    }
  }
  for (; row < row_count; row += kShortCount) {
    body.template operator()<kShortCount>(row);
  }
}

size_t count_tall_blocks(size_t row_count, size_t column_count) {
  return count_blocks(row_count, column_count) * kBlockRowCount / kTallRowCount<1>;
}

// Copies the first `part_count` parts. Each block has one line of each of its rows for each 16 columns in
// turn, so that its product reads one stream at constant offsets.
HWY_NOINLINE const uint32_t* pack_inputs(FloatRows inputs, size_t part_count, size_t row_count) {
  uint32_t* const tile = allocate_buffer<uint32_t>(row_count * part_count * inputs.part_column_count).data();
  uint32_t* words = tile;
  visit_row_blocks(row_count, [&]<size_t kRowCount>(size_t first_row) HALOGRAPH_INLINE {
    size_t offsets[kRowCount];
    visit_block<kRowCount, 1>([&](size_t row, size_t /*part*/) HALOGRAPH_INLINE {
      offsets[row] = inputs.get_row_offset(first_row + row);
    });
    for (const float* values : std::span(inputs.parts).first(part_count)) {
      for (const float* end = values + inputs.part_column_count; values < end; values += kColumnAlignment) {
        visit_block<kRowCount, kLineVectorCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
          hn::StoreU(load_words(values + offsets[row] + part * kLaneCount), kWords,
                     words + row * kLineWordCount + part * kLaneCount);
        });
        words += kRowCount * kLineWordCount;
      }
    }
  });
  return tile;
}

struct DenseProduct {
  FloatRows inputs;
  const uint32_t* packed_inputs;  // from pack_inputs, or null
  size_t row_count;
  size_t depth;
};

// `weights` and `bias` begin with the block's columns.
template <size_t kLineCount, bool kIsPacked>
HWY_NOINLINE void multiply_columns(const DenseProduct& given_product, const float* weights, const float* bias,
                                   size_t column, RowOutput output, LinePrefetcher& given_prefetcher) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  const DenseProduct product = given_product;
  const FloatRows& inputs = product.inputs;
  const size_t line_stride = inputs.get_column_count() * kLineWordCount;
  const size_t part_bytes = inputs.part_column_count * sizeof(float);
  const uintptr_t part_distance =
      reinterpret_cast<uintptr_t>(inputs.parts[1]) - reinterpret_cast<uintptr_t>(inputs.parts[0]);
  LinePrefetcher prefetcher = given_prefetcher;
  visit_row_blocks<kLineCount>(product.row_count, [&]<size_t kRowCount>(size_t first_row) HALOGRAPH_INLINE {
    FloatVector sums[kRowCount][kPartCount];
    uintptr_t rows[kRowCount];
    visit_block<kRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      sums[row][part] = bias != nullptr ? hn::LoadU(kFloats, bias + part * kLaneCount) : hn::Zero(kFloats);
      rows[row] = kIsPacked ? reinterpret_cast<uintptr_t>(product.packed_inputs + first_row * product.depth +
                                                          row * kLineWordCount)
                            : reinterpret_cast<uintptr_t>(inputs.parts[0]) +
                                  inputs.get_row_offset(first_row + row) * sizeof(float);
    });
    uintptr_t offset = 0;  // from each of `rows` to its next line
    const uint32_t* right = get_words(weights);
    for (const uint32_t* end = right + product.depth * kLineWordCount; right < end;
         right += kColumnAlignment * kLineWordCount) {
      prefetcher.prefetch_next();
      visit_block<kColumnAlignment, 1>([&](size_t term, size_t /*part*/) HALOGRAPH_INLINE {
        const auto get_left = [&](size_t row) HALOGRAPH_INLINE {
          // NOLINTNEXTLINE(performance-no-int-to-ptr): one offset serves the rows of both parts.
          return reinterpret_cast<const uint32_t*>(rows[row] + offset) + term;
        };
        add_outer_product<FloatProducts>(get_left, right + term * kLineWordCount, line_stride, sums);
      });
      offset += kIsPacked ? kRowCount * kCacheLineBytes : kCacheLineBytes;
      offset = !kIsPacked && offset == part_bytes ? part_distance : offset;
    }
    finish_block(sums, [&](size_t row) HALOGRAPH_INLINE { return first_row + row; }, column, output);
  });
  given_prefetcher = prefetcher;
}

void multiply_dense_parts(const FloatRows& inputs, size_t part_count, size_t row_count, const float* weights,
                          const float* bias, const RowOutput& output, const PrefetchedRows& prefetched) {
  DenseProduct product = {inputs, nullptr, row_count, part_count * inputs.part_column_count};
  LinePrefetcher prefetcher(
      prefetched, count_tall_blocks(row_count, output.column_count) * product.depth / kColumnAlignment);
#ifdef HALOGRAPH_X86
  // One block of columns reads each input once, before it may overwrite it, so a copy would not pay.
  if (output.column_count <= 2 * kColumnAlignment) {
    return (output.column_count == kColumnAlignment
                ? multiply_columns<1, false>
                : multiply_columns<2, false>)(product, weights, bias, 0, output, prefetcher);
  }
#endif
  product.packed_inputs = pack_inputs(inputs, part_count, row_count);
  visit_block_columns(output.column_count, [&]<size_t kLineCount>(size_t column) HALOGRAPH_INLINE {
    multiply_columns<kLineCount, true>(product, weights + column * inputs.get_column_count(),
                                       bias != nullptr ? bias + column : nullptr, column, output, prefetcher);
  });
}

// `inputs` and `sums` begin with the block's columns.
template <size_t kLineCount>
HWY_NOINLINE void add_dense_columns(FloatRows gradient, const float* inputs, std::span<const size_t> offsets,
                                    float* sums, size_t sum_stride, LinePrefetcher& given_prefetcher) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  LinePrefetcher prefetcher = given_prefetcher;
  visit_row_blocks(gradient.part_column_count, [&]<size_t kRowCount>(size_t output) HALOGRAPH_INLINE {
    FloatVector block[kRowCount][kPartCount];
    const auto get_sums = [&](size_t row, size_t part) HALOGRAPH_INLINE {
      return sums + (output + row) * sum_stride + part * kLaneCount;
    };
    visit_block<kRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      block[row][part] = hn::LoadU(kFloats, get_sums(row, part));
    });
    const uint32_t* left = get_words(gradient.parts[0]) + output;
    repeat_body(offsets.size() / kUnrollCount, [&](size_t index) HALOGRAPH_INLINE {
      prefetcher.prefetch_next();
      visit_block<kUnrollCount, 1>([&](size_t term, size_t /*part*/) HALOGRAPH_INLINE {
        add_outer_product<FloatProducts>([&](size_t row) HALOGRAPH_INLINE { return left + row; },
                                         get_words(inputs + offsets[index * kUnrollCount + term]),
                                         kLineWordCount, block);
        left += gradient.part_column_count;
      });
    });
    visit_block<kRowCount, kPartCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
      hn::StoreU(block[row][part], kFloats, get_sums(row, part));
    });
  });
  given_prefetcher = prefetcher;
}

// Term k of sum i is factors[i * sum_step + k * term_step] * row k of the dense operand.
struct SparseFactors {
  std::span<const uint64_t> masks;  // by sum, its nonzero terms
  const float* factors;
  size_t sum_step;
  size_t term_step;
};

// get_line(k, line) is the address of 16 columns of row k of the dense operand.
template <size_t kWidth, typename GetLine>
HWY_NOINLINE void add_nonzero_terms(SparseFactors sparse, GetLine get_line, float* sums, size_t sum_stride,
                                    LinePrefetcher& prefetcher) {
  constexpr size_t kLineCount = kWidth / kColumnAlignment;
  // A table takes fewer instructions than a multiplication.
  size_t factor_offsets[kMaskDepth];
#pragma omp simd
  for (uint32_t term = 0; term < kMaskDepth; ++term) {
    factor_offsets[term] = uint64_t{term} * static_cast<uint32_t>(sparse.term_step);
  }
  for (uint64_t mask : sparse.masks) {
    prefetcher.prefetch_next();
    FloatVector totals[kLineCount][kLineVectorCount];
    const auto visit_totals = [&](const auto& body) HALOGRAPH_INLINE {
      visit_block<kLineCount, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
        body(totals[line][part], line, part * kLaneCount);
      });
    };
    visit_totals([&](FloatVector& total, size_t line, size_t offset) HALOGRAPH_INLINE {
      total = hn::LoadU(kFloats, sums + line * kColumnAlignment + offset);
    });
    for (; mask != 0; mask &= mask - 1) {
      const size_t term = hwy::Num0BitsBelowLS1Bit_Nonzero64(mask);
      const FloatVector factor = hn::Set(kFloats, sparse.factors[factor_offsets[term]]);
      visit_totals([&](FloatVector& total, size_t line, size_t offset) HALOGRAPH_INLINE {
        total = hn::MulAdd(factor, hn::LoadU(kFloats, get_line(term, line) + offset), total);
      });
    }
    visit_totals([&](FloatVector& total, size_t line, size_t offset) HALOGRAPH_INLINE {
      hn::StoreU(total, kFloats, sums + line * kColumnAlignment + offset);
    });
    sparse.factors += sparse.sum_step;
    sums += sum_stride;
  }
}

bool has_enough_zeros(std::span<const uint64_t> masks, size_t value_count) {
  size_t nonzero_count = 0;
  for (const uint64_t mask : masks) {
    nonzero_count += std::popcount(mask);
  }
  return static_cast<double>(nonzero_count) <= kMaxDensity * static_cast<double>(value_count);
}

HWY_INLINE auto find_zeros(const float* values) { return hn::Eq(load_words(values), hn::Zero(kWords)); }

// For kLineCount lines of columns, writes the nonzero rows of each to `masks`, and adds its sum to `sums`
// unless that is null.
template <size_t kLineCount>
HWY_INLINE void scan_lines(const float* values, size_t row_count, size_t stride, uint64_t* masks,
                           float* sums) {
  constexpr size_t kPartCount = kLineCount * kLineVectorCount;
  constexpr size_t kWordBits = 32;
  uint32_t row_bits[2][kPartCount * kLaneCount];
  FloatVector totals[2][kPartCount];  // of the even and the odd rows
  const auto visit_parts = [](const auto& body) HALOGRAPH_INLINE {
    visit_block<kLineCount, kLineVectorCount>([&](size_t line, size_t part)
                                                  HALOGRAPH_INLINE { body(line * kLineVectorCount + part); });
  };
  visit_parts([&](size_t part) HALOGRAPH_INLINE { totals[0][part] = totals[1][part] = hn::Zero(kFloats); });
  for (size_t half = 0; half < 2; ++half) {
    WordVector bits[kPartCount];
    visit_parts([&](size_t part) HALOGRAPH_INLINE { bits[part] = hn::Zero(kWords); });
    WordVector row_bit = hn::Set(kWords, 1);
    for (size_t row = half * kWordBits; row < std::min(row_count, (half + 1) * kWordBits); row += 2) {
      visit_block<2, 1>([&](size_t parity, size_t /*part*/) HALOGRAPH_INLINE {
        visit_parts([&](size_t part) HALOGRAPH_INLINE {
          const float* address = values + (row + parity) * stride + part * kLaneCount;
          totals[parity][part] = hn::Add(totals[parity][part], hn::LoadU(kFloats, address));
          bits[part] = hn::Or(bits[part], hn::IfThenZeroElse(find_zeros(address), row_bit));
        });
        row_bit = hn::Add(row_bit, row_bit);
      });
    }
    visit_parts([&](size_t part)
                    HALOGRAPH_INLINE { hn::StoreU(bits[part], kWords, row_bits[half] + part * kLaneCount); });
  }
#pragma omp simd
  for (size_t column = 0; column < kPartCount * kLaneCount; ++column) {
    masks[column] = row_bits[0][column] | uint64_t{row_bits[1][column]} << kWordBits;
  }
  if (sums != nullptr) {
    visit_parts([&](size_t part) HALOGRAPH_INLINE {
      float* address = sums + part * kLaneCount;
      hn::StoreU(hn::Add(hn::LoadU(kFloats, address), hn::Add(totals[0][part], totals[1][part])), kFloats,
                 address);
    });
  }
}

// By column, its nonzero rows. Also adds its sum to `sums`, unless that is null.
std::span<const uint64_t> scan_columns(const float* values, size_t row_count, size_t column_count,
                                       float* sums) {
  const std::span masks = allocate_buffer<uint64_t>(column_count);
  for (size_t column = 0; column < column_count; column += 2 * kColumnAlignment) {
    float* line_sums = sums != nullptr ? sums + column : nullptr;
    column + kColumnAlignment < column_count
        ? scan_lines<2>(values + column, row_count, column_count, &masks[column], line_sums)
        : scan_lines<1>(values + column, row_count, column_count, &masks[column], line_sums);
  }
  return masks;
}

// By kMaskDepth columns of the last part and then by row, its nonzero columns.
void find_nonzero_columns(const FloatRows& inputs, size_t row_count, std::span<uint64_t> masks) {
  for (size_t row = 0; row < row_count; ++row) {
    const float* values = inputs.parts[inputs.part_count - 1] + inputs.get_row_offset(row);
    for (size_t index = row; index < masks.size(); index += row_count, values += kMaskDepth) {
      uint64_t zero_bits = 0;
      HALOGRAPH_UNROLL
      for (size_t column = 0; column < kMaskDepth; column += kLaneCount) {
        uint64_t bits = 0;
        hn::StoreMaskBits(kWords, find_zeros(values + column), reinterpret_cast<uint8_t*>(&bits));
        zero_bits |= bits << column;
      }
      masks[index] = ~zero_bits;
    }
  }
}

// Rows that are further apart would conflict in the cache's sets, so a group of their columns is copied.
template <size_t kWidth>
void add_sparse_columns(const SparseFactors& sparse, const FloatRows& inputs, std::span<const size_t> offsets,
                        float* sums, const PrefetchedRows& prefetched) {
  constexpr size_t kHalfWidth = kWidth / 2;
  constexpr size_t kHalfLineCount = kHalfWidth / kColumnAlignment;
  const size_t column_count = inputs.get_column_count();
  LinePrefetcher prefetcher(prefetched, column_count / kWidth * sparse.masks.size());
  for (size_t column = 0; column < column_count; column += kWidth) {
    const auto find_half = [&](size_t index) {
      return inputs.parts[index / inputs.part_column_count] + index % inputs.part_column_count;
    };
    const std::array halves = {find_half(column), find_half(column + kHalfWidth)};
    const auto get_line = [halves, offsets = offsets.data()](size_t row, size_t line) HALOGRAPH_INLINE {
      return halves[line / kHalfLineCount] + offsets[row] + line % kHalfLineCount * kColumnAlignment;
    };
    if (inputs.part_column_count <= kWidth) {
      add_nonzero_terms<kWidth>(sparse, get_line, sums + column, column_count, prefetcher);
      continue;
    }
    float* copies = allocate_buffer<float>(kMaskDepth * kWidth).data();
    const auto get_copy = [copies](size_t row, size_t line)
                              HALOGRAPH_INLINE { return copies + row * kWidth + line * kColumnAlignment; };
    for (size_t row = 0; row < offsets.size(); ++row) {
      visit_block<2 * kHalfLineCount, kLineVectorCount>([&](size_t line, size_t part) HALOGRAPH_INLINE {
        hn::StoreU(hn::LoadU(kFloats, get_line(row, line) + part * kLaneCount), kFloats,
                   get_copy(row, line) + part * kLaneCount);
      });
    }
    add_nonzero_terms<kWidth>(sparse, get_copy, sums + column, column_count, prefetcher);
  }
}

// sums += transpose(factors) * inputs, unless that returns false because `factors` have too few zeros or the
// shapes do not suit. Its choice is the same with AVX2 and AVX-512. In either case, it adds the sums of the
// factors' columns to `factor_sums` unless that is null.
bool add_sparse_product(const float* factors, size_t factor_count, float* factor_sums,
                        const FloatRows& inputs, std::span<const size_t> offsets, float* sums,
                        const PrefetchedRows& prefetched) {
  const auto has_groups = [&](size_t width) {
    return kLaneCount > 1 && inputs.get_column_count() % width == 0 &&
           inputs.part_column_count % (width / 2) == 0;
  };
  // With fewer factors, the masks cost more than they save.
  const bool has_suitable_shape = factor_count > kColumnAlignment && has_groups(kNarrowGroupWidth);
  if (!has_suitable_shape && factor_sums == nullptr) {
    return false;
  }
  const std::span masks = scan_columns(factors, offsets.size(), factor_count, factor_sums);
  if (!has_suitable_shape || !has_enough_zeros(masks, factor_count * offsets.size())) {
    return false;
  }
  const SparseFactors sparse = {masks, factors, 1, factor_count};
  has_groups(kGroupWidth) ? add_sparse_columns<kGroupWidth>(sparse, inputs, offsets, sums, prefetched)
                          : add_sparse_columns<kNarrowGroupWidth>(sparse, inputs, offsets, sums, prefetched);
  return true;
}

}  // namespace

void multiply_float_tile(const FloatRows& inputs, size_t row_count, const float* weights, const float* bias,
                         const RowOutput& output, const PrefetchedRows& prefetched) {
  const size_t column_count = output.column_count;
  const size_t width = inputs.part_column_count;
  const bool is_wide = kLaneCount > 1 && inputs.rows == nullptr && inputs.part_count > 0 &&
                       width % kMaskDepth == 0 && column_count % kGroupWidth == 0;
  const std::span masks = allocate_buffer<uint64_t>(is_wide ? width / kMaskDepth * row_count : 0);
  if (is_wide) {
    find_nonzero_columns(inputs, row_count, masks);
  }
  if (!is_wide || !has_enough_zeros(masks, width * row_count)) {
    return multiply_dense_parts(inputs, inputs.part_count, row_count, weights, bias, output, prefetched);
  }
  float* sums = allocate_buffer<float>(row_count * column_count).data();
  const size_t dense_part_count = inputs.part_count - 1;
  multiply_dense_parts(inputs, dense_part_count, row_count, weights, bias, {sums, output.column_count},
                       prefetched);
  LinePrefetcher prefetcher({}, 1);
  const size_t depth = inputs.get_column_count();
  for (size_t column = 0; column < column_count; column += kGroupWidth) {
    for (size_t input = 0; input < width; input += kMaskDepth) {
      const float* lines = weights + get_weight_index(dense_part_count * width + input, column, depth);
      add_nonzero_terms<kGroupWidth>(
          {masks.subspan(input / kMaskDepth * row_count, row_count), inputs.parts[dense_part_count] + input,
           width, 1},
          [lines, depth](size_t term, size_t line)
              HALOGRAPH_INLINE { return lines + (line * depth + term) * kColumnAlignment; },
          sums + column, column_count, prefetcher);
    }
  }
  write_row_output(sums, row_count, output);
}

void add_tile_gradient(const FloatRows& gradient, const FloatRows& inputs, size_t row_count,
                       const FloatGradientSums& sums, const PrefetchedRows& prefetched) {
  size_t offset_values[kFloatTileRowCount];
  const auto list_offsets = [&](const FloatRows& rows) {
    for (size_t row = 0; row < row_count; ++row) {
      offset_values[row] = rows.get_row_offset(row);
    }
    return std::span(offset_values, row_count);
  };
  const size_t output_count = gradient.part_column_count;
  const size_t width = inputs.part_column_count;
  if (add_sparse_product(gradient.parts[0], output_count, sums.bias, inputs, list_offsets(inputs),
                         sums.by_output, prefetched)) {
    return;
  }
  // A normalization leaves no zeros in the gradient.
  size_t part_count = inputs.part_count;
  if (part_count > 0 && inputs.rows == nullptr &&
      add_sparse_product(inputs.parts[part_count - 1], width, nullptr, gradient, list_offsets(gradient),
                         sums.by_input + (part_count - 1) * width * output_count,
                         part_count > 1 ? PrefetchedRows() : prefetched)) {
    --part_count;
  }
  const std::span offsets = list_offsets(inputs);
  LinePrefetcher prefetcher(prefetched,
                            count_tall_blocks(output_count, width) * part_count * row_count / kUnrollCount);
  for (size_t part = 0; part < part_count; ++part) {
    visit_block_columns(width, [&]<size_t kLineCount>(size_t column) HALOGRAPH_INLINE {
      add_dense_columns<kLineCount>(gradient, inputs.parts[part] + column, offsets,
                                    sums.by_output + part * width + column, inputs.get_column_count(),
                                    prefetcher);
    });
  }
}

void stream_lines(const float* values, size_t count, float* output) {
  for (size_t index = 0; index < count; index += kLaneCount) {
    hn::Stream(hn::LoadU(kFloats, values + index), kFloats, output + index);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(multiply_float_tile);
HWY_EXPORT(add_tile_gradient);
HWY_EXPORT(stream_lines);

void multiply_float_rows(const FloatRows& inputs, uint32_t row_count, const float* weights, const float* bias,
                         const RowOutput& output, const PrefetchedRows& prefetched) {
  HALOGRAPH_DISPATCH(multiply_float_tile)(inputs, row_count, weights, bias, output, prefetched);
}

void add_float_gradient(const FloatRows& gradient, const FloatRows& inputs, uint32_t row_count,
                        const FloatGradientSums& sums, const PrefetchedRows& prefetched) {
  check_invariant(row_count <= kFloatTileRowCount, "a product has at most kFloatTileRowCount rows");
  HALOGRAPH_DISPATCH(add_tile_gradient)(gradient, inputs, row_count, sums, prefetched);
}

void copy_lines(const float* values, size_t count, float* output, bool bypasses_cache) {
  bypasses_cache ? HALOGRAPH_DISPATCH(stream_lines)(values, count, output)
                 : void(std::copy_n(values, count, output));
}

// Highway has no transposition. Each line of `sums` is finished at once.
void add_transposed_values(const float* values, size_t row_count, size_t column_count, float* sums) {
  using Quad = float __attribute__((vector_size(16), aligned(4), may_alias));
  for (size_t first_row = 0; first_row < row_count; first_row += kColumnAlignment) {
    for (size_t column = 0; column < column_count; column += 4) {
      for (size_t row = first_row; row < first_row + kColumnAlignment; row += 4) {
        const auto load_row = [&](size_t index) {
          return *reinterpret_cast<const Quad*>(values + (row + index) * column_count + column);
        };
        const auto add_columns = [&](size_t index, Quad upper, Quad lower) {
          float* output = sums + (column + index) * row_count + row;
          *reinterpret_cast<Quad*>(output) += __builtin_shufflevector(upper, lower, 0, 1, 4, 5);
          *reinterpret_cast<Quad*>(output + row_count) += __builtin_shufflevector(upper, lower, 2, 3, 6, 7);
        };
        add_columns(0, __builtin_shufflevector(load_row(0), load_row(1), 0, 4, 1, 5),
                    __builtin_shufflevector(load_row(2), load_row(3), 0, 4, 1, 5));
        add_columns(2, __builtin_shufflevector(load_row(0), load_row(1), 2, 6, 3, 7),
                    __builtin_shufflevector(load_row(2), load_row(3), 2, 6, 3, 7));
      }
    }
  }
}

}  // namespace halograph
#endif
