#include "dataset/import/table_layout.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <deque>
#include <map>
#include <ranges>
#include <regex>
#include <set>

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
  // By the index in `lines`, the last kMaxSampleLines comments between that line and the previous, without
  // their prefix.
  std::map<size_t, std::deque<std::string>> comments;
};

Sample read_sample(const std::filesystem::path& path, bool has_comments, bool is_space_delimited) {
  Sample sample;
  TextFile file(path, is_space_delimited);
  std::string block;
  uint64_t next_line_number = 1;
  size_t byte_count = 0;
  const auto is_full = [&] {
    return sample.lines.size() >= kMaxSampleLines || byte_count >= kMaxSampleBytes;
  };
  const auto add_line = [&](std::string_view line, uint64_t line_count) {
    const uint64_t line_number = std::exchange(next_line_number, next_line_number + line_count);
    // A first line such as "sep=;" tells Excel the delimiter.
    if (is_full() || (line_number == 1 && line.starts_with("sep=")) ||
        line.find_first_not_of(" \t,;|\"") == std::string_view::npos) {
      return;
    }
    if (!has_comments || !has_comment_prefix(line)) {
      sample.lines.emplace_back(line);
      sample.line_numbers.push_back(line_number);
      byte_count += line.size();
    } else if (sample.lines.size() <= kMaxTitleLines) {
      std::deque<std::string>& comments = sample.comments[sample.lines.size()];
      comments.emplace_back(trim_spaces(line).substr(1));
      if (comments.size() > kMaxSampleLines) {
        comments.pop_front();
      }
    }
  };
  do {
    file.read_block(block);
    visit_records(block, is_space_delimited, add_line);
  } while (!block.empty() && !is_full());
  return sample;
}

size_t count_delimited_lines(const Sample& sample, char delimiter) {
  return std::ranges::count_if(
      sample.lines, [&](const std::string& line) { return split_fields(line, delimiter).size() > 1; });
}

// Such lines split at no delimiter, so they would be read as separated by spaces.
void check_no_backslash_escapes(const std::filesystem::path& path, const Sample& sample) {
  for (const char delimiter : {'\t', ',', ';', '|'}) {
    FieldSplitter splitter(delimiter);
    for (size_t index = 0; index < sample.lines.size(); ++index) {
      const std::string& line = sample.lines[index];
      if (!splitter.split_line(line) &&
          splitter.split_line(boost::replace_all_copy(line, R"(\")", R"("")"))) {
        throw_error(ErrorCode::kInvalidArgument, "{}, line {}: {}", path.native(), sample.line_numbers[index],
                    describe_malformed_quotes(line));
      }
    }
  }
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
    check_no_backslash_escapes(path, sample);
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

// NetworkX ends an edge with {'weight': 0.5, 'lanes': 1}, and writes a tuple as (0, 1).
void check_brackets_are_not_split(const std::filesystem::path& path, const Sample& sample, char delimiter) {
  const auto get_depth = [](std::string_view text) {
    return std::ranges::count_if(text, [](char byte) { return byte == '(' || byte == '[' || byte == '{'; }) -
           std::ranges::count_if(text, [](char byte) { return byte == ')' || byte == ']' || byte == '}'; });
  };
  const auto is_split = [&](const std::string& line) {
    return get_depth(split_fields(line, delimiter).at(0)) > 0 && get_depth(line) == 0;
  };
  if (2 * std::ranges::count_if(sample.lines, is_split) >= std::ssize(sample.lines)) {
    const auto line = std::ranges::find_if(sample.lines, is_split);
    throw_error(
        ErrorCode::kInvalidArgument,
        "{}, line {}: the first {:?} of {} is inside brackets, so it may not be the delimiter; write "
        "plain columns, as networkx.write_edgelist does with data=False or data=[\"weight\"], or pass "
        "--delimiter",
        path.native(), sample.line_numbers[line - sample.lines.begin()], delimiter, quote_text(*line));
  }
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

// Whether most values of `column` are numbers or booleans. Missing values are not counted.
bool is_numeric_column(std::span<const Fields> rows, size_t column) {
  int64_t balance = 0;
  for (const Fields& row : rows) {
    if (column < row.size() && !is_missing_value(row[column])) {
      balance += parse_number_or_boolean(row[column]) ? 1 : -1;
    }
  }
  return balance > 0;
}

bool is_number(const std::string& field) { return parse_number(field).has_value(); }

bool starts_with_number(const Fields& row) { return !row.empty() && is_number(row[0]); }

// False for a damaged value, which would otherwise be dropped as the header of a list.
bool is_column_name(const std::string& field) {
  return !is_missing_value(field) && (field[0] != '#' || has_comment_prefix(field)) &&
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

bool is_known_header(const Fields& row, const TableFormat& format) {
  return format.has_header != false && format.is_known_header && format.is_known_header(row);
}

// The index of the header among `rows`, below any titles.
std::optional<size_t> find_header(std::span<const Fields> rows, const TableFormat& format) {
  if (format.has_header == false || format.has_comment_header) {
    return std::nullopt;
  }
  const size_t column_count = count_columns(rows);
  std::optional<size_t> first_full_row;
  for (size_t index = 0; index < std::min(rows.size(), kMaxTitleLines); ++index) {
    const bool is_full = count_used_fields(rows[index]) >= column_count;
    if (is_full && is_known_header(rows[index], format)) {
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

// The rows above `first_row` are skipped as titles. If no names confirm that, one of them may be the header
// of rows with an unnamed column.
void check_titles_are_no_header(const std::filesystem::path& path, const Sample& sample,
                                std::span<const Fields> rows, size_t first_row, const TableFormat& format) {
  if (format.has_header == false || format.has_comment_header || is_known_header(rows[first_row], format) ||
      has_names_above_numbers(rows.subspan(first_row))) {
    return;
  }
  const size_t column_count = count_columns(rows);
  for (size_t index = 0; index < first_row; ++index) {
    if (const size_t name_count = count_used_fields(rows[index]);
        name_count < column_count && (name_count > 1 || is_known_header(rows[index], format))) {
      const auto long_row = std::ranges::find_if(
          rows.subspan(index), [&](const Fields& row) { return count_used_fields(row) > name_count; });
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: line {}, {}, may be a header of {} names, but line {} has {} fields; name every column, "
          "including a row index or notes, or, if it is a title, {}",
          path.native(), sample.line_numbers[index], quote_text(sample.lines[index]), name_count,
          sample.line_numbers[&*long_row - rows.data()], count_used_fields(*long_row),
          format.has_header ? "start it with '# '" : "pass --no-header " + format.role);
    }
  }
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

// Whether rows[0] is 0,1,2 and so on, as pandas names unnamed columns, perhaps followed by added names.
bool starts_with_column_numbers(std::span<const Fields> rows) {
  for (size_t column = 0; column < count_used_fields(rows[0]); ++column) {
    const std::string& field = rows[0][column];
    if (field != std::to_string(column) &&
        (column < 2 || is_number(field) || occurs_in_rows(rows.subspan(1), field))) {
      return false;
    }
  }
  return true;
}

// Whether `header` is such as 0,1,distance.
bool has_unnamed_endpoints(const Fields& header, const TableFormat& format) {
  return (format.role == "edges" || format.role == "pairs") && !format.accepts_ambiguous_input &&
         !format.ignores_names_after_numbers && count_used_fields(header) > 2 && is_number(header[1]) &&
         !std::ranges::all_of(std::span(header).first(count_used_fields(header)), is_number);
}

// As ClickHouse, SQL databases and data frames spell them, with any parameters.
bool is_type_name(const std::string& field) {
  constexpr size_t kMaxMatchedLength = 32;
  static const std::regex kTypeName(
      R"((str(ing)?|text|object|uuid|bool(ean)?|integer|(big|small|u)?int\d*|float\d*|double|date(time)?\d*|)"
      R"(timestamp|n?varchar|decimal\d*|fixedstring|enum\d+|nullable|lowcardinality|array)([(\[].*)?)",
      std::regex::icase);
  return std::regex_match(field.substr(0, kMaxMatchedLength), kTypeName);
}

// In a table of text, such a row would be a valid node or edge. If more follow, they are data.
void check_no_type_row(const std::filesystem::path& path, const TableLayout& layout,
                       const TableFormat& format) {
  const std::vector<Fields>& rows = layout.sample_rows;
  const auto has_only_types = [](const Fields& row) { return std::ranges::all_of(row, is_type_name); };
  if (layout.header_line.empty() || layout.column_count < 2 || format.has_names_as_data || rows.empty() ||
      !has_only_types(rows[0]) || (rows.size() > 1 && has_only_types(rows[1]))) {
    return;
  }
  throw_error(ErrorCode::kInvalidArgument,
              "{}: the row below the header, which starts with {}, looks like a row of column types; remove "
              "it, as ClickHouse's CSVWithNames does, or pass --text-ids --header {} if it is data",
              path.native(), quote_text(rows[0][0]), format.role);
}

// Returns TableLayout::is_number_column.
std::vector<bool> find_number_columns(std::span<const Fields> rows, size_t column_count) {
  std::vector<bool> is_number_column(rows.empty() ? 0 : column_count, true);
  for (const Fields& row : rows) {
    for (size_t column = 0; column < column_count; ++column) {
      is_number_column[column] = is_number_column[column] && is_number(row[column]);
      if (!is_number_column[0] || has_comment_prefix(row[column])) {
        return {};
      }
    }
  }
  return is_number_column;
}

// False for a symbol such as "->", and for a unit such as "(km)".
bool is_name_word(const std::string& text) { return !text.starts_with('(') && !normalize_name(text).empty(); }

// The names in the last comment if it has the form of the rows and default names, as SNAP and numpy.savetxt
// write a header. Prose has spaces and such words too, so a comment with spaces must start with the ID
// columns.
Fields find_default_comment_header(const TableLayout& layout, const TableFormat& format) {
  if (layout.preamble_comments.empty()) {
    return {};
  }
  const std::string_view comment = trim_spaces(layout.preamble_comments.back());
  Fields names = split_fields(comment, layout.delimiter);
  names.resize(std::clamp(layout.column_count, count_used_fields(names), names.size()));
  const bool is_header = names.size() == layout.column_count && is_known_header(names, format) &&
                         (comment.find(' ') == std::string_view::npos ||
                          (format.starts_with_id_names && format.starts_with_id_names(names) &&
                           names == split_comment_names(comment, layout)));
  return is_header ? names : Fields();
}

// The names for --comment-header.
Fields select_comment_header(const std::filesystem::path& path, const TableLayout& layout,
                             const TableFormat& format) {
  std::set<Fields> candidates;
  for (const std::string& comment : layout.preamble_comments) {
    candidates.insert(split_comment_names(comment, layout));
  }
  candidates.erase(Fields());
  if (candidates.size() != 1) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: {} comments above the first row have a name for each of its {} columns, but "
                "--comment-header {} needs exactly one; write the header without its comment prefix",
                path.native(), candidates.size(), layout.column_count, format.role);
  }
  return *candidates.begin();
}

}  // namespace

std::vector<std::string> split_fields(std::string_view line, char delimiter) {
  FieldSplitter splitter(delimiter);
  return splitter.split_line(line) ? Fields(splitter.get_fields().begin(), splitter.get_fields().end())
                                   : Fields{std::string(line)};
}

std::vector<std::string> split_words(std::string_view text) {
  std::string line(text);
  std::ranges::replace_if(line, [](char byte) { return byte == ',' || byte == ';' || byte == '|'; }, ' ');
  Fields words = split_fields(line, kWhitespaceDelimiter);
  std::erase_if(words, std::not_fn(is_name_word));
  return words;
}

std::vector<std::string> split_comment_names(std::string_view comment, const TableLayout& layout) {
  comment.remove_prefix(std::min(comment.find_first_not_of("#% \t"), comment.size()));
  if (const size_t key_end = std::min(comment.find(": "), comment.find("= ")); key_end < comment.size()) {
    comment.remove_prefix(key_end + 2);
  }
  Fields names;
  for (const char delimiter : {layout.delimiter, '\t', ','}) {
    if (delimiter != kWhitespaceDelimiter && names.size() != layout.column_count) {
      names = split_fields(comment, delimiter);
      names.resize(count_used_fields(names));
    }
  }
  if (names.size() != layout.column_count) {
    names = split_words(comment);
  }
  return names.size() == layout.column_count && !starts_with_number(names) ? names : Fields();
}

bool has_data_rows(const std::filesystem::path& path, const TableFormat& format) {
  const Sample sample = read_sample(path, format.has_comments, format.delimiter == kWhitespaceDelimiter);
  const auto is_header = [&](char delimiter) {
    return is_known_header(split_fields(sample.lines[0], delimiter), format);
  };
  return sample.lines.size() > 1 ||
         (sample.lines.size() == 1 && std::ranges::none_of(std::string_view(",;|\t "), is_header));
}

TableLayout detect_table_layout(const std::filesystem::path& path, const TableFormat& format,
                                std::vector<std::string> preceding_comments) {
  Sample sample = read_sample(path, format.has_comments, format.delimiter == kWhitespaceDelimiter);
  TableLayout layout{.preamble_comments = std::move(preceding_comments)};
  std::ranges::move(sample.comments[0], std::back_inserter(layout.preamble_comments));
  if (sample.lines.empty()) {
    return layout;
  }
  layout.delimiter = format.delimiter ? *format.delimiter : detect_delimiter(path, sample, format.is_list);
  if (!format.delimiter) {
    if (layout.delimiter == kWhitespaceDelimiter) {
      sample = read_sample(path, format.has_comments, /*is_space_delimited=*/true);
    }
    check_brackets_are_not_split(path, sample, layout.delimiter);
  }
  std::vector<Fields>& rows = layout.sample_rows;
  for (const std::string& line : sample.lines) {
    rows.push_back(split_fields(line, layout.delimiter));
  }
  layout.column_count = count_columns(rows);
  // R's write.table has no field for the row index in its header, and pandas an empty one, which a leading
  // space does not yield.
  if (rows[0].size() + 1 == layout.column_count &&
      (sample.lines.back().starts_with('"') || sample.lines[0].starts_with(' ')) &&
      is_known_header(rows[0], format)) {
    rows[0].emplace(rows[0].begin());
  }

  std::optional<size_t> header = find_header(rows, format);
  const size_t first_row = header.value_or(count_titles_above_numbers(rows, layout.column_count));
  check_titles_are_no_header(path, sample, rows, first_row, format);
  rows.erase(rows.begin(), rows.begin() + first_row);
  layout.first_data_line = sample.line_numbers[first_row];
  for (size_t index = 1; index <= first_row; ++index) {
    std::ranges::move(sample.comments[index], std::back_inserter(layout.preamble_comments));
  }
  if (const Fields names = find_default_comment_header(layout, format); !header && !names.empty()) {
    layout.column_names = names;
  } else if (format.has_comment_header) {
    layout.column_names = select_comment_header(path, layout, format);
  } else if (!header && !format.has_header && starts_with_column_numbers(rows)) {
    const auto has_text = [](const Fields& row) {
      return std::ranges::any_of(row | std::views::take(2), is_column_name);
    };
    if (rows.size() == 1 || !std::ranges::all_of(rows | std::views::drop(1), has_text)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{0}: line {1}, {2}, may be a header or data, because pandas numbers unnamed columns from 0; "
          "pass --header {3} or --no-header {3}",
          path.native(), layout.first_data_line, quote_text(sample.lines[first_row]), format.role);
    }
    header = first_row;
  } else if (!header && !format.has_header) {
    layout.is_header_ambiguous = rows[0].size() >= layout.column_count && is_first_row_ambiguous(rows);
  }
  if (header) {
    layout.header_line = sample.lines[first_row];
    ++layout.first_data_line;
    // Numbers say nothing about the columns, so a table with such a header is treated as one without.
    if (!starts_with_number(rows[0]) || is_known_header(rows[0], format)) {
      layout.column_names.assign(rows[0].begin(), rows[0].begin() + count_used_fields(rows[0]));
    } else if (has_unnamed_endpoints(rows[0], format)) {
      layout.has_unnamed_endpoints = true;
      // One of the counts would be that of the rows.
      layout.may_have_count_line = std::max(parse_number(rows[0][0]), parse_number(rows[0][1])) >=
                                   std::max(static_cast<double>(rows.size() - 1), 3.0);
      // A number as a name would also match a position and a node ID.
      layout.column_names = {"column 1", "column 2"};
      layout.column_names.insert(layout.column_names.end(), rows[0].begin() + 2,
                                 rows[0].begin() + count_used_fields(rows[0]));
    }
    // Concatenated files repeat their header.
    const bool is_named = !layout.column_names.empty();
    const Fields header_fields = rows[0];
    rows.erase(rows.begin());
    std::erase_if(rows, [&](const Fields& row) { return is_named && row == header_fields; });
    layout.column_count = layout.column_names.empty() ? count_columns(rows) : layout.column_names.size();
  }
  for (Fields& row : rows) {
    row.resize(layout.column_count);
  }
  check_no_type_row(path, layout, format);
  layout.is_number_column = find_number_columns(rows, layout.column_count);
  return layout;
}

}  // namespace halograph
