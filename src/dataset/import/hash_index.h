// A hash table of the indices of keys that the caller stores in an array. Unlike Boost's tables, it lets the
// caller prefetch a slot, and it grows without reading the keys.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "common/large_vector.h"

namespace halograph {

class HashIndex {
 public:
  HashIndex() : HashIndex(0) {}
  // Holds `key_count` keys without growing.
  explicit HashIndex(uint64_t key_count) : slots_(count_slots(key_count)) {}

  uint64_t get_byte_count() const { return slots_.size() * sizeof(Slot); }

  // The additional memory while `count` keys are appended.
  uint64_t estimate_growth_bytes(uint64_t count) const {
    return is_full(key_count_ + count) ? count_slots(key_count_ + count) * sizeof(Slot) : 0;
  }

  void prefetch_slot(uint32_t hash) const { __builtin_prefetch(&slots_[get_first_position(hash)]); }

  // The index that has `hash` and satisfies is_key(index).
  template <typename IsKey>
  std::optional<uint32_t> find_index(uint32_t hash, const IsKey& is_key) const {
    for (size_t position = get_first_position(hash); slots_[position].index != kNoIndex;
         position = get_next_position(position)) {
      if (slots_[position].hash == hash && is_key(slots_[position].index)) {
        return slots_[position].index;
      }
    }
    return std::nullopt;
  }

  // Adds the next index, from 0, for a new key.
  void append_hash(uint32_t hash) {
    if (is_full(key_count_ + 1)) {
      // Positions ascend with the hashes, so both tables are accessed sequentially.
      for (const Slot slot : std::exchange(slots_, LargeVector<Slot>(count_slots(key_count_)))) {
        if (slot.index != kNoIndex) {
          insert_slot(slot);
        }
      }
    }
    insert_slot({hash, static_cast<uint32_t>(key_count_++)});
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct Slot {
    uint32_t hash = 0;
    uint32_t index = kNoIndex;
  };

  // The load factor rises from 4/7 to 4/5.
  static uint64_t count_slots(uint64_t key_count) { return key_count * 7 / 4 + 16; }
  bool is_full(uint64_t key_count) const { return key_count * 5 > slots_.size() * 4; }

  size_t get_first_position(uint32_t hash) const { return (hash >> 1) * slots_.size() >> 31; }
  size_t get_next_position(size_t position) const { return position + 1 == slots_.size() ? 0 : position + 1; }

  void insert_slot(Slot slot) {
    size_t position = get_first_position(slot.hash);
    while (slots_[position].index != kNoIndex) {
      position = get_next_position(position);
    }
    slots_[position] = slot;
  }

  LargeVector<Slot> slots_;
  uint64_t key_count_ = 0;
};

}  // namespace halograph
