#include "collective/relay_route.h"

#include <set>
#include <utility>

#include "collective/radix.h"
#include "common/arithmetic.h"
#include "common/error.h"

namespace halograph {
namespace {

int64_t compute_modulo(int64_t value, int64_t modulus) { return (value % modulus + modulus) % modulus; }

}  // namespace

RelayRoute::RelayRoute(PartitionId partition, uint32_t partition_count, Pairing pairing, size_t hop_count)
    : partition_(partition), partition_count_(partition_count), pairing_(pairing) {
  check_invariant(pairing.residue < pairing.modulus && pairing.modulus <= partition_count,
                  "residue < modulus <= partition_count");
  size_t stride = 1;
  for (size_t hop_index = 0; hop_index < hop_count; ++hop_index) {
    const size_t radix =
        compute_radix(divide_rounding_up(size_t{count_class_members(0)}, stride), hop_count - hop_index);
    const DigitPosition position = {static_cast<int64_t>(radix), static_cast<int64_t>(stride)};
    positions_.push_back(position);
    zero_offset_ += position.get_zero_digit() * position.stride;
    stride *= radix;
    hops_.push_back(make_hop(hop_index));
  }
  for (size_t hop_index = 0; hop_index < hop_count && pairing.modulus == 1; ++hop_index) {
    list_sum_terms(hop_index);
  }
}

bool RelayRoute::has_path(uint64_t source, uint64_t destination) const {
  return source < partition_count_ && destination < partition_count_ &&
         pairing_.contains_pair(source, destination);
}

PartitionId RelayRoute::find_next_holder(size_t hop_index, PartitionId source,
                                         PartitionId destination) const {
  const uint32_t class_index = destination % pairing_.modulus;
  const int64_t distance = int64_t{destination / pairing_.modulus} - source / pairing_.modulus;
  const int64_t digits = compute_modulo(distance + zero_offset_, count_class_members(class_index));
  const DigitPosition& position = positions_[hop_index];
  return apply_digit(hop_index, digits / position.stride % position.radix, partition_, class_index);
}

uint32_t RelayRoute::count_class_members(uint32_t class_index) const {
  return divide_rounding_up(partition_count_ - class_index, pairing_.modulus);
}

PartitionId RelayRoute::apply_digit(size_t hop_index, int64_t digit, PartitionId holder,
                                    uint32_t class_index) const {
  const DigitPosition& position = positions_[hop_index];
  const int64_t member_index =
      holder / pairing_.modulus + (digit - position.get_zero_digit()) * position.stride;
  return compute_modulo(member_index, count_class_members(class_index)) * pairing_.modulus + class_index;
}

RelayRoute::Hop RelayRoute::make_hop(size_t hop_index) const {
  const uint32_t own_class = partition_ % pairing_.modulus;
  const uint32_t peer_class =
      hop_index == 0 ? (pairing_.residue + pairing_.modulus - own_class) % pairing_.modulus : own_class;
  std::set<PartitionId> receivers;
  std::set<PartitionId> senders;
  for (int64_t digit = 0; digit < positions_[hop_index].radix; ++digit) {
    receivers.insert(apply_digit(hop_index, digit, partition_, peer_class));
    for (PartitionId peer = peer_class; peer < partition_count_; peer += pairing_.modulus) {
      if (apply_digit(hop_index, digit, peer, own_class) == partition_) {
        senders.insert(peer);
      }
    }
  }
  receivers.erase(partition_);
  senders.erase(partition_);
  return {{receivers.begin(), receivers.end()},
          {senders.begin(), senders.end()},
          static_cast<uint8_t>(hop_index)};
}

// The digits can number more distances than there are partitions, and those beyond must not count. So before
// a hop, the first partial sum has the sources of all values of the lower digits, and the second only those
// of the values below partition_count_ % stride.
void RelayRoute::list_sum_terms(size_t hop_index) {
  const DigitPosition& position = positions_[hop_index];
  const bool is_last = hop_index + 1 == positions_.size();
  const int64_t last_digit =
      is_last ? partition_count_ / position.stride : partition_count_ / position.stride % position.radix;
  auto& [complete_terms, truncated_terms] = hops_[hop_index].sum_terms;
  for (int64_t digit = 0; digit < position.radix; ++digit) {
    const PartitionId holder = apply_digit(hop_index, 2 * position.get_zero_digit() - digit, partition_, 0);
    complete_terms.push_back({holder, 0});
    if (digit <= last_digit) {
      truncated_terms.push_back({holder, static_cast<uint8_t>(digit == last_digit)});
    }
  }
  if (is_last) {
    complete_terms = std::exchange(truncated_terms, {});
  }
}

}  // namespace halograph
