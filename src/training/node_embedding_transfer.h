// Brings the rows of node embeddings from any blocks to those that own their nodes.
#pragma once

#include <span>

#include "collective/block_collective.h"
#include "training/node_embedding_table.h"

namespace halograph {

struct NodeEmbeddingShape {
  uint64_t node_count = 0;  // of the graph
  uint32_t width = 0;
};

// A collective call. Fills the arrays of `requested` with the rows of its nodes, from the tables that any
// blocks have `offered`. Throws kCorruption if those differ in their arrays, lack a requested node, or have a
// node twice. A round carries about `round_byte_count` bytes for each block.
void transfer_node_embeddings(NodeEmbeddingShape shape, std::span<const NodeEmbeddingTable> offered,
                              NodeEmbeddingTable& requested, BlockCollective& collective,
                              uint64_t round_byte_count = uint64_t{16} << 20);

}  // namespace halograph
