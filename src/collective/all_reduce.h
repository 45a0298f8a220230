// Sums over all partitions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "net/transport.h"

namespace halograph {

// The partitions of one group exchange their values directly.
constexpr size_t kMaxReductionGroupSize = 16;

// Replaces `values` with their element-wise sums. The order of additions depends only on the partition
// count and values.size(), and every partition receives the same bits. Every partition makes the same calls
// in the same order.
void all_reduce(Transport& transport, std::span<float> values, TrafficClass traffic);
void all_reduce(Transport& transport, std::span<double> values, TrafficClass traffic);
// The same for integers, whose sums wrap around.
void all_reduce(Transport& transport, std::span<int32_t> values, TrafficClass traffic);
void all_reduce(Transport& transport, std::span<int64_t> values, TrafficClass traffic);

// The tag of the messages of these functions.
constexpr uint8_t kAllReduceTag = 0;

}  // namespace halograph
