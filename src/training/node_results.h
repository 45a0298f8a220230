// A partition's predictions and other per-node outputs.
#pragma once

#include <span>

#include "common/bytes.h"
#include "model/model.h"

namespace halograph {

// Returns a serialized proto::NodeResults. Row i of `outputs` belongs to input_node_ids[i].
Bytes encode_node_results(const ModelSpec& spec, std::span<const InputNodeId> input_node_ids,
                          const NodeOutputs& outputs);

}  // namespace halograph
