// malloc_trim skips the free memory at the top of each arena but the main one. Only a call of free or realloc
// that frees 64 KiB within an arena trims that. So this file keeps one small block in each arena, and resizes
// it.
#include "common/heap.h"

#include <malloc.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <mutex>

#include "common/large_vector.h"

namespace halograph {
namespace {

// The upper limit of glibc's dynamic mmap threshold. That follows the size of one block, not that of a round.
constexpr int kMaxHeapBlockBytes = 32 << 20;
// An arena consists of aligned heaps of this size.
constexpr int kHeapBytes = 2 * kMaxHeapBlockBytes;
// Above the sizes in a thread's cache, whose blocks may belong to any arena.
constexpr size_t kArenaBlockBytes = 2 << 10;
constexpr size_t kEnlargedBlockBytes = 128 << 10;

struct ArenaBlocks {
  std::mutex mutex;
  std::map<uintptr_t, void*> blocks;  // by heap
};

// Never destroyed, because threads may start during the exit.
ArenaBlocks& get_arena_blocks() {
  static auto& arena_blocks = *new ArenaBlocks();
  return arena_blocks;
}

}  // namespace

void retain_freed_pages() {
  ::mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  ::mallopt(M_TRIM_THRESHOLD, kHeapBytes);
}

// malloc maps a block of kMaxHeapBlockBytes directly, and the pages beyond its contents stay untouched.
Bytes reserve_unretained_bytes(size_t capacity) {
  Bytes bytes;
  bytes.reserve(capacity < kMinMappedBytes ? capacity : std::max<size_t>(capacity, kMaxHeapBlockBytes));
  return bytes;
}

void register_thread_arena() {
  auto& [mutex, blocks] = get_arena_blocks();
  const std::scoped_lock lock(mutex);
  void* block = std::malloc(kArenaBlockBytes);
  if (!blocks.try_emplace(reinterpret_cast<uintptr_t>(block) / kHeapBytes, block).second) {
    std::free(block);
  }
}

void release_freed_pages() {
  auto& [mutex, blocks] = get_arena_blocks();
  const std::scoped_lock lock(mutex);
  ::mallopt(M_TRIM_THRESHOLD, 0);
  for (auto& [heap_index, block] : blocks) {
    for (const size_t byte_count : {kEnlargedBlockBytes, kArenaBlockBytes}) {
      if (void* resized_block = std::realloc(block, byte_count)) {
        block = resized_block;
      }
    }
  }
  ::malloc_trim(0);
  retain_freed_pages();
}

}  // namespace halograph
