// A seeded permutation that needs no table.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "common/random.h"

namespace halograph {

// A Feistel network on the next power of four, repeated until the result is below `size`.
class RandomPermutation {
 public:
  RandomPermutation(uint32_t size, uint64_t seed)
      : size_(size),
        half_bits_(std::max<int>(1, (std::bit_width(size - 1) + 1) / 2)),
        key_(hash_keys(seed)) {}

  uint32_t map_index(uint32_t index) const { return apply_rounds(index, false); }
  uint32_t unmap_index(uint32_t index) const { return apply_rounds(index, true); }

 private:
  static constexpr uint64_t kRoundCount = 4;

  uint32_t apply_rounds(uint32_t index, bool is_inverse) const {
    const uint32_t mask = (1U << half_bits_) - 1;
    do {
      uint32_t left = index >> half_bits_;
      uint32_t right = index & mask;
      for (uint64_t step = 0; step < kRoundCount; ++step) {
        const uint64_t round = is_inverse ? kRoundCount - 1 - step : step;
        left = std::exchange(right, left ^ (mix_bits(key_ + (round << 32) + right) & mask));
      }
      index = right << half_bits_ | left;
    } while (index >= size_);
    return index;
  }

  uint32_t size_;
  int half_bits_;
  uint64_t key_;
};

}  // namespace halograph
