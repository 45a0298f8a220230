#include "common/pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <span>

namespace halograph {
namespace {

// A smaller buffer lies in the heap, whose pages are mostly mapped already.
constexpr size_t kMinAdvisedBytes = 4 * kHugePageBytes;

// The whole huge pages within the capacity of `bytes`.
std::span<char> find_huge_pages(Bytes& bytes) {
  if (bytes.capacity() < kMinAdvisedBytes) {
    return {};
  }
  const size_t prefix_bytes = -reinterpret_cast<uintptr_t>(bytes.data()) % kHugePageBytes;
  return {bytes.data() + prefix_bytes, (bytes.capacity() - prefix_bytes) / kHugePageBytes * kHugePageBytes};
}

}  // namespace

// Advice that the kernel does not know or cannot follow costs only time, so its result is ignored.
void reserve_large_bytes(Bytes& bytes, size_t capacity) {
  if (capacity <= bytes.capacity()) {
    return;
  }
  // A string that grows would double its capacity instead.
  Bytes reserved;
  reserved.reserve(capacity);
  if (const std::span<char> pages = find_huge_pages(reserved); !pages.empty()) {
    ::madvise(pages.data(), pages.size(), MADV_HUGEPAGE);
  }
  bytes = std::move(reserved.append(bytes));
}

void reserve_large_bytes(Bytes& bytes, size_t capacity, ThreadPool& pool) {
  const bool is_new = capacity > bytes.capacity();
  reserve_large_bytes(bytes, capacity);
  if (is_new && pool.get_thread_count() > 1) {
    const std::span<char> pages = find_huge_pages(bytes);
    run_byte_blocks(pages.size(), pool, [&](size_t offset, size_t byte_count) {
      ::madvise(&pages[offset], byte_count, MADV_POPULATE_WRITE);
    });
  }
}

void release_pages(std::span<std::byte> bytes) {
  static const auto page_bytes = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  const size_t prefix_bytes = -reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
  if (prefix_bytes < bytes.size()) {
    ::madvise(&bytes[prefix_bytes], (bytes.size() - prefix_bytes) / page_bytes * page_bytes, MADV_DONTNEED);
  }
}

void discard_contents(LargeVector<std::byte>& bytes) {
  if (should_release_pages(bytes.size())) {
    release_pages(bytes);
  }
}

LargeVector<std::byte> allocate_zero_bytes(size_t byte_count) {
  LargeVector<std::byte> bytes(byte_count);
  if (byte_count < kMinMappedBytes) {
    std::ranges::fill(bytes, std::byte{0});
  }
  return bytes;
}

}  // namespace halograph
