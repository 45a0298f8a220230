#include "dataset/import/node_dictionary.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cctype>
#include <charconv>
#include <cmath>
#include <limits>

#include "common/checksum.h"
#include "common/error.h"
#include "common/files.h"
#include "common/random.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

constexpr uint64_t kMaxDictionarySize = std::numeric_limits<InputNodeId>::max();
constexpr size_t kLookupGroupSize = 64;

void check_node_count(uint64_t node_count) {
  if (node_count > kMaxDictionarySize) {
    throw_error(ErrorCode::kResourceExhausted, "the input has at least {} nodes; the limit is {}", node_count,
                kMaxDictionarySize);
  }
}

// Parses an integer that pandas, NumPy, R or a spreadsheet wrote as a float.
std::optional<int64_t> parse_integral_float(const Row& row, size_t column) {
  const std::string_view text = row.fields[column];
  const size_t exponent_position = text.find_first_of("eE");
  // A hexadecimal ID such as 12e3 has neither a point nor a sign.
  const bool is_float = text.find_first_of(".+", 1) != std::string_view::npos;
  const std::optional<double> value = is_float ? parse_number(text) : std::nullopt;
  if (!value || *value != std::trunc(*value)) {
    return std::nullopt;
  }
  const double digit_count = static_cast<double>(
      std::ranges::count_if(text.substr(0, exponent_position),
                            [](unsigned char character) { return std::isdigit(character) != 0; }));
  const double magnitude = std::abs(*value);
  // Spreadsheets round 12 or more digits to 1.23457E+11, and printf's %g rounds 7 or more to 1.23457e+06.
  // Java's 1.234567E7 is exact, and so is R's 1.2e+07, which R writes only if it is shorter than the integer.
  const bool has_rounding_format = magnitude >= 1e11 || (text.find('.') < exponent_position &&
                                                         text.find('+', 1) != std::string_view::npos &&
                                                         magnitude < std::pow(10, text.size()));
  if (magnitude >= 0x1p53 || (has_rounding_format && magnitude >= std::pow(10, digit_count))) {
    row.throw_field_error(column, "is an ID that has lost digits as a float; export IDs as integers or text");
  }
  return static_cast<int64_t>(*value);
}

uint32_t hash_key(const NodeKey& key) {
  return key.text.empty() ? mix_bits(key.integer) : compute_hash(key.text);
}

// The additional memory while `values` grows by `count` elements, and holds its old array beside the new one.
template <typename T>
uint64_t estimate_growth_bytes(const LargeVector<T>& values, uint64_t count) {
  return values.size() + count > values.capacity() ? 2 * (values.size() + count) * sizeof(T) : 0;
}

}  // namespace

NodeDictionary NodeDictionary::make_range(uint64_t node_count, int64_t first_id) {
  check_node_count(node_count);
  NodeDictionary dictionary(/*has_text_ids=*/false);
  dictionary.integer_count_ = node_count;
  dictionary.min_integer_ = first_id;
  return dictionary;
}

std::optional<int64_t> parse_canonical_integer(std::string_view text) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  const bool has_leading_zero = (text.size() > 1 && text[0] == '0') || text.starts_with("-0");
  return error == std::errc() && end == text.end() && !has_leading_zero ? std::optional(integer)
                                                                        : std::nullopt;
}

NodeKey NodeDictionary::parse_key(const Row& row, size_t column) const {
  if (const std::optional<int64_t> integer = row.fields.find_integer(column); integer && !has_text_ids_) {
    return {*integer};
  }
  const std::string_view text = row.fields[column];
  if (text.empty()) {
    row.throw_field_error(column, "is empty; expected a node ID");
  }
  if (!has_text_ids_) {
    if (const std::optional<int64_t> integer = parse_canonical_integer(text)) {
      return {*integer};
    }
    if (const std::optional<int64_t> integer = parse_integral_float(row, column)) {
      return {*integer};
    }
  }
  return {.text = text};
}

std::optional<uint32_t> NodeDictionary::find_key(const NodeKey& key, uint32_t hash) const {
  return get_index(key).find_index(hash, [&](uint32_t index) {
    return key.text.empty() ? integers_[index] == key.integer : get_text(index) == key.text;
  });
}

bool NodeDictionary::contains_key(const NodeKey& key) const {
  return find_key(key, hash_key(key)).has_value();
}

bool NodeDictionary::add_key(const NodeKey& key) {
  const uint32_t hash = hash_key(key);
  if (find_key(key, hash)) {
    return false;
  }
  check_node_count(get_node_count() + 1);
  if (key.text.empty()) {
    ++integer_count_;
    integers_.push_back(key.integer);
    integer_index_.append_hash(hash);
  } else {
    text_bytes_.insert(text_bytes_.end(), key.text.begin(), key.text.end());
    text_offsets_.push_back(text_bytes_.size());
    text_index_.append_hash(hash);
  }
  return true;
}

uint64_t NodeDictionary::estimate_memory_bytes() const {
  return (integers_.capacity() + text_offsets_.capacity()) * sizeof(uint64_t) + text_bytes_.capacity() +
         integer_index_.get_byte_count() + text_index_.get_byte_count();
}

uint64_t NodeDictionary::estimate_peak_memory_bytes(uint64_t new_integer_count,
                                                    uint64_t new_text_count) const {
  const uint64_t mean_text_bytes = text_bytes_.size() / text_offsets_.size() + 1;
  return estimate_memory_bytes() + estimate_growth_bytes(integers_, new_integer_count) +
         estimate_growth_bytes(text_offsets_, new_text_count) +
         estimate_growth_bytes(text_bytes_, 2 * new_text_count * mean_text_bytes) +
         integer_index_.estimate_growth_bytes(new_integer_count) +
         text_index_.estimate_growth_bytes(new_text_count);
}

void NodeDictionary::finish_insertion() {
  if (integers_.empty()) {
    return;
  }
  integer_index_ = HashIndex();
  const auto [min_integer, max_integer] = std::ranges::minmax(integers_);
  min_integer_ = min_integer;
  if (static_cast<uint64_t>(max_integer) - static_cast<uint64_t>(min_integer) == integer_count_ - 1) {
    integers_ = LargeVector<int64_t>();
    return;
  }
  integers_.shrink_to_fit();
  boost::sort::pdqsort_branchless(integers_.begin(), integers_.end());
  integer_index_ = HashIndex(integer_count_);
  for (size_t index = 0; index < integer_count_; ++index) {
    integer_index_.prefetch_slot(
        hash_key({integers_[std::min(index + kLookupGroupSize, integer_count_ - 1)]}));
    integer_index_.append_hash(hash_key({integers_[index]}));
  }
}

InputNodeId NodeDictionary::find_hashed_node(const NodeKey& key, uint32_t hash) const {
  if (key.text.empty() && integers_.empty()) {
    const uint64_t offset = static_cast<uint64_t>(key.integer) - static_cast<uint64_t>(min_integer_);
    return offset < integer_count_ ? offset : kUnknownNode;
  }
  const std::optional<uint32_t> index = find_key(key, hash);
  return index ? *index + (key.text.empty() ? 0 : integer_count_) : kUnknownNode;
}

std::optional<InputNodeId> NodeDictionary::find_node(const NodeKey& key) const {
  const InputNodeId node = find_hashed_node(key, hash_key(key));
  return node == kUnknownNode ? std::nullopt : std::optional(node);
}

void NodeDictionary::find_nodes(std::span<const NodeKey> keys, std::span<InputNodeId> nodes) const {
  // Each loop prefetches what the next one reads: the slots, the integers or text offsets, and the texts.
  for (size_t first = 0; first < keys.size(); first += kLookupGroupSize) {
    const std::span group = keys.subspan(first, std::min(kLookupGroupSize, keys.size() - first));
    std::array<uint32_t, kLookupGroupSize> hashes{};
    std::array<uint32_t, kLookupGroupSize> text_indices{};
    size_t text_count = 0;
    for (size_t index = 0; index < group.size(); ++index) {
      hashes[index] = hash_key(group[index]);
      get_index(group[index]).prefetch_slot(hashes[index]);
    }
    for (size_t index = 0; index < group.size(); ++index) {
      const std::optional<uint32_t> candidate =
          get_index(group[index]).find_index(hashes[index], [](uint32_t) { return true; });
      if (candidate && group[index].text.empty()) {
        __builtin_prefetch(&integers_[*candidate]);
      } else if (candidate) {
        __builtin_prefetch(&text_offsets_[*candidate]);
        text_indices[text_count++] = *candidate;
      }
    }
    for (const uint32_t text_index : std::span(text_indices).first(text_count)) {
      __builtin_prefetch(&get_text(text_index).front());
      __builtin_prefetch(&get_text(text_index).back());
    }
    for (size_t index = 0; index < group.size(); ++index) {
      nodes[first + index] = find_hashed_node(group[index], hashes[index]);
    }
  }
}

std::string NodeDictionary::format_id(InputNodeId node) const {
  if (node >= integer_count_) {
    return std::string(get_text(node - integer_count_));
  }
  return std::to_string(integers_.empty() ? min_integer_ + node : integers_[node]);
}

void NodeDictionary::write_ids(const std::filesystem::path& path) const {
  if (are_ids_rows()) {
    return;
  }
  constexpr size_t kBufferBytes = size_t{1} << 20;
  const File file(path, O_WRONLY | O_CREAT | O_EXCL);
  std::string buffer;
  uint64_t offset = 0;
  for (uint64_t node = 0; node < get_node_count(); ++node) {
    buffer.append(format_id(node)).push_back('\n');
    if (buffer.size() >= kBufferBytes || node + 1 == get_node_count()) {
      file.write_at(offset, buffer);
      offset += buffer.size();
      buffer.clear();
    }
  }
}

}  // namespace halograph
