// Extracts the rows and edges on which some nodes' outputs depend, as a small graph that a pass can run on.
//
// A row's *distance* is the number of hops to it from the nearest of those nodes, the *targets*. Finding a
// field takes one round per hop, and a time that is linear in its size, not in that of the partition.
#pragma once

#include <span>
#include <vector>

#include "kernels/sparse_matrix.h"
#include "model/boundary.h"
#include "model/local_graph.h"

namespace halograph {

struct ReceptiveField {
  // The rows up to one distance. Without reverse hops, that of a halo row counts only the hops that
  // end on this partition.
  struct Level {
    LocalRowId owned_count = 0;
    LocalRowId halo_count = 0;
    std::vector<NeighborRows> neighbors;
  };

  // It has the row counts, the node IDs, partition_rows, the neighbors and the edge features. The targets are
  // its first rows, in their order, and the distances ascend among its owned and among its halo rows.
  LocalGraph graph;
  CsrMatrix edges;  // The rows at the last distance have none, or with reverse hops those within the field.
  CsrMatrix mean_terms;  // as in PartialMeans
  std::vector<LocalRowId> mean_halo_rows;
  std::vector<Level> levels;  // by distance
};

struct FieldShape {
  uint32_t hop_count = 0;
  // Whether the rows that only the last hop reaches are computed from static inputs, which a partition also
  // has for its halo. They all count as halo rows then, and only the partial means among them travel.
  bool computes_last_rows = false;
  bool has_any_means = false;  // on any partition
  // Whether a hop also leads from a node to those that read it. That takes a second round.
  bool has_reverse_hops = false;
};

class ReceptiveFieldFinder {
 public:
  // Copies the node IDs, the neighbors and the edge features of `graph`. `edges` replace its own.
  ReceptiveFieldFinder(const FieldShape& shape, const LocalGraph& graph, CsrMatrix edges,
                       CsrMatrix mean_terms = {}, std::span<const LocalRowId> mean_halo_rows = {});

  // A collective call. `target_rows` are distinct owned rows.
  ReceptiveField find_field(std::span<const LocalRowId> target_rows, StaticExchange& exchange);

 private:
  class Search;

  // Where a halo row is in NeighborRows::halo_rows.
  struct HaloSlot {
    uint32_t neighbor = 0;
    uint32_t index = 0;
    bool is_mean = false;
  };

  // Where an owned row is in NeighborRows::boundary_rows.
  struct BoundarySlot {
    LocalRowId row = 0;
    uint32_t neighbor = 0;
    uint32_t index = 0;
  };

  FieldShape shape_;
  LocalRowId owned_count_;
  CsrMatrix edges_;
  LargeVector<float> edge_features_;
  CsrMatrix mean_terms_;
  LargeVector<InputNodeId> input_node_ids_;
  std::vector<NeighborRows> neighbors_;
  std::vector<PartitionId> neighbor_ids_;
  std::vector<HaloSlot> halo_slots_;
  LargeVector<uint32_t> field_indices_;  // by row, during a search
  // Only with has_reverse_hops: the transpose of edges_, and all slots in the order of their rows.
  CsrMatrix readers_;
  std::vector<BoundarySlot> boundary_slots_;
};

}  // namespace halograph
