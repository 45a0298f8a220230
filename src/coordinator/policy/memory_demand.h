// The memory that a job's workers take from the pool that they share.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace halograph {

// Whichever partitions k workers get, they need at most the memory of the k largest. So the worker that joins
// a pool as the job's k-th takes that of the k-th largest.
struct MemoryDemand {
  uint64_t largest_bytes = 0;
  // Of all partitions, in descending order. If it is empty, each has largest_bytes.
  std::span<const uint64_t> sorted_bytes = {};

  // `rank` counts from 0.
  uint64_t get_bytes(size_t rank) const {
    return sorted_bytes.empty() ? largest_bytes : sorted_bytes[std::min(rank, sorted_bytes.size() - 1)];
  }

  size_t count_fitting_workers(uint64_t pool_bytes, size_t max_count) const {
    size_t count = 0;
    for (; count < std::min(max_count, sorted_bytes.size()) && sorted_bytes[count] <= pool_bytes; ++count) {
      pool_bytes -= sorted_bytes[count];
    }
    return std::min<size_t>(max_count, count + pool_bytes / std::max<uint64_t>(get_bytes(count), 1));
  }
};

}  // namespace halograph
