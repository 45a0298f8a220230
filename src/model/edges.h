// Operations on the in-edges of the owned rows, from which layer types build their sparse matrices.
#pragma once

#include <cstdint>

#include "kernels/sparse_matrix.h"

namespace halograph {

// A layer aggregates with diag(row_scales) * edges.
struct AggregationMatrix {
  CsrMatrix edges;                // one row per owned row
  LargeVector<float> row_scales;  // or empty for 1
};

// The sum of the absolute weights of a row's entries. It or its inverse may exceed the range of fp32.
double compute_weighted_degree(const CsrMatrix& edges, uint32_t row);

// Divides edges.weights, which must not be empty, by their row's weighted degree unless that is 0.
void normalize_edge_weights(CsrMatrix& edges);

// The inverse of each row's entry count, or 1 where that is 0.
LargeVector<float> compute_inverse_degrees(const CsrMatrix& edges);

enum class ExistingSelfLoops : uint8_t {
  kKeep,
  // They are removed, and the new self-loop takes their weight. Throws kInvalidArgument if their weights
  // differ, because PyTorch Geometric does not define which of them applies.
  kReplace,
};

// Appends entry (i, i) with weight 1 to every row i.
CsrMatrix add_self_loops(CsrMatrix edges, ExistingSelfLoops existing);

}  // namespace halograph
