// Trades time for memory: the backward pass repeats stages of the forward pass instead of keeping their
// values.
#pragma once

#include "program/compiler.h"

namespace halograph::program {

// Replaces training_schedule and training_plan if that saves memory. Every value keeps its bits, and no stage
// runs more than twice. The only collective that may be repeated is kFetchHalo.
CompiledProgram add_recomputation(CompiledProgram program);

}  // namespace halograph::program
