// A temporary table in binary columns. The Python package converts Parquet files and DataFrames to it, and
// the import copies the narrow columns of a wide text table to it.
//
// All integers are uint64. The file has kColumnFileSignature, the byte count of the column names, the names,
// each followed by NUL, and then blocks of rows. A block has its row count, its chunk count, a ChunkHeader
// for each chunk, and then each chunk's null flags and values.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/files.h"
#include "common/large_vector.h"

namespace halograph {

constexpr std::string_view kColumnFileSignature{"HALOGRAPH COLUMNS 1\0", 20};

// The values of kText are value_count + 1 offsets from 0, followed by the bytes.
enum class ChunkType : uint8_t { kText, kInt32, kInt64, kUint64, kFloat32, kFloat64 };

// A chunk holds a block's values of `width` adjacent columns, row by row.
struct ChunkHeader {
  uint64_t type = 0;
  uint64_t width = 1;
  // 0, or one per value. A flag is 1 for a null.
  uint64_t null_flag_bytes = 0;
  uint64_t value_bytes = 0;
};

// One column of a block. By default, all of its values are null. Each thread needs its own copy.
class BlockColumn {
 public:
  BlockColumn() = default;
  // Column `index` of the chunk whose null flags start at `bytes`.
  BlockColumn(const ChunkHeader& header, uint64_t index, uint64_t row_count, const char* bytes);

  // Absent unless the value is stored as an integer in the range of int64_t.
  std::optional<int64_t> find_integer(size_t row) const {
    if (is_null(row)) {
      return std::nullopt;
    }
    if (type_ == ChunkType::kInt64 || (type_ == ChunkType::kUint64 && load_value<int64_t>(row) >= 0)) {
      return load_value<int64_t>(row);
    }
    return type_ == ChunkType::kInt32 ? std::optional<int64_t>(load_value<int32_t>(row)) : std::nullopt;
  }

  // Absent unless the value is stored as a float or as such an integer.
  std::optional<double> find_number(size_t row) const {
    if (type_ >= ChunkType::kFloat32 && !is_null(row)) {
      return type_ == ChunkType::kFloat32 ? load_value<float>(row) : load_value<double>(row);
    }
    return find_integer(row);
  }

  // Empty for a null. The text of a number is valid until the call for another row.
  std::string_view format_value(size_t row) const;

 private:
  bool is_null(size_t row) const { return null_flags_ != nullptr && null_flags_[row * width_ + index_] != 0; }

  template <typename T>
  T load_value(size_t row, size_t offset = 0) const {
    T value;
    std::memcpy(&value, values_ + (row * width_ + index_ + offset) * sizeof(T), sizeof(T));
    return value;
  }

  ChunkType type_ = ChunkType::kText;
  uint32_t width_ = 0;
  uint32_t index_ = 0;
  const char* null_flags_ = nullptr;
  const char* values_ = nullptr;
  const char* text_ = nullptr;
  mutable std::array<char, 32> formatted_number_{};
};

struct ColumnBlock {
  uint64_t first_row = 0;
  uint64_t row_count = 0;
  std::vector<ChunkHeader> chunks;
  uint64_t data_offset = 0;
  // Set by ColumnFile::read_columns. They point into `bytes`.
  std::vector<BlockColumn> columns;
  LargeVector<char> bytes;
};

// Every method throws kInvalidArgument or kCorruption for a damaged file.
class ColumnFile {
 public:
  explicit ColumnFile(const std::filesystem::path& path);

  const std::vector<std::string>& get_column_names() const { return column_names_; }
  double get_completed_share() const;

  // Returns false at the end of the file.
  bool read_next_header(ColumnBlock& block);

  // Reads the chunks that have one of the sorted `columns`. Thread-safe.
  void read_columns(std::span<const size_t> columns, ColumnBlock& block) const;

 private:
  template <typename T>
  std::vector<T> read_array(uint64_t count);
  void check_format(bool is_valid, std::string_view subject) const;

  File file_;
  uint64_t file_bytes_;
  uint64_t offset_ = kColumnFileSignature.size();
  uint64_t row_count_ = 0;
  std::vector<std::string> column_names_;
};

bool is_column_file(const std::filesystem::path& path);

// The start of a file whose columns have no names.
std::string format_column_file_header(size_t column_count);

// Builds a block of text columns that are followed by one column of integers.
class TextBlockBuilder {
 public:
  void append_text(size_t column, std::string_view text);
  void finish_row(int64_t integer) { integers_.push_back(integer); }
  // Empty if there are no rows.
  std::string format_block() const;

 private:
  struct TextColumn {
    std::vector<uint64_t> offsets = {0};
    std::string bytes;
  };

  std::vector<TextColumn> columns_;
  std::vector<int64_t> integers_;
};

}  // namespace halograph
