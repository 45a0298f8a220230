// The kInt16 cases of activation.h.
#include "kernels/activation.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/int16_activation.cc"
#include <hwy/foreach_target.h>

#include "kernels/activation-inl.h"
#include "kernels/int16-inl.h"

#ifdef HALOGRAPH_X86
HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

static_assert(kHashBlockWidth == kCodeBlockWidth, "the halves of a hash have the order of a word's codes");

// A positive value gets at least code 1, so that the codes are also the mask of the backward pass.
HWY_INLINE CodeVector round_positive_values(FloatVector first, FloatVector second, FloatVector factor) {
  const CodeVector codes = join_low_halves(round_products(first, factor), round_products(second, factor));
  const auto is_positive = hn::Gt(join_high_halves(get_bits(first), get_bits(second)), hn::Zero(kCodes));
  return hn::IfThenElseZero(is_positive, hn::Max(codes, hn::Set(kCodes, 1)));
}

// The scale is that of the row before dropout.
template <bool kHasDropout, bool kBypassesCache>
HWY_NOINLINE void encode_activations(const ActivationOutput output) {
  const uint32_t* node_hashes = kHasDropout ? hash_nodes(output) : nullptr;
  const auto threshold = static_cast<int16_t>(get_threshold(output.dropout) >> 16 ^ 0x8000);
  encode_rows<kBypassesCache>(
      output.values, output.rows, output.dropout.get_scale(),
      // The x86 maximum returns its second operand if that is NaN.
      [](FloatVector values) HALOGRAPH_INLINE { return hn::Max(hn::Zero(kFloats), values); },
      [&](auto group, size_t row, const float* values, FloatVector factor) HALOGRAPH_INLINE {
        const CodeVector codes =
            round_positive_values(group.load_values(values, 0), group.load_values(values, 1), factor);
        if constexpr (!kHasDropout) {
          return codes;
        }
        const WordVector bits = hash_columns(node_hashes[row], group.get_column(0));
        // Flipping the sign bits orders unsigned halves as signed ones.
        const CodeVector halves = hn::Xor(hn::BitCast(kCodes, bits), hn::Set(kCodes, INT16_MIN));
        return hn::IfThenZeroElse(hn::Lt(halves, hn::Set(kCodes, threshold)), codes);
      });
}

void activate_and_quantize(const ActivationOutput& output) {
  if (uint8_t* mask = output.active_mask) {
    const MatrixView values = output.values.get_flattened();
#pragma GCC unroll 4
    for (size_t column = 0; column < values.column_count; column += kLaneCount) {
      store_mask(is_positive_or_nan(hn::LoadU(kFloats, values.get_row(0) + column)), mask, column);
    }
  }
  const auto encode = [&]<bool kBypassesCache>() {
    output.dropout.probability > 0 ? encode_activations<true, kBypassesCache>(output)
                                   : encode_activations<false, kBypassesCache>(output);
  };
  // Only rows of whole blocks are aligned to cache lines.
  output.bypasses_cache&& output.rows.column_count % kCodeBlockWidth == 0 ? encode.operator()<true>()
                                                                          : encode.operator()<false>();
}

void mask_by_codes(MatrixView output, float scale, MatrixView gradient) {
  get_prefetch_queue().prefetch_lines(size_t{gradient.row_count} * gradient.column_count / kLaneCount);
  visit_column_count(gradient.column_count, [&](size_t column_count) HALOGRAPH_INLINE {
#pragma GCC unroll 4
    for (size_t row = 0; row < gradient.row_count; ++row) {
      float* values = gradient.get_row(row);
      visit_code_groups(column_count, [&](auto group) HALOGRAPH_INLINE {
        const WordVector words = group.load_codes(output.get_row<uint16_t>(row));
        HALOGRAPH_UNROLL
        for (size_t part = 0; part < group.kPartCount; ++part) {
          const auto is_zero = hn::RebindMask(kFloats, hn::Eq(select_codes(words, part), hn::Zero(kWords)));
          hn::StoreU(
              hn::IfThenZeroElse(is_zero, hn::Mul(group.load_values(values, part), hn::Set(kFloats, scale))),
              kFloats, values + group.get_column(part));
        }
      });
    }
  });
}

}  // namespace
}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#if HWY_ONCE
namespace halograph {

void internal::write_int16_activations(const ActivationOutput& output) {
  check_invariant(output.values.is_contiguous() && output.cached_rows == nullptr,
                  "kInt16 activations have contiguous values and no cached_rows");
  HALOGRAPH_DISPATCH_INT16(activate_and_quantize)(output);
}

void internal::apply_int16_derivative(const Dropout& dropout, const MatrixView& output,
                                      const MatrixView& gradient) {
  HALOGRAPH_DISPATCH_INT16(mask_by_codes)(output, dropout.get_scale(), gradient);
}

}  // namespace halograph
#endif
