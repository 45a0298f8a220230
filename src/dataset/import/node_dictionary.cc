#include "dataset/import/node_dictionary.h"

#include <fcntl.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <limits>
#include <numeric>

#include "common/error.h"
#include "common/files.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

constexpr uint64_t kMaxNodeCount = std::numeric_limits<InputNodeId>::max();

void check_node_count(uint64_t node_count) {
  if (node_count > kMaxNodeCount) {
    throw_error(ErrorCode::kResourceExhausted, "the input has at least {} nodes; the limit is {}", node_count,
                kMaxNodeCount);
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

bool NodeDictionary::contains_key(const NodeKey& key) const {
  return key.text.empty() ? inserted_integers_.contains(key.integer) : text_indices_.contains(key.text);
}

bool NodeDictionary::add_key(const NodeKey& key) {
  const uint64_t old_node_count = get_node_count();
  if (key.text.empty()) {
    integer_count_ += inserted_integers_.insert(key.integer).second ? 1 : 0;
  } else if (!text_indices_.contains(key.text)) {
    char* copy = static_cast<char*>(text_arena_->allocate(key.text.size(), 1));
    key.text.copy(copy, key.text.size());
    text_byte_count_ += key.text.size();
    texts_.emplace_back(copy, key.text.size());
    text_indices_.emplace(texts_.back(), texts_.size() - 1);
  }
  check_node_count(get_node_count());
  return get_node_count() > old_node_count;
}

uint64_t NodeDictionary::estimate_peak_memory_bytes(uint64_t new_integer_count,
                                                    uint64_t new_text_count) const {
  // A hash table that doubles holds its old slots beside the new ones. Sorting takes an array afterwards.
  const auto estimate_table_bytes = [](const auto& table, uint64_t new_count, uint64_t sorting_bytes) {
    const uint64_t key_count = table.size() + new_count;
    const uint64_t slot_bytes = std::max(table.bucket_count(), key_count) * (sizeof(*table.begin()) + 1);
    return (key_count > table.max_load() ? 3 * slot_bytes : slot_bytes + key_count * sorting_bytes);
  };
  return estimate_table_bytes(inserted_integers_, new_integer_count, sizeof(int64_t)) +
         estimate_table_bytes(text_indices_, new_text_count, 2 * sizeof(uint64_t)) + text_byte_count_ +
         texts_.size() * (sizeof(std::string_view) + 1);
}

uint64_t NodeDictionary::get_bucket(int64_t integer) const {
  return (static_cast<uint64_t>(integer) - static_cast<uint64_t>(min_integer_)) >> bucket_shift_;
}

void NodeDictionary::finish_insertion() {
  if (integer_count_ == 0) {
    return;
  }
  const auto [min_integer, max_integer] = std::ranges::minmax(inserted_integers_);
  min_integer_ = min_integer;
  if (get_bucket(max_integer) != integer_count_ - 1) {
    integers_.assign(inserted_integers_.begin(), inserted_integers_.end());
  }
  decltype(inserted_integers_)().swap(inserted_integers_);
  if (integers_.empty()) {
    return;
  }
  std::ranges::sort(integers_);
  while (get_bucket(max_integer) >= integer_count_) {
    ++bucket_shift_;
  }
  bucket_offsets_.resize(get_bucket(max_integer) + 2, 0);
  for (const int64_t integer : integers_) {
    ++bucket_offsets_[get_bucket(integer) + 1];
  }
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
}

std::optional<InputNodeId> NodeDictionary::find_node(const NodeKey& key) const {
  if (!key.text.empty()) {
    const auto entry = text_indices_.find(key.text);
    return entry == text_indices_.end() ? std::nullopt
                                        : std::optional<InputNodeId>(integer_count_ + entry->second);
  }
  const uint64_t bucket = get_bucket(key.integer);
  if (integers_.empty()) {
    return bucket < integer_count_ ? std::optional<InputNodeId>(bucket) : std::nullopt;
  }
  if (bucket >= bucket_offsets_.size() - 1) {
    return std::nullopt;
  }
  const auto end = integers_.begin() + bucket_offsets_[bucket + 1];
  const auto position = std::lower_bound(integers_.begin() + bucket_offsets_[bucket], end, key.integer);
  return position != end && *position == key.integer
             ? std::optional<InputNodeId>(position - integers_.begin())
             : std::nullopt;
}

std::string NodeDictionary::format_id(InputNodeId node) const {
  if (node >= integer_count_) {
    return std::string(texts_[node - integer_count_]);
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
