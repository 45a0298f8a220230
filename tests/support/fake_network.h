// Connections without a peer, whose state a test sets and whose messages it reads. Not thread-safe.
#pragma once

#include <vector>

#include "net/network.h"

namespace halograph {

struct FakeConnection final : Connection {
  void send_message(SharedMessage message) override { messages.push_back(message.copy_bytes()); }
  void close_connection() override { is_closed = true; }
  uint64_t get_sent_byte_count() const override { return 0; }
  uint64_t get_received_byte_count() const override { return received_byte_count; }
  uint64_t get_outstanding_byte_count() const override { return outstanding_byte_count; }
  ConnectionPhase get_phase() const override { return phase; }
  bool is_host_responsive(Duration /*timeout*/) const override { return is_responsive; }
  bool is_retransmitting() const override { return has_timed_out; }

  std::vector<Bytes> messages;
  uint64_t received_byte_count = 0;
  uint64_t outstanding_byte_count = 0;
  ConnectionPhase phase = ConnectionPhase::kOpen;
  bool is_responsive = true;
  bool has_timed_out = false;
  bool is_closed = false;
};

struct FakeNetwork final : Network {
  std::string get_address() const override { return "127.0.0.1:1"; }
  void set_service_handler(Service /*service*/, std::shared_ptr<ConnectionHandler> /*handler*/) override {}
  std::shared_ptr<Connection> open_connection(const std::string& /*address*/, Service /*service*/,
                                              std::shared_ptr<ConnectionHandler> handler) override {
    last_handler = std::move(handler);
    return connections.emplace_back(std::make_shared<FakeConnection>());
  }
  Duration measure_input_delay() override { return get_input_delay(); }

  std::function<Duration()> get_input_delay = [] { return Duration{}; };
  std::vector<std::shared_ptr<FakeConnection>> connections;
  std::shared_ptr<ConnectionHandler> last_handler;
};

}  // namespace halograph
