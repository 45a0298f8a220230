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

}  // namespace

void Mailbox::push_message(QueueId queue, Bytes message) {
  std::unique_lock lock(mutex_);
  std::optional<ReceiveHandler> handler = take_oldest_entry(unmatched_handlers_, queue);
  if (!handler) {
    unmatched_messages_.emplace(queue, std::move(message));
    return;
  }
  matches_.emplace_back(std::move(*handler), std::move(message));
  lock.unlock();
  condition_->notify_all();
}

void Mailbox::post_receive(QueueId queue, ReceiveHandler handler) {
  const std::lock_guard lock(mutex_);
  if (std::optional<Bytes> message = take_oldest_entry(unmatched_messages_, queue)) {
    matches_.emplace_back(std::move(handler), std::move(*message));
  } else {
    unmatched_handlers_.emplace(queue, std::move(handler));
  }
}

bool Mailbox::run_handlers(PartitionId awaited_peer, const std::function<bool()>& is_done, bool may_block) {
  while (!is_done()) {
    std::unique_lock lock(mutex_);
    if (may_block) {
      is_waiting_ = true;
      condition_->wait_until(lock, kNoDeadline, [&] { return is_aborted_ || !matches_.empty(); });
      is_waiting_ = false;
    }
    if (is_aborted_) {
      throw_error(ErrorCode::kAborted, "the transport was aborted while receiving from partition {}",
                  awaited_peer);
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
  condition_->notify_all();
}

bool Mailbox::is_consumer_waiting() const {
  const std::lock_guard lock(mutex_);
  return is_waiting_ && !is_aborted_ && matches_.empty();
}

TrafficCounts TrafficCounter::get_counts() const {
  TrafficCounts counts;
  std::ranges::copy(counts_, counts.begin());
  return counts;
}

}  // namespace halograph
