#pragma once

#include "collective/block_collective.h"
#include "model/local_graph.h"

namespace halograph {

// A collective call. Returns the share of cut edges in the whole graph or, if that is larger, by weight at
// the mean training node.
double measure_cut_edge_share(const LocalGraph& graph, BlockCollective& collective);

}  // namespace halograph
