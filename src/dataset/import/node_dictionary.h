// Maps the user's node IDs to input rows.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/large_vector.h"
#include "dataset/import/table.h"

namespace halograph {

// A user's ID: an integer if `text` is empty.
struct NodeKey {
  int64_t integer = 0;
  std::string_view text;
};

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
  uint64_t get_node_count() const { return integer_count_ + texts_.size(); }

  // After finish_insertion.
  std::optional<InputNodeId> find_node(const NodeKey& key) const;
  std::string format_id(InputNodeId node) const;
  bool are_ids_rows() const { return texts_.empty() && integers_.empty() && min_integer_ == 0; }
  // Writes one ID per line, unless every ID is its own row.
  void write_ids(const std::filesystem::path& path) const;

 private:
  uint64_t get_bucket(int64_t integer) const;

  bool has_text_ids_;
  uint64_t integer_count_ = 0;
  // Lookups are random accesses, so every table is on huge pages.
  boost::unordered_flat_set<int64_t, boost::hash<int64_t>, std::equal_to<>, LargeBlockAllocator<int64_t>>
      inserted_integers_;
  int64_t min_integer_ = 0;
  // Sorted. Empty if the integers are consecutive.
  LargeVector<int64_t> integers_;
  // The integers whose offset from min_integer_, shifted right by bucket_shift_, is b start at
  // bucket_offsets_[b].
  LargeVector<InputNodeId> bucket_offsets_;
  int bucket_shift_ = 0;

  std::unique_ptr<std::pmr::monotonic_buffer_resource> text_arena_ =
      std::make_unique<std::pmr::monotonic_buffer_resource>();
  uint64_t text_byte_count_ = 0;
  std::deque<std::string_view> texts_;
  boost::unordered_flat_map<std::string_view, InputNodeId, std::hash<std::string_view>, std::equal_to<>,
                            LargeBlockAllocator<std::pair<const std::string_view, InputNodeId>>>
      text_indices_;
};

}  // namespace halograph
