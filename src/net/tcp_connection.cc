#include "net/tcp_connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>

namespace halograph {
std::atomic<bool> g_inline = false;
namespace {

using LengthPrefix = uint32_t;

// Small messages share one system call and TLS record up to this size.
constexpr size_t kWriteBatchBytes = size_t{64} << 10;
constexpr size_t kReadBufferBytes = size_t{16} << 10;

bool read_tcp_info(int descriptor, tcp_info& info) {
  socklen_t info_size = sizeof(info);
  return ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size) == 0;
}

}  // namespace

void TcpConnection::send_message(SharedMessage message) {
  check_invariant(message.get_size() <= kMaxMessageBytes, "message size <= kMaxMessageBytes");
  const std::lock_guard lock(mutex_);
  if (!is_closed_ && g_inline && phase_ == ConnectionPhase::kOpen && !is_writing_ && message.get_size() + 4 <= kMaxStartedWriteBytes) {
    Bytes batch;
    batch.reserve(message.get_size() + 4);
    ByteWriter writer(batch);
    writer.write_value(static_cast<LengthPrefix>(message.get_size()));
    writer.write_bytes(message.body);
    writer.write_bytes(message.suffix);
    if (stream_.start_write(batch, descriptor_)) {
      sent_byte_count_ = stream_.get_sent_byte_count();
      stream_.delay_acknowledgments();
      return;
    }
    is_writing_ = true;
    asio::post(*context_, [self = shared_from_this()] {
      asio::co_spawn(*self->context_, self->write_messages(), [self](const std::exception_ptr& exception) {
        if (exception) {
          self->close_connection();
        }
      });
    });
  } else if (!is_closed_) {
    write_queue_.push_back(std::move(message));
    start_writer_if_needed();
  }
}

void TcpConnection::close_connection() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_closed_, true)) {
    return;
  }
  write_queue_.clear();
  asio::post(*context_, [self = shared_from_this()] {
    boost::system::error_code error;
    error = self->stream_.get_socket().close(error);
  });
}

uint64_t TcpConnection::get_received_byte_count() const { return stream_.get_received_byte_count(); }

uint64_t TcpConnection::get_outstanding_byte_count() const {
  const std::lock_guard lock(mutex_);
  int byte_count = 0;
  return !is_closed_ && descriptor_ >= 0 && ::ioctl(descriptor_, SIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

bool TcpConnection::is_host_responsive(Duration timeout) const {
  const std::lock_guard lock(mutex_);
  int outstanding_byte_count = 0;
  tcp_info info{};
  return !is_closed_ && descriptor_ >= 0 && ::ioctl(descriptor_, SIOCOUTQ, &outstanding_byte_count) == 0 &&
         read_tcp_info(descriptor_, info) &&
         (outstanding_byte_count == 0 || std::chrono::milliseconds(info.tcpi_last_ack_recv) < timeout);
}

bool TcpConnection::is_retransmitting() const {
  const std::lock_guard lock(mutex_);
  tcp_info info{};
  return !is_closed_ && descriptor_ >= 0 && read_tcp_info(descriptor_, info) && info.tcpi_retransmits > 0;
}

void TcpConnection::begin_authentication() {
  const std::lock_guard lock(mutex_);
  descriptor_ = stream_.get_socket().native_handle();
  phase_ = ConnectionPhase::kAuthenticating;
}

bool TcpConnection::is_closed() const {
  const std::lock_guard lock(mutex_);
  return is_closed_;
}

asio::awaitable<void> TcpConnection::transfer_messages(ConnectionHandler& handler,
                                                       std::mutex& handler_mutex) {
  sent_byte_count_ = stream_.get_sent_byte_count();
  {
    const std::lock_guard lock(mutex_);
    phase_ = ConnectionPhase::kOpen;
    start_writer_if_needed();
  }
  const std::shared_ptr<Connection> self = shared_from_this();
  std::array<char, kReadBufferBytes> buffer;
  ByteView unread(buffer.data(), 0);
  while (!is_closed()) {
    if (unread.size() < sizeof(LengthPrefix)) {
      const size_t kept_size = unread.size();
      std::memmove(buffer.data(), unread.data(), kept_size);
      const size_t read_size =
          co_await stream_.read_bytes(std::span(buffer).subspan(kept_size), sizeof(LengthPrefix) - kept_size);
      unread = {buffer.data(), kept_size + read_size};
    }
    const auto message_size = ByteReader(unread, "length prefix").read_value<LengthPrefix>();
    if (message_size > kMaxMessageBytes) {
      throw_error(ErrorCode::kCorruption, "message has {} bytes, expected at most {}", message_size,
                  kMaxMessageBytes);
    }
    Bytes message(message_size, '\0');
    const size_t buffered_size = unread.copy(message.data(), message_size, sizeof(LengthPrefix));
    unread.remove_prefix(sizeof(LengthPrefix) + buffered_size);
    if (buffered_size < message_size) {
      co_await stream_.read_bytes(std::span(message).subspan(buffered_size), message_size - buffered_size);
    }
    const std::lock_guard handler_lock(handler_mutex);
    // The handler of another connection may have closed this one in the meantime.
    if (!is_closed()) {
      handler.handle_message(self, std::move(message));
    }
  }
}

void TcpConnection::start_writer_if_needed() {
  if (phase_ != ConnectionPhase::kOpen || write_queue_.empty() || std::exchange(is_writing_, true)) {
    return;
  }
  // co_spawn may run the coroutine inline, which must not happen while mutex_ is held.
  asio::post(*context_, [self = shared_from_this()] {
    asio::co_spawn(*self->context_, self->write_messages(), [self](const std::exception_ptr& exception) {
      if (exception) {
        self->close_connection();
      }
    });
  });
}

bool TcpConnection::take_write_batch(Bytes& batch) {
  batch.clear();
  const std::lock_guard lock(mutex_);
  for (; !write_queue_.empty() && batch.size() < kWriteBatchBytes; write_queue_.pop_front()) {
    const SharedMessage& message = write_queue_.front();
    batch.reserve(batch.size() + sizeof(LengthPrefix) + message.get_size());
    ByteWriter writer(batch);
    writer.write_value(static_cast<LengthPrefix>(message.get_size()));
    writer.write_bytes(message.body);
    writer.write_bytes(message.suffix);
  }
  is_writing_ = !batch.empty();
  return is_writing_;
}

asio::awaitable<void> TcpConnection::write_messages() {
  co_await stream_.write_bytes({});
  Bytes batch;
  while (take_write_batch(batch)) {
    co_await stream_.write_bytes(batch);
    sent_byte_count_ = stream_.get_sent_byte_count();
  }
  stream_.delay_acknowledgments();
}

}  // namespace halograph
