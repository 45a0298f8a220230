#include "dataset/import/node_table.h"

#include "dataset/import/fields.h"
#include "dataset/import/header_checks.h"

namespace halograph {

NodeRowResolver::NodeRowResolver(const NodeTable& table, const NodeSet& nodes, bool allows_duplicates)
    : table_(table), nodes_(nodes), is_seen_(allows_duplicates ? 0 : nodes.dictionary.get_node_count()) {
  check_header_is_no_row(table.table, table.get_id_columns(), /*min_id_count=*/1, nodes.dictionary);
}

NodeRow NodeRowResolver::resolve_row(const Row& row) const {
  if (!table_.id_column) {
    return {.line_number = row.line_number};
  }
  const std::optional<InputNodeId> node =
      nodes_.dictionary.find_node(nodes_.dictionary.parse_key(row, *table_.id_column));
  if (!node) {
    row.throw_field_error(*table_.id_column, "is an unknown node ID: it is not in " + nodes_.source);
  }
  return {*node, row.line_number};
}

void NodeRowResolver::accept_rows(std::span<NodeRow> rows) {
  for (NodeRow& row : rows) {
    if (!table_.id_column) {
      const std::optional<InputNodeId> node = nodes_.dictionary.find_node({static_cast<int64_t>(row_count_)});
      if (!node) {
        table_.table.throw_line_error(row.line_number, fmt::format("the row is node {}, which is not in {}",
                                                                   row_count_, nodes_.source));
      }
      row.node = *node;
    }
    ++row_count_;
    if (is_seen_.empty()) {
      continue;
    }
    if (is_seen_[row.node]) {
      const bool has_implicit_columns = !table_.table.has_header() && table_.has_features();
      table_.table.throw_line_error(
          row.line_number,
          fmt::format("duplicate row for node ID {}; expected one row per node{}",
                      quote_text(nodes_.dictionary.format_id(row.node)),
                      has_implicit_columns ? " (pass --feature-format sparse for rows of node, index and "
                                             "value, or --feature-id-column none if row i is node i)"
                                           : ", so check the ID column"));
    }
    is_seen_[row.node] = true;
  }
}

void NodeRowResolver::check_row_count() const {
  if ((!table_.id_column || (table_.has_features() && !table_.feature_index_column)) &&
      row_count_ != nodes_.dictionary.get_node_count()) {
    table_.table.refuse_table(
        " has {} rows, expected one for each of the {} nodes in {}; blank lines "
        "are not rows",
        row_count_, nodes_.dictionary.get_node_count(), nodes_.source);
  }
}

}  // namespace halograph
