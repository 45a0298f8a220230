#include "model/ordered_sum.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "common/scope_exit.h"
#include "kernels/rows.h"

namespace halograph {

// Threads take the indices in order, so the term that another one waits for is always being computed.
void OrderedSum::add_terms(size_t term_count,
                           const std::function<void(size_t, std::span<float>)>& compute_term,
                           std::span<float> total, ThreadPool& pool) {
  const size_t thread_count = std::min<size_t>(pool.get_thread_count(), term_count);
  const size_t capacity = thread_count > 1 ? std::min(kTermsPerThread * thread_count, term_count) : 1;
  buffers_.resize(std::max(buffers_.size(), capacity));
  for (LargeVector<float>& buffer : std::span(buffers_).first(capacity)) {
    if (buffer.size() < total.size()) {
      buffer = LargeVector<float>(total.size());
    }
  }
  std::mutex mutex;
  std::condition_variable progress;
  std::vector<bool> is_finished(term_count);
  size_t started_count = 0;
  size_t added_count = 0;
  const auto finish_term = [&](size_t index) {
    const std::lock_guard lock(mutex);
    is_finished[index] = true;
    for (; added_count < term_count && is_finished[added_count]; ++added_count) {
      copy_rows(view_matrix(buffers_[added_count % capacity].data(), 1, total.size()),
                view_matrix(total.data(), 1, total.size()), {.accumulate = true});
    }
    progress.notify_all();
  };
  const auto start_term = [&] {
    std::unique_lock lock(mutex);
    progress.wait(lock,
                  [&] { return started_count < added_count + capacity || started_count == term_count; });
    return started_count < term_count ? started_count++ : term_count;
  };
  pool.run_tasks(thread_count, [&](size_t /*task_index*/, int /*thread_index*/) {
    for (size_t index = start_term(); index < term_count; index = start_term()) {
      // Also after an exception, so that no thread waits forever.
      const ScopeExit guard([&] { finish_term(index); });
      const std::span term = std::span(buffers_[index % capacity]).first(total.size());
      std::ranges::fill(term, 0);
      compute_term(index, term);
    }
  });
}

}  // namespace halograph
