// A frame is what one round sends to one neighbor: the step that computed the rows as a varint, then one
// section per channel. A frame without rows is empty.
#pragma once

#include <span>

#include "common/bytes.h"
#include "exchange/channel.h"

namespace halograph {

Bytes write_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor);

// Throws kCorruption unless `frame` has the step and the size that `plan` implies. The caches are then
// unusable. Calls for different neighbors may run concurrently.
void apply_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor, ByteView frame);

// Whether the frame that `neighbor` writes for this partition under `plan` has any bytes.
bool expects_frame(std::span<Channel* const> channels, const PassPlan& plan, uint32_t neighbor);

}  // namespace halograph
