#include "dataset/import/columns.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <numeric>
#include <regex>
#include <unordered_map>
#include <unordered_set>

namespace halograph {
namespace {

std::vector<size_t> list_columns(size_t begin, size_t end) {
  std::vector<size_t> columns(end - begin);
  std::iota(columns.begin(), columns.end(), begin);
  return columns;
}

template <typename Predicate>
std::vector<size_t> filter_columns_by_name(const Table& table, const Predicate& is_match) {
  const std::vector<std::string>& names = table.get_layout().column_names;
  std::vector<size_t> columns = list_columns(0, names.size());
  std::erase_if(columns, [&](size_t column) { return !is_match(names[column]); });
  return columns;
}

// Whether `text` is one number with a decimal comma, thousands separators, a currency or a percent sign.
bool is_formatted_number(const std::string& text) {
  static const std::regex kForm(
      R"([-+]?(\$|€|£)? ?(\d{1,3}([.,' ]\d{3})+|\d+)([.,]\d+)?([eE][-+]?\d+)? ?(%|\$|€)?)");
  return text.size() <= 40 && std::regex_match(fold_unicode_text(text), kForm);
}

// The matcher's stack grows with the text.
constexpr size_t kMaxPrefixBytes = 64;

// Whether `text` is an array such as tensor([1, 2]), or contains a decimal fraction that is no part of a
// word, a path or a time. Geometry in well-known text is excepted.
bool has_embedded_numbers(const std::string& text) {
  static const std::regex kTimeOrGeometry(R"(\d:\d\d:\d\d|^(SRID=\d+;)?[A-Z ]{5,}\()");
  static const std::regex kFraction(R"((^|[^\w./])\d+\.\d+($|[^\d./]))");
  static const std::regex kArrayStart(R"(^([\w.]*[\[({]\s*)+[-+.]*\d)");
  const std::string prefix = text.substr(0, kMaxPrefixBytes);
  return !std::regex_search(prefix, kTimeOrGeometry) &&
         (std::regex_search(prefix, kFraction) ||
          (text.find_last_of("])}") == text.size() - 1 && std::regex_search(prefix, kArrayStart)));
}

// The columns of a position such as "3" or "-1", or of a range such as "2-9".
std::vector<size_t> match_positions(std::string_view selector, int64_t column_count) {
  int64_t first = 0;
  const char* end = std::from_chars(selector.begin(), selector.end(), first).ptr;
  first += first < 0 ? column_count + 1 : 0;
  int64_t last = first;
  if (end != selector.end() && *end == '-') {
    last = 0;
    end = std::from_chars(end + 1, selector.end(), last).ptr;
  }
  const bool is_valid = end == selector.end() && first >= 1 && first <= last && last <= column_count;
  return is_valid ? list_columns(first - 1, last) : std::vector<size_t>();
}

std::vector<size_t> match_name(const Table& table, std::string_view selector) {
  return filter_columns_by_name(table, [&](const std::string& name) { return name == selector; });
}

// The columns named by the numbers of a range such as "2-9", or none unless each of them is a name.
std::vector<size_t> match_numeric_names(const Table& table, std::string_view range) {
  int64_t first = 0;
  int64_t last = -1;
  const char* end = std::from_chars(range.begin(), range.end(), first).ptr;
  if (end == range.end() || *end != '-' || std::from_chars(end + 1, range.end(), last).ptr != range.end()) {
    return {};
  }
  std::unordered_multimap<std::string_view, size_t> columns_by_name;
  for (const std::string& name : table.get_layout().column_names) {
    columns_by_name.emplace(name, columns_by_name.size());
  }
  std::vector<size_t> columns;
  for (int64_t number = first; number <= last && number < INT64_MAX; ++number) {
    const std::string name = std::to_string(number);
    if (columns_by_name.count(name) != 1) {
      return {};
    }
    columns.push_back(columns_by_name.find(name)->second);
  }
  return columns;
}

std::vector<size_t> match_selector(const Table& table, const std::string& selector) {
  const auto column_count = static_cast<int64_t>(table.get_column_count());
  std::vector<size_t> columns = match_name(table, selector);
  if (columns.empty() && selector.starts_with(kNamePrefix)) {
    const std::string name = selector.substr(kNamePrefix.size());
    columns = match_name(table, name);
    return columns.empty() ? match_numeric_names(table, name) : columns;
  }
  if (columns.empty() && selector.starts_with(kPositionPrefix)) {
    return match_positions(selector.substr(kPositionPrefix.size()), column_count);
  }
  if (std::vector<size_t> positions = match_positions(selector, column_count); !positions.empty()) {
    columns = columns.empty() ? match_numeric_names(table, selector) : columns;
    // The Python package selects the columns of its files by position.
    if (!columns.empty() && columns != positions && !table.is_column_file() &&
        !table.accepts_ambiguous_input()) {
      table.refuse_table(": {0} is the name of column {1}{4}, and also a position; pass {2}{0} or {3}{0}",
                         selector, columns[0] + 1, kNamePrefix, kPositionPrefix,
                         columns.size() > 1 ? " and others" : "");
    }
    return positions;
  }
  if (columns.empty()) {
    columns = filter_columns_by_name(table, [&](const std::string& name) {
      return ::fnmatch(selector.c_str(), name.c_str(), FNM_CASEFOLD) == 0;
    });
  }
  return columns;
}

// The columns of each selector. A list of numbers that are all names, and not all positions, is one of names.
std::vector<std::vector<size_t>> match_each_selector(const Table& table,
                                                     std::span<const std::string> selectors) {
  const auto is_numeric_name = [&](const std::string& selector) {
    return is_position(selector) && !match_name(table, selector).empty();
  };
  const bool are_names =
      std::ranges::all_of(selectors, is_numeric_name) && std::ranges::any_of(selectors, [&](auto& selector) {
        return match_positions(selector, static_cast<int64_t>(table.get_column_count())).empty();
      });
  std::vector<std::vector<size_t>> matches;
  for (const std::string& selector : selectors) {
    matches.push_back(selector == kNoColumn ? std::vector<size_t>()
                      : are_names           ? match_name(table, selector)
                                            : match_selector(table, selector));
  }
  return matches;
}

}  // namespace

bool matches_name(std::string_view name, std::string_view pattern) {
  // A wide table asks for the same few patterns many times. The matcher's stack grows with the text.
  constexpr size_t kMaxNameBytes = 256;
  thread_local std::map<std::string, std::regex> expressions;
  return name.size() <= kMaxNameBytes &&
         std::regex_match(
             normalize_name(name),
             expressions.try_emplace(std::string(pattern), pattern.begin(), pattern.end()).first->second);
}

bool ColumnRole::is_named_in(std::span<const std::string> fields) const {
  const std::string name = selector.starts_with(kNamePrefix) ? selector.substr(kNamePrefix.size()) : selector;
  return std::ranges::any_of(fields, [&](const std::string& field) {
    return matches_name(field, default_names) ||
           (!name.empty() && !parse_number(name) &&
            convert_to_lower_case(field) == convert_to_lower_case(name));
  });
}

bool is_position(std::string_view selector) {
  return selector.starts_with(kPositionPrefix) ||
         (!selector.empty() && selector.find_first_not_of("-0123456789") == std::string_view::npos);
}

std::string make_name_selector(std::string_view name) { return fmt::format("{}{}", kNamePrefix, name); }

std::string make_position_selector(size_t column) { return fmt::format("{}{}", kPositionPrefix, column + 1); }

bool has_column_name(const Table& table, size_t column, std::string_view pattern) {
  return table.has_header() && matches_name(table.get_layout().column_names[column], pattern);
}

std::optional<size_t> find_column(const Table& table, const ColumnRole& role) {
  const std::vector<size_t> columns =
      role.selector.empty()
          ? filter_columns_by_name(
                table, [&](const std::string& name) { return matches_name(name, role.default_names); })
          : select_columns(table, role.flag, {&role.selector, 1});
  check_one_column(table, columns, role.flag);
  return columns.empty() ? std::nullopt : std::optional(columns[0]);
}

void check_one_column(const Table& table, std::span<const size_t> columns, std::string_view flag) {
  if (columns.size() > 1) {
    table.refuse_table(": columns {} are ambiguous; select one with {}", describe_columns(table, columns),
                       flag);
  }
}

std::vector<size_t> match_columns(const Table& table, std::span<const std::string> selectors) {
  std::vector<size_t> columns;
  for (const std::vector<size_t>& match : match_each_selector(table, selectors)) {
    columns.insert(columns.end(), match.begin(), match.end());
  }
  return columns;
}

std::vector<size_t> select_columns(const Table& table, std::string_view flag,
                                   std::span<const std::string> selectors) {
  const std::vector<std::vector<size_t>> matches = match_each_selector(table, selectors);
  for (size_t index = 0; index < selectors.size(); ++index) {
    if (selectors[index] != kNoColumn && matches[index].empty()) {
      throw_missing_column(table, "matches " + quote_text(selectors[index]), flag);
    }
  }
  return match_columns(table, selectors);
}

bool is_index_column(const Table& table, size_t column) {
  return has_column_name(table, column, column == 0 ? R"(|unnamed0\d*)" : R"(unnamed0\d*)") ||
         (has_column_name(table, column, "index|idx|(index)?level0|row(id|names?|num(ber)?)?") &&
          describe_values(table, column).is_key);
}

std::vector<size_t> list_other_columns(const Table& table, std::span<const size_t> used_columns) {
  std::vector<bool> is_used(table.get_column_count());
  for (const size_t column : used_columns) {
    is_used[column] = true;
  }
  std::vector<size_t> columns = list_columns(0, table.get_column_count());
  std::erase_if(columns, [&](size_t column) { return is_used[column] || is_index_column(table, column); });
  return columns;
}

std::vector<std::string> list_column_names(const Table& table, std::span<const size_t> columns) {
  std::vector<std::string> names;
  if (table.has_header()) {
    for (const size_t column : columns) {
      names.push_back(table.get_layout().column_names[column]);
    }
  }
  return names;
}

ColumnValues describe_values(const Table& table, size_t column) {
  ColumnValues values;
  int64_t numeric_balance = 0;
  size_t value_count = 0;
  std::unordered_set<std::string_view> texts;
  std::vector<float> elements;
  for (const std::vector<std::string>& row : table.get_layout().sample_rows) {
    if (is_missing_value(row[column])) {
      continue;
    }
    ++value_count;
    texts.insert(row[column]);
    elements.clear();
    const std::optional<double> number = parse_number_or_boolean(row[column]);
    const bool is_numeric = number || is_formatted_number(row[column]) || parse_vector(row[column], elements);
    values.numbers.insert(values.numbers.end(), number ? 1 : 0, number.value_or(0));
    values.width = std::max({values.width, is_numeric ? elements.size() : 0, size_t{1}});
    numeric_balance += is_numeric ? 1 : -1;
  }
  if (values.numbers.size() < std::max<size_t>(value_count, 1)) {
    return {.width = numeric_balance >= 0 ? values.width : 0, .distinct_count = texts.size()};
  }
  values.distinct_count = texts.size();
  values.minimum = std::ranges::min(values.numbers);
  values.maximum = std::ranges::max(values.numbers);
  values.has_fraction =
      std::ranges::any_of(values.numbers, [](double value) { return value != std::trunc(value); });
  values.is_ascending = std::ranges::is_sorted(values.numbers);
  values.is_key = value_count >= kMinEvidenceRowCount && !values.has_fraction && texts.size() == value_count;
  values.is_row_number = values.is_key && values.is_ascending && values.minimum >= 0 &&
                         values.maximum <= static_cast<double>(value_count);
  return values;
}

bool has_unreadable_numbers(const Table& table, size_t column) {
  static const std::regex kUnitForm(R"([-+]?\d+(,\d+)? ?([^\d\s.@]+))");
  std::unordered_set<std::string> texts;
  size_t numeric_count = 0;
  std::map<std::string, size_t> counts_by_unit;
  size_t max_unit_count = 0;
  for (const std::vector<std::string>& row : table.get_layout().sample_rows) {
    const std::string text = row[column].substr(0, kMaxPrefixBytes);
    if (is_missing_value(text) || !texts.insert(text).second) {
      continue;
    }
    if (parse_number(text) || has_embedded_numbers(row[column])) {
      ++numeric_count;
    } else if (std::smatch match; std::regex_match(text, match, kUnitForm)) {
      max_unit_count = std::max(max_unit_count, ++counts_by_unit[match[2]]);
    }
  }
  return 2 * (numeric_count + max_unit_count) > texts.size();
}

std::string describe_columns(const Table& table, std::span<const size_t> columns) {
  constexpr size_t kMaxListedColumns = 8;
  std::vector<std::string> names;
  for (const size_t column : columns.first(std::min(columns.size(), kMaxListedColumns))) {
    names.push_back(table.describe_column(column));
  }
  return fmt::format(
      "{}{}", fmt::join(names, ", "),
      columns.size() > names.size() ? fmt::format(" and {} more", columns.size() - names.size()) : "");
}

void throw_missing_column(const Table& table, std::string_view description, std::string_view flag) {
  if (table.get_column_count() == 0) {
    table.refuse_table(" has no rows");
  }
  table.refuse_table(": no column {}; select one with {} among {}{}", description, flag,
                     describe_columns(table, list_columns(0, table.get_column_count())),
                     table.has_header()
                         ? ""
                         : fmt::format(" (the first row, which starts with {}, was read as data)",
                                       quote_text(table.get_layout().sample_rows[0][0])));
}

}  // namespace halograph
