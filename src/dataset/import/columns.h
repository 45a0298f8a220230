// Selects the columns of a table by name or position, and describes their sampled values.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataset/import/fields.h"
#include "dataset/import/table.h"

namespace halograph {

// The selector of no column.
constexpr std::string_view kNoColumn = "none";

// Each prefix selects one reading of a selector such as 3, which may be a name as well as a position.
constexpr std::string_view kNamePrefix = "name:";
constexpr std::string_view kPositionPrefix = "position:";

// With fewer rows, a regularity of the values may be chance.
constexpr size_t kMinEvidenceRowCount = 8;

// One meaning that a column can have.
struct ColumnRole {
  // The command-line flag that selects the column, for messages.
  std::string_view flag;
  // The flag's argument; empty selects by `default_names`.
  std::string selector;
  // A regular expression for the results of normalize_name.
  std::string_view default_names;

  // Whether one of `fields` is a name that selects this column.
  bool is_named_in(std::span<const std::string> fields) const;
};

// Whether the regular expression `pattern` matches the normalized `name`.
bool matches_name(std::string_view name, std::string_view pattern);

// The same for the column's name.
bool has_column_name(const Table& table, size_t column, std::string_view pattern);

// Whether `selector` is a position or a range, as opposed to a name or a pattern.
bool is_position(std::string_view selector);

// The selectors of exactly this name, and of this column.
std::string make_name_selector(std::string_view name);
std::string make_position_selector(size_t column);

// The column that `role` selects. Throws kInvalidArgument if a selector matches nothing or if several
// columns match.
std::optional<size_t> find_column(const Table& table, const ColumnRole& role);

// Throws kInvalidArgument, asking for `flag`, if there are several `columns`.
void check_one_column(const Table& table, std::span<const size_t> columns, std::string_view flag);

// The columns that the names, patterns, positions and ranges in `selectors` match, in that order. Throws
// kInvalidArgument for a selector that is one column's name and another's position.
std::vector<size_t> match_columns(const Table& table, std::span<const std::string> selectors);

// As match_columns, but throws kInvalidArgument if a selector matches nothing.
std::vector<size_t> select_columns(const Table& table, std::string_view flag,
                                   std::span<const std::string> selectors);

// Whether `column` has a name, or none, under which pandas and R write their row index.
bool is_index_column(const Table& table, size_t column);

// The columns other than `used_columns` and index columns.
std::vector<size_t> list_other_columns(const Table& table, std::span<const size_t> used_columns);

// What the sampled values of a column look like, missing ones aside.
struct ColumnValues {
  // The numbers per field: 0 for text or no values, and more than 1 for a vector. A malformed number, such as
  // 1,5 or 12%, counts as one, so that it is refused instead of dropped.
  size_t width = 0;
  size_t distinct_count = 0;
  // The values if all are numbers, and their range.
  std::vector<double> numbers;
  double minimum = 0;
  double maximum = 0;
  bool has_fraction = false;
  bool is_ascending = false;
  // At least kMinEvidenceRowCount whole numbers, all distinct.
  bool is_key = false;
  // A key that counts the rows from 0 or 1.
  bool is_row_number = false;
};

ColumnValues describe_values(const Table& table, size_t column);

// Whether most distinct sampled values of a text column are numbers, arrays such as tensor([1, 2]), texts
// with a decimal fraction, or integers with one unit, such as 5 km.
bool has_unreadable_numbers(const Table& table, size_t column);

// A shortened list of `columns` for a message.
std::string describe_columns(const Table& table, std::span<const size_t> columns);

// Throws kInvalidArgument, listing the table's columns and asking for `flag`.
[[noreturn]] void throw_missing_column(const Table& table, std::string_view description,
                                       std::string_view flag);

// Empty for a table without a header.
std::vector<std::string> list_column_names(const Table& table, std::span<const size_t> columns);

}  // namespace halograph
