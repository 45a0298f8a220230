#include "net/mailbox.h"

#include <algorithm>

namespace halograph {

void Mailbox::push_message(QueueId queue, Bytes message) {
  std::unique_lock lock(mutex_);
  messages_.emplace(queue, std::move(message));
  if (awaited_queue_ == queue) {
    lock.unlock();
    condition_->notify_all();
  }
}

std::optional<Bytes> Mailbox::pop_message(QueueId queue, Instant deadline) {
  std::unique_lock lock(mutex_);
  awaited_queue_ = queue;
  const bool is_ready =
      condition_->wait_until(lock, deadline, [&] { return is_aborted_ || messages_.contains(queue); });
  awaited_queue_.reset();
  if (is_aborted_) {
    throw_error(ErrorCode::kAborted, "the transport was aborted while receiving from partition {}",
                queue.peer);
  }
  if (!is_ready) {
    return std::nullopt;
  }
  return std::move(messages_.extract(messages_.lower_bound(queue)).mapped());
}

void Mailbox::abort_waits() {
  const std::lock_guard lock(mutex_);
  is_aborted_ = true;
  condition_->notify_all();
}

TrafficCounts TrafficCounter::get_counts() const {
  TrafficCounts counts;
  std::ranges::copy(counts_, counts.begin());
  return counts;
}

}  // namespace halograph
