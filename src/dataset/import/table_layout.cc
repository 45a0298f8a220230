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

bool starts_with_spreadsheet_error(std::string_view text) {
  constexpr auto kErrors =
      std::to_array<std::string_view>({"#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"});
  return std::ranges::any_of(kErrors, [&](std::string_view error) { return text.starts_with(error); });
}

bool is_number(const std::string& field) { return parse_number(field).has_value(); }

bool starts_with_number(const Fields& row) { return !row.empty() && is_number(row[0]); }

// False for a damaged value, which would otherwise be dropped as the header of a list.
bool is_column_name(const std::string& field) {
  return !is_missing_value(field) && !starts_with_spreadsheet_error(field) &&
         !parse_number_or_boolean(fold_unicode_text(field));
}

// Whether rows[0] has text above a column of numbers. pandas names unnamed columns 0, 1, 2 and so on.
bool has_names_above_numbers(std::span<const Fields> rows) {
  const Fields& names = rows[0];
  size_t numbered_count = 0;
  bool has_text_above_numbers = false;
  for (size_t column = 0; column < names.size(); ++column) {
    if (!is_number(names[column])) {
      const bool is_name = names[column].empty() ? column == 0 : is_column_name(names[column]);
      has_text_above_numbers |= is_name && is_numeric_column(rows.subspan(1), column);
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

bool occurs_in_rows(std::span<const Fields> rows, const std::string& value) {
  return std::ranges::any_of(rows, [&](const Fields& row) { return std::ranges::count(row, value) > 0; });
}

// A first row of text is data if one of its values occurs again.
bool is_first_row_ambiguous(std::span<const Fields> rows) {
  return std::ranges::none_of(rows[0], [&](const std::string& field) {
    return is_number(field) || occurs_in_rows(rows.subspan(1), field);
  });
}

// The number of leading fields that equal their own index.
size_t count_column_numbers(const Fields& row) {
  size_t count = 0;
  while (count < row.size() && row[count] == std::to_string(count)) {
    ++count;
  }
  return count;
}

// Whether rows[0] is 0,1,2 and so on, as pandas names unnamed columns, perhaps followed by added names.
bool starts_with_column_numbers(std::span<const Fields> rows) {
  const size_t count = count_column_numbers(rows[0]);
  const Fields names(rows[0].begin() + count, rows[0].begin() + std::max(count, count_used_fields(rows[0])));
  const auto is_value = [&](const std::string& name) {
    return is_number(name) || occurs_in_rows(rows.subspan(1), name);
  };
  return count >= (names.empty() ? 1 : 2) && std::ranges::none_of(names, is_value);
}

// Whether a number of rows[0] stands above a column of text.
bool has_numbers_above_text(std::span<const Fields> rows) {
  for (size_t column = 0; column < count_column_numbers(rows[0]); ++column) {
    const auto is_text = [&](const Fields& row) {
      return column < row.size() && !is_missing_value(row[column]) && !parse_number_or_boolean(row[column]);
    };
    if (rows.size() > 1 && std::ranges::all_of(rows.subspan(1), is_text)) {
      return true;
    }
  }
  return false;
}

// Column numbers say nothing about the columns, so a table with such a header is treated as one without.
void detect_column_numbers(const Sample& sample, const TableFormat& format, TableLayout& layout) {
  std::vector<Fields>& rows = layout.sample_rows;
  const size_t index = sample.lines.size() - rows.size();
  if (format.has_header == false || !starts_with_column_numbers(rows)) {
    return;
  }
  if (format.has_header || has_numbers_above_text(rows)) {
    layout.first_data_line = sample.line_numbers[index] + 1;
    rows.erase(rows.begin());
  } else {
    layout.column_numbers_line = sample.line_numbers[index];
    layout.column_numbers_text = sample.lines[index];
  }
}

}  // namespace

bool is_excel_directive(std::string_view line) { return line.size() == 5 && line.starts_with("sep="); }

bool has_comment_prefix(std::string_view line) {
  const auto* first = std::ranges::find_if(line, [](char byte) { return byte != ' ' && byte != '\t'; });
  if (first == line.end() || (*first != '#' && *first != '%')) {
    return false;
  }
  return !starts_with_spreadsheet_error(line.substr(first - line.begin()));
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
  const size_t first_row = header.value_or(count_titles_above_numbers(rows, layout.column_count));
  const bool has_unnamed_columns = rows.size() > first_row + 1 && count_column_numbers(rows[first_row]) ==
                                                                      count_used_fields(rows[first_row]);
  if (header && !has_unnamed_columns) {
    layout.column_names = rows[first_row];
    layout.column_count = count_used_fields(layout.column_names);
    layout.column_names.resize(layout.column_count);
    layout.first_data_line = sample.line_numbers[first_row] + 1;
    rows.erase(rows.begin(), rows.begin() + first_row + 1);
  } else if (!format.has_header && comment.size() == layout.column_count && format.is_known_header &&
             format.is_known_header(comment)) {
    layout.column_names = comment;
    layout.first_data_line = sample.line_numbers[0];
  } else {
    if (first_row > 0) {
      layout.first_data_line = sample.line_numbers[first_row];
      rows.erase(rows.begin(), rows.begin() + first_row);
    }
    layout.is_header_ambiguous =
        !format.has_header && rows[0].size() >= layout.column_count && is_first_row_ambiguous(rows);
    detect_column_numbers(sample, format, layout);
  }
  for (Fields& row : rows) {
    row.resize(layout.column_count);
  }
  return layout;
}

}  // namespace halograph
