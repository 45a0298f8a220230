// Integer types that name what they index.
#pragma once

#include <cstdint>

namespace halograph {

// A node's row in the user's input. Dropout masks and exported results are keyed by it.
using InputNodeId = uint32_t;
// A node pair's row in the user's input.
using InputPairId = uint64_t;
// A node's position in a dataset, where the nodes of each shard are consecutive.
using GlobalNodeId = uint32_t;
// A row of one partition: its owned nodes first, then its halo rows.
using LocalRowId = uint32_t;
using EdgeIndex = uint64_t;
using ShardId = uint32_t;
using PartitionId = uint32_t;
// A set of shards with its own halo, caches and model. A partition is the blocks that one worker runs.
using BlockId = uint32_t;
// The number of optimizer updates in the weights.
using Step = int64_t;
// Raised at every start, recovery and rebalance of a job.
using Generation = uint64_t;

// The half-open interval [begin, end).
struct RowRange {
  LocalRowId begin = 0;
  LocalRowId end = 0;

  LocalRowId get_row_count() const { return end - begin; }
};

}  // namespace halograph
