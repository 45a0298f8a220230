// Sums over all partitions.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "net/transport.h"

namespace halograph {

// The partitions of one group exchange their values directly.
constexpr size_t kMaxReductionGroupSize = 16;

// Replaces `values` with their element-wise sums. The order of additions depends only on the partition
// count and values.size(), and every partition receives the same bits. Every partition makes the same calls
// in the same order.
void all_reduce(Transport& transport, std::span<float> values, TrafficClass traffic);
void all_reduce(Transport& transport, std::span<double> values, TrafficClass traffic);

// The parts from which another first level of all_reduce can be built, with the same order of additions.

// Part `index` of `values` divided into `part_count` nearly equal parts.
template <typename T>
std::span<T> get_part(std::span<T> values, size_t index, size_t part_count) {
  const size_t begin = values.size() * index / part_count;
  return values.subspan(begin, values.size() * (index + 1) / part_count - begin);
}

// all_reduce first sums each of this many parts of its members, in ascending order.
size_t choose_group_count(size_t member_count);

// An all_reduce among `members`, which is ascending and includes this partition. It also replaces
// `attachment` with the members' attachments, concatenated in their order.
void reduce_among_members(Transport& transport, Lane lane, std::span<const PartitionId> members,
                          std::span<float> values, Bytes& attachment);

// The tag of the messages of these functions.
constexpr uint8_t kAllReduceTag = 0;

}  // namespace halograph
