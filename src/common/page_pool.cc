#include "common/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <vector>

#include "common/large_vector.h"

namespace halograph {
namespace {

struct PagePool {
  std::mutex mutex;
  size_t max_page_count = 0;
  std::vector<std::byte*> pages;  // has capacity for max_page_count
};

// Never destroyed, because the destructors of static objects may free blocks.
PagePool& get_page_pool() {
  static auto* const pool = new PagePool();
  return *pool;
}

bool is_resident(std::byte* page) {
  unsigned char flags = 0;
  return ::mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

}  // namespace

void reset_page_pool(size_t capacity_bytes) {
  PagePool& pool = get_page_pool();
  const std::lock_guard lock(pool.mutex);
  for (std::byte* page : pool.pages) {
    ::munmap(page, kHugePageBytes);
  }
  pool.pages.clear();
  pool.pages.reserve(capacity_bytes / kHugePageBytes);
  pool.max_page_count = capacity_bytes / kHugePageBytes;
}

void unmap_into_page_pool(std::span<std::byte> block) noexcept {
  PagePool& pool = get_page_pool();
  std::unique_lock lock(pool.mutex);
  while (block.size() >= kHugePageBytes && pool.pages.size() < pool.max_page_count &&
         is_resident(block.data())) {
    pool.pages.push_back(block.data());
    block = block.subspan(kHugePageBytes);
  }
  lock.unlock();
  if (!block.empty()) {
    ::munmap(block.data(), block.size());
  }
}

void map_from_page_pool(std::span<std::byte> block) {
  PagePool& pool = get_page_pool();
  const std::lock_guard lock(pool.mutex);
  for (; block.size() >= kHugePageBytes && !pool.pages.empty(); block = block.subspan(kHugePageBytes)) {
    if (::mremap(pool.pages.back(), kHugePageBytes, kHugePageBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                 block.data()) == MAP_FAILED) {
      throw std::bad_alloc();
    }
    pool.pages.pop_back();
  }
}

void clear_mapped_block(std::span<std::byte> block) {
  for (; block.size() >= kHugePageBytes && is_resident(block.data()); block = block.subspan(kHugePageBytes)) {
    std::fill_n(block.data(), kHugePageBytes, std::byte{0});
  }
  // A pooled page may have been swapped out. Locked pages refuse the advice.
  if (::madvise(block.data(), block.size(), MADV_DONTNEED) != 0) {
    std::fill_n(block.data(), block.size(), std::byte{0});
  }
}

}  // namespace halograph
