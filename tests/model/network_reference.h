// The forward pass of every model and option on a whole graph, in double precision, as plain loops.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "model/model_spec.h"
#include "tests/model/test_graph.h"

namespace halograph {

struct NetworkReference {
  double loss = 0;  // without class weights
  std::vector<double> scores;
};

// Applies the dropout masks of `step`, or none.
NetworkReference compute_network_reference(const ModelSpec& spec, const TestGraph& graph,
                                           std::span<const double> weights, std::optional<Step> step);

}  // namespace halograph
