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
  // A list of IDs has one column, so a space does not separate fields.
  bool is_list = false;
  // Whether a row has the column names that this kind of table usually has. May be empty.
  std::function<bool(std::span<const std::string> fields)> is_known_header;
};

struct TableLayout {
  char delimiter = ',';
  // Trailing columns without a name or a value are not counted. 0 for a file without rows.
  size_t column_count = 0;
  // Empty without a header.
  std::vector<std::string> column_names;
  // Lines are numbered from 1.
  uint64_t first_data_line = 1;
  // The first row is read as data, but nothing shows that it is not a header.
  bool is_header_ambiguous = false;
  // Nonzero if the first row is 0,1,2 and so on, and no option says whether it is a header. It counts as data
  // until numbered_header.h decides.
  uint64_t column_numbers_line = 0;
  std::string column_numbers_text;
  // The first data rows, each with column_count fields.
  std::vector<std::vector<std::string>> sample_rows;
};

// Throws kInvalidArgument where the delimiter is ambiguous.
TableLayout detect_table_layout(const std::filesystem::path& path, const TableFormat& format);

// Whether `line` is one such as "sep=;", which tells Excel the delimiter.
bool is_excel_directive(std::string_view line);

// Whether `line` starts with '#' or '%', after any spaces, and not with a value such as #N/A.
bool has_comment_prefix(std::string_view line);

// Whether most sampled values of `column` are numbers or booleans. Missing values are not counted.
bool is_numeric_column(std::span<const std::vector<std::string>> rows, size_t column);

}  // namespace halograph
