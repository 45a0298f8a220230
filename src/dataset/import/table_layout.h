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
  // The argument of --header, --no-header and --comment-header that selects this file.
  std::string role;
  std::optional<char> delimiter;
  std::optional<bool> has_header;
  bool has_comment_header = false;
  bool has_comments = true;
  bool skips_part_checks = false;
  // As in TableOptions.
  bool accepts_ambiguous_input = false;
  bool ignores_names_after_numbers = false;
  // Whether a later row of column names is data, unless it repeats the header exactly.
  bool has_names_as_data = false;
  // A list of IDs has one column, so a space does not separate fields.
  bool is_list = false;
  // Whether a row has the column names that this kind of table usually has. May be empty.
  std::function<bool(std::span<const std::string> fields)> is_known_header;
  // Whether the first `names` are those of the columns of node IDs. May be empty.
  std::function<bool(std::span<const std::string> names)> starts_with_id_names;
};

struct TableLayout {
  char delimiter = ',';
  // Trailing columns without a name or a value are not counted. 0 for a file without rows.
  size_t column_count = 0;
  // Empty without a header. A header of numbers gives no names.
  std::string header_line;
  std::vector<std::string> column_names;
  // The header numbers the first two columns of edges or pairs, and names the others.
  bool has_unnamed_endpoints = false;
  // Those two numbers may instead count the nodes and the edges, so that the other fields are no names.
  bool may_have_count_line = false;
  // The last comments above the first row, without their prefix.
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

// Throws kInvalidArgument where the delimiter is ambiguous. `preceding_comments` are the preamble_comments of
// earlier part files without rows.
TableLayout detect_table_layout(const std::filesystem::path& path, const TableFormat& format,
                                std::vector<std::string> preceding_comments = {});

// False for a file that holds at most comments and a header with default names.
bool has_data_rows(const std::filesystem::path& path, const TableFormat& format);

// A line with malformed quotes is one field.
std::vector<std::string> split_fields(std::string_view line, char delimiter);

// The words of `text`, without symbols and units. Spaces and delimiters separate them.
std::vector<std::string> split_words(std::string_view text);

// The names that `comment` would give the columns of `layout`: its fields or else its words, after a key such
// as "Columns: ". Empty unless there is one for each column and the first is no number.
std::vector<std::string> split_comment_names(std::string_view comment, const TableLayout& layout);

}  // namespace halograph
