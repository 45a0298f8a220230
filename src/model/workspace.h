// The memory in which threads compute subgraphs.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "common/large_vector.h"

namespace halograph {

// Hands out consecutive memory, and reuses it after clear or release_to.
class Arena {
 public:
  struct Position {
    size_t chunk_index = 0;
    size_t offset = 0;
  };

  // Only a shared arena is thread-safe.
  enum class Sharing : uint8_t { kOneThread, kShared };

  Arena() = default;
  explicit Arena(Sharing sharing) : sharing_(sharing) {}

  // The values are uninitialized and aligned to a cache line.
  template <typename Value>
  Value* allocate_values(size_t count) {
    return reinterpret_cast<Value*>(allocate_bytes(count * sizeof(Value)).data());
  }

  float* allocate_zeros(size_t count) {
    auto* values = allocate_values<float>(count);
    std::fill_n(values, count, 0);
    return values;
  }

  std::span<std::byte> allocate_bytes(size_t byte_count);

  // The next `byte_count` bytes will be in one chunk.
  void reserve_bytes(size_t byte_count);

  Position get_position() const { return position_; }
  // Frees what was allocated after `position`.
  void release_to(Position position) { position_ = position; }
  void clear();

 private:
  Sharing sharing_ = Sharing::kShared;
  std::mutex mutex_;
  std::vector<LargeVector<std::byte>> chunks_;
  Position position_;
};

// Frees what is allocated from an arena during its lifetime.
class ArenaScope {
 public:
  explicit ArenaScope(Arena& arena) : arena_(arena), position_(arena.get_position()) {}
  ArenaScope(const ArenaScope&) = delete;
  ArenaScope& operator=(const ArenaScope&) = delete;
  ~ArenaScope() { arena_.release_to(position_); }

 private:
  Arena& arena_;
  Arena::Position position_;
};

struct ThreadMemory {
  Arena scratch{Arena::Sharing::kOneThread};
  Arena saved{Arena::Sharing::kOneThread};  // for a backward pass that directly follows its forward pass
};

// All models of a process share one pool, so that a worker that runs several in turn keeps one workspace in
// its cache. Thread-safe.
class WorkspacePool {
 public:
  static std::shared_ptr<WorkspacePool> get_shared_pool();

  // Calls body(ThreadMemory&) with an empty workspace that no other thread uses.
  template <typename Body>
  void use_workspace(const Body& body) {
    std::unique_ptr<ThreadMemory> workspace = take_workspace();
    body(*workspace);
    return_workspace(std::move(workspace));
  }

 private:
  std::unique_ptr<ThreadMemory> take_workspace();
  void return_workspace(std::unique_ptr<ThreadMemory> workspace);

  struct IdleWorkspace {
    std::thread::id last_thread;
    std::unique_ptr<ThreadMemory> workspace;
  };

  std::mutex mutex_;
  std::vector<IdleWorkspace> idle_workspaces_;
};

}  // namespace halograph
