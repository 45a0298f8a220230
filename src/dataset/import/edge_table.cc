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

// The columns that have a role, or are ignored, besides the endpoints.
std::vector<size_t> list_used_columns(const EdgeTable& edges) {
  std::vector<size_t> columns = list_value_columns(edges);
  columns.insert(columns.end(), edges.ignored_columns.begin(), edges.ignored_columns.end());
  columns.insert(columns.end(), edges.weight_column ? 1 : 0, edges.weight_column.value_or(0));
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
  if (table.get_layout().has_unnamed_endpoints && source_role.selector.empty() &&
      destination_role.selector.empty() &&
      std::ranges::none_of(list_used_columns(edges), [](size_t column) { return column < 2; })) {
    return {0, 1};
  }
  const std::optional<size_t> source = find_column(table, source_role);
  const std::optional<size_t> destination = find_column(table, destination_role);
  const std::vector<size_t> columns = list_other_columns(table, list_used_columns(edges));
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
void check_positional_columns(const EdgeTable& edges, bool has_positional_weight,
                              const TableOptions& options) {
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
  // Column 3 is the weight if no other is left.
  const bool is_undecided = options.weight_column.empty() && list_value_columns(edges).empty() &&
                            edges.ignored_columns.empty() && table.get_column_count() > 3;
  if (is_undecided || (has_positional_weight && has_times && !options.accepts_ambiguous_input)) {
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

void report_edge_roles(const EdgeTable& edges, std::span<const size_t> other_columns,
                       ImportContext& context) {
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

struct EdgeRoles {
  ColumnRole source;
  ColumnRole destination;
  ColumnRole weight;
};

std::vector<size_t> list_unused_edge_columns(const EdgeTable& edges) {
  std::vector<size_t> columns = list_used_columns(edges);
  columns.insert(columns.end(), edges.endpoint_columns.begin(), edges.endpoint_columns.end());
  return list_other_columns(edges.table, columns);
}

// Gives each column one role: by the flags, then by default names and values, then by position. `edges` has
// its features and ignored columns.
void assign_columns(EdgeTable& edges, const EdgeRoles& roles, const TableOptions& options,
                    ImportContext& context) {
  Table& table = edges.table;
  const bool has_pairs = table.get_role() == "pairs";
  const auto is_used = [&](size_t column) {
    return std::ranges::count(list_used_columns(edges), column) > 0;
  };
  append_categorical_columns(edges.vocabularies, edges.feature_columns);
  if (!roles.weight.selector.empty()) {
    edges.weight_column = find_column(table, roles.weight);
  }
  std::vector<size_t> used_columns = list_used_columns(edges);
  for (const ColumnRole& role : {roles.source, roles.destination}) {
    if (const std::optional<size_t> column = find_column(table, role)) {
      used_columns.push_back(*column);
    }
  }
  edges.targets =
      (has_pairs ? select_pair_targets : select_edge_targets)(table, used_columns, options, context);
  if (const std::optional<size_t> column = find_column(table, roles.weight); column && !is_used(*column)) {
    if (table.is_empty_column(*column)) {
      table.sample_empty_columns(context);
    }
    edges.weight_column = table.is_empty_column(*column) ? std::nullopt : column;
  }
  edges.endpoint_columns = select_endpoint_columns(edges, roles.source, roles.destination);
  if (std::ranges::find_first_of(edges.endpoint_columns, edges.feature_columns) !=
      edges.endpoint_columns.end()) {
    table.refuse_table(
        ": {} includes the edge's source or destination",
        has_pairs ? "--pair-feature-columns" : "--categorical-columns or --edge-feature-columns");
  }
  for (const auto& [flag, column] : {std::pair("--weight-column", edges.weight_column),
                                     std::pair("--sample-weight-column", edges.targets.sample_weight)}) {
    if (std::ranges::count(edges.endpoint_columns, column) > 0) {
      table.refuse_table(": {} selects the edge's source or destination", flag);
    }
  }
  check_labels_have_no_other_role(edges);

  const std::vector<size_t> unused_columns = list_unused_edge_columns(edges);
  const bool has_positional_weight = !table.has_header() && roles.weight.selector.empty() &&
                                     unused_columns == std::vector<size_t>{2} &&
                                     describe_values(table, 2).width > 0;
  if (!has_pairs) {
    if (table.get_layout().may_have_count_line && roles.weight.selector.empty() && !edges.weight_column &&
        std::ranges::count(unused_columns, 2) > 0) {
      table.refuse_table(
          ": the header {} may name column 3, or be a line of counts above weights; pass --weight-column 3 "
          "or "
          "--weight-column none",
          quote_text(table.get_layout().header_line));
    }
    check_positional_columns(edges, has_positional_weight, options);
  } else if (!table.has_header() && options.pair_columns.empty() && !unused_columns.empty()) {
    throw_missing_column(table, "is known to be an endpoint",
                         "--pair-columns, or the labels with --edge-label-columns");
  }
  if (has_positional_weight) {
    edges.weight_column = 2;
  }
  if (has_pairs ? options.pair_columns.empty() : roles.source.selector.empty()) {
    refuse_contradicting_comments(edges, roles.source, roles.destination);
  }
  if (edges.targets.labels.empty()) {
    check_no_label_is_ignored(table, unused_columns, options, context);
  }
  report_edge_roles(edges, list_unused_edge_columns(edges), context);
}

// The selectors of `selectors` with kEdgeSelectorPrefix, without it.
std::vector<std::string> list_edge_selectors(std::span<const std::string> selectors) {
  std::vector<std::string> edge_selectors;
  for (const std::string& selector : selectors) {
    if (selector.starts_with(kEdgeSelectorPrefix)) {
      edge_selectors.push_back(selector.substr(kEdgeSelectorPrefix.size()));
    }
  }
  return edge_selectors;
}

EndpointColumns describe_endpoint_columns(const EdgeTable& edges, const ColumnRole& source) {
  // A job's record has these names.
  constexpr size_t kMaxNameBytes = 256;
  EndpointColumns columns{.is_reversed = !source.selector.empty() &&
                                         edges.endpoint_columns[0] > edges.endpoint_columns[1]};
  if (edges.table.has_header()) {
    std::ranges::transform(list_column_names(edges.table, edges.endpoint_columns), columns.names.begin(),
                           [](const std::string& name) {
                             return name.size() <= kMaxNameBytes && is_utf8_line(name) ? name : "";
                           });
  }
  return columns;
}

// Returns a selector for each of `edge_names`, which is empty if `table` lacks that column.
std::array<std::string, 2> find_named_columns(const Table& table,
                                              const std::array<std::string, 2>& edge_names) {
  const std::vector<std::string>& names = table.get_layout().column_names;
  std::array<std::string, 2> selectors;
  for (size_t index = 0; index < selectors.size(); ++index) {
    auto name = std::ranges::find(names, edge_names[index]);
    name = name != names.end() ? name
                               : std::ranges::find(names, normalize_name(edge_names[index]), normalize_name);
    if (name != names.end() && !normalize_name(*name).empty()) {
      selectors[index] = make_position_selector(name - names.begin());
    }
  }
  return selectors;
}

// Gives the roles, which have no selectors, those of a model's training input.
void repeat_endpoint_columns(const Table& table, const EndpointColumns& model, ColumnRole& source,
                             ColumnRole& destination) {
  const std::vector<std::string>& names = table.get_layout().column_names;
  const bool has_default_names = source.is_named_in(names) && destination.is_named_in(names);
  // Default names have their own checks for ambiguity.
  if (has_default_names && source.is_named_in(std::span(model.names).first(1)) &&
      destination.is_named_in(std::span(model.names).last(1))) {
    return;
  }
  const std::array<std::string, 2> selectors = find_named_columns(table, model.names);
  if (!selectors[0].empty() && !selectors[1].empty() && selectors[0] != selectors[1]) {
    source.selector = selectors[0];
    destination.selector = selectors[1];
  } else if (model.is_reversed && !has_default_names) {
    table.refuse_table(
        ": the destination preceded the source in the model's training input; select the endpoints with "
        "--source-column and --destination-column");
  }
}

// Returns the selectors that give `pairs` the direction of the edges, or empty ones for the defaults.
std::array<std::string, 2> match_edge_endpoints(const Table& pairs, const EdgeConventions& conventions,
                                                const TableOptions& options) {
  const EdgeTable* edges = conventions.edges;
  const std::vector<std::string>& names = pairs.get_layout().column_names;
  std::array<std::string, 2> selectors = find_named_columns(pairs, conventions.endpoint_columns.names);
  const std::array has_default_names = {ColumnRole{"", "", kSourceNames}.is_named_in(names),
                                        ColumnRole{"", "", kDestinationNames}.is_named_in(names)};
  if (selectors[0].empty() != selectors[1].empty() && !has_default_names[selectors[0].empty() ? 0 : 1]) {
    // The positions decide, unless the one name contradicts them.
    const size_t first_column = list_other_columns(pairs, {}).at(0);
    if ((selectors[0] + selectors[1] == make_position_selector(first_column)) == selectors[0].empty() &&
        !options.accepts_ambiguous_input) {
      throw_missing_column(pairs, selectors[0].empty() ? "is the edge's source" : "is the edge's destination",
                           "--pair-columns");
    }
    return {};
  }
  if (!conventions.endpoint_columns.is_reversed || !(selectors[0] + selectors[1]).empty() ||
      (has_default_names[0] && has_default_names[1])) {
    return selectors;
  }
  if (edges == nullptr || pairs.has_header() || !is_position(options.source_column) ||
      edges->endpoint_columns[0] >= pairs.get_column_count()) {
    if (options.accepts_ambiguous_input) {
      return {};
    }
    pairs.refuse_table(
        ": its first endpoint may be the source or, as in {}, the destination; select the endpoints with "
        "--pair-columns",
        edges == nullptr ? "the dataset's edge table" : edges->table.get_path().native());
  }
  return {make_position_selector(edges->endpoint_columns[0]),
          make_position_selector(edges->endpoint_columns[1])};
}

}  // namespace

bool is_default_endpoint_name(std::string_view name) {
  return matches_name(name, kSourceNames) || matches_name(name, kDestinationNames);
}

bool are_direction_names(std::string_view first, std::string_view second) {
  return has_reversed_names(first, second) || has_reversed_names(second, first);
}

EdgeTable open_edge_table(const TableOptions& options, ImportContext& context) {
  ColumnRole source{"--source-column", options.source_column, kSourceNames};
  ColumnRole destination{"--destination-column", options.destination_column, kDestinationNames};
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
  if (source.selector.empty() && destination.selector.empty()) {
    repeat_endpoint_columns(table, context.model_endpoint_columns, source, destination);
  }
  edges.ignored_columns =
      select_columns(table, "--ignore-columns", list_edge_selectors(options.ignored_columns));
  edges.feature_columns = select_columns(table, "--edge-feature-columns", options.edge_feature_columns);
  if (std::ranges::count(options.edge_feature_columns, kNoColumn) == 0 ||
      !list_edge_selectors(options.categorical_columns).empty()) {
    edges.vocabularies = select_categorical_columns(table, options, context);
  }
  for (const size_t column : edges.ignored_columns) {
    std::erase(edges.feature_columns, column);
    edges.vocabularies.erase(column);
  }
  assign_columns(edges, {source, destination, weight}, options, context);
  read_vocabularies(table, edges.feature_columns, edges.vocabularies, context);
  context.findings.endpoint_columns = describe_endpoint_columns(edges, source);
  return edges;
}

EdgeTable open_pair_table(const TableOptions& options, EdgeConventions conventions, ImportContext& context) {
  // Beside a matrix, the flags of an edge table can still name the endpoints.
  if (conventions.edges == nullptr && conventions.endpoint_columns == EndpointColumns()) {
    conventions.endpoint_columns.names = {
        is_position(options.source_column) ? "" : options.source_column,
        is_position(options.destination_column) ? "" : options.destination_column};
  }
  const bool has_selectors = !options.pair_columns.empty();
  std::array<std::string, 2> selectors =
      has_selectors ? std::array{options.pair_columns.front(), options.pair_columns.back()}
                    : conventions.endpoint_columns.names;
  const auto make_roles = [&] {
    return EdgeRoles{{"--pair-columns", selectors[0], kSourceNames},
                     {"--pair-columns", selectors[1], kDestinationNames},
                     {.selector = std::string(kNoColumn)}};
  };
  EdgeTable pairs{Table(options.pairs_file, make_endpoint_format("pairs", make_roles().source,
                                                                 make_roles().destination, options))};
  const Table& table = pairs.table;
  if (table.get_layout().sample_rows.empty()) {
    table.refuse_table(" has no data rows");
  }
  if (!has_selectors) {
    selectors = match_edge_endpoints(table, conventions, options);
    // These defaults of the Python package precede the other default names, such as a label `target`.
    const std::array<std::string, 2> default_selectors = find_named_columns(table, {"source", "destination"});
    const bool lacks_destination =
        selectors[1].empty() || std::ranges::count(match_columns(table, options.edge_label_columns),
                                                   selectors[1], make_position_selector) > 0;
    if (table.is_column_file() && (selectors[0].empty() || selectors[0] == default_selectors[0]) &&
        lacks_destination && std::ranges::count(default_selectors, "") == 0) {
      selectors = default_selectors;
    }
  }
  pairs.feature_columns = select_columns(table, "--pair-feature-columns", options.pair_feature_columns);
  for (const Vocabulary& vocabulary :
       pairs.feature_columns.empty() ? conventions.vocabularies.first(0) : conventions.vocabularies) {
    // The edges record a position if they have no header.
    const bool is_name = std::ranges::count(table.get_layout().column_names, vocabulary.column) > 0;
    const ColumnRole role{"the name of the edges' categorical column",
                          is_name ? make_name_selector(vocabulary.column) : vocabulary.column};
    pairs.vocabularies[find_column(table, role).value()] = vocabulary;
  }
  assign_columns(pairs, make_roles(), options, context);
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
