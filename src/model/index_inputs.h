// The precondition of a captured model's table lookups.
#pragma once

#include "model/local_graph.h"
#include "model/model_spec.h"

namespace halograph {

// Throws kInvalidArgument if a value of one of the program's index_inputs is no index of its table, for which
// the lookup would give zeros.
void validate_index_inputs(const ModelSpec& spec, const LocalGraph& graph);

}  // namespace halograph
