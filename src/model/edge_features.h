// Rearranges edges together with their features, so that every pass reads the features sequentially.
#pragma once

#include <span>

#include "kernels/sparse_matrix.h"
#include "model/layer.h"

namespace halograph {

struct EdgesWithFeatures {
  CsrMatrix edges;
  LargeVector<float> features;  // one row per entry, or empty
};

// `edges` has no weights, and is unchanged on return. `features` has one row per entry, or is empty.
EdgesWithFeatures transpose_edges(const ModelContext& context, CsrMatrix& edges,
                                  std::span<const float> features);
EdgesWithFeatures select_training_edges(const ModelContext& context, CsrMatrix& edges,
                                        std::span<const float> features);

// add_self_loops with kReplace, for `in_edges` with context.edge_features. A new self-loop has the mean
// features of the node's other in-edges, or zeros.
EdgesWithFeatures replace_self_loops(const ModelContext& context, CsrMatrix in_edges);

}  // namespace halograph
