#include "common/large_vector.h"

#include <sys/mman.h>

#include <cstdint>
#include <new>

#include "common/arithmetic.h"

namespace halograph {
namespace {

constexpr size_t kPageBytes = size_t{4} << 10;
constexpr size_t kCacheLineBytes = 64;

size_t round_up_to_page(size_t byte_count) { return divide_rounding_up(byte_count, kPageBytes) * kPageBytes; }

// glibc serves an aligned request only from a free chunk that is larger than the request. It cannot reuse the
// chunk of an equal block that was freed between live neighbors, so a temporary in every step would grow the
// heap without bound. The byte before the block holds its distance from the allocation.
void* allocate_aligned_block(size_t byte_count) {
  auto* allocation = static_cast<uint8_t*>(::operator new(byte_count + kCacheLineBytes));
  const size_t offset = kCacheLineBytes - reinterpret_cast<uintptr_t>(allocation) % kCacheLineBytes;
  allocation[offset - 1] = offset;
  return allocation + offset;
}

void free_aligned_block(void* block) noexcept {
  auto* bytes = static_cast<uint8_t*>(block);
  ::operator delete(bytes - bytes[-1]);
}

}  // namespace

void* allocate_large_block(size_t byte_count) {
  if (byte_count < kMinMappedBytes) {
    return allocate_aligned_block(byte_count);
  }
  // Maps one extra huge page and trims both ends, so that the block starts on a huge page boundary.
  const size_t block_bytes = round_up_to_page(byte_count);
  void* mapping = ::mmap(nullptr, block_bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    throw std::bad_alloc();
  }
  const size_t prefix_bytes = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* block = static_cast<char*>(mapping) + prefix_bytes;
  if (prefix_bytes > 0) {
    ::munmap(mapping, prefix_bytes);
  }
  ::munmap(block + block_bytes, kHugePageBytes - prefix_bytes);
  ::madvise(block, block_bytes, MADV_HUGEPAGE);
  return block;
}

void free_large_block(void* block, size_t byte_count) noexcept {
  if (byte_count < kMinMappedBytes) {
    free_aligned_block(block);
  } else {
    ::munmap(block, round_up_to_page(byte_count));
  }
}

}  // namespace halograph
