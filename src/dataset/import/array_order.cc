#include "dataset/import/array_order.h"

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/matrix_writer.h"
#include "dataset/import/node_matrix_writer.h"
#include "dataset/input/edge_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/node_sets.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kValuesPerRead = 1 << 18;

// The imported arrays.
struct ArrayPaths {
  // Each has one row per node.
  std::vector<fs::path> matrices;
  // Each lists the nodes of a split.
  std::vector<fs::path> lists;
};

ArrayPaths list_arrays(const ImportContext& context) {
  ArrayPaths paths;
  for (const std::string name : {"features", "labels", "train_mask", "valid_mask", "test_mask", "train_index",
                                 "valid_index", "test_index"}) {
    if (const fs::path path = context.output_directory / (name + ".npy"); fs::exists(path)) {
      const bool is_list =
          name.ends_with("index") && NpyReader(path).get_header().type.kind != NpyKind::kBool;
      (is_list ? paths.lists : paths.matrices).push_back(path);
    }
  }
  return paths;
}

// The node of each row of `table`.
std::vector<InputNodeId> read_row_nodes(const NodeTable& table, const NodeSet& nodes,
                                        ImportContext& context) {
  std::vector<InputNodeId> row_nodes;
  row_nodes.reserve(nodes.dictionary.get_node_count());
  scan_node_rows(table, nodes, context, [&](const NodeRow& row) { row_nodes.push_back(row.node); });
  return row_nodes;
}

// The node of each row of the arrays, of which `array_name` is one. Empty if row i is the i-th node.
std::vector<InputNodeId> find_row_nodes(const NodeTables& tables, const NodeSet& nodes,
                                        const std::string& array_name, std::string_view flag_name,
                                        bool is_requested, ImportContext& context) {
  const NodeTable* node_list = tables.find_node_list();
  std::vector<InputNodeId> row_nodes = read_row_nodes(*node_list, nodes, context);
  if (const NodeTable& first_table = tables.tables[0];
      first_table.table.get_role() == "nodes" && &first_table != node_list) {
    std::vector<InputNodeId> listed_nodes = read_row_nodes(first_table, nodes, context);
    if (listed_nodes.size() == row_nodes.size()) {
      if (listed_nodes != row_nodes && !is_requested) {
        throw_error(ErrorCode::kInvalidArgument,
                    "the rows of {0} may follow {1} or {2}, which list the nodes in different orders; pass "
                    "{3} table if they follow {1}",
                    array_name, first_table.table.get_path().native(), node_list->table.get_path().native(),
                    flag_name);
      }
      row_nodes = std::move(listed_nodes);
    }
  }
  // Beside an adjacency matrix, a table may list only some nodes.
  if (is_requested) {
    check_row_count(node_list->table.get_path(), row_nodes.size(), nodes.dictionary.get_node_count(),
                    array_name);
  }
  if (row_nodes.size() < nodes.dictionary.get_node_count() || std::ranges::is_sorted(row_nodes)) {
    return {};
  }
  return row_nodes;
}

void reorder_matrix(fs::path path, std::span<const InputNodeId> row_nodes, const NodeSet& nodes,
                    const ImportContext& context) {
  const NpyReader array(fs::canonical(path));
  check_row_count(array.get_path(), array.get_row_count(), row_nodes.size(), nodes.source);
  // This removes the link, not the user's file.
  fs::remove(path);
  // The copy has floats, so only its name can mark it as a mask.
  if (const std::string name = path.filename(); name.ends_with("_index.npy")) {
    path.replace_filename(name.substr(0, name.find('_')) + "_mask.npy");
  }
  const uint64_t column_count = array.get_column_count();
  const uint64_t rows_per_read = kValuesPerRead / (column_count + 1) + 1;
  NodeRowWriter writer(path, row_nodes.size(), column_count, context);
  std::vector<float> values;
  for (uint64_t row = 0; row < row_nodes.size(); ++row) {
    if (row % rows_per_read == 0) {
      values.resize(std::min(rows_per_read, row_nodes.size() - row) * column_count);
      array.read_rows(row, std::span(values));
      context.report_file_progress(array.get_path(),
                                   static_cast<double>(row) / static_cast<double>(row_nodes.size()));
    }
    writer.add_row(row_nodes[row],
                   std::span(values).subspan(row % rows_per_read * column_count, column_count));
  }
  writer.finish_file();
}

// `plan --output-assignment` lists the nodes by ascending ID, whatever the order of the arrays is.
void align_assignment(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                      ImportContext& context) {
  const bool is_requested = options.assignment_rows == "table";
  if (context.assignment_file.empty() || tables.find_node_list() == nullptr ||
      options.assignment_rows == "id" || (options.array_rows == "id" && !is_requested)) {
    return;
  }
  const std::vector<InputNodeId> row_nodes =
      find_row_nodes(tables, nodes, context.assignment_file, "--assignment-rows", is_requested, context);
  if (row_nodes.empty()) {
    return;
  }
  if (!is_requested) {
    throw_error(ErrorCode::kInvalidArgument,
                "row i of {} may belong to the node with the i-th lowest ID, as `plan` writes it, or to row "
                "i of {}; pass --assignment-rows id or table",
                context.assignment_file.native(), tables.find_node_list()->table.get_path().native());
  }
  const LargeVector<uint32_t> row_parts = read_assignment(context.assignment_file, row_nodes.size());
  std::vector<uint32_t> parts(row_nodes.size());
  for (size_t row = 0; row < row_nodes.size(); ++row) {
    parts[row_nodes[row]] = row_parts[row];
  }
  context.findings.reordered_assignment_file = context.output_directory / "assignment.npy";
  write_npy_file(context.findings.reordered_assignment_file, parts);
}

// A table whose IDs are only the row index of pandas or R is as ambiguous as an array.
void check_row_indices_are_ids(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                               ImportContext& context) {
  const auto has_row_index = [](const NodeTable& table) {
    return table.id_column && is_index_column(table.table, *table.id_column) &&
           describe_values(table.table, *table.id_column).is_row_number;
  };
  const NodeTable* indexed_table = tables.find_table([&](const NodeTable& table) {
    const bool has_features = table.table.get_role() == "features";
    return (has_features ? options.feature_id_column : options.id_column).empty() && has_row_index(table) &&
           !table.feature_index_column;
  });
  const NodeTable* ordered_table = tables.find_table([&](const NodeTable& table) {
    return table.id_column && !has_row_index(table) &&
           (table.table.get_role() == "nodes" || &table == tables.find_node_list());
  });
  if (indexed_table == nullptr || ordered_table == nullptr || options.array_rows == "id" ||
      options.accepts_ambiguous_input) {
    return;
  }
  if (const std::vector<InputNodeId> row_nodes = read_row_nodes(*ordered_table, nodes, context);
      !std::ranges::is_sorted(row_nodes) &&
      read_row_nodes(*indexed_table, nodes, context).size() == row_nodes.size()) {
    indexed_table->table.refuse_table(
        ": column {} counts the rows, which may follow the node IDs or the rows of {}; pass --array-rows id "
        "if it has the IDs, and otherwise add a column of them",
        indexed_table->table.describe_column(*indexed_table->id_column),
        ordered_table->table.get_path().native());
  }
}

// Calls visit_value(value, node) for each value of a list, with the node that has this ID, if any.
template <typename VisitValue>
void scan_list(const NpyReader& list, const NodeDictionary& dictionary, const VisitValue& visit_value) {
  scan_integers(list, [&](uint64_t /*row*/, int64_t value) {
    const std::optional<InputNodeId> node = dictionary.find_node({value});
    visit_value(value, node ? node : dictionary.find_node({.text = std::to_string(value)}));
  });
}

// For lists whose values mean other nodes as IDs than as rows.
void resolve_lists(std::span<const fs::path> paths, std::span<const InputNodeId> row_nodes,
                   const NodeSet& nodes, ImportContext& context) {
  bool are_ids = true;
  bool are_rows = true;
  for (const fs::path& path : paths) {
    scan_list(NpyReader(path), nodes.dictionary, [&](int64_t value, std::optional<InputNodeId> node) {
      are_ids &= node.has_value();
      are_rows &= static_cast<uint64_t>(value) < nodes.dictionary.get_node_count();
    });
  }
  if (are_ids == are_rows) {
    throw_error(ErrorCode::kInvalidArgument, "{} {} rows of {}; save it as text with one ID per line",
                paths[0].native(),
                are_ids ? "may hold node IDs or" : "and the other splits hold neither only node IDs nor only",
                nodes.source);
  }
  for (const fs::path& path : paths) {
    const NpyReader list(fs::canonical(path));
    std::vector<InputNodeId> listed_nodes;
    scan_list(list, nodes.dictionary, [&](int64_t value, std::optional<InputNodeId> node) {
      check_dtype_holds_node_ids(list, static_cast<uint64_t>(std::abs(static_cast<double>(value))) + 1);
      listed_nodes.push_back(are_ids ? node.value() : row_nodes.empty() ? value : row_nodes[value]);
    });
    fs::remove(path);
    write_npy_file(path, listed_nodes);
    context.findings.notes.push_back(
        fmt::format("{}: {}.", list.get_path().native(), are_ids ? "node IDs" : "row indices, from 0"));
  }
}

}  // namespace

void align_array_rows(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                      bool has_matrix_edges, ImportContext& context) {
  const ArrayPaths paths = list_arrays(context);
  const bool is_requested = options.array_rows == "table";
  const std::string array_name = !paths.matrices.empty()                ? paths.matrices[0].native()
                                 : has_matrix_edges && is_requested     ? "the adjacency matrix"
                                 : !paths.lists.empty() && is_requested ? paths.lists[0].native()
                                                                        : "";
  const NodeTable* node_list = tables.find_node_list();
  if ((is_requested || options.assignment_rows == "table") && node_list == nullptr) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} table needs a table that lists every node; pass it as --nodes",
                is_requested ? "--array-rows" : "--assignment-rows");
  }
  check_row_indices_are_ids(tables, nodes, options, context);
  align_assignment(tables, nodes, options, context);
  std::vector<InputNodeId> row_nodes;
  if (node_list != nullptr && !array_name.empty() && options.array_rows != "id") {
    row_nodes = find_row_nodes(tables, nodes, array_name, "--array-rows", is_requested, context);
  }
  if (!row_nodes.empty()) {
    const std::string& table_name = node_list->table.get_path().native();
    if (has_matrix_edges) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "row i of the adjacency matrix and of each array may belong to the node with ID i, or to row i "
          "of {}; pass --array-rows id if all follow the IDs, or list the edges in a table",
          table_name);
    }
    if (!is_requested && nodes.dictionary.are_ids_rows()) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "row i of {} may belong to the node with ID i, or to row i of {}; pass --array-rows id or table",
          array_name, table_name);
    }
    for (const fs::path& path : paths.matrices) {
      reorder_matrix(path, row_nodes, nodes, context);
    }
  }
  if (!paths.lists.empty() && !(row_nodes.empty() && nodes.dictionary.are_ids_rows())) {
    resolve_lists(paths.lists, row_nodes, nodes, context);
  }
}

void align_pair_array(const NodeTables& tables, const NodeSet& nodes, const TableOptions& options,
                      ImportContext& context) {
  const bool is_requested = options.array_rows == "table";
  if (tables.find_node_list() == nullptr || options.array_rows == "id" || options.accepts_ambiguous_input) {
    return;
  }
  const std::vector<InputNodeId> row_nodes =
      find_row_nodes(tables, nodes, options.pairs_file, "--array-rows", is_requested, context);
  if (row_nodes.empty()) {
    return;
  }
  if (!is_requested) {
    throw_error(ErrorCode::kInvalidArgument,
                "node i of {} may be the one with the i-th lowest ID, as in pair_index.npy, or row i of {}; "
                "pass --array-rows id or table",
                options.pairs_file.native(), tables.find_node_list()->table.get_path().native());
  }
  const EdgeInput pairs(options.pairs_file, row_nodes.size());
  const fs::path path = context.output_directory / kPairIndexInputName;
  // This removes the link, not the user's file.
  fs::remove(path);
  NpyWriter<InputNodeId> writer(path);
  std::vector<InputEdge> batch;
  for (uint64_t first_row = 0; first_row < pairs.get_edge_count(); first_row += batch.size()) {
    batch.resize(std::min(kValuesPerRead, pairs.get_edge_count() - first_row));
    pairs.read_endpoints(first_row, batch);
    std::vector<InputNodeId> endpoints;
    for (const InputEdge& pair : batch) {
      endpoints.insert(endpoints.end(), {row_nodes[pair.source], row_nodes[pair.destination]});
    }
    writer.append_values(endpoints);
  }
  writer.finish_file({2, pairs.get_edge_count()}, /*is_fortran_order=*/true);
}

}  // namespace halograph
