// Shrinks a fresh exchange for a layer that reads its sources only through a fixed sparse matrix.
//
// The edges from one neighbor connect some of its sources with some of this partition's destinations. Either
// side describes them: one row per source, or one weighted mean of sources per destination. The smaller side
// travels, and its gradients return. As with a hub (partial_means.h), a destination's edges then all point at
// its mean, so the matrix keeps its shape, and stays unweighted if it was.
#pragma once

#include <optional>

#include "model/layer.h"
#include "model/row_plan.h"

namespace halograph {

struct CondensedEdges {
  CsrMatrix edges;  // Its halo columns are those of `plan`.
  RowPlan plan;
};

// Whether partitions with these total or mean counts condense their edges.
bool should_condense_edges(double slot_count, double halo_count);

// A collective call that needs context.setup. The columns of `edges` are the owned and halo rows. Returns
// nullopt on every partition if nearly all halo rows would travel anyway.
std::optional<CondensedEdges> condense_edges(const ModelContext& context, const CsrMatrix& edges);

}  // namespace halograph
