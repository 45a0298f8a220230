// Turns a partition's shards into a graph with local row numbers and a halo.
#pragma once

#include "collective/block_collective.h"
#include "common/job_config.h"
#include "common/parallel.h"
#include "dataset/dataset.h"
#include "exchange/halo_layout.h"
#include "model/local_graph.h"

namespace halograph {

// A partition that reads rows from this share of the others is *dense*. If most are, all partitions are
// neighbors: the remaining pairs cost little, and SharedOutputs need them.
constexpr double kDenseNeighborShare = 0.75;

struct Partition {
  LocalGraph graph;
  HaloLayout layout;
};

// A collective call. `shards` holds the shards that the block map `map` assigns to the block. Owned rows
// keep the order of `shards`, except that the boundary rows come first. `negative_candidates` is the result
// of sample_negative_candidates.
Partition build_partition(const JobConfig& config, const DatasetInfo& dataset, const PartitionMap& map,
                          ShardData shards, BlockCollective& collective, ThreadPool& pool,
                          std::span<const GlobalNodeId> negative_candidates = {});

}  // namespace halograph
