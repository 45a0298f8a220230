// Lets a generation continue from a step that only the memory of the previous one's survivors holds.
//
// Survivors may differ by a step, so all partitions take the whole model state of the highest one. See
// journal/survivor-checkpoints.md.
#pragma once

#include <optional>

#include "net/transport.h"

namespace halograph {

// See Trainer::get_survivor_state.
struct SurvivorState {
  Step step = 0;
  Bytes model_state;
  bool has_caches = false;  // The next step would read boundary caches.
};

// Whether `survivor` continues the steps of `restored_state`, which may be empty, and needs no further
// history piece.
bool is_descendant_state(const SurvivorState& survivor, ByteView restored_state);

// A collective call. Returns the model state of the partitions' highest `offer`, or nothing if all are
// null, or if the offers of that step differ.
std::optional<Bytes> agree_on_survivor_state(Transport& transport, const SurvivorState* offer);

}  // namespace halograph
