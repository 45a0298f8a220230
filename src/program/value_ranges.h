// Bounds on the elements of a value that hold for all inputs and weights.
#pragma once

#include "program/value_graph.h"

namespace halograph::program {

// Whether the value is positive or within [0, 1] by construction, as after a sigmoid, and so is no logit. The
// result of a ReLU is neither.
bool is_probability(const ValueGraph& graph, ValueId id);

}  // namespace halograph::program
