// Streaming access to NumPy's .npy files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "common/bytes.h"
#include "common/files.h"

namespace halograph {

enum class NpyKind : char { kBool = 'b', kSigned = 'i', kUnsigned = 'u', kFloat = 'f' };

struct NpyType {
  NpyKind kind = NpyKind::kFloat;
  uint32_t byte_count = 4;
  bool is_big_endian = false;

  bool operator==(const NpyType&) const = default;
};

template <typename T>
constexpr NpyType get_npy_type() {
  if constexpr (std::is_same_v<T, bool>) {
    return {NpyKind::kBool, 1};
  } else if constexpr (std::is_floating_point_v<T>) {
    return {NpyKind::kFloat, sizeof(T)};
  } else {
    return {std::is_signed_v<T> ? NpyKind::kSigned : NpyKind::kUnsigned, sizeof(T)};
  }
}

struct NpyHeader {
  NpyType type;
  std::vector<uint64_t> shape;
  bool is_fortran_order = false;
  // Of datetime64, such as "s", whose `type` is that of int64. Empty for other types.
  std::string time_unit;
};

// What an array may be besides a vector or a matrix of numbers.
enum class NpyContent : uint8_t {
  kMatrix,
  kTensor,      // up to four dimensions, of which all but the first are the columns
  kTimestamps,  // datetime64 with a unit of fixed length
};

// The number of bytes before the data in every file that format_npy_header starts.
constexpr uint64_t kNpyHeaderBytes = 128;

// The kNpyHeaderBytes bytes that start a file. `header.shape` has at most four dimensions.
Bytes format_npy_header(const NpyHeader& header);

// Parses the header from the start of a file, which `read_bytes(byte_count)` consumes in order. It returns
// fewer bytes only at the end of the file. Throws kInvalidArgument, naming `file_name`.
NpyHeader parse_npy_header(std::string_view file_name, const std::function<Bytes(uint64_t)>& read_bytes,
                           NpyContent content = NpyContent::kMatrix);

// The size of the data after the header, or the largest uint64_t on overflow.
uint64_t compute_npy_data_bytes(const NpyHeader& header);

// The shape as NumPy prints it, such as "(2, 10)".
std::string format_npy_shape(std::span<const uint64_t> shape);

// Reads an array of at most two dimensions as a matrix: [N] has N rows and one column. Accepts bool, 8- to
// 64-bit integers and 16- to 64-bit floats, in either byte order and in C or Fortran order. Thread-safe.
//
// T is int64_t, float or double. Reading as int64_t throws kInvalidArgument, naming the row, for a value
// that is not an integer in the range of int64_t.
class NpyReader {
 public:
  // Throws kInvalidArgument, naming the file, if the header is invalid or the data is truncated.
  explicit NpyReader(const std::filesystem::path& path, NpyContent content = NpyContent::kMatrix);

  const std::filesystem::path& get_path() const { return file_.get_path(); }
  const NpyHeader& get_header() const { return header_; }
  uint64_t get_row_count() const { return header_.shape.empty() ? 1 : header_.shape[0]; }
  uint64_t get_column_count() const;

  // Fills `output` with whole rows from `first_row` on, in row-major order.
  template <typename T>
  void read_rows(uint64_t first_row, std::span<T> output) const;

  // Fills `output` with consecutive elements in the file's own order.
  template <typename T>
  void read_elements(uint64_t first_element, std::span<T> output) const;

  template <typename T>
  std::vector<T> read_all_rows() const {
    std::vector<T> values(get_row_count() * get_column_count());
    read_rows(0, std::span(values));
    return values;
  }

 private:
  File file_;
  NpyHeader header_;
  uint64_t data_offset_ = 0;
};

// Writes an array whose shape may be unknown until the end. NumPy cannot load the file before finish_file.
// Writes are not buffered, so pass many values at a time.
template <typename T>
class NpyWriter {
 public:
  explicit NpyWriter(const std::filesystem::path& path);

  void append_values(std::span<const T> values) {
    write_values_at(appended_count_, values);
    appended_count_ += values.size();
  }

  uint64_t get_appended_count() const { return appended_count_; }

  // Thread-safe.
  void write_values_at(uint64_t first_element, std::span<const T> values) const {
    file_.write_at(kNpyHeaderBytes + first_element * sizeof(T), view_bytes(values));
  }

  // Writes the header. Appended (source, destination) pairs are shape {2, E} in Fortran order.
  void finish_file(std::vector<uint64_t> shape, bool is_fortran_order = false) const;

 private:
  File file_;
  uint64_t appended_count_ = 0;
};

// Used by NpyWriter.
File create_npy_file(const std::filesystem::path& path);
void finish_npy_file(const File& file, const NpyHeader& header);

template <typename T>
NpyWriter<T>::NpyWriter(const std::filesystem::path& path) : file_(create_npy_file(path)) {}

template <typename T>
void NpyWriter<T>::finish_file(std::vector<uint64_t> shape, bool is_fortran_order) const {
  finish_npy_file(file_, {get_npy_type<T>(), std::move(shape), is_fortran_order});
}

// Writes a contiguous range in C order. An empty `shape` means one dimension.
template <typename Range>
void write_npy_file(const std::filesystem::path& path, const Range& values,
                    std::vector<uint64_t> shape = {}) {
  NpyWriter<std::remove_cvref_t<decltype(*std::data(values))>> writer(path);
  writer.append_values(values);
  writer.finish_file(shape.empty() ? std::vector<uint64_t>{std::size(values)} : std::move(shape));
}

}  // namespace halograph
