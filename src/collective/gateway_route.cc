#include "collective/gateway_route.h"

#include <algorithm>
#include <utility>

namespace halograph {

std::vector<PartitionId> list_distinct_gateways(std::vector<PartitionId> gateways) {
  std::ranges::sort(gateways);
  gateways.erase(std::unique(gateways.begin(), gateways.end()), gateways.end());
  return gateways;
}

GatewayRoute::GatewayRoute(PartitionId partition, std::vector<PartitionId> gateways, size_t hop_count)
    : gateways_(std::move(gateways)),
      distinct_gateways_(list_distinct_gateways(gateways_)),
      partition_(partition) {
  if (const PartitionId gateway = gateways_[partition]; gateway != partition) {
    hops_ = {{.receivers = {gateway}}, {.senders = {gateway}}};
    hops_.back().sum_terms[0] = {{gateway}};
    return;
  }
  std::vector<PartitionId> members;
  for (PartitionId member = 0; member < gateways_.size(); ++member) {
    if (member != partition && gateways_[member] == partition) {
      members.push_back(member);
    }
  }
  hops_.push_back({.senders = members});
  hops_.back().sum_terms[0] = {{partition}};
  for (const PartitionId member : members) {
    hops_.back().sum_terms[0].push_back({member});
  }
  inner_route_.emplace(find_gateway_index(partition), distinct_gateways_.size(), Pairing{}, hop_count);
  for (Hop hop : inner_route_->get_hops()) {
    for (std::vector<PartitionId>* peers : {&hop.receivers, &hop.senders}) {
      std::ranges::transform(*peers, peers->begin(),
                             [&](PartitionId index) { return distinct_gateways_[index]; });
    }
    for (std::vector<PartialSum>& terms : hop.sum_terms) {
      for (PartialSum& term : terms) {
        term.holder = distinct_gateways_[term.holder];
      }
    }
    hops_.push_back(std::move(hop));
  }
  hops_.push_back({.receivers = members});
  hops_.back().sum_terms[0] = {{partition}};
}

bool GatewayRoute::has_path(uint64_t source, uint64_t destination) const {
  return source < gateways_.size() && destination < gateways_.size();
}

PartitionId GatewayRoute::find_next_holder(size_t hop_index, PartitionId source,
                                           PartitionId destination) const {
  if (hop_index == 0) {
    return gateways_[partition_];
  }
  if (hop_index + 1 == hops_.size()) {
    return destination;
  }
  return distinct_gateways_[inner_route_->find_next_holder(hop_index - 1, find_gateway_index(source),
                                                           find_gateway_index(destination))];
}

PartitionId GatewayRoute::find_gateway_index(PartitionId partition) const {
  return std::ranges::lower_bound(distinct_gateways_, gateways_[partition]) - distinct_gateways_.begin();
}

}  // namespace halograph
