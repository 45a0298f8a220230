// Text tables whose rows describe nodes.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/task.h"
#include "dataset/import/categorical_columns.h"
#include "dataset/import/node_dictionary.h"
#include "dataset/import/table.h"

namespace halograph {

struct NodeTable {
  Table table;
  // Absent if row i describes the node with ID i.
  std::optional<size_t> id_column;
  // Dense features, or the value of a sparse table; without it, every listed sparse feature is 1.
  std::vector<size_t> feature_columns;
  // Present in a sparse table, which has one row per node and feature.
  std::optional<size_t> feature_index_column;
  std::vector<size_t> label_columns;
  // The split of each mask column, and Split::kNone for a column of split names.
  std::map<size_t, Split> split_columns;
  // At most one.
  std::vector<size_t> sample_weight_columns;
  std::vector<size_t> ignored_columns;
  // Of the categorical feature_columns.
  ColumnVocabularies vocabularies;

  bool has_features() const { return feature_index_column || !feature_columns.empty(); }
  std::span<const size_t> get_id_columns() const {
    return {id_column ? &*id_column : nullptr, id_column ? 1U : 0U};
  }
};

// The nodes of a graph.
struct NodeSet {
  NodeDictionary dictionary;
  // Says in messages what defines the nodes.
  std::string source;
};

struct NodeRow {
  InputNodeId node = 0;
  uint64_t line_number = 0;
};

// Finds the node of each row, for read_node_rows.
class NodeRowResolver {
 public:
  NodeRowResolver(const NodeTable& table, const NodeSet& nodes, bool allows_duplicates);

  // Thread-safe. Throws kInvalidArgument for an unknown ID.
  NodeRow resolve_row(const Row& row) const;

  // Takes the rows in file order and numbers those without an ID column. Throws for a duplicate node.
  void accept_rows(std::span<NodeRow> rows);

  // Throws if a table of dense features, or without an ID column, has fewer rows than the graph has nodes.
  void check_row_count() const;

 private:
  const NodeTable& table_;
  const NodeSet& nodes_;
  std::vector<bool> is_seen_;
  uint64_t row_count_ = 0;
};

// As Table::read_rows, with parse_row(row, std::vector<Value>& values) and
// consume_rows(std::span<const NodeRow> rows, std::span<const Value> values). `used_columns` need not have
// the ID.
template <typename Value, typename Parse, typename Consume>
void read_node_rows(const NodeTable& table, const NodeSet& nodes, bool allows_duplicates,
                    ImportContext& context, const Parse& parse_row, const Consume& consume_rows,
                    std::optional<std::vector<size_t>> used_columns = std::nullopt) {
  struct Batch {
    std::vector<NodeRow> rows;
    std::vector<Value> values;
  };
  if (used_columns && table.id_column) {
    used_columns->push_back(*table.id_column);
  }
  NodeRowResolver resolver(table, nodes, allows_duplicates);
  table.table.read_rows<Batch>(
      context,
      [&](const Row& row, Batch& batch) {
        batch.rows.push_back(resolver.resolve_row(row));
        parse_row(row, batch.values);
      },
      [&](Batch& batch) {
        resolver.accept_rows(batch.rows);
        consume_rows(batch.rows, batch.values);
      },
      used_columns);
  resolver.check_row_count();
}

// Calls visit_row(NodeRow) in file order. Throws kInvalidArgument for an unknown or duplicate node.
template <typename Visit>
void scan_node_rows(const NodeTable& table, const NodeSet& nodes, ImportContext& context,
                    const Visit& visit_row) {
  read_node_rows<char>(
      table, nodes, /*allows_duplicates=*/false, context, [](const Row&, std::vector<char>&) {},
      [&](std::span<const NodeRow> rows, std::span<const char>) { std::ranges::for_each(rows, visit_row); },
      /*used_columns=*/std::vector<size_t>());
}

}  // namespace halograph
