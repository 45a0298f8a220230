#include <algorithm>

#include "common/error.h"
#include "dataset/import/array_files.h"
#include "dataset/import/columns.h"
#include "dataset/import/edge_table.h"
#include "dataset/import/feature_import.h"
#include "dataset/import/formats.h"
#include "dataset/import/label_import.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/split_import.h"
#include "dataset/import/table_discovery.h"
#include "dataset/import/unused_input.h"

namespace halograph {
namespace {

bool has_labels(const NodeTable& table) { return !table.label_columns.empty(); }

// Without a table that lists every node, the nodes are the IDs of the sparse features, or else of the edges,
// and those of the labels.
NodeSet collect_nodes(const EdgeTable& edges, const NodeTables& tables, const TableOptions& options,
                      ImportContext& context) {
  const NodeTable* node_list = tables.find_node_list();
  const NodeTable* node_table =
      node_list != nullptr ? node_list : tables.find_table(&NodeTable::has_features);
  const Table& table = node_table != nullptr ? node_table->table : edges.table;
  std::string source = table.get_path();

  NodeCollector collector(options.has_text_ids, context);
  if (collector.add_ids(table,
                        node_table != nullptr ? node_table->get_id_columns() : edges.endpoint_columns) == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no data rows", source);
  }
  const auto adds_nodes = [&](const NodeTable& nodes) {
    return context.ignores_labels ? nodes.table.get_role() == "labels" : has_labels(nodes);
  };
  if (const NodeTable* labels = tables.find_table(adds_nodes); node_list == nullptr && labels != nullptr) {
    const std::string path = labels->table.get_path();
    const uint64_t old_node_count = collector.get_node_count();
    const uint64_t row_count = collector.add_ids(labels->table, labels->get_id_columns());
    const uint64_t new_node_count = collector.get_node_count() - old_node_count;
    if (new_node_count * 2 > row_count) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: {} of its {} node IDs are not in {}; check --id-column, or list every node with --nodes", path,
          new_node_count, row_count, source);
    }
    if (new_node_count > 0) {
      context.findings.notes.push_back(
          fmt::format("{} adds {} nodes that are not in {}.", path, new_node_count, source));
    }
    source += " or " + path;
  }
  return {std::move(collector).finish_dictionary(source, /*checks_spelling=*/node_list == nullptr), source};
}

void import_node_values(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                        ImportContext& context) {
  const NodeTable* features = tables.find_table(&NodeTable::has_features);
  const NodeTable* labels = tables.find_table(has_labels);
  if (features != nullptr) {
    import_features(*features, nodes, context);
  }
  SplitImporter splits(
      nodes, labels != nullptr ? import_labels(*labels, nodes, options, context) : std::vector<bool>(),
      context);
  for (const NodeTable& table : tables.tables) {
    if (!table.split_columns.empty()) {
      splits.read_table(table);
    }
    if (table.table.get_role() == "nodes" && &table != features && &table != labels) {
      scan_node_rows(table, nodes, context, [](const NodeRow&) {});
    }
  }
  for (const auto& [path, split] : {std::pair(options.train_ids_file, Split::kTrain),
                                    std::pair(options.validation_ids_file, Split::kValidation),
                                    std::pair(options.test_ids_file, Split::kTest)}) {
    if (!path.empty() && !context.ignores_labels) {
      splits.read_table(open_id_list(path, make_table_format("splits", options)), split);
    }
  }
  splits.write_index_files();
}

}  // namespace

void import_node_tables(const TableOptions& options, const NodeSet& nodes, ImportContext& context) {
  import_node_values(open_node_tables(options, context), nodes, options, context);
}

void import_tables(const std::filesystem::path& input, TableOptions options, ImportContext& context) {
  select_table_files(input, options, context);
  const std::optional<ArrayRows> array_rows = import_array_files(options, context);
  const std::optional<EdgeTable> edges =
      options.edges_file.empty() ? std::nullopt : std::optional(open_edge_table(options, context));
  const NodeTables tables = open_node_tables(options, context);
  const NodeTable* node_list = tables.find_node_list();
  const bool are_rows_ids = array_rows && (!edges || node_list == nullptr || options.array_rows == "id");
  const NodeSet nodes = are_rows_ids ? number_array_rows(*array_rows, tables, context)
                                     : collect_nodes(edges.value(), tables, options, context);
  if (array_rows && !are_rows_ids) {
    reorder_array_rows(*array_rows, *node_list, nodes, options.array_rows == "table", context);
  }
  nodes.dictionary.write_ids(context.output_directory / "node_ids.txt");

  // The node tables come first, because their errors are found sooner than those of the longer edge list.
  import_node_values(tables, nodes, options, context);
  if (edges) {
    EdgeWriter writer(nodes.dictionary, nodes.source + "; add the node, or pass --skip-unknown-edges",
                      context);
    writer.append_table(*edges, options.skips_unknown_edges);
    if (writer.get_edge_count() == 0) {
      throw_error(ErrorCode::kInvalidArgument, "{} has no edge between known nodes",
                  options.edges_file.native());
    }
    writer.finish_files();
  }
  write_default_features(nodes.dictionary.get_node_count(), !options.feature_columns.empty(), context);
}

}  // namespace halograph
