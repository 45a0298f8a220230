// Control over the pages behind buffers of up to several gigabytes. Touching a new page costs more than
// copying its contents, so large buffers take huge pages, and threads share the first touch.
#pragma once

#include <algorithm>
#include <span>

#include "common/arithmetic.h"
#include "common/bytes.h"
#include "common/large_vector.h"
#include "common/parallel.h"

namespace halograph {

// Calls body(offset, byte_count) for blocks that cover [0, byte_count), each a few whole huge pages.
template <typename Body>
void run_byte_blocks(size_t byte_count, ThreadPool& pool, const Body& body) {
  constexpr size_t kBlockBytes = 4 * kHugePageBytes;
  pool.run_tasks(divide_rounding_up(byte_count, kBlockBytes), [&](size_t index, int /*thread_index*/) {
    body(index * kBlockBytes, std::min(kBlockBytes, byte_count - index * kBlockBytes));
  });
}

// Like bytes.reserve(capacity), on huge pages where the system allows.
void reserve_large_bytes(Bytes& bytes, size_t capacity);

// The same, and the threads of `pool` map the pages.
void reserve_large_bytes(Bytes& bytes, size_t capacity, ThreadPool& pool);

// Whether a buffer that is idle for a while should return to the system. A smaller one is kept for its next
// use, since it adds little to the peak and its job has short steps.
constexpr bool should_release_pages(size_t byte_count) { return byte_count >= size_t{64} << 20; }

// Makes the contents of `bytes` unspecified, and returns the whole pages within it to the system.
void release_pages(std::span<std::byte> bytes);

// The same if should_release_pages.
void discard_contents(LargeVector<std::byte>& bytes);

// Touches no page of a block that is mapped directly.
LargeVector<std::byte> allocate_zero_bytes(size_t byte_count);

}  // namespace halograph
