// Turns a partition's shards into a graph with local row numbers and a halo.
#pragma once

#include "common/job_config.h"
#include "common/parallel.h"
#include "dataset/dataset.h"
#include "exchange/halo_layout.h"
#include "model/local_graph.h"
#include "net/transport.h"

namespace halograph {

struct Partition {
  LocalGraph graph;
  HaloLayout layout;
};

// A collective call. `shards` holds the shards that `map` assigns to the transport's partition. Owned rows
// keep the order of `shards`, except that the boundary rows come first. `negative_candidates` is the result
// of sample_negative_candidates.
Partition build_partition(const JobConfig& config, const DatasetInfo& dataset, const PartitionMap& map,
                          ShardData shards, Transport& transport, ThreadPool& pool,
                          std::span<const GlobalNodeId> negative_candidates = {});

}  // namespace halograph
