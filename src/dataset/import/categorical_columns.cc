#include "dataset/import/categorical_columns.h"

#include <algorithm>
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

// pandas writes the integers of a column with missing values as floats, and writers differ in the letter case
// of booleans. Returns an empty string for a missing value.
std::string_view normalize_category(std::string_view field) {
  if (const std::optional<bool> boolean = parse_boolean(field)) {
    return *boolean ? "true" : "false";
  }
  if (field.size() == 3 && convert_to_lower_case(field) == "nan") {
    return "";
  }
  const size_t point = field.find_last_not_of('0');
  const bool has_zero_fraction = point != std::string_view::npos && point > 0 && point + 1 < field.size() &&
                                 field[point] == '.' && field.find_first_not_of("-0123456789") == point;
  return has_zero_fraction ? field.substr(0, point) : field;
}

std::vector<size_t> match_selector(const Table& table, const std::string& selector) {
  for (const std::string_view prefix : {"edges:", "nodes:"}) {
    if (selector.starts_with(prefix)) {
      return (prefix == "edges:") == is_edge_table(table)
                 ? match_columns(table, std::array{selector.substr(prefix.size())})
                 : std::vector<size_t>();
    }
  }
  if (!selector.empty() && selector.find_first_not_of("-0123456789") == std::string::npos) {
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
  // If the column has categories already, only the first value.
  std::set<std::string, std::less<>> categories;
};

std::vector<NewValues> find_new_values(const Table& table, const ColumnVocabularies& vocabularies,
                                       ImportContext& context) {
  const auto parse_row = [&](const Row& row, std::vector<NewValues>& batch) {
    batch.resize(vocabularies.size());
    for (auto values = batch.begin(); const auto& [column, vocabulary] : vocabularies) {
      auto& [count, categories] = *values++;
      const std::string_view category = normalize_category(row.fields[column]);
      if (category.empty() && context.refuses_missing_features) {
        row.throw_field_error(column, "is a missing category");
      }
      if (category.empty() || find_category(vocabulary, category)) {
        continue;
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
    if (const auto [entry, is_new] = first_spellings.emplace(fold_spelling(category), category); !is_new) {
      table.refuse_table(
          ": the categories {} and {} of column {} differ only in letter case, Unicode form or a final "
          "period; correct one, or pass --allow-similar-categories",
          quote_text(entry->second), quote_text(category), table.describe_column(column));
    }
  }
}

}  // namespace

ColumnVocabularies select_categorical_columns(const Table& table, const TableOptions& options,
                                              const ImportContext& context) {
  ColumnVocabularies vocabularies;
  for (const std::string& selector : options.categorical_columns) {
    for (const size_t column : match_selector(table, selector)) {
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
    return std::ranges::any_of(match_selector(table, selector),
                               [&](size_t column) { return vocabularies.contains(column); });
  });
}

void refuse_unmatched_selectors(std::span<const std::string> selectors) {
  for (const std::string& selector : selectors) {
    if (selector != kNoColumn) {
      throw_error(ErrorCode::kInvalidArgument,
                  "--categorical-columns: no column matches {} in the edge table or in the table of dense "
                  "node features; to combine it with features of another file, prepare those first and pass "
                  "its table as --add-features",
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
    const auto& [count, categories] = *values++;
    const std::string subject =
        fmt::format("{}: column {}", table.get_path().native(), table.describe_column(column));
    if (vocabulary.categories.empty()) {
      vocabulary.categories.assign(categories.begin(), categories.end());
      if (!context.allows_similar_categories) {
        check_spellings(table, column, vocabulary.categories);
      }
    } else if (count > 0) {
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
  const std::string_view category = normalize_category(field);
  const auto entry = std::ranges::lower_bound(vocabulary.categories, category, std::less());
  return entry != vocabulary.categories.end() && *entry == category
             ? std::optional<size_t>(entry - vocabulary.categories.begin())
             : std::nullopt;
}

}  // namespace halograph
