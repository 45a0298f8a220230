// GraphSAGE on a whole graph in double precision, as plain loops.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"
#include "model/model_spec.h"
#include "tests/model/test_graph.h"

namespace halograph {

struct SageReference {
  double loss = 0;
  std::vector<double> gradient;
  std::vector<double> scores;
  std::vector<double> embeddings;
};

// Applies the dropout masks of `step`, or none.
SageReference compute_sage_reference(const ModelSpec& spec, const TestGraph& graph,
                                     std::span<const float> weights, std::optional<Step> step);

}  // namespace halograph
