// The part of the set-up that gives the endpoints of a partition's pairs their rows (LocalPairs).
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "collective/block_collective.h"
#include "exchange/node_requests.h"
#include "exchange/node_set.h"
#include "model/local_graph.h"

namespace halograph {

class PairEndpoints {
 public:
  // A collective call, which tells each owner the endpoints that this partition reads. `candidates` are the
  // ascending nodes from which negative pairs are drawn. `pool` must outlive the object.
  PairEndpoints(const DatasetInfo& dataset, const PartitionMap& map, PairData pairs,
                std::span<const GlobalNodeId> candidates, BlockCollective& collective, ThreadPool& pool);

  // Whether endpoints travel to or from `partition`.
  bool is_neighbor(PartitionId partition) const;

  // Returns the index of each of some owned nodes in the dataset's order of all owned nodes.
  using FindPositions = std::function<std::vector<LocalRowId>(std::span<const GlobalNodeId>)>;

  // Sets graph.pairs, and makes the owned rows that a training pair of any partition reads the training split
  // of graph.targets. The owned rows have their final order, and `neighbors` is that of the HaloLayout.
  void attach_pairs(std::span<const PartitionId> neighbors, const FindPositions& find_positions,
                    LocalGraph& graph) &&;

 private:
  // The lists of a request.
  enum Purpose : uint8_t { kTraining, kEvaluation, kPurposeCount };

  template <typename Visitor>
  void visit_pairs(const Visitor& visit_pair);

  PartitionId partition_;
  ThreadPool& pool_;
  LocalPairs pairs_;
  NodeSet endpoints_;
  size_t endpoint_count_ = 0;
  // By partition: what this one reads of it, and what it reads of this one. Without nodes there is no list.
  std::vector<NodeLists> read_nodes_;
  std::vector<NodeLists> requested_nodes_;
};

}  // namespace halograph
