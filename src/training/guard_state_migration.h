// Reads the state of the guard of release 0.1.0.
#pragma once

#include "training.pb.h"

namespace halograph {

// Converts the fields guard_state and spike_damper, either of which may be absent. Throws kCorruption for a
// malformed guard_state.
proto::AccuracyPolicyState migrate_guard_state(const proto::ModelState& model_state);

}  // namespace halograph
