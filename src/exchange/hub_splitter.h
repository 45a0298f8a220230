// The part of the set-up that replaces a hub's halo rows with one partial mean per owner
// (model/partial_means.h).
#pragma once

#include <map>
#include <vector>

#include "common/bytes.h"
#include "dataset/dataset.h"
#include "model/local_graph.h"

namespace halograph {

// In the halo lists, a partial mean has a node ID from node_count on, which is unique at both of its ends.
class HubSplitter {
 public:
  // The references must outlive the splitter.
  HubSplitter(const DatasetInfo& dataset, const PartitionMap& map, PartitionId partition)
      : dataset_(dataset), map_(map), partition_(partition), requests_(map.partition_count) {}

  bool is_partial_mean(GlobalNodeId node) const { return node >= dataset_.node_count; }

  // What one reader asks of one owner.
  struct Request {
    std::vector<GlobalNodeId> mean_nodes;  // ascending
    Bytes terms;
  };

  // The hub's side. While graph.edge_sources are global IDs, detach_edges makes self-loops of the edges that
  // partial means replace. Once they are rows, attach_edges points those edges at the means.
  void detach_edges(GlobalNodeId hub, LocalRowId row, bool uses_edge_weights, LocalGraph& graph);
  const Request& get_request(PartitionId owner) const { return requests_[owner]; }
  void attach_edges(std::span<const GlobalNodeId> halo_nodes, LocalGraph& graph) const;

  // The owner's side. Consumes a Request::terms and adds its means to `graph`, with global IDs in place of
  // rows.
  void accept_request(PartitionId reader, ByteReader& terms, LocalGraph& graph);
  // The index in `graph` of an accepted mean.
  uint32_t get_mean_index(GlobalNodeId mean_node) const { return mean_indices_.at(mean_node); }

 private:
  // The node ID of mean number `index` of a request to or from `peer`.
  GlobalNodeId get_mean_node(PartitionId peer, size_t index) const;

  const DatasetInfo& dataset_;
  const PartitionMap& map_;
  PartitionId partition_;
  std::vector<Request> requests_;  // by owner
  std::map<GlobalNodeId, std::vector<EdgeIndex>> detached_edges_;
  std::map<GlobalNodeId, uint32_t> mean_indices_;
};

}  // namespace halograph
