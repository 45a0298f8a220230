// One partition's part of the paths of a relayed round.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/ids.h"

namespace halograph {

// The most hops that a route may have, not counting those to and from a gateway.
constexpr size_t kMaxHopCount = 3;

class Route {
 public:
  // The messages of a route can also carry a sum over all partitions. In each hop, a partition sends its
  // partial sums to every receiver, and then replaces them with sums of its own and its senders'. The first
  // one starts as the partition's term and ends as the total, and the other starts as zero.
  static constexpr size_t kPartialSumCount = 2;
  struct PartialSum {
    PartitionId holder = 0;
    uint8_t index = 0;
  };

  // Both lists are ascending, and never have this partition.
  struct Hop {
    std::vector<PartitionId> receivers;
    std::vector<PartitionId> senders;
    // Below kMaxHopCount. Two hops with the same sender and receiver have different ones.
    uint8_t tag_offset = 0;
    // The terms of each partial sum after this hop. They are valid only if the route has all pairs.
    std::array<std::vector<PartialSum>, kPartialSumCount> sum_terms;
  };

  virtual ~Route() = default;

  virtual const std::vector<Hop>& get_hops() const = 0;

  // Whether `source` and `destination` are partitions, and a pair of the route.
  virtual bool has_path(uint64_t source, uint64_t destination) const = 0;

  // Where hop `hop_index` takes a payload that this partition holds: to a receiver of that hop, or nowhere,
  // which gives this partition.
  virtual PartitionId find_next_holder(size_t hop_index, PartitionId source,
                                       PartitionId destination) const = 0;
};

}  // namespace halograph
