// The wire and storage formats of exchanged rows.
//
// With 4 or 8 bits, both ends keep the same reference row in bf16. The wire carries the difference from it
// as signed integers times one scale, so the next frame corrects the quantization error of this one. With 16
// or 32 bits, the wire carries the row itself. Every result is bit-identical on every instruction set.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "exchange/slot_index.h"
#include "kernels/matrix.h"
#include "model/boundary.h"

namespace halograph {

struct RowFormat {
  uint32_t width = 0;
  uint32_t wire_bits = 32;

  bool is_delta_coded() const { return wire_bits < 16; }
  // The width with its zero padding.
  size_t get_stride() const { return pad_column_count(width); }
  ElementType get_stored_type() const {
    return wire_bits == 32 ? ElementType::kFloat32 : ElementType::kBfloat16;
  }
  size_t get_stored_bytes() const { return get_stride() * get_element_size(get_stored_type()); }
  // Without the scale.
  size_t get_wire_bytes() const { return (is_delta_coded() ? get_stride() : width) * wire_bits / 8; }
};

// The 8 exponent bits and the 2 leading mantissa bits of a non-negative fp32 scale. An exponent of 255 marks
// a row with a non-finite value, which decodes to NaN in every column.
using ScaleCode = uint16_t;

// The arrays that encode_rows writes, with one row per slot.
struct EncoderOutput {
  std::byte* references = nullptr;  // from slot 0; may be null unless the format is delta coded
  SlotId first_slot = 0;            // of the next two
  std::byte* wire_rows = nullptr;
  ScaleCode* scales = nullptr;
};

// Encodes row entry.row of `tile` into entry.slot for each entry, and updates the slot's reference to what
// decode_rows will produce. The slots are distinct.
void encode_rows(RowFormat format, const RowTile& tile, std::span<const SlotEntry> entries,
                 const EncoderOutput& output);

// Applies `row_count` consecutive wire rows to consecutive stored rows. `scales` is read only if the format
// is delta coded.
void decode_rows(RowFormat format, const std::byte* wire, const ScaleCode* scales, size_t row_count,
                 std::byte* stored);

// Adds row entry.slot of `stored` to row entry.row of `tile`, for each entry. Unless `mask` is null, it is a
// bit mask of the tile that selects the elements.
void add_slot_rows(const MatrixView& stored, std::span<const SlotEntry> entries, const RowTile& tile,
                   const uint8_t* mask);

// Writes one byte, then one byte per scale, or two if the scales span more than 63 octaves.
void write_scales(std::span<const ScaleCode> scales, Bytes& output);
void read_scales(ByteReader& reader, std::span<ScaleCode> scales);

}  // namespace halograph
