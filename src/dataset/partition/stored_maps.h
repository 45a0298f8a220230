// The file partition_maps.bin: maps for common worker counts, so that their jobs start at once.
#pragma once

#include <optional>
#include <span>

#include "dataset/external/workspace.h"
#include "dataset/partition/shard_graph.h"

namespace halograph {

// Returns the file's contents. They are empty for a small dataset, where a job computes a map quickly.
Bytes compute_stored_maps(const DatasetInfo& info, std::span<const ShardEntry> shard_table,
                          const ShardGraph& shard_graph, Workspace& workspace);

std::optional<PartitionMap> read_stored_map(const Dataset& dataset, uint32_t partition_count);

}  // namespace halograph
