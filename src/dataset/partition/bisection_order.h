// A linear order of a graph's nodes in which every range is well connected.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "dataset/partition/weighted_graph.h"

namespace halograph {

struct BisectionOrder {
  std::vector<uint32_t> nodes;
  // Entry i is the weight of the range whose bisection separated nodes[i - 1] from nodes[i], as a share of
  // the whole graph. Entry 0 is 1. The ranges between entries above some share are subtrees of the recursion.
  std::vector<float> split_shares;
};

// Bisects recursively. The nodes of each region stay consecutive. `regions` has one entry per node.
BisectionOrder order_by_bisection(const WeightedGraph& graph, std::span<const uint32_t> regions,
                                  uint64_t seed);

}  // namespace halograph
