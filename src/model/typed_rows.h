// Numbers a partition's rows within their node types, as a program's executor does. Each type keeps the order
// of its rows, so its boundary still comes first and its halo last.
#pragma once

#include <span>
#include <vector>

#include "kernels/matrix.h"
#include "model/local_graph.h"
#include "model/model_spec.h"
#include "program/edge_list.h"

namespace halograph {

// In an untyped graph, both numberings are equal, and it stores nothing per row.
class TypedRows {
 public:
  TypedRows(const GraphSchema& schema, const LocalGraph& graph);

  bool is_typed() const { return !local_rows_.empty(); }
  size_t get_type_count() const { return owned_counts_.size(); }
  LocalRowId get_owned_count(NodeTypeId type) const { return owned_counts_[type]; }

  NodeTypeId get_type(LocalRowId local_row) const { return is_typed() ? types_[local_row] : 0; }
  LocalRowId get_typed_row(LocalRowId local_row) const {
    return is_typed() ? typed_rows_[local_row] : local_row;
  }
  LocalRowId get_local_row(NodeTypeId type, LocalRowId typed_row) const {
    return is_typed() ? local_rows_[type][typed_row] : typed_row;
  }

  // The rows of `type` among `local_rows`, in its own numbering.
  RowRange select_rows(NodeTypeId type, RowRange local_rows) const;
  std::vector<NeighborRows> select_rows(NodeTypeId type, std::span<const NeighborRows> neighbors) const;

  // `tile` has the `local_rows`, and `matrix` the rows of `type`. Both copy the columns of `matrix` in
  // the rows that they share.
  void copy_to_tile(NodeTypeId type, const MatrixView& matrix, RowRange local_rows,
                    const MatrixView& tile) const;
  void copy_from_tile(NodeTypeId type, const MatrixView& matrix, RowRange local_rows,
                      const MatrixView& tile) const;

  // Takes the edges and the node IDs of `graph`.
  program::PartitionGraph take_partition_graph(const ModelSpec& spec, LocalGraph& graph,
                                               const program::RowsByDepth& rows_by_depth) const;

  // By owned row of `type`, its row in graph.type_features.
  LargeVector<LocalRowId> list_feature_rows(NodeTypeId type, const LocalGraph& graph) const;

 private:
  std::vector<program::PartitionEdges> divide_edges(const GraphSchema& schema, const LocalGraph& graph) const;

  std::vector<LocalRowId> owned_counts_;  // by type
  // By local row.
  LargeVector<NodeTypeId> types_;
  LargeVector<LocalRowId> typed_rows_;
  std::vector<LargeVector<LocalRowId>> local_rows_;  // by type and typed row
};

// Reduces graph.targets to the owned rows of the target type, unless the targets are pairs.
void select_target_type(const ModelSpec& spec, LocalGraph& graph);

}  // namespace halograph
