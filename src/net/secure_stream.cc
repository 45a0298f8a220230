#include "net/secure_stream.h"

#include <netinet/tcp.h>

#include <boost/asio/write.hpp>

#include "common/checksum.h"
#include "common/files.h"
#include "common/hmac.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr ByteView kProtocolMagic = "halograph/1\n";
constexpr size_t kNonceBytes = 16;
constexpr size_t kProofBytes = 32;
// Keep-alive probes release the descriptors of connections whose peer has vanished.
constexpr int kKeepAliveIdleSeconds = 120;
constexpr int kKeepAliveIntervalSeconds = 20;

bool is_loopback_address(const asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return make_address_v4(asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return address.is_loopback();
}

void set_tcp_option(asio::ip::tcp::socket& socket, int option, int value) {
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof(value));
}

void check_proof(ByteView received, ByteView expected) {
  if (!is_equal_secret(received, expected)) {
    throw_error(ErrorCode::kPermissionDenied, "the peer has the credentials of another cluster");
  }
}

}  // namespace

StreamCredentials::StreamCredentials(std::filesystem::path directory)
    : directory_(std::move(directory)), secret_(read_file(get_credential_paths(directory_).secret)) {
  if (secret_.size() < kProofBytes) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} bytes, expected at least {}; copy it again",
                get_credential_paths(directory_).secret.native(), secret_.size(), kProofBytes);
  }
}

asio::ssl::context& StreamCredentials::get_tls_context() {
  const std::lock_guard lock(mutex_);
  if (!tls_context_) {
    const CredentialPaths paths = get_credential_paths(directory_);
    asio::ssl::context context(asio::ssl::context::tlsv13);
    try {
      context.add_certificate_authority(asio::buffer(read_file(paths.authority_certificate)));
      context.use_certificate(asio::buffer(read_file(paths.node_certificate)), asio::ssl::context::pem);
      context.use_private_key(asio::buffer(read_file(paths.node_key)), asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::kInvalidArgument, "{} holds an invalid PEM file: {}", directory_.native(),
                  error.what());
    }
    context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    SSL_CTX* handle = context.native_handle();
    // A worker's certificate is for servers only, which keeps it out of etcd.
    SSL_CTX_set_purpose(handle, X509_PURPOSE_SSL_SERVER);
    // A wrong clock must not exclude a worker.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_NO_CHECK_TIME);
    SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256");
    // Both ends have the authority's certificate, and decoding a second copy would slow each handshake.
    SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
    SSL_CTX_set_num_tickets(handle, 0);
    tls_context_ = std::move(context);
  }
  return *tls_context_;
}

asio::awaitable<void> SecureStream::authenticate_as_client(StreamCredentials& credentials, Service service) {
  co_await start_session(credentials, asio::ssl::stream_base::client);
  Bytes transcript = Bytes(kProtocolMagic) + static_cast<char>(service) + generate_random_bytes(kNonceBytes);
  co_await write_bytes(transcript);
  const Bytes reply = co_await read_field(kNonceBytes + kProofBytes);
  transcript += reply.substr(0, kNonceBytes);
  check_proof(reply.substr(kNonceBytes), compute_proof(credentials, "server", transcript));
  const Bytes proof = compute_proof(credentials, "client", transcript);
  co_await write_bytes(proof);
}

asio::awaitable<Service> SecureStream::authenticate_as_server(StreamCredentials& credentials) {
  co_await start_session(credentials, asio::ssl::stream_base::server);
  Bytes transcript = co_await read_field(kProtocolMagic.size());
  if (transcript != kProtocolMagic) {
    throw_error(ErrorCode::kPermissionDenied, "the peer uses another protocol or protocol version");
  }
  const Bytes request = co_await read_field(sizeof(Service) + kNonceBytes);
  const Bytes nonce = generate_random_bytes(kNonceBytes);
  transcript += request + nonce;
  const Bytes reply = nonce + compute_proof(credentials, "server", transcript);
  co_await write_bytes(reply);
  const Bytes proof = co_await read_field(kProofBytes);
  check_proof(proof, compute_proof(credentials, "client", transcript));
  co_return static_cast<Service>(request[0]);
}

asio::awaitable<size_t> SecureStream::read_bytes(std::span<char> buffer, size_t min_byte_count) {
  return tls_stream_ ? tls_stream_->read_bytes(buffer, min_byte_count)
                     : read_plain_bytes(buffer, min_byte_count);
}

asio::awaitable<size_t> SecureStream::read_plain_bytes(std::span<char> buffer, size_t min_byte_count) {
  size_t read_byte_count = 0;
  while (read_byte_count < min_byte_count) {
    const size_t count = co_await socket_.async_read_some(
        asio::buffer(buffer.data(), buffer.size()) + read_byte_count, asio::use_awaitable);
    read_byte_count += count;
    plain_received_byte_count_ += count;
  }
  co_return read_byte_count;
}

asio::awaitable<void> SecureStream::write_bytes(ByteView bytes) {
  if (tls_stream_) {
    co_await tls_stream_->write_bytes(bytes);
  } else {
    const Bytes unsent_bytes = std::exchange(plain_unsent_bytes_, {});
    const std::array buffers = {asio::buffer(ByteView(unsent_bytes)), asio::buffer(bytes)};
    plain_sent_byte_count_ += co_await asio::async_write(socket_, buffers, asio::use_awaitable);
  }
}

bool SecureStream::start_write(ByteView bytes, int descriptor) {
  if (tls_stream_) {
    return tls_stream_->start_write(bytes, descriptor);
  }
  const size_t sent_count = std::max<ssize_t>(::send(descriptor, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0);
  plain_sent_byte_count_ += sent_count;
  plain_unsent_bytes_ = bytes.substr(sent_count);
  return plain_unsent_bytes_.empty();
}

void SecureStream::delay_acknowledgments() { set_tcp_option(socket_, TCP_QUICKACK, 0); }

uint64_t SecureStream::get_sent_byte_count() const {
  return tls_stream_ ? tls_stream_->get_sent_byte_count() : plain_sent_byte_count_;
}

uint64_t SecureStream::get_received_byte_count() const {
  return has_tls_stream_ ? tls_stream_->get_received_byte_count() : plain_received_byte_count_.load();
}

asio::awaitable<void> SecureStream::start_session(StreamCredentials& credentials,
                                                  asio::ssl::stream_base::handshake_type role) {
  socket_.set_option(asio::ip::tcp::no_delay(true));
  socket_.set_option(asio::socket_base::keep_alive(true));
  set_tcp_option(socket_, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_tcp_option(socket_, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  const auto server =
      role == asio::ssl::stream_base::server ? socket_.local_endpoint() : socket_.remote_endpoint();
  if (is_loopback_address(server.address())) {
    bound_server_port_ = server.port();
    co_return;
  }
  tls_stream_.emplace(socket_, credentials.get_tls_context());
  has_tls_stream_ = true;
  co_await tls_stream_->perform_handshake(role);
}

asio::awaitable<Bytes> SecureStream::read_field(size_t byte_count) {
  Bytes field(byte_count, '\0');
  co_await read_bytes(field, byte_count);
  co_return field;
}

Bytes SecureStream::compute_proof(const StreamCredentials& credentials, ByteView role,
                                  ByteView transcript) const {
  return compute_hmac(credentials.get_secret(),
                      fmt::format("{} {} {}", role, bound_server_port_, transcript));
}

}  // namespace halograph
