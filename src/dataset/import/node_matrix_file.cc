#include "dataset/import/node_matrix_file.h"

#include <fcntl.h>

#include <algorithm>

#include "dataset/npy.h"

namespace halograph {

NodeMatrixFile::NodeMatrixFile(const std::filesystem::path& path, uint64_t node_count, uint64_t column_count)
    : file_(path, O_RDWR | O_CREAT | O_EXCL), node_count_(node_count), column_count_(column_count) {
  const uint64_t byte_count = get_offset(node_count, 0);
  const uint64_t available_bytes = std::filesystem::space(path).available;
  if (byte_count > available_bytes) {
    throw_error(ErrorCode::kResourceExhausted,
                "{} needs {} MiB for {} nodes with {} values each, but its disk has {} MiB available",
                path.native(), byte_count >> 20, node_count, column_count, available_bytes >> 20);
  }
  std::filesystem::resize_file(path, byte_count);
  finish_npy_file(file_, {get_npy_type<float>(), {node_count, column_count}});
}

uint64_t NodeMatrixFile::get_offset(uint64_t node, uint64_t column) const {
  return kNpyHeaderBytes + (node * column_count_ + column) * sizeof(float);
}

void NodeMatrixFile::fill_values(float value) const {
  const std::vector<float> values(size_t{1} << 16, value);
  const uint64_t element_count = node_count_ * column_count_;
  for (uint64_t first = 0; first < element_count; first += values.size()) {
    write_values(0, first, std::span(values).first(std::min<uint64_t>(values.size(), element_count - first)));
  }
}

void NodeMatrixFile::write_rows(std::span<const NodeRow> rows, std::span<const float> values) const {
  // Consecutive nodes share one write.
  for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
    while (end < rows.size() && rows[end].node == rows[end - 1].node + 1) {
      ++end;
    }
    write_values(rows[begin].node, 0, values.subspan(begin * column_count_, (end - begin) * column_count_));
  }
}

void NodeMatrixFile::merge_entries(std::span<const MatrixEntry> entries,
                                   const std::function<float(size_t, float)>& merge_value) const {
  std::vector<float> values;
  // Consecutive entries of one row share a read and a write.
  for (size_t begin = 0, end = 1; begin < entries.size(); begin = end++) {
    while (end < entries.size() && entries[end].row == entries[begin].row) {
      ++end;
    }
    const auto [first, last] =
        std::ranges::minmax(entries.subspan(begin, end - begin), {}, &MatrixEntry::column);
    values.resize(last.column - first.column + 1);
    file_.read_at(get_offset(first.row, first.column),
                  {reinterpret_cast<char*>(values.data()), values.size() * sizeof(float)});
    for (size_t index = begin; index < end; ++index) {
      float& value = values[entries[index].column - first.column];
      value = merge_value(index, value);
    }
    write_values(first.row, first.column, values);
  }
}

void NodeMatrixFile::write_values(uint64_t node, uint64_t first_column, std::span<const float> values) const {
  file_.write_at(get_offset(node, first_column), view_bytes(values));
}

}  // namespace halograph
