// Finds the two sides of a bipartite graph, such as its users and its items.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "common/large_vector.h"
#include "dataset/input/edge_input.h"

namespace halograph {

// In the layout that split_links writes: each node's Side as a uint8, if the links are bipartite.
constexpr const char* kNodeSidesInputName = "node_sides.npy";

// A node without an edge to another node is on neither side.
enum class Side : uint8_t { kFirst, kSecond, kNeither };

// Calls its argument for batches that cover all edges, possibly on several threads.
using ScanEdgeBatches = std::function<void(const std::function<void(std::span<const InputEdge>)>&)>;

// The peak memory of find_bipartition.
constexpr uint64_t kBipartitionBytesPerNode = 10;

// Returns each node's side if there is an edge other than a self-loop, and all or nearly all of those join
// the two sides. In each connected component, the first side is the one with more pure sources and fewer pure
// destinations. The order of the edges has no effect.
std::optional<LargeVector<Side>> find_bipartition(uint32_t node_count, const ScanEdgeBatches& scan_edges);

}  // namespace halograph
