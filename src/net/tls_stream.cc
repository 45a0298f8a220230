#include "net/tls_stream.h"

#include <openssl/err.h>
#include <poll.h>

#include "net/handshake_queue.h"

namespace halograph {
namespace {

// In each direction: five records, which hold a batch of small messages or one chunk of a replica.
constexpr size_t kBufferBytes = size_t{81} << 10;

boost::system::error_code take_tls_error() {
  const auto code = static_cast<int>(ERR_get_error());
  return code != 0 ? boost::system::error_code(code, asio::error::get_ssl_category())
                   : make_error_code(asio::error::eof);
}

bool has_peer_closed(asio::ip::tcp::socket& socket) {
  pollfd request{.fd = socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace

TlsStream::TlsStream(asio::ip::tcp::socket& socket, asio::ssl::context& context)
    : socket_(socket), session_(SSL_new(context.native_handle()), SSL_free), socket_end_(nullptr, BIO_free) {
  BIO* session_end = nullptr;
  BIO* socket_end = nullptr;
  if (!session_ || BIO_new_bio_pair(&session_end, kBufferBytes, &socket_end, kBufferBytes) != 1) {
    throw std::bad_alloc();
  }
  socket_end_.reset(socket_end);
  SSL_set_bio(session_.get(), session_end, session_end);
}

asio::awaitable<void> TlsStream::perform_handshake(asio::ssl::stream_base::handshake_type role) {
  SSL* session = session_.get();
  auto& queue = asio::use_service<HandshakeQueue>(socket_.get_executor().context());
  const Instant start_time = get_system_runtime().get_time();
  while (true) {
    co_await queue.wait_for_admission(start_time);
    // A connection that was abandoned in the queue costs no signature. A later close may follow an alert.
    if (!socket_.is_open() || (get_sent_byte_count() == 0 && has_peer_closed(socket_))) {
      throw boost::system::system_error(asio::error::eof);
    }
    ERR_clear_error();
    const int status = SSL_get_error(
        session, role == asio::ssl::stream_base::server ? SSL_accept(session) : SSL_connect(session));
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ && status != SSL_ERROR_WANT_WRITE) {
      const boost::system::error_code error = take_tls_error();
      co_await send_records();  // The alert tells the peer that it was rejected.
      throw boost::system::system_error(error);
    }
    co_await send_records();
    if (status == SSL_ERROR_NONE) {
      co_return;
    }
    if (status == SSL_ERROR_WANT_READ) {
      co_await receive_records();
    }
  }
}

asio::awaitable<size_t> TlsStream::read_bytes(std::span<char> buffer, size_t min_byte_count) {
  size_t read_byte_count = 0;
  while (read_byte_count < min_byte_count) {
    const std::span<char> remainder = buffer.subspan(read_byte_count);
    std::unique_lock lock(mutex_);
    ERR_clear_error();
    if (size_t count = 0; SSL_read_ex(session_.get(), remainder.data(), remainder.size(), &count) == 1) {
      read_byte_count += count;
    } else if (SSL_get_error(session_.get(), 0) == SSL_ERROR_WANT_READ) {
      lock.unlock();
      co_await receive_records();
    } else {
      throw boost::system::system_error(take_tls_error());
    }
  }
  co_return read_byte_count;
}

// OpenSSL continues an incomplete write when it is called again with the same arguments.
asio::awaitable<void> TlsStream::write_bytes(ByteView bytes) {
  if (bytes.empty()) {
    co_await send_records();
  }
  for (bool is_complete = bytes.empty(); !is_complete;) {
    size_t count = 0;
    ERR_clear_error();
    is_complete = SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &count) == 1;
    if (!is_complete && SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_WRITE) {
      throw boost::system::system_error(take_tls_error());
    }
    co_await send_records(is_complete ? 0 : MSG_MORE);
  }
}

bool TlsStream::start_write(ByteView bytes, int descriptor) {
  std::unique_lock lock(mutex_);
  ERR_clear_error();
  if (size_t count = 0; SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &count) != 1) {
    throw boost::system::system_error(take_tls_error());
  }
  char* records = nullptr;
  const int count = BIO_nread0(socket_end_.get(), &records);
  if (const ssize_t sent_count = ::send(descriptor, records, count, MSG_DONTWAIT | MSG_NOSIGNAL); sent_count > 0) {
    BIO_nread(socket_end_.get(), &records, static_cast<int>(sent_count));
  }
  return BIO_ctrl_pending(socket_end_.get()) == 0;
}

// The session has consumed the whole buffer, so all of it is free.
asio::awaitable<void> TlsStream::receive_records() {
  char* space = nullptr;
  std::unique_lock lock(mutex_);
  const int capacity = BIO_nwrite0(socket_end_.get(), &space);
  lock.unlock();
  check_invariant(capacity > 0, "the buffer of received records has space");
  const size_t count = co_await socket_.async_read_some(asio::buffer(space, capacity), asio::use_awaitable);
  lock.lock();
  BIO_nwrite(socket_end_.get(), &space, static_cast<int>(count));
  received_byte_count_ += count;
}

asio::awaitable<void> TlsStream::send_records(asio::socket_base::message_flags flags) {
  while (BIO_ctrl_pending(socket_end_.get()) > 0) {
    char* records = nullptr;
    const int count = BIO_nread0(socket_end_.get(), &records);
    const size_t sent_count =
        co_await socket_.async_send(asio::buffer(records, count), flags, asio::use_awaitable);
    BIO_nread(socket_end_.get(), &records, static_cast<int>(sent_count));
  }
}

}  // namespace halograph
