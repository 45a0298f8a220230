#include "kernels/activation.h"

#include <algorithm>
#include <vector>

#include "common/random.h"

#ifndef HALOGRAPH_KERNELS_DROPOUT_HASH
#define HALOGRAPH_KERNELS_DROPOUT_HASH
namespace halograph {
namespace {

// One 32-bit hash serves two columns: in each block of 32, column j has the low half of hash j and column
// j + 16 has the high half. A column is dropped if its 16 bits are below the threshold.
constexpr uint32_t kHashBlockWidth = 2 * kColumnAlignment;
constexpr uint32_t kColumnMultiplier = 0x9e3779b9;
constexpr uint32_t kFirstMultiplier = 0x21f0aaad;
constexpr uint32_t kSecondMultiplier = 0x735a2d97;

uint32_t get_threshold(const Dropout& dropout) {
  return static_cast<uint32_t>(dropout.probability * 0x1p16F) << 16;
}

uint32_t hash_node(const Dropout& dropout, InputNodeId node) { return mix_bits(dropout.key + node); }

}  // namespace
}  // namespace halograph
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/activation.cc"
#include <hwy/foreach_target.h>

#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

HWY_INLINE WordVector mix_words(WordVector words) {
  words = hn::Mul(hn::Xor(words, hn::ShiftRight<16>(words)), hn::Set(kWords, kFirstMultiplier));
  words = hn::Mul(hn::Xor(words, hn::ShiftRight<15>(words)), hn::Set(kWords, kSecondMultiplier));
  return hn::Xor(words, hn::ShiftRight<15>(words));
}

HWY_INLINE auto is_positive_or_nan(FloatVector values) {
#if HWY_TARGET == HWY_AVX3
  return FloatMask{_mm512_cmp_ps_mask(values.raw, _mm512_setzero_ps(), _CMP_NLE_UQ)};
#elif HWY_TARGET == HWY_AVX2
  return FloatMask{_mm256_cmp_ps(values.raw, _mm256_setzero_ps(), _CMP_NLE_UQ)};
#else
  return hn::Not(hn::Le(values, hn::Zero(kFloats)));
#endif
}

template <typename Format, bool kHasRelu, bool kHasDropout>
HWY_NOINLINE void activate_typed_rows(MatrixView values, Dropout dropout, const InputNodeId* nodes,
                                      MatrixView output, uint8_t* active_mask) {
  const FloatVector scale = hn::Set(kFloats, dropout.get_scale() / output.scale);
  const WordVector threshold = hn::Set(kWords, get_threshold(dropout));
  const WordVector lane_keys = hn::Mul(get_lane_indices(), hn::Set(kWords, kColumnMultiplier));
  // The upper halves of `random_bits` decide.
  const auto activate_vector = [&](const float* input, size_t column,
                                   WordVector random_bits) HALOGRAPH_INLINE {
    const FloatVector original = hn::LoadU(kFloats, input + column);
    FloatVector result = kHasDropout || kIsQuantized<Format> ? hn::Mul(original, scale) : original;
    if constexpr (kIsQuantized<Format>) {
      result = hn::Max(result, hn::Set(kFloats, 1));
    }
    if constexpr (kHasRelu) {
      const auto is_active = is_positive_or_nan(original);
      result = hn::IfThenElseZero(is_active, result);
      if (active_mask != nullptr) {
        store_mask(is_active, active_mask, column);
      }
    }
    return kHasDropout ? hn::IfThenZeroElse(hn::RebindMask(kFloats, hn::Lt(random_bits, threshold)), result)
                       : result;
  };
  // Hashing the nodes in a loop of their own halves the dependency chain of a row.
  static thread_local std::vector<uint32_t> node_hashes;
  node_hashes.resize(values.row_count);
  uint32_t* hashes = node_hashes.data();
  if constexpr (kHasDropout) {
#pragma omp simd
    for (uint32_t row = 0; row < values.row_count; ++row) {
      hashes[row] = hash_node(dropout, nodes[row]);
    }
  }
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    const size_t pair_end = column_count / kHashBlockWidth * kHashBlockWidth;
    for (uint32_t row = 0; row < values.row_count; ++row) {
      const float* input = values.get_row(row);
      auto* address = output.get_row<typename Format::Element>(row);
      WordVector keys = hn::Add(lane_keys, hn::Set(kWords, hashes[row]));
      const auto hash_columns = [&](size_t offset) HALOGRAPH_INLINE {
        return mix_words(hn::Add(keys, hn::Set(kWords, offset * kColumnMultiplier)));
      };
      for (size_t block = 0; block < pair_end; block += kHashBlockWidth) {
        HALOGRAPH_UNROLL
        for (size_t offset = 0; offset < kColumnAlignment; offset += kLaneCount) {
          const size_t column = block + offset;
          const WordVector bits = hash_columns(offset);
          const FloatVector first = activate_vector(input, column, hn::ShiftLeft<16>(bits));
          const FloatVector second = activate_vector(input, column + kColumnAlignment, bits);
          if constexpr (kLaneCount == kColumnAlignment) {
            store_vectors<Format, 2>({{first, second}}, address + column);
          } else {
            Format::store_values(first, address + column);
            Format::store_values(second, address + column + kColumnAlignment);
          }
        }
        keys = hn::Add(keys, hn::Set(kWords, kHashBlockWidth * kColumnMultiplier));
      }
      for (size_t column = pair_end; column < column_count; column += kLaneCount) {
        const WordVector bits = hash_columns(column - pair_end);
        Format::store_values(activate_vector(input, column, hn::ShiftLeft<16>(bits)), address + column);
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

}  // namespace

void activate_rows(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                   const MatrixView& output, uint8_t* active_mask) {
  const auto activate = [&]<typename Format>(Format) {
    (dropout.probability == 0
         ? activate_typed_rows<Format, true, false>
         : activate_typed_rows<Format, true, true>)(values, dropout, nodes, output, active_mask);
  };
  if (output.type == ElementType::kUint8) {
    activate(Uint8Format());
  } else {
    visit_format<FastBfloat16Format>(output.type, activate);
  }
}

void drop_values(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes) {
  activate_typed_rows<Float32Format, false, true>(values, dropout, nodes, values, nullptr);
}

void rescale_codes(MatrixView output, float new_scale) {
  const FloatVector ratio = hn::Set(kFloats, output.scale / new_scale);
  for (uint32_t row = 0; row < output.row_count; ++row) {
    visit_column_groups(output.column_count, [&]<uint32_t kCount>(size_t column) HALOGRAPH_INLINE {
      uint8_t* address = output.get_row<uint8_t>(row) + column;
      Vectors<kCount> codes = load_vectors<Uint8Format, kCount>(address);
      HALOGRAPH_UNROLL
      for (FloatVector& part : codes.parts) {
        part = hn::Max(hn::Mul(part, ratio), hn::Min(part, hn::Set(kFloats, 1)));
      }
      store_vectors<Uint8Format>(codes, address);
    });
  }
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
HWY_EXPORT(drop_values);
HWY_EXPORT(rescale_codes);
HWY_EXPORT(mask_gradient);

bool is_dropped(const Dropout& dropout, InputNodeId node, uint32_t column) {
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

void rescale_activations(const MatrixView& output, float new_scale) {
  HALOGRAPH_DISPATCH(rescale_codes)(output.is_contiguous() ? output.get_flattened() : output, new_scale);
}

void apply_activation_derivative(const Dropout& dropout, const MatrixView& output,
                                 const MatrixView& gradient) {
  HALOGRAPH_DISPATCH(mask_gradient)(dropout, output, gradient);
}

}  // namespace halograph
#endif
