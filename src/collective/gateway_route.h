// A route on which only some partitions, the gateways, exchange messages with each other. Every other
// partition sends one message to its gateway, and receives one from it.
#pragma once

#include <optional>
#include <vector>

#include "collective/relay_route.h"

namespace halograph {

// The distinct elements of `gateways`, ascending.
std::vector<PartitionId> list_distinct_gateways(std::vector<PartitionId> gateways);

class GatewayRoute final : public Route {
 public:
  // `gateways` is indexed by partition, and a gateway is its own. `hop_count` is that between gateways.
  GatewayRoute(PartitionId partition, std::vector<PartitionId> gateways, size_t hop_count);

  const std::vector<Hop>& get_hops() const override { return hops_; }
  bool has_path(uint64_t source, uint64_t destination) const override;
  PartitionId find_next_holder(size_t hop_index, PartitionId source, PartitionId destination) const override;

 private:
  PartitionId find_gateway_index(PartitionId partition) const;

  std::vector<PartitionId> gateways_;
  std::vector<PartitionId> distinct_gateways_;
  PartitionId partition_;
  std::optional<RelayRoute> inner_route_;  // of a gateway, between indices of distinct_gateways_
  std::vector<Hop> hops_;
};

}  // namespace halograph
