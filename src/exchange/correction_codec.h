// Codes rows as sampled, dithered corrections of a cache that both ends keep
// (docs/design/exchange.md#corrected-rows).
//
// Over the choice of the key, a decoded row's expectation is the fresh row, and the mean square of its errors
// is at most error_bound^2. Every function gives the same bits on every instruction set.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace halograph {

// The decoder reads up to this many bytes after a payload.
constexpr size_t kPayloadSlackBytes = 64;

// A smaller bound could make the codec's intermediate values subnormal, and a larger one infinite.
constexpr float kMinErrorBound = 0x1p-100F;
constexpr float kMaxErrorBound = 0x1p100F;

// Consecutive rows of one frame. Both matrices have pad_column_count(width) columns without gaps. The values
// in their padding columns have no effect.
struct CorrectedRows {
  uint32_t width = 0;
  float error_bound = 0;  // 0, which sends exact rows, or from kMinErrorBound to kMaxErrorBound
  uint64_t key = 0;       // of the frame
  uint32_t first_row = 0;
  std::span<uint8_t> symbols;  // one per row; see correction_symbols.h
  float* values = nullptr;     // the fresh rows for the encoder, and the rows to use from the decoder
  uint16_t* cache = nullptr;   // bf16
};

struct EncodedRows {
  size_t payload_size = 0;
  double squared_errors = 0;  // of the decoded values, in units of error_bound^2
};

// Sets the symbols and updates the cache. `payload` has the size of rows.values, and may be its memory.
EncodedRows encode_corrections(const CorrectedRows& rows, std::byte* payload);

// The size of the rows' payload. Throws kCorruption for an unknown symbol.
size_t validate_symbols(std::span<const uint8_t> symbols, uint32_t width);

// Sets the values, and updates the cache as the encoder did. The symbols are valid.
void decode_corrections(const CorrectedRows& rows, const std::byte* payload);

}  // namespace halograph
