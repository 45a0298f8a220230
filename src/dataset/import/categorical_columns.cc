#include "dataset/import/categorical_columns.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "dataset/format.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

constexpr size_t kMaxNodeCategoryCount = 1024;
// Of one table's categories, so that they fit in a job's record.
constexpr size_t kMaxVocabularyBytes = size_t{32} << 10;

bool is_edge_table(const Table& table) { return table.get_role() == "edges"; }

// Absent also from 2^53 on, where distinct integers may have one value.
std::optional<double> parse_exact_number(std::string_view text) {
  const std::optional<double> number = parse_number(text);
  return number && std::abs(*number) < 0x1p53 ? number : std::nullopt;
}

// pandas writes the integers of a column with missing values as floats, R and Spark write some as 1e+05 and
// 1.0E7, and writers differ in the letter case of booleans. Returns an empty string for a missing value. The
// result may point into `buffer`.
std::string_view normalize_category(std::string_view field, std::string& buffer) {
  if (const std::optional<bool> boolean = parse_boolean(field)) {
    return *boolean ? "true" : "false";
  }
  // No program spells it Nan, which is a name.
  if (field == "nan" || field == "NaN" || field == "NAN") {
    return "";
  }
  // Without a point or a plus sign, as in 12E3, it may be a code.
  if (field.find_first_of("eE") != std::string_view::npos &&
      field.find_first_of(".+") != std::string_view::npos) {
    if (const std::optional<double> number = parse_exact_number(field);
        number && *number == std::trunc(*number)) {
      return buffer = std::to_string(static_cast<int64_t>(*number));
    }
  }
  const size_t point = field.find_last_not_of('0');
  const bool has_zero_fraction = point != std::string_view::npos && point > 0 && point + 1 < field.size() &&
                                 field[point] == '.' && field.find_first_not_of("-0123456789") == point;
  return has_zero_fraction ? field.substr(0, point) : field;
}

std::optional<size_t> find_exact_category(const Vocabulary& vocabulary, std::string_view category) {
  const auto entry = std::ranges::lower_bound(vocabulary.categories, category, std::less());
  return entry != vocabulary.categories.end() && *entry == category
             ? std::optional<size_t>(entry - vocabulary.categories.begin())
             : std::nullopt;
}

// The seconds of a time have 0, 3, 6 or 9 decimals, depending on the unit of its Parquet column.
std::optional<size_t> find_equal_time(const Vocabulary& vocabulary, std::string_view category) {
  const size_t colon = category.find(':');
  const size_t seconds_end = colon + std::string_view(":00:00").size();
  if (colon == std::string_view::npos || seconds_end > category.size() || category[colon + 3] != ':') {
    return std::nullopt;
  }
  std::string_view zone = category.substr(seconds_end);
  std::string decimals;
  if (zone.starts_with('.')) {
    decimals = zone.substr(1, zone.find_first_not_of("0123456789", 1) - 1);
    zone.remove_prefix(1 + decimals.size());
    decimals.resize(decimals.find_last_not_of('0') + 1);
  }
  for (const int count : {0, 3, 6, 9}) {
    if (const std::optional<size_t> index = find_exact_category(
            vocabulary, fmt::format("{}{}{:0<{}}{}", category.substr(0, seconds_end),
                                    count > 0 || !decimals.empty() ? "." : "", decimals, count, zone))) {
      return index;
    }
  }
  return std::nullopt;
}

std::vector<size_t> match_categorical_selector(const Table& table, const std::string& selector) {
  for (const std::string_view prefix : {"edges:", "nodes:"}) {
    if (selector.starts_with(prefix)) {
      return (prefix == "edges:") == is_edge_table(table)
                 ? match_columns(table, std::array{selector.substr(prefix.size())})
                 : std::vector<size_t>();
    }
  }
  if (is_position(selector)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--categorical-columns {0} may be a position among the columns of the nodes or of the edges; "
                "pass nodes:{0} or edges:{0}",
                selector);
  }
  return match_columns(table, {&selector, 1});
}

std::string get_column_name(const Table& table, size_t column) {
  return table.has_header() ? table.get_layout().column_names[column] : std::to_string(column + 1);
}

// Prefers an exact name to a normalized one, and then a column of `selected_columns`.
std::optional<size_t> find_named_column(const Table& table, const std::string& name,
                                        const ColumnVocabularies& selected_columns) {
  std::optional<size_t> best_column;
  const auto get_rank = [&](size_t column) {
    return std::pair(get_column_name(table, column) == name, selected_columns.contains(column));
  };
  for (size_t column = 0; column < table.get_column_count(); ++column) {
    if (normalize_name(get_column_name(table, column)) == normalize_name(name) &&
        (!best_column || get_rank(column) > get_rank(*best_column))) {
      best_column = column;
    }
  }
  return best_column;
}

// The values of a column that its vocabulary lacks.
struct NewValues {
  uint64_t count = 0;
  // Of the values that the vocabulary has.
  uint64_t known_count = 0;
  // If the column has categories already, only the first value.
  std::set<std::string, std::less<>> categories;
};

// Equal for two spellings of a text, and of a number, such as 02134 and 2134.
std::string fold_category(std::string_view category) {
  const std::optional<double> number = parse_exact_number(category);
  return number ? fmt::to_string(*number + 0.0) : fold_spelling(category);
}

std::vector<NewValues> find_new_values(const Table& table, const ColumnVocabularies& vocabularies,
                                       ImportContext& context) {
  // By column and fold_category.
  std::map<std::pair<size_t, std::string>, std::string_view> known_spellings;
  for (const auto& [column, vocabulary] : vocabularies) {
    for (const std::string& category : vocabulary.categories) {
      known_spellings[{column, fold_category(category)}] = category;
    }
  }
  const auto check_unseen_spelling = [&](const Row& row, size_t column, std::string_view category) {
    if (const auto entry = known_spellings.find({column, fold_category(category)});
        entry != known_spellings.end()) {
      row.throw_field_error(column,
                            fmt::format("may be another spelling of the known category {}; correct it, "
                                        "or pass --allow-similar-categories to encode it as zeros",
                                        quote_text(entry->second)));
    }
  };
  const auto parse_row = [&](const Row& row, std::vector<NewValues>& batch) {
    batch.resize(vocabularies.size());
    std::string buffer;
    for (auto values = batch.begin(); const auto& [column, vocabulary] : vocabularies) {
      auto& [count, known_count, categories] = *values++;
      const std::string_view category = normalize_category(row.fields[column], buffer);
      if (category.empty() && context.refuses_missing_features) {
        row.throw_field_error(column, "is a missing category");
      }
      if (table.accepts_ambiguous_input() && convert_to_lower_case(category) == "nan") {
        continue;
      }
      if (category.empty() || find_category(vocabulary, category)) {
        known_count += category.empty() ? 0 : 1;
        continue;
      }
      if (!vocabulary.categories.empty() && !context.allows_similar_categories) {
        check_unseen_spelling(row, column, category);
      }
      if ((count++ == 0 || vocabulary.categories.empty()) && !categories.contains(category)) {
        if (!is_utf8_line(category)) {
          row.throw_field_error(column, "has a line break or is not valid UTF-8");
        }
        categories.emplace(category);
      }
    }
  };
  const auto keys = std::views::keys(vocabularies);
  const std::vector<size_t> columns(keys.begin(), keys.end());
  const size_t max_count = is_edge_table(table) ? kMaxEdgeFeatureCount : kMaxNodeCategoryCount;
  std::vector<NewValues> totals(columns.size());
  const auto merge_batch = [&](std::vector<NewValues>& batch) {
    for (size_t index = 0; index < batch.size(); ++index) {
      NewValues& total = totals[index];
      if (total.count == 0 || vocabularies.at(columns[index]).categories.empty()) {
        total.categories.merge(batch[index].categories);
      }
      total.count += batch[index].count;
      total.known_count += batch[index].known_count;
      if (total.categories.size() > max_count) {
        table.refuse_table(
            ": column {} has more than {} categories, such as {}; merge the rare ones, or leave it out of "
            "--categorical-columns",
            table.describe_column(columns[index]), max_count, quote_text(*total.categories.begin()));
      }
    }
  };
  table.read_rows<std::vector<NewValues>>(context, parse_row, merge_batch, columns);
  return totals;
}

void check_spellings(const Table& table, size_t column, std::span<const std::string> categories) {
  std::map<std::string, std::string_view> first_spellings;
  for (const std::string& category : categories) {
    // Such as 12E3, which is a number only by chance.
    const bool is_code = category.find_first_of("eE") != std::string::npos &&
                         category.find_first_of(".+-") == std::string::npos;
    if (const auto [entry, is_new] =
            first_spellings.emplace(is_code ? fold_spelling(category) : fold_category(category), category);
        !is_new) {
      table.refuse_table(
          ": the categories {} and {} of column {} differ only in letter case, Unicode form or a final "
          "period, or are the same number; correct one, or pass --allow-similar-categories",
          quote_text(entry->second), quote_text(category), table.describe_column(column));
    }
  }
}

// For a column that has `value` and no known category. It may hold the codes of names, or 1 for true.
void check_value_type(const Table& table, size_t column, std::span<const std::string> categories,
                      std::string_view value) {
  const auto is_number = [](std::string_view text) { return parse_number(text).has_value(); };
  if (!is_missing_value(value) && std::ranges::count(categories, is_number(value), is_number) == 0) {
    table.refuse_table(
        ": column {} has {} such as {}, but its known categories are {} such as {}; convert the column, or "
        "leave its values empty to encode them as zeros",
        table.describe_column(column), is_number(value) ? "numbers" : "text", quote_text(value),
        is_number(value) ? "text" : "numbers", quote_text(categories[0]));
  }
}

}  // namespace

ColumnVocabularies select_categorical_columns(const Table& table, const TableOptions& options,
                                              const ImportContext& context) {
  ColumnVocabularies vocabularies;
  for (const std::string& selector : options.categorical_columns) {
    for (const size_t column : match_categorical_selector(table, selector)) {
      vocabularies[column] = {get_column_name(table, column)};
    }
  }
  const Vocabularies& known = context.known_vocabularies;
  for (const Vocabulary& vocabulary : is_edge_table(table) ? known.edges : known.nodes) {
    if (const std::optional<size_t> column = find_named_column(table, vocabulary.column, vocabularies)) {
      vocabularies[*column] = vocabulary;
    }
  }
  return vocabularies;
}

void append_categorical_columns(const ColumnVocabularies& vocabularies,
                                std::vector<size_t>& feature_columns) {
  for (const size_t column : std::views::keys(vocabularies)) {
    if (std::ranges::count(feature_columns, column) == 0) {
      feature_columns.push_back(column);
    }
  }
}

void remove_matched_selectors(const Table& table, const ColumnVocabularies& vocabularies,
                              std::vector<std::string>& selectors) {
  std::erase_if(selectors, [&](const std::string& selector) {
    return std::ranges::any_of(match_categorical_selector(table, selector),
                               [&](size_t column) { return vocabularies.contains(column); });
  });
}

void refuse_unmatched_selectors(std::span<const std::string> selectors) {
  for (const std::string& selector : selectors) {
    if (selector != kNoColumn) {
      throw_error(ErrorCode::kInvalidArgument,
                  "--categorical-columns: no column matches {} in the edge table or in the table of dense "
                  "node features; to combine it with features of another file, prepare those first and pass "
                  "its table as --add-features; beside --edge-feature-columns none, use the prefix edges:",
                  quote_text(selector));
    }
  }
}

void read_vocabularies(const Table& table, std::span<const size_t> feature_columns,
                       ColumnVocabularies& vocabularies, ImportContext& context) {
  if (vocabularies.empty()) {
    return;
  }
  const std::vector<NewValues> new_values = find_new_values(table, vocabularies, context);
  size_t byte_count = 0;
  for (auto values = new_values.begin(); auto& [column, vocabulary] : vocabularies) {
    const auto& [count, known_count, categories] = *values++;
    const std::string subject =
        fmt::format("{}: column {}", table.get_path().native(), table.describe_column(column));
    if (vocabulary.categories.empty()) {
      vocabulary.categories.assign(categories.begin(), categories.end());
      if (!context.allows_similar_categories) {
        check_spellings(table, column, vocabulary.categories);
      }
    } else if (count == 0 && known_count == 0) {
      context.findings.notes.push_back(
          fmt::format("warning: {} has no values; all of its features are 0", subject));
    } else if (count > 0) {
      if (known_count == 0) {
        check_value_type(table, column, vocabulary.categories, *categories.begin());
      }
      context.findings.notes.push_back(fmt::format(
          "warning: {} has {} values outside its vocabulary, such as {}; all of their features are 0",
          subject, count, quote_text(*categories.begin())));
    }
    if (vocabulary.categories.empty()) {
      throw_error(ErrorCode::kInvalidArgument, "{} has no values; leave it out of --categorical-columns",
                  subject);
    }
    context.findings.notes.push_back(fmt::format("{} has {} categories, each of which is a feature.", subject,
                                                 vocabulary.categories.size()));
    for (const std::string& category : vocabulary.categories) {
      byte_count += category.size() + std::string_view(R"("",)").size();
    }
  }
  if (byte_count > kMaxVocabularyBytes) {
    table.refuse_table(
        ": the names of the categories take {} bytes, expected at most {}; shorten or merge them", byte_count,
        kMaxVocabularyBytes);
  }
  Vocabularies& recorded = context.findings.vocabularies;
  for (const size_t column : feature_columns) {
    if (vocabularies.contains(column)) {
      (is_edge_table(table) ? recorded.edges : recorded.nodes).push_back(vocabularies.at(column));
    }
  }
}

std::optional<size_t> find_category(const Vocabulary& vocabulary, std::string_view field) {
  std::string buffer;
  const std::string_view category = normalize_category(field, buffer);
  const std::optional<size_t> index = find_exact_category(vocabulary, category);
  return index ? index : find_equal_time(vocabulary, category);
}

}  // namespace halograph
