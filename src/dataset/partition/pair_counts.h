// How a partition map divides the node pairs of a dataset.
#pragma once

#include "dataset/partition/partition_map.h"

namespace halograph {

// Sets pair_count, cut_pair_count and sent_endpoint_count of each partition. The last two follow from the
// pairs of a sample of the shards, so the time does not grow with the dataset.
void add_pair_counts(const Dataset& dataset, const PartitionMap& map, std::span<PartitionSize> partitions);

}  // namespace halograph
