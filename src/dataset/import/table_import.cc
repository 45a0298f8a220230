#include <algorithm>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/edge_table.h"
#include "dataset/import/feature_import.h"
#include "dataset/import/fields.h"
#include "dataset/import/formats.h"
#include "dataset/import/label_import.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/numbered_header.h"
#include "dataset/import/split_import.h"
#include "dataset/import/table_discovery.h"

namespace halograph {
namespace {

struct InputTables {
  EdgeTable edges;
  std::optional<NodeTable> nodes;
  std::optional<NodeTable> features;
  std::optional<NodeTable> labels;
  std::optional<NodeTable> splits;

  // The first table for which `has_columns` holds, or null. Files of one role precede the table of nodes.
  template <typename Predicate>
  const NodeTable* find_table(const Predicate& has_columns) const {
    for (const std::optional<NodeTable>* table : {&splits, &labels, &features, &nodes}) {
      if (*table && has_columns(**table)) {
        return &**table;
      }
    }
    return nullptr;
  }

  const NodeTable* find_feature_table() const { return find_table(std::mem_fn(&NodeTable::has_features)); }
};

InputTables open_tables(const TableOptions& options, ImportContext& context) {
  EdgeTable edges = open_edge_table(options, context);
  resolve_numbered_header(edges, !options.nodes_file.empty() || !options.features_file.empty(), context);
  const auto open_table = [&](NodeTableRole role, const std::filesystem::path& path) {
    std::optional<NodeTable> table;
    if (!path.empty()) {
      resolve_numbered_header(table.emplace(open_node_table(role, options, context)), edges, context);
    }
    return table;
  };
  return {edges, open_table(NodeTableRole::kNodes, options.nodes_file),
          open_table(NodeTableRole::kFeatures, options.features_file),
          open_table(NodeTableRole::kLabels, options.labels_file),
          open_table(NodeTableRole::kSplits, options.splits_file)};
}

std::span<const size_t> get_id_columns(const NodeTable& table) {
  return table.id_column ? std::span(&*table.id_column, 1) : std::span<const size_t>();
}

// The nodes are the rows of the dense features or else of the table of nodes, which list every node.
// Otherwise they are the IDs of the sparse features, or else of the edges, and those of the labels.
NodeSet collect_nodes(const InputTables& tables, const TableOptions& options, ImportContext& context) {
  const NodeTable* features = tables.find_feature_table();
  const bool has_dense_features = features != nullptr && !features->feature_index_column;
  const NodeTable* node_table = has_dense_features || !tables.nodes ? features : &*tables.nodes;
  const Table& table = node_table != nullptr ? node_table->table : tables.edges.table;
  std::string source = table.get_path();

  NodeCollector collector(options.has_text_ids, context);
  if (collector.add_ids(table, node_table != nullptr ? get_id_columns(*node_table)
                                                     : std::span(tables.edges.endpoint_columns)) == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no data rows", source);
  }
  const bool is_every_node_listed = has_dense_features || tables.nodes;
  if (!is_every_node_listed && tables.labels) {
    const Table& labels = tables.labels->table;
    const uint64_t old_node_count = collector.get_node_count();
    const uint64_t row_count = collector.add_ids(labels, get_id_columns(*tables.labels));
    const uint64_t new_node_count = collector.get_node_count() - old_node_count;
    if (new_node_count * 2 > row_count) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: {} of its {} node IDs are not in {}; check --id-column, or list every node with --nodes",
          labels.get_path().native(), new_node_count, row_count, source);
    }
    if (new_node_count > 0) {
      context.findings.notes.push_back(fmt::format("{} adds {} nodes that are not in {}.",
                                                   labels.get_path().native(), new_node_count, source));
    }
    source += " or " + labels.get_path().native();
  }
  return {std::move(collector).finish_dictionary(source, /*checks_spelling=*/!is_every_node_listed), source};
}

// The labels' own table excludes them from its features, but another table may hold a copy.
void check_no_label_is_a_feature(const NodeTable& features, const NodeTable& labels) {
  std::vector<std::string> label_names = list_column_names(labels.table, labels.label_columns);
  std::ranges::transform(label_names, label_names.begin(), normalize_name);
  for (const std::string& name : list_column_names(features.table, features.feature_columns)) {
    const std::string normalized_name = normalize_name(name);
    if (!normalized_name.empty() && std::ranges::count(label_names, normalized_name) > 0) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: column {} would be a feature, but {} has labels of that name; select the features "
                  "with --feature-columns",
                  features.table.get_path().native(), quote_text(name), labels.table.get_path().native());
    }
  }
}

void import_splits(const InputTables& tables, const NodeSet& nodes, std::vector<bool> is_labeled,
                   const TableOptions& options, ImportContext& context) {
  SplitImporter importer(nodes, std::move(is_labeled), context);
  if (const NodeTable* table = tables.find_table(std::mem_fn(&NodeTable::has_splits))) {
    importer.read_split_table(*table);
  }
  std::vector<NodeTable> id_lists;
  std::vector<Split> list_splits;
  for (const auto& [path, split] : {std::pair(options.train_ids_file, Split::kTrain),
                                    std::pair(options.validation_ids_file, Split::kValidation),
                                    std::pair(options.test_ids_file, Split::kTest)}) {
    if (!path.empty()) {
      id_lists.push_back(open_id_list(path, make_table_format("splits", options)));
      list_splits.push_back(split);
    }
  }
  resolve_numbered_headers(id_lists, context);
  for (size_t index = 0; index < id_lists.size(); ++index) {
    importer.read_id_list(id_lists[index], list_splits[index]);
  }
  importer.write_index_files();
}

void select_files(const std::filesystem::path& input, TableOptions& options, ImportContext& context) {
  if (std::filesystem::is_directory(input)) {
    discover_table_files(input, options, context);
  } else if (options.edges_file.empty()) {
    options.edges_file = input;
  } else {
    throw_error(ErrorCode::kInvalidArgument, "the input {} is the edge list, so --edges {} is not allowed",
                input.native(), options.edges_file.native());
  }
  if (options.edges_file.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has no graph: expected edge_index.npy (NumPy layout), raw/ (OGB), metadata.json (DGL) or "
                "an edge list such as edges.csv; select an edge list of another name with --edges",
                input.native());
  }
}

}  // namespace

void import_tables(const std::filesystem::path& input, TableOptions options, ImportContext& context) {
  select_files(input, options, context);
  const InputTables tables = open_tables(options, context);
  const NodeTable* features = tables.find_feature_table();
  const NodeTable* labels =
      tables.find_table([](const NodeTable& table) { return !table.label_columns.empty(); });
  if (features != nullptr && labels != nullptr && features != labels && !features->feature_index_column &&
      options.feature_columns.empty()) {
    check_no_label_is_a_feature(*features, *labels);
  }
  const NodeSet nodes = collect_nodes(tables, options, context);
  const uint64_t node_count = nodes.dictionary.get_node_count();
  nodes.dictionary.write_ids(context.output_directory / "node_ids.txt");

  // The node tables come first, because their errors are found sooner than those of the longer edge list.
  if (features != nullptr) {
    import_features(*features, nodes, context);
  }
  if (tables.nodes && &*tables.nodes != features) {
    read_node_rows<char>(
        *tables.nodes, nodes, /*allows_duplicates=*/false, context, [](const Row&, std::vector<char>&) {},
        [](std::span<const NodeRow>, std::span<const char>) {});
  }
  import_splits(
      tables, nodes,
      labels != nullptr ? import_labels(*labels, nodes, options, context) : std::vector<bool>(node_count),
      options, context);

  EdgeWriter edges(nodes.dictionary, nodes.source + "; add the node, or pass --skip-unknown-edges", context);
  edges.append_table(tables.edges, options.skips_unknown_edges);
  if (edges.get_edge_count() == 0) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no edge between known nodes",
                options.edges_file.native());
  }
  edges.finish_files();
  if (features == nullptr) {
    write_degree_features(node_count, context);
  }
}

}  // namespace halograph
