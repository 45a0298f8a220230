// Sums of messages that depend on edge features (GINE), and their derivatives.
//
// An edge from j to i with features e carries m = ReLU(x_j + W e + b). Both passes compute m from the
// features, so nothing is stored per edge.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "kernels/matrix.h"
#include "kernels/sparse_matrix.h"

namespace halograph {

struct EdgeMessageOperands {
  const CsrMatrix& edges;
  const float* edge_features;  // weight.row_count values for each entry of `edges`
  MatrixView weight;           // the fp32 transpose of W
  const float* bias;           // padded
};

// `rows` are destinations, and the columns of the edges are rows of the fp32 `sources`. Adds each
// destination's messages to its row of the fp32 `sums`.
void add_edge_messages(const EdgeMessageOperands& operands, RowRange rows, const MatrixView& sources,
                       const MatrixView& sums);

struct EdgeMessageGradients {
  MatrixView sums;     // input: fp32, one row per destination
  MatrixView sources;  // overwritten: fp32. Its column sums are the gradient of b.
  MatrixView weight;   // added to: fp32, with the shape of EdgeMessageOperands::weight
};

// `rows` are sources, whose fp32 values are `source_rows`, and the columns of the edges are destinations.
void propagate_edge_gradients(const EdgeMessageOperands& operands, RowRange rows,
                              const MatrixView& source_rows, const EdgeMessageGradients& gradients);

}  // namespace halograph
