// Shrinks a fresh exchange for a layer that reads its sources only through a fixed sparse matrix.
//
// The edges from one neighbor connect some of its sources with some of this partition's destinations. Either
// side describes them: one row per source, or one weighted mean of sources per destination. The smaller side
// travels, and its gradients return. As with a hub (partial_means.h), a destination's edges then all point at
// its mean, so the matrix keeps its shape, and stays unweighted if it was.
#pragma once

#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/local_graph.h"

namespace halograph {

struct RowSlots {
  std::vector<uint32_t> sent_offsets = {0};  // as in FreshRound
  std::vector<uint32_t> received_offsets = {0};
  CsrMatrix sent_terms;  // by sent slot; its columns are owned rows
};

// A collective call. The columns of `edges` are rows of `graph`. Those that are halo rows with a nonzero
// `is_exchanged` become owned_count + halo_count + their slot. `mean_terms` are those of PartialMeans.
RowSlots assign_slots(const LocalGraph& graph, const CsrMatrix& mean_terms, ByteView is_exchanged,
                      CsrMatrix& edges, StaticExchange& exchange, ThreadPool& pool);

}  // namespace halograph
