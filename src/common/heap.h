// Control over the free memory that glibc's malloc keeps.
#pragma once

namespace halograph {

// Makes malloc keep the pages of freed messages for the next round, until release_freed_pages.
void retain_freed_pages();

// Includes the calling thread's arena in every later release_freed_pages, also after the thread has ended.
void register_thread_arena();

// Returns the free pages of all arenas to the system. It follows retain_freed_pages, which stays in effect.
void release_freed_pages();

}  // namespace halograph
