// The lists of nodes that a partition asks of their owners during the set-up.
#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "dataset/dataset.h"

namespace halograph {

using NodeLists = std::vector<std::vector<GlobalNodeId>>;

// The result is short if most IDs are slightly above their predecessor.
Bytes encode_request(const NodeLists& lists);

// Returns `list_count` lists, or none if `reader` is at its end.
NodeLists decode_request(ByteReader& reader, uint32_t list_count);

// One list per partition, with those of the ascending `nodes` that it owns.
NodeLists group_by_owner(const DatasetInfo& dataset, const PartitionMap& map,
                         std::span<const GlobalNodeId> nodes);

}  // namespace halograph
