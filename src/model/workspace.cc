#include "model/workspace.h"

#include "kernels/prefetch.h"
#include "kernels/strips.h"

namespace halograph {

std::span<std::byte> Arena::allocate_bytes(size_t byte_count) {
  byte_count = divide_rounding_up(byte_count, kCacheLineBytes) * kCacheLineBytes;
  const auto lock = sharing_ == Sharing::kShared ? std::unique_lock(mutex_) : std::unique_lock<std::mutex>();
  auto& [chunk_index, offset] = position_;
  for (; chunk_index < chunks_.size() && offset + byte_count > chunks_[chunk_index].size(); ++chunk_index) {
    offset = 0;
  }
  if (chunk_index == chunks_.size()) {
    // Pages take memory only once they are written.
    chunks_.emplace_back(
        std::max(2 * byte_count, chunks_.empty() ? kMinMappedBytes : 2 * chunks_.back().size()));
  }
  offset += byte_count;
  return std::span(chunks_[chunk_index]).subspan(offset - byte_count, byte_count);
}

void Arena::reserve_bytes(size_t byte_count) {
  const Position position = position_;
  allocate_bytes(byte_count);
  position_ = position_.chunk_index == position.chunk_index ? position : Position{position_.chunk_index, 0};
}

// A single chunk has no gaps, and is large enough for huge pages.
void Arena::clear() {
  if (chunks_.size() > 1) {
    size_t byte_count = 0;
    for (const LargeVector<std::byte>& chunk : chunks_) {
      byte_count += chunk.size();
    }
    chunks_.clear();
    chunks_.emplace_back(byte_count);
  }
  position_ = {};
}

std::shared_ptr<WorkspacePool> WorkspacePool::get_shared_pool() {
  static std::mutex mutex;
  static std::weak_ptr<WorkspacePool> shared_pool;
  const std::lock_guard lock(mutex);
  std::shared_ptr<WorkspacePool> pool = shared_pool.lock();
  if (pool == nullptr) {
    shared_pool = pool = std::make_shared<WorkspacePool>();
  }
  return pool;
}

// Prefers the one that is in this thread's cache.
std::unique_ptr<ThreadMemory> WorkspacePool::take_workspace() {
  const std::lock_guard lock(mutex_);
  if (idle_workspaces_.empty()) {
    return std::make_unique<ThreadMemory>();
  }
  const auto own =
      std::ranges::find(idle_workspaces_, std::this_thread::get_id(), &IdleWorkspace::last_thread);
  if (own != idle_workspaces_.end()) {
    std::swap(*own, idle_workspaces_.back());
  }
  std::unique_ptr<ThreadMemory> workspace = std::move(idle_workspaces_.back().workspace);
  idle_workspaces_.pop_back();
  return workspace;
}

void WorkspacePool::return_workspace(std::unique_ptr<ThreadMemory> workspace) {
  flush_stores();
  workspace->scratch.clear();
  workspace->saved.clear();
  const std::lock_guard lock(mutex_);
  idle_workspaces_.push_back({std::this_thread::get_id(), std::move(workspace)});
}

}  // namespace halograph
