// A RelayRoute in which slow partitions relay nothing, and no payload has a further hop.
//
// The other partitions form the route. Each slow one shares the position of one of them, its *twin*: it sends
// the first hop to its twin and that one's receivers, and gets the last hop from its twin and that one's
// senders. See journal/slowest-machine.md.
#pragma once

#include <span>
#include <vector>

#include "collective/relay_route.h"

namespace halograph {

class FastRelayRoute final : public Route {
 public:
  // `slow_partitions` are ascending, and at most half of all. `hop_count` is at least 2.
  FastRelayRoute(PartitionId partition, uint32_t partition_count,
                 std::span<const PartitionId> slow_partitions, size_t hop_count);

  const std::vector<Hop>& get_hops() const override { return hops_; }
  bool has_path(uint64_t source, uint64_t destination) const override;
  PartitionId find_next_holder(size_t hop_index, PartitionId source, PartitionId destination) const override;

 private:
  struct Layout {
    Layout(uint32_t partition_count, std::span<const PartitionId> slow_partitions);

    std::vector<uint32_t> positions;                  // by partition, in the inner route
    std::vector<std::vector<PartitionId>> occupants;  // by position: the relay, then any slow twin
  };

  Hop make_hop(size_t hop_index) const;

  PartitionId partition_;
  Layout layout_;
  RelayRoute inner_route_;
  std::vector<Hop> hops_;
};

}  // namespace halograph
