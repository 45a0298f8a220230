// One partition's part of the paths of a relayed round.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/ids.h"

namespace halograph {

// The most hops that a route may have, not counting those to and from a gateway.
constexpr size_t kMaxHopCount = 3;

class Route {
 public:
  // Both lists are ascending, and never have this partition.
  struct Hop {
    std::vector<PartitionId> receivers;
    std::vector<PartitionId> senders;
    // Below kMaxHopCount. Two hops with the same sender and receiver have different ones.
    uint8_t tag_offset = 0;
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
