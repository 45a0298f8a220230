// Length-prefixed messages on a SecureStream.
#pragma once

#include "net/secure_stream.h"

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <mutex>

namespace halograph {

// The methods of Connection are thread-safe. The others run on the thread of `context`.
class TcpConnection final : public Connection, public std::enable_shared_from_this<TcpConnection> {
 public:
  // Shares `context` because users may keep a connection after its Network is gone.
  TcpConnection(std::shared_ptr<asio::io_context> context, asio::ip::tcp::socket socket)
      : context_(std::move(context)), stream_(std::move(socket)) {}

  using Connection::send_message;
  void send_message(SharedMessage message) override;
  void close_connection() override;
  uint64_t get_sent_byte_count() const override { return sent_byte_count_; }
  uint64_t get_received_byte_count() const override;
  uint64_t get_outstanding_byte_count() const override;
  ConnectionPhase get_phase() const override { return phase_; }
  bool is_host_responsive(Duration timeout) const override;
  bool is_retransmitting() const override;

  asio::io_context& get_context() const { return *context_; }
  SecureStream& get_stream() { return stream_; }
  bool is_closed() const;

  // Call it once the socket is connected.
  void begin_authentication();

  // After authentication: starts writing queued messages, and passes received ones to `handler`, with
  // `handler_mutex` held. Ends by throwing when the stream breaks or closes.
  asio::awaitable<void> transfer_messages(ConnectionHandler& handler, std::mutex& handler_mutex);

 private:
  void start_writer_if_needed();  // Requires mutex_.
  bool take_write_batch(Bytes& batch);
  asio::awaitable<void> write_messages();

  std::shared_ptr<asio::io_context> context_;
  SecureStream stream_;
  std::atomic<uint64_t> sent_byte_count_ = 0;
  std::atomic<ConnectionPhase> phase_ = ConnectionPhase::kConnecting;

  mutable std::mutex mutex_;
  std::deque<SharedMessage> write_queue_;
  int descriptor_ = -1;  // of the connected socket; valid until is_closed_
  bool is_writing_ = false;
  bool is_closed_ = false;
};

}  // namespace halograph
