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

template <bool kHasRelu, bool kHasDropout>
HWY_NOINLINE void transform_rows(MatrixView values, Dropout dropout, const InputNodeId* nodes,
                                 MatrixView output, uint8_t* active_mask) {
  const FloatVector scale = hn::Set(kFloats, dropout.get_scale());
  const uint32_t threshold = get_threshold(dropout);
  const uint32_t* hashes = hash_nodes(dropout, nodes, values.row_count);
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    const size_t pair_end = column_count / kHashBlockWidth * kHashBlockWidth;
    for (uint32_t row = 0; row < values.row_count; ++row) {
      prefetch_during_row(row, column_count, kHasDropout ? 4 : 1);
      float* address = output.get_row(row);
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
          store_vectors<Float32Format, 2>(
              {{activate_vector(block, offset), activate_vector(block, offset + kLaneCount)}},
              address + block + offset);
        }
      }
      for (size_t offset = 0; offset < kColumnAlignment && pair_end < column_count; offset += kLaneCount) {
        Float32Format::store_values(activate_vector(pair_end, offset), address + pair_end + offset);
      }
      active_mask += active_mask != nullptr ? column_count / kMaskColumnsPerByte : 0;
    }
  });
}

HWY_NOINLINE void mask_gradient_rows(MatrixView output, float scale, MatrixView gradient) {
  for (uint32_t row = 0; row < gradient.row_count; ++row) {
    const float* activations = output.get_row(row);
    float* values = gradient.get_row(row);
#pragma GCC unroll 4
    for (size_t column = 0; column < gradient.column_count; column += kLaneCount) {
      const WordVector bits = load_words(activations + column);
      const auto is_kept = hn::RebindMask(kFloats, hn::Ne(bits, hn::Zero(kWords)));
      const FloatVector result = hn::Mul(hn::LoadU(kFloats, values + column), hn::Set(kFloats, scale));
      hn::StoreU(hn::IfThenElseZero(is_kept, result), kFloats, values + column);
    }
  }
}

}  // namespace

void activate_rows(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes,
                   const MatrixView& output, uint8_t* active_mask) {
  (dropout.probability == 0 ? transform_rows<true, false>
                            : transform_rows<true, true>)(values, dropout, nodes, output, active_mask);
}

void drop_values(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes) {
  transform_rows<false, true>(values, dropout, nodes, values, nullptr);
}

void mask_gradient(const Dropout& dropout, const MatrixView& output, const MatrixView& gradient) {
  const bool is_flat = output.is_contiguous() && gradient.is_contiguous();
  mask_gradient_rows(is_flat ? output.get_flattened() : output, dropout.get_scale(),
                     is_flat ? gradient.get_flattened() : gradient);
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(activate_rows);
HWY_EXPORT(drop_values);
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

void apply_activation_derivative(const Dropout& dropout, const MatrixView& output,
                                 const MatrixView& gradient) {
  HALOGRAPH_DISPATCH(mask_gradient)(dropout, output, gradient);
}

}  // namespace halograph
#endif
