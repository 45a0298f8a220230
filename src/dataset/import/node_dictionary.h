// Maps the user's node IDs to input rows.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/large_vector.h"
#include "dataset/import/hash_index.h"
#include "dataset/import/table.h"

namespace halograph {

// A user's ID: an integer if `text` is empty.
struct NodeKey {
  int64_t integer = 0;
  std::string_view text;
};

constexpr InputNodeId kUnknownNode = std::numeric_limits<InputNodeId>::max();

// Parses a decimal integer that has no plus sign and no leading zero.
std::optional<int64_t> parse_canonical_integer(std::string_view text);

// Integer IDs get the first rows, in ascending order, so IDs from 0 to N - 1 are their own rows. Text IDs
// follow in the order of insertion. Const methods are thread-safe.
class NodeDictionary {
 public:
  // An empty dictionary, to fill with add_key and then finish_insertion. `has_text_ids` reads every ID as
  // text.
  explicit NodeDictionary(bool has_text_ids) : has_text_ids_(has_text_ids) {}

  // A finished dictionary of consecutive IDs.
  static NodeDictionary make_range(uint64_t node_count, int64_t first_id = 0);

  // "7", "7.0" and "7e+00" are the integer 7; "007" is text. Throws kInvalidArgument for an empty ID or one
  // that a spreadsheet has rounded.
  NodeKey parse_key(const Row& row, size_t column) const;

  // Before finish_insertion.
  bool contains_key(const NodeKey& key) const;
  // Returns whether the key is new.
  bool add_key(const NodeKey& key);
  // The most memory from now until the end of finish_insertion, if this many keys are still added.
  uint64_t estimate_peak_memory_bytes(uint64_t new_integer_count, uint64_t new_text_count) const;
  void finish_insertion();

  uint64_t get_integer_count() const { return integer_count_; }
  uint64_t get_node_count() const { return integer_count_ + text_offsets_.size() - 1; }

  // After finish_insertion.
  std::optional<InputNodeId> find_node(const NodeKey& key) const;
  // Sets nodes[i] to the node of keys[i], or to kUnknownNode. The cache misses of the lookups overlap.
  void find_nodes(std::span<const NodeKey> keys, std::span<InputNodeId> nodes) const;
  uint64_t estimate_memory_bytes() const;
  std::string format_id(InputNodeId node) const;
  bool are_ids_rows() const { return text_bytes_.empty() && integers_.empty() && min_integer_ == 0; }
  // Writes one ID per line, unless every ID is its own row.
  void write_ids(const std::filesystem::path& path) const;

 private:
  std::string_view get_text(size_t index) const {
    return {&text_bytes_[text_offsets_[index]], text_offsets_[index + 1] - text_offsets_[index]};
  }
  const HashIndex& get_index(const NodeKey& key) const {
    return key.text.empty() ? integer_index_ : text_index_;
  }
  // The index of the key among the integers or the texts.
  std::optional<uint32_t> find_key(const NodeKey& key, uint32_t hash) const;
  InputNodeId find_hashed_node(const NodeKey& key, uint32_t hash) const;

  bool has_text_ids_;
  uint64_t integer_count_ = 0;
  int64_t min_integer_ = 0;
  // After finish_insertion, they are sorted, or empty if they are consecutive.
  LargeVector<int64_t> integers_;
  HashIndex integer_index_;
  LargeVector<char> text_bytes_;
  LargeVector<uint64_t> text_offsets_ = {0};
  HashIndex text_index_;
};

}  // namespace halograph
