// The path of each payload in a relayed round: Bruck's all-to-all algorithm, in a mixed radix.
//
// The distance from a payload's source to its destination is written with one digit per hop. In each hop the
// payload moves by its digit, in one message with every other payload that makes the same move. The digits
// are centered on zero, so a partition receives from about the same peers to which it sends.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "collective/route.h"

namespace halograph {

// Selects the pairs of partitions whose sum is `residue` modulo `modulus`. The partitions of one residue
// class are then paired with those of one other class, so a route needs to cover only the members of a class.
struct Pairing {
  uint32_t modulus = 1;
  uint32_t residue = 0;

  bool contains_pair(PartitionId first, PartitionId second) const {
    return (first + second) % modulus == residue;
  }

  auto operator<=>(const Pairing&) const = default;
};

// One partition's part of the paths between the pairs of a Pairing. The first hop leads into the
// destination's class, and the others stay in it.
class RelayRoute final : public Route {
 public:
  // pairing.modulus is at most `partition_count`.
  RelayRoute(PartitionId partition, uint32_t partition_count, Pairing pairing, size_t hop_count);

  const std::vector<Hop>& get_hops() const override { return hops_; }
  bool has_path(uint64_t source, uint64_t destination) const override;
  PartitionId find_next_holder(size_t hop_index, PartitionId source, PartitionId destination) const override;

 private:
  struct DigitPosition {
    int64_t radix = 1;
    int64_t stride = 1;

    int64_t get_zero_digit() const { return (radix - 1) / 2; }
  };

  uint32_t count_class_members(uint32_t class_index) const;
  // The member of `class_index` to which `digit` takes a payload from `holder`.
  PartitionId apply_digit(size_t hop_index, int64_t digit, PartitionId holder, uint32_t class_index) const;
  Hop make_hop(size_t hop_index) const;
  void list_sum_terms(size_t hop_index);

  PartitionId partition_;
  uint32_t partition_count_;
  Pairing pairing_;
  std::vector<DigitPosition> positions_;  // by hop
  int64_t zero_offset_ = 0;               // the number whose digits are all zero digits
  std::vector<Hop> hops_;
};

}  // namespace halograph
