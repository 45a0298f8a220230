#include "kernels/row_output.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/row_output.cc"
#include <hwy/foreach_target.h>

#include "kernels/activation-inl.h"
#include "kernels/row_output-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {

void finish_rows(const float* rows, size_t row_count, RowOutput output) {
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < output.column_count; column += kColumnAlignment) {
      FloatVector line[1][kLineVectorCount];
      visit_block<1, kLineVectorCount>([&](size_t /*index*/, size_t part) HALOGRAPH_INLINE {
        line[0][part] = hn::LoadU(kFloats, rows + row * output.column_count + column + part * kLaneCount);
      });
      finish_block(line, [&](size_t /*index*/) HALOGRAPH_INLINE { return row; }, column, output);
    }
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

void hash_masks(Dropout dropout, const InputNodeId* nodes, size_t row_count, size_t column_count,
                uint8_t* masks) {
  constexpr size_t kBatchSize = 64;
  const WordVector threshold = hn::Set(kWords, get_threshold(dropout));
  const size_t mask_stride = column_count / kMaskColumnsPerByte;
  for (size_t first_row = 0; first_row < row_count; first_row += kBatchSize) {
    const size_t batch_size = std::min(kBatchSize, row_count - first_row);
    prefetch_values(std::span(nodes, row_count), first_row + 2 * kBatchSize, kBatchSize);
    prefetch_values(std::span(masks, row_count * mask_stride), (first_row + kBatchSize) * mask_stride,
                    kBatchSize * mask_stride);
    uint32_t node_hashes[kBatchSize];
#pragma omp simd
    for (size_t index = 0; index < batch_size; ++index) {
      node_hashes[index] = hash_node(dropout, nodes[first_row + index]);
    }
    for (size_t block = 0; block < column_count; block += kHashBlockWidth) {
      const bool has_second_half = block + kColumnAlignment < column_count;
      uint8_t* row_masks = masks + first_row * mask_stride + block / kMaskColumnsPerByte;
      for (size_t index = 0; index < batch_size; ++index, row_masks += mask_stride) {
        const auto store_kept = [&](WordVector bits, size_t column) HALOGRAPH_INLINE {
          store_mask(hn::RebindMask(kFloats, hn::Not(hn::Lt(bits, threshold))), row_masks, column);
        };
        HALOGRAPH_UNROLL
        for (size_t column = 0; column < kColumnAlignment; column += kLaneCount) {
          const WordVector bits = hash_columns(node_hashes[index] + block * kColumnMultiplier, column);
          store_kept(hn::ShiftLeft<16>(bits), column);
          if (has_second_half) {
            store_kept(bits, kColumnAlignment + column);
          }
        }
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
