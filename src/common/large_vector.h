// A vector for arrays with one entry per node or edge.
#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace halograph {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kMinMappedBytes = size_t{256} << 10;

// Returns memory aligned to a cache line. Blocks of at least kMinMappedBytes are mapped directly, on huge
// pages where the system allows, and return to the system when they are freed.
void* allocate_large_block(size_t byte_count);
void free_large_block(void* block, size_t byte_count) noexcept;

template <typename T>
struct LargeBlockAllocator {
  using value_type = T;

  LargeBlockAllocator() = default;
  template <typename U>
  explicit LargeBlockAllocator(const LargeBlockAllocator<U>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_large_block(count * sizeof(T))); }
  void deallocate(T* values, size_t count) noexcept { free_large_block(values, count * sizeof(T)); }

  template <typename U>
  void construct(U* value) {
    ::new (static_cast<void*>(value)) U;
  }
  template <typename U, typename... Arguments>
  void construct(U* value, Arguments&&... arguments) {
    std::construct_at(value, std::forward<Arguments>(arguments)...);
  }

  bool operator==(const LargeBlockAllocator&) const = default;
};

// Unlike std::vector, LargeVector<T>(count) and resize(count) leave trivial elements uninitialized.
template <typename T>
using LargeVector = std::vector<T, LargeBlockAllocator<T>>;

}  // namespace halograph
