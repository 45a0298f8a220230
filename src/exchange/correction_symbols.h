// The byte that describes a row in a frame of the corrected exchange.
//
// Magnitudes are in units of the error bound. A row's *peak* is the largest magnitude of its residual, which
// is the fresh row minus the cached one. A *peak code* rounds that up to two mantissa bits, and counts from
// kMinPeak.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace halograph {

constexpr uint8_t kCachedSymbol = 0;  // The row is not sent.
constexpr uint8_t kZeroSymbol = 1;    // It is all zeros, and has no payload.
constexpr uint8_t kExactSymbol = 2;   // Its payload is fp32.

constexpr uint32_t kMinCodeBits = 2;
constexpr uint32_t kMaxCodeBits = 16;

constexpr float kMinPeak = 0x1p-4F;
constexpr int kPeakCodeShift = 21;
constexpr uint32_t kPeakCodeBase = std::bit_cast<uint32_t>(kMinPeak) >> kPeakCodeShift;
// The next peak would need more than kMaxCodeBits.
constexpr uint32_t kMaxPeakCode = 82;

// A row is sent with the probability 2^-shift. That is below 1 only for a peak below kMaxSampledPeak.
constexpr uint32_t kMaxSamplingShift = 3;
constexpr float kMaxSampledPeak = 8;
constexpr uint32_t kMaxSampledPeakCode =
    (std::bit_cast<uint32_t>(kMaxSampledPeak) >> kPeakCodeShift) - kPeakCodeBase;

// By shift, the symbol of peak code 0.
constexpr std::array<uint8_t, kMaxSamplingShift + 1> kFirstCodedSymbols = {3, 96, 128, 160};

struct SymbolFormat {
  bool is_valid = false;
  uint8_t bits_per_value = 0;
  // These are 0 unless the payload has codes.
  float interval = 0;  // between the values of consecutive codes
  float inverse_interval = 0;
  float gain = 0;         // the inverse of the probability
  float offset_base = 0;  // half the largest code, less 1.5
};

// Uses the fewest bits for which the variance of the dithered rounding, interval^2 / 12, is at most 1.
constexpr SymbolFormat make_coded_format(uint32_t peak_code, uint32_t sampling_shift) {
  const double peak = std::bit_cast<float>((kPeakCodeBase + peak_code) << kPeakCodeShift);
  for (uint8_t bits = kMinCodeBits; bits <= kMaxCodeBits; ++bits) {
    if (const double interval = 2 * peak / ((1 << bits) - 1); interval * interval <= 12) {
      return {true,
              bits,
              static_cast<float>(interval),
              static_cast<float>(1 / interval),
              static_cast<float>(1 << sampling_shift),
              static_cast<float>((1 << (bits - 1)) - 2)};
    }
  }
  return {};
}

static_assert(make_coded_format(kMaxPeakCode, 0).is_valid &&
              !make_coded_format(kMaxPeakCode + 1, 0).is_valid);

inline constexpr std::array<SymbolFormat, 256> kSymbolFormats = [] {
  std::array<SymbolFormat, 256> formats;
  formats[kCachedSymbol] = formats[kZeroSymbol] = {true, 0};
  formats[kExactSymbol] = {true, 32};
  for (uint32_t shift = 0; shift <= kMaxSamplingShift; ++shift) {
    for (uint32_t code = 0; code <= (shift == 0 ? kMaxPeakCode : kMaxSampledPeakCode); ++code) {
      formats[kFirstCodedSymbols[shift] + code] = make_coded_format(code, shift);
    }
  }
  return formats;
}();

// By peak code, the variance of the dithered rounding. The last one lets no row be sampled.
inline constexpr std::array<float, kMaxSampledPeakCode + 2> kSampledVariances = [] {
  std::array<float, kMaxSampledPeakCode + 2> variances{};
  for (uint32_t code = 0; code <= kMaxSampledPeakCode; ++code) {
    variances[code] = make_coded_format(code, 0).interval * make_coded_format(code, 0).interval / 12;
  }
  variances.back() = 1;
  return variances;
}();

constexpr size_t get_payload_size(uint8_t symbol, size_t width) {
  return (kSymbolFormats[symbol].bits_per_value * width + 7) / 8;
}

}  // namespace halograph
