// Finds the delimiter, the header and the first data line of a text table.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace halograph {

// What the caller knows about a table. Absent members are detected from its first lines.
struct TableFormat {
  // The argument of --header and --no-header that selects this file.
  std::string role;
  std::optional<char> delimiter;
  std::optional<bool> has_header;
  bool has_comments = true;
  // With --text-ids, a row of column names is data unless it repeats the header exactly.
  bool has_text_ids = false;
  // A list of IDs has one column, so a space does not separate fields.
  bool is_list = false;
  // Whether a row has the column names that this kind of table usually has. May be empty.
  std::function<bool(std::span<const std::string> fields)> is_known_header;
};

struct TableLayout {
  char delimiter = ',';
  // Trailing columns without a name or a value are not counted. 0 for a file without rows.
  size_t column_count = 0;
  // Empty without a header. A header of numbers gives no names.
  std::string header_line;
  std::vector<std::string> column_names;
  // The last comment above the first row, without its prefix.
  std::string last_comment;
  // The first comments above the first row, without their prefix.
  std::vector<std::string> preamble_comments;
  // Lines are numbered from 1.
  uint64_t first_data_line = 1;
  // The first row is read as data, but nothing shows that it is not a header.
  bool is_header_ambiguous = false;
  // For each column, whether all sampled values are numbers. Empty unless that holds for the first column and
  // no sampled value starts like a comment.
  std::vector<bool> is_number_column;
  // The first data rows, each with column_count fields.
  std::vector<std::vector<std::string>> sample_rows;
};

// Throws kInvalidArgument where the delimiter is ambiguous. `preceding_comment` is the last_comment of
// earlier part files without rows.
TableLayout detect_table_layout(const std::filesystem::path& path, const TableFormat& format,
                                const std::string& preceding_comment = "");

// A line with malformed quotes is one field.
std::vector<std::string> split_fields(std::string_view line, char delimiter);

bool is_arrow(std::string_view field);

// The column names in `comment`, as SNAP and numpy.savetxt write them. Empty if it is no header for `layout`.
std::vector<std::string> parse_commented_header(std::string_view comment, const TableLayout& layout,
                                                const TableFormat& format);

}  // namespace halograph
