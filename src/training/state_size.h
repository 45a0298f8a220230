// The size of a checkpoint's model state, which is one protobuf message.
#pragma once

#include <cstdint>

#include "model/model_spec.h"

namespace halograph {

inline constexpr uint64_t kMaxStateArrayBytes = (uint64_t{2} << 30) - (uint64_t{64} << 20);

uint64_t bound_state_array_bytes(const ModelSpec& spec);

}  // namespace halograph
