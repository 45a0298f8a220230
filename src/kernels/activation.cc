#include "kernels/activation.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/activation.cc"
#include <hwy/foreach_target.h>

#include "kernels/activation-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

template <bool kHasRelu>
HWY_NOINLINE void transform_rows(const ActivationOutput& output) {
  const ActivationWriter writer(output);
  const MatrixView values = output.values;
  const auto transform_block = [&]<uint32_t kCount>(size_t row, size_t column) HALOGRAPH_INLINE {
    FloatVector block[kCount];
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      block[part] = hn::LoadU(kFloats, values.get_row(row) + column + part * kLaneCount);
    }
    writer.write_block<kHasRelu>(block, row, column);
  };
  visit_column_count(values.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
    for (size_t row = 0; row < values.row_count; ++row) {
      prefetch_during_row(row, column_count, /*cycles_per_vector=*/4);
      size_t column = 0;
      for (; column + kHashBlockWidth <= column_count; column += kHashBlockWidth) {
        transform_block.template operator()<2 * kHashVectorCount>(row, column);
      }
      if (column < column_count) {
        transform_block.template operator()<kHashVectorCount>(row, column);
      }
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

void activate_rows(const ActivationOutput& output) { transform_rows<true>(output); }

void drop_values(const MatrixView& values, const Dropout& dropout, const InputNodeId* nodes) {
  transform_rows<false>({values, dropout, nodes, values});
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

void write_activations(const ActivationOutput& output) { HALOGRAPH_DISPATCH(activate_rows)(output); }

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
