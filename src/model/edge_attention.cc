#include "model/edge_attention.h"

#include <algorithm>

#include "model/architecture.h"

namespace halograph {

EdgeAttention::EdgeAttention(const ModelContext& context, int layer_index, const AttentionHeads& heads)
    : heads_(heads) {
  if (uses_edge_features(context.spec)) {
    feature_count_ = context.spec.edge_feature_count;
    weight_ = &context.parameters.get_vector(format_layer_key(layer_index, "lin_edge.weight"));
    vector_ = &context.parameters.get_vector(format_layer_key(layer_index, "att_edge"));
  }
}

MatrixView EdgeAttention::allocate_zeros(Tile& tile, uint32_t width) const {
  const std::span values = tile.allocate_values<float>(size_t{feature_count_} * pad_column_count(width));
  std::ranges::fill(values, 0);
  return view_matrix(values.data(), feature_count_, pad_column_count(width));
}

AttentionEdgeTerms EdgeAttention::make_forward_terms(Tile& tile, std::span<const float> features) const {
  const MatrixView weights = allocate_zeros(tile, heads_.count);
  for (size_t feature = 0; feature < feature_count_; ++feature) {
    for (size_t column = 0; column < heads_.get_column_count(); ++column) {
      weights.get_row(feature)[heads_.column_heads[column]] +=
          vector_->values[column] * weight_->values[column * feature_count_ + feature];
    }
  }
  return {features.data(), weights};
}

AttentionEdgeTerms EdgeAttention::make_backward_terms(Tile& tile, std::span<const float> features,
                                                      const MatrixView& messages) const {
  AttentionEdgeTerms terms = make_forward_terms(tile, features);
  terms.messages = messages;
  terms.column_sums = allocate_zeros(tile, heads_.get_column_count());
  terms.head_sums = allocate_zeros(tile, heads_.count);
  return terms;
}

void EdgeAttention::add_gradients(const Tile& tile, const AttentionEdgeTerms& terms) {
  for (size_t feature = 0; feature < feature_count_; ++feature) {
    float* head_gradients = terms.head_sums.get_row(feature);
    for (size_t column = 0; column < heads_.get_column_count(); ++column) {
      head_gradients[heads_.column_heads[column]] += terms.column_sums.get_row(feature)[column];
    }
    for (size_t column = 0; column < heads_.get_column_count(); ++column) {
      const float gradient = head_gradients[heads_.column_heads[column]];
      const size_t index = column * feature_count_ + feature;
      vector_->get_gradient(tile)[column] += gradient * weight_->values[index];
      weight_->get_gradient(tile)[index] += gradient * vector_->values[column];
    }
  }
}

}  // namespace halograph
