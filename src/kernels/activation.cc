#include "kernels/activation.h"

#include <cmath>
#include <vector>

#include "common/random.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/activation.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// One 32-bit hash serves two columns: in each block of 32, column j has the low half of hash j and column
// j + 16 has the high half. A column is dropped if its 16 bits are below the threshold.
constexpr uint32_t kHashBlockWidth = 2 * kColumnAlignment;
constexpr uint32_t kColumnMultiplier = 0x9e3779b9;
constexpr uint32_t kFirstMultiplier = 0x21f0aaad;
constexpr uint32_t kSecondMultiplier = 0x735a2d97;

HWY_INLINE uint32_t get_threshold(const Dropout& dropout) {
  return static_cast<uint32_t>(dropout.probability * 0x1p16F) << 16;
}

HWY_INLINE uint32_t hash_node(const Dropout& dropout, InputNodeId node) {
  return mix_bits(dropout.key + node);
}

// Each stage covers all words, so that their latencies overlap.
template <size_t kCount>
HWY_INLINE void mix_words(WordVector (&words)[kCount]) {
#pragma GCC unroll 48
  for (size_t index = 0; index < 3 * kCount; ++index) {
    WordVector& word = words[index % kCount];
    word = hn::Xor(word, index < kCount ? hn::ShiftRight<16>(word) : hn::ShiftRight<15>(word));
    if (index < 2 * kCount) {
      word = hn::Mul(word, hn::Set(kWords, index < kCount ? kFirstMultiplier : kSecondMultiplier));
    }
  }
}

// Hashing the nodes in a loop of their own halves the dependency chain of a row. The result is valid until
// the thread's next call, and unspecified without dropout.
HWY_INLINE const uint32_t* hash_nodes(Dropout dropout, const InputNodeId* nodes, uint32_t row_count) {
  static thread_local std::vector<uint32_t> node_hashes;
  node_hashes.resize(row_count);
  uint32_t* hashes = node_hashes.data();
  if (dropout.probability > 0) {
#pragma omp simd
    for (uint32_t row = 0; row < row_count; ++row) {
      hashes[row] = hash_node(dropout, nodes[row]);
    }
  }
  return hashes;
}

HWY_INLINE WordVector make_column_keys(uint32_t node_hash, size_t first_column) {
  const WordVector lane_keys = hn::Mul(get_lane_indices(), hn::Set(kWords, kColumnMultiplier));
  return hn::Add(hn::Add(lane_keys, hn::Set(kWords, first_column * kColumnMultiplier)),
                 hn::Set(kWords, node_hash));
}

// Covers the columns from block_column + offset on, where `offset` is below kHashBlockWidth.
HWY_INLINE FloatMask find_dropped_columns(uint32_t node_hash, size_t block_column, size_t offset,
                                          uint32_t threshold) {
  WordVector bits[] = {make_column_keys(node_hash, block_column + offset % kColumnAlignment)};
  mix_words(bits);
  return hn::RebindMask(kFloats, hn::Lt(offset < kColumnAlignment ? hn::ShiftLeft<16>(bits[0]) : bits[0],
                                        hn::Set(kWords, threshold)));
}

template <typename Format, bool kHasRelu, bool kHasDropout>
HWY_NOINLINE void activate_typed_rows(MatrixView values, Dropout dropout, const InputNodeId* nodes,
                                      MatrixView output, uint8_t* active_mask) {
  const FloatVector scale = hn::Set(kFloats, dropout.get_scale());
  const uint32_t threshold = get_threshold(dropout);
  const uint32_t* hashes = hash_nodes(dropout, nodes, values.row_count);
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    const size_t pair_end = column_count / kHashBlockWidth * kHashBlockWidth;
    for (uint32_t row = 0; row < values.row_count; ++row) {
      auto* address = output.get_row<typename Format::Element>(row);
      const auto activate_vector = [&, hash = hashes[row]](size_t block, size_t offset) HALOGRAPH_INLINE {
        FloatVector result = hn::LoadU(kFloats, values.get_row(row) + block + offset);
        if constexpr (kHasRelu) {
          const FloatMask is_active = is_positive_or_nan(result);
          result = hn::IfThenElseZero(is_active, result);
          if (active_mask != nullptr) {
            store_mask(is_active, active_mask, block + offset);
          }
        }
        return kHasDropout ? hn::IfThenZeroElse(find_dropped_columns(hash, block, offset, threshold),
                                                hn::Mul(result, scale))
                           : result;
      };
      for (size_t block = 0; block < pair_end; block += kHashBlockWidth) {
        HALOGRAPH_UNROLL
        for (size_t offset = 0; offset < kHashBlockWidth; offset += size_t{2} * kLaneCount) {
          store_vectors<Format, 2>(
              {{activate_vector(block, offset), activate_vector(block, offset + kLaneCount)}},
              address + block + offset);
        }
      }
      for (size_t offset = 0; offset < kColumnAlignment && pair_end < column_count; offset += kLaneCount) {
        Format::store_values(activate_vector(pair_end, offset), address + pair_end + offset);
      }
      active_mask += active_mask != nullptr ? column_count / kMaskColumnsPerByte : 0;
    }
  });
}

template <typename Format>
HWY_NOINLINE void mask_typed_gradient(MatrixView output, float scale, MatrixView gradient) {
  using Bits = hwy::UnsignedFromSize<sizeof(typename Format::Element)>;
  constexpr hn::Rebind<Bits, decltype(kFloats)> kElements;
  for (uint32_t row = 0; row < gradient.row_count; ++row) {
    const auto* activations = output.get_row<Bits>(row);
    float* values = gradient.get_row(row);
#pragma GCC unroll 4
    for (size_t column = 0; column < gradient.column_count; column += kLaneCount) {
      WordVector bits;
      if constexpr (sizeof(Bits) < sizeof(uint32_t)) {
        bits = hn::PromoteTo(kWords, hn::LoadU(kElements, activations + column));
      } else {
        bits = hn::LoadU(kElements, activations + column);
      }
      const auto is_kept = hn::RebindMask(kFloats, hn::Ne(bits, hn::Zero(kWords)));
      const FloatVector result = hn::Mul(hn::LoadU(kFloats, values + column), hn::Set(kFloats, scale));
      hn::StoreU(hn::IfThenElseZero(is_kept, result), kFloats, values + column);
    }
  }
}

HWY_NOINLINE void rectify_rows(MatrixView values, float factor, MatrixView output) {
  const FloatVector factors = hn::Set(kFloats, kRectifiedFactor * factor);
  convert_to_codes<Float32Format, Rounding::kRectified>(values, output,
                                                        [&](auto vectors, size_t /*row*/) HALOGRAPH_INLINE {
                                                          HALOGRAPH_UNROLL
                                                          for (FloatVector& part : vectors.parts) {
                                                            part = hn::Mul(part, factors);
                                                          }
                                                          return vectors;
                                                        });
}

HWY_INLINE void record_active_codes(const uint8_t* codes, size_t count, uint8_t* active_mask) {
  size_t index = 0;
#ifdef HALOGRAPH_X86
  constexpr hn::Repartition<uint8_t, decltype(kFloats)> kBytes;
#pragma GCC unroll 4
  for (; index + hn::MaxLanes(kBytes) <= count; index += hn::MaxLanes(kBytes)) {
    hn::StoreMaskBits(kBytes, hn::Ne(hn::LoadU(kBytes, codes + index), hn::Zero(kBytes)),
                      active_mask + index / kMaskColumnsPerByte);
  }
#endif
  for (; index < count; index += kLaneCount) {
    store_mask(is_positive_or_nan(Uint8Format::load_values(codes + index)), active_mask, index);
  }
}

// Covers kColumnAlignment codes from `offset` on, which is 0 or that count.
HWY_INLINE void drop_half_block(uint32_t node_hash, size_t block_column, size_t offset, uint32_t threshold,
                                uint8_t* codes) {
  for (const size_t end = offset + kColumnAlignment; offset < end; offset += kLaneCount) {
    const FloatMask is_removed = find_dropped_columns(node_hash, block_column, offset, threshold);
    Uint8Format::store_values(hn::IfThenZeroElse(is_removed, Uint8Format::load_values(codes + offset)),
                              codes + offset);
  }
}

#ifdef HALOGRAPH_X86
// Covers kHashBlockWidth codes. It compares both halves of the `hashes` at once, and restores the column
// order.
HWY_INLINE void drop_hashed_codes(const WordVector* hashes, uint32_t threshold, uint8_t* codes) {
  const auto thresholds = hn::Set(kShorts, static_cast<int16_t>(threshold >> 16)).raw;
#if HWY_TARGET == HWY_AVX3
  static constexpr uint16_t kOrder[] = {0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30,
                                        1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31};
  const __m512i halves = _mm512_permutexvar_epi16(load_words(kOrder).raw, hashes[0].raw);
  _mm256_mask_storeu_epi8(codes, _mm512_cmplt_epu16_mask(halves, thresholds), _mm256_setzero_si256());
#else
  const auto compare_halves = [&](WordVector halves) HALOGRAPH_INLINE {
    return _mm256_cmpeq_epi16(_mm256_max_epu16(halves.raw, thresholds), halves.raw);
  };
  const __m256i byte_order =
      _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15));
  const __m256i is_kept = _mm256_permutevar8x32_epi32(
      _mm256_shuffle_epi8(_mm256_packs_epi16(compare_halves(hashes[0]), compare_halves(hashes[1])),
                          byte_order),
      _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(codes), _mm256_and_si256(is_kept, load_words(codes).raw));
#endif
}
#endif

// Covers kHashBlockWidth codes of each row.
template <size_t kRowCount>
HWY_INLINE void drop_block(const uint32_t* node_hashes, size_t block_column, uint32_t threshold,
                           uint8_t* codes, size_t stride) {
#ifdef HALOGRAPH_X86
  constexpr size_t kVectorsPerRow = kColumnAlignment / kLaneCount;
  WordVector hashes[kRowCount * kVectorsPerRow];
  HALOGRAPH_UNROLL
  for (size_t index = 0; index < kRowCount * kVectorsPerRow; ++index) {
    hashes[index] = make_column_keys(node_hashes[index / kVectorsPerRow],
                                     block_column + index % kVectorsPerRow * kLaneCount);
  }
  mix_words(hashes);
  HALOGRAPH_UNROLL
  for (size_t row = 0; row < kRowCount; ++row, codes += stride) {
    drop_hashed_codes(hashes + row * kVectorsPerRow, threshold, codes);
  }
#else
  for (size_t row = 0; row < kRowCount; ++row, codes += stride) {
    drop_half_block(node_hashes[row], block_column, 0, threshold, codes);
    drop_half_block(node_hashes[row], block_column, kColumnAlignment, threshold, codes);
  }
#endif
}

}  // namespace

void drop_codes(MatrixView output, Dropout dropout, const InputNodeId* nodes, uint8_t* active_mask) {
  check_invariant(output.type == ElementType::kUint8 && output.is_contiguous(),
                  "quantized activations are contiguous");
  if (active_mask != nullptr) {
    record_active_codes(output.get_row<uint8_t>(0), output.get_bytes().size(), active_mask);
  }
  if (dropout.probability == 0) {
    return;
  }
  const uint32_t threshold = get_threshold(dropout);
  const uint32_t* hashes = hash_nodes(dropout, nodes, output.row_count);
  constexpr size_t kBlockRowCount = kHas32Registers ? 16 : 4;
  const size_t pair_end = size_t{output.column_count} / kHashBlockWidth * kHashBlockWidth;
  const size_t block_end = output.row_count / kBlockRowCount * kBlockRowCount;
  for (size_t row = 0; row < block_end; row += kBlockRowCount) {
    get_prefetch_queue().prefetch_lines<kBlockRowCount / 2>();
    for (size_t column = 0; column < pair_end; column += kHashBlockWidth) {
      drop_block<kBlockRowCount>(hashes + row, column, threshold, output.get_row<uint8_t>(row) + column,
                                 output.stride);
    }
  }
  for (size_t row = block_end; row < output.row_count; ++row) {
    for (size_t column = 0; column < pair_end; column += kHashBlockWidth) {
      drop_block<1>(hashes + row, column, threshold, output.get_row<uint8_t>(row) + column, 0);
    }
  }
  for (size_t row = 0; row < output.row_count && pair_end < output.column_count; ++row) {
    drop_half_block(hashes[row], pair_end, 0, threshold, output.get_row<uint8_t>(row) + pair_end);
  }
}

void activate_rows(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                   const MatrixView& output, uint8_t* active_mask) {
  const auto activate = [&]<typename Format>(Format) {
    (dropout.probability == 0
         ? activate_typed_rows<Format, true, false>
         : activate_typed_rows<Format, true, true>)(values, dropout, nodes, output, active_mask);
  };
  if (output.type == ElementType::kUint8) {
    rectify_rows(values, dropout.get_scale() / output.scale, output);
    drop_codes(output, dropout, nodes, active_mask);
  } else {
    visit_format<FastBfloat16Format>(output.type, activate);
  }
}

void drop_values(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes) {
  activate_typed_rows<Float32Format, false, true>(values, dropout, nodes, values, nullptr);
}

void rescale_codes(MatrixView output, float new_scale) {
  const float ratio = output.scale / new_scale;
  // In 15 fractional bits. With a scale of NaN, only the mask matters.
  const auto fraction =
      static_cast<int16_t>(ratio < 1 ? std::min(std::round(ratio * 0x1p15F), float{INT16_MAX}) : INT16_MAX);
  const auto rescale_vector = [&](auto shorts, uint8_t* address) HALOGRAPH_INLINE {
    const hn::Rebind<uint8_t, decltype(shorts)> bytes;
    const auto codes = hn::PromoteTo(shorts, hn::LoadU(bytes, address));
    const auto products = hn::MulFixedPoint15(codes, hn::Set(shorts, fraction));
    hn::StoreU(hn::DemoteTo(bytes, hn::Max(products, hn::Min(codes, hn::Set(shorts, 1)))), bytes, address);
  };
  visit_code_vectors(output, [&]<typename Tag>(Tag /*tag*/, size_t offset) HALOGRAPH_INLINE {
    constexpr hn::CappedTag<int16_t, hn::MaxLanes(Tag())> kCodes;
    rescale_vector(kCodes, output.get_row<uint8_t>(0) + offset);
    if constexpr (hn::MaxLanes(kCodes) < hn::MaxLanes(Tag())) {
      rescale_vector(kCodes, output.get_row<uint8_t>(0) + offset + hn::MaxLanes(kCodes));
    }
  });
}

void mask_gradient(const Dropout& dropout, const MatrixView& output, const MatrixView& gradient) {
  const bool is_flat = output.is_contiguous() && gradient.is_contiguous();
  visit_any_format(output.type, [&]<typename Format>(Format) {
    mask_typed_gradient<Format>(is_flat ? output.get_flattened() : output, dropout.get_scale(),
                                is_flat ? gradient.get_flattened() : gradient);
  });
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(activate_rows);
HWY_EXPORT(drop_codes);
HWY_EXPORT(drop_values);
HWY_EXPORT(rescale_codes);
HWY_EXPORT(mask_gradient);

bool is_dropped(const Dropout& dropout, InputNodeId node, uint32_t column) {
  using namespace HWY_NAMESPACE;
  const bool uses_high_half = (column & kColumnAlignment) != 0;
  uint32_t bits = hash_node(dropout, node) + (column & ~kColumnAlignment) * kColumnMultiplier;
  bits = (bits ^ (bits >> 16)) * kFirstMultiplier;
  bits = (bits ^ (bits >> 15)) * kSecondMultiplier;
  bits ^= bits >> 15;
  return (uses_high_half ? bits : bits << 16) < get_threshold(dropout);
}

void apply_relu_and_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                            const MatrixView& output, uint8_t* active_mask) {
  HALOGRAPH_DISPATCH(activate_rows)(values, dropout, nodes, output, active_mask);
}

void apply_dropout(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes) {
  if (dropout.probability > 0) {
    HALOGRAPH_DISPATCH(drop_values)(values, dropout, nodes);
  }
}

void apply_dropout_to_codes(const MatrixView& output, const Dropout& dropout, const InputNodeId* nodes,
                            uint8_t* active_mask) {
  HALOGRAPH_DISPATCH(drop_codes)(output, dropout, nodes, active_mask);
}

void rescale_activations(const MatrixView& output, float new_scale) {
  HALOGRAPH_DISPATCH(rescale_codes)(output, new_scale);
}

void apply_activation_derivative(const Dropout& dropout, const MatrixView& output,
                                 const MatrixView& gradient) {
  HALOGRAPH_DISPATCH(mask_gradient)(dropout, output, gradient);
}

}  // namespace halograph
#endif
