#include "net/connection_inbox.h"

namespace halograph {
namespace {

size_t get_event_size(const ConnectionEvent& event) { return sizeof(event) + event.message.size(); }

}  // namespace

std::optional<ConnectionEvent> ConnectionInbox::pop_event() {
  const std::lock_guard lock(mutex_);
  if (events_.empty()) {
    return std::nullopt;
  }
  ConnectionEvent event = std::move(events_.front());
  events_.pop_front();
  queued_byte_count_ -= get_event_size(event);
  return event;
}

void ConnectionInbox::close_inbox() {
  const std::lock_guard lock(mutex_);
  notify_event_ = nullptr;
  events_.clear();
}

void ConnectionInbox::handle_message(const std::shared_ptr<Connection>& connection, Bytes message) {
  push_event({connection, std::move(message)});
}

void ConnectionInbox::handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) {
  push_event({connection, {}, reason});
}

void ConnectionInbox::push_event(ConnectionEvent event) {
  const std::lock_guard lock(mutex_);
  if (!notify_event_ ||
      (!event.close_reason && queued_byte_count_ + get_event_size(event) > kMaxQueuedBytes)) {
    event.connection->close_connection();
    return;
  }
  queued_byte_count_ += get_event_size(event);
  events_.push_back(std::move(event));
  notify_event_();
}

}  // namespace halograph
