// A model that runs its program once for each window of a series.
#pragma once

#include "model/model.h"

namespace halograph {

// make_model for a spec with a series. It reads only through graph.series.
std::unique_ptr<Model> make_forecast_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                           ThreadPool& pool);

}  // namespace halograph
