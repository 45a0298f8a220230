// The term att_edge . lin_edge(e) of GAT's scores. Per head it is one dot product v . e with the edge's
// features.
#pragma once

#include <span>

#include "kernels/attention.h"
#include "model/layer.h"

namespace halograph {

// Does nothing in a model that uses no edge features.
class EdgeAttention {
 public:
  // `heads` must outlive this object.
  EdgeAttention(const ModelContext& context, int layer_index, const AttentionHeads& heads);

  // The results are in the tile's scratch memory. `messages` is as in AttentionEdgeTerms.
  AttentionEdgeTerms make_forward_terms(Tile& tile, std::span<const float> features) const;
  AttentionEdgeTerms make_backward_terms(Tile& tile, std::span<const float> features,
                                         const MatrixView& messages) const;

  // Follows aggregate_attention_gradient.
  void add_gradients(const Tile& tile, const AttentionEdgeTerms& terms);

 private:
  MatrixView allocate_zeros(Tile& tile, uint32_t width) const;

  const AttentionHeads& heads_;
  uint32_t feature_count_ = 0;
  VectorParameter* weight_ = nullptr;  // [column, feature]
  VectorParameter* vector_ = nullptr;  // [column]
};

}  // namespace halograph
