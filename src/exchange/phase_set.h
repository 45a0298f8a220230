// The phases whose rows a pass sends; see schedule.h.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace halograph {

// A half-open interval of phases.
struct PhaseRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Holds phases below 64. Iteration is ascending.
class PhaseSet {
 public:
  struct Iterator {
    uint64_t bits;

    uint32_t operator*() const { return std::countr_zero(bits); }
    void operator++() { bits &= bits - 1; }
    bool operator==(const Iterator&) const = default;
  };

  PhaseSet() = default;
  PhaseSet(uint32_t begin_phase, uint32_t end_phase) {
    for (uint32_t phase = begin_phase; phase < end_phase; ++phase) {
      insert_phase(phase);
    }
  }

  void insert_phase(uint32_t phase) { bits_ |= uint64_t{1} << phase; }
  bool contains_phase(uint32_t phase) const { return (bits_ >> phase & 1) != 0; }
  uint32_t get_phase_count() const { return std::popcount(bits_); }

  std::vector<uint32_t> list_phases() const {
    std::vector<uint32_t> phases;
    for (const uint32_t phase : *this) {
      phases.push_back(phase);
    }
    return phases;
  }

  Iterator begin() const { return {bits_}; }
  Iterator end() const { return {0}; }
  bool operator==(const PhaseSet&) const = default;

 private:
  uint64_t bits_ = 0;
};

}  // namespace halograph
