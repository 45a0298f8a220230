#pragma once

#include "model/local_graph.h"
#include "net/transport.h"

namespace halograph {

// A collective call. Returns the share of cut edges in the whole graph or, if that is larger, by weight at
// the mean training node.
double measure_cut_edge_share(const LocalGraph& graph, Transport& transport);

}  // namespace halograph
