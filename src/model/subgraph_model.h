// The Model of GraphSAGE, GCN and GIN, whose aggregation is a fixed sparse matrix.
#pragma once

#include <memory>

#include "model/model.h"

namespace halograph {

// As make_model, for a spec with uses_subgraphs.
std::unique_ptr<Model> make_subgraph_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                           ThreadPool& pool);

}  // namespace halograph
