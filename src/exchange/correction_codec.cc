#include "exchange/correction_codec.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "exchange/correction_symbols.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exchange/correction_codec.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

// No operation here is fused, and sums across lanes are integers, so the lane count changes no result.
HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

using IntegerVector = hn::Vec<decltype(kIntegers)>;
constexpr auto kHalfWords = Bfloat16Format::kHalfWords;

// The encoder chooses the symbols of this many rows before it codes them, so that the processor overlaps
// their dependency chains.
constexpr uint32_t kBatchRowCount = 32;
// Squares are summed as integers, with 1 / kSquareUnits as their unit.
constexpr float kMagnitudeUnits = 16;
constexpr float kSquareUnits = kMagnitudeUnits * kMagnitudeUnits;
// The codes of this many columns fill whole bytes.
constexpr uint32_t kGroupColumns = 8;
constexpr uint32_t kGoldenRatio = 0x9e3779b9;

// Adding this rounds a magnitude below 2^22 to an integer, which is then in the sum's lowest bits.
constexpr float kRoundingAddend = 0x1.8p23F;
constexpr auto kRoundingAddendBits = std::bit_cast<uint32_t>(kRoundingAddend);
// Peaks are overestimated by this factor, so that no rounding error takes a code out of its range.
constexpr float kPeakMargin = 1 + 0x1p-16F;

// Of kLaneCount rows. A hash seeds its row's dither, and its lowest bits sample the row.
HWY_INLINE WordVector hash_rows(uint64_t key, uint32_t first_row) {
  WordVector hashes = (hn::Set(kWords, first_row) + get_lane_indices()) * hn::Set(kWords, kGoldenRatio) +
                      hn::Set(kWords, static_cast<uint32_t>(key));
  hashes = hn::Xor(hashes, hn::ShiftRight<16>(hashes)) * hn::Set(kWords, 0x7feb352d);
  hashes += hn::Set(kWords, key >> 32);
  hashes = hn::Xor(hashes, hn::ShiftRight<15>(hashes)) * hn::Set(kWords, 0x846ca68b);
  return hn::Xor(hashes, hn::ShiftRight<16>(hashes));
}

// Rounds half away from zero. A NaN may become any value, since a cache is only a prediction.
HWY_INLINE void store_cache(FloatVector values, uint16_t* cache) {
  const WordVector upper_halves = hn::ShiftRight<16>(get_bits(values) + hn::Set(kWords, 0x8000));
  hn::StoreU(hn::TruncateTo(kHalfWords, upper_halves), kHalfWords, cache);
}

HWY_INLINE WordVector get_square_units(FloatVector magnitude_units) {
  return get_bits(magnitude_units * magnitude_units + hn::Set(kFloats, kRoundingAddend)) -
         hn::Set(kWords, kRoundingAddendBits);
}

// A width that is known at compile time, or 0, and whether the rows have padding columns.
template <uint32_t kWidth, bool kHasPadding>
struct RowShape {
  HWY_INLINE uint32_t get_width() const { return kWidth != 0 ? kWidth : width; }
  HWY_INLINE size_t get_stride() const { return pad_column_count(get_width()); }

  HWY_INLINE FloatVector clear_padding(FloatVector values, uint32_t column) const {
    if constexpr (kHasPadding) {
      const auto remaining_count = hn::Set(kIntegers, static_cast<int32_t>(width - column));
      const auto is_used = hn::Lt(hn::BitCast(kIntegers, get_lane_indices()), remaining_count);
      return hn::IfThenElseZero(hn::RebindMask(kFloats, is_used), values);
    }
    return values;
  }

  HWY_INLINE FloatVector load_values(const float* row, uint32_t column) const {
    return clear_padding(hn::LoadU(kFloats, row + column), column);
  }

  HWY_INLINE FloatVector load_cache(const uint16_t* row, uint32_t column) const {
    return clear_padding(Bfloat16Format::load_values(row + column), column);
  }

  uint32_t width;
};

template <typename Body>
HWY_INLINE auto visit_row_shape(uint32_t width, const Body& body) {
  if (width == kColumnAlignment) {
    return body(RowShape<kColumnAlignment, false>{width});
  }
  if (width == 2 * kColumnAlignment) {
    return body(RowShape<2 * kColumnAlignment, false>{width});
  }
  return width % kColumnAlignment == 0 ? body(RowShape<0, false>{width}) : body(RowShape<0, true>{width});
}

// Subtractive dither: with u uniform in [0, 1), a residual has the code residual / interval + offset, rounded
// to an integer. The offset is u - 0.5 plus half the largest code. The code minus the offset then has a
// uniform error in [-0.5, 0.5].
class Dither {
 public:
  HWY_INLINE Dither(uint32_t row_hash, const SymbolFormat& format)
      : counters_(hn::Set(kWords, row_hash) + get_lane_indices() * hn::Set(kWords, kGoldenRatio)),
        base_(hn::Set(kFloats, format.offset_base)) {}

  // For the next kLaneCount columns.
  HWY_INLINE FloatVector draw_offsets() {
    const WordVector hashes = hn::Xor(counters_, hn::ShiftRight<15>(counters_)) * hn::Set(kWords, 0x2c1b3c6d);
    counters_ += hn::Set(kWords, kLaneCount * kGoldenRatio);
    return get_floats(hn::Or(hn::ShiftRight<9>(hashes), get_bits(hn::Set(kFloats, 1)))) + base_;
  }

 private:
  WordVector counters_;
  FloatVector base_;
};

// Removes the unused bits between four 16-bit codes.
HWY_INLINE uint64_t compress_codes(uint64_t codes, uint32_t bits) {
#if HWY_TARGET == HWY_AVX3  // Some processors with only AVX2 take hundreds of cycles for this.
  return _pext_u64(codes, ((uint64_t{1} << bits) - 1) * 0x0001000100010001);
#else
  const uint64_t even_codes = codes & 0x0000ffff0000ffff;
  const uint64_t pairs = even_codes | (codes ^ even_codes) >> (16 - bits);
  return (pairs & UINT32_MAX) | pairs >> 32 << 2 * bits;
#endif
}

// Writes kGroupColumns codes as a little-endian bit string of `bits` bytes, and overwrites 16 bytes.
HWY_INLINE void pack_group(const uint16_t* codes, uint32_t bits, std::byte* payload) {
  uint64_t words[2];
  std::memcpy(words, codes, sizeof(words));
  const uint64_t upper_codes = compress_codes(words[1], bits);
  const uint64_t lower_word = compress_codes(words[0], bits) | upper_codes << 1 << (4 * bits - 1);
  const uint64_t upper_word = upper_codes >> (64 - 4 * bits);
  std::memcpy(payload, &lower_word, sizeof(lower_word));
  std::memcpy(payload + sizeof(lower_word), &upper_word, sizeof(upper_word));
}

class CodeReader {
 public:
  HWY_INLINE CodeReader(const std::byte* payload, uint32_t bits)
      : payload_(reinterpret_cast<const uint8_t*>(payload)),
        bits_(bits),
        positions_(hn::And(get_lane_indices(), hn::Set(kWords, kGroupColumns - 1)) * hn::Set(kWords, bits)) {}

  HWY_INLINE IntegerVector read_codes(uint32_t column) const {
#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2
    // Each 128-bit block has the bytes of its lanes' group, of which a lane selects those of its code.
    const hn::Full256<uint8_t> group_bytes;
    const uint8_t* group = payload_ + column / kGroupColumns * bits_;
#if HWY_TARGET == HWY_AVX3
    const auto bytes = hn::Combine(hn::Full512<uint8_t>(), hn::LoadDup128(group_bytes, group + bits_),
                                   hn::LoadDup128(group_bytes, group));
#else
    const auto bytes = hn::LoadDup128(group_bytes, group);
#endif
    const WordVector indices =
        hn::ShiftRight<3>(positions_) * hn::Set(kWords, 0x01010101) + hn::Set(kWords, 0x03020100);
    const WordVector words =
        hn::TableLookupBytes(hn::BitCast(kWords, bytes), indices) >> hn::And(positions_, hn::Set(kWords, 7));
#else
    uint32_t lanes[kLaneCount];
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const size_t position = (column + lane) * bits_;
      std::memcpy(&lanes[lane], payload_ + position / 8, sizeof(uint32_t));
      lanes[lane] >>= position % 8;
    }
    const WordVector words = load_words(lanes);
#endif
    return hn::BitCast(kIntegers, hn::And(words, hn::Set(kWords, (1U << bits_) - 1)));
  }

 private:
  const uint8_t* payload_;
  uint32_t bits_;
  [[maybe_unused]] WordVector positions_;  // of each lane's code in its group, in bits
};

// A lane per row. Magnitudes are in kMagnitudeUnits, and compared as integers, where NaN is the largest.
struct ResidualSizes {
  IntegerVector peaks;
  IntegerVector energies;    // sums of squares, which are only valid below kMaxSampledPeak
  IntegerVector value_bits;  // 0 if the fresh row is all zeros
};

template <typename Combine>
HWY_INLINE IntegerVector combine_lanes(const IntegerVector (&rows)[kLaneCount], const Combine& combine) {
  return hn::BitCast(
      kIntegers, reduce_rows([&](uint32_t row) HALOGRAPH_INLINE { return hn::BitCast(kFloats, rows[row]); },
                             [&](FloatVector left, FloatVector right) HALOGRAPH_INLINE {
                               return hn::BitCast(kFloats, combine(hn::BitCast(kIntegers, left),
                                                                   hn::BitCast(kIntegers, right)));
                             }));
}

// The lanes from `row_count` on repeat the last row.
template <typename Shape>
HWY_INLINE ResidualSizes measure_residuals(Shape shape, const float* values, const uint16_t* cache,
                                           uint32_t row_count, float inverse_bound) {
  const size_t stride = shape.get_stride();
  const FloatVector units = hn::Set(kFloats, inverse_bound * (kMagnitudeUnits * kPeakMargin));
  const IntegerVector max_units = hn::BitCast(kIntegers, hn::Set(kFloats, kMaxSampledPeak * kMagnitudeUnits));
  IntegerVector peaks[kLaneCount];
  IntegerVector energies[kLaneCount];
  IntegerVector value_bits[kLaneCount];
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    const size_t offset = std::min(lane, row_count - 1) * stride;
    IntegerVector peak = hn::Zero(kIntegers);
    WordVector energy = hn::Zero(kWords);
    FloatVector any_bits = hn::Zero(kFloats);
#pragma GCC unroll 2
    for (uint32_t column = 0; column < stride; column += kLaneCount) {
      const FloatVector fresh = shape.load_values(values + offset, column);
      const auto magnitudes =
          hn::BitCast(kIntegers, hn::Abs((fresh - shape.load_cache(cache + offset, column)) * units));
      peak = hn::Max(peak, magnitudes);
      energy += get_square_units(hn::BitCast(kFloats, hn::Min(magnitudes, max_units)));
      any_bits = hn::Or(any_bits, fresh);
    }
    peaks[lane] = peak;
    energies[lane] = hn::BitCast(kIntegers, energy);
    value_bits[lane] = hn::BitCast(kIntegers, hn::Abs(any_bits));
  }
  const auto find_maximum = [](auto left, auto right) HALOGRAPH_INLINE { return hn::Max(left, right); };
  const auto add_values = [](auto left, auto right) HALOGRAPH_INLINE { return left + right; };
  return {combine_lanes(peaks, find_maximum), combine_lanes(energies, add_values),
          combine_lanes(value_bits, find_maximum)};
}

// A row that is sent with the probability q has the mean square error (energy + variance) / q - energy, where
// the variance is that of its codes. This takes the lowest q for which that is at most 1.
HWY_INLINE IntegerVector choose_symbols(const ResidualSizes& sizes, uint32_t width, WordVector row_hashes) {
  const auto set_lanes = [](uint32_t value)
                             HALOGRAPH_INLINE { return hn::Set(kIntegers, static_cast<int32_t>(value)); };
  constexpr uint32_t kCodeBase = std::bit_cast<uint32_t>(kMinPeak * kMagnitudeUnits) >> kPeakCodeShift;
  const IntegerVector zeros = hn::Zero(kIntegers);
  const IntegerVector peak_codes =
      hn::Max(hn::ShiftRight<kPeakCodeShift>(sizes.peaks) - set_lanes(kCodeBase - 1), zeros);
  const IntegerVector sampled_codes = hn::Min(peak_codes, set_lanes(kMaxSampledPeakCode + 1));
  const FloatVector variances = hn::GatherIndex(kFloats, kSampledVariances.data(), sampled_codes);
  const FloatVector energies = hn::ConvertTo(kFloats, sizes.energies) *
                                   hn::Set(kFloats, 1 / (kSquareUnits * static_cast<float>(width))) +
                               hn::Set(kFloats, 0.5F / kSquareUnits);
  IntegerVector symbols = peak_codes + set_lanes(kFirstCodedSymbols[0]);
  HALOGRAPH_UNROLL
  for (uint32_t shift = 1; shift <= kMaxSamplingShift; ++shift) {
    const auto is_within_bound =
        hn::Le((energies + variances) * hn::Set(kFloats, static_cast<float>(1 << shift)),
               energies + hn::Set(kFloats, 1));
    const auto is_sent =
        hn::Eq(hn::And(hn::BitCast(kIntegers, row_hashes), set_lanes((1 << shift) - 1)), zeros);
    symbols = hn::IfThenElse(hn::RebindMask(kIntegers, is_within_bound),
                             hn::IfThenElseZero(is_sent, peak_codes + set_lanes(kFirstCodedSymbols[shift])),
                             symbols);
  }
  symbols = hn::IfThenElse(hn::Gt(peak_codes, set_lanes(kMaxPeakCode)), set_lanes(kExactSymbol), symbols);
  return hn::IfThenElse(hn::Eq(sizes.value_bits, zeros), set_lanes(kZeroSymbol), symbols);
}

// Returns the sum of the squared errors, in square units. `payload` may be at or before `values`.
template <typename Shape>
HWY_INLINE WordVector encode_row(Shape shape, const SymbolFormat& format, float bound, float inverse_bound,
                                 uint32_t row_hash, const float* values, uint16_t* cache,
                                 std::byte* payload) {
  const uint32_t bits = format.bits_per_value;
  const FloatVector interval = hn::Set(kFloats, format.interval * bound);
  const FloatVector inverse_interval = hn::Set(kFloats, format.inverse_interval * inverse_bound);
  const FloatVector gain = hn::Set(kFloats, format.gain);
  const FloatVector error_units = hn::Set(kFloats, format.interval * kMagnitudeUnits);
  const FloatVector addend = hn::Set(kFloats, kRoundingAddend);
  Dither dither(row_hash, format);
  WordVector squared_errors = hn::Zero(kWords);
  const size_t stride = shape.get_stride();
#pragma GCC unroll 2
  for (uint32_t block = 0; block < stride; block += kColumnAlignment) {
    uint16_t block_codes[kColumnAlignment];
#pragma GCC unroll 2
    for (uint32_t column = block; column < block + kColumnAlignment; column += kLaneCount) {
      const FloatVector cached = shape.load_cache(cache, column);
      const FloatVector residual = (shape.load_values(values, column) - cached) * inverse_interval;
      const FloatVector offsets = dither.draw_offsets();
      const FloatVector codes = residual + offsets + addend;
      const FloatVector decoded = shape.clear_padding(codes - addend - offsets, column);
      store_cache(cached + decoded * interval, cache + column);
      squared_errors += get_square_units((decoded * gain - residual) * error_units);
      hn::StoreU(hn::TruncateTo(kHalfWords, get_bits(codes)), kHalfWords, block_codes + column - block);
    }
    pack_group(block_codes, bits, payload);
    pack_group(block_codes + kGroupColumns, bits, payload + bits);
    payload += 2 * size_t{bits};
  }
  return squared_errors;
}

template <typename Shape>
HWY_INLINE void cache_exact_row(Shape shape, const float* values, uint16_t* cache) {
  for (uint32_t column = 0; column < shape.get_stride(); column += kLaneCount) {
    store_cache(shape.load_values(values, column), cache + column);
  }
}

template <typename Shape>
HWY_INLINE void fill_zero_row(Shape shape, uint16_t* cache) {
  std::fill_n(cache, shape.get_stride(), 0);
}

template <typename Shape>
HWY_NOINLINE EncodedRows encode_shaped_rows(Shape shape, CorrectedRows rows, std::byte* payload) {
  const size_t stride = shape.get_stride();
  // With a bound of 0, this makes every peak infinite or NaN.
  const float inverse_bound = rows.error_bound > 0 ? 1 / rows.error_bound : INFINITY;
  std::byte* const payload_begin = payload;
  uint64_t squared_errors = 0;
  for (size_t first_row = 0; first_row < rows.symbols.size(); first_row += kBatchRowCount) {
    const uint32_t row_count = std::min<size_t>(kBatchRowCount, rows.symbols.size() - first_row);
    const float* values = rows.values + first_row * stride;
    uint16_t* cache = rows.cache + first_row * stride;
    uint8_t* symbols = &rows.symbols[first_row];
    uint32_t row_hashes[kBatchRowCount];
    int32_t chosen_symbols[kBatchRowCount];
    int32_t cached_energies[kBatchRowCount];  // 0 for a row that is sent
    for (uint32_t row = 0; row < row_count; row += kLaneCount) {
      const ResidualSizes sizes = measure_residuals(shape, values + row * stride, cache + row * stride,
                                                    row_count - row, inverse_bound);
      const WordVector hashes = hash_rows(rows.key, rows.first_row + first_row + row);
      const IntegerVector lane_symbols = choose_symbols(sizes, shape.get_width(), hashes);
      hn::StoreU(hashes, kWords, row_hashes + row);
      hn::StoreU(lane_symbols, kIntegers, chosen_symbols + row);
      hn::StoreU(hn::IfThenElseZero(hn::Eq(lane_symbols, hn::Set(kIntegers, kCachedSymbol)), sizes.energies),
                 kIntegers, cached_energies + row);
    }
    uint32_t sent_rows[kBatchRowCount];
    uint32_t sent_count = 0;
    for (uint32_t row = 0; row < row_count; ++row) {
      symbols[row] = chosen_symbols[row];
      sent_rows[sent_count] = row;
      sent_count += static_cast<uint32_t>(chosen_symbols[row] != kCachedSymbol);
      squared_errors += cached_energies[row];
    }
    WordVector batch_errors = hn::Zero(kWords);
    for (const uint32_t row : std::span(sent_rows, sent_count)) {
      const uint8_t symbol = symbols[row];
      if (symbol > kExactSymbol) [[likely]] {
        batch_errors += encode_row(shape, kSymbolFormats[symbol], rows.error_bound, inverse_bound,
                                   row_hashes[row], values + row * stride, cache + row * stride, payload);
      } else if (symbol == kZeroSymbol) {
        fill_zero_row(shape, cache + row * stride);
      } else {
        cache_exact_row(shape, values + row * stride, cache + row * stride);
        std::memmove(payload, values + row * stride, shape.get_width() * sizeof(float));
      }
      payload += get_payload_size(symbol, shape.get_width());
    }
    squared_errors += hn::GetLane(hn::SumOfLanes(kWords, batch_errors));
  }
  return {static_cast<size_t>(payload - payload_begin), static_cast<double>(squared_errors) / kSquareUnits};
}

template <typename Shape>
HWY_INLINE void decode_row(Shape shape, const SymbolFormat& format, float bound, uint32_t row_hash,
                           const std::byte* payload, float* values, uint16_t* cache) {
  const FloatVector interval = hn::Set(kFloats, format.interval * bound);
  const FloatVector gain = hn::Set(kFloats, format.gain);
  const CodeReader reader(payload, format.bits_per_value);
  Dither dither(row_hash, format);
  const size_t stride = shape.get_stride();
#pragma GCC unroll 4
  for (uint32_t column = 0; column < stride; column += kLaneCount) {
    const FloatVector cached = shape.load_cache(cache, column);
    const FloatVector correction =
        shape.clear_padding(hn::ConvertTo(kFloats, reader.read_codes(column)) - dither.draw_offsets(),
                            column) *
        interval;
    store_cache(cached + correction, cache + column);
    hn::StoreU(cached + correction * gain, kFloats, values + column);
  }
}

template <typename Shape>
HWY_NOINLINE void decode_shaped_rows(Shape shape, CorrectedRows rows, const std::byte* payload) {
  const size_t stride = shape.get_stride();
  for (size_t first_row = 0; first_row < rows.symbols.size(); first_row += kBatchRowCount) {
    const uint32_t row_count = std::min<size_t>(kBatchRowCount, rows.symbols.size() - first_row);
    uint32_t row_hashes[kBatchRowCount];
    for (uint32_t index = 0; index < row_count; index += kLaneCount) {
      hn::StoreU(hash_rows(rows.key, rows.first_row + first_row + index), kWords, row_hashes + index);
    }
    // Two lists replace a branch that the processor cannot predict.
    size_t sent_rows[kBatchRowCount];
    size_t cached_rows[kBatchRowCount];
    uint32_t sent_count = 0;
    for (uint32_t index = 0; index < row_count; ++index) {
      sent_rows[sent_count] = cached_rows[index - sent_count] = first_row + index;
      sent_count += static_cast<uint32_t>(rows.symbols[first_row + index] != kCachedSymbol);
    }
    for (const size_t row : std::span(cached_rows, row_count - sent_count)) {
#pragma GCC unroll 4
      for (uint32_t column = 0; column < stride; column += kLaneCount) {
        hn::StoreU(shape.load_cache(rows.cache + row * stride, column), kFloats,
                   rows.values + row * stride + column);
      }
    }
    for (const size_t row : std::span(sent_rows, sent_count)) {
      const uint8_t symbol = rows.symbols[row];
      float* values = rows.values + row * stride;
      uint16_t* cache = rows.cache + row * stride;
      if (symbol > kExactSymbol) [[likely]] {
        decode_row(shape, kSymbolFormats[symbol], rows.error_bound, row_hashes[row - first_row], payload,
                   values, cache);
      } else if (symbol == kZeroSymbol) {
        std::fill_n(values, stride, 0);
        fill_zero_row(shape, cache);
      } else {
        std::memcpy(values, payload, shape.get_width() * sizeof(float));
        cache_exact_row(shape, values, cache);
      }
      payload += get_payload_size(symbol, shape.get_width());
    }
  }
}

}  // namespace

EncodedRows encode_corrections(const CorrectedRows& rows, std::byte* payload) {
  return visit_row_shape(
      rows.width, [&](auto shape) HALOGRAPH_INLINE { return encode_shaped_rows(shape, rows, payload); });
}

void decode_corrections(const CorrectedRows& rows, const std::byte* payload) {
  visit_row_shape(rows.width, [&](auto shape) HALOGRAPH_INLINE { decode_shaped_rows(shape, rows, payload); });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {
namespace {

HWY_EXPORT(encode_corrections);
HWY_EXPORT(decode_corrections);

}  // namespace

EncodedRows encode_corrections(const CorrectedRows& rows, std::byte* payload) {
  return HALOGRAPH_DISPATCH(encode_corrections)(rows, payload);
}

void decode_corrections(const CorrectedRows& rows, const std::byte* payload) {
  HALOGRAPH_DISPATCH(decode_corrections)(rows, payload);
}

size_t validate_symbols(std::span<const uint8_t> symbols, uint32_t width) {
  size_t payload_size = 0;
  for (const uint8_t symbol : symbols) {
    if (!kSymbolFormats[symbol].is_valid) {
      throw_error(ErrorCode::kCorruption, "a corrected row has the unknown symbol {}", symbol);
    }
    payload_size += get_payload_size(symbol, width);
  }
  return payload_size;
}

}  // namespace halograph
#endif
