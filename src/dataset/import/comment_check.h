// Finds comments that may be a header with other columns than those that a table is read with.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataset/import/table_layout.h"

namespace halograph {

// Whether the header `names` would select other columns than those in use. Throws Error if it would be
// refused. `may_be_prose` marks text with spaces that identifies fewer than two columns. Thread-safe.
using SelectionCheck = std::function<bool(const std::vector<std::string>& names, bool may_be_prose)>;

// What identifies a table's columns.
struct ColumnAliases {
  // By column, the pattern of the names of its role.
  std::map<size_t, std::string_view> role_patterns;
  // By normalized name, its columns in the header, or else in a comment, of the first part with names.
  std::map<std::string, std::set<size_t>> columns_by_name;
  // By its sorted names, the first header or comment that has them, prose included.
  std::map<std::multiset<std::string>, std::vector<std::string>> name_orders;
  // For a table without a header. May be empty.
  SelectionCheck changes_selection;

  // Adds the header of `layout` and those of a part's `comments` that have one name per column.
  void add_part_names(std::span<const std::string> comments, const TableLayout& layout,
                      const TableFormat& format);
};

// Whether `comment` has one name per column, with any delimiter and perhaps after a prefix such as
// "Columns:", and reading these names as a header would give another result or a refusal. If
// `is_below_header_line`, it may describe that header's columns, so only a name in another column conflicts.
// `is_preamble` marks a comment above the first row of its file.
bool is_conflicting_header(std::string_view comment, bool is_preamble, bool is_below_header_line,
                           const TableLayout& layout, const TableFormat& format,
                           const ColumnAliases& aliases);

}  // namespace halograph
