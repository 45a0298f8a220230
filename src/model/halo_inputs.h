// The first layer's inputs never change, so a partition that has those of its halo rows can compute their
// outputs. That is exact, and removes the traffic and the caches of exchange point 0
// (journal/exact-savings.md).
#pragma once

#include "model/boundary.h"
#include "model/layer.h"

namespace halograph {

// Whether the model does so on partitions with these total or mean row counts.
bool should_compute_halo_outputs(const ModelSpec& spec, double owned_count, double halo_count);

// A collective call that fills the halo rows of `rows` from their owners. Partial means get zeros.
void fetch_halo_inputs(const ModelContext& context, StaticExchange& exchange, const Matrix& rows);

}  // namespace halograph
