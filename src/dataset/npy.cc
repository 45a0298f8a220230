#include "dataset/npy.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <regex>

namespace halograph {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
// NumPy itself refuses longer headers by default.
constexpr uint64_t kMaxDictionaryBytes = 10000;
constexpr size_t kConversionBufferBytes = size_t{64} << 10;

[[noreturn]] void throw_invalid_file(std::string_view file_name, std::string_view cause) {
  throw_error(ErrorCode::kInvalidArgument, "{}: {}", file_name, cause);
}

// The first capture group of `value_pattern` after `key` in the header's Python dictionary.
std::optional<std::string> find_dictionary_value(const std::string& dictionary, std::string_view key,
                                                 std::string_view value_pattern) {
  std::smatch match;
  const std::regex pattern(fmt::format(R"(['"]{}['"] {{0,9}}: {{0,9}}{})", key, value_pattern));
  return std::regex_search(dictionary, match, pattern) ? std::optional(match.str(1)) : std::nullopt;
}

// Sets the type and the time unit.
void parse_type(std::string_view file_name, const std::string& dictionary, NpyContent content,
                NpyHeader& header) {
  const std::string descriptor =
      find_dictionary_value(dictionary, "descr", R"(['"]([^'"]{1,20})['"])").value_or("structured");
  if (content == NpyContent::kTimestamps &&
      !std::regex_match(descriptor, std::regex("[<>|=]([iu][1248]|f8)"))) {
    std::smatch match;
    if (!std::regex_match(descriptor, match, std::regex(R"([<>=]M8\[([WDhms]|[mun]s)\])"))) {
      throw_invalid_file(
          file_name, fmt::format("dtype {} is not supported for evenly spaced times; convert the array to "
                                 "datetime64[s], or to Unix seconds as int64",
                                 descriptor));
    }
    header.type = {NpyKind::kSigned, sizeof(int64_t), descriptor[0] == '>'};
    header.time_unit = match.str(1);
    return;
  }
  if (!std::regex_match(descriptor, std::regex("[<>|=](b1|[iu][1248]|f[248])"))) {
    throw_invalid_file(file_name,
                       fmt::format("dtype {} is not supported; convert the array to bool, an integer "
                                   "type, float16, float32 or float64",
                                   descriptor));
  }
  const auto byte_count = static_cast<uint32_t>(descriptor[2] - '0');
  header.type = {static_cast<NpyKind>(descriptor[1]), byte_count, descriptor[0] == '>' && byte_count > 1};
}

std::vector<uint64_t> parse_shape(std::string_view file_name, const std::string& text, NpyContent content) {
  std::vector<uint64_t> shape;
  const char* const end = text.data() + text.size();
  for (size_t index = text.find_first_not_of(", L"); index != std::string::npos;) {
    const auto [next, error] = std::from_chars(text.data() + index, end, shape.emplace_back());
    if (error != std::errc()) {
      throw_invalid_file(file_name, fmt::format("shape ({}) in the header is invalid", text));
    }
    index = text.find_first_not_of(", L", next - text.data());
  }
  if (const bool is_tensor = content == NpyContent::kTensor; shape.size() > (is_tensor ? 4 : 2)) {
    throw_invalid_file(file_name, fmt::format("shape {} has more than {} dimensions", format_npy_shape(shape),
                                              is_tensor ? "four" : "two"));
  }
  return shape;
}

NpyHeader parse_dictionary(std::string_view file_name, const std::string& dictionary, NpyContent content) {
  const auto order = find_dictionary_value(dictionary, "fortran_order", "(True|False)");
  const auto shape = find_dictionary_value(dictionary, "shape", R"(\(([^)]{0,200})\))");
  if (!order || !shape) {
    throw_invalid_file(file_name, "the .npy header has no fortran_order or no shape");
  }
  NpyHeader header{.is_fortran_order = *order == "True"};
  parse_type(file_name, dictionary, content, header);
  header.shape = parse_shape(file_name, *shape, content);
  return header;
}

template <typename Stored>
bool is_int64_value(Stored value) {
  if constexpr (std::is_integral_v<Stored>) {
    return std::in_range<int64_t>(value);
  } else {
    return std::abs(static_cast<double>(value)) < 0x1p63 && std::trunc(static_cast<double>(value)) == value;
  }
}

// Returns the number of converted values, which is below output.size() if the next one is no integer.
template <typename Stored, typename T>
size_t convert_values(const char* bytes, std::span<T> output) {
  for (size_t index = 0; index < output.size(); ++index) {
    Stored value;
    std::memcpy(&value, bytes + index * sizeof(Stored), sizeof(Stored));
    if (std::is_integral_v<T> && !is_int64_value(value)) {
      return index;
    }
    output[index] = static_cast<T>(value);  // NOLINT(bugprone-signed-char-misuse): int8 is a number here.
  }
  return output.size();
}

template <typename Stored8, typename Stored16, typename Stored32, typename Stored64, typename T>
size_t convert_values_of_size(uint32_t byte_count, const char* bytes, std::span<T> output) {
  switch (byte_count) {
    case 1:
      return convert_values<Stored8>(bytes, output);
    case 2:
      return convert_values<Stored16>(bytes, output);
    case 4:
      return convert_values<Stored32>(bytes, output);
    default:
      return convert_values<Stored64>(bytes, output);
  }
}

template <typename T>
size_t convert_values_of_type(NpyType type, char* bytes, std::span<T> output) {
  for (size_t index = 0; type.is_big_endian && index < output.size(); ++index) {
    std::reverse(bytes + index * type.byte_count, bytes + (index + 1) * type.byte_count);
  }
  switch (type.kind) {
    case NpyKind::kSigned:
      return convert_values_of_size<int8_t, int16_t, int32_t, int64_t>(type.byte_count, bytes, output);
    case NpyKind::kFloat:
      return convert_values_of_size<_Float16, _Float16, float, double>(type.byte_count, bytes, output);
    default:
      return convert_values_of_size<uint8_t, uint16_t, uint32_t, uint64_t>(type.byte_count, bytes, output);
  }
}

}  // namespace

std::string format_npy_shape(std::span<const uint64_t> shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

Bytes format_npy_header(const NpyHeader& header) {
  Bytes bytes(kMagic);
  ByteWriter writer(bytes);
  writer.write_bytes(ByteView("\x01\x00", 2));
  writer.write_value(static_cast<uint16_t>(kNpyHeaderBytes - bytes.size() - sizeof(uint16_t)));
  const NpyType& type = header.type;
  const std::string type_name = header.time_unit.empty()
                                    ? fmt::format("{}{}", static_cast<char>(type.kind), type.byte_count)
                                    : fmt::format("M8[{}]", header.time_unit);
  bytes += fmt::format("{{'descr': '{}{}', 'fortran_order': {}, 'shape': {}, }}",
                       type.byte_count == 1 ? '|' : (type.is_big_endian ? '>' : '<'), type_name,
                       header.is_fortran_order ? "True" : "False", format_npy_shape(header.shape));
  check_invariant(bytes.size() < kNpyHeaderBytes, "the .npy header fits in kNpyHeaderBytes");
  bytes.resize(kNpyHeaderBytes - 1, ' ');
  return bytes + '\n';
}

uint64_t compute_npy_data_bytes(const NpyHeader& header) {
  uint64_t byte_count = header.type.byte_count;
  for (const uint64_t size : header.shape) {
    if (__builtin_mul_overflow(byte_count, size, &byte_count)) {
      return std::numeric_limits<uint64_t>::max();
    }
  }
  return byte_count;
}

NpyHeader parse_npy_header(std::string_view file_name, const std::function<Bytes(uint64_t)>& read_bytes,
                           NpyContent content) {
  const Bytes prefix = read_bytes(kMagic.size() + 2);
  if (prefix.size() < kMagic.size() + 2 || !prefix.starts_with(kMagic)) {
    throw_invalid_file(file_name, "not a .npy file; write it with numpy.save");
  }
  const int major_version = static_cast<uint8_t>(prefix[kMagic.size()]);
  uint32_t dictionary_bytes = 0;
  read_bytes(major_version == 1 ? 2 : 4).copy(reinterpret_cast<char*>(&dictionary_bytes), sizeof(uint32_t));
  const Bytes dictionary = read_bytes(std::min<uint64_t>(dictionary_bytes, kMaxDictionaryBytes));
  if (major_version < 1 || major_version > 3 || dictionary.size() != dictionary_bytes) {
    throw_invalid_file(file_name,
                       fmt::format("the .npy header (version {}, {} bytes) is invalid or truncated",
                                   major_version, dictionary_bytes));
  }
  return parse_dictionary(file_name, dictionary, content);
}

NpyReader::NpyReader(const std::filesystem::path& path, NpyContent content) : file_(path, O_RDONLY) {
  const uint64_t file_bytes = file_.get_size();
  header_ = parse_npy_header(
      path.native(),
      [&](uint64_t byte_count) {
        Bytes bytes(std::min(byte_count, file_bytes - data_offset_), '\0');
        file_.read_at(data_offset_, bytes);
        data_offset_ += bytes.size();
        return bytes;
      },
      content);
  const uint64_t data_bytes = compute_npy_data_bytes(header_);
  if (data_bytes != file_bytes - data_offset_) {
    throw_invalid_file(get_path().native(),
                       fmt::format("the file {}: shape {} needs {} bytes of data, found {}",
                                   data_bytes > file_bytes - data_offset_ ? "is truncated" : "is too long",
                                   format_npy_shape(header_.shape), data_bytes, file_bytes - data_offset_));
  }
}

uint64_t NpyReader::get_column_count() const {
  uint64_t column_count = 1;
  for (size_t dimension = 1; dimension < header_.shape.size(); ++dimension) {
    column_count *= header_.shape[dimension];
  }
  return column_count;
}

template <typename T>
void NpyReader::read_elements(uint64_t first_element, std::span<T> output) const {
  const NpyType type = header_.type;
  check_invariant(first_element + output.size() <= get_row_count() * get_column_count(),
                  "the elements are inside the array");
  if (type == get_npy_type<T>()) {
    file_.read_at(data_offset_ + first_element * sizeof(T),
                  {reinterpret_cast<char*>(output.data()), output.size_bytes()});
    return;
  }
  std::array<char, kConversionBufferBytes> buffer;
  while (!output.empty()) {
    const size_t count = std::min(output.size(), buffer.size() / type.byte_count);
    file_.read_at(data_offset_ + first_element * type.byte_count, {buffer.data(), count * type.byte_count});
    const size_t converted_count = convert_values_of_type(type, buffer.data(), output.first(count));
    first_element += converted_count;
    if (converted_count < count) {
      double value = 0;
      read_elements(first_element, std::span(&value, 1));
      const bool is_fortran = header_.is_fortran_order;
      throw_invalid_file(
          get_path().native(),
          fmt::format("row {}, column {}: value {} is not a 64-bit integer",
                      is_fortran ? first_element % get_row_count() : first_element / get_column_count(),
                      is_fortran ? first_element / get_row_count() : first_element % get_column_count(),
                      value));
    }
    output = output.subspan(count);
  }
}

template <typename T>
void NpyReader::read_rows(uint64_t first_row, std::span<T> output) const {
  const uint64_t column_count = get_column_count();
  if (!header_.is_fortran_order || column_count <= 1) {
    read_elements(first_row * column_count, output);
    return;
  }
  std::vector<T> column_values(output.size() / column_count);
  for (uint64_t column = 0; column < column_count; ++column) {
    // The file has the column's indices in reverse order.
    uint64_t stored_column = 0;
    for (uint64_t dimension = header_.shape.size() - 1, rest = column; dimension > 0; --dimension) {
      stored_column = stored_column * header_.shape[dimension] + rest % header_.shape[dimension];
      rest /= header_.shape[dimension];
    }
    read_elements(stored_column * get_row_count() + first_row, std::span(column_values));
    for (size_t row = 0; row < column_values.size(); ++row) {
      output[row * column_count + column] = column_values[row];
    }
  }
}

template void NpyReader::read_rows(uint64_t, std::span<int64_t>) const;
template void NpyReader::read_rows(uint64_t, std::span<float>) const;
template void NpyReader::read_rows(uint64_t, std::span<double>) const;
template void NpyReader::read_elements(uint64_t, std::span<int64_t>) const;
template void NpyReader::read_elements(uint64_t, std::span<float>) const;
template void NpyReader::read_elements(uint64_t, std::span<double>) const;

// The directory of an import has symbolic links to the user's arrays.
File create_npy_file(const std::filesystem::path& path) {
  return {path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW};
}

void finish_npy_file(const File& file, const NpyHeader& header) {
  file.write_at(0, format_npy_header(header));
  check_invariant(file.get_size() == kNpyHeaderBytes + compute_npy_data_bytes(header),
                  "the written values fill the shape");
}

}  // namespace halograph
