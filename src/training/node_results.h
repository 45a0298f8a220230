// A partition's predictions and other per-node outputs.
#pragma once

#include <span>

#include "common/bytes.h"
#include "model/model.h"

namespace halograph {

constexpr uint64_t kLengthDelimitedWireType = 2;

// Returns a proto::NodeResults in protobuf's wire format, but without the library's limit of 2 GiB, which the
// embeddings of a large partition exceed. Row i of `outputs` belongs to input_node_ids[i], or that of the
// scores of pairs to input_pair_ids[i].
Bytes encode_node_results(const ModelSpec& spec, std::span<const InputNodeId> input_node_ids,
                          const NodeOutputs& outputs, std::span<const InputPairId> input_pair_ids = {});

}  // namespace halograph
