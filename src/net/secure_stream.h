// A TCP stream between two processes that have proved their membership of the cluster.
#pragma once

#include "net/tls_stream.h"

#include <filesystem>
#include <mutex>
#include <optional>
#include <span>

#include "net/network.h"

namespace halograph {

// The cluster secret and the TLS settings. Thread-safe.
class StreamCredentials {
 public:
  explicit StreamCredentials(std::filesystem::path directory);

  const Bytes& get_secret() const { return secret_; }

  // Loaded at first use, because a loopback cluster never needs it.
  asio::ssl::context& get_tls_context();

 private:
  std::filesystem::path directory_;
  Bytes secret_;
  std::mutex mutex_;
  std::optional<asio::ssl::context> tls_context_;
};

// Off loopback, a mutual TLS handshake comes first. Then both ends prove knowledge of the secret:
//
//   client: protocol magic, service, client nonce
//   server: server nonce, HMAC(secret, "server", transcript)
//   client: HMAC(secret, "client", transcript)
//
// The authenticate methods throw Error(kPermissionDenied) for a wrong proof or an unknown protocol, and every
// method throws boost::system::system_error for a broken stream. One read and one write may overlap.
class SecureStream {
 public:
  explicit SecureStream(asio::ip::tcp::socket socket) : socket_(std::move(socket)) {}

  asio::ip::tcp::socket& get_socket() { return socket_; }

  asio::awaitable<void> authenticate_as_client(StreamCredentials& credentials, Service service);
  asio::awaitable<Service> authenticate_as_server(StreamCredentials& credentials);

  // Reads at least `min_byte_count` bytes, and returns how many.
  asio::awaitable<size_t> read_bytes(std::span<char> buffer, size_t min_byte_count);
  asio::awaitable<void> write_bytes(ByteView bytes);
  // As in TlsStream. `descriptor` is the socket's.
  bool start_write(ByteView bytes, int descriptor);
  // Lets the acknowledgment of the peer's reply wait for the next write, which saves its packet. The kernel
  // ends this mode whenever such a wait times out.
  void delay_acknowledgments();

  uint64_t get_sent_byte_count() const;
  // Thread-safe.
  uint64_t get_received_byte_count() const;

 private:
  asio::awaitable<void> start_session(StreamCredentials& credentials,
                                      asio::ssl::stream_base::handshake_type role);
  asio::awaitable<size_t> read_plain_bytes(std::span<char> buffer, size_t min_byte_count);
  asio::awaitable<Bytes> read_field(size_t byte_count);
  Bytes compute_proof(const StreamCredentials& credentials, ByteView role, ByteView transcript) const;

  asio::ip::tcp::socket socket_;
  std::optional<TlsStream> tls_stream_;
  // Without TLS the proofs cover the server's port, so that a process on another port cannot relay them.
  uint16_t bound_server_port_ = 0;
  std::atomic<bool> has_tls_stream_ = false;  // for other threads
  Bytes plain_unsent_bytes_;
  uint64_t plain_sent_byte_count_ = 0;
  std::atomic<uint64_t> plain_received_byte_count_ = 0;
};

}  // namespace halograph
