#include "exchange/hub_splitter.h"

#include <algorithm>
#include <utility>

namespace halograph {

GlobalNodeId HubSplitter::get_mean_node(PartitionId peer, size_t index) const {
  return dataset_.node_count + index * map_.partition_count + (partition_ + peer) % map_.partition_count;
}

void HubSplitter::detach_edges(GlobalNodeId hub, LocalRowId row, bool uses_edge_weights, LocalGraph& graph) {
  const auto get_weight = [&](EdgeIndex edge) { return uses_edge_weights ? graph.edge_weights[edge] : 1; };
  std::vector<std::vector<EdgeIndex>> owner_edges(map_.partition_count);
  ShardId shard = 0;
  for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
    // A node's sources are ascending.
    while (graph.edge_sources[edge] >= dataset_.shard_offsets.at(shard + 1)) {
      ++shard;
    }
    // The reader applies the ReLU again, which changes no mean with positive weights.
    if (map_.shard_partitions[shard] != partition_ && get_weight(edge) > 0) {
      owner_edges[map_.shard_partitions[shard]].push_back(edge);
    }
  }
  for (PartitionId owner = 0; owner < map_.partition_count; ++owner) {
    if (owner_edges[owner].empty()) {
      continue;
    }
    Request& request = requests_[owner];
    request.mean_nodes.push_back(get_mean_node(owner, request.mean_nodes.size()));
    ByteWriter writer(request.terms);
    writer.write_varint(owner_edges[owner].size());
    for (const EdgeIndex edge : owner_edges[owner]) {
      writer.write_value(std::exchange(graph.edge_sources[edge], hub));
      writer.write_value(get_weight(edge));
    }
    detached_edges_[request.mean_nodes.back()] = std::move(owner_edges[owner]);
  }
}

void HubSplitter::attach_edges(std::span<const GlobalNodeId> halo_nodes, LocalGraph& graph) const {
  for (size_t slot = 0; slot < halo_nodes.size(); ++slot) {
    if (is_partial_mean(halo_nodes[slot])) {
      graph.mean_halo_rows.push_back(graph.owned_count + slot);
      for (const EdgeIndex edge : detached_edges_.at(halo_nodes[slot])) {
        graph.edge_sources[edge] = graph.mean_halo_rows.back();
      }
    }
  }
}

void HubSplitter::accept_request(PartitionId reader, ByteReader& terms, LocalGraph& graph) {
  for (size_t index = 0; terms.get_remaining_size() > 0; ++index, ++graph.mean_count) {
    mean_indices_[get_mean_node(reader, index)] = graph.mean_count;
    for (uint64_t remaining_count = terms.read_varint(); remaining_count > 0; --remaining_count) {
      graph.mean_terms.push_back(
          {graph.mean_count, terms.read_value<GlobalNodeId>(), terms.read_value<float>()});
    }
  }
}

}  // namespace halograph
