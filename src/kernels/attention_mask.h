// The dropout mask of attention. Head h of an edge is dropped if the edge's hash times kHeadMultipliers[h],
// modulo 2^32, is below the threshold. All heads of an edge thus cost one vector multiplication.
#pragma once

#include <array>
#include <cstdint>

#include "common/random.h"

namespace halograph {

constexpr uint32_t kMaxHeadCount = 64;

constexpr std::array<uint32_t, kMaxHeadCount> kHeadMultipliers = [] {
  std::array<uint32_t, kMaxHeadCount> multipliers = {};
  for (uint32_t head = 0; head < kMaxHeadCount; ++head) {
    multipliers[head] = static_cast<uint32_t>(hash_keys(head)) | 1;
  }
  return multipliers;
}();

// Symmetric in the keys, which are uniformly distributed. `duplicate_index` counts the earlier edges with the
// same source and destination.
constexpr uint32_t hash_edge(uint32_t first_key, uint32_t second_key, uint32_t duplicate_index) {
  constexpr uint32_t kKeyIncrement = 0x9e3779b9;
  const uint64_t product =
      uint64_t{first_key + duplicate_index * kKeyIncrement} * (second_key + duplicate_index * kKeyIncrement);
  return static_cast<uint32_t>(product >> 32) ^ static_cast<uint32_t>(product);
}

constexpr uint32_t get_attention_threshold(float probability) {
  return static_cast<uint32_t>(probability * 0x1p32);
}

}  // namespace halograph
