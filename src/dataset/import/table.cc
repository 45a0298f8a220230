#include "dataset/import/table.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <exception>
#include <limits>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "common/error.h"
#include "dataset/import/fields.h"
#include "dataset/import/part_files.h"
#include "dataset/import/text_file.h"

namespace halograph {
namespace {

std::string describe_later_header(const std::string& role, bool has_header_line) {
  return fmt::format(
      "may be another header; give all rows one header and column order, or pass --text-ids and --{}header "
      "{} if it is data",
      has_header_line ? "" : "no-", role);
}

// Whether the first `fields` are `names` in any order and letter case. A row that starts with a digit is
// data.
bool is_header_variant(std::span<const std::string_view> fields, std::span<const std::string> names) {
  const auto is_same_name = [](std::string_view left, std::string_view right) {
    const auto fold_case = [](unsigned char byte) { return std::tolower(byte); };
    return std::ranges::equal(left, right, {}, fold_case, fold_case);
  };
  return names.size() > 1 &&
         (fields[0].empty() || std::isdigit(static_cast<unsigned char>(fields[0][0])) == 0) &&
         std::ranges::is_permutation(fields.first(names.size()), names, is_same_name);
}

bool has_letter(std::string_view text) {
  return std::ranges::any_of(text,
                             [](unsigned char byte) { return byte >= 0x80 || std::isalpha(byte) != 0; });
}

// Whether `names` differ from `expected_names`, but include at least two of them.
bool has_changed_names(std::span<const std::string> names, std::span<const std::string> expected_names) {
  std::set<std::string> known_names;
  std::ranges::transform(expected_names, std::inserter(known_names, known_names.end()), normalize_name);
  const auto is_known = [&](const std::string& name) { return known_names.contains(normalize_name(name)); };
  return std::ranges::count_if(names, is_known) >= 2 &&
         !std::ranges::equal(names, expected_names, {}, normalize_name, normalize_name);
}

}  // namespace

void Row::throw_field_error(size_t column, std::string_view cause) const {
  table.throw_line_error(line_number, fmt::format("{} in column {} {}", quote_text(fields[column]),
                                                  table.describe_column(column), cause));
}

float Row::parse_finite_value(size_t column) const {
  std::optional<double> value = fields.find_number(column);
  if (!value) {
    value = parse_number_or_boolean(fields[column]);
  }
  if (!value || !(std::abs(*value) <= std::numeric_limits<float>::max())) {
    throw_field_error(column, is_missing_value(fields[column]) ? "is NaN or missing; expected a finite number"
                              : value                          ? "is not finite as a 32-bit float"
                                      : "is not a number; expected a form such as -1234.5 or 1.2e-3");
  }
  return static_cast<float>(*value);
}

float Row::parse_optional_value(size_t column) const {
  return is_missing_value(fields[column]) ? std::numeric_limits<float>::quiet_NaN()
                                          : parse_finite_value(column);
}

Table::Table(std::filesystem::path path, TableFormat format)
    : path_(std::move(path)), format_(std::move(format)), is_column_file_(halograph::is_column_file(path_)) {
  if (is_column_file_) {
    read_column_file_layout();
    return;
  }
  if (std::filesystem::is_directory(path_) && !format_.skips_part_checks) {
    check_part_files({&path_, 1}, [&](const auto& part_path) { return has_data_rows(part_path, format_); });
  }
  for (const std::filesystem::path& part_path : list_part_files(path_)) {
    add_part(part_path);
  }
}

// The first part with a header or rows decides the layout. A later one repeats its header, or has none.
void Table::add_part(const std::filesystem::path& path) {
  if (layout_.sample_rows.empty() ||
      (layout_.is_header_ambiguous && layout_.sample_rows.size() == 1 &&
       layout_.sample_rows[0] == detect_table_layout(path, format_).column_names)) {
    TableLayout layout = detect_table_layout(
        path, format_, has_header() ? std::vector<std::string>() : layout_.preamble_comments);
    if (has_header() && layout.column_names.empty() && layout.header_line.empty()) {
      // The earlier parts have only the header.
      parts_.push_back({path, layout.first_data_line, /*inherits_header=*/true});
      layout_.sample_rows = std::move(layout.sample_rows);
      if (layout.column_count == layout_.column_count) {
        layout_.is_number_column = std::move(layout.is_number_column);
      }
      for (std::vector<std::string>& row : layout_.sample_rows) {
        row.resize(layout_.column_count);
      }
      return;
    }
    layout_ = std::move(layout);
    layout_part_index_ = parts_.size();
    parts_.push_back({path, layout_.first_data_line, /*inherits_header=*/false,
                      /*has_header_line=*/!layout_.header_line.empty()});
    return;
  }
  TableFormat format = format_;
  format.delimiter = layout_.delimiter;
  format.has_comment_header = false;
  format.has_header = layout_.header_line.empty() ? false : format.has_header;
  const TableLayout layout = detect_table_layout(path, format);
  const std::string& layout_path = parts_[layout_part_index_].path.native();
  if (!layout.header_line.empty() && layout.header_line != layout_.header_line) {
    throw_error(ErrorCode::kInvalidArgument, "{} has the header {}, but {} has {}", path.native(),
                quote_text(layout.header_line), layout_path, quote_text(layout_.header_line));
  }
  if (format.has_header != format_.has_header && !format_.has_names_as_data && format_.is_known_header &&
      !layout.sample_rows.empty() && format_.is_known_header(layout.sample_rows[0])) {
    throw_error(ErrorCode::kInvalidArgument, "{}, line {}: the row {}", path.native(), layout.first_data_line,
                describe_later_header(format_.role, /*has_header_line=*/false));
  }
  if (!layout_.header_line.empty() && layout.header_line.empty() && !layout.sample_rows.empty()) {
    headerless_first_rows_.emplace_back(layout.sample_rows[0]).resize(layout_.column_count);
  }
  const bool repeats_comment_header =
      !layout.preamble_comments.empty() &&
      split_comment_names(layout.preamble_comments.back(), layout_) == layout_.column_names;
  parts_.push_back({path, layout.first_data_line,
                    /*inherits_header=*/layout.header_line.empty() && !repeats_comment_header,
                    /*has_header_line=*/!layout.header_line.empty()});
}

bool Table::is_empty_column(size_t column) const {
  return std::ranges::all_of(layout_.sample_rows, [&](auto& row) { return is_missing_value(row[column]); });
}

void Table::sample_empty_columns(ImportContext& context) {
  using Cells = std::vector<std::pair<size_t, std::string>>;
  std::map<size_t, size_t> value_counts;
  for (size_t column = 0; column < layout_.column_count; ++column) {
    if (is_empty_column(column)) {
      value_counts[column] = 0;
    }
  }
  const auto parse_row = [&](const Row& row, Cells& cells) {
    for (const auto& [column, value_count] : value_counts) {
      if (value_count < layout_.sample_rows.size() && !is_missing_value(row.fields[column])) {
        cells.emplace_back(column, row.fields[column]);
      }
    }
  };
  if (!value_counts.empty()) {
    const auto store_cells = [&](const Cells& cells) {
      for (const auto& [column, text] : cells) {
        layout_.sample_rows[value_counts[column]++ % layout_.sample_rows.size()][column] = text;
      }
    };
    const auto columns = std::views::keys(value_counts);
    read_rows<Cells>(context, parse_row, store_cells, std::vector(columns.begin(), columns.end()));
  }
}

std::string Table::describe_column(size_t column) const {
  return has_header() && !layout_.column_names[column].empty() ? quote_text(layout_.column_names[column])
                                                               : std::to_string(column + 1);
}

std::string Table::describe_line(uint64_t line_number) const {
  return fmt::format("{}, line {}", parts_[line_number >> kPartShift].path.native(),
                     line_number % (uint64_t{1} << kPartShift));
}

void Table::throw_line_error(uint64_t line_number, std::string_view cause) const {
  const bool may_be_header = is_header_undecided() && line_number - (layout_part_index_ << kPartShift) <= 3 &&
                             !layout_.sample_rows.empty() && !parse_number(layout_.sample_rows[0][0]);
  throw_error(ErrorCode::kInvalidArgument, "{}: {}{}", describe_line(line_number), cause,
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

void Table::EmptyRows::append_rows(const EmptyRows& next) {
  if (next.has_data_rows && first_line_above_data == 0) {
    first_line_above_data = first_line_below_data != 0 ? first_line_below_data : next.first_line_above_data;
  }
  if (next.has_data_rows || first_line_below_data == 0) {
    first_line_below_data = next.first_line_below_data;
  }
  has_data_rows |= next.has_data_rows;
}

void Table::require_no_inner_empty_row() const {
  if (empty_rows_.first_line_above_data != 0 && !accepts_ambiguous_input()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{}: the row has no values, so it may be a blank line or a node, which changes the IDs of the "
        "later rows; remove it, write NA in one of its fields, or add a column of IDs",
        describe_line(empty_rows_.first_line_above_data));
  }
}

bool Table::fits_columns(std::string_view line, bool is_preamble) const {
  const size_t prefix_end = line.find_first_not_of("#%");
  FieldSplitter splitter(layout_.delimiter);
  if (prefix_end == std::string_view::npos || line[prefix_end] == ' ' ||
      (line[prefix_end] == '\t' && (is_preamble || layout_.delimiter != '\t')) ||
      !splitter.split_line(line) || splitter.get_fields().size() < layout_.column_count ||
      count_used_fields(splitter.get_fields()) > layout_.column_count) {
    return false;
  }
  if (layout_.is_number_column.empty()) {
    return true;
  }
  // Among numeric IDs, "#7,8" is a disabled row and "#source,target" a header, but "#tag,8" may be data.
  const std::vector<std::string_view>& fields = splitter.get_fields();
  for (size_t column = 1; column < layout_.column_count; ++column) {
    if (layout_.is_number_column[column] && !parse_number(fields[column])) {
      return false;
    }
  }
  return !is_preamble && layout_.column_count > 1 && !parse_number(fields[0].substr(prefix_end));
}

bool Table::is_integer_pair_list() const {
  return format_.role == "edges" && layout_.is_number_column == std::vector{true, true};
}

bool Table::is_conflicting_header(std::string_view comment, const Part& part) const {
  const std::vector<std::string> names = split_comment_names(comment, layout_);
  if (has_header() && std::ranges::equal(names, layout_.column_names, {}, normalize_name, normalize_name)) {
    return false;
  }
  // Below a header line, it may describe the columns, and above integer pairs it may be a title. Concatenated
  // files repeat the titles above a commented header.
  const bool is_repeated_title =
      has_header() && std::ranges::count(layout_.preamble_comments, comment.substr(1)) > 0;
  const bool has_role_conflict = has_name_conflict_ && has_name_conflict_(comment.substr(1), names);
  if (names.empty()) {
    return has_role_conflict && !is_repeated_title;
  }
  return (!part.has_header_line && !is_integer_pair_list() && !is_repeated_title) ||
         has_changed_names(names, layout_.column_names) || has_role_conflict;
}

void Table::throw_header_conflict(const Comment& comment, std::string_view subject) const {
  throw_error(ErrorCode::kInvalidArgument,
              "{}: the comment {} may be a header that contradicts the table's {}; give all rows one header "
              "and column order, or {} if it is no header",
              describe_line(comment.line_number), quote_text(comment.text), subject,
              layout_.header_line.empty()
                  ? fmt::format("pass --no-header {} to use column positions", format_.role)
                  : "remove the comment");
}

void Table::check_name_order(const Comment& comment, NameOrders& name_orders) const {
  // It bounds the memory for a table with a comment on every row.
  constexpr size_t kMaxNameCount = size_t{1} << 16;
  // Among text IDs, such comments may be disabled rows.
  if (format_.has_header == false || layout_.is_number_column.empty()) {
    return;
  }
  std::vector<std::string> names = split_comment_names(comment.text, layout_);
  std::ranges::transform(names, names.begin(), normalize_name);
  std::vector<std::string> sorted_names = names;
  std::ranges::sort(sorted_names);
  if (const auto entry = name_orders.find(sorted_names); entry != name_orders.end()) {
    if (const auto& [first_names, line_number] = entry->second; names != first_names) {
      throw_header_conflict(comment, "column order in " + describe_line(line_number));
    }
  } else if (name_orders.size() * names.size() < kMaxNameCount) {
    name_orders.try_emplace(std::move(sorted_names), std::move(names), comment.line_number);
  }
}

bool Table::is_comment(std::string_view line, uint64_t line_number, bool is_preamble) const {
  if (!format_.has_comments || !has_comment_prefix(line)) {
    return false;
  }
  line = trim_spaces(line);
  if (fits_columns(line, is_preamble)) {
    throw_line_error(line_number, fmt::format("{} may be a comment or data; put a space after '{}' in a "
                                              "comment, or pass --no-comments",
                                              quote_text(line), line[0]));
  }
  if (format_.has_header == false || layout_.column_count < 2 || !has_letter(line)) {
    return true;
  }
  const bool has_no_header = !has_header() && layout_.header_line.empty();
  if (has_no_header && is_preamble &&
      (!is_integer_pair_list() || is_conflicting_header(line, parts_[line_number >> kPartShift]))) {
    throw_error(ErrorCode::kInvalidArgument,
                "{0}: the comment {1} may name the columns of a table that has no header line; pass "
                "--comment-header {2} if a comment is the header, or --no-header {2} to use column positions",
                describe_line(line_number), quote_text(line), format_.role);
  }
  if (is_conflicting_header(line, parts_[line_number >> kPartShift])) {
    throw_header_conflict({line_number, line}, "column order or roles");
  }
  return true;
}

void Table::parse_block(const std::string& block, uint64_t line_offset, size_t slot,
                        const RowCallback& parse_row, SkippedLines& skipped_lines) const {
  FieldSplitter splitter(layout_.delimiter);
  const uint64_t part = line_offset >> kPartShift;
  const uint64_t first_data_line = (part << kPartShift) + parts_[part].first_data_line;
  const bool has_own_header = has_header() && !parts_[part].inherits_header;
  visit_records(
      block, layout_.delimiter == kWhitespaceDelimiter, [&](std::string_view line, uint64_t line_count) {
        const uint64_t line_number = std::exchange(line_offset, line_offset + line_count) + 1;
        const bool is_preamble = part < layout_part_index_ || line_number < first_data_line;
        // In a part without a header, a line such as "#tag,other" may be data even above the first row.
        if (is_preamble && has_own_header) {
          if (line_count == 1) {
            return;
          }
        } else if (is_comment(line, line_number, is_preamble)) {
          skipped_lines.comments.push_back({line_number, trim_spaces(line)});
          return;
        }
        if (!splitter.split_line(line) && (!is_preamble || line_count > 1)) {
          throw_line_error(line_number, describe_malformed_quotes(line));
        }
        const std::vector<std::string_view>& fields = splitter.get_fields();
        const size_t used_count = count_used_fields(fields);
        // In a table of one column, a missing value is a blank line.
        if (used_count == 0 && std::max<size_t>(fields.size(), 1) >= layout_.column_count &&
            (!is_preamble || !has_header())) {
          skipped_lines.empty_rows.append_rows({.first_line_below_data = line_number});
        }
        // Concatenated files repeat their header.
        if (is_preamble || used_count == 0 || (has_header() && line == layout_.header_line)) {
          return;
        }
        if (const size_t count = layout_.column_count; fields.size() < count || used_count > count) {
          throw_line_error(line_number,
                           fmt::format("the row that starts with {} is too {}: field count {}, expected {}",
                                       quote_text(fields[0]), used_count > count ? "long" : "short",
                                       fields.size(), count));
        }
        if (!format_.has_names_as_data && is_header_variant(fields, layout_.column_names)) {
          throw_line_error(line_number,
                           fmt::format("{} {}", quote_text(line),
                                       describe_later_header(format_.role, !layout_.header_line.empty())));
        }
        skipped_lines.empty_rows.append_rows({.has_data_rows = true});
        parse_row({*this, line_number, RowFields(fields)}, slot);
      });
}

std::exception_ptr Table::SlotCallbacks::fill_slot(size_t slot,
                                                   const std::function<void()>& parse_rows) const {
  std::exception_ptr error;
  try {
    parse_rows();
  } catch (...) {
    error = std::current_exception();
  }
  try {
    finish_slot(slot);
  } catch (...) {
    error = std::current_exception();
  }
  return error;
}

void Table::read_slots(const SlotCallbacks& callbacks, const std::optional<std::vector<size_t>>& used_columns,
                       ImportContext& context) const {
  const auto is_copied = [&](size_t column) { return std::ranges::binary_search(copied_columns_, column); };
  if (is_column_file_ ||
      (!copy_path_.empty() && used_columns && std::ranges::all_of(*used_columns, is_copied))) {
    read_column_file(used_columns, context, callbacks);
    return;
  }
  TextReadState state;
  for (size_t part = 0; part < parts_.size(); ++part) {
    read_blocks(part, context, state, callbacks);
  }
  empty_rows_ = state.empty_rows;
}

void Table::read_blocks(size_t part, ImportContext& context, TextReadState& state,
                        const SlotCallbacks& callbacks) const {
  const size_t block_count = count_blocks_per_round(context);
  TextFile file(parts_[part].path, layout_.delimiter == kWhitespaceDelimiter);
  auto& [name_orders, empty_rows, blocks, next_blocks] = state;
  blocks.resize(block_count);
  next_blocks.resize(block_count);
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
  std::vector<uint64_t> line_offsets(block_count + 1, part << kPartShift);
  while (!next_blocks[0].empty()) {
    blocks.swap(next_blocks);
    line_offsets[0] = line_offsets.back();
    context.pool.run_tasks(block_count, [&](size_t slot, int /*thread_index*/) {
      line_offsets[slot + 1] = count_line_ends(blocks[slot]);
    });
    std::partial_sum(line_offsets.begin(), line_offsets.end(), line_offsets.begin());

    // Task 0 reads and decompresses the next round while the others parse this one.
    std::vector<std::exception_ptr> errors(block_count + 1);
    std::vector<SkippedLines> skipped_lines(block_count);
    context.pool.run_tasks(block_count + 1, [&](size_t task, int /*thread_index*/) {
      if (const size_t slot = task - 1; task > 0) {
        errors[task] = callbacks.fill_slot(slot, [&] {
          // A local object keeps the threads from writing to the same cache line.
          SkippedLines lines;
          parse_block(blocks[slot], line_offsets[slot], slot, callbacks.parse_row, lines);
          skipped_lines[slot] = std::move(lines);
        });
        return;
      }
      try {
        read_next_blocks();
      } catch (...) {
        errors[task] = std::current_exception();
      }
    });
    for (size_t task = 0; task <= block_count; ++task) {
      if (errors[task]) {
        std::rethrow_exception(errors[task]);
      }
      if (task > 0) {
        empty_rows.append_rows(skipped_lines[task - 1].empty_rows);
        for (const Comment& comment : skipped_lines[task - 1].comments) {
          check_name_order(comment, name_orders);
        }
        callbacks.consume_slot(task - 1);
      }
    }
    context.report_file_progress(parts_[part].path, file.get_completed_share());
  }
}

TableFormat make_table_format(const std::string& role, const TableOptions& options) {
  static const std::map<std::string, char> kDelimiters = {
      {"comma", ','}, {"tab", '\t'}, {"semicolon", ';'}, {"pipe", '|'}, {"space", kWhitespaceDelimiter}};
  TableFormat format{.role = role,
                     .has_comment_header = std::ranges::count(options.roles_with_comment_header, role) > 0,
                     .has_comments = options.has_comments,
                     .skips_part_checks = options.skips_part_checks,
                     .accepts_ambiguous_input = options.accepts_ambiguous_input,
                     .ignores_names_after_numbers = options.ignores_names_after_numbers};
  if (!options.delimiter.empty()) {
    format.delimiter = kDelimiters.at(options.delimiter);
  }
  const bool has_header = std::ranges::count(options.roles_with_header, role) > 0;
  const bool has_no_header = std::ranges::count(options.roles_without_header, role) > 0;
  if (has_header && has_no_header) {
    throw_error(ErrorCode::kInvalidArgument, "--header {0} contradicts --no-header {0}", role);
  }
  if (format.has_comment_header && (has_header || has_no_header || !format.has_comments)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--comment-header {0} contradicts --header {0}, --no-header {0} and --no-comments", role);
  }
  if (has_header || has_no_header) {
    format.has_header = has_header;
    // Every edge list of text without a node table needs --text-ids, so that flag alone does not decide this.
    format.has_names_as_data = options.has_text_ids;
  }
  return format;
}

}  // namespace halograph
