#include "exchange/row_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exchange/row_codec.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// Columns are coded in blocks of 16. With 4 bits, byte i of a block holds its columns i and i + 8.
constexpr size_t kBlockColumns = 16;
constexpr int kScaleShift = 21;
constexpr ScaleCode kUnitScale = 127 << 2;
constexpr ScaleCode kNonFiniteScale = 255 << 2;
constexpr uint16_t kBf16Nan = 0x7fc0;
// Smaller differences are not sent, which keeps denormals and their CPU modes out of the reconstruction.
constexpr float kMinDifference = 0x1p-90F;
constexpr float kMaxDifference = 0x1p126F;

constexpr hn::RebindToSigned<decltype(kFloats)> kInts;
constexpr hn::Rebind<uint8_t, decltype(kFloats)> kBytes;

// A code is the multiple of the scale plus this.
template <int kBits>
constexpr int kZeroCode = 1 << (kBits - 1);

float decode_scale(ScaleCode scale) { return std::bit_cast<float>(uint32_t{scale} << kScaleShift); }

// The product is exact, so the only roundings are those of the sum and of the conversion.
template <typename Format, int kBits>
HWY_INLINE void add_codes(hn::Vec<decltype(kInts)> codes, FloatVector scale, uint16_t* reference) {
  const FloatVector multiples = hn::ConvertTo(kFloats, codes - hn::Set(kInts, kZeroCode<kBits>));
  Format::store_values(Format::load_values(reference) + multiples * scale, reference);
}

HWY_INLINE FloatVector load_difference(const float* values, const uint16_t* reference) {
  return Float32Format::load_values(values) - Bfloat16Format::load_values(reference);
}

// Compares magnitudes as integers, where NaN is the largest.
HWY_INLINE float find_max_difference(const float* values, const uint16_t* reference, size_t stride) {
  auto maximum = hn::Zero(kInts);
  for (size_t column = 0; column < stride; column += kLaneCount) {
    const FloatVector difference = load_difference(values + column, reference + column);
    maximum = hn::Max(maximum, hn::BitCast(kInts, hn::Abs(difference)));
  }
  return std::bit_cast<float>(hn::GetLane(hn::MaxOfLanes(kInts, maximum)));
}

template <int kBits>
HWY_INLINE void pack_block(const uint8_t* codes, std::byte* wire) {
  if constexpr (kBits == 8) {
    std::memcpy(wire, codes, kBlockColumns);
  } else {
    uint64_t halves[2];
    std::memcpy(halves, codes, kBlockColumns);
    const uint64_t packed = halves[0] | halves[1] << 4;
    std::memcpy(wire, &packed, sizeof(packed));
  }
}

template <int kBits>
HWY_INLINE void unpack_block(const std::byte* wire, uint8_t* codes) {
  if constexpr (kBits == 8) {
    std::memcpy(codes, wire, kBlockColumns);
  } else {
#if HWY_TARGET == HWY_SCALAR
    for (size_t column = 0; column < kBlockColumns; ++column) {
      codes[column] = std::to_integer<uint8_t>(wire[column % 8] >> (column / 8 * 4)) & 0xf;
    }
#else
    // One 16-byte store, because a wider load cannot be forwarded from two narrower stores.
    const hn::Full128<uint8_t> block;
    const auto packed = hn::LoadU(hn::Full64<uint8_t>(), reinterpret_cast<const uint8_t*>(wire));
    const auto nibbles = hn::Combine(block, hn::ShiftRight<4>(packed), packed);
    hn::StoreU(hn::And(nibbles, hn::Set(block, 0xf)), block, codes);
#endif
  }
}

// The scale is rounded up, so every multiple rounds to less than kZeroCode.
template <int kBits>
HWY_INLINE ScaleCode choose_scale(float max_difference) {
  constexpr float kScalePerDifference = 1 / (kZeroCode<kBits> - 0.51F);
  if (!(max_difference < kMaxDifference)) [[unlikely]] {
    return kNonFiniteScale;
  }
  const ScaleCode scale_code =
      (std::bit_cast<uint32_t>(max_difference * kScalePerDifference) >> kScaleShift) + 1;
  return scale_code * (max_difference >= kMinDifference ? 1 : 0);
}

template <typename Format, int kBits>
HWY_INLINE void encode_delta(const float* values, size_t stride, ScaleCode scale_code, uint16_t* reference,
                             std::byte* wire) {
  if (scale_code == kNonFiniteScale) [[unlikely]] {
    std::fill_n(reference, stride, kBf16Nan);
    std::memset(wire, 0, stride * kBits / 8);
    return;
  }
  const FloatVector scale = hn::Set(kFloats, decode_scale(scale_code));
  // The differences of a row with a zero scale are far below 1, so they round to zero.
  const FloatVector inverse_scale =
      hn::Set(kFloats, 1 / decode_scale(scale_code == 0 ? kUnitScale : scale_code));
  for (size_t block = 0; block < stride; block += kBlockColumns) {
    uint8_t block_codes[kBlockColumns];
    for (size_t column = block; column < block + kBlockColumns; column += kLaneCount) {
      const FloatVector difference = load_difference(values + column, reference + column);
      const auto codes =
          hn::ConvertTo(kInts, difference * inverse_scale + hn::Set(kFloats, kZeroCode<kBits> + 0.5F));
      add_codes<Format, kBits>(codes, scale, reference + column);
      hn::StoreU(hn::DemoteTo(kBytes, codes), kBytes, block_codes + column - block);
    }
    pack_block<kBits>(block_codes, wire + block * kBits / 8);
  }
}

HWY_INLINE float* get_tile_row(const RowTile& tile, LocalRowId row) {
  return tile.values + (row - tile.rows.begin) * tile.stride;
}

// Finding a scale is one long dependency chain, and so is using it. Separate loops let the processor overlap
// the chains and the cache misses of many rows.
template <typename Format, int kBits>
HWY_NOINLINE void encode_deltas(size_t stride, RowTile tile, std::span<const SlotEntry> entries,
                                EncoderOutput output) {
  auto* references = reinterpret_cast<uint16_t*>(output.references);
  for (const SlotEntry entry : entries) {
    output.scales[entry.slot - output.first_slot] = choose_scale<kBits>(
        find_max_difference(get_tile_row(tile, entry.row), references + entry.slot * stride, stride));
  }
  for (const SlotEntry entry : entries) {
    const size_t index = entry.slot - output.first_slot;
    encode_delta<Format, kBits>(get_tile_row(tile, entry.row), stride, output.scales[index],
                                references + entry.slot * stride,
                                output.wire_rows + index * stride * kBits / 8);
  }
}

template <typename Format, int kBits>
void decode_deltas(const std::byte* wire, std::span<const ScaleCode> scales, size_t stride,
                   uint16_t* reference) {
  for (const ScaleCode scale_code : scales) {
    if (scale_code >= kNonFiniteScale) [[unlikely]] {
      std::fill_n(reference, stride, kBf16Nan);
    } else {
      const FloatVector scale = hn::Set(kFloats, decode_scale(scale_code));
      for (size_t block = 0; block < stride; block += kBlockColumns) {
        uint8_t codes[kBlockColumns];
        unpack_block<kBits>(wire + block * kBits / 8, codes);
        for (size_t lane = 0; lane < kBlockColumns; lane += kLaneCount) {
          add_codes<Format, kBits>(hn::PromoteTo(kInts, hn::LoadU(kBytes, codes + lane)), scale,
                                   reference + block + lane);
        }
      }
    }
    wire += stride * kBits / 8;
    reference += stride;
  }
}

template <typename Format>
void encode_values(const float* values, size_t width, std::byte* wire) {
  using Element = typename Format::Element;
  for (size_t column = 0; column < width; column += kLaneCount) {
    Element elements[kLaneCount];
    Format::store_values(Float32Format::load_values(values + column), elements);
    if (column + kLaneCount <= width) {
      std::memcpy(wire + column * sizeof(Element), elements, sizeof(elements));
    } else {
      std::memcpy(wire + column * sizeof(Element), elements, (width - column) * sizeof(Element));
    }
  }
}

// The views are passed by value, so that stores to the tile cannot alias them.
template <typename Format>
HWY_NOINLINE void add_typed_slot_rows(MatrixView stored, std::span<const SlotEntry> entries, RowTile tile,
                                      const uint8_t* mask) {
  visit_column_count(stored.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (const SlotEntry entry : entries) {
      const auto* row = stored.get_row<typename Format::Element>(entry.slot);
      const size_t offset = (entry.row - tile.rows.begin) * tile.stride;
      float* values = tile.values + offset;
#pragma GCC unroll 4
      for (size_t column = 0; column < column_count; column += kLaneCount) {
        FloatVector term = Format::load_values(row + column);
        if (mask != nullptr) {
          term = hn::IfThenElseZero(load_mask(mask + offset / kMaskColumnsPerByte, column), term);
        }
        Float32Format::store_values(term + Float32Format::load_values(values + column), values + column);
      }
    }
  });
}

}  // namespace

void encode_rows(RowFormat format, const RowTile& tile, std::span<const SlotEntry> entries,
                 const EncoderOutput& output) {
  visit_format(format.get_stored_type(), [&]<typename Format>(Format) {
    if constexpr (std::is_same_v<typename Format::Element, uint16_t>) {
      if (format.is_delta_coded()) {
        const auto encode = format.wire_bits == 4 ? encode_deltas<Format, 4> : encode_deltas<Format, 8>;
        return encode(format.get_stride(), tile, entries, output);
      }
    }
    const size_t wire_bytes = format.get_wire_bytes();
    for (const SlotEntry entry : entries) {
      std::byte* wire = output.wire_rows + (entry.slot - output.first_slot) * wire_bytes;
      encode_values<Format>(get_tile_row(tile, entry.row), format.width, wire);
      if (output.references != nullptr) {
        std::memcpy(output.references + entry.slot * format.get_stored_bytes(), wire, wire_bytes);
      }
    }
  });
}

void decode_rows(RowFormat format, const std::byte* wire, const ScaleCode* scales, size_t row_count,
                 std::byte* stored) {
  if (!format.is_delta_coded()) {
    for (size_t row = 0; row < row_count; ++row) {
      std::copy_n(wire + row * format.get_wire_bytes(), format.get_wire_bytes(),
                  stored + row * format.get_stored_bytes());
    }
    return;
  }
  visit_format(ElementType::kBfloat16, [&]<typename Format>(Format) {
    if constexpr (std::is_same_v<typename Format::Element, uint16_t>) {
      const auto decode = format.wire_bits == 4 ? decode_deltas<Format, 4> : decode_deltas<Format, 8>;
      decode(wire, {scales, row_count}, format.get_stride(), reinterpret_cast<uint16_t*>(stored));
    }
  });
}

void add_slot_rows(const MatrixView& stored, std::span<const SlotEntry> entries, const RowTile& tile,
                   const uint8_t* mask) {
  visit_format(stored.type,
               [&]<typename Format>(Format) { add_typed_slot_rows<Format>(stored, entries, tile, mask); });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {
namespace {

// A one-byte scale is 0 for a zero scale and otherwise its ScaleCode minus 4 times the header byte. This
// header announces two-byte scales instead.
constexpr uint8_t kWideScalesHeader = 255;

HWY_EXPORT(encode_rows);
HWY_EXPORT(decode_rows);
HWY_EXPORT(add_slot_rows);

}  // namespace

void encode_rows(RowFormat format, const RowTile& tile, std::span<const SlotEntry> entries,
                 const EncoderOutput& output) {
  HALOGRAPH_DISPATCH(encode_rows)(format, tile, entries, output);
}

void decode_rows(RowFormat format, const std::byte* wire, const ScaleCode* scales, size_t row_count,
                 std::byte* stored) {
  HALOGRAPH_DISPATCH(decode_rows)(format, wire, scales, row_count, stored);
}

void add_slot_rows(const MatrixView& stored, std::span<const SlotEntry> entries, const RowTile& tile,
                   const uint8_t* mask) {
  HALOGRAPH_DISPATCH(add_slot_rows)(stored, entries, tile, mask);
}

void write_scales(std::span<const ScaleCode> scales, Bytes& output) {
  ScaleCode maximum = 0;
  ScaleCode minimum_less_one = UINT16_MAX;  // Zero wraps around and so does not count.
  for (const ScaleCode scale : scales) {
    maximum = std::max(maximum, scale);
    minimum_less_one = std::min<ScaleCode>(minimum_less_one, scale - 1);
  }
  const int header = maximum == 0 ? 0 : minimum_less_one / 4;
  if (maximum - 4 * header > UINT8_MAX) {
    output.push_back(static_cast<char>(kWideScalesHeader));
    output.append(view_bytes(scales));
    return;
  }
  output.push_back(static_cast<char>(header));
  output.resize(output.size() + scales.size());
  std::ranges::transform(scales, output.end() - std::ssize(scales), [header](ScaleCode scale) {
    return static_cast<char>(scale == 0 ? 0 : scale - 4 * header);
  });
}

void read_scales(ByteReader& reader, std::span<ScaleCode> scales) {
  const auto header = reader.read_value<uint8_t>();
  if (header == kWideScalesHeader) {
    reader.read_bytes(scales.size_bytes()).copy(reinterpret_cast<char*>(scales.data()), scales.size_bytes());
    return;
  }
  std::ranges::transform(reader.read_bytes(scales.size()), scales.begin(), [header](char byte) {
    return static_cast<ScaleCode>(byte == 0 ? 0 : static_cast<uint8_t>(byte) + 4 * header);
  });
}

}  // namespace halograph
#endif
