// The properties of the whole graph from which the accuracy policy chooses a job's first steps.
#pragma once

#include "model/local_graph.h"
#include "net/transport.h"
#include "training/accuracy_policy.h"

namespace halograph {

// A collective call. It leaves has_stale_rows at its default.
ExchangeTraits measure_graph_traits(const LocalGraph& graph, Transport& transport);

}  // namespace halograph
