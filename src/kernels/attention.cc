// The terms of a row's edges are first copied next to each other, so that a vector of coefficients holds all
// heads of several edges. A broadcast or a permutation then spreads an edge's heads over the columns of a
// row.
#include "kernels/attention.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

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

// Aggregates the columns of up to kLaneCount heads. They start at a whole vector. kHasOneHead only turns
// the counts into constants.
template <Pass kPass, bool kHasOneHead>
class HeadGroup {
 public:
  HeadGroup(const AttentionOperands& operands, uint32_t first_head)
      : first_head_(first_head),
        head_count_(std::min(operands.heads.count - first_head, kLaneCount)),
        slot_count_(std::bit_ceil(head_count_)),
        has_whole_vectors_(operands.heads.count == 1 || operands.heads.width % kLaneCount == 0),
        first_column_(first_head * operands.heads.width),
        end_column_(first_head + head_count_ == operands.heads.count
                        ? operands.values.column_count
                        : first_column_ + kLaneCount * operands.heads.width),
        column_heads_(operands.heads.column_heads.data()),
        neighbors_(operands.edges.columns.data()),
        neighbors_end_(neighbors_ + operands.edges.columns.size()),
        values_(operands.values),
        edge_terms_(operands.edge_terms),
        own_terms_(kIsGradient ? operands.source_terms : operands.destination_terms, first_head),
        neighbor_terms_(kIsGradient ? operands.destination_terms : operands.source_terms, first_head),
        threshold_(get_attention_threshold(operands.dropout_probability)),
        mask_scale_(1 / (1 - operands.dropout_probability)) {}

  // `outputs` are zero where this group writes.
  HWY_INLINE void aggregate_row(uint32_t row, EdgeIndex begin, EdgeIndex end, const Outputs& outputs,
                                uint32_t output_row) {
    row_begin_ = begin;
    float* terms = own_terms_.get_row(row);
    RowState state{.score = load_heads(terms + own_terms_.score), .mask_key = read_mask_key(terms)};
    if constexpr (!kIsGradient) {
      state.maximum = apply_leaky_relu(hn::Add(state.score, find_max_score(begin, end, state.mask_key)));
    }
    float* sums = outputs.sums.get_row(output_row);
    float* sloped_sums = kHasSlopes ? outputs.sloped_sums.get_row(output_row) : nullptr;
    for (EdgeIndex entry = begin; entry < end; entry += kBlockEdgeCount) {
      const size_t edge_count = std::min<size_t>(end - entry, kBlockEdgeCount);
      // find_max_score has left the terms of a row that has only one block.
      if (kIsGradient || end - begin > kBlockEdgeCount) {
        gather_terms(entry, edge_count, state.mask_key);
      }
      compute_coefficients(edge_count, state);
      if (kHasOneHead || has_whole_vectors_) {
        add_columns<true>(neighbors_ + entry, edge_count, sums, sloped_sums);
      } else {
        add_columns<false>(neighbors_ + entry, edge_count, sums, sloped_sums);
      }
      if (kIsGradient && edge_terms_.weights.row_count > 0) {
        add_edge_gradients(entry, edge_count, edge_terms_.messages.get_row(output_row));
      }
    }
    state.total = reduce_edges</*kIsMaximum=*/false>(state.total);
    state.sloped_total = reduce_edges</*kIsMaximum=*/false>(state.sloped_total);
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

  // Lane i belongs to head i % slot_count_. Heads from head_count_ on hold arbitrary values, which reach no
  // output.
  struct RowState {
    FloatVector score;
    uint32_t mask_key;
    FloatVector maximum = hn::Zero(kFloats);
    FloatVector total = hn::Zero(kFloats);
    FloatVector sloped_total = hn::Zero(kFloats);
  };

  HWY_INLINE uint32_t get_slot_count() const { return kHasOneHead ? 1 : slot_count_; }

  HWY_INLINE void store_heads(FloatVector values, float* output) const {
    if constexpr (kHasOneHead) {
      *output = hn::GetLane(values);
    } else {
      hn::BlendedStore(values, hn::FirstN(kFloats, head_count_), kFloats, output);
    }
  }

  HWY_INLINE auto load_lane_heads(size_t column) const {
    constexpr hn::RebindToSigned<decltype(kFloats)> kIndices;
    return hn::IndicesFromVec(
        kFloats, hn::And(hn::LoadU(kIndices, column_heads_ + column), hn::Set(kIndices, kLaneCount - 1)));
  }

  HWY_INLINE WordVector get_lane_slots() const {
    return hn::And(get_lane_indices(), hn::Set(kWords, get_slot_count() - 1));
  }

  // Repeats the first slot_count_ lanes.
  HWY_INLINE FloatVector repeat_heads(FloatVector heads) const {
    return hn::TableLookupLanes(heads, hn::IndicesFromVec(kFloats, get_lane_slots()));
  }

  HWY_INLINE FloatVector load_heads(const float* terms) const {
    return kHasOneHead ? hn::Set(kFloats, *terms)
                       : repeat_heads(hn::MaskedLoad(hn::FirstN(kFloats, head_count_), kFloats, terms));
  }

  // The lanes of the gathered vector at `index` that hold a head of one of `edge_count` edges.
  HWY_INLINE auto find_used_lanes(size_t index, size_t edge_count) const {
    const auto is_edge = hn::Lt(get_lane_indices(), hn::Set(kWords, edge_count * get_slot_count() - index));
    return hn::RebindMask(
        kFloats,
        kHasOneHead ? is_edge : hn::And(is_edge, hn::Lt(get_lane_slots(), hn::Set(kWords, head_count_))));
  }

  // Gives every lane the maximum or the sum of the lanes of its head.
  template <bool kIsMaximum>
  HWY_INLINE FloatVector reduce_edges(FloatVector values) const {
    HALOGRAPH_UNROLL
    for (uint32_t distance = get_slot_count(); distance < kLaneCount; distance *= 2) {
      const WordVector partners = hn::Xor(get_lane_indices(), hn::Set(kWords, distance));
      const FloatVector others = hn::TableLookupLanes(values, hn::IndicesFromVec(kFloats, partners));
      values = kIsMaximum ? hn::Max(values, others) : hn::Add(values, others);
    }
    return values;
  }

  HWY_INLINE FloatVector find_max_score(EdgeIndex begin, EdgeIndex end, uint32_t mask_key) {
    FloatVector maximum = hn::Set(kFloats, std::numeric_limits<float>::lowest());
    for (EdgeIndex entry = begin; entry < end; entry += kBlockEdgeCount) {
      const size_t edge_count = std::min<size_t>(end - entry, kBlockEdgeCount);
      gather_terms(entry, edge_count, mask_key);
      for (size_t index = 0; index < edge_count * get_slot_count(); index += kLaneCount) {
        const FloatVector scores = hn::Load(kFloats, scores_ + index);
        maximum = hn::Max(maximum, hn::IfThenElse(find_used_lanes(index, edge_count), scores, maximum));
      }
    }
    return reduce_edges</*kIsMaximum=*/true>(maximum);
  }

  // Copies slot_count_ values of each term of each edge.
  template <uint32_t kSlotCount = kLaneCount>
  HWY_INLINE void gather_terms(EdgeIndex first_entry, size_t edge_count, uint32_t mask_key) {
    if constexpr (kSlotCount > 1) {
      if (get_slot_count() < kSlotCount) {
        return gather_terms<kSlotCount / 2>(first_entry, edge_count, mask_key);
      }
    }
    constexpr size_t kTermBytes = kSlotCount * sizeof(float);
    // Stores to the block cannot alias local copies.
    const Terms neighbor_terms = neighbor_terms_;
    const uint32_t* neighbors = neighbors_ + first_entry;
    uint32_t previous_neighbor = first_entry > row_begin_ ? neighbors[-1] : UINT32_MAX;
    uint32_t duplicate_index = duplicate_index_;
    for (size_t edge = 0; edge < edge_count; ++edge) {
      const uint32_t neighbor = neighbors[edge];
      const float* terms = neighbor_terms.get_row(neighbor);
      std::memcpy(scores_ + edge * kSlotCount, terms + neighbor_terms.score, kTermBytes);
      if constexpr (kIsGradient) {
        std::memcpy(log_normalizers_ + edge * kSlotCount, terms + neighbor_terms.log_normalizer, kTermBytes);
        std::memcpy(alignments_ + edge * kSlotCount, terms + neighbor_terms.alignment, kTermBytes);
      }
      if constexpr (kHasSlopes) {
        constexpr hn::CappedTag<uint32_t, kSlotCount> kSlots;
        uint32_t hash = hash_edge(mask_key, read_mask_key(terms), 0);
        if (std::exchange(previous_neighbor, neighbor) == neighbor) [[unlikely]] {
          // The index is reset only here, from the edge before the previous one.
          const bool continues_run =
              first_entry + edge >= row_begin_ + 2 && neighbors_[first_entry + edge - 2] == neighbor;
          duplicate_index = continues_run ? duplicate_index + 1 : 1;
          hash = hash_edge(mask_key, read_mask_key(terms), duplicate_index);
        }
        hn::StoreU(hn::Set(kSlots, hash), kSlots, edge_hashes_ + edge * kSlotCount);
      }
    }
    duplicate_index_ = duplicate_index;
    const size_t feature_count = edge_terms_.weights.row_count;
    for (size_t feature = 0; feature < feature_count; ++feature) {
      constexpr hn::CappedTag<float, kSlotCount> kSlots;
      const auto weights = hn::LoadU(kSlots, edge_terms_.weights.get_row(feature) + first_head_);
      const float* values = edge_terms_.features + first_entry * feature_count + feature;
      for (size_t edge = 0; edge < edge_count; ++edge) {
        float* scores = scores_ + edge * kSlotCount;
        hn::StoreU(
            hn::MulAdd(hn::Set(kSlots, values[edge * feature_count]), weights, hn::LoadU(kSlots, scores)),
            kSlots, scores);
      }
    }
  }

  // Follows compute_coefficients. `message` is the source's z.
  HWY_INLINE void add_edge_gradients(EdgeIndex first_entry, size_t edge_count, const float* message) const {
    const size_t feature_count = edge_terms_.weights.row_count;
    const float* features = edge_terms_.features + first_entry * feature_count;
    FloatVector terms[kBlockEdgeCount];
    const auto add_terms = [&](FloatVector factor, const MatrixView& sums, size_t column) HALOGRAPH_INLINE {
      for (size_t feature = 0; feature < feature_count; ++feature) {
        FloatVector sum = hn::Zero(kFloats);
        for (size_t edge = 0; edge < edge_count; ++edge) {
          sum = hn::MulAdd(hn::Set(kFloats, features[edge * feature_count + feature]), terms[edge], sum);
        }
        float* total = sums.get_row(feature) + column;
        hn::StoreU(hn::MulAdd(factor, sum, hn::LoadU(kFloats, total)), kFloats, total);
      }
    };
    for (size_t column = first_column_; column < end_column_; column += kLaneCount) {
      for (size_t edge = 0; edge < edge_count; ++edge) {
        const FloatVector coefficients = hn::LoadU(kFloats, sloped_coefficients_ + edge * get_slot_count());
        terms[edge] =
            hn::Mul(hn::TableLookupLanes(coefficients, load_lane_heads(column)),
                    Float32Format::load_values(values_.get_row(neighbors_[first_entry + edge]) + column));
      }
      add_terms(hn::LoadU(kFloats, message + column), edge_terms_.column_sums, column);
    }
    for (size_t edge = 0; edge < edge_count; ++edge) {
      terms[edge] = hn::IfThenElseZero(hn::FirstN(kFloats, head_count_),
                                       hn::LoadU(kFloats, alignments_ + edge * get_slot_count()));
    }
    add_terms(hn::Set(kFloats, -1), edge_terms_.head_sums, first_head_);
  }

  // In the forward passes the coefficients still lack the softmax's denominator. The gradient pass replaces
  // each alignment c with k a c.
  HWY_INLINE void compute_coefficients(size_t edge_count, RowState& state) {
    const WordVector multipliers =
        get_bits(repeat_heads(get_floats(load_words(&kHeadMultipliers[first_head_]))));
    for (size_t index = 0; index < edge_count * get_slot_count(); index += kLaneCount) {
      // Zeroing the unused lanes keeps slow subnormal values out of the arithmetic.
      const auto is_used = find_used_lanes(index, edge_count);
      const FloatVector score = hn::Add(state.score, hn::MaskedLoad(is_used, kFloats, scores_ + index));
      const FloatVector shift =
          kIsGradient ? hn::MaskedLoad(is_used, kFloats, log_normalizers_ + index) : state.maximum;
      FloatVector attention =
          hn::IfThenElseZero(is_used, compute_probability(hn::Sub(apply_leaky_relu(score), shift)));
      state.total = hn::Add(state.total, attention);
      if constexpr (kHasSlopes) {
        const FloatVector slope = hn::IfThenElse(hn::Gt(score, hn::Zero(kFloats)), hn::Set(kFloats, 1),
                                                 hn::Set(kFloats, kNegativeSlope));
        const FloatVector factor =
            kIsGradient ? hn::Mul(slope, hn::MaskedLoad(is_used, kFloats, alignments_ + index)) : slope;
        state.sloped_total = hn::MulAdd(attention, factor, state.sloped_total);
        if constexpr (kIsGradient) {
          hn::StoreU(hn::Mul(attention, factor), kFloats, alignments_ + index);
        }
        const WordVector bits = hn::Mul(load_words(edge_hashes_ + index), multipliers);
        attention = hn::IfThenZeroElse(hn::RebindMask(kFloats, hn::Lt(bits, hn::Set(kWords, threshold_))),
                                       hn::Mul(attention, hn::Set(kFloats, mask_scale_)));
        hn::Store(hn::Mul(attention, slope), kFloats, sloped_coefficients_ + index);
      }
      hn::Store(attention, kFloats, coefficients_ + index);
    }
  }

  // With kHasWholeVectors, the columns of a vector belong to one head.
  template <bool kHasWholeVectors>
  HWY_INLINE void add_columns(const uint32_t* neighbors, size_t edge_count, float* sums,
                              float* sloped_sums) const {
    size_t column = first_column_;
    // Few registers have no room for the permutations of other heads.
    if constexpr (kHasWholeVectors) {
      for (; column + 4 * kLaneCount <= end_column_; column += 4 * kLaneCount) {
        add_rows<4, kHasWholeVectors>(neighbors, edge_count, column, sums, sloped_sums);
      }
    }
    for (; column + 2 * kLaneCount <= end_column_; column += 2 * kLaneCount) {
      add_rows<2, kHasWholeVectors>(neighbors, edge_count, column, sums, sloped_sums);
    }
    if (column < end_column_) {
      add_rows<1, kHasWholeVectors>(neighbors, edge_count, column, sums, sloped_sums);
    }
  }

  template <uint32_t kCount, bool kHasWholeVectors>
  HWY_INLINE void add_rows(const uint32_t* neighbors, size_t edge_count, size_t column, float* sum_row,
                           float* sloped_sum_row) const {
    Vectors<kCount> sums = load_vectors<Float32Format, kCount>(sum_row + column);
    Vectors<kCount> sloped_sums =
        kHasSlopes ? load_vectors<Float32Format, kCount>(sloped_sum_row + column) : sums;
    // The sums are one dependency chain, which leaves time to prefetch a later edge.
    const size_t distance =
        neighbors + edge_count + kPrefetchEdgeCount <= neighbors_end_ ? kPrefetchEdgeCount : 0;
    size_t heads[kCount];
    HALOGRAPH_UNROLL
    for (size_t part = 0; part < kCount; ++part) {
      heads[part] = kHasOneHead ? 0 : column_heads_[column + part * kLaneCount] & (kLaneCount - 1);
    }
    for (size_t edge = 0; edge < edge_count; ++edge) {
      const uint32_t later_neighbor = neighbors[edge + distance];
      __builtin_prefetch(neighbor_terms_.get_row(later_neighbor));
      for (size_t offset = 0; offset < kCount * kLaneCount; offset += kCacheLineBytes / sizeof(float)) {
        __builtin_prefetch(values_.get_row(later_neighbor) + column + offset);
      }
      const Vectors<kCount> values =
          load_vectors<Float32Format, kCount>(values_.get_row(neighbors[edge]) + column);
      const auto add_products = [&](const float* coefficients, Vectors<kCount>& totals) HALOGRAPH_INLINE {
        HALOGRAPH_UNROLL
        for (uint32_t part = 0; part < kCount; ++part) {
          const size_t part_column = column + size_t{part} * kLaneCount;
          const FloatVector factors =
              kHasWholeVectors
                  ? hn::Set(kFloats, coefficients[heads[part]])
                  : hn::TableLookupLanes(hn::LoadU(kFloats, coefficients), load_lane_heads(part_column));
          totals.parts[part] = hn::MulAdd(factors, values.parts[part], totals.parts[part]);
        }
      };
      add_products(coefficients_ + edge * get_slot_count(), sums);
      if constexpr (kHasSlopes) {
        add_products(sloped_coefficients_ + edge * get_slot_count(), sloped_sums);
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
      const auto select_heads = [&](FloatVector values) HALOGRAPH_INLINE {
        return kHasOneHead ? values : hn::TableLookupLanes(values, load_lane_heads(column));
      };
      const FloatVector scale = select_heads(inverse_total);
      const FloatVector aggregate = hn::Mul(hn::LoadU(kFloats, sums + column), scale);
      hn::StoreU(aggregate, kFloats, sums + column);
      if constexpr (kHasSlopes) {
        const FloatVector difference = hn::NegMulAdd(select_heads(state.sloped_total), aggregate,
                                                     hn::LoadU(kFloats, sloped_sums + column));
        hn::StoreU(hn::Mul(difference, scale), kFloats, sloped_sums + column);
      }
    }
  }

  uint32_t first_head_;
  uint32_t head_count_;
  uint32_t slot_count_;  // the lanes of one edge
  bool has_whole_vectors_;
  size_t first_column_;
  size_t end_column_;
  const int32_t* column_heads_;
  const uint32_t* neighbors_;
  const uint32_t* neighbors_end_;
  MatrixView values_;
  AttentionEdgeTerms edge_terms_;
  Terms own_terms_;
  Terms neighbor_terms_;
  uint32_t threshold_;
  float mask_scale_;
  EdgeIndex row_begin_ = 0;
  uint32_t duplicate_index_ = 0;  // of the last duplicate edge of gather_terms
  // One block of edges, with slot_count_ values each. A whole vector can be read at any edge.
  static constexpr size_t kBlockSize = kBlockEdgeCount * kLaneCount;
  alignas(kCacheLineBytes) float scores_[kBlockSize];
  float log_normalizers_[kBlockSize];
  float alignments_[kBlockSize];
  uint32_t edge_hashes_[kBlockSize];
  float coefficients_[kBlockSize];
  float sloped_coefficients_[kBlockSize];
};

template <Pass kPass, bool kHasOneHead>
HWY_NOINLINE void aggregate_head_groups(const AttentionOperands& operands, RowRange rows,
                                        const Outputs& outputs) {
  const EdgeIndex* offsets = operands.edges.offsets.data();
  for (uint32_t first_head = 0; first_head < operands.heads.count; first_head += kLaneCount) {
    HeadGroup<kPass, kHasOneHead> group(operands, first_head);
    for (uint32_t row = rows.begin; row < rows.end; ++row) {
      prefetch_during_row(row, outputs.sums.column_count, /*cycles_per_vector=*/64);
      group.aggregate_row(row, offsets[row], offsets[row + 1], outputs, row - rows.begin);
    }
  }
}

template <Pass kPass>
void aggregate_rows(const AttentionOperands& operands, RowRange rows, const Outputs& outputs) {
  (operands.heads.count == 1 ? aggregate_head_groups<kPass, true>
                             : aggregate_head_groups<kPass, false>)(operands, rows, outputs);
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
