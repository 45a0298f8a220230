// Attention-weighted aggregation (GAT) and its derivative, without any array per edge.
//
// For one head and an edge from j to i, let u = s_j + d_i be the sum of their scores, a = softmax over j of
// LeakyReLU(u), k the slope of the LeakyReLU at u, and m the scaled dropout mask. With messages z:
//
//   aggregate    y_i = sum_j a m z_j
//   derivative   q_i = sum_j k a (m z_j - y_i)      so that the gradient of d_i is  g_i . q_i
//
// where g_i is the gradient of y_i. With the alignment c_i = g_i . y_i, a source gets:
//
//   gradient of z_j   sum_i a m g_i
//   gradient of s_j   z_j . (sum_i k a m g_i) - sum_i k a c_i
//
// Both directions are therefore weighted sums of rows, and dot products are needed per node, not per edge.
//
// Edge features e add v . e to u. The gradient of v is the sum over the edges of  k a (m g_i . z_j - c_i) e.
#pragma once

#include <cstdint>
#include <optional>

#include "common/ids.h"
#include "common/large_vector.h"
#include "kernels/matrix.h"
#include "kernels/sparse_matrix.h"

namespace halograph {

// Head h has columns [h * width, (h + 1) * width) of a row.
struct AttentionHeads {
  AttentionHeads(uint32_t head_count, uint32_t head_width);

  uint32_t get_column_count() const { return count * width; }

  uint32_t count;
  uint32_t width;
  LargeVector<int32_t> column_heads;  // for each padded column
};

// What an edge reads of one endpoint besides its row: a dropout key, and some terms with one value per head.
// They are adjacent, so that they share a cache line. Uninitialized.
class AttentionTerms {
 public:
  enum Term : uint8_t { kScore, kLogNormalizer, kAlignment };

  static constexpr uint32_t kSourceTermCount = 1;
  static constexpr uint32_t kDestinationTermCount = 3;

  AttentionTerms(uint32_t row_count, uint32_t head_count, uint32_t term_count);

  // Copies the first head_count columns of the fp32 `values`.
  void store_term(Term term, uint32_t first_row, const MatrixView& values);
  // `seed` comes from make_attention_seed.
  void store_mask_keys(RowRange rows, const InputNodeId* nodes, uint64_t seed);

  // A row is its key, then its terms. A whole vector can be read at any of its values.
  float* get_values() { return values_.data(); }
  size_t get_stride() const { return stride_; }
  size_t get_offset(Term term) const { return 1 + term * head_count_; }

 private:
  size_t head_count_;
  size_t stride_;
  LargeVector<float> values_;
};

uint64_t make_attention_seed(uint64_t job_seed, Step step, int layer_index, bool is_source);

// The scalar definition of the mask. `duplicate_index` is that of hash_edge.
struct AttentionEndpoint {
  uint64_t seed = 0;
  InputNodeId node = 0;
};
bool is_attention_dropped(float probability, AttentionEndpoint source, AttentionEndpoint destination,
                          uint32_t duplicate_index, uint32_t head);

// The matrices are fp32, with one row per edge feature, except `messages`.
struct AttentionEdgeTerms {
  const float* features = nullptr;  // weights.row_count values for each entry of the edges
  MatrixView weights;               // v, with one column per head
  // Only for aggregate_attention_gradient. It reads z of its rows, and adds to both sums. The gradient of a
  // head's v is its column of head_sums plus its columns of column_sums.
  MatrixView messages;
  MatrixView column_sums;
  MatrixView head_sums;
};

struct AttentionOperands {
  const AttentionHeads& heads;
  const CsrMatrix& edges;  // Its columns are rows of `values`. With dropout, duplicates are adjacent.
  MatrixView values;       // of either element type
  AttentionTerms& source_terms;
  AttentionTerms& destination_terms;
  float dropout_probability = 0;
  AttentionEdgeTerms edge_terms;
};

// `rows` are destinations with at least one edge each, and `values` is z. Writes y, q unless it is absent,
// and the destinations' kLogNormalizer. All outputs are fp32.
void aggregate_attention(const AttentionOperands& operands, RowRange rows, const MatrixView& aggregates,
                         const std::optional<MatrixView>& derivatives);

// `rows` are sources, and `values` is g. Writes sum_i a m g_i, sum_i k a m g_i and, with one column per head,
// -sum_i k a c_i.
void aggregate_attention_gradient(const AttentionOperands& operands, RowRange rows,
                                  const MatrixView& gradients, const MatrixView& sloped_gradients,
                                  const MatrixView& score_offsets);

}  // namespace halograph
