// The lanes of a coefficient vector are heads. A permutation spreads them over the columns of a row.
#include "kernels/attention.h"

#include <algorithm>
#include <limits>

#include "kernels/attention_mask.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/attention.cc"
#include <hwy/foreach_target.h>
// Highway's per-target headers follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "kernels/math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halograph::HWY_NAMESPACE {
namespace {

constexpr float kNegativeSlope = 0.2F;
// The number of edges whose coefficients are computed before their rows are summed.
constexpr size_t kBlockEdgeCount = 64;
constexpr size_t kPrefetchEdgeCount = 32;

enum class Pass : uint8_t { kInference, kTraining, kGradient };

struct Outputs {
  MatrixView sums;
  MatrixView sloped_sums;
  MatrixView score_offsets;
};

HWY_INLINE FloatVector apply_leaky_relu(FloatVector scores) {
  return hn::Max(scores, hn::Mul(scores, hn::Set(kFloats, kNegativeSlope)));
}

HWY_INLINE uint32_t read_mask_key(const float* terms) {
  uint32_t key = 0;
  std::memcpy(&key, terms, sizeof(key));
  return key;
}

// Aggregates the columns of up to kLaneCount heads. They start at a whole vector.
template <typename Format, Pass kPass>
class HeadGroup {
 public:
  HeadGroup(const AttentionOperands& operands, uint32_t first_head)
      : first_head_(first_head),
        head_count_(std::min(operands.heads.count - first_head, kLaneCount)),
        first_column_(first_head * operands.heads.width),
        end_column_(first_head + head_count_ == operands.heads.count
                        ? operands.values.column_count
                        : first_column_ + kLaneCount * operands.heads.width),
        column_heads_(operands.heads.column_heads.data()),
        neighbors_(operands.edges.columns.data()),
        last_entry_(operands.edges.columns.size() - 1),
        values_(operands.values),
        own_terms_(kIsGradient ? operands.source_terms : operands.destination_terms, first_head),
        neighbor_terms_(kIsGradient ? operands.destination_terms : operands.source_terms, first_head),
        threshold_(get_attention_threshold(operands.dropout_probability)),
        mask_scale_(1 / (1 - operands.dropout_probability)) {}

  // `outputs` are zero where this group writes.
  HWY_INLINE void aggregate_row(uint32_t row, EdgeIndex begin, EdgeIndex end, const Outputs& outputs,
                                uint32_t output_row) {
    float* terms = own_terms_.get_row(row);
    RowState state{.score = load_heads(terms + own_terms_.score), .mask_key = read_mask_key(terms)};
    if constexpr (!kIsGradient) {
      state.maximum = apply_leaky_relu(hn::Add(state.score, find_max_score(begin, end)));
    }
    float* sums = outputs.sums.get_row(output_row);
    float* sloped_sums = kHasSlopes ? outputs.sloped_sums.get_row(output_row) : nullptr;
    for (EdgeIndex entry = begin; entry < end; entry += kBlockEdgeCount) {
      const size_t edge_count = std::min<size_t>(end - entry, kBlockEdgeCount);
      compute_coefficients(entry, edge_count, state);
      size_t column = first_column_;
      for (; column + 2 * kLaneCount <= end_column_; column += 2 * kLaneCount) {
        add_rows<2>(neighbors_ + entry, edge_count, column, sums, sloped_sums);
      }
      if (column < end_column_) {
        add_rows<1>(neighbors_ + entry, edge_count, column, sums, sloped_sums);
      }
    }
    if constexpr (kIsGradient) {
      store_heads(hn::Neg(state.sloped_total), outputs.score_offsets.get_row(output_row) + first_head_);
    } else {
      normalize_sums(state, sums, sloped_sums);
    }
    if constexpr (kPass == Pass::kTraining) {
      store_heads(hn::Add(state.maximum, hn::Log(kFloats, state.total)), terms + own_terms_.log_normalizer);
    }
  }

 private:
  static constexpr bool kIsGradient = kPass == Pass::kGradient;
  static constexpr bool kHasSlopes = kPass != Pass::kInference;

  // An AttentionTerms, with the offsets of this group's heads.
  struct Terms {
    Terms(AttentionTerms& terms, uint32_t first_head)
        : values(terms.get_values()),
          stride(terms.get_stride()),
          score(terms.get_offset(AttentionTerms::kScore) + first_head),
          log_normalizer(terms.get_offset(AttentionTerms::kLogNormalizer) + first_head),
          alignment(terms.get_offset(AttentionTerms::kAlignment) + first_head) {}

    HWY_INLINE float* get_row(uint32_t row) const { return values + row * stride; }

    float* values;
    size_t stride;
    size_t score;
    size_t log_normalizer;
    size_t alignment;
  };

  // Lanes from head_count_ on hold arbitrary values, which reach no output.
  struct RowState {
    FloatVector score;
    uint32_t mask_key;
    FloatVector maximum = hn::Zero(kFloats);
    FloatVector total = hn::Zero(kFloats);
    FloatVector sloped_total = hn::Zero(kFloats);
  };

  HWY_INLINE void store_heads(FloatVector values, float* output) const {
    hn::BlendedStore(values, hn::FirstN(kFloats, head_count_), kFloats, output);
  }

  HWY_INLINE auto load_lane_heads(size_t column) const {
    constexpr hn::RebindToSigned<decltype(kFloats)> kIndices;
    return hn::IndicesFromVec(
        kFloats, hn::And(hn::LoadU(kIndices, column_heads_ + column), hn::Set(kIndices, kLaneCount - 1)));
  }

  // Zeroing the unused lanes keeps slow subnormal values out of the arithmetic.
  HWY_INLINE FloatVector load_heads(const float* terms) const {
    return hn::MaskedLoad(hn::FirstN(kFloats, head_count_), kFloats, terms);
  }

  HWY_INLINE FloatVector find_max_score(EdgeIndex begin, EdgeIndex end) const {
    FloatVector maximum = hn::Set(kFloats, std::numeric_limits<float>::lowest());
    for (EdgeIndex entry = begin; entry < end; ++entry) {
      maximum =
          hn::Max(maximum, load_heads(neighbor_terms_.get_row(neighbors_[entry]) + neighbor_terms_.score));
    }
    return maximum;
  }

  HWY_INLINE void prefetch_neighbor(EdgeIndex entry) const {
    const uint32_t neighbor = neighbors_[std::min(entry, last_entry_)];
    __builtin_prefetch(neighbor_terms_.get_row(neighbor));
    const Element* row = values_.get_row<Element>(neighbor);
    for (size_t column = first_column_; column < end_column_; column += kCacheLineBytes / sizeof(Element)) {
      __builtin_prefetch(row + column, 0, kLevel2Locality);
    }
  }

  // In the forward passes the coefficients still lack the softmax's denominator.
  HWY_INLINE void compute_coefficients(EdgeIndex first_entry, size_t edge_count, RowState& state) {
    const WordVector multipliers = load_words(&kHeadMultipliers[first_head_]);
    for (size_t edge = 0; edge < edge_count; ++edge) {
      prefetch_neighbor(first_entry + edge + kPrefetchEdgeCount);
      const float* terms = neighbor_terms_.get_row(neighbors_[first_entry + edge]);
      const FloatVector score = hn::Add(state.score, load_heads(terms + neighbor_terms_.score));
      const FloatVector shift =
          kIsGradient ? load_heads(terms + neighbor_terms_.log_normalizer) : state.maximum;
      FloatVector attention = compute_probability(hn::Sub(apply_leaky_relu(score), shift));
      state.total = hn::Add(state.total, attention);
      if constexpr (kHasSlopes) {
        const FloatVector slope = hn::IfThenElse(hn::Gt(score, hn::Zero(kFloats)), hn::Set(kFloats, 1),
                                                 hn::Set(kFloats, kNegativeSlope));
        const FloatVector factor =
            kIsGradient ? hn::Mul(slope, load_heads(terms + neighbor_terms_.alignment)) : slope;
        state.sloped_total = hn::MulAdd(attention, factor, state.sloped_total);
        const WordVector bits =
            hn::Mul(hn::Set(kWords, hash_edge(state.mask_key, read_mask_key(terms))), multipliers);
        attention = hn::IfThenZeroElse(hn::RebindMask(kFloats, hn::Lt(bits, hn::Set(kWords, threshold_))),
                                       hn::Mul(attention, hn::Set(kFloats, mask_scale_)));
        hn::StoreU(hn::Mul(attention, slope), kFloats, sloped_coefficients_[edge]);
      }
      hn::StoreU(attention, kFloats, coefficients_[edge]);
    }
  }

  template <uint32_t kCount>
  HWY_INLINE void add_rows(const uint32_t* neighbors, size_t edge_count, size_t column, float* sum_row,
                           float* sloped_sum_row) const {
    Vectors<kCount> sums = load_vectors<Float32Format, kCount>(sum_row + column);
    Vectors<kCount> sloped_sums =
        kHasSlopes ? load_vectors<Float32Format, kCount>(sloped_sum_row + column) : sums;
    const auto first_heads = load_lane_heads(column);
    const auto last_heads = load_lane_heads(column + size_t{kCount - 1} * kLaneCount);
    for (size_t edge = 0; edge < edge_count; ++edge) {
      const Vectors<kCount> values =
          load_vectors<Format, kCount>(values_.get_row<Element>(neighbors[edge]) + column);
      const auto add_products = [&](const float* coefficients, Vectors<kCount>& totals) HALOGRAPH_INLINE {
        HALOGRAPH_UNROLL
        for (uint32_t part = 0; part < kCount; ++part) {
          const FloatVector factors =
              hn::TableLookupLanes(hn::LoadU(kFloats, coefficients), part == 0 ? first_heads : last_heads);
          totals.parts[part] = hn::MulAdd(factors, values.parts[part], totals.parts[part]);
        }
      };
      add_products(coefficients_[edge], sums);
      if constexpr (kHasSlopes) {
        add_products(sloped_coefficients_[edge], sloped_sums);
      }
    }
    store_vectors<Float32Format>(sums, sum_row + column);
    if constexpr (kHasSlopes) {
      store_vectors<Float32Format>(sloped_sums, sloped_sum_row + column);
    }
  }

  // Turns the sums into y and q.
  HWY_INLINE void normalize_sums(const RowState& state, float* sums, float* sloped_sums) const {
    const FloatVector inverse_total = hn::Div(hn::Set(kFloats, 1), state.total);
    for (size_t column = first_column_; column < end_column_; column += kLaneCount) {
      const auto heads = load_lane_heads(column);
      const FloatVector scale = hn::TableLookupLanes(inverse_total, heads);
      const FloatVector aggregate = hn::Mul(hn::LoadU(kFloats, sums + column), scale);
      hn::StoreU(aggregate, kFloats, sums + column);
      if constexpr (kHasSlopes) {
        const FloatVector difference = hn::NegMulAdd(hn::TableLookupLanes(state.sloped_total, heads),
                                                     aggregate, hn::LoadU(kFloats, sloped_sums + column));
        hn::StoreU(hn::Mul(difference, scale), kFloats, sloped_sums + column);
      }
    }
  }

  using Element = typename Format::Element;

  uint32_t first_head_;
  uint32_t head_count_;
  size_t first_column_;
  size_t end_column_;
  const int32_t* column_heads_;
  const uint32_t* neighbors_;
  EdgeIndex last_entry_;
  MatrixView values_;
  Terms own_terms_;
  Terms neighbor_terms_;
  uint32_t threshold_;
  float mask_scale_;
  alignas(kCacheLineBytes) float coefficients_[kBlockEdgeCount][kLaneCount];
  alignas(kCacheLineBytes) float sloped_coefficients_[kBlockEdgeCount][kLaneCount];
};

template <Pass kPass>
void aggregate_rows(const AttentionOperands& operands, RowRange rows, const Outputs& outputs) {
  visit_format(operands.values.type, [&]<typename Format>(Format) {
    const EdgeIndex* offsets = operands.edges.offsets.data();
    for (uint32_t first_head = 0; first_head < operands.heads.count; first_head += kLaneCount) {
      HeadGroup<Format, kPass> group(operands, first_head);
      for (uint32_t row = rows.begin; row < rows.end; ++row) {
        group.aggregate_row(row, offsets[row], offsets[row + 1], outputs, row - rows.begin);
      }
    }
  });
}

}  // namespace

void aggregate_messages(const AttentionOperands& operands, RowRange rows, const MatrixView& aggregates,
                        const std::optional<MatrixView>& derivatives) {
  if (derivatives) {
    aggregate_rows<Pass::kTraining>(operands, rows, {aggregates, *derivatives});
  } else {
    aggregate_rows<Pass::kInference>(operands, rows, {aggregates});
  }
}

void aggregate_gradients(const AttentionOperands& operands, RowRange rows, const MatrixView& gradients,
                         const MatrixView& sloped_gradients, const MatrixView& score_offsets) {
  aggregate_rows<Pass::kGradient>(operands, rows, {gradients, sloped_gradients, score_offsets});
}

}  // namespace halograph::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halograph {

HWY_EXPORT(aggregate_messages);
HWY_EXPORT(aggregate_gradients);

void aggregate_attention(const AttentionOperands& operands, RowRange rows, const MatrixView& aggregates,
                         const std::optional<MatrixView>& derivatives) {
  fill_with_zeros(aggregates);
  if (derivatives) {
    fill_with_zeros(*derivatives);
  }
  HALOGRAPH_DISPATCH(aggregate_messages)(operands, rows, aggregates, derivatives);
}

void aggregate_attention_gradient(const AttentionOperands& operands, RowRange rows,
                                  const MatrixView& gradients, const MatrixView& sloped_gradients,
                                  const MatrixView& score_offsets) {
  for (const MatrixView& output : {gradients, sloped_gradients, score_offsets}) {
    fill_with_zeros(output);
  }
  HALOGRAPH_DISPATCH(aggregate_gradients)(operands, rows, gradients, sloped_gradients, score_offsets);
}

}  // namespace halograph
#endif
