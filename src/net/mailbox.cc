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

Bytes Mailbox::pop_message(QueueId queue) {
  std::unique_lock lock(mutex_);
  awaited_queue_ = queue;
  std::optional<Bytes> message;
  condition_->wait_until(lock, kNoDeadline, [&] { return (message = take_message(queue)).has_value(); });
  awaited_queue_.reset();
  return std::move(*message);
}

std::optional<Bytes> Mailbox::try_pop_message(QueueId queue) {
  const std::lock_guard lock(mutex_);
  return take_message(queue);
}

std::optional<Bytes> Mailbox::take_message(QueueId queue) {
  if (is_aborted_) {
    throw_error(ErrorCode::kAborted, "the transport was aborted while receiving from partition {}",
                queue.peer);
  }
  const auto oldest = messages_.lower_bound(queue);
  if (oldest == messages_.end() || oldest->first != queue) {
    return std::nullopt;
  }
  return std::move(messages_.extract(oldest).mapped());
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
