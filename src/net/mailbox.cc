#include "net/mailbox.h"

#include <algorithm>
#include <exception>
#include <optional>
#include <utility>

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
  if (std::optional<Receive> receive = take_oldest_entry(unmatched_receives_, queue)) {
    deliver_message(queue, std::move(*receive), std::move(message), lock);
  } else {
    unmatched_messages_.emplace(queue, std::move(message));
  }
}

void Mailbox::post_receive(QueueId queue, ReceiveHandler handler, bool is_eager) {
  std::unique_lock lock(mutex_);
  if (std::optional<Bytes> message = take_oldest_entry(unmatched_messages_, queue)) {
    deliver_message(queue, {std::move(handler), is_eager}, std::move(*message), lock);
  } else {
    unmatched_receives_.emplace(queue, Receive{std::move(handler), is_eager});
  }
}

void Mailbox::deliver_message(QueueId queue, Receive receive, Bytes message,
                              std::unique_lock<std::mutex>& lock) {
  if (!receive.is_eager || is_aborted_) {
    matches_.emplace_back(std::move(receive.handler), std::move(message));
    if (awaited_queue_ && !differs_only_in_peer(queue, *awaited_queue_)) {
      wake_consumer(lock);
    }
    return;
  }
  lock.unlock();
  try {
    receive.handler(std::move(message));
  } catch (...) {
    lock.lock();
    matches_.emplace_back([exception = std::current_exception()](
                              const Bytes& /*message*/) { std::rethrow_exception(exception); },
                          Bytes());
    wake_consumer(lock);
    return;
  }
  lock.lock();
  has_run_eager_handler_ = true;
  if (awaited_queue_ == queue) {
    wake_consumer(lock);
  }
}

void Mailbox::wake_consumer(std::unique_lock<std::mutex>& lock) {
  awaited_queue_.reset();
  lock.unlock();
  condition_->notify_all();
}

bool Mailbox::run_handlers(QueueId awaited_queue, const std::function<bool()>& is_done, bool may_block) {
  while (!is_done()) {
    std::unique_lock lock(mutex_);
    if (may_block && !is_aborted_ && matches_.empty() && !has_run_eager_handler_) {
      awaited_queue_ = awaited_queue;
      condition_->wait_until(lock, kNoDeadline, [&] { return !awaited_queue_; });
    }
    if (is_aborted_) {
      throw_error(ErrorCode::kAborted, "the transport was aborted while receiving from partition {}",
                  awaited_queue.peer);
    }
    if (std::exchange(has_run_eager_handler_, false)) {
      continue;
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
