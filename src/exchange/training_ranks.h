// Numbers the training rows of the whole graph, for model/batch_sampler.h.
#pragma once

#include <vector>

#include "collective/block_collective.h"
#include "dataset/dataset.h"
#include "model/local_graph.h"

namespace halograph {

// A collective call. Returns the ranks of the training nodes or pairs of each of `shards`.
std::vector<RankRange> rank_training_rows(const DatasetInfo& dataset, const ShardData& shards,
                                          BlockCollective& collective);

}  // namespace halograph
