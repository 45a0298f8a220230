#include "dataset/import/edge_table.h"

#include <algorithm>

#include "common/error.h"
#include "dataset/format.h"
#include "dataset/import/columns.h"
#include "dataset/import/feature_import.h"
#include "dataset/import/fields.h"
#include "dataset/input/edge_input.h"

namespace halograph {
namespace {

constexpr std::string_view kSourceNames =
    "(source|src|from|start|origin)(node)?(id)?|(node|(node|numeric)?id)1|u";
constexpr std::string_view kDestinationNames =
    "(dest(ination)?|dst|target|tgt|to|end)(node)?(id)?|(node|(node|numeric)?id)2|v";
// "distance" and "cost" are absent, because a larger weight gives a neighbor more influence.
constexpr std::string_view kWeightNames = "weights?|edgeweight|w|value";

const char* get_endpoint_flags(const Table& table) {
  return table.get_role() == "pairs" ? "--pair-columns" : "--source-column and --destination-column";
}

// The features and the targets.
std::vector<size_t> list_value_columns(const EdgeTable& edges) {
  std::vector<size_t> columns = edges.targets.list_columns();
  columns.insert(columns.end(), edges.feature_columns.begin(), edges.feature_columns.end());
  return columns;
}

// The model must not see a label as its input.
void check_labels_have_no_other_role(const EdgeTable& edges) {
  for (const size_t column : edges.targets.labels) {
    if (column == edges.weight_column || std::ranges::count(edges.feature_columns, column) > 0 ||
        std::ranges::count(edges.endpoint_columns, column) > 0) {
      edges.table.refuse_table(
          ": column {} is a label, and also a feature, the weight or an endpoint; see --edge-label-columns",
          edges.table.describe_column(column));
    }
  }
}

TableFormat make_endpoint_format(const std::string& role, const ColumnRole& source,
                                 const ColumnRole& destination, const TableOptions& options) {
  TableFormat format = make_table_format(role, options);
  format.is_known_header = [=](std::span<const std::string> fields) {
    return source.is_named_in(fields) && destination.is_named_in(fields);
  };
  format.starts_with_id_names = [has_id_names = format.is_known_header](std::span<const std::string> names) {
    return names.size() >= 2 && has_id_names(names.first(2));
  };
  return format;
}

// Whether the numbers may be dates such as 20240131, Unix times or years.
bool has_date_range(const ColumnValues& values) {
  return values.minimum >= 1e7 || (values.minimum >= 1900 && values.maximum <= 2100);
}

// Whether every sampled row has a time in column `begin`, and no earlier one in column `end`.
bool has_time_intervals(const Table& table, size_t begin, size_t end) {
  const ColumnValues values = describe_values(table, begin);
  return std::ranges::all_of(table.get_layout().sample_rows, [&](const std::vector<std::string>& row) {
    if (!values.numbers.empty()) {
      return (has_date_range(values) || values.has_fraction) &&
             parse_number(row[begin]) <= parse_number(row[end]);
    }
    return row[begin].find_first_not_of("0123456789-/:.+ TZ") == std::string::npos &&
           row[begin].find_first_of("-/:") != std::string::npos;
  });
}

// Throws if columns named like start and end may hold times, while two of `columns` hold the endpoints.
void check_endpoints_are_not_times(const Table& table, size_t source, size_t destination,
                                   std::vector<size_t> columns) {
  if (!has_column_name(table, source, "start|from") || !has_column_name(table, destination, "end|to")) {
    return;
  }
  std::erase_if(columns, [&](size_t column) {
    return column == source || column == destination || describe_values(table, column).has_fraction;
  });
  const auto pair = std::ranges::adjacent_find(
      columns, {}, [&](size_t column) { return describe_values(table, column).width; });
  if (pair != columns.end() && (has_time_intervals(table, source, destination) ||
                                (pair[1] < source && has_column_name(table, source, "start")))) {
    table.refuse_table(
        ": columns {} may be the edge's endpoints, or times beside the endpoints {}; select the endpoints "
        "with {}",
        describe_columns(table, std::array{source, destination}), describe_columns(table, {pair, 2}),
        get_endpoint_flags(table));
  }
}

// Whether names such as dst_ip and src_ip contradict the direction that the positions give.
bool has_reversed_names(std::string_view source_name, std::string_view destination_name) {
  return (matches_name(source_name, ".*(dest|dst|target|tgt).*|(to|end).*|.*(to|end)") ||
          matches_name(source_name, kDestinationNames)) &&
         (matches_name(destination_name, ".*(source|src|orig).*|(from|start).*|.*(from|start)") ||
          matches_name(destination_name, kSourceNames));
}

// Whether a destination's name is directly followed by its counterpart. The words may be prose, so this is
// stricter than has_reversed_names.
bool has_adjacent_reversed_names(std::span<const std::string> words) {
  static constexpr auto kCounterparts = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"(dest|dst|target|tgt).*", "(source|src|orig).*"},
       {"(to|end)(node)?(id)?", "(from|start)(node)?(id)?"},
       {"(node|(node|numeric)?id)2|v", "(node|(node|numeric)?id)1|u"}});
  const auto is_reversed = [](const std::string& first, const std::string& second) {
    return std::ranges::any_of(kCounterparts, [&](const auto& patterns) {
      return matches_name(first, patterns.first) && matches_name(second, patterns.second);
    });
  };
  return std::ranges::adjacent_find(words, is_reversed) != words.end();
}

void check_names_agree_with_positions(const Table& table, size_t source, size_t destination) {
  const std::vector<std::string>& names = table.get_layout().column_names;
  if (table.has_header() && has_reversed_names(names[source], names[destination])) {
    table.refuse_table(
        ": column {} is the edge's source by its position, but its destination by its name; select the "
        "endpoints with {}",
        table.describe_column(source), get_endpoint_flags(table));
  }
}

// Without names, the endpoints are the first two columns.
std::array<size_t, 2> select_endpoint_columns(const EdgeTable& edges, const ColumnRole& source_role,
                                              const ColumnRole& destination_role) {
  const Table& table = edges.table;
  const std::optional<size_t> source = find_column(table, source_role);
  const std::optional<size_t> destination = find_column(table, destination_role);
  std::vector<size_t> columns = list_other_columns(table, list_value_columns(edges));
  std::erase(columns, edges.weight_column);
  if (source && destination && source != destination) {
    if (source_role.selector.empty() && destination_role.selector.empty()) {
      check_endpoints_are_not_times(table, *source, *destination, columns);
    }
    return {*source, *destination};
  }
  if (!source && !destination && (table.has_header() ? columns.size() == 2 : columns.size() >= 2)) {
    check_names_agree_with_positions(table, columns[0], columns[1]);
    return {columns[0], columns[1]};
  }
  throw_missing_column(table, source ? "is the edge's destination" : "is the edge's source",
                       source ? destination_role.flag : source_role.flag);
}

// Throws if the values contradict the roles that the columns have by position alone.
void check_positional_columns(const EdgeTable& edges, const TableOptions& options) {
  const Table& table = edges.table;
  if (table.has_header() || table.get_column_count() < 3) {
    return;
  }
  const ColumnValues first = describe_values(table, 0);
  const ColumnValues second = describe_values(table, 1);
  const ColumnValues third = describe_values(table, 2);
  // Dates, or the seconds or the counter of a log.
  const bool is_counter = third.is_ascending && third.distinct_count >= kMinEvidenceRowCount;
  const bool has_times =
      has_date_range(third) || (!third.has_fraction && (third.maximum >= 1e5 || is_counter));
  if (options.weight_column.empty() && list_value_columns(edges).empty() &&
      (has_times || table.get_column_count() > 3)) {
    throw_missing_column(table, "is known to be the edge's weight rather than a time",
                         "--weight-column (or pass none)");
  }
  const bool has_row_index = first.is_key && !third.has_fraction &&
                             (first.is_ascending || (!has_times && third.maximum >= second.maximum / 2));
  const bool has_relation =
      third.width == 0 && second.distinct_count < third.distinct_count && second.width == 0;
  if (options.source_column.empty() && edges.weight_column != 2 && (has_row_index || has_relation)) {
    table.refuse_table(": {}; select the endpoints with --source-column and --destination-column",
                       has_row_index ? "column 1 may be the edge's source or a row index"
                                     : "column 2 may be the edge's destination or its type");
  }
}

// Returns the unused columns.
std::vector<size_t> select_edge_columns(EdgeTable& edges, const ColumnRole& source,
                                        const ColumnRole& destination, const ColumnRole& weight,
                                        const TableOptions& options) {
  const Table& table = edges.table;
  edges.weight_column = find_column(table, weight);
  edges.feature_columns = select_columns(table, "--edge-feature-columns", options.edge_feature_columns);
  append_categorical_columns(edges.vocabularies, edges.feature_columns);
  const auto is_feature = [&](std::optional<size_t> column) {
    return std::ranges::count(edges.feature_columns, column) > 0;
  };
  const auto is_value = [columns = list_value_columns(edges)](size_t column) {
    return std::ranges::count(columns, column) > 0;
  };
  if (edges.weight_column && weight.selector.empty() &&
      (is_value(*edges.weight_column) || table.is_empty_column(*edges.weight_column))) {
    edges.weight_column.reset();
  }
  edges.endpoint_columns = select_endpoint_columns(edges, source, destination);
  if (std::ranges::any_of(edges.endpoint_columns, is_feature)) {
    table.refuse_table(
        ": --categorical-columns or --edge-feature-columns includes the edge's source or destination");
  }
  check_labels_have_no_other_role(edges);
  check_positional_columns(edges, options);

  std::vector<size_t> other_columns = list_other_columns(table, edges.endpoint_columns);
  std::erase_if(other_columns, is_value);
  if (!table.has_header() && weight.selector.empty() && other_columns == std::vector<size_t>{2} &&
      describe_values(table, 2).width > 0) {
    edges.weight_column = 2;
  }
  std::erase(other_columns, edges.weight_column);
  return other_columns;
}

// A comment may be a header that puts the endpoints in other columns.
void refuse_contradicting_comments(EdgeTable& edges, const ColumnRole& source,
                                   const ColumnRole& destination) {
  edges.table.set_name_conflict_check([=, columns = edges.endpoint_columns](
                                          std::string_view comment, std::span<const std::string> names) {
    if (names.empty()) {
      std::vector<std::string> words = split_words(comment);
      if (columns[0] > columns[1]) {
        std::ranges::reverse(words);
      }
      return has_adjacent_reversed_names(words);
    }
    const bool has_spaces = trim_spaces(comment).find(' ') != std::string_view::npos;
    const std::string& source_name = names[columns[0]];
    const std::string& destination_name = names[columns[1]];
    const bool has_moved_endpoints =
        source.is_named_in(names) && destination.is_named_in(names) &&
        !(source.is_named_in({&source_name, 1}) && destination.is_named_in({&destination_name, 1}));
    return has_moved_endpoints || has_reversed_names(source_name, destination_name) ||
           (!has_spaces &&
            (matches_name(source_name, kDestinationNames) || matches_name(destination_name, kSourceNames)));
  });
}

// Without labels, link prediction takes every pair as a link. The sample may precede the first negative.
void check_no_label_is_ignored(const Table& table, std::span<const size_t> other_columns,
                               std::string_view remedy) {
  for (const size_t column : other_columns) {
    if (std::ranges::all_of(table.get_layout().sample_rows, [&](const std::vector<std::string>& row) {
          const std::optional<double> value = parse_number_or_boolean(row[column]);
          return value == 0 || value == 1 || value == -1;
        })) {
      table.refuse_table(": column {} may label the pairs; {}", table.describe_column(column), remedy);
    }
  }
}

void report_roles(const EdgeTable& edges, std::span<const size_t> other_columns, ImportContext& context) {
  const Table& table = edges.table;
  context.findings.notes.push_back(fmt::format(
      "{}: {} lead from column {} to column {}{}{}{}{}.", table.get_path().native(), table.get_role(),
      table.describe_column(edges.endpoint_columns[0]), table.describe_column(edges.endpoint_columns[1]),
      edges.weight_column ? ", with weights in column " + table.describe_column(*edges.weight_column) : "",
      edges.feature_columns.empty() ? ""
                                    : "; edge features: " + describe_columns(table, edges.feature_columns),
      edges.targets.describe_roles(table),
      other_columns.empty() ? "" : "; unused columns: " + describe_columns(table, other_columns)));
}

}  // namespace

EdgeTable open_edge_table(const TableOptions& options, ImportContext& context) {
  const ColumnRole source{"--source-column", options.source_column, kSourceNames};
  const ColumnRole destination{"--destination-column", options.destination_column, kDestinationNames};
  const ColumnRole weight{"--weight-column", options.weight_column, kWeightNames};
  EdgeTable edges{Table(options.edges_file, make_endpoint_format("edges", source, destination, options))};
  const Table& table = edges.table;
  const size_t row_count = table.get_layout().sample_rows.size();
  if (row_count == 0 && table.get_column_count() > 0) {
    table.refuse_table(" has no data rows");
  }
  if (table.get_column_count() >= std::max(row_count, kMinEvidenceRowCount) && !find_column(table, source)) {
    table.refuse_table(
        " has {} columns, so it may be an adjacency matrix or a transposed edge list of shape [2, E]; "
        "write one edge per row, or select the endpoints with --source-column and --destination-column",
        table.get_column_count());
  }
  if (const std::optional<size_t> column = find_column(table, weight);
      column && table.is_empty_column(*column)) {
    edges.table.sample_empty_columns(context);
  }
  if (std::ranges::count(options.edge_feature_columns, kNoColumn) == 0) {
    edges.vocabularies = select_categorical_columns(table, options, context);
  }
  if (context.is_link_prediction && (context.ignores_labels || !options.pairs_file.empty())) {
    check_rows_are_edges(table, options);
  }
  if (options.pairs_file.empty() && has_pair_targets(options, context)) {
    edges.targets = select_pair_targets(edges.table, options, context);
  }
  const std::vector<size_t> other_columns = select_edge_columns(edges, source, destination, weight, options);
  if (source.selector.empty()) {
    refuse_contradicting_comments(edges, source, destination);
  }
  if (context.may_list_negatives && edges.targets.labels.empty()) {
    std::vector<size_t> unselected_columns = other_columns;
    std::erase_if(unselected_columns, [&](size_t column) {
      return table.is_empty_column(column) ||
             recognize_split_column(table, column, /*is_selected_feature=*/false).has_value();
    });
    if (edges.weight_column && weight.selector.empty() && !table.has_header()) {
      unselected_columns.push_back(*edges.weight_column);
    }
    check_no_label_is_ignored(table, unselected_columns,
                              "remove it and any rows that are not edges, or pass a prepared dataset");
  }
  report_roles(edges, other_columns, context);
  read_vocabularies(table, edges.feature_columns, edges.vocabularies, context);
  return edges;
}

EdgeTable open_pair_table(const TableOptions& options, std::span<const Vocabulary> edge_vocabularies,
                          ImportContext& context) {
  const bool has_selectors = !options.pair_columns.empty();
  std::array<ColumnRole, 2> roles = {
      {{"--pair-columns", has_selectors ? options.pair_columns.front() : options.source_column, kSourceNames},
       {"--pair-columns", has_selectors ? options.pair_columns.back() : options.destination_column,
        kDestinationNames}}};
  EdgeTable pairs{Table(options.pairs_file, make_endpoint_format("pairs", roles[0], roles[1], options))};
  const Table& table = pairs.table;
  if (table.get_layout().sample_rows.empty()) {
    table.refuse_table(" has no data rows");
  }
  // The flags of the edge table apply only as names that this table has too.
  for (ColumnRole& role : roles) {
    if (!has_selectors && std::ranges::count(table.get_layout().column_names, role.selector) == 0) {
      role.selector.clear();
    }
  }
  pairs.targets = select_pair_targets(pairs.table, options, context);
  pairs.feature_columns = select_columns(table, "--pair-feature-columns", options.pair_feature_columns);
  for (const Vocabulary& vocabulary :
       pairs.feature_columns.empty() ? edge_vocabularies.first(0) : edge_vocabularies) {
    pairs.vocabularies[find_column(table, {"the name of the edges' categorical column", vocabulary.column})
                           .value()] = vocabulary;
  }
  append_categorical_columns(pairs.vocabularies, pairs.feature_columns);
  pairs.endpoint_columns = select_endpoint_columns(pairs, roles[0], roles[1]);
  check_labels_have_no_other_role(pairs);
  std::vector<size_t> used_columns = list_value_columns(pairs);
  used_columns.insert(used_columns.end(), pairs.endpoint_columns.begin(), pairs.endpoint_columns.end());
  const std::vector<size_t> other_columns = list_other_columns(table, used_columns);
  if (!table.has_header() && !has_selectors && !other_columns.empty()) {
    throw_missing_column(table, "is known to be an endpoint",
                         "--pair-columns, or the labels with --edge-label-columns");
  }
  if (context.is_link_prediction && !context.ignores_labels && pairs.targets.labels.empty() &&
      options.edge_label_columns.empty()) {
    check_no_label_is_ignored(table, other_columns, "pass --edge-label-columns with it or with none");
  }
  if (roles[0].selector.empty()) {
    refuse_contradicting_comments(pairs, roles[0], roles[1]);
  }
  report_roles(pairs, other_columns, context);
  // The edge table has recorded these vocabularies.
  read_vocabularies(table, /*feature_columns=*/{}, pairs.vocabularies, context);
  return pairs;
}

EdgeTable open_edge_pairs(const std::filesystem::path& path, std::optional<char> delimiter) {
  EdgeTable edges{Table(path, {.delimiter = delimiter, .has_header = false})};
  const size_t column_count = edges.table.get_column_count();
  if (column_count != 0 && column_count != 2) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} columns, expected a source and a destination",
                path.native(), column_count);
  }
  return edges;
}

}  // namespace halograph
