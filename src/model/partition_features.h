// Gathers the features of a partition's owned and halo rows.
#pragma once

#include "kernels/matrix.h"
#include "model/boundary.h"
#include "model/partial_means.h"
#include "model/tile_scheduler.h"

namespace halograph {

// A collective call. Takes the owned rows' features from `graph` and fetches the halo rows'.
Matrix load_features(LocalGraph& graph, const PartialMeans& partial_means, StaticExchange& exchange,
                     TileScheduler& scheduler);

}  // namespace halograph
