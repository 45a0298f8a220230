#include "dataset/import/columns.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <numeric>

#include "common/error.h"
#include "dataset/import/fields.h"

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

bool has_usual_name(const ColumnRole& role, std::string_view name) {
  return std::ranges::find(role.usual_names, normalize_name(name)) != role.usual_names.end();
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

std::vector<size_t> match_selector(const Table& table, const std::string& selector) {
  std::vector<size_t> columns = match_positions(selector, static_cast<int64_t>(table.get_column_count()));
  if (columns.empty()) {
    columns = filter_columns_by_name(table, [&](const std::string& name) { return name == selector; });
  }
  if (columns.empty()) {
    columns = filter_columns_by_name(table, [&](const std::string& name) {
      return ::fnmatch(selector.c_str(), name.c_str(), FNM_CASEFOLD) == 0;
    });
  }
  return columns;
}

}  // namespace

bool ColumnRole::is_named_in(std::span<const std::string> fields) const {
  return std::ranges::any_of(fields, [&](const std::string& field) {
    return has_usual_name(*this, field) || (!selector.empty() && !parse_number(selector) &&
                                            convert_to_lower_case(field) == convert_to_lower_case(selector));
  });
}

std::optional<size_t> find_column(const Table& table, const ColumnRole& role) {
  const std::vector<size_t> columns =
      role.selector.empty()
          ? filter_columns_by_name(table, [&](const std::string& name) { return has_usual_name(role, name); })
          : select_columns(table, role.flag, {&role.selector, 1});
  if (columns.size() > 1) {
    throw_error(ErrorCode::kInvalidArgument, "{}: columns {} are ambiguous; select one with {}",
                table.get_path().native(), describe_columns(table, columns), role.flag);
  }
  return columns.empty() ? std::nullopt : std::optional(columns[0]);
}

std::vector<size_t> select_columns(const Table& table, std::string_view flag,
                                   std::span<const std::string> selectors) {
  std::vector<size_t> columns;
  for (const std::string& selector : selectors) {
    if (selector == kNoColumn) {
      continue;
    }
    const std::vector<size_t> matches = match_selector(table, selector);
    if (matches.empty()) {
      throw_missing_column(table, "matches " + quote_text(selector), flag);
    }
    columns.insert(columns.end(), matches.begin(), matches.end());
  }
  return columns;
}

bool is_index_column(const Table& table, size_t column) {
  if (!table.has_header()) {
    return false;
  }
  const std::string& name = table.get_layout().column_names[column];
  return (column == 0 && name.empty()) || normalize_name(name) == "unnamed0";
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

bool is_text_column(const Table& table, size_t column) {
  int64_t balance = 0;
  for (const std::vector<std::string>& row : table.get_layout().sample_rows) {
    const std::string& value = row[column];
    if (is_missing_value(value)) {
      continue;
    }
    if (parse_number_or_boolean(value)) {
      return false;
    }
    const bool is_word = std::isalpha(static_cast<unsigned char>(value[0])) != 0 ||
                         value.find_first_of("0123456789") == std::string::npos;
    balance += is_word ? 1 : -1;
  }
  return balance > 0;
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
    throw_error(ErrorCode::kInvalidArgument, "{} has no rows", table.get_path().native());
  }
  throw_error(ErrorCode::kInvalidArgument, "{}: no column {}; select one with {} among {}{}",
              table.get_path().native(), description, flag,
              describe_columns(table, list_columns(0, table.get_column_count())),
              table.has_header() ? ""
                                 : fmt::format(" (the first row, which starts with {}, was read as data)",
                                               quote_text(table.get_layout().sample_rows[0][0])));
}

}  // namespace halograph
