// Little-endian binary encoding with checked lengths.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/error.h"

namespace halograph {

static_assert(std::endian::native == std::endian::little, "wire and file formats are little-endian");

// An owned byte buffer. It is std::string so that protobuf fields can be moved in and out.
using Bytes = std::string;
using ByteView = std::string_view;

template <typename T>
concept PlainValue = std::is_trivially_copyable_v<T>;

// The bytes of a contiguous range, such as a vector or span.
template <typename Range>
ByteView view_bytes(const Range& values) {
  return {reinterpret_cast<const char*>(std::data(values)), std::size(values) * sizeof(*std::data(values))};
}

// Appends to `output`, which must outlive the writer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  template <PlainValue T>
  void write_value(const T& value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(T));
  }

  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<char>(value | 0x80));
    }
    output_.push_back(static_cast<char>(value));
  }

  void write_bytes(ByteView bytes) { output_.append(bytes); }

  // Writes the byte count, then the bytes of a contiguous range.
  template <typename Range>
  void write_sized(const Range& values) {
    const ByteView bytes = view_bytes(values);
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  Bytes& output_;
};

// Reads what ByteWriter wrote. Every method throws kCorruption, naming `subject`, instead of reading past
// the end. `input` and `subject` must outlive the reader.
class ByteReader {
 public:
  ByteReader(ByteView input, std::string_view subject) : input_(input), subject_(subject) {}

  size_t get_remaining_size() const { return input_.size(); }

  ByteView read_bytes(uint64_t byte_count) {
    if (byte_count > input_.size()) {
      throw_error(ErrorCode::kCorruption, "{} is truncated: byte_count={} exceeds the remaining {} bytes",
                  subject_, byte_count, input_.size());
    }
    const ByteView bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  template <PlainValue T>
  T read_value() {
    T value;
    read_bytes(sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_value<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    throw_error(ErrorCode::kCorruption, "{} has a varint longer than 64 bits", subject_);
  }

  ByteView read_sized() { return read_bytes(read_varint()); }

  // Reads the output of write_sized into `values`, whose size it must match.
  template <PlainValue T>
  void read_sized_into(std::span<T> values) {
    const ByteView bytes = read_sized();
    if (bytes.size() != values.size_bytes()) {
      throw_error(ErrorCode::kCorruption, "{} has an array of {} bytes, expected {}", subject_, bytes.size(),
                  values.size_bytes());
    }
    bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
  }

  template <PlainValue T>
  std::vector<T> read_sized_vector() {
    const ByteView bytes = read_sized();
    if (bytes.size() % sizeof(T) != 0) {
      throw_error(ErrorCode::kCorruption, "{} has an array of {} bytes, expected a multiple of {}", subject_,
                  bytes.size(), sizeof(T));
    }
    std::vector<T> values(bytes.size() / sizeof(T));
    bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
    return values;
  }

  void expect_end() const {
    if (!input_.empty()) {
      throw_error(ErrorCode::kCorruption, "{} has {} trailing bytes", subject_, input_.size());
    }
  }

 private:
  ByteView input_;
  std::string_view subject_;
};

}  // namespace halograph
