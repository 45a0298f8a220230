// Hands the events of connections from the network's thread to a thread that may block.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "net/network.h"

namespace halograph {

struct ConnectionEvent {
  std::shared_ptr<Connection> connection;
  Bytes message;
  // Set, without a message, in a connection's last event.
  std::optional<CloseReason> close_reason;
};

// Thread-safe. A message that would raise the queue above kMaxQueuedBytes closes its connection.
class ConnectionInbox final : public ConnectionHandler {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

  // `notify_event` runs on the network's thread after each event and must not block.
  explicit ConnectionInbox(std::function<void()> notify_event) : notify_event_(std::move(notify_event)) {}

  std::optional<ConnectionEvent> pop_event();

  // Discards current and later events. `notify_event` is not called after this returns.
  void close_inbox();

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override;
  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) override;

 private:
  void push_event(ConnectionEvent event);

  std::mutex mutex_;
  std::function<void()> notify_event_;  // empty once closed
  std::deque<ConnectionEvent> events_;
  size_t queued_byte_count_ = 0;
};

}  // namespace halograph
