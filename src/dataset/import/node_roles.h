// Gives each column of the tables of nodes its role. docs/guide/importing.md states the rules.
#pragma once

#include <algorithm>
#include <vector>

#include "dataset/import/node_table.h"

namespace halograph {

struct NodeTables {
  // In the order nodes, features, labels, splits. At most one has features, and at most one has labels.
  std::vector<NodeTable> tables;

  // The first table for which `is_match` holds, or null.
  template <typename Predicate>
  const NodeTable* find_table(const Predicate& is_match) const {
    const auto table = std::ranges::find_if(tables, is_match);
    return table == tables.end() ? nullptr : &*table;
  }

  // The table that lists every node: that of the dense features, else that of the nodes, else null.
  const NodeTable* find_node_list() const;
};

NodeTables open_node_tables(TableOptions options, ImportContext& context);

// Opens a file with one node ID per line.
NodeTable open_id_list(const std::filesystem::path& path, TableFormat format);

// Selects only the column of IDs and the ignored columns.
NodeTable open_table(const std::string& role, const std::filesystem::path& path, const TableOptions& options,
                     ImportContext& context);

}  // namespace halograph
