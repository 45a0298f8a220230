// Authenticated connections that carry length-prefixed messages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/runtime.h"

namespace halograph {

// What a connection is for. All services of a process share one listening port. kProbe only tests whether a
// process listens: the connection closes without a handshake, and its CloseReason is the result.
enum class Service : uint8_t { kControl, kReplica, kMesh, kProbe };

enum class ConnectionPhase : uint8_t {
  kConnecting,      // The peer's host has not answered yet.
  kAuthenticating,  // It has, so the handshake waits only for the two processes.
  kOpen,
};

// A longer message closes the connection. Larger transfers are split by their sender.
constexpr size_t kMaxMessageBytes = size_t{16} << 20;

// The message `body` + `suffix`. Its copies, and other messages, share the buffer that contains `body`.
struct SharedMessage {
  std::shared_ptr<const Bytes> buffer;
  ByteView body;
  Bytes suffix;

  size_t get_size() const { return body.size() + suffix.size(); }
  Bytes copy_bytes() const { return Bytes(body) + suffix; }
};

// Thread-safe. Messages arrive in order, each at most once, until the connection closes.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues `message` and returns without blocking or calling a handler. A closed connection discards it.
  virtual void send_message(SharedMessage message) = 0;
  void send_message(Bytes message) {
    const auto buffer = std::make_shared<const Bytes>(std::move(message));
    send_message(SharedMessage{buffer, *buffer});
  }

  // Discards queued messages. ConnectionHandler::handle_close follows on the network's thread.
  virtual void close_connection() = 0;

  // Bytes written to the socket, with framing and TLS overhead.
  virtual uint64_t get_sent_byte_count() const = 0;
  // Bytes read from the socket, including those of an incomplete message.
  virtual uint64_t get_received_byte_count() const { return 0; }
  // Bytes written to the socket that the peer's host has not acknowledged yet.
  virtual uint64_t get_outstanding_byte_count() const { return 0; }

  // A closed connection keeps its last phase.
  virtual ConnectionPhase get_phase() const { return ConnectionPhase::kOpen; }

  // False if the connection is closed or in kConnecting, or if sent bytes are outstanding and the peer's host
  // has acknowledged nothing for `timeout`. While it is true, a silent peer is busy or paused, and another
  // connection would only add to its load.
  virtual bool is_host_responsive(Duration /*timeout*/) const { return false; }

  // Whether the oldest unacknowledged byte has timed out and was sent again. Any progress ends this.
  virtual bool is_retransmitting() const { return false; }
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

  // An upper bound on the time for which input of an open connection has waited for this process. Each call
  // starts a measurement for the next one, so the bound is no lower than the interval between calls.
  virtual Duration measure_input_delay() { return {}; }
};

}  // namespace halograph
