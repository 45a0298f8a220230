#include "dataset/import/node_table.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

constexpr auto kIdNames = std::to_array<std::string_view>(
    {"id", "ids", "nodeid", "nodeids", "node", "nid", "vertex", "vertexid", "newid", "numericid"});
constexpr auto kLabelNames =
    std::to_array<std::string_view>({"label", "labels", "target", "class", "category", "y"});
constexpr auto kSplitNames = std::to_array<std::string_view>({"split", "splits", "set", "subset"});
constexpr auto kTrainMaskNames = std::to_array<std::string_view>({"trainmask", "istrain"});
constexpr auto kValidationMaskNames =
    std::to_array<std::string_view>({"valmask", "validmask", "validationmask", "isval", "isvalidation"});
constexpr auto kTestMaskNames = std::to_array<std::string_view>({"testmask", "istest"});
constexpr auto kFeatureIndexNames =
    std::to_array<std::string_view>({"featureid", "featureindex", "featureidx", "featid"});
constexpr auto kCoordinateNames = std::to_array<std::string_view>({"x"});

// Without a usual name, the IDs are pandas's index or the first column of a table without a header.
std::optional<size_t> select_id_column(const Table& table, const ColumnRole& role) {
  const std::optional<size_t> column = find_column(table, role);
  if (column || role.selector == kNoColumn) {
    return column;
  }
  if (table.get_column_count() > 0 && (!table.has_header() || is_index_column(table, 0) ||
                                       normalize_name(table.get_layout().column_names[0]).ends_with("id"))) {
    return 0;
  }
  throw_missing_column(table, "has node IDs", fmt::format("{} (or pass none if row i is node i)", role.flag));
}

std::vector<size_t> list_unused_columns(const NodeTable& nodes) {
  std::vector<size_t> used_columns = nodes.label_columns;
  used_columns.insert(used_columns.end(), nodes.feature_columns.begin(), nodes.feature_columns.end());
  for (const std::optional<size_t> column :
       {nodes.id_column, nodes.split_column, nodes.feature_index_column}) {
    if (column) {
      used_columns.push_back(*column);
    }
  }
  for (const auto& [column, split] : nodes.mask_columns) {
    used_columns.push_back(column);
  }
  return list_other_columns(nodes.table, used_columns);
}

void select_split_columns(NodeTable& nodes, const std::string& selector, bool is_required) {
  nodes.split_column = find_column(nodes.table, {"--split-column", selector, kSplitNames});
  const std::array<std::pair<std::span<const std::string_view>, Split>, 3> masks = {
      {{kTrainMaskNames, Split::kTrain},
       {kValidationMaskNames, Split::kValidation},
       {kTestMaskNames, Split::kTest}}};
  for (const auto& [names, split] : masks) {
    if (const std::optional<size_t> column = find_column(nodes.table, {"--split-column", "", names})) {
      nodes.mask_columns.emplace_back(*column, split);
    }
  }
  if (is_required && !nodes.has_splits()) {
    const std::vector<size_t> columns = list_unused_columns(nodes);
    if (columns.size() != 1) {
      throw_missing_column(nodes.table, "has split names", "--split-column");
    }
    nodes.split_column = columns[0];
  }
}

void select_label_columns(NodeTable& nodes, std::span<const std::string> selectors, bool is_required) {
  const Table& table = nodes.table;
  if (!selectors.empty()) {
    nodes.label_columns = select_columns(table, "--label-columns", selectors);
    return;
  }
  // Beside "x", "y" is a coordinate.
  const bool has_coordinates =
      ColumnRole{"", "", kCoordinateNames}.is_named_in(table.get_layout().column_names);
  const std::span names = std::span(kLabelNames).first(kLabelNames.size() - (has_coordinates ? 1 : 0));
  if (const std::optional<size_t> column = find_column(table, {"--label-columns", "", names})) {
    nodes.label_columns = {*column};
  } else if (is_required) {
    nodes.label_columns = list_unused_columns(nodes);
    if (nodes.label_columns.size() != 1) {
      throw_missing_column(table, "is known to have the labels", "--label-columns");
    }
  }
}

void select_sparse_columns(NodeTable& nodes) {
  const std::vector<size_t> columns = list_unused_columns(nodes);
  if (!nodes.feature_index_column && !columns.empty()) {
    nodes.feature_index_column = columns[0];
  }
  nodes.feature_columns = list_unused_columns(nodes);
  std::erase_if(nodes.feature_columns, [&](size_t column) { return is_text_column(nodes.table, column); });
  if (!nodes.id_column || !nodes.feature_index_column || nodes.feature_columns.size() > 1) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {} columns; sparse features need a node ID, a feature index and optionally a value "
                "(otherwise pass --feature-format dense)",
                nodes.table.get_path().native(), nodes.table.get_column_count());
  }
}

void select_feature_columns(NodeTable& nodes, const TableOptions& options, bool is_required) {
  const Table& table = nodes.table;
  if (is_required && options.feature_format != "dense") {
    nodes.feature_index_column = find_column(table, {"--feature-format dense", "", kFeatureIndexNames});
    if (nodes.feature_index_column || options.feature_format == "sparse") {
      select_sparse_columns(nodes);
      return;
    }
  }
  if (options.feature_columns.empty()) {
    nodes.feature_columns = list_unused_columns(nodes);
    std::erase_if(nodes.feature_columns, [&](size_t column) { return is_text_column(table, column); });
  } else {
    nodes.feature_columns = select_columns(table, "--feature-columns", options.feature_columns);
  }
  if (is_required && nodes.feature_columns.empty()) {
    throw_missing_column(table, "has numeric features", "--feature-columns");
  }
  for (const size_t column : nodes.label_columns) {
    if (std::ranges::count(nodes.feature_columns, column) > 0) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: column {} is a label and a feature; narrow --feature-columns",
                  table.get_path().native(), table.describe_column(column));
    }
  }
}

std::string describe_node_table(const NodeTable& nodes) {
  const Table& table = nodes.table;
  std::string text = fmt::format(
      "{}: {}", table.get_path().native(),
      nodes.id_column ? "node IDs in column " + table.describe_column(*nodes.id_column) : "row i is node i");
  const auto describe_role = [&](std::string_view role, std::span<const size_t> columns) {
    if (!columns.empty()) {
      text += fmt::format("; {}: {}", role, describe_columns(table, columns));
    }
  };
  if (nodes.feature_index_column) {
    describe_role("sparse feature index", {&*nodes.feature_index_column, 1});
  }
  describe_role(nodes.feature_index_column ? "value" : "features", nodes.feature_columns);
  describe_role("labels", nodes.label_columns);
  if (nodes.split_column) {
    describe_role("split", {&*nodes.split_column, 1});
  }
  describe_role("unused columns", list_unused_columns(nodes));
  return text + ".";
}

}  // namespace

NodeTable open_node_table(NodeTableRole role, const TableOptions& options, ImportContext& context) {
  const std::array<std::pair<std::string, std::filesystem::path>, 4> files = {
      {{"nodes", options.nodes_file},
       {"features", options.features_file},
       {"labels", options.labels_file},
       {"splits", options.splits_file}}};
  const auto& [role_name, path] = files[static_cast<size_t>(role)];
  // The flags of a kind of column apply to its own file, else to the table of nodes, else to any table.
  const auto is_supplier = [&](NodeTableRole own_role) {
    const bool has_own_file = !files[static_cast<size_t>(own_role)].second.empty();
    return role == own_role ||
           (!has_own_file && (role == NodeTableRole::kNodes || options.nodes_file.empty()));
  };
  const ColumnRole id_role = role == NodeTableRole::kFeatures
                                 ? ColumnRole{"--feature-id-column", options.feature_id_column, kIdNames}
                                 : ColumnRole{"--id-column", options.id_column, kIdNames};
  const ColumnRole label_role{"", options.label_columns.empty() ? "" : options.label_columns[0], {}};
  TableFormat format = make_table_format(role_name, options);
  format.is_known_header = [=](std::span<const std::string> fields) {
    return id_role.is_named_in(fields) || label_role.is_named_in(fields);
  };
  NodeTable nodes{Table(path, std::move(format))};
  nodes.id_column = select_id_column(nodes.table, id_role);

  // Columns with the usual names of splits and labels are selected in every table, so none becomes a feature.
  const bool supplies_splits = is_supplier(NodeTableRole::kSplits) &&
                               (role != NodeTableRole::kFeatures || options.labels_file.empty());
  select_split_columns(nodes, supplies_splits ? options.split_column : "", role == NodeTableRole::kSplits);
  if (role != NodeTableRole::kSplits) {
    const bool supplies_labels = is_supplier(NodeTableRole::kLabels);
    select_label_columns(nodes,
                         supplies_labels ? std::span(options.label_columns) : std::span<const std::string>(),
                         role == NodeTableRole::kLabels);
  }
  if (role == NodeTableRole::kFeatures || (role == NodeTableRole::kNodes && options.features_file.empty())) {
    select_feature_columns(nodes, options, role == NodeTableRole::kFeatures);
  }
  if (!is_supplier(NodeTableRole::kLabels)) {
    nodes.label_columns.clear();
  }
  if (options.split_column == kNoColumn) {
    nodes.split_column.reset();
    nodes.mask_columns.clear();
  }
  context.findings.notes.push_back(describe_node_table(nodes));
  return nodes;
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

NodeRowResolver::NodeRowResolver(const NodeTable& table, const NodeSet& nodes, bool allows_duplicates)
    : table_(table), nodes_(nodes), is_seen_(allows_duplicates ? 0 : nodes.dictionary.get_node_count()) {}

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
                                           : ""));
    }
    is_seen_[row.node] = true;
  }
}

void NodeRowResolver::check_row_count() const {
  if (!table_.id_column && row_count_ != nodes_.dictionary.get_node_count()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {} rows without node IDs, expected one for each of the {} nodes in {}; blank lines "
                "are not rows",
                table_.table.get_path().native(), row_count_, nodes_.dictionary.get_node_count(),
                nodes_.source);
  }
}

}  // namespace halograph
