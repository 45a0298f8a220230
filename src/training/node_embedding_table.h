// The embeddings of a set of nodes with their optimizer state, and the payload of an embeddings piece.
// docs/reference/checkpoint-format.md describes it.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "training.pb.h"

namespace halograph {

// The indices of NodeEmbeddingTable::arrays. Each corresponds to a field of proto::ModelState.
enum NodeEmbeddingArray : uint8_t {
  kTrainedEmbeddings,  // the optimizer's own
  kEmbeddingFirstMoments,
  kEmbeddingSecondMoments,
  kAveragedEmbeddings,  // absent if the model is not a running average
  kBestEmbeddings,      // of the last best_step before the table's step, if there is one
  kNodeEmbeddingArrayCount
};

// The node IDs follow it, and then each present array.
struct NodeEmbeddingHeader {
  bool has_array(size_t index) const { return (array_flags >> index & 1U) != 0; }

  uint32_t version = 1;
  uint32_t width = 0;
  uint32_t row_count = 0;
  uint32_t array_flags = 0;
};

struct NodeEmbeddingTable {
  uint32_t get_array_flags() const;

  std::vector<InputNodeId> nodes;
  // Each is absent, or has a row for each node.
  std::array<std::vector<float>, kNodeEmbeddingArrayCount> arrays;
};

Bytes encode_node_embeddings(const NodeEmbeddingTable& table, uint32_t width);

// Throws kCorruption unless `bytes` is the header of a payload with `payload_byte_count` bytes and `width`.
NodeEmbeddingHeader parse_node_embedding_header(ByteView bytes, uint64_t payload_byte_count, uint32_t width);

// Throws as parse_node_embedding_header does.
NodeEmbeddingTable decode_node_embeddings(ByteView payload, uint32_t width);

// The array that belongs to the weights `model` of `state`, in a table of that step with `array_flags`.
NodeEmbeddingArray select_node_embedding_array(proto::ResultModel model, const proto::ModelState& state,
                                               uint32_t array_flags);

}  // namespace halograph
