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
    read_values(first.row, first.column, values);
    for (size_t index = begin; index < end; ++index) {
      float& value = values[entries[index].column - first.column];
      value = merge_value(index, value);
    }
    write_values(first.row, first.column, values);
  }
}

void NodeMatrixFile::read_values(uint64_t node, uint64_t first_column, std::span<float> values) const {
  file_.read_at(get_offset(node, first_column),
                {reinterpret_cast<char*>(values.data()), values.size_bytes()});
}

void NodeMatrixFile::write_values(uint64_t node, uint64_t first_column, std::span<const float> values) const {
  file_.write_at(get_offset(node, first_column), view_bytes(values));
}

NodeRowWriter::NodeRowWriter(const NodeMatrixFile& file, uint64_t memory_limit_bytes) : file_(file) {
  constexpr uint64_t kMaxBufferBytes = uint64_t{64} << 20;
  max_row_count_ = std::min(memory_limit_bytes / 64, kMaxBufferBytes) /
                       (sizeof(uint64_t) + file.get_column_count() * sizeof(float)) +
                   1;
  keys_.reserve(max_row_count_);
  values_.reserve(max_row_count_ * file.get_column_count());
}

void NodeRowWriter::add_rows(std::span<const NodeRow> rows, std::span<const float> values) {
  for (const NodeRow& row : rows) {
    keys_.push_back(uint64_t{row.node} << 32 | keys_.size());
    const std::span row_values = values.first(file_.get_column_count());
    values_.insert(values_.end(), row_values.begin(), row_values.end());
    values = values.subspan(row_values.size());
    if (keys_.size() == max_row_count_) {
      flush_rows();
    }
  }
}

void NodeRowWriter::flush_rows() {
  // Rewriting a gap of up to this many values is faster than another system call.
  constexpr uint64_t kMaxGapValueCount = 1 << 10;
  constexpr uint64_t kMaxRangeValueCount = 1 << 16;
  const uint64_t width = file_.get_column_count();
  const auto get_node = [&](size_t index) { return keys_[index] >> 32; };
  std::ranges::sort(keys_);
  std::vector<float> range;
  for (size_t begin = 0, end = 1; begin < keys_.size(); begin = end++) {
    while (end < keys_.size() && (get_node(end) - get_node(end - 1)) * width <= kMaxGapValueCount &&
           (get_node(end) - get_node(begin)) * width < kMaxRangeValueCount) {
      ++end;
    }
    const uint64_t row_count = get_node(end - 1) + 1 - get_node(begin);
    range.resize(row_count * width);
    if (row_count > end - begin) {
      file_.read_values(get_node(begin), 0, range);
    }
    for (size_t index = begin; index < end; ++index) {
      std::copy_n(values_.data() + (keys_[index] & UINT32_MAX) * width, width,
                  range.data() + (get_node(index) - get_node(begin)) * width);
    }
    file_.write_values(get_node(begin), 0, range);
  }
  keys_.clear();
  values_.clear();
}

}  // namespace halograph
