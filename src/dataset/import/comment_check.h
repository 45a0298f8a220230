// Finds comments that may be a header with other columns than those that a table is read with.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "dataset/import/table_layout.h"

namespace halograph {

// What identifies a table's columns, apart from its header.
struct ColumnAliases {
  // By column, the pattern of the names of its role.
  std::map<size_t, std::string_view> role_patterns;
  // The first commented header of a later part file.
  std::vector<std::string> part_names;
};

// Whether `comment` has one name per column, with any delimiter and perhaps after a prefix such as
// "Columns:", and these names contradict the header or `aliases`.
bool is_conflicting_header(std::string_view comment, const TableLayout& layout, const TableFormat& format,
                           const ColumnAliases& aliases);

}  // namespace halograph
