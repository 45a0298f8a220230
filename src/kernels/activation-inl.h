// ReLU and dropout on values in registers. Highway includes this file once per instruction set.
#if defined(HALOGRAPH_KERNELS_ACTIVATION_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef HALOGRAPH_KERNELS_ACTIVATION_INL_H
#undef HALOGRAPH_KERNELS_ACTIVATION_INL_H
#else
#define HALOGRAPH_KERNELS_ACTIVATION_INL_H
#endif

#include <vector>

#include "common/random.h"
#include "kernels/activation.h"
#include "kernels/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

// One 32-bit hash serves two columns: in each block of 32, column j has the low half of hash j and column
// j + 16 has the high half. A column is dropped if its 16 bits are below the threshold.
constexpr uint32_t kHashBlockWidth = 2 * kColumnAlignment;
constexpr uint32_t kColumnMultiplier = 0x9e3779b9;
constexpr uint32_t kFirstMultiplier = 0x21f0aaad;
constexpr uint32_t kSecondMultiplier = 0x735a2d97;
// The vectors in half a block.
constexpr uint32_t kHashVectorCount = kColumnAlignment / kLaneCount;

HWY_INLINE uint32_t get_threshold(const Dropout& dropout) {
  return static_cast<uint32_t>(dropout.probability * 0x1p16F) << 16;
}

HWY_INLINE uint32_t hash_node(const Dropout& dropout, InputNodeId node) {
  return mix_bits(dropout.key + node);
}

// Hashing the nodes in a loop of their own halves the dependency chain of a row.
HWY_INLINE const uint32_t* hash_nodes(const ActivationOutput output) {
  static thread_local std::vector<uint32_t> node_hashes;
  node_hashes.resize(output.rows.row_count);
  uint32_t* hashes = node_hashes.data();
#pragma omp simd
  for (uint32_t row = 0; row < output.rows.row_count; ++row) {
    hashes[row] = hash_node(output.dropout, output.nodes[row]);
  }
  return hashes;
}

HWY_INLINE WordVector mix_lanes(WordVector bits) {
  bits = hn::Mul(hn::Xor(bits, hn::ShiftRight<16>(bits)), hn::Set(kWords, kFirstMultiplier));
  bits = hn::Mul(hn::Xor(bits, hn::ShiftRight<15>(bits)), hn::Set(kWords, kSecondMultiplier));
  return hn::Xor(bits, hn::ShiftRight<15>(bits));
}

// The hashes of kLaneCount columns from `first_column` on, in the first half of a block.
HWY_INLINE WordVector hash_columns(uint32_t node_hash, size_t first_column) {
  const WordVector keys = hn::Add(hn::Mul(get_lane_indices(), hn::Set(kWords, kColumnMultiplier)),
                                  hn::Set(kWords, first_column * kColumnMultiplier));
  return mix_lanes(hn::Add(keys, hn::Set(kWords, node_hash)));
}

// Writes an ActivationOutput, except for its `values`. A thread may use only its latest object.
class ActivationWriter {
 public:
  HWY_INLINE explicit ActivationWriter(const ActivationOutput& output)
      : output_(output),
        scale_(output.dropout.get_scale()),
        threshold_(get_threshold(output.dropout)),
        node_hashes_(output.dropout.probability > 0 ? hash_nodes(output) : nullptr) {}

  // `values` are a block of kHashBlockWidth columns from `column` on, or the first half of one.
  template <bool kHasRelu = true, uint32_t kCount>
  HWY_INLINE void write_block(FloatVector (&values)[kCount], size_t row, size_t column) const {
    if (output_.active_mask != nullptr) {
      uint8_t* row_mask = output_.active_mask + row * (output_.rows.column_count / kMaskColumnsPerByte);
      HALOGRAPH_UNROLL
      for (size_t part = 0; part < kCount; ++part) {
        store_mask(is_positive_or_nan(values[part]), row_mask, column + part * kLaneCount);
      }
    }
    HALOGRAPH_UNROLL
    for (FloatVector& part : values) {
      part = kHasRelu ? hn::IfThenElseZero(is_positive_or_nan(part), part) : part;
    }
    if (node_hashes_ != nullptr) {
      drop_columns(values, node_hashes_[row] + column * kColumnMultiplier);
    }
    const size_t offset = row * output_.rows.stride + column;
    if (output_.cached_rows != nullptr) {
      store_block(values, output_.cached_rows + offset, /*bypasses_cache=*/false);
    }
    store_block(values, output_.rows.get_row(0) + offset, output_.bypasses_cache);
  }

 private:
  template <uint32_t kCount>
  HWY_INLINE void drop_columns(FloatVector (&values)[kCount], uint32_t block_key) const {
    HALOGRAPH_UNROLL
    for (uint32_t index = 0; index < kHashVectorCount; ++index) {
      const WordVector bits = hash_columns(block_key, size_t{index} * kLaneCount);
      HALOGRAPH_UNROLL
      for (uint32_t part = index; part < kCount; part += kHashVectorCount) {
        const auto is_removed =
            hn::Lt(part == index ? hn::ShiftLeft<16>(bits) : bits, hn::Set(kWords, threshold_));
        values[part] = hn::IfThenZeroElse(hn::RebindMask(kFloats, is_removed),
                                          hn::Mul(values[part], hn::Set(kFloats, scale_)));
      }
    }
  }

  ActivationOutput output_;
  float scale_;
  uint32_t threshold_;
  const uint32_t* node_hashes_;  // null without dropout
};

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
