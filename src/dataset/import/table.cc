#include "dataset/import/table.h"

#include <algorithm>
#include <cmath>
#include <exception>
#include <limits>
#include <map>
#include <numeric>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/text_file.h"

namespace halograph {
namespace {

bool are_all_empty(std::span<const std::string_view> fields) {
  return std::ranges::all_of(fields, &std::string_view::empty);
}

template <typename Body>
std::exception_ptr capture_exception(const Body& body) {
  try {
    body();
    return nullptr;
  } catch (...) {
    return std::current_exception();
  }
}

}  // namespace

void Row::throw_field_error(size_t column, std::string_view cause) const {
  table.throw_line_error(line_number, fmt::format("{} in column {} {}", quote_text(fields[column]),
                                                  table.describe_column(column), cause));
}

float Row::parse_finite_value(size_t column) const {
  const std::optional<double> value = parse_number_or_boolean(fields[column]);
  if (value && std::abs(*value) <= std::numeric_limits<float>::max()) {
    return static_cast<float>(*value);
  }
  if (is_missing_value(fields[column])) {
    throw_field_error(column, "is NaN or missing; expected a finite number");
  }
  throw_field_error(column, value ? "is not finite as a 32-bit float"
                                  : "is not a number; expected a form such as -1234.5 or 1.2e-3");
}

float Row::parse_optional_value(size_t column) const {
  return is_missing_value(fields[column]) ? std::numeric_limits<float>::quiet_NaN()
                                          : parse_finite_value(column);
}

Table::Table(std::filesystem::path path, TableFormat format)
    : path_(std::move(path)), format_(std::move(format)), layout_(detect_table_layout(path_, format_)) {}

std::string Table::describe_column(size_t column) const {
  return has_header() && !layout_.column_names[column].empty() ? quote_text(layout_.column_names[column])
                                                               : std::to_string(column + 1);
}

void Table::throw_line_error(uint64_t line_number, std::string_view cause) const {
  const bool may_be_header = !has_header() && !format_.has_header && line_number <= 3 &&
                             !layout_.sample_rows.empty() && !parse_number(layout_.sample_rows[0][0]);
  throw_error(ErrorCode::kInvalidArgument, "{}, line {}: {}{}", path_.native(), line_number, cause,
              may_be_header ? fmt::format(" (if the file has a header, pass --header {}; start a title line "
                                          "with '# ')",
                                          format_.role)
                            : "");
}

void Table::require_unambiguous_header() const {
  if (layout_.is_header_ambiguous) {
    throw_error(ErrorCode::kInvalidArgument,
                "{0}: the first row, which starts with {1}, may be a header or data; pass --header {2} or "
                "--no-header {2}",
                path_.native(), quote_text(layout_.sample_rows[0][0]), format_.role);
  }
}

bool Table::is_comment(std::string_view line, uint64_t line_number) const {
  if (!format_.has_comments || !has_comment_prefix(line)) {
    return false;
  }
  // Among text IDs, "#tag,other" may be a row.
  line = trim_spaces(line);
  FieldSplitter splitter(layout_.delimiter);
  if (line.find_first_of(" \t#%", 1) != 1 && splitter.split_line(line) &&
      splitter.get_fields().size() == layout_.column_count && !is_numeric_column(layout_.sample_rows, 0)) {
    throw_line_error(line_number, fmt::format("{} may be a comment or data; put a space after '{}' in a "
                                              "comment, or pass --no-comments",
                                              quote_text(line), line[0]));
  }
  return true;
}

void Table::check_field_count(std::span<const std::string_view> fields, uint64_t line_number) const {
  if (fields.size() < layout_.column_count || !are_all_empty(fields.subspan(layout_.column_count))) {
    throw_line_error(
        line_number,
        fmt::format("the row that starts with {} is too {}: field count {}, expected {}",
                    quote_text(fields[0]), fields.size() < layout_.column_count ? "short" : "long",
                    fields.size(), layout_.column_count));
  }
}

void Table::parse_block(std::string_view block, uint64_t line_number, size_t slot,
                        const RowCallback& parse_row) const {
  FieldSplitter splitter(layout_.delimiter);
  visit_lines(block, [&](std::string_view line) {
    ++line_number;
    if (line_number < layout_.first_data_line || is_comment(line, line_number) ||
        (line_number == 1 && is_excel_directive(line))) {
      return;
    }
    if (!splitter.split_line(line)) {
      throw_line_error(line_number,
                       "a quoted field does not end at a delimiter on this line; double a quote inside a "
                       "field, and remove line ends from fields");
    }
    if (!are_all_empty(splitter.get_fields())) {
      check_field_count(splitter.get_fields(), line_number);
      parse_row({*this, line_number, splitter.get_fields()}, slot);
    }
  });
}

void Table::read_blocks(ImportContext& context, const RowCallback& parse_row,
                        const std::function<void(size_t slot)>& consume_slot) const {
  TextFile file(path_);
  std::vector<std::string> blocks(kBlocksPerRound);
  std::vector<std::string> next_blocks(kBlocksPerRound);
  const auto read_next_blocks = [&] {
    // Long lines make long blocks, so the bytes of a round are bounded too.
    size_t byte_count = 0;
    for (std::string& block : next_blocks) {
      if (byte_count < 2 * kMaxLineBytes) {
        file.read_block(block);
      } else {
        std::string().swap(block);
      }
      byte_count += block.size();
    }
  };
  read_next_blocks();
  // line_offsets[slot] is the number of lines before that block.
  std::vector<uint64_t> line_offsets(kBlocksPerRound + 1);
  while (!next_blocks[0].empty()) {
    blocks.swap(next_blocks);
    line_offsets[0] = line_offsets.back();
    context.pool.run_tasks(kBlocksPerRound, [&](size_t slot, int /*thread_index*/) {
      uint64_t line_count = 0;
      visit_lines(blocks[slot], [&](std::string_view /*line*/) { ++line_count; });
      line_offsets[slot + 1] = line_count;
    });
    std::partial_sum(line_offsets.begin(), line_offsets.end(), line_offsets.begin());

    // Task 0 reads and decompresses the next round while the others parse this one.
    std::vector<std::exception_ptr> errors(kBlocksPerRound + 1);
    context.pool.run_tasks(kBlocksPerRound + 1, [&](size_t task, int /*thread_index*/) {
      errors[task] = capture_exception([&] {
        task == 0 ? read_next_blocks()
                  : parse_block(blocks[task - 1], line_offsets[task - 1], task - 1, parse_row);
      });
    });
    for (size_t task = 0; task <= kBlocksPerRound; ++task) {
      if (errors[task]) {
        std::rethrow_exception(errors[task]);
      }
      if (task > 0) {
        consume_slot(task - 1);
      }
    }
    context.report_file_progress(path_, file.get_completed_share());
  }
}

TableFormat make_table_format(const std::string& role, const TableOptions& options) {
  static const std::map<std::string, char> kDelimiters = {
      {"comma", ','}, {"tab", '\t'}, {"semicolon", ';'}, {"pipe", '|'}, {"space", kWhitespaceDelimiter}};
  TableFormat format{.role = role, .has_comments = options.has_comments};
  if (!options.delimiter.empty()) {
    format.delimiter = kDelimiters.at(options.delimiter);
  }
  const bool has_header = std::ranges::count(options.roles_with_header, role) > 0;
  const bool has_no_header = std::ranges::count(options.roles_without_header, role) > 0;
  if (has_header && has_no_header) {
    throw_error(ErrorCode::kInvalidArgument, "--header {0} contradicts --no-header {0}", role);
  }
  if (has_header || has_no_header) {
    format.has_header = has_header;
  }
  return format;
}

}  // namespace halograph
