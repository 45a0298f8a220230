#include "collective/fast_relay_route.h"

#include <algorithm>

#include "common/error.h"

namespace halograph {

FastRelayRoute::Layout::Layout(uint32_t partition_count, std::span<const PartitionId> slow_partitions)
    : positions(partition_count) {
  check_invariant(2 * slow_partitions.size() <= partition_count, "at most half of the partitions are slow");
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    positions[partition] = occupants.size();
    if (!std::ranges::binary_search(slow_partitions, partition)) {
      occupants.push_back({partition});
    }
  }
  // Evenly spaced twins spread the further payloads over the relays.
  for (size_t index = 0; index < slow_partitions.size(); ++index) {
    const PartitionId partition = slow_partitions[index];
    positions[partition] = index * occupants.size() / slow_partitions.size();
    occupants[positions[partition]].push_back(partition);
  }
}

FastRelayRoute::FastRelayRoute(PartitionId partition, uint32_t partition_count,
                               std::span<const PartitionId> slow_partitions, size_t hop_count)
    : partition_(partition),
      layout_(partition_count, slow_partitions),
      inner_route_(layout_.positions[partition], layout_.occupants.size(), Pairing{}, hop_count) {
  check_invariant(hop_count >= 2, "hop_count >= 2");
  for (size_t hop_index = 0; hop_index < hop_count; ++hop_index) {
    hops_.push_back(make_hop(hop_index));
  }
}

Route::Hop FastRelayRoute::make_hop(size_t hop_index) const {
  const Hop& inner_hop = inner_route_.get_hops()[hop_index];
  const uint32_t own_position = layout_.positions[partition_];
  const bool is_relay = layout_.occupants[own_position].front() == partition_;
  const bool is_first = hop_index == 0;
  const bool is_last = hop_index + 1 == inner_route_.get_hops().size();
  const auto get_occupants = [&](uint32_t position, bool includes_twin) {
    const std::span occupants(layout_.occupants[position]);
    return includes_twin ? occupants : occupants.first(1);
  };
  const auto list_peers = [&](std::vector<uint32_t> positions, bool includes_twins) {
    positions.push_back(own_position);
    std::vector<PartitionId> peers;
    for (const uint32_t position : positions) {
      std::ranges::remove_copy(get_occupants(position, includes_twins), std::back_inserter(peers),
                               partition_);
    }
    std::ranges::sort(peers);
    return peers;
  };
  Hop hop = {.tag_offset = inner_hop.tag_offset};
  if (is_relay || is_first) {
    hop.receivers = list_peers(inner_hop.receivers, is_last);
  }
  if (is_relay || is_last) {
    hop.senders = list_peers(inner_hop.senders, is_first);
    for (size_t index = 0; index < kPartialSumCount; ++index) {
      for (const PartialSum term : inner_hop.sum_terms[index]) {
        for (const PartitionId holder : get_occupants(term.holder, is_first)) {
          hop.sum_terms[index].push_back({holder, term.index});
        }
      }
    }
  }
  return hop;
}

bool FastRelayRoute::has_path(uint64_t source, uint64_t destination) const {
  return source < layout_.positions.size() && destination < layout_.positions.size();
}

PartitionId FastRelayRoute::find_next_holder(size_t hop_index, PartitionId source,
                                             PartitionId destination) const {
  if (hop_index + 1 == hops_.size()) {
    return destination;
  }
  const uint32_t position =
      inner_route_.find_next_holder(hop_index, layout_.positions[source], layout_.positions[destination]);
  return layout_.occupants[position].front();
}

}  // namespace halograph
