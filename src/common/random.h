// Counter-based random numbers: each value is a function of its keys, never of call order.
#pragma once

#include <cstdint>

namespace halograph {

// The SplitMix64 finalizer, a bijection on 64-bit integers.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

// 64 uniform bits for a seed and any number of integer keys.
template <typename... Keys>
constexpr uint64_t hash_keys(uint64_t seed, Keys... keys) {
  constexpr uint64_t kIncrement = 0x9e3779b97f4a7c15ULL;
  uint64_t state = mix_bits(seed + kIncrement);
  ((state = mix_bits(state + kIncrement * (static_cast<uint64_t>(keys) + 1))), ...);
  return state;
}

// Maps uniform bits to [0, 1).
constexpr float convert_to_unit_interval(uint64_t bits) { return static_cast<float>(bits >> 40) * 0x1p-24F; }

// Maps uniform bits to [0, bound).
constexpr uint32_t convert_to_index(uint64_t bits, uint32_t bound) { return ((bits >> 32) * bound) >> 32; }

}  // namespace halograph
