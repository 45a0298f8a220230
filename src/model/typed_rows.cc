#include "model/typed_rows.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "model/architecture.h"

namespace halograph {

TypedRows::TypedRows(const GraphSchema& schema, const LocalGraph& graph)
    : local_rows_(schema.node_types.size()) {
  if (!is_typed()) {
    owned_counts_ = {graph.owned_count};
    return;
  }
  types_.resize(graph.input_node_ids.size());
  typed_rows_.resize(types_.size());
  for (LocalRowId row = 0; row < types_.size(); ++row) {
    types_[row] = schema.get_node_type(graph.input_node_ids[row]);
    typed_rows_[row] = local_rows_[types_[row]].size();
    local_rows_[types_[row]].push_back(row);
  }
  for (size_t type = 0; type < local_rows_.size(); ++type) {
    local_rows_[type].shrink_to_fit();
    owned_counts_.push_back(select_rows(type, RowRange{0, graph.owned_count}).end);
  }
}

RowRange TypedRows::select_rows(NodeTypeId type, RowRange local_rows) const {
  if (!is_typed()) {
    return local_rows;
  }
  const auto count_preceding_rows = [&](LocalRowId row) -> LocalRowId {
    return std::ranges::lower_bound(local_rows_[type], row) - local_rows_[type].begin();
  };
  return {count_preceding_rows(local_rows.begin), count_preceding_rows(local_rows.end)};
}

std::vector<NeighborRows> TypedRows::select_rows(NodeTypeId type,
                                                 std::span<const NeighborRows> neighbors) const {
  std::vector<NeighborRows> selected(neighbors.size());
  for (size_t index = 0; index < neighbors.size(); ++index) {
    for (const auto member : {&NeighborRows::halo_rows, &NeighborRows::boundary_rows}) {
      for (const LocalRowId row : neighbors[index].*member) {
        if (get_type(row) == type) {
          (selected[index].*member).push_back(get_typed_row(row));
        }
      }
    }
  }
  return selected;
}

void TypedRows::copy_to_tile(NodeTypeId type, const MatrixView& matrix, RowRange local_rows,
                             const MatrixView& tile) const {
  const RowRange rows = select_rows(type, local_rows);
  for (LocalRowId row = rows.begin; row < rows.end; ++row) {
    std::copy_n(matrix.get_row(row), matrix.column_count,
                tile.get_row(get_local_row(type, row) - local_rows.begin));
  }
}

void TypedRows::copy_from_tile(NodeTypeId type, const MatrixView& matrix, RowRange local_rows,
                               const MatrixView& tile) const {
  const RowRange rows = select_rows(type, local_rows);
  for (LocalRowId row = rows.begin; row < rows.end; ++row) {
    std::copy_n(tile.get_row(get_local_row(type, row) - local_rows.begin), matrix.column_count,
                matrix.get_row(row));
  }
}

std::vector<program::PartitionEdges> TypedRows::divide_edges(const GraphSchema& schema,
                                                             const LocalGraph& graph) const {
  std::vector<EdgeIndex> edge_counts(schema.relations.size());
  for (const RelationId relation : graph.edge_relations) {
    ++edge_counts[relation];
  }
  std::vector<program::PartitionEdges> relations(edge_counts.size());
  for (size_t index = 0; index < relations.size(); ++index) {
    auto& [type, edges, feature_count, features] = relations[index];
    type = {schema.relations[index].endpoint_types, static_cast<RelationId>(index)};
    edges.offsets.assign(owned_counts_[type.get_node_type()] + 1, 0);
    edges.columns.reserve(edge_counts[index]);
    edges.weights.reserve(graph.edge_weights.empty() ? 0 : edge_counts[index]);
  }
  for (LocalRowId row = 0; row < graph.owned_count; ++row) {
    for (EdgeIndex edge = graph.edge_offsets[row]; edge < graph.edge_offsets[row + 1]; ++edge) {
      const LocalRowId source = graph.edge_sources[edge];
      program::PartitionEdges& relation = relations[graph.edge_relations[edge]];
      if (relation.type.endpoint_types != std::array{types_[source], types_[row]}) {
        throw_error(ErrorCode::kCorruption, "the dataset has an edge of {} between nodes of other types",
                    schema.format_relation_key(relation.type.relation));
      }
      ++relation.in_edges.offsets[typed_rows_[row] + 1];
      relation.in_edges.columns.push_back(typed_rows_[source]);
      if (!graph.edge_weights.empty()) {
        relation.in_edges.weights.push_back(graph.edge_weights[edge]);
      }
    }
  }
  for (program::PartitionEdges& relation : relations) {
    LargeVector<EdgeIndex>& offsets = relation.in_edges.offsets;
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  }
  return relations;
}

program::PartitionGraph TypedRows::take_partition_graph(const ModelSpec& spec, LocalGraph& graph,
                                                        const program::RowsByDepth& rows_by_depth) const {
  program::PartitionGraph result;
  for (size_t type = 0; type < get_type_count(); ++type) {
    program::PartitionNodes& nodes = result.node_types.emplace_back();
    nodes.owned_count = owned_counts_[type];
    nodes.interior_begin = select_rows(type, RowRange{0, graph.interior_begin}).end;
    for (const auto& [owned_rows, halo_rows] : rows_by_depth) {
      nodes.rows_by_depth.push_back({select_rows(type, owned_rows), select_rows(type, halo_rows)});
    }
    nodes.input_node_ids.resize(is_typed() ? local_rows_[type].size() : 0);
    for (LocalRowId row = 0; row < nodes.input_node_ids.size(); ++row) {
      nodes.input_node_ids[row] = graph.input_node_ids[local_rows_[type][row]];
    }
  }
  if (is_typed()) {
    result.relations = divide_edges(spec.schema, graph);
  } else {
    result.node_types[0].input_node_ids = std::move(graph.input_node_ids);
    result.relations.push_back({.in_edges = {std::move(graph.edge_offsets), std::move(graph.edge_sources),
                                             std::move(graph.edge_weights)},
                                .feature_count = uses_edge_features(spec) ? spec.edge_feature_count : 0,
                                .features = std::move(graph.edge_features)});
  }
  graph.input_node_ids = LargeVector<InputNodeId>();
  graph.edge_offsets = LargeVector<EdgeIndex>();
  graph.edge_sources = LargeVector<LocalRowId>();
  graph.edge_weights = LargeVector<float>();
  graph.edge_relations = LargeVector<RelationId>();
  return result;
}

LargeVector<LocalRowId> TypedRows::list_feature_rows(NodeTypeId type, const LocalGraph& graph) const {
  LargeVector<LocalRowId> preceding_counts(graph.owned_count + 1, 0);
  LargeVector<LocalRowId> rows(owned_counts_[type]);
  for (LocalRowId row = 0; row < rows.size(); ++row) {
    rows[row] = graph.get_feature_row(get_local_row(type, row));
    preceding_counts[rows[row] + 1] = 1;
  }
  std::partial_sum(preceding_counts.begin(), preceding_counts.end(), preceding_counts.begin());
  std::ranges::transform(rows, rows.begin(), [&](LocalRowId row) { return preceding_counts[row]; });
  return rows;
}

void select_target_type(const ModelSpec& spec, LocalGraph& graph) {
  if (!spec.schema.is_typed() || spec.pairs) {
    return;
  }
  const NodeType& type = spec.schema.node_types[spec.schema.target_type];
  const auto select_values = [&](auto& values) {
    const size_t width = values.size() / std::max(graph.owned_count, 1U);
    size_t count = 0;
    for (size_t index = 0; index < values.size(); ++index) {
      if (type.has_node(graph.input_node_ids[index / width])) {
        values[count++] = values[index];
      }
    }
    values.resize(count);
    values.shrink_to_fit();
  };
  select_values(graph.targets.splits);
  select_values(graph.targets.classes);
  select_values(graph.targets.values);
  select_values(graph.targets.sample_weights);
}

}  // namespace halograph
