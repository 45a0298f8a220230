#include "dataset/import/node_roles.h"

#include <ranges>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/pair_targets.h"
#include "dataset/import/sparse_matrices.h"
#include "dataset/import/split_columns.h"

namespace halograph {
namespace {

constexpr std::string_view kIdNames = "ids?|node(ids?)?|nid|vertex(id)?|newid|numericid";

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
  if (!column && !columns.empty() &&
      (!table.has_header() || (has_column_name(table, columns[0], ".*id") &&
                               (columns[0] == 0 || describe_values(table, columns[0]).distinct_count ==
                                                       table.get_layout().sample_rows.size())))) {
    column = columns[0];
  } else if (!column && table.has_header() && is_index_column(table, 0)) {
    column = 0;
  } else if (!column) {
    throw_missing_column(table, "has node IDs",
                         fmt::format("{} (or pass none if row i is node i)", role.flag));
  }
  for (size_t other = *column + 1; other < table.get_column_count(); ++other) {
    if (is_rival_id_column(table, *column, other)) {
      table.refuse_table(
          ": column {} may hold the node IDs, or a row index before the IDs of column {}; select the "
          "IDs with {}",
          table.describe_column(*column), table.describe_column(other), role.flag);
    }
  }
  return column;
}

std::vector<size_t> list_split_columns(const NodeTable& nodes) {
  const auto columns = std::views::keys(nodes.split_columns);
  return {columns.begin(), columns.end()};
}

// The columns without a role, other than a row index: those with values or, if `are_empty`, those without.
std::vector<size_t> list_unused_columns(const NodeTable& nodes, bool are_empty = false) {
  std::vector<size_t> used_columns = list_split_columns(nodes);
  for (const std::span<const size_t> columns : std::initializer_list<std::span<const size_t>>{
           nodes.get_id_columns(), nodes.label_columns, nodes.feature_columns, nodes.sample_weight_columns,
           nodes.ignored_columns}) {
    used_columns.insert(used_columns.end(), columns.begin(), columns.end());
  }
  std::vector<size_t> columns = list_other_columns(nodes.table, used_columns);
  std::erase_if(columns, [&](size_t column) {
    return column == nodes.feature_index_column || nodes.vocabularies.contains(column) ||
           nodes.table.is_empty_column(column) != are_empty;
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
  if (table != nullptr || selectors.empty() || selectors[0].empty() || is_none(selectors)) {
    return is_none(selectors) ? nullptr : table;
  }
  table = tables.find_table([&](auto& nodes) { return !match_columns(nodes.table, selectors).empty(); });
  if (table == nullptr) {
    throw_error(ErrorCode::kInvalidArgument, "{}: no column matches {} in a table of nodes", flag,
                quote_text(selectors[0]));
  }
  return table;
}

// The tables of labels and splits come last, and take precedence.
void select_sample_weight_column(NodeTables& tables, const std::string& selector) {
  constexpr const char* kFlag = "--sample-weight-column";
  if (find_flag_table(tables, /*role=*/"", kFlag, {selector}) == nullptr) {
    return;
  }
  for (NodeTable& nodes : std::views::reverse(tables.tables)) {
    nodes.sample_weight_columns = match_columns(nodes.table, {&selector, 1});
    if (!nodes.sample_weight_columns.empty()) {
      check_one_column(nodes.table, nodes.sample_weight_columns, kFlag);
      return;
    }
  }
}

void select_split_columns(NodeTable& nodes, const TableOptions& options, ImportContext& context) {
  const Table& table = nodes.table;
  std::vector<size_t> feature_columns = match_columns(table, options.feature_columns);
  std::ranges::sort(feature_columns);
  for (const size_t column : list_unused_columns(nodes)) {
    if (const std::optional<Split> split =
            recognize_split_column(table, column, std::ranges::binary_search(feature_columns, column))) {
      nodes.split_columns[column] = *split;
    }
  }
  if (options.split_column.empty()) {
    erase_false_splits(table, nodes.split_columns, "--split-column", context);
  }
  if (table.get_role() == "splits" && nodes.split_columns.empty() && options.split_column.empty()) {
    nodes.split_columns[select_only_other_column(nodes, "has split names", "--split-column")] = Split::kNone;
  }
}

// Selects the columns of splits and labels in every table, so that none becomes a feature. Returns the table
// whose labels count, or null.
const NodeTable* select_target_columns(NodeTables& tables, const TableOptions& options,
                                       ImportContext& context) {
  const NodeTable* label_table = find_flag_table(tables, "labels", "--label-columns", options.label_columns);
  for (NodeTable& nodes : tables.tables) {
    if (&nodes == label_table) {
      nodes.label_columns = select_columns(nodes.table, "--label-columns", options.label_columns);
    }
    select_split_columns(nodes, options, context);
    if (!nodes.label_columns.empty()) {
      continue;
    }
    const bool has_coordinates = ColumnRole{"", "", "x"}.is_named_in(nodes.table.get_layout().column_names);
    const std::string names = fmt::format("labels?|target|class|category{}", has_coordinates ? "" : "|y");
    std::ranges::copy_if(list_unused_columns(nodes), std::back_inserter(nodes.label_columns),
                         [&](size_t column) { return has_column_name(nodes.table, column, names); });
    // An edge task has no labels of nodes that a feature could give away.
    if (has_pair_targets(options, context)) {
      const std::vector<size_t> features = match_columns(nodes.table, options.feature_columns);
      std::erase_if(nodes.label_columns,
                    [&](size_t column) { return std::ranges::count(features, column) > 0; });
    }
    if (options.label_columns.empty() &&
        (label_table == nullptr ? !nodes.label_columns.empty() : &nodes == label_table)) {
      check_one_column(nodes.table, nodes.label_columns, "--label-columns");
      label_table = &nodes;
      if (nodes.label_columns.empty()) {
        nodes.label_columns = {
            select_only_other_column(nodes, "is known to have the labels", "--label-columns")};
      }
    }
  }
  return label_table;
}

// In a table that is sorted by label, a row counter gives the labels away.
void check_no_feature_counts_rows(const NodeTable& nodes) {
  for (const size_t column : nodes.feature_columns) {
    if (describe_values(nodes.table, column).is_row_number) {
      nodes.table.refuse_table(
          ": column {} counts the rows, so it may be a feature or a row index; leave it out with "
          "--ignore-columns, or select the features with --feature-columns",
          nodes.table.describe_column(column));
    }
  }
}

// Throws for a column that is left out of the default features although it probably is one. Records the other
// columns of text.
void check_text_columns(const NodeTable& nodes, ImportFindings& findings) {
  const Table& table = nodes.table;
  std::vector<size_t> columns = list_unused_columns(nodes);
  std::erase_if(columns, [&](size_t column) { return describe_values(table, column).width > 0; });
  for (const size_t column : columns) {
    if (has_column_name(table, column, "feat(ure)?s?|embeddings?") || has_unreadable_numbers(table, column)) {
      const auto row = std::ranges::find_if(table.get_layout().sample_rows, [&](const auto& fields) {
        return !is_missing_value(fields[column]) && !parse_number(fields[column]);
      });
      table.refuse_table(
          ": column {} may be a feature, but its value {} is neither a number such as -1234.5 nor a vector "
          "such as [1, 2.5]; convert the column, leave it out with --ignore-columns, or select the features "
          "with --feature-columns",
          table.describe_column(column), quote_text((*row)[column]));
    }
  }
  if (!columns.empty()) {
    findings.text_column_description =
        fmt::format("{} has text in {}", table.get_path().native(), describe_columns(table, columns));
  }
}

// The first column without a role. One named "index" may be the feature index instead of a row index.
std::optional<size_t> find_sparse_index_column(const NodeTable& nodes) {
  const Table& table = nodes.table;
  const std::vector<size_t> columns = list_unused_columns(nodes);
  for (size_t column = 0; column < (columns.empty() ? table.get_column_count() : columns[0]); ++column) {
    if (column == nodes.id_column || !has_column_name(table, column, "index|idx") ||
        std::ranges::count(nodes.ignored_columns, column) > 0) {
      continue;
    }
    if (column > nodes.id_column &&
        (columns.empty() ||
         (columns.size() == 1 && has_column_name(table, columns[0], "val(ues?)?|weight|count")))) {
      return column;
    }
    if (columns.size() == 1 && (column > nodes.id_column || !describe_values(table, column).is_row_number)) {
      table.refuse_table(
          ": column {} may hold feature indices or a row index; name it feature_index, or pass "
          "--ignore-columns",
          table.describe_column(column));
    }
  }
  return columns.empty() ? std::nullopt : std::optional(columns[0]);
}

void find_possible_split_columns(const NodeTable& nodes, const TableOptions& options,
                                 ImportFindings& findings) {
  std::vector<size_t> columns = list_unused_columns(nodes);
  if (options.feature_columns.empty()) {
    columns.insert(columns.end(), nodes.feature_columns.begin(), nodes.feature_columns.end());
  }
  for (const size_t column : columns) {
    if (!nodes.vocabularies.contains(column) && may_hold_split(nodes.table, column)) {
      findings.possible_split_columns.push_back(nodes.table.describe_column(column));
    }
  }
}

void select_feature_columns(NodeTable& nodes, const TableOptions& options, const NodeTable* label_table) {
  const Table& table = nodes.table;
  if (table.get_role() == "features" && options.feature_format != "dense") {
    nodes.feature_index_column =
        find_column(table, {"--feature-format dense", "", "feature(id|index|idx)|featid"});
    if (!nodes.feature_index_column && options.feature_format == "sparse") {
      nodes.feature_index_column = find_sparse_index_column(nodes);
    }
  }
  if (nodes.feature_index_column) {
    nodes.vocabularies.clear();
  }
  if (options.feature_columns.empty()) {
    nodes.feature_columns = list_unused_columns(nodes);
    std::erase_if(nodes.feature_columns, [&](size_t column) {
      const ColumnValues values = describe_values(table, column);
      return values.width == 0 || (column < nodes.id_column && values.is_key && values.is_ascending) ||
             has_column_name(table, column, "(split|fold)(id|idx|index|code|num)?") ||
             is_identifier(table, column);
    });
    append_categorical_columns(nodes.vocabularies, nodes.feature_columns);
    std::ranges::sort(nodes.feature_columns);
  } else {
    nodes.feature_columns = select_columns(table, "--feature-columns", options.feature_columns);
    append_categorical_columns(nodes.vocabularies, nodes.feature_columns);
    std::erase_if(nodes.feature_columns,
                  [&](size_t column) { return std::ranges::count(nodes.ignored_columns, column) > 0; });
  }
  if (nodes.feature_index_column && (!nodes.id_column || nodes.feature_columns.size() > 1)) {
    table.refuse_table(
        " has {} columns; sparse features need a node ID, a feature index and optionally a value "
        "(otherwise pass --feature-format dense)",
        table.get_column_count());
  }
  if (table.get_role() == "features" && !nodes.has_features()) {
    throw_missing_column(table, "has numeric features", "--feature-columns");
  }
  // Another table may hold a copy of the labels under their name.
  Selectors label_selectors = label_table != nullptr
                                  ? list_column_names(label_table->table, label_table->label_columns)
                                  : Selectors();
  std::ranges::transform(label_selectors, label_selectors.begin(), [](const std::string& name) {
    return is_position(name) ? make_name_selector(name) : name;
  });
  const std::vector<size_t> labels =
      label_table == &nodes ? nodes.label_columns
      : label_table != nullptr && options.feature_columns.empty() && !nodes.feature_index_column
          ? match_columns(table, label_selectors)
          : std::vector<size_t>();
  if (const auto column = std::ranges::find_first_of(labels, nodes.feature_columns); column != labels.end()) {
    table.refuse_table(": column {} is a label and a feature; select the features with --feature-columns",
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
  describe_role("split", list_split_columns(nodes));
  describe_role("sample weights", nodes.sample_weight_columns);
  describe_role("empty", list_unused_columns(nodes, /*are_empty=*/true));
  notes.push_back(text + ".");
  for (const size_t column : nodes.feature_columns) {
    if (has_column_name(table, column, "sampleweights?")) {
      notes.push_back(
          fmt::format("warning: column {} is a feature; to weight the loss, pass --sample-weight-column",
                      table.describe_column(column)));
    }
  }
  if (const std::vector<size_t> columns = list_unused_columns(nodes); !columns.empty()) {
    notes.push_back(fmt::format("warning: {}: unused columns: {}", table.get_path().native(),
                                describe_columns(table, columns)));
  }
}

// A file of labels has features only if its name or the user says so, as for node_feature_label.txt.
bool may_have_features(std::string_view role, const std::filesystem::path& path) {
  return role == "nodes" || role == "features" || path.filename().native().find("feat") != std::string::npos;
}

ColumnRole make_id_role(const std::string& role, const TableOptions& options) {
  return role == "features" ? ColumnRole{"--feature-id-column", options.feature_id_column, kIdNames}
                            : ColumnRole{"--id-column", options.id_column, kIdNames};
}

// Selects the labels, features and splits. `has_feature_count` is true if a model gives the feature count.
void select_value_columns(NodeTables& tables, const TableOptions& options, bool needs_features,
                          bool has_feature_count, ImportContext& context) {
  ImportFindings& findings = context.findings;
  const NodeTable* label_table = select_target_columns(tables, options, context);
  const NodeTable* split_table = find_flag_table(tables, "splits", "--split-column", {options.split_column});
  const NodeTable* feature_table =
      find_flag_table(tables, "features", "--feature-columns", options.feature_columns);
  for (NodeTable& nodes : tables.tables) {
    if (needs_features && (!is_none(options.feature_columns) || !nodes.vocabularies.empty()) &&
        (feature_table == nullptr ? may_have_features(nodes.table.get_role(), nodes.table.get_path())
                                  : &nodes == feature_table)) {
      select_feature_columns(nodes, options, label_table);
      needs_features = !nodes.has_features();
      const bool has_default_columns =
          options.feature_columns.empty() && !needs_features && !nodes.feature_index_column;
      // A table's only feature is used as given, and a model's feature count decides for its input.
      if (has_default_columns && nodes.feature_columns.size() > 1 && !has_feature_count) {
        check_no_feature_counts_rows(nodes);
      }
      if (options.feature_columns.empty() && !has_feature_count) {
        check_text_columns(nodes, findings);
      }
    }
    if (!nodes.has_features()) {
      nodes.vocabularies.clear();
    }
    nodes.label_columns.resize(&nodes == label_table ? nodes.label_columns.size() : 0);
    if (!options.split_column.empty()) {
      nodes.split_columns.clear();
      if (&nodes == split_table) {
        nodes.split_columns[find_column(nodes.table, {"--split-column", options.split_column}).value()] =
            Split::kNone;
      }
    }
    find_possible_split_columns(nodes, options, findings);
    report_roles(nodes, findings.notes);
  }
}

}  // namespace

NodeTable open_table(const std::string& role, const std::filesystem::path& path, const TableOptions& options,
                     ImportContext& context) {
  // Its banner would be a comment, and its line of sizes a row.
  if (is_matrix_market_file(path)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--{} {} is a Matrix Market file, which may hold only the edges; use a table, numpy.save or, "
                "for features, scipy.sparse.save_npz",
                role, path.native());
  }
  const ColumnRole id_role = make_id_role(role, options);
  const ColumnRole label_role{"", options.label_columns.empty() ? "" : options.label_columns[0], "labels?"};
  TableFormat format = make_table_format(role, options);
  format.is_known_header = [=](std::span<const std::string> fields) {
    return id_role.is_named_in(fields) || label_role.is_named_in(fields);
  };
  format.starts_with_id_names = [=](std::span<const std::string> names) {
    return id_role.is_named_in(names.first(1));
  };
  NodeTable nodes{Table(path, std::move(format))};
  nodes.table.sample_empty_columns(context);
  nodes.id_column = select_id_column(nodes.table, id_role);
  nodes.ignored_columns = match_columns(nodes.table, options.ignored_columns);
  nodes.vocabularies = select_categorical_columns(nodes.table, options, context);
  for (const size_t column : nodes.ignored_columns) {
    nodes.vocabularies.erase(column);
  }
  return nodes;
}

const NodeTable* NodeTables::find_node_list() const {
  const NodeTable* table =
      find_table([](auto& nodes) { return nodes.has_features() && !nodes.feature_index_column; });
  return table != nullptr ? table : find_table([](auto& nodes) { return nodes.table.get_role() == "nodes"; });
}

NodeTables open_node_tables(TableOptions options, ImportContext& context) {
  std::erase_if(options.ignored_columns,
                [](const std::string& selector) { return selector.starts_with(kEdgeSelectorPrefix); });
  if (has_pair_targets(options, context)) {
    options.sample_weight_column.clear();
  }
  if (context.ignores_labels && !options.sample_weight_column.empty()) {
    options.ignored_columns.push_back(std::exchange(options.sample_weight_column, ""));
  }
  if (context.ignores_labels) {
    std::ranges::copy(options.label_columns, std::back_inserter(options.ignored_columns));
    options.ignored_columns.push_back(std::exchange(options.split_column, kNoColumn));
  }
  if (context.ignores_labels || context.has_output("labels.npy")) {
    options.label_columns = {std::string(kNoColumn)};
  }
  NodeTables tables;
  for (const auto& [role, path] :
       {std::pair("nodes", options.nodes_file), std::pair("features", options.features_file),
        std::pair("labels", options.labels_file), std::pair("splits", options.splits_file)}) {
    const bool is_selected = tables.tables.empty() && !options.feature_columns.empty();
    if (!path.empty() && (!context.ignores_labels || is_selected || may_have_features(role, path))) {
      tables.tables.push_back(open_table(role, path, options, context));
    }
  }
  for (const std::string& selector : context.ignores_labels ? Selectors() : options.ignored_columns) {
    find_flag_table(tables, "", "--ignore-columns", {selector});
  }
  select_sample_weight_column(tables, options.sample_weight_column);
  const bool needs_features = !context.has_output("features.npy");
  const bool has_feature_count = context.min_sparse_feature_count != 0;
  select_value_columns(tables, options, needs_features, has_feature_count, context);
  // Where nothing else lists every node, the IDs of ignored labels still add the isolated ones.
  if (context.ignores_labels && !options.labels_file.empty() && tables.find_node_list() == nullptr &&
      !context.has_output("features.npy")) {
    tables.tables.push_back(open_table("labels", options.labels_file, options, context));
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
