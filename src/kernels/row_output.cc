#include "kernels/row_output.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/row_output.cc"
#include <hwy/foreach_target.h>

#include "kernels/strips-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

void finish_rows(const float* rows, size_t row_count, RowOutput output) {
  const auto finish_group = [&]<size_t kRowCount>(size_t first_row) HALOGRAPH_INLINE {
    for (size_t column = 0; column < output.column_count; column += kColumnAlignment) {
      FloatVector block[kRowCount][kLineVectorCount];
      visit_block<kRowCount, kLineVectorCount>([&](size_t row, size_t part) HALOGRAPH_INLINE {
        block[row][part] =
            hn::LoadU(kFloats, rows + (first_row + row) * output.column_count + column + part * kLaneCount);
      });
      finish_block(block, [&](size_t row) HALOGRAPH_INLINE { return first_row + row; }, column, output);
    }
  };
  constexpr size_t kGroupRowCount = kLaneCount > 1 ? 4 : 1;
  size_t row = 0;
  for (; row + kGroupRowCount <= row_count; row += kGroupRowCount) {
    finish_group.template operator()<kGroupRowCount>(row);
  }
  for (; row < row_count; ++row) {
    finish_group.template operator()<1>(row);
  }
}

void measure_columns(const float* rows, size_t row_count, size_t column_count, float* maxima) {
  constexpr size_t kBatchSize = 8;
  for (size_t first_row = 0; first_row < row_count; first_row += kBatchSize) {
    const size_t end_row = std::min(first_row + kBatchSize, row_count);
    for (size_t column = 0; column < column_count; column += kLaneCount) {
      IntegerVector magnitudes = hn::Zero(kIntegers);
      for (size_t row = first_row; row < end_row; ++row) {
        magnitudes =
            hn::Max(magnitudes, get_magnitude_bits(hn::LoadU(kFloats, rows + row * column_count + column)));
      }
      raise_maxima(magnitudes, maxima + column);
    }
  }
}

// The masks of kHashBlockWidth columns from `column` on. Each lane has the hash of one node.
HWY_INLINE WordVector hash_block(WordVector node_hashes, uint32_t column, uint32_t threshold) {
  const WordVector increment = hn::Set(kWords, kColumnMultiplier);
  WordVector keys = hn::Add(node_hashes, hn::Set(kWords, (column + kColumnAlignment) * kColumnMultiplier));
  WordVector masks = hn::Zero(kWords);
#pragma GCC unroll 4
  for (size_t index = 0; index < kColumnAlignment; ++index) {
    keys = hn::Sub(keys, increment);
    const WordVector bits = mix_lanes(keys);
#ifdef HALOGRAPH_X86
    // The comparison of halves is signed.
    const HalfVector halves = get_halves(hn::Xor(bits, hn::Set(kWords, 0x80008000)));
    const auto is_dropped =
        hn::Lt(halves, hn::Set(kHalves, static_cast<int16_t>((threshold >> 16) - 0x8000)));
    masks =
        hn::BitCast(kWords, hn::Sub(get_halves(hn::Add(masks, masks)), hn::VecFromMask(kHalves, is_dropped)));
#else
    const auto find_dropped = [&](WordVector half, uint32_t bit) HALOGRAPH_INLINE {
      return hn::IfThenElseZero(hn::Lt(half, hn::Set(kWords, threshold)), hn::Set(kWords, bit));
    };
    masks = hn::Or(hn::Add(masks, masks),
                   hn::Or(find_dropped(hn::ShiftLeft<16>(bits), 1), find_dropped(bits, 1 << 16)));
#endif
  }
  return hn::Not(masks);
}

void hash_masks(Dropout dropout, const InputNodeId* nodes, size_t row_count, size_t column_count,
                uint8_t* masks) {
  constexpr size_t kBatchSize = 64;
  const uint32_t threshold = get_threshold(dropout);
  const size_t mask_stride = column_count / kMaskColumnsPerByte;
  uint32_t node_hashes[kBatchSize] = {};
  for (size_t first_row = 0; first_row < row_count; first_row += kBatchSize) {
    const size_t batch_size = std::min(kBatchSize, row_count - first_row);
    prefetch_values(std::span(nodes, row_count), first_row + 4 * kBatchSize, kBatchSize);
    prefetch_values(std::span(masks, row_count * mask_stride), (first_row + 2 * kBatchSize) * mask_stride,
                    kBatchSize * mask_stride);
#pragma omp simd
    for (size_t index = 0; index < batch_size; ++index) {
      node_hashes[index] = hash_node(dropout, nodes[first_row + index]);
    }
    for (uint32_t column = 0; column < column_count; column += kHashBlockWidth) {
      uint32_t words[kBatchSize];
      for (size_t index = 0; index < batch_size; index += kLaneCount) {
        hn::StoreU(hash_block(load_words(node_hashes + index), column, threshold), kWords, words + index);
      }
      uint8_t* row_masks = masks + first_row * mask_stride + column / kMaskColumnsPerByte;
      if (column_count == kHashBlockWidth) {
        std::memcpy(row_masks, words, batch_size * mask_stride);
        break;
      }
      for (size_t index = 0; index < batch_size; ++index, row_masks += mask_stride) {
        column + kColumnAlignment < column_count ? std::memcpy(row_masks, words + index, sizeof(uint32_t))
                                                 : std::memcpy(row_masks, words + index, sizeof(uint16_t));
      }
    }
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(finish_rows);
HWY_EXPORT(measure_columns);
HWY_EXPORT(hash_masks);

void write_row_output(const float* rows, uint32_t row_count, const RowOutput& output) {
  HALOGRAPH_DISPATCH(finish_rows)(rows, row_count, output);
}

void raise_column_maxima(const float* rows, uint32_t row_count, uint32_t column_count, float* maxima) {
  HALOGRAPH_DISPATCH(measure_columns)(rows, row_count, column_count, maxima);
}

void write_dropout_masks(const Dropout& dropout, const InputNodeId* nodes, uint32_t row_count,
                         uint32_t column_count, uint8_t* masks) {
  if (dropout.probability == 0) {
    std::fill_n(masks, size_t{row_count} * column_count / kMaskColumnsPerByte, UINT8_MAX);
    return;
  }
  HALOGRAPH_DISPATCH(hash_masks)(dropout, nodes, row_count, column_count, masks);
}

}  // namespace halograph
#endif
