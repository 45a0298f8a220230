#include "net/mailbox.h"

#include <algorithm>
#include <optional>

namespace halograph {
namespace {

template <typename Value>
std::optional<Value> take_oldest_entry(std::multimap<QueueId, Value>& entries, QueueId queue) {
  const auto oldest = entries.lower_bound(queue);
  if (oldest == entries.end() || oldest->first != queue) {
    return std::nullopt;
  }
  return std::move(entries.extract(oldest).mapped());
}

bool differs_only_in_peer(QueueId left, QueueId right) {
  return left.peer != right.peer && left.lane == right.lane && left.tag == right.tag;
}

}  // namespace

void Mailbox::push_message(QueueId queue, Bytes message) {
  std::unique_lock lock(mutex_);
  std::optional<ReceiveHandler> handler = take_oldest_entry(unmatched_handlers_, queue);
  if (!handler) {
    unmatched_messages_.emplace(queue, std::move(message));
    return;
  }
  matches_.emplace_back(std::move(*handler), std::move(message));
  if (awaited_queue_ && !differs_only_in_peer(queue, *awaited_queue_)) {
    awaited_queue_.reset();
    lock.unlock();
    condition_->notify_all();
  }
}

void Mailbox::post_receive(QueueId queue, ReceiveHandler handler) {
  const std::lock_guard lock(mutex_);
  if (std::optional<Bytes> message = take_oldest_entry(unmatched_messages_, queue)) {
    matches_.emplace_back(std::move(handler), std::move(*message));
  } else {
    unmatched_handlers_.emplace(queue, std::move(handler));
  }
}

bool Mailbox::run_handlers(QueueId awaited_queue, const std::function<bool()>& is_done, bool may_block) {
  while (!is_done()) {
    std::unique_lock lock(mutex_);
    if (may_block && !is_aborted_ && matches_.empty()) {
      awaited_queue_ = awaited_queue;
      condition_->wait_until(lock, kNoDeadline, [&] { return !awaited_queue_; });
    }
    if (is_aborted_) {
      throw_error(ErrorCode::kAborted, "the transport was aborted while receiving from partition {}",
                  awaited_queue.peer);
    }
    if (matches_.empty()) {
      return false;
    }
    auto [handler, message] = std::move(matches_.front());
    matches_.pop_front();
    lock.unlock();
    try {
      handler(std::move(message));
    } catch (...) {
      abort_waits();  // The other handlers may refer to the stack frames that the exception unwinds.
      throw;
    }
  }
  return true;
}

void Mailbox::abort_waits() {
  const std::lock_guard lock(mutex_);
  is_aborted_ = true;
  awaited_queue_.reset();
  condition_->notify_all();
}

bool Mailbox::is_consumer_waiting() const {
  const std::lock_guard lock(mutex_);
  return awaited_queue_.has_value();
}

TrafficCounts TrafficCounter::get_counts() const {
  TrafficCounts counts;
  std::ranges::copy(counts_, counts.begin());
  return counts;
}

}  // namespace halograph
