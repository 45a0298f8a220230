#include "kernels/softmax.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/softmax.cc"
#include <hwy/foreach_target.h>
// Highway's per-target headers follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

// At most kLaneCount rows of logits. Each stage covers all of them, so that their latencies overlap.
class LogitGroup {
 public:
  HWY_INLINE LogitGroup(const MatrixView& logits, uint32_t first_row, uint32_t class_count,
                        float (&maxima)[kLaneCount])
      : values_(logits.get_row(first_row)),
        stride_(logits.stride),
        row_count_(std::min(kLaneCount, logits.row_count - first_row)),
        class_count_(class_count),
        maxima_(maxima) {
    get_prefetch_queue().prefetch_lines(size_t{row_count_} * class_count_);
    const auto get_logits = [](FloatVector row_logits, size_t /*row*/, size_t /*column*/)
                                HALOGRAPH_INLINE { return row_logits; };
    hn::StoreU(reduce_logits(get_logits, [](FloatVector first, FloatVector second)
                                             HALOGRAPH_INLINE { return hn::Max(first, second); }),
               kFloats, maxima_);
  }

  HWY_INLINE void compute_losses(const int32_t* classes, const float* row_weights, float* losses) const {
    for (size_t row = 0; row < row_count_; ++row) {
      losses[row] = maxima_[row] - get_row(row)[classes[row]];
    }
    const auto exponentiate_logits = [&](FloatVector logits, size_t row, size_t column) HALOGRAPH_INLINE {
      const FloatVector exponentials = compute_probability(hn::Sub(logits, hn::Set(kFloats, maxima_[row])));
      hn::StoreU(exponentials, kFloats, get_row(row) + column);
      return exponentials;
    };
    const FloatVector totals =
        reduce_logits(exponentiate_logits, [](FloatVector first, FloatVector second)
                                               HALOGRAPH_INLINE { return hn::Add(first, second); });
    float inverses[kLaneCount];
    float logarithms[kLaneCount];
    hn::StoreU(hn::Div(hn::Set(kFloats, 1), totals), kFloats, inverses);
    hn::StoreU(hn::IfThenElse(hn::IsNaN(totals), totals, hn::Log(kFloats, totals)), kFloats, logarithms);
    get_prefetch_queue().prefetch_lines(size_t{row_count_} * class_count_);
    for (size_t column = 0; column < class_count_; column += kLaneCount) {
      const WordVector columns = hn::Add(get_lane_indices(), hn::Set(kWords, column));
      for (size_t row = 0; row < row_count_; ++row) {
        const FloatMask is_label = hn::RebindMask(kFloats, hn::Eq(columns, broadcast_word(classes + row)));
        const FloatVector errors =
            hn::MulSub(hn::LoadU(kFloats, get_row(row) + column), hn::Set(kFloats, inverses[row]),
                       hn::IfThenElseZero(is_label, hn::Set(kFloats, 1)));
        hn::StoreU(hn::Mul(errors, hn::Set(kFloats, row_weights[row])), kFloats, get_row(row) + column);
      }
    }
#pragma omp simd
    for (size_t row = 0; row < row_count_; ++row) {
      losses[row] += logarithms[row];
    }
  }

  // The maximum of a row with NaN may match no column, or only the padding. Such a row gets class 0.
  HWY_INLINE void find_first_maxima(int32_t* classes) const {
    const FloatVector no_match = hn::Set(kFloats, std::numeric_limits<float>::infinity());
    const auto find_matches = [&](FloatVector logits, size_t row, size_t column) HALOGRAPH_INLINE {
      const auto columns = hn::BitCast(kIntegers, hn::Add(get_lane_indices(), hn::Set(kWords, column)));
      return hn::IfThenElse(hn::Eq(logits, hn::Set(kFloats, maxima_[row])), hn::ConvertTo(kFloats, columns),
                            no_match);
    };
    const FloatVector columns =
        reduce_logits(find_matches, [](FloatVector first, FloatVector second)
                                        HALOGRAPH_INLINE { return hn::Min(first, second); });
    int32_t results[kLaneCount];
    const FloatMask is_class = hn::Lt(columns, hn::Set(kFloats, static_cast<float>(class_count_)));
    hn::StoreU(hn::ConvertTo(kIntegers, hn::IfThenElseZero(is_class, columns)), kIntegers, results);
    std::copy_n(results, row_count_, classes);
  }

 private:
  HWY_INLINE float* get_row(size_t row) const { return values_ + row * stride_; }

  // Lane i combines transform(logits, i, column) over all columns. Padding reads as negative infinity.
  template <typename Transform, typename Combine>
  HWY_INLINE FloatVector reduce_logits(const Transform& transform, const Combine& combine) const {
    return reduce_lines(
        class_count_,
        [&](size_t first_column)
            HALOGRAPH_INLINE { return reduce_columns(first_column, transform, combine); },
        combine);
  }

  template <typename Transform, typename Combine>
  HWY_INLINE FloatVector reduce_columns(size_t first_column, const Transform& transform,
                                        const Combine& combine) const {
    float results[kLaneCount][kLaneCount];
    const auto load_result = [&](size_t row) HALOGRAPH_INLINE { return hn::LoadU(kFloats, results[row]); };
    const auto add_columns = [&](size_t column, bool is_first) HALOGRAPH_INLINE {
      const FloatMask is_class = hn::FirstN(kFloats, std::min<size_t>(class_count_ - column, kLaneCount));
      for (size_t row = 0; row < row_count_; ++row) {
        const FloatVector logits = hn::IfThenElse(is_class, hn::LoadU(kFloats, get_row(row) + column),
                                                  hn::Set(kFloats, -std::numeric_limits<float>::infinity()));
        const FloatVector values = transform(logits, row, column);
        hn::StoreU(is_first ? values : combine(load_result(row), values), kFloats, results[row]);
      }
    };
    add_columns(first_column, true);
    for (size_t column = first_column + kColumnAlignment; column < class_count_; column += kColumnAlignment) {
      add_columns(column, false);
    }
    for (size_t row = row_count_; row < kLaneCount; ++row) {
      hn::StoreU(hn::Set(kFloats, 1), kFloats, results[row]);
    }
    return reduce_rows(load_result, combine);
  }

  float* values_;
  size_t stride_;
  size_t row_count_;
  size_t class_count_;
  float* maxima_;
};

}  // namespace

void compute_row_losses(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                        const float* row_weights, float* losses) {
  for (uint32_t row = 0; row < logits.row_count; row += kLaneCount) {
    float maxima[kLaneCount];
    LogitGroup(logits, row, class_count, maxima)
        .compute_losses(classes + row, row_weights + row, losses + row);
  }
}

void find_row_maxima(const MatrixView& logits, uint32_t class_count, int32_t* classes) {
  for (uint32_t row = 0; row < logits.row_count; row += kLaneCount) {
    float maxima[kLaneCount];
    LogitGroup(logits, row, class_count, maxima).find_first_maxima(classes + row);
  }
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(compute_row_losses);
HWY_EXPORT(find_row_maxima);

void predict_classes(const MatrixView& logits, uint32_t class_count, int32_t* classes) {
  HALOGRAPH_DISPATCH(find_row_maxima)(logits, class_count, classes);
}

void compute_cross_entropy(const MatrixView& logits, uint32_t class_count, const int32_t* classes,
                           const float* row_weights, float* losses) {
  HALOGRAPH_DISPATCH(compute_row_losses)(logits, class_count, classes, row_weights, losses);
}

}  // namespace halograph
#endif
