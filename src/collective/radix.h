// The shape of a grid of partitions.
#pragma once

#include <cstddef>

namespace halograph {

// The smallest radix in which `digit_count` digits can number `count` items.
constexpr size_t compute_radix(size_t count, size_t digit_count) {
  for (size_t radix = 1;; ++radix) {
    size_t capacity = 1;
    for (size_t digit = 0; digit < digit_count; ++digit) {
      capacity *= radix;
    }
    if (capacity >= count) {
      return radix;
    }
  }
}

}  // namespace halograph
