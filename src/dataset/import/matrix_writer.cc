#include "dataset/import/matrix_writer.h"

#include <algorithm>
#include <cmath>

#include "dataset/import/table.h"

namespace halograph {

MatrixWriter::MatrixWriter(std::string_view file_name, ImportContext& context)
    : allows_missing_values_(file_name == "labels.npy" ||
                             (file_name.ends_with("features.npy") && context.replaces_missing_features)),
      context_(context),
      writer_(context.output_directory / file_name) {}

void MatrixWriter::start_chunk(const std::filesystem::path& path, uint64_t column_count) {
  if (column_count != 0 && column_count_ != 0 && column_count != column_count_) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} columns, but the earlier chunks have {}",
                path.native(), column_count, column_count_);
  }
  column_count_ = std::max(column_count_, column_count);
  last_path_ = path;
}

void MatrixWriter::append_table(const std::filesystem::path& path, std::optional<char> delimiter) {
  const Table table(path, {.delimiter = delimiter, .has_header = false});
  start_chunk(path, table.get_column_count());
  table.read_rows<std::vector<float>>(
      context_,
      [&](const Row& row, std::vector<float>& values) {
        for (size_t column = 0; column < table.get_column_count(); ++column) {
          values.push_back(allows_missing_values_ ? row.parse_optional_value(column)
                                                  : row.parse_finite_value(column));
        }
      },
      [&](const std::vector<float>& values) { writer_.append_values(values); });
}

void MatrixWriter::append_array(const std::filesystem::path& path) {
  constexpr uint64_t kValuesPerRead = uint64_t{1} << 20;
  const NpyReader array(path);
  const uint64_t row_count = array.get_column_count() == 0 ? 0 : array.get_row_count();
  start_chunk(path, row_count == 0 ? 0 : array.get_column_count());
  std::vector<float> values;
  for (uint64_t first_row = 0; first_row < row_count; first_row += values.size() / column_count_) {
    values.resize(std::min(kValuesPerRead / column_count_ + 1, row_count - first_row) * column_count_);
    array.read_rows(first_row, std::span(values));
    const auto invalid = std::ranges::find_if(values, [&](float value) {
      return std::isinf(value) || (std::isnan(value) && !allows_missing_values_);
    });
    if (invalid != values.end()) {
      const uint64_t index = invalid - values.begin();
      throw_error(ErrorCode::kInvalidArgument, "{}, row {}: column {} is {}; expected a finite number",
                  path.native(), first_row + index / column_count_, index % column_count_,
                  std::isnan(*invalid) ? "NaN" : "infinite as a 32-bit float");
    }
    writer_.append_values(values);
    context_.report_file_progress(path, static_cast<double>(first_row) / static_cast<double>(row_count));
  }
}

void MatrixWriter::finish_file(uint64_t expected_row_count, const std::filesystem::path& count_source) const {
  const uint64_t row_count = column_count_ == 0 ? 0 : writer_.get_appended_count() / column_count_;
  check_row_count(last_path_, row_count, expected_row_count, count_source);
  writer_.finish_file({row_count, std::max<uint64_t>(column_count_, 1)});
}

void check_row_count(const std::filesystem::path& path, uint64_t row_count, uint64_t expected_row_count,
                     const std::filesystem::path& count_source) {
  if (row_count != expected_row_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} ends at a row count of {}, but {} states {}", path.native(),
                row_count, count_source.native(), expected_row_count);
  }
}

}  // namespace halograph
