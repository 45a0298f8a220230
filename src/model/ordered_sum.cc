#include "model/ordered_sum.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "common/scope_exit.h"
#include "kernels/rows.h"

namespace halograph {
namespace {

// The terms that may be started and not yet added. Small terms are quick, so more of them must be able to
// pass one that is slow, such as a hub's or that of a preempted thread.
size_t choose_window_size(size_t term_count, size_t term_bytes, size_t thread_count) {
  constexpr size_t kWindowBytesPerThread = 1 << 20;
  constexpr size_t kTermsPerWindow = 4;
  const size_t small_term_count =
      std::min(thread_count * (kWindowBytesPerThread / std::max<size_t>(term_bytes, 1 << 14)),
               term_count / kTermsPerWindow);
  return thread_count > 1
             ? std::min(std::max(OrderedSum::kTermsPerThread * thread_count, small_term_count), term_count)
             : 1;
}

}  // namespace

// Threads take the indices in order, so the term that another one waits for is always being computed.
void OrderedSum::add_terms(size_t term_count,
                           const std::function<void(size_t, std::span<float>)>& compute_term,
                           std::span<float> total, ThreadPool& pool) {
  const size_t thread_count = std::min<size_t>(pool.get_thread_count(), term_count);
  const size_t capacity = choose_window_size(term_count, total.size_bytes(), thread_count);
  buffers_.resize(std::max(buffers_.size(), capacity));
  // A stack, so that the same few buffers stay in the cache while no term is slow.
  std::vector<float*> free_buffers;
  for (LargeVector<float>& buffer : std::span(buffers_).first(capacity)) {
    if (buffer.size() < total.size()) {
      buffer = LargeVector<float>(total.size());
    }
    free_buffers.push_back(buffer.data());
  }
  std::vector<float*> term_buffers(term_count);
  std::mutex mutex;
  std::condition_variable progress;
  std::vector<bool> is_finished(term_count);
  size_t started_count = 0;
  size_t added_count = 0;
  const auto finish_term = [&](size_t index) {
    const std::lock_guard lock(mutex);
    is_finished[index] = true;
    for (; added_count < term_count && is_finished[added_count]; ++added_count) {
      copy_rows(view_matrix(term_buffers[added_count], 1, total.size()),
                view_matrix(total.data(), 1, total.size()), {.accumulate = true});
      free_buffers.push_back(term_buffers[added_count]);
    }
    progress.notify_all();
  };
  const auto start_term = [&] {
    std::unique_lock lock(mutex);
    progress.wait(lock, [&] { return !free_buffers.empty() || started_count == term_count; });
    if (started_count == term_count) {
      return term_count;
    }
    term_buffers[started_count] = free_buffers.back();
    free_buffers.pop_back();
    return started_count++;
  };
  pool.run_tasks(thread_count, [&](size_t /*task_index*/, int /*thread_index*/) {
    for (size_t index = start_term(); index < term_count; index = start_term()) {
      // Also after an exception, so that no thread waits forever.
      const ScopeExit guard([&] { finish_term(index); });
      const std::span term(term_buffers[index], total.size());
      std::ranges::fill(term, 0);
      compute_term(index, term);
    }
  });
}

}  // namespace halograph
