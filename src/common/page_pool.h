// Moves the huge pages of freed blocks into new blocks. The first touch of a new page costs several times
// more than a copy of its contents, above all in a virtual machine. See journal/time-outside-steps.md. All
// functions are thread-safe, and every `block` is an anonymous mapping that starts on a huge page boundary.
#pragma once

#include <cstddef>
#include <span>

namespace halograph {

// Returns the pooled pages to the system, and sets the pool's capacity, which is 0 in a new process.
void reset_page_pool(size_t capacity_bytes);

// Unmaps `block`, except for the resident huge pages that fit in the pool.
void unmap_into_page_pool(std::span<std::byte> block) noexcept;

// Replaces the first huge pages of `block` with pooled ones, whose contents are unspecified.
// Throws std::bad_alloc if the system refuses.
void map_from_page_pool(std::span<std::byte> block);

// Fills `block` with zeros without making any of its pages resident.
void clear_mapped_block(std::span<std::byte> block);

}  // namespace halograph
