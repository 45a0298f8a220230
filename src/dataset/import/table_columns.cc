// The methods of Table that read and write column files.
#include <fcntl.h>

#include <algorithm>
#include <exception>
#include <numeric>

#include "dataset/import/table.h"

namespace halograph {
namespace {

// A task's values. It matches the memory of a block of text.
constexpr size_t kValuesPerRange = size_t{1} << 16;

struct TableRowRange {
  const ColumnBlock* block = nullptr;
  size_t begin = 0;
  size_t end = 0;
};

std::vector<size_t> list_all_columns(size_t column_count) {
  std::vector<size_t> columns(column_count);
  std::iota(columns.begin(), columns.end(), 0);
  return columns;
}

// Reads `columns` of the next blocks, until they have as many ranges as `blocks` has elements.
std::vector<TableRowRange> read_row_ranges(ColumnFile& file, std::span<const size_t> columns,
                                           std::span<ColumnBlock> blocks, ThreadPool& pool) {
  const size_t rows_per_range = kValuesPerRange / std::max<size_t>(columns.size(), 1) + 1;
  std::vector<TableRowRange> ranges;
  size_t block_count = 0;
  while (ranges.size() < blocks.size() && file.read_next_header(blocks[block_count])) {
    const ColumnBlock& block = blocks[block_count++];
    for (size_t begin = 0; begin < block.row_count; begin += rows_per_range) {
      ranges.push_back({&block, begin, std::min(begin + rows_per_range, block.row_count)});
    }
  }
  for (ColumnBlock& unused_block : blocks.subspan(block_count)) {
    unused_block = ColumnBlock();
  }
  pool.run_tasks(block_count,
                 [&](size_t index, int /*thread_index*/) { file.read_columns(columns, blocks[index]); });
  return ranges;
}

}  // namespace

void Table::read_column_file_layout() {
  constexpr size_t kMaxSampleRowCount = 200;
  ColumnFile file(path_);
  layout_ = {.column_count = file.get_column_names().size(), .column_names = file.get_column_names()};
  parts_.push_back({path_});
  ColumnBlock block;
  if (file.read_next_header(block)) {
    file.read_columns(list_all_columns(layout_.column_count), block);
  }
  layout_.sample_rows.resize(
      std::min({block.row_count, kMaxSampleRowCount, kValuesPerRange / layout_.column_count + 1}));
  for (size_t row = 0; row < layout_.sample_rows.size(); ++row) {
    for (const BlockColumn& column : block.columns) {
      layout_.sample_rows[row].emplace_back(column.format_value(row));
    }
  }
}

void Table::copy_columns(std::vector<size_t> columns, ImportContext& context) {
  if (is_column_file_) {
    return;
  }
  std::ranges::sort(columns);
  const File file(context.output_directory / (format_.role + ".columns"), O_WRONLY | O_CREAT | O_EXCL);
  uint64_t offset = 0;
  const auto append_bytes = [&](const std::string& bytes) {
    file.write_at(std::exchange(offset, offset + bytes.size()), bytes);
  };
  append_bytes(format_column_file_header(columns.size() + 1));
  read_rows<TextBlockBuilder>(
      context,
      [&](const Row& row, TextBlockBuilder& builder) {
        for (size_t index = 0; index < columns.size(); ++index) {
          builder.append_text(index, row.fields[columns[index]]);
        }
        builder.finish_row(static_cast<int64_t>(row.line_number));
      },
      [&](const TextBlockBuilder& builder) { append_bytes(builder.format_block()); });
  copy_path_ = file.get_path();
  copied_columns_ = std::move(columns);
}

void Table::read_column_file(std::optional<std::vector<size_t>> used_columns, ImportContext& context,
                             const SlotCallbacks& callbacks) const {
  ColumnFile file(is_column_file_ ? path_ : copy_path_);
  if (!used_columns || !is_column_file_) {
    used_columns = list_all_columns(file.get_column_names().size());
  }
  std::ranges::sort(*used_columns);
  const auto parse_range = [&](const TableRowRange& range, size_t slot) {
    const ColumnBlock& block = *range.block;
    std::vector<BlockColumn> columns =
        is_column_file_ ? block.columns : std::vector<BlockColumn>(layout_.column_count);
    for (size_t index = 0; index < copied_columns_.size(); ++index) {
      columns[copied_columns_[index]] = block.columns[index];
    }
    for (size_t row = range.begin; row < range.end; ++row) {
      const uint64_t line_number =
          is_column_file_ ? block.first_row + row + 1 : block.columns.back().find_integer(row).value();
      callbacks.parse_row({*this, line_number, {columns, row}}, slot);
    }
  };

  std::vector<ColumnBlock> blocks(count_blocks_per_round(context));
  for (std::vector<TableRowRange> ranges;
       !(ranges = read_row_ranges(file, *used_columns, blocks, context.pool)).empty();) {
    for (size_t first = 0; first < ranges.size(); first += blocks.size()) {
      std::vector<std::exception_ptr> errors(std::min(blocks.size(), ranges.size() - first));
      context.pool.run_tasks(errors.size(), [&](size_t slot, int /*thread_index*/) {
        errors[slot] = callbacks.fill_slot(slot, [&] { parse_range(ranges[first + slot], slot); });
      });
      for (size_t slot = 0; slot < errors.size(); ++slot) {
        if (errors[slot]) {
          std::rethrow_exception(errors[slot]);
        }
        callbacks.consume_slot(slot);
      }
    }
    context.report_file_progress(path_, file.get_completed_share());
  }
}

}  // namespace halograph
