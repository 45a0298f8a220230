#include "dataset/import/table_layout.h"

#include <algorithm>
#include <array>
#include <map>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/text_file.h"

namespace halograph {
namespace {

constexpr size_t kMaxSampleLines = 200;
constexpr size_t kMaxSampleBytes = size_t{2} << 20;
constexpr size_t kMaxTitleLines = 20;

using Fields = std::vector<std::string>;

struct Sample {
  // The first lines that are neither blank nor comments.
  std::vector<std::string> lines;
  std::vector<uint64_t> line_numbers;
  // The last comment above them, without its prefix.
  std::string last_comment;
};

Sample read_sample(const std::filesystem::path& path, bool has_comments) {
  Sample sample;
  TextFile file(path);
  std::string block;
  uint64_t line_number = 0;
  size_t byte_count = 0;
  const auto is_full = [&] {
    return sample.lines.size() >= kMaxSampleLines || byte_count >= kMaxSampleBytes;
  };
  const auto add_line = [&](std::string_view line) {
    if (++line_number == 1 && line.starts_with("%%MatrixMarket")) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} is a Matrix Market file, whose size line would be read as data; remove the banner and "
                  "the size line",
                  path.native());
    }
    if (is_full() || (line_number == 1 && is_excel_directive(line)) ||
        line.find_first_not_of(" \t,;|\"") == std::string_view::npos) {
      return;
    }
    if (!has_comments || !has_comment_prefix(line)) {
      sample.lines.emplace_back(line);
      sample.line_numbers.push_back(line_number);
      byte_count += line.size();
    } else if (sample.lines.empty()) {
      sample.last_comment = trim_spaces(line).substr(1);
    }
  };
  do {
    file.read_block(block);
    visit_lines(block, add_line);
  } while (!block.empty() && !is_full());
  return sample;
}

// A line with malformed quotes is one field.
Fields split_fields(std::string_view line, char delimiter) {
  FieldSplitter splitter(delimiter);
  return splitter.split_line(line) ? Fields(splitter.get_fields().begin(), splitter.get_fields().end())
                                   : Fields{std::string(line)};
}

size_t count_delimited_lines(const Sample& sample, char delimiter) {
  return std::ranges::count_if(
      sample.lines, [&](const std::string& line) { return split_fields(line, delimiter).size() > 1; });
}

// The delimiter that most lines have. Spaces separate fields only where no other character does.
char detect_delimiter(const std::filesystem::path& path, const Sample& sample, bool is_list) {
  char best_delimiter = '\t';
  size_t best_count = count_delimited_lines(sample, best_delimiter);
  char tied_delimiter = 0;
  for (const char delimiter : {',', ';', '|'}) {
    const size_t count = count_delimited_lines(sample, delimiter);
    if (count > best_count) {
      best_delimiter = delimiter;
      best_count = count;
      tied_delimiter = 0;
    } else if (count == best_count && best_delimiter != '\t') {
      tied_delimiter = delimiter;
    }
  }
  if (best_count * 2 < sample.lines.size()) {
    return is_list ? ',' : kWhitespaceDelimiter;
  }
  if (tied_delimiter != 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: line {} and the following lines contain both '{}' and '{}'; pass --delimiter, and write "
                "numbers with a decimal point",
                path.native(), sample.line_numbers[0], best_delimiter, tied_delimiter);
  }
  // Rows of numbers that mix tabs and spaces.
  const bool has_mixed_whitespace =
      best_delimiter == '\t' && std::ranges::any_of(sample.lines, [](auto& line) {
        const Fields fields = split_fields(line, kWhitespaceDelimiter);
        return line.find('\t') == std::string::npos && fields.size() > 1 && parse_number(fields[0]);
      });
  return has_mixed_whitespace ? kWhitespaceDelimiter : best_delimiter;
}

// The field count without trailing empty fields.
size_t count_used_fields(const Fields& row) {
  size_t count = row.size();
  while (count > 0 && row[count - 1].empty()) {
    --count;
  }
  return count;
}

// The used field count of the rows that have the most frequent field count.
size_t count_columns(std::span<const Fields> rows) {
  std::map<size_t, std::pair<size_t, size_t>> groups;
  for (const Fields& row : rows) {
    auto& [row_count, used_count] = groups[row.size()];
    ++row_count;
    used_count = std::max(used_count, count_used_fields(row));
  }
  std::pair<size_t, size_t> largest_group;
  for (const auto& [field_count, group] : groups) {
    largest_group = std::max(largest_group, group);
  }
  return largest_group.second;
}

bool is_number(const std::string& field) { return parse_number(field).has_value(); }

bool starts_with_number(const Fields& row) { return !row.empty() && is_number(row[0]); }

// Whether rows[0] has text above a column of numbers. pandas names unnamed columns 0, 1, 2 and so on.
bool has_names_above_numbers(std::span<const Fields> rows) {
  const Fields& names = rows[0];
  size_t numbered_count = 0;
  bool has_text_above_numbers = false;
  for (size_t column = 0; column < names.size(); ++column) {
    if (!is_number(names[column])) {
      const bool is_name = names[column].empty() ? column == 0 : !is_missing_value(names[column]);
      has_text_above_numbers |=
          is_name && !parse_boolean(names[column]) && is_numeric_column(rows.subspan(1), column);
    } else if (column == 0 || names[column] != std::to_string(numbered_count++)) {
      return false;
    }
  }
  // A header such as "name,0" cannot be told from data.
  return has_text_above_numbers && (numbered_count != 1 || names[0].empty());
}

// The index of the header among `rows`, below any titles.
std::optional<size_t> find_header(std::span<const Fields> rows, const TableFormat& format) {
  const size_t column_count = count_columns(rows);
  std::optional<size_t> first_full_row;
  for (size_t index = 0; index < std::min(rows.size(), kMaxTitleLines); ++index) {
    const bool is_full = count_used_fields(rows[index]) >= column_count;
    if (is_full && format.is_known_header && format.is_known_header(rows[index])) {
      // A full row above it is data, unless numbers follow, as below a header of two rows.
      if (!first_full_row || has_names_above_numbers(rows.subspan(index))) {
        return index;
      }
    }
    if (is_full && !first_full_row) {
      first_full_row = index;
    }
    if (starts_with_number(rows[index])) {
      break;
    }
  }
  if (first_full_row && (format.has_header || has_names_above_numbers(rows.subspan(*first_full_row)))) {
    return first_full_row;
  }
  return format.has_header ? std::optional<size_t>(0) : std::nullopt;
}

// The number of short rows without numbers above rows that start with a number.
size_t count_titles_above_numbers(std::span<const Fields> rows, size_t column_count) {
  const auto first_row = std::ranges::find_if_not(rows, [&](const Fields& row) {
    return count_used_fields(row) < column_count && std::ranges::none_of(row, is_number);
  });
  return first_row != rows.end() && starts_with_number(*first_row) ? first_row - rows.begin() : 0;
}

// A first row of text is data if one of its values occurs again.
bool is_first_row_ambiguous(std::span<const Fields> rows) {
  return std::ranges::none_of(rows[0], [&](const std::string& field) {
    return is_number(field) || std::ranges::any_of(rows.subspan(1), [&](const Fields& row) {
             return std::ranges::find(row, field) != row.end();
           });
  });
}

// Whether rows[0] is 0,1,2 and so on, as pandas names unnamed columns. Many edge lists and label tables start
// with the data row 0,1, so that row is data if the next one continues the numbering, as 1,5 and 0,2 do.
bool has_numbered_header(std::span<const Fields> rows) {
  if (rows.size() < 2 || rows[0].size() < 2) {
    return false;
  }
  for (size_t column = 0; column < rows[0].size(); ++column) {
    if (rows[0][column] != std::to_string(column)) {
      return false;
    }
  }
  return rows[0].size() > 2 || (rows[1][0] != "1" && std::ranges::count(rows[1], "2") == 0);
}

}  // namespace

bool is_excel_directive(std::string_view line) { return line.size() == 5 && line.starts_with("sep="); }

bool has_comment_prefix(std::string_view line) {
  const auto* first = std::ranges::find_if(line, [](char byte) { return byte != ' ' && byte != '\t'; });
  if (first == line.end() || (*first != '#' && *first != '%')) {
    return false;
  }
  constexpr auto kSpreadsheetErrors =
      std::to_array<std::string_view>({"#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"});
  line.remove_prefix(first - line.begin());
  return std::ranges::none_of(kSpreadsheetErrors,
                              [&](std::string_view value) { return line.starts_with(value); });
}

bool is_numeric_column(std::span<const std::vector<std::string>> rows, size_t column) {
  int64_t balance = 0;
  for (const Fields& row : rows) {
    if (column < row.size() && !is_missing_value(row[column])) {
      balance += parse_number_or_boolean(row[column]) ? 1 : -1;
    }
  }
  return balance > 0;
}

TableLayout detect_table_layout(const std::filesystem::path& path, const TableFormat& format) {
  const Sample sample = read_sample(path, format.has_comments);
  TableLayout layout;
  if (sample.lines.empty()) {
    return layout;
  }
  layout.delimiter = format.delimiter ? *format.delimiter : detect_delimiter(path, sample, format.is_list);
  std::vector<Fields>& rows = layout.sample_rows;
  for (const std::string& line : sample.lines) {
    rows.push_back(split_fields(line, layout.delimiter));
  }
  layout.column_count = count_columns(rows);

  const std::optional<size_t> header = format.has_header == false ? std::nullopt : find_header(rows, format);
  // SNAP and numpy.savetxt write the header as a comment.
  const Fields comment = split_fields(trim_spaces(sample.last_comment), layout.delimiter);
  if (header) {
    layout.column_names = rows[*header];
    layout.column_count = count_used_fields(layout.column_names);
    layout.column_names.resize(layout.column_count);
    layout.first_data_line = sample.line_numbers[*header] + 1;
    rows.erase(rows.begin(), rows.begin() + *header + 1);
  } else if (!format.has_header && comment.size() == layout.column_count && format.is_known_header &&
             format.is_known_header(comment)) {
    layout.column_names = comment;
    layout.first_data_line = sample.line_numbers[0];
  } else if (const size_t title_count = count_titles_above_numbers(rows, layout.column_count)) {
    layout.first_data_line = sample.line_numbers[title_count];
    rows.erase(rows.begin(), rows.begin() + title_count);
  } else if (!format.has_header && sample.line_numbers[0] == 1 && layout.delimiter != kWhitespaceDelimiter &&
             has_numbered_header(rows)) {
    throw_error(ErrorCode::kInvalidArgument,
                "{0}: the first row, {1}, may be a header or data, because pandas numbers unnamed columns "
                "from 0; pass --header {2} or --no-header {2}",
                path.native(), quote_text(sample.lines[0]), format.role);
  } else {
    layout.is_header_ambiguous =
        !format.has_header && rows[0].size() >= layout.column_count && is_first_row_ambiguous(rows);
  }
  for (Fields& row : rows) {
    row.resize(layout.column_count);
  }
  return layout;
}

}  // namespace halograph
