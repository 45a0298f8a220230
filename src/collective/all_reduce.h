// Sums and other reductions over all partitions.
#pragma once

#include <cstddef>
#include <functional>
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

// An element-wise reduction whose results may be smaller than its partial values. The arguments of its
// functions have equally many elements, and the alignment of those elements up to 8 bytes.
struct ReductionOperator {
  size_t partial_bytes = 0;  // per element
  size_t result_bytes = 0;
  // Adds `terms` to `partials`.
  std::function<void(ByteView terms, std::span<char> partials)> merge_partials;
  // Converts partial values that include every partition.
  std::function<void(ByteView partials, std::span<char> results)> finish_partials;
};

// The messages of a reduction. Only max_group_size and slow_partitions affect the order of merges.
struct ReductionShape {
  size_t max_group_size = kMaxReductionGroupSize;
  // The size at which a message's bytes take about as long as its fixed cost.
  size_t min_slice_bytes = size_t{8} << 10;
  // Ascending. They own no slice, unless they are more than half of a group.
  std::span<const PartitionId> slow_partitions;
};

// Gives every partition the same `results`, and overwrites `partials`. The two may be the same memory if
// their elements have the same size.
void all_reduce(Transport& transport, const ReductionOperator& reduction, std::span<char> partials,
                std::span<char> results, TrafficClass traffic, ReductionShape shape = {});

// The tag of the messages of these functions.
constexpr uint8_t kAllReduceTag = 0;

}  // namespace halograph
