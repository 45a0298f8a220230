// Finds how far from its targets a training pass reads the graph.
#pragma once

#include "program/compiler.h"

namespace halograph::program {

struct HopCount {
  // The pass reads the edges of the nodes that are fewer than this many hops from a target.
  uint32_t count = 0;
  // Whether messages also travel against the edges. Otherwise a hop leads from a node to its sources.
  bool has_reverse_hops = false;
  // Unless it is null, it says why no count suffices, as a predicate of "the model".
  const char* obstacle = nullptr;
};

// The results of the set-up, such as degrees and the aggregate of the features, need no hops.
HopCount count_training_hops(const CompiledProgram& program);

}  // namespace halograph::program
