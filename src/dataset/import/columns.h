// Selects the columns of a table, by the user's options or by their usual names.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataset/import/table.h"

namespace halograph {

// The selector of no column.
constexpr std::string_view kNoColumn = "none";

// One meaning that a column can have.
struct ColumnRole {
  // The command-line flag that selects the column, for messages.
  std::string_view flag;
  // The flag's argument; empty selects by `usual_names`.
  std::string selector;
  // In the form that normalize_name returns.
  std::span<const std::string_view> usual_names;

  // Whether one of `fields` is a name that selects this column.
  bool is_named_in(std::span<const std::string> fields) const;
};

// The column that `role` selects. Throws kInvalidArgument if a selector matches nothing or if several
// columns match.
std::optional<size_t> find_column(const Table& table, const ColumnRole& role);

// The columns that the names, patterns, positions and ranges in `selectors` match, in that order.
// Throws kInvalidArgument if one matches nothing.
std::vector<size_t> select_columns(const Table& table, std::string_view flag,
                                   std::span<const std::string> selectors);

// Whether `column` is the unnamed first column in which pandas and R write row names.
bool is_index_column(const Table& table, size_t column);

// The columns other than `used_columns` and an index column.
std::vector<size_t> list_other_columns(const Table& table, std::span<const size_t> used_columns);

// Whether the sampled values of `column` are words, as opposed to numbers, even malformed ones.
bool is_text_column(const Table& table, size_t column);

// A shortened list of `columns` for a message.
std::string describe_columns(const Table& table, std::span<const size_t> columns);

// Throws kInvalidArgument, listing the table's columns and asking for `flag`.
[[noreturn]] void throw_missing_column(const Table& table, std::string_view description,
                                       std::string_view flag);

// Empty for a table without a header.
std::vector<std::string> list_column_names(const Table& table, std::span<const size_t> columns);

}  // namespace halograph
