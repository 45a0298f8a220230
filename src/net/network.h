// Authenticated connections that carry length-prefixed messages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/bytes.h"

namespace halograph {

// What a connection is for. All services of a process share one listening port.
enum class Service : uint8_t { kControl, kReplica, kMesh };

// A longer message closes the connection. Larger transfers are split by their sender.
constexpr size_t kMaxMessageBytes = size_t{16} << 20;

// Thread-safe. Messages arrive in order, each at most once, until the connection closes.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues `message` and returns without blocking or calling a handler. A closed connection discards it.
  virtual void send_message(std::shared_ptr<const Bytes> message) = 0;
  void send_message(Bytes message) { send_message(std::make_shared<const Bytes>(std::move(message))); }

  // Discards queued messages. ConnectionHandler::handle_close follows on the network's thread.
  virtual void close_connection() = 0;

  // Bytes written to the socket, with framing and TLS overhead.
  virtual uint64_t get_sent_byte_count() const = 0;
};

enum class CloseReason : uint8_t {
  kRefused,   // The host answered that nothing listens at the address: the process is gone.
  kRejected,  // Authentication failed.
  kBroken,    // Anything else: a reset, a timeout, a malformed message, a service not offered.
};

// Called on the network's single thread, so a method must not block. An exception from handle_message
// closes the connection. The network keeps the handler alive until handle_close, its last call.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  virtual void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) = 0;
  virtual void handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) = 0;
};

// Thread-safe. The destructor closes every connection, calls the handlers and stops the network's thread.
// A connection to a silent peer stays open for minutes, so the protocols above use their own timeouts.
class Network {
 public:
  virtual ~Network() = default;

  // The "host:port" at which other processes reach this one.
  virtual std::string get_address() const = 0;

  // Passes the messages of every accepted connection of `service` to `handler`. Null rejects new ones.
  virtual void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) = 0;

  // Returns at once, without calling the handler. Messages may be sent before the handshake ends.
  virtual std::shared_ptr<Connection> open_connection(const std::string& address, Service service,
                                                      std::shared_ptr<ConnectionHandler> handler) = 0;
};

}  // namespace halograph
