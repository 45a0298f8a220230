// The first layer's inputs never change, so a partition that has those of its halo rows can compute their
// outputs. That is exact, and halves the traffic and the caches of a 3-layer model
// (journal/first-layer-halo.md).
#pragma once

#include "model/boundary.h"
#include "model/layer.h"

namespace halograph {

// Whether that is possible and faster for a graph without split hubs.
bool can_compute_halo_outputs(const ModelSpec& spec);

// The same for this graph. A collective call with the same result on every partition.
bool agree_on_halo_outputs(const ModelContext& context, StaticExchange& exchange);

// A collective call that fills the halo rows of `rows` from their owners.
void fetch_halo_inputs(const ModelContext& context, StaticExchange& exchange, const Matrix& rows);

}  // namespace halograph
