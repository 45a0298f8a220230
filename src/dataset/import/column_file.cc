#include "dataset/import/column_file.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include <algorithm>

#include "common/error.h"

namespace halograph {
namespace {

constexpr uint64_t kMaxBlockRowCount = uint64_t{1} << 24;
constexpr uint64_t kMaxColumnCount = uint64_t{1} << 24;

bool has_valid_sizes(const ChunkHeader& chunk, uint64_t row_count) {
  constexpr std::array<uint64_t, 6> kValueBytes = {8, 4, 8, 8, 4, 8};
  if (chunk.type >= kValueBytes.size() || chunk.width > kMaxColumnCount) {
    return false;
  }
  const uint64_t value_count = row_count * chunk.width;
  return (chunk.null_flag_bytes == 0 || chunk.null_flag_bytes == value_count) &&
         (static_cast<ChunkType>(chunk.type) == ChunkType::kText
              ? chunk.value_bytes >= (value_count + 1) * sizeof(uint64_t)
              : chunk.value_bytes == value_count * kValueBytes[chunk.type]);
}

bool has_valid_text_offsets(const ChunkHeader& chunk, uint64_t row_count, const char* bytes) {
  const uint64_t offset_count = row_count * chunk.width + 1;
  uint64_t previous_offset = 0;
  for (uint64_t index = 0; index < offset_count; ++index) {
    uint64_t offset = 0;
    std::memcpy(&offset, bytes + chunk.null_flag_bytes + index * sizeof(offset), sizeof(offset));
    if (offset < std::exchange(previous_offset, offset)) {
      return false;
    }
  }
  return previous_offset <= chunk.value_bytes - offset_count * sizeof(uint64_t);
}

}  // namespace

BlockColumn::BlockColumn(const ChunkHeader& header, uint64_t index, uint64_t row_count, const char* bytes)
    : type_(static_cast<ChunkType>(header.type)),
      width_(header.width),
      index_(index),
      null_flags_(header.null_flag_bytes > 0 ? bytes : nullptr),
      values_(bytes + header.null_flag_bytes),
      text_(type_ == ChunkType::kText ? values_ + (row_count * width_ + 1) * sizeof(uint64_t) : nullptr) {}

std::string_view BlockColumn::format_value(size_t row) const {
  const auto format_number = [&](auto number) {
    return std::string_view(formatted_number_.data(),
                            fmt::format_to(formatted_number_.data(), FMT_COMPILE("{}"), number));
  };
  if (values_ == nullptr || is_null(row)) {
    return "";
  }
  switch (type_) {
    case ChunkType::kInt32:
      return format_number(load_value<int32_t>(row));
    case ChunkType::kInt64:
      return format_number(load_value<int64_t>(row));
    case ChunkType::kUint64:
      return format_number(load_value<uint64_t>(row));
    case ChunkType::kFloat32:
      return format_number(load_value<float>(row));
    case ChunkType::kFloat64:
      return format_number(load_value<double>(row));
    case ChunkType::kText:
      break;
  }
  return {text_ + load_value<uint64_t>(row), text_ + load_value<uint64_t>(row, /*offset=*/1)};
}

ColumnFile::ColumnFile(const std::filesystem::path& path)
    : file_(path, O_RDONLY), file_bytes_(file_.get_size()) {
  const std::vector<char> names = read_array<char>(read_array<uint64_t>(1)[0]);
  check_format(!names.empty() && names.back() == '\0', "column names");
  for (size_t begin = 0; begin < names.size(); begin += column_names_.back().size() + 1) {
    column_names_.emplace_back(&names[begin]);
  }
}

void ColumnFile::check_format(bool is_valid, std::string_view subject) const {
  if (!is_valid) {
    throw_error(ErrorCode::kInvalidArgument, "{} is a column file with invalid {}", file_.get_path().native(),
                subject);
  }
}

template <typename T>
std::vector<T> ColumnFile::read_array(uint64_t count) {
  check_format(count <= (file_bytes_ - offset_) / sizeof(T), "sizes");
  std::vector<T> values(count);
  file_.read_at(offset_, {reinterpret_cast<char*>(values.data()), count * sizeof(T)});
  offset_ += count * sizeof(T);
  return values;
}

double ColumnFile::get_completed_share() const {
  return static_cast<double>(offset_) / static_cast<double>(file_bytes_);
}

bool ColumnFile::read_next_header(ColumnBlock& block) {
  if (offset_ == file_bytes_) {
    return false;
  }
  const std::vector<uint64_t> counts = read_array<uint64_t>(2);
  check_format(counts[0] >= 1 && counts[0] <= kMaxBlockRowCount, "row counts");
  block.row_count = counts[0];
  block.first_row = std::exchange(row_count_, row_count_ + block.row_count);
  block.chunks = read_array<ChunkHeader>(counts[1]);
  block.data_offset = offset_;
  uint64_t column_count = 0;
  for (const ChunkHeader& chunk : block.chunks) {
    check_format(has_valid_sizes(chunk, block.row_count) && chunk.value_bytes <= file_bytes_ &&
                     chunk.null_flag_bytes + chunk.value_bytes <= file_bytes_ - offset_,
                 "sizes");
    offset_ += chunk.null_flag_bytes + chunk.value_bytes;
    column_count += chunk.width;
  }
  check_format(column_count == column_names_.size(), "column counts");
  return true;
}

void ColumnFile::read_columns(std::span<const size_t> columns, ColumnBlock& block) const {
  std::vector<bool> is_used;
  size_t first_column = 0;
  size_t byte_count = 0;
  for (const ChunkHeader& chunk : block.chunks) {
    const auto column = std::ranges::lower_bound(columns, first_column);
    first_column += chunk.width;
    is_used.push_back(column != columns.end() && *column < first_column);
    byte_count += is_used.back() ? chunk.null_flag_bytes + chunk.value_bytes : 0;
  }
  block.bytes.clear();
  block.bytes.resize(byte_count);

  // Adjacent chunks share one read.
  uint64_t end_offset = block.data_offset;
  char* begin = block.bytes.data();
  char* end = begin;
  for (size_t index = 0; index < is_used.size(); ++index) {
    const uint64_t chunk_bytes = block.chunks[index].null_flag_bytes + block.chunks[index].value_bytes;
    end_offset += chunk_bytes;
    end += is_used[index] ? chunk_bytes : 0;
    if (is_used[index] && (index + 1 == is_used.size() || !is_used[index + 1])) {
      file_.read_at(end_offset - (end - begin), {begin, end});
      begin = end;
    }
  }

  block.columns.clear();
  const char* bytes = block.bytes.data();
  for (size_t index = 0; index < is_used.size(); ++index) {
    const ChunkHeader& chunk = block.chunks[index];
    if (!is_used[index]) {
      block.columns.resize(block.columns.size() + chunk.width);
      continue;
    }
    check_format(static_cast<ChunkType>(chunk.type) != ChunkType::kText ||
                     has_valid_text_offsets(chunk, block.row_count, bytes),
                 "text offsets");
    for (uint64_t column = 0; column < chunk.width; ++column) {
      block.columns.emplace_back(chunk, column, block.row_count, bytes);
    }
    bytes += chunk.null_flag_bytes + chunk.value_bytes;
  }
}

bool is_column_file(const std::filesystem::path& path) {
  std::string signature(kColumnFileSignature.size(), '\0');
  if (std::filesystem::is_regular_file(path) && std::filesystem::file_size(path) >= signature.size()) {
    File(path, O_RDONLY).read_at(0, signature);
  }
  return signature == kColumnFileSignature;
}

std::string format_column_file_header(size_t column_count) {
  return std::string(kColumnFileSignature)
      .append(view_bytes(std::array<uint64_t, 1>{column_count}))
      .append(column_count, '\0');
}

void TextBlockBuilder::append_text(size_t column, std::string_view text) {
  columns_.resize(std::max(columns_.size(), column + 1));
  columns_[column].offsets.push_back(columns_[column].bytes.append(text).size());
}

std::string TextBlockBuilder::format_block() const {
  if (integers_.empty()) {
    return "";
  }
  std::vector<ChunkHeader> chunks;
  std::string values;
  for (const TextColumn& column : columns_) {
    chunks.push_back({.type = static_cast<uint64_t>(ChunkType::kText),
                      .value_bytes = view_bytes(column.offsets).size() + column.bytes.size()});
    values.append(view_bytes(column.offsets)).append(column.bytes);
  }
  chunks.push_back(
      {.type = static_cast<uint64_t>(ChunkType::kInt64), .value_bytes = view_bytes(integers_).size()});
  return std::string(view_bytes(std::array<uint64_t, 2>{integers_.size(), chunks.size()}))
      .append(view_bytes(chunks))
      .append(values)
      .append(view_bytes(integers_));
}

}  // namespace halograph
