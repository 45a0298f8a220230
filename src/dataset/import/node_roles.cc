#include "dataset/import/node_roles.h"

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/split_import.h"

namespace halograph {
namespace {

constexpr std::string_view kIdNames = "ids?|node(ids?)?|nid|vertex(id)?|newid|numericid";
constexpr std::string_view kLabelNames = "labels?|target|class|category";
constexpr std::pair<std::string_view, Split> kMaskNames[] = {{"train(ing)?", Split::kTrain},
                                                             {"val(id(ation)?)?|dev", Split::kValidation},
                                                             {"test(ing)?", Split::kTest}};

using Selectors = std::vector<std::string>;

bool is_none(const Selectors& selectors) { return selectors.size() == 1 && selectors[0] == kNoColumn; }

bool is_identifier(const Table& table, size_t column) {
  return table.has_header() && normalize_name(table.get_layout().column_names[column]).ends_with("id") &&
         describe_values(table, column).is_key;
}

// Whether `other` may hold the node IDs although the rule selects `column`.
bool is_rival_id_column(const Table& table, size_t column, size_t other) {
  const ColumnValues ids = describe_values(table, column);
  const ColumnValues values = describe_values(table, other);
  if (!values.is_key || values.numbers == ids.numbers) {
    return false;
  }
  if (!table.has_header()) {
    return other == 1 && table.get_column_count() > 2 && ids.is_row_number;
  }
  // Edges with IDs far beyond the row numbers would be refused as unknown.
  constexpr double kMaxRivalId = 1e7;
  return is_index_column(table, column) ||
         (ids.is_row_number && is_identifier(table, other) && values.minimum < kMaxRivalId);
}

std::optional<size_t> select_id_column(const Table& table, const ColumnRole& role) {
  std::optional<size_t> column = find_column(table, role);
  if (!role.selector.empty()) {
    return column;
  }
  const std::vector<size_t> columns = list_other_columns(table, {});
  if (!column && !columns.empty() && (!table.has_header() || has_column_name(table, columns[0], ".*id"))) {
    column = columns[0];
  } else if (!column && table.has_header() && is_index_column(table, 0)) {
    column = 0;
  } else if (!column) {
    throw_missing_column(table, "has node IDs",
                         fmt::format("{} (or pass none if row i is node i)", role.flag));
  }
  for (size_t other = *column + 1; other < table.get_column_count(); ++other) {
    if (is_rival_id_column(table, *column, other)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: column {} may hold the node IDs, or a row index before the IDs of column {}; select the "
          "IDs with {}",
          table.get_path().native(), table.describe_column(*column), table.describe_column(other), role.flag);
    }
  }
  return column;
}

NodeTable open_table(const std::string& role, const std::filesystem::path& path, const TableOptions& options,
                     ImportContext& context) {
  const ColumnRole id_role = role == "features"
                                 ? ColumnRole{"--feature-id-column", options.feature_id_column, kIdNames}
                                 : ColumnRole{"--id-column", options.id_column, kIdNames};
  const ColumnRole label_role{"", options.label_columns.empty() ? "" : options.label_columns[0], "labels?"};
  TableFormat format = make_table_format(role, options);
  format.is_known_header = [=](std::span<const std::string> fields) {
    return id_role.is_named_in(fields) || label_role.is_named_in(fields);
  };
  NodeTable nodes{Table(path, std::move(format))};
  nodes.table.sample_empty_columns(context);
  nodes.id_column = select_id_column(nodes.table, id_role);
  nodes.ignored_columns = match_columns(nodes.table, options.ignored_columns);
  return nodes;
}

// The columns without a role, other than a row index and empty columns.
std::vector<size_t> list_unused_columns(const NodeTable& nodes) {
  std::vector<size_t> used_columns = nodes.list_split_columns();
  for (const std::span<const size_t> columns : std::initializer_list<std::span<const size_t>>{
           nodes.get_id_columns(), nodes.label_columns, nodes.feature_columns, nodes.ignored_columns}) {
    used_columns.insert(used_columns.end(), columns.begin(), columns.end());
  }
  std::vector<size_t> columns = list_other_columns(nodes.table, used_columns);
  std::erase_if(columns, [&](size_t column) {
    return column == nodes.feature_index_column || nodes.table.is_empty_column(column);
  });
  return columns;
}

size_t select_only_other_column(const NodeTable& nodes, std::string_view description, std::string_view flag) {
  const std::vector<size_t> columns = list_unused_columns(nodes);
  if (columns.size() != 1) {
    throw_missing_column(nodes.table, description, flag);
  }
  return columns[0];
}

// The table to which the flag of a kind of column applies: the file of `role`, else the first with a match.
const NodeTable* find_flag_table(const NodeTables& tables, std::string_view role, std::string_view flag,
                                 const Selectors& selectors) {
  const NodeTable* table = tables.find_table([&](auto& nodes) { return nodes.table.get_role() == role; });
  if (table != nullptr || selectors.empty() || is_none(selectors)) {
    return table;
  }
  table = tables.find_table([&](auto& nodes) { return !match_columns(nodes.table, selectors).empty(); });
  if (table == nullptr) {
    throw_error(ErrorCode::kInvalidArgument, "{}: no column matches {} in a table of nodes", flag,
                quote_text(selectors[0]));
  }
  return table;
}

void select_split_columns(NodeTable& nodes, const std::string& selector, const TableOptions& options) {
  const Table& table = nodes.table;
  nodes.split_column = find_column(table, {"--split-column", selector, "splits?|set|subset"});
  const std::vector<size_t> feature_columns = match_columns(table, options.feature_columns);
  for (const size_t column : list_unused_columns(nodes)) {
    if (selector.empty() && has_only_values(table, column, parse_split_name)) {
      if (nodes.split_column && options.split_column != kNoColumn) {
        throw_missing_column(table, "is the only one with split names", "--split-column");
      }
      nodes.split_column = column;
    }
    for (const auto& [name, split] : kMaskNames) {
      if (has_column_name(table, column, fmt::format("({})mask", name)) ||
          (has_column_name(table, column,
                           fmt::format("(is|in|split|mask)?({})(set|split|flag|node|idx)?", name)) &&
           has_only_values(table, column, parse_mask_value) &&
           std::ranges::count(feature_columns, column) == 0)) {
        nodes.mask_columns.emplace_back(column, split);
      }
    }
  }
  if (table.get_role() == "splits" && nodes.list_split_columns().empty()) {
    nodes.split_column = select_only_other_column(nodes, "has split names", "--split-column");
  }
}

// Beside "x", "y" is a coordinate.
std::vector<size_t> find_named_label_columns(const NodeTable& nodes) {
  const bool has_coordinates = ColumnRole{"", "", "x"}.is_named_in(nodes.table.get_layout().column_names);
  std::vector<size_t> columns = list_unused_columns(nodes);
  std::erase_if(columns, [&](size_t column) {
    return !has_column_name(nodes.table, column, kLabelNames) &&
           (has_coordinates || !has_column_name(nodes.table, column, "y"));
  });
  return columns;
}

// Selects the columns of splits and labels in every table, so that none becomes a feature. Returns the table
// whose labels count, or null.
const NodeTable* select_target_columns(NodeTables& tables, const TableOptions& options, bool ignores_labels) {
  const Selectors labels =
      ignores_labels || is_none(options.label_columns) ? Selectors() : options.label_columns;
  const bool has_split_selector =
      !ignores_labels && !options.split_column.empty() && options.split_column != kNoColumn;
  const NodeTable* label_table = find_flag_table(tables, "labels", "--label-columns", labels);
  const NodeTable* split_table =
      has_split_selector ? find_flag_table(tables, "splits", "--split-column", {options.split_column})
                         : nullptr;
  for (NodeTable& nodes : tables.tables) {
    nodes.label_columns = ignores_labels          ? match_columns(nodes.table, options.label_columns)
                          : &nodes == label_table ? select_columns(nodes.table, "--label-columns", labels)
                                                  : std::vector<size_t>();
    select_split_columns(nodes, &nodes == split_table ? options.split_column : "", options);
    if (nodes.label_columns.empty()) {
      nodes.label_columns = find_named_label_columns(nodes);
    }
  }
  if (ignores_labels || !options.label_columns.empty()) {
    return labels.empty() ? nullptr : label_table;
  }
  for (NodeTable& nodes : tables.tables) {
    if (&nodes == label_table && nodes.label_columns.empty()) {
      nodes.label_columns = {
          select_only_other_column(nodes, "is known to have the labels", "--label-columns")};
    }
    if (&nodes == label_table || (label_table == nullptr && !nodes.label_columns.empty())) {
      check_one_column(nodes.table, nodes.label_columns, "--label-columns");
      return &nodes;
    }
  }
  return nullptr;
}

void select_feature_columns(NodeTable& nodes, const TableOptions& options) {
  const Table& table = nodes.table;
  if (table.get_role() == "features" && options.feature_format != "dense") {
    nodes.feature_index_column =
        find_column(table, {"--feature-format dense", "", "feature(id|index|idx)|featid"});
    if (!nodes.feature_index_column && options.feature_format == "sparse" &&
        !list_unused_columns(nodes).empty()) {
      nodes.feature_index_column = list_unused_columns(nodes)[0];
    }
  }
  if (options.feature_columns.empty()) {
    nodes.feature_columns = list_unused_columns(nodes);
    std::erase_if(nodes.feature_columns, [&](size_t column) {
      const ColumnValues values = describe_values(table, column);
      return values.width == 0 || (column < nodes.id_column && values.is_row_number) ||
             is_identifier(table, column);
    });
  } else {
    nodes.feature_columns = select_columns(table, "--feature-columns", options.feature_columns);
    std::erase_if(nodes.feature_columns,
                  [&](size_t column) { return std::ranges::count(nodes.ignored_columns, column) > 0; });
  }
  if (nodes.feature_index_column && (!nodes.id_column || nodes.feature_columns.size() > 1)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {} columns; sparse features need a node ID, a feature index and optionally a value "
                "(otherwise pass --feature-format dense)",
                table.get_path().native(), table.get_column_count());
  }
  if (table.get_role() == "features" && !nodes.has_features()) {
    throw_missing_column(table, "has numeric features", "--feature-columns");
  }
  if (const auto column = std::ranges::find_first_of(nodes.label_columns, nodes.feature_columns);
      column != nodes.label_columns.end()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: column {} is a label and a feature; narrow --feature-columns", table.get_path().native(),
                table.describe_column(*column));
  }
}

void report_roles(const NodeTable& nodes, std::vector<std::string>& notes) {
  const Table& table = nodes.table;
  std::string text = fmt::format(
      "{}: {}", table.get_path().native(),
      nodes.id_column ? "node IDs in column " + table.describe_column(*nodes.id_column) : "row i is node i");
  const auto describe_role = [&](std::string_view role, std::span<const size_t> columns) {
    text += columns.empty() ? "" : fmt::format("; {}: {}", role, describe_columns(table, columns));
  };
  if (nodes.feature_index_column) {
    describe_role("sparse feature index", {&*nodes.feature_index_column, 1});
  }
  describe_role(nodes.feature_index_column ? "value" : "features", nodes.feature_columns);
  describe_role("labels", nodes.label_columns);
  describe_role("split", nodes.list_split_columns());
  notes.push_back(text + ".");
  if (const std::vector<size_t> columns = list_unused_columns(nodes); !columns.empty()) {
    notes.push_back(fmt::format("warning: {}: unused columns: {}", table.get_path().native(),
                                describe_columns(table, columns)));
  }
}

}  // namespace

const NodeTable* NodeTables::find_node_list() const {
  const NodeTable* table =
      find_table([](auto& nodes) { return nodes.has_features() && !nodes.feature_index_column; });
  return table != nullptr ? table : find_table([](auto& nodes) { return nodes.table.get_role() == "nodes"; });
}

NodeTables open_node_tables(const TableOptions& options, ImportContext& context) {
  NodeTables tables;
  for (const auto& [role, path] : {std::pair<std::string, std::filesystem::path>("nodes", options.nodes_file),
                                   {"features", options.features_file},
                                   {"labels", options.labels_file},
                                   {"splits", options.splits_file}}) {
    // The file of labels may be the only one with features.
    const bool is_ignored =
        context.ignores_labels && (role == "splits" || (role == "labels" && !tables.tables.empty()));
    if (!path.empty() && !is_ignored) {
      tables.tables.push_back(open_table(role, path, options, context));
    }
  }
  for (const std::string& selector : context.ignores_labels ? Selectors() : options.ignored_columns) {
    find_flag_table(tables, "", "--ignore-columns", {selector});
  }
  const NodeTable* label_table =
      select_target_columns(tables, options, context.ignores_labels || context.has_output("labels.npy"));
  const NodeTable* feature_table =
      find_flag_table(tables, "features", "--feature-columns", options.feature_columns);
  bool needs_features = !is_none(options.feature_columns) && !context.has_output("features.npy");
  for (NodeTable& nodes : tables.tables) {
    if (&nodes != label_table && !options.feature_columns.empty()) {
      nodes.label_columns.clear();
    }
    if (needs_features &&
        (feature_table == nullptr ? nodes.table.get_role() != "splits" : &nodes == feature_table)) {
      select_feature_columns(nodes, options);
      needs_features = !nodes.has_features();
      context.findings.has_default_feature_columns =
          options.feature_columns.empty() && !needs_features && !nodes.feature_index_column;
    }
    if (&nodes != label_table) {
      nodes.label_columns.clear();
    }
    if (context.ignores_labels || options.split_column == kNoColumn) {
      nodes.split_column.reset();
      nodes.mask_columns.clear();
    }
    report_roles(nodes, context.findings.notes);
  }
  return tables;
}

NodeTable open_id_list(const std::filesystem::path& path, TableFormat format) {
  const ColumnRole id_role{"a file of one column", "", kIdNames};
  format.is_list = true;
  format.is_known_header = [=](std::span<const std::string> fields) { return id_role.is_named_in(fields); };
  NodeTable list{Table(path, std::move(format))};
  list.id_column = find_column(list.table, id_role);
  const std::vector<size_t> columns = list_other_columns(list.table, {});
  if (!list.id_column && columns.size() > 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} columns, expected one node ID per line",
                path.native(), columns.size());
  }
  list.id_column = list.id_column.value_or(columns.empty() ? 0 : columns[0]);
  return list;
}

}  // namespace halograph
