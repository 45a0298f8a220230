// A set of nodes that maps each member to its rank in constant time.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "common/ids.h"

namespace halograph {

// Takes 1.5 bits for each node of the whole graph.
class NodeSet {
 public:
  explicit NodeSet(uint64_t node_count) : words_(node_count / kWordBits + 1), word_ranks_(words_.size()) {}

  // Thread-safe. Valid until rank_members.
  void insert_node(GlobalNodeId node) {
    const std::atomic_ref word(words_[node / kWordBits]);
    if ((word.load(std::memory_order_relaxed) & get_bit(node)) == 0) {
      word.fetch_or(get_bit(node), std::memory_order_relaxed);
    }
  }

  // Enables get_rank and returns the members in ascending order.
  std::vector<GlobalNodeId> rank_members() {
    std::vector<GlobalNodeId> members;
    for (size_t index = 0; index < words_.size(); ++index) {
      word_ranks_[index] = members.size();
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        members.push_back(index * kWordBits + std::countr_zero(word));
      }
    }
    return members;
  }

  // The number of members below `node`.
  uint32_t get_rank(GlobalNodeId node) const {
    return word_ranks_[node / kWordBits] + std::popcount(words_[node / kWordBits] & (get_bit(node) - 1));
  }

 private:
  static constexpr size_t kWordBits = 64;

  static uint64_t get_bit(GlobalNodeId node) { return uint64_t{1} << (node % kWordBits); }

  std::vector<uint64_t> words_;
  std::vector<uint32_t> word_ranks_;
};

}  // namespace halograph
