// The columns of a table that hold split names or masks.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "common/task.h"
#include "dataset/import/table.h"

namespace halograph {

// "none", "train", "valid" or "test".
std::string_view get_split_name(Split split);

// The split whose mask `column` is, Split::kNone if it has split names, and otherwise nothing. A column that
// `is_selected_feature` needs an unmistakable name.
std::optional<Split> recognize_split_column(const Table& table, size_t column, bool is_selected_feature);

// Erases from `columns`, which has results of recognize_split_column, those that have no split's name and the
// same value in every row, such as a column of vehicles. If the only one left has one split and empty rows,
// it throws kInvalidArgument and names `flag`.
void erase_false_splits(const Table& table, std::map<size_t, Split>& columns, std::string_view flag,
                        ImportContext& context);

// Whether a column has the name of a split or mask and few values, or the names of two splits as values.
bool may_hold_split(const Table& table, size_t column);

class SplitColumns {
 public:
  // `columns` has results of recognize_split_column. Both arguments must outlive the object.
  SplitColumns(const Table& table, const std::map<size_t, Split>& columns)
      : table_(table), columns_(columns), outcomes_(table.get_column_count()) {}

  // Thread-safe. Throws kInvalidArgument for an invalid value, or a row in two splits.
  Split parse_row(const Row& row);

  // Throws kInvalidArgument if a column had some, but not all, of the parsed rows of a split.
  void check_columns_agree() const;

 private:
  const Table& table_;
  const std::map<size_t, Split>& columns_;
  // By column and split: whether the column lacked any row of the split, and whether it had any.
  std::vector<std::array<std::array<std::atomic<bool>, 2>, 4>> outcomes_;
};

}  // namespace halograph
