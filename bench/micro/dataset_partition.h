// The first partition of a dataset with the row order of a job, without the other partitions.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "bench/micro/synthetic_partition.h"
#include "dataset/dataset.h"
#include "dataset/partition/partition_map.h"
#include "exchange/row_order.h"

namespace halograph {

// Renumbers the sources of `graph` and lists its neighbors. As in an undirected graph, each neighbor reads
// the destinations of its edges. It reads as many rows as it sends, so it can answer a request with that
// request.
inline void assign_local_rows(const DatasetInfo& info, const PartitionMap& map, LocalGraph& graph) {
  std::vector<LocalRowId> node_rows(info.node_count);
  std::vector<PartitionId> node_owners(info.node_count);
  LocalRowId row_count = 0;
  for (ShardId shard = 0; shard < map.shard_partitions.size(); ++shard) {
    for (size_t node = info.shard_offsets[shard]; node < info.shard_offsets[shard + 1]; ++node) {
      node_owners[node] = map.shard_partitions[shard];
      node_rows[node] = node_owners[node] == 0 ? row_count++ : 0;
    }
  }
  std::vector<std::vector<uint32_t>> sources(map.partition_count);
  std::vector<std::vector<uint32_t>> destinations(map.partition_count);
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
      if (const PartitionId owner = node_owners[graph.edge_sources[edge]]; owner != 0) {
        sources[owner].push_back(graph.edge_sources[edge]);
        destinations[owner].push_back(row);
      }
    }
  }
  for (PartitionId owner = 1; owner < map.partition_count; ++owner) {
    for (std::vector<uint32_t>* values : {&sources[owner], &destinations[owner]}) {
      std::ranges::sort(*values);
      values->erase(std::ranges::unique(*values).begin(), values->end());
    }
  }
  graph.neighbors.resize(map.partition_count - 1);
  graph.neighbor_ids.resize(graph.neighbors.size());
  std::iota(graph.neighbor_ids.begin(), graph.neighbor_ids.end(), 1);
  for (size_t phase = 0; phase < kSyntheticPhaseCount; ++phase) {
    for (PartitionId owner = 1; owner < map.partition_count; ++owner) {
      NeighborRows& neighbor = graph.neighbors[owner - 1];
      for (size_t index = phase; index < sources[owner].size(); index += kSyntheticPhaseCount) {
        graph.input_node_ids.push_back(sources[owner][index]);
        neighbor.halo_rows.push_back(node_rows[sources[owner][index]] = row_count++);
        neighbor.boundary_rows.push_back(destinations[owner][index % destinations[owner].size()]);
      }
    }
  }
  graph.halo_count = row_count - graph.owned_count;
  for (LocalRowId& source : graph.edge_sources) {
    source = node_rows[source];
  }
}

inline void reorder_owned_rows(LocalGraph& graph, ThreadPool& pool) {
  const std::vector halo_nodes(graph.input_node_ids.begin() + graph.owned_count, graph.input_node_ids.end());
  graph.input_node_ids.resize(graph.owned_count);
  std::vector<LocalRowId> rows;
  for (const NeighborRows& neighbor : graph.neighbors) {
    rows.insert(rows.end(), neighbor.boundary_rows.begin(), neighbor.boundary_rows.end());
  }
  move_boundary_rows_first(graph, rows, pool);
  graph.input_node_ids.insert(graph.input_node_ids.end(), halo_nodes.begin(), halo_nodes.end());
  graph.dataset_positions.insert(graph.dataset_positions.end(), halo_nodes.begin(), halo_nodes.end());
  auto next_row = rows.begin();
  for (NeighborRows& neighbor : graph.neighbors) {
    std::ranges::generate(neighbor.boundary_rows, [&] { return *next_row++; });
  }
}

inline LocalGraph read_first_partition(const Dataset& dataset, uint32_t partition_count, ThreadPool& pool) {
  const PartitionMap map = compute_partition_map(dataset, partition_count);
  ShardData data = dataset.read_shards(get_partition_shards(map, 0), pool);
  LocalGraph graph{.owned_count = static_cast<LocalRowId>(data.input_node_ids.size()),
                   .input_node_ids = std::move(data.input_node_ids),
                   .edge_offsets = std::move(data.edge_offsets),
                   .edge_sources = std::move(data.edge_sources),
                   .feature_count = dataset.get_info().feature_count,
                   .features = std::move(data.features),
                   .targets = std::move(data.targets)};
  assign_local_rows(dataset.get_info(), map, graph);
  reorder_owned_rows(graph, pool);
  return graph;
}

}  // namespace halograph
