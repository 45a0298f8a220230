// TLS on a TCP socket, with several records per system call. Asio's stream makes one call per record.
#pragma once

// Boost 1.81's awaitable.hpp uses std::exchange without including its header.
#include <utility>

#include <atomic>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>
#include <mutex>
#include <span>

#include "common/bytes.h"

namespace halograph {

namespace asio = boost::asio;

// The most bytes that start_write accepts.
constexpr size_t kMaxStartedWriteBytes = size_t{80} << 10;

// Methods throw boost::system::system_error, in Asio's SSL category if TLS itself fails. After the handshake,
// one read and one write may overlap. `socket` must outlive the stream.
class TlsStream {
 public:
  TlsStream(asio::ip::tcp::socket& socket, asio::ssl::context& context);

  asio::awaitable<void> perform_handshake(asio::ssl::stream_base::handshake_type role);

  // Reads at least `min_byte_count` bytes, and returns how many.
  asio::awaitable<size_t> read_bytes(std::span<char> buffer, size_t min_byte_count);
  asio::awaitable<void> write_bytes(ByteView bytes);
  // A write on any thread, without blocking. Returns false if the socket has not taken all records. The next
  // write must then be write_bytes, which sends them.
  bool start_write(ByteView bytes, int descriptor);

  // With the records' overhead and the handshake.
  uint64_t get_sent_byte_count() const { return BIO_number_written(SSL_get_wbio(session_.get())); }
  // Thread-safe.
  uint64_t get_received_byte_count() const { return received_byte_count_; }

 private:
  asio::awaitable<void> receive_records();
  // With MSG_MORE, the kernel fills the last packet from the next call.
  asio::awaitable<void> send_records(asio::socket_base::message_flags flags = 0);

  asio::ip::tcp::socket& socket_;
  std::mutex mutex_;  // of the next two members, between a read and start_write
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  // One end of a pair of buffers. session_ owns the other.
  std::unique_ptr<BIO, decltype(&BIO_free)> socket_end_;
  std::atomic<uint64_t> received_byte_count_ = 0;
};

}  // namespace halograph
