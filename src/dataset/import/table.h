// A delimited text file or a column file, parsed in parallel and in bounded memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "dataset/import/column_file.h"
#include "dataset/import/import.h"
#include "dataset/import/table_layout.h"

namespace halograph {

class Table;

// The values of a row: fields of text, or the typed values of a column file.
class RowFields {
 public:
  explicit RowFields(std::span<const std::string_view> texts) : texts_(texts) {}
  RowFields(std::span<const BlockColumn> columns, size_t row) : columns_(columns), row_(row) {}

  // Valid until the next row.
  std::string_view operator[](size_t column) const {
    return columns_.empty() ? texts_[column] : columns_[column].format_value(row_);
  }

  // These are absent for text, and so spare only the formatting and parsing of a typed value.
  std::optional<int64_t> find_integer(size_t column) const {
    return columns_.empty() ? std::nullopt : columns_[column].find_integer(row_);
  }
  std::optional<double> find_number(size_t column) const {
    return columns_.empty() ? std::nullopt : columns_[column].find_number(row_);
  }

 private:
  std::span<const std::string_view> texts_;
  std::span<const BlockColumn> columns_;
  size_t row_ = 0;
};

// A data line with at least as many fields as the table has columns.
struct Row {
  const Table& table;
  // The index of the part file is in the bits from kPartShift on.
  uint64_t line_number = 0;
  RowFields fields;

  // Throws kInvalidArgument with the file, the line, the column and its value, followed by `cause`.
  [[noreturn]] void throw_field_error(size_t column, std::string_view cause) const;

  // Throws unless the field is a boolean or a number that is finite as a float.
  float parse_finite_value(size_t column) const;

  // As parse_finite_value, but a missing value is NaN.
  float parse_optional_value(size_t column) const;
};

// Whether `comment`, which has no prefix, contradicts the columns' roles. `names` are those of
// split_comment_names. Thread-safe.
using NameConflictCheck = std::function<bool(std::string_view comment, std::span<const std::string> names)>;

class Table {
 public:
  // Reads the first lines to find the layout. `path` is a file, or a directory of part files.
  Table(std::filesystem::path path, TableFormat format);

  const std::filesystem::path& get_path() const { return path_; }
  const TableLayout& get_layout() const { return layout_; }
  const std::string& get_role() const { return format_.role; }
  size_t get_column_count() const { return layout_.column_count; }
  bool is_column_file() const { return is_column_file_; }
  bool accepts_ambiguous_input() const { return format_.accepts_ambiguous_input; }
  bool has_header() const { return !layout_.column_names.empty(); }
  // Whether the first row is data only because nothing marks it as a header.
  bool is_header_undecided() const { return !has_header() && !format_.has_header; }

  // Whether a flag says if there is a header.
  bool is_header_stated() const { return format_.has_header.has_value(); }
  // Whether the first row is a header only because it has text above numbers.
  bool is_header_inferred() const {
    return has_header() && !layout_.header_line.empty() && !is_header_stated() && !has_known_header();
  }
  // False for a column file, and if the flags make a row of names data. A flag that the first row needs
  // does not.
  bool may_have_later_header() const {
    return !is_column_file_ && !accepts_ambiguous_input() &&
           !(format_.has_names_as_data && (layout_.header_line.empty() || has_known_header()));
  }
  // Of the later parts that do not repeat the header line.
  const std::vector<std::vector<std::string>>& list_headerless_first_rows() const {
    return headerless_first_rows_;
  }

  // The column's quoted name, or its position from 1.
  std::string describe_column(size_t column) const;

  // The part file and the line in it.
  std::string describe_line(uint64_t line_number) const;

  // Throws kInvalidArgument with the table's path, directly followed by the formatted text.
  template <typename... Arguments>
  [[noreturn]] void refuse_table(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    throw Error(ErrorCode::kInvalidArgument,
                path_.native() + fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Throws kInvalidArgument with the file and the line, followed by `cause`.
  [[noreturn]] void throw_line_error(uint64_t line_number, std::string_view cause) const;

  // Throws kInvalidArgument if the first row may be a header as well as data.
  void require_unambiguous_header() const;

  // Follows a read of all rows. Throws kInvalidArgument if it skipped a row of empty fields above another
  // row.
  void require_no_inner_empty_row() const;

  // read_rows throws for a comment whose names fail `check`.
  void set_name_conflict_check(NameConflictCheck check) { has_name_conflict_ = std::move(check); }

  // Whether the column has only missing values in the sample.
  bool is_empty_column(size_t column) const;

  // Gives the sample of each such column its first values in the rest of the table.
  void sample_empty_columns(ImportContext& context);

  // Calls parse_row(row, batch) for the rows of several blocks concurrently, each block with a new Batch,
  // then consume_batch(batch) for those blocks in file order, and so on to the end of the file. The two
  // callbacks never run at the same time. Of several bad rows, the first is reported. With `used_columns`,
  // the other fields may be empty.
  template <typename Batch, typename Parse, typename Consume>
  void read_rows(ImportContext& context, const Parse& parse_row, const Consume& consume_batch,
                 const std::optional<std::vector<size_t>>& used_columns = std::nullopt) const {
    read_batches<Batch>(context, parse_row, [](Batch&) {}, consume_batch, used_columns);
  }

  // As read_rows, and calls finish_batch(batch) concurrently too: after a block's last row, or after the row
  // for which parse_row throws. Its own exception takes precedence.
  template <typename Batch, typename Parse, typename Finish, typename Consume>
  void read_batches(ImportContext& context, const Parse& parse_row, const Finish& finish_batch,
                    const Consume& consume_batch,
                    const std::optional<std::vector<size_t>>& used_columns = std::nullopt) const {
    // The alignment keeps threads from writing to the same cache line.
    struct alignas(128) Slot {
      Batch batch;
    };
    std::vector<Slot> slots(count_blocks_per_round(context));
    read_slots({[&](const Row& row, size_t slot) { parse_row(row, slots[slot].batch); },
                [&](size_t slot) { finish_batch(slots[slot].batch); },
                [&](size_t slot) {
                  consume_batch(slots[slot].batch);
                  slots[slot].batch = Batch();
                }},
               used_columns, context);
  }

  // Copies `columns` of a text table to a column file, which later reads of only those use.
  void copy_columns(std::vector<size_t> columns, ImportContext& context);

  // The memory of the program and of read_rows, with its batches.
  static uint64_t estimate_buffer_bytes(const ImportContext& context) {
    return (count_blocks_per_round(context) * 6 + 24) << 20;
  }

 private:
  static constexpr int kPartShift = 44;

  struct Part {
    std::filesystem::path path;
    uint64_t first_data_line = 1;
    // Whether it relies on the header of an earlier part.
    bool inherits_header = false;
    // Whether it has an uncommented header.
    bool has_header_line = false;
  };

  struct Comment {
    uint64_t line_number = 0;
    std::string_view text;
  };

  // The rows of only delimiters in consecutive lines. A line number of 0 means none.
  struct EmptyRows {
    void append_rows(const EmptyRows& next);

    bool has_data_rows = false;
    uint64_t first_line_above_data = 0;
    uint64_t first_line_below_data = 0;
  };

  // The lines of a block that are no data.
  struct SkippedLines {
    std::vector<Comment> comments;
    EmptyRows empty_rows;
  };

  // By a comment's sorted names, their order and line number in the first comment that has them.
  using NameOrders = std::map<std::vector<std::string>, std::pair<std::vector<std::string>, uint64_t>>;
  using RowCallback = std::function<void(const Row&, size_t slot)>;

  // What the parts of one read share.
  struct TextReadState {
    NameOrders name_orders;
    EmptyRows empty_rows;
    std::vector<std::string> blocks;
    std::vector<std::string> next_blocks;
  };

  struct SlotCallbacks {
    RowCallback parse_row;
    std::function<void(size_t slot)> finish_slot;
    std::function<void(size_t slot)> consume_slot;

    // Calls parse_rows and then finish_slot, and returns the last exception, or null.
    std::exception_ptr fill_slot(size_t slot, const std::function<void()>& parse_rows) const;
  };

  static size_t count_blocks_per_round(const ImportContext& context) {
    return std::clamp<uint64_t>(context.memory_limit_bytes >> 26, 1, 32);
  }
  bool has_known_header() const {
    return format_.is_known_header && format_.is_known_header(layout_.column_names);
  }
  void add_part(const std::filesystem::path& path);
  void read_column_file_layout();
  void read_slots(const SlotCallbacks& callbacks, const std::optional<std::vector<size_t>>& used_columns,
                  ImportContext& context) const;
  void read_column_file(std::optional<std::vector<size_t>> used_columns, ImportContext& context,
                        const SlotCallbacks& callbacks) const;
  void read_blocks(size_t part, ImportContext& context, TextReadState& state,
                   const SlotCallbacks& callbacks) const;
  void parse_block(const std::string& block, uint64_t line_offset, size_t slot, const RowCallback& parse_row,
                   SkippedLines& skipped_lines) const;
  // Throws if an earlier comment has the names of `comment` in another order.
  void check_name_order(const Comment& comment, NameOrders& name_orders) const;
  [[noreturn]] void throw_header_conflict(const Comment& comment, std::string_view subject) const;
  bool is_comment(std::string_view line, uint64_t line_number, bool is_preamble) const;
  // Whether the table is an edge list of two integer columns, as SNAP publishes them.
  bool is_integer_pair_list() const;
  // Whether `comment` may be the header of the rows below it, with other columns than those in use.
  bool is_conflicting_header(std::string_view comment, const Part& part) const;
  // Whether `line`, which starts like a comment, has the form of this table's rows.
  bool fits_columns(std::string_view line, bool is_preamble) const;

  std::filesystem::path path_;
  TableFormat format_;
  TableLayout layout_;
  NameConflictCheck has_name_conflict_;
  std::vector<Part> parts_;
  std::vector<std::vector<std::string>> headerless_first_rows_;
  // The part that decided layout_. Earlier ones have no rows.
  size_t layout_part_index_ = 0;
  // Of the last read of the text.
  mutable EmptyRows empty_rows_;
  // Its row i counts as line i + 1.
  bool is_column_file_;
  // The file of copy_columns has the sorted copied_columns_, and then the line numbers.
  std::filesystem::path copy_path_;
  std::vector<size_t> copied_columns_;
};

// The format that the user's options give to the file with `role`.
TableFormat make_table_format(const std::string& role, const TableOptions& options);

}  // namespace halograph
