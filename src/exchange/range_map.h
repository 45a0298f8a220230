// A permutation of indices that keeps long ranges of them together.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/ids.h"

namespace halograph {

// Immutable. The default is the identity.
class RangeMap {
 public:
  // Maps the indices from `source` up to the next larger source to consecutive indices from `destination`.
  struct Entry {
    uint32_t source = 0;
    uint32_t destination = 0;
  };

  RangeMap() = default;

  // `entries` have different sources, in any order. Unless there are none, one source is 0.
  explicit RangeMap(std::vector<Entry> entries) {
    std::ranges::sort(entries, {}, &Entry::source);
    for (const Entry entry : entries) {
      if (entry.destination - entry.source != entries_.back().destination - entries_.back().source) {
        entries_.push_back(entry);
      }
    }
  }

  // Calls visit_range(sources, destinations) for each maximal part of `range` that maps to consecutive
  // indices, in ascending order of the sources.
  template <typename Visitor>
  void visit_ranges(RowRange range, const Visitor& visit_range) const {
    auto next_entry = std::ranges::upper_bound(entries_, range.begin, {}, &Entry::source);
    for (RowRange part = {range.begin, range.begin}; part.end < range.end;) {
      const uint32_t offset = next_entry[-1].destination - next_entry[-1].source;
      part = {part.end, next_entry == entries_.end() ? range.end : std::min(range.end, next_entry++->source)};
      visit_range(part, RowRange{part.begin + offset, part.end + offset});
    }
  }

 private:
  std::vector<Entry> entries_ = {Entry{}};
};

}  // namespace halograph
