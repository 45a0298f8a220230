#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/error.h"
#include "dataset/import/array_files.h"
#include "dataset/import/array_order.h"
#include "dataset/import/columns.h"
#include "dataset/import/edge_writer.h"
#include "dataset/import/feature_import.h"
#include "dataset/import/formats.h"
#include "dataset/import/header_checks.h"
#include "dataset/import/label_import.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/node_matrix_writer.h"
#include "dataset/import/pair_import.h"
#include "dataset/import/split_import.h"
#include "dataset/import/table_discovery.h"
#include "dataset/import/unused_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/sample_weight_input.h"

namespace halograph {
namespace {

bool has_labels(const NodeTable& table) { return !table.label_columns.empty(); }

// The IDs, categories, labels and splits take up to five passes, which need not read and split a table's
// features.
void copy_narrow_columns(NodeTable& nodes, ImportContext& context) {
  constexpr size_t kMinFeatureCount = 8;
  size_t feature_count = 0;
  if (std::ranges::any_of(nodes.feature_columns, [&](size_t column) {
        return (feature_count += describe_values(nodes.table, column).width) >= kMinFeatureCount;
      })) {
    std::vector<size_t> columns = nodes.label_columns;
    std::ranges::copy(nodes.get_id_columns(), std::back_inserter(columns));
    std::ranges::copy(std::views::keys(nodes.split_columns), std::back_inserter(columns));
    append_categorical_columns(nodes.vocabularies, columns);
    nodes.table.copy_columns(std::move(columns), context);
  }
}

// `edges` may be null.
NodeTables open_tables_for_import(const TableOptions& options, const EdgeTable* edges,
                                  ImportContext& context) {
  std::vector<std::string> selectors = options.categorical_columns;
  if (edges != nullptr) {
    remove_matched_selectors(edges->table, edges->vocabularies, selectors);
  }
  TableOptions node_options = options;
  // A name that both tables have is then meant for the edges.
  if (std::ranges::count(options.feature_columns, kNoColumn) > 0) {
    node_options.categorical_columns = selectors;
  }
  NodeTables tables = open_node_tables(node_options, context);
  for (const NodeTable& nodes : tables.tables) {
    remove_matched_selectors(nodes.table, nodes.vocabularies, selectors);
  }
  refuse_unmatched_selectors(selectors);
  for (NodeTable& nodes : tables.tables) {
    copy_narrow_columns(nodes, context);
    read_vocabularies(nodes.table, nodes.feature_columns, nodes.vocabularies, context);
  }
  return tables;
}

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
  IdOrigin origin = node_list != nullptr    ? IdOrigin::kNodeList
                    : node_table != nullptr ? IdOrigin::kNodeTables
                                            : IdOrigin::kEdges;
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
    if (row_count >= collector.get_node_count()) {
      origin = IdOrigin::kNodeTables;
    }
  }
  return {std::move(collector).finish_dictionary(source, origin), source};
}

// The rows of an ignored label array still add the isolated nodes, if every other node is one of its rows.
NodeSet add_label_rows(NodeSet nodes, const std::filesystem::path& labels_file, const NodeTables& tables,
                       ImportContext& context) {
  ArrayRows rows{0, labels_file};
  try {
    rows.node_count = NpyReader(labels_file).get_row_count();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) {
      throw;
    }
  }
  uint64_t matched_count = 0;
  for (int64_t row = 0; std::cmp_less(row, rows.node_count); ++row) {
    matched_count += nodes.dictionary.find_node({row}) ? 1 : 0;
  }
  return matched_count == nodes.dictionary.get_node_count()
             ? number_array_rows(rows, tables, /*options=*/{}, context)
             : std::move(nodes);
}

void import_sample_weights(const NodeTable& table, const NodeSet& nodes, const std::vector<bool>& is_labeled,
                           ImportContext& context) {
  const size_t column = table.sample_weight_columns[0];
  NodeRowWriter writer(context.output_directory / kSampleWeightsInputName, nodes.dictionary.get_node_count(),
                       /*column_count=*/1, context);
  read_node_rows<float>(
      table, nodes, /*allows_duplicates=*/false, context,
      [&](const Row& row, std::vector<float>& weights) {
        weights.push_back(parse_sample_weight(row, column, /*is_required=*/false));
      },
      [&](std::span<const NodeRow> rows, std::span<const float> weights) {
        for (size_t index = 0; index < rows.size(); ++index) {
          if (std::isnan(weights[index]) && !is_labeled.empty() && is_labeled[rows[index].node]) {
            table.table.throw_line_error(rows[index].line_number,
                                         "the node has a label, but no sample weight");
          }
          writer.add_row(rows[index].node, weights.subspan(index, 1));
        }
      },
      table.sample_weight_columns);
  writer.finish_file();
}

// For an input whose targets are pairs. Only the IDs are read, which shows that the files describe nodes.
void discard_node_targets(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                          ImportContext& context) {
  if (options.edges_file.empty() && options.pairs_file.empty() && !options.edge_label_columns.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "--edge-label-columns needs a table of edges, or --pairs");
  }
  for (const NodeTable& table : tables.tables) {
    if (!table.has_features()) {
      scan_node_rows(table, nodes, context, [](const NodeRow&) {});
    }
  }
  SplitImporter splits(nodes, /*is_labeled=*/{}, context);
  for (const std::filesystem::path& path :
       {options.train_ids_file, options.validation_ids_file, options.test_ids_file}) {
    if (!path.empty() && !context.ignores_labels) {
      splits.read_table(open_id_list(path, make_table_format("splits", options)), Split::kNone);
    }
  }
  if (context.has_output("labels.npy") || tables.find_table(has_labels) != nullptr) {
    context.findings.notes.emplace_back(
        "warning: the targets are node pairs, so the nodes' labels are unused");
  }
  remove_target_files(context.output_directory);
  context.findings.possible_split_columns.clear();
  context.findings.pair_source = options.edges_file;
}

// The flag with which the user splits the nodes, or an empty string. The Python package selects the columns
// that it has recognized in its column files.
std::string_view find_node_split_flag(const TableOptions& options) {
  const bool selects_column = !options.split_column.empty() && options.split_column != kNoColumn &&
                              (options.nodes_file.empty() || !is_column_file(options.nodes_file));
  return selects_column                         ? "--split-column"
         : !options.splits_file.empty()         ? "--splits"
         : !options.train_ids_file.empty()      ? "--train-ids"
         : !options.validation_ids_file.empty() ? "--valid-ids"
         : !options.test_ids_file.empty()       ? "--test-ids"
                                                : "";
}

// A drawn split would train on the pairs of the user's test nodes.
void check_node_split_is_not_replaced(std::string_view flag, const TableOptions& options,
                                      const ImportContext& context) {
  if (!flag.empty() && options.edge_split_column.empty() && !options.accepts_ambiguous_input &&
      !context.ignores_labels && !context.has_output("train_mask.npy") &&
      (context.is_link_prediction || context.has_output(kPairLabelsInputName))) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} splits the nodes, but the targets are node pairs; select their split with "
                "--edge-split-column, or pass --edge-split-column none to get a random split",
                flag);
  }
}

void import_node_values(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                        ImportContext& context) {
  const NodeTable* features = tables.find_table(&NodeTable::has_features);
  const NodeTable* labels = tables.find_table(has_labels);
  if (features != nullptr) {
    import_features(*features, nodes, context);
  }
  if (has_pair_targets(options, context)) {
    discard_node_targets(tables, nodes, options, context);
    return;
  }
  const std::vector<bool> is_labeled =
      labels != nullptr ? import_labels(*labels, nodes, options, context) : std::vector<bool>();
  SplitImporter splits(nodes, is_labeled, context);
  for (const NodeTable& table : tables.tables) {
    if (!table.sample_weight_columns.empty()) {
      import_sample_weights(table, nodes, is_labeled, context);
    }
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

// `options` no longer has the paths of arrays.
void report_unused_flags(const TableOptions& options, const NodeTables& tables, bool has_arrays,
                         ImportContext& context) {
  const auto report_flag = [&](std::string_view flag, bool is_given, bool is_applicable,
                               std::string_view subject) {
    if (is_given && !is_applicable && !context.ignores_labels) {
      context.findings.notes.push_back(fmt::format("warning: {} has no effect without {}", flag, subject));
    }
  };
  for (const auto& [flag, is_given] :
       {std::pair("--source-column", !options.source_column.empty()),
        std::pair("--destination-column", !options.destination_column.empty()),
        std::pair("--weight-column", !options.weight_column.empty()),
        std::pair("--edge-feature-columns", !options.edge_feature_columns.empty()),
        std::pair("--skip-unknown-edges", options.skips_unknown_edges)}) {
    report_flag(flag, is_given, !options.edges_file.empty(), "a table of edges");
  }
  const bool has_feature_table = !options.features_file.empty();
  report_flag("--feature-format", !options.feature_format.empty(), has_feature_table, "a --features table");
  report_flag("--feature-id-column", !options.feature_id_column.empty(), has_feature_table,
              "a --features table");
  report_flag("--id-column", !options.id_column.empty(), tables.tables.size() > (has_feature_table ? 1 : 0),
              "a table of --nodes, --labels or --splits");
  const bool reads_labels = tables.find_table(has_labels) != nullptr || has_pair_targets(options, context);
  report_flag("--missing-label", !options.missing_label.empty(), reads_labels, "a label column");
  report_flag("--text-labels", options.has_text_labels, reads_labels, "a label column");
  report_flag("--array-rows", !options.array_rows.empty(), has_arrays, "an array");
  report_flag("--assignment-rows", !options.assignment_rows.empty(), !context.assignment_file.empty(),
              "--assignment");
}

}  // namespace

void import_node_tables(const TableOptions& options, const NodeSet& nodes, ImportContext& context) {
  context.dictionary_bytes = nodes.dictionary.estimate_memory_bytes();
  import_node_values(open_tables_for_import(options, /*edges=*/nullptr, context), nodes, options, context);
}

void import_tables(const std::filesystem::path& input, TableOptions options, ImportContext& context) {
  const std::string_view node_split_flag = find_node_split_flag(options);
  select_table_files(input, options, context);
  const std::filesystem::path labels_file = options.labels_file;
  const std::optional<ArrayRows> array_rows = import_array_files(options, context);
  const std::optional<EdgeTable> edges =
      options.edges_file.empty() ? std::nullopt : std::optional(open_edge_table(options, context));
  const NodeTables tables = open_tables_for_import(options, edges ? &*edges : nullptr, context);
  const NodeTable* node_list = tables.find_node_list();
  const bool are_rows_ids = array_rows && (!edges || node_list == nullptr || options.array_rows == "id");
  NodeSet nodes = are_rows_ids ? number_array_rows(*array_rows, tables, options, context)
                               : collect_nodes(edges.value(), tables, options, context);
  if (!array_rows && node_list == nullptr && context.ignores_labels && labels_file.extension() == ".npy" &&
      options.label_columns.empty()) {
    nodes = add_label_rows(std::move(nodes), labels_file, tables, context);
  }
  if (context.check_node_count) {
    context.check_node_count(nodes.dictionary.get_node_count());
  }
  context.dictionary_bytes = nodes.dictionary.estimate_memory_bytes();
  align_array_rows(tables, nodes, options, /*has_matrix_edges=*/!edges, context);
  if (array_rows && !are_rows_ids) {
    check_row_count(array_rows->path, array_rows->node_count, nodes.dictionary.get_node_count(),
                    nodes.source);
  }
  const bool has_pair_array = options.pairs_file.extension() == ".npy";
  const bool has_row_index = tables.find_table([](const NodeTable& table) {
    return table.id_column && is_index_column(table.table, *table.id_column);
  }) != nullptr;
  report_unused_flags(options, tables, array_rows || has_pair_array || has_row_index, context);
  nodes.dictionary.write_ids(context.output_directory / "node_ids.txt");
  context.findings.has_distinct_node_ids = true;

  // The node tables come first, because their errors are found sooner than those of the longer edge list.
  import_node_values(tables, nodes, options, context);
  if (context.has_output("train_index.npy") && !context.has_output("labels.npy")) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the input has a split, but no recognized labels{}; select them with --label-columns or --labels, "
        "or leave the split out",
        tables.tables.empty() ? "" : " in " + tables.tables[0].table.get_path().native());
  }
  if (edges) {
    EdgeWriter writer(nodes.dictionary, nodes.source + "; add the node, or pass --skip-unknown-edges",
                      context);
    writer.append_table(*edges, options);
    if (writer.get_edge_count() == 0) {
      throw_error(ErrorCode::kInvalidArgument, "{} has no edge between known nodes",
                  options.edges_file.native());
    }
    writer.finish_files();
    const bool are_nodes_listed =
        array_rows || node_list != nullptr || tables.find_table(&NodeTable::has_features) != nullptr;
    check_endpoint_ids_are_shared(*edges, nodes.dictionary, are_nodes_listed, options, context);
    if (!are_nodes_listed) {
      LaterHeaderCheck(*edges).check_isolated_edges(context.output_directory / "edge_index.npy",
                                                    nodes.dictionary);
    }
  }
  if (!options.pairs_file.empty()) {
    import_pair_file(
        options, nodes,
        {context.findings.vocabularies.edges, edges ? &*edges : nullptr, context.findings.endpoint_columns},
        context);
  }
  if (has_pair_array) {
    align_pair_array(tables, nodes, options, context);
  }
  check_node_split_is_not_replaced(node_split_flag, options, context);
  write_default_features(nodes.dictionary.get_node_count(), context);
}

}  // namespace halograph
