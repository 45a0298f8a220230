// The work of a step that partitions are balanced by, in units of one edge.
#pragma once

#include <cstdint>

namespace halograph {

// A node's share is its dense products and its loss; a halo row's is its coding, prediction and transform.
// The values follow a profile of a narrow model; see journal/partition-maps.md.
constexpr uint32_t kNodeLoad = 24;
constexpr uint32_t kHaloRowLoad = 24;

constexpr uint64_t compute_owned_load(uint64_t node_count, uint64_t edge_count) {
  return kNodeLoad * node_count + edge_count;
}

}  // namespace halograph
