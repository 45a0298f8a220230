// Control over the free memory that glibc's malloc keeps.
#pragma once

#include "common/bytes.h"

namespace halograph {

// Makes malloc keep the pages of freed messages for the next round, until release_freed_pages.
void retain_freed_pages();

// Returns an empty buffer with at least `capacity`. Unless it is small, it does not enlarge the heap, and its
// pages return to the system when it is freed. A buffer that is larger each time would otherwise never fit
// into the retained pages of the previous one.
Bytes reserve_unretained_bytes(size_t capacity);

// Includes the calling thread's arena in every later release_freed_pages, also after the thread has ended.
void register_thread_arena();

// Returns the free pages of all arenas to the system. It follows retain_freed_pages, which stays in effect.
void release_freed_pages();

}  // namespace halograph
