#include "net/tcp_network.h"

#include "net/tcp_connection.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <map>
#include <set>

#include "common/host_resolver.h"
#include "common/runtime.h"
#include "net/address.h"

namespace halograph {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

// A handshake ends after this long without progress.
constexpr auto kHandshakeTimeout = 10s;
// Above the steps of a handshake. It bounds the time of a client that sends single bytes.
constexpr int kMaxHandshakeExtensionCount = 6;
constexpr auto kAcceptRetryDelay = 100ms;
constexpr int kMaxAcceptsPerRound = 64;
// Beyond this count the oldest unauthenticated connection is closed, so idle ones cannot exclude real peers.
constexpr size_t kMaxPendingHandshakes = 4096;

void set_close_on_exec(int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

// A step sends short bursts to peers that are computing and acknowledge late. BBR, the default on some
// systems, takes that for a slow link and spreads a frame over a whole step (journal/congestion-control.md).
// Reno is permitted to every user. Accepted sockets inherit the listener's choice.
void select_congestion_control(int descriptor) {
  for (const std::string_view name : {"cubic", "reno"}) {
    if (::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) {
      return;
    }
  }
}

// When all peers send at once, some lose their last packets, and the round waits for TCP's retransmission
// timeout of at least 200 ms (journal/time-outside-steps.md). Acknowledgments must then be delayed for less
// than the new minimum, yet long enough to join the next message (journal/cost-beyond-bytes.md). Kernels
// before Linux 6.15 refuse both options and keep their defaults.
void shorten_retransmission_timeout(int descriptor) {
  constexpr int kMinTimeoutOption = 45;              // TCP_RTO_MIN_US
  constexpr int kMaxAcknowledgmentDelayOption = 46;  // TCP_DELACK_MAX_US
  for (const auto& [option, microseconds] :
       {std::pair(kMinTimeoutOption, 60'000), std::pair(kMaxAcknowledgmentDelayOption, 40'000)}) {
    ::setsockopt(descriptor, IPPROTO_TCP, option, &microseconds, sizeof(microseconds));
  }
}

// A control connection carries too little for fast retransmission. If each loss doubled its timeout, four
// in a row on a full link would look like a failed worker (journal/cold-start.md).
void limit_retransmission_backoff(int descriptor) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &is_enabled, sizeof(is_enabled));
  // Since Linux 6.15. The kernel derives a connection's lifetime from it, unless that is set too.
  constexpr int kMaxTimeoutOption = 44;  // TCP_RTO_MAX_MS
  const int max_timeout_milliseconds = 2'000;
  const int lifetime_milliseconds = 300'000;
  if (::setsockopt(descriptor, IPPROTO_TCP, kMaxTimeoutOption, &max_timeout_milliseconds, sizeof(int)) == 0) {
    ::setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &lifetime_milliseconds, sizeof(int));
  }
}

void configure_socket(int descriptor) {
  set_close_on_exec(descriptor);
  select_congestion_control(descriptor);
  shorten_retransmission_timeout(descriptor);
}

// Closes a connection whose handshake makes no progress, until it is destroyed. The completion of another
// handshake is progress too, because they queue for the CPU, and a repetition would join the end of the
// queue. Used on the connection's thread.
class HandshakeTimer {
 public:
  HandshakeTimer(TcpConnection& connection, const std::atomic<uint64_t>& completed_handshake_count)
      : connection_(connection),
        completed_handshake_count_(completed_handshake_count),
        timer_(std::make_shared<asio::steady_timer>(connection.get_context())) {
    start_timeout(kMaxHandshakeExtensionCount);
  }

 private:
  std::pair<ConnectionPhase, uint64_t> get_progress() const {
    const SecureStream& stream = connection_.get_stream();
    return {connection_.get_phase(),
            stream.get_received_byte_count() + stream.get_sent_byte_count() + completed_handshake_count_};
  }

  void start_timeout(int extension_count) {
    timer_->expires_after(kHandshakeTimeout);
    timer_->async_wait(
        [=, this, timer = std::weak_ptr(timer_), progress = get_progress()](boost::system::error_code) {
          if (timer.expired()) {
            return;
          }
          if (extension_count > 0 && get_progress() != progress) {
            start_timeout(extension_count - 1);
          } else {
            connection_.close_connection();
          }
        });
  }

  TcpConnection& connection_;
  const std::atomic<uint64_t>& completed_handshake_count_;
  std::shared_ptr<asio::steady_timer> timer_;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(const TcpNetworkOptions& options)
      : credentials_(options.credentials_directory),
        threads_(options.thread_count + 1),
        acceptor_(*threads_.at(0).context) {
    const HostPort listen_address = parse_address(options.listen_address);
    if (!is_loopback_host(listen_address.host)) {
      credentials_.get_tls_context();  // Reports invalid files at start-up.
    }
    try {
      const tcp::endpoint endpoint =
          *tcp::resolver(acceptor_.get_executor())
               .resolve(listen_address.host, std::to_string(listen_address.port), {})
               .begin();
      acceptor_ = tcp::acceptor(acceptor_.get_executor(), endpoint);
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::kIo, "cannot listen on {}: {}", options.listen_address, error.code().message());
    }
    configure_socket(acceptor_.native_handle());
    acceptor_.non_blocking(true);
    address_ =
        format_address({options.advertised_host.empty() ? listen_address.host : options.advertised_host,
                        acceptor_.local_endpoint().port()});
    asio::co_spawn(acceptor_.get_executor(), accept_connections(), asio::detached);
    for (NetworkThread& thread : threads_) {
      thread.thread = get_system_runtime().start_thread("network", [&thread] { thread.context->run(); });
    }
  }

  ~TcpNetwork() override {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    asio::post(acceptor_.get_executor(), [this] { acceptor_.close(); });
    for (const auto& connection : connections_) {
      connection->close_connection();
    }
    // Until then, the acceptor or a handler may give any thread a new connection.
    idle_condition_.wait(lock, [this] { return !is_accepting_ && connections_.empty(); });
    lock.unlock();
    for (NetworkThread& thread : threads_) {
      thread.work_guard.reset();
      thread.thread.reset();
    }
  }

  std::string get_address() const override { return address_; }

  void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) override {
    const std::lock_guard lock(mutex_);
    service_handlers_[service].swap(handler);
  }

  std::shared_ptr<Connection> open_connection(const std::string& address, Service service,
                                              std::shared_ptr<ConnectionHandler> handler) override {
    const std::shared_ptr<asio::io_context>& context =
        service == Service::kControl ? threads_.back().context : select_context();
    auto connection = std::make_shared<TcpConnection>(context, tcp::socket(*context));
    start_connection(connection, Target{address, service}, handler);
    return connection;
  }

  Duration measure_input_delay() override {
    const Instant now = get_system_runtime().get_time();
    Duration delay{};
    for (NetworkThread& thread : threads_) {
      delay = std::max(delay, now - thread.processed_input_time.load());
      // Between the two handlers, the event loop polls the sockets.
      asio::post(*thread.context, [&thread, now] {
        asio::post(*thread.context, [&thread, now] { thread.processed_input_time = now; });
      });
    }
    return delay;
  }

 private:
  struct Target {
    std::string address;
    Service service;
  };

  struct NetworkThread {
    std::shared_ptr<asio::io_context> context = std::make_shared<asio::io_context>(1);
    asio::executor_work_guard<asio::io_context::executor_type> work_guard{context->get_executor()};
    std::atomic<Instant> processed_input_time = get_system_runtime().get_time();
    std::unique_ptr<Thread> thread;
  };

  const std::shared_ptr<asio::io_context>& select_context() {
    return threads_[next_thread_index_++ % (threads_.size() - 1)].context;
  }

  void start_connection(const std::shared_ptr<TcpConnection>& connection, const std::optional<Target>& target,
                        const std::shared_ptr<ConnectionHandler>& handler) {
    const std::lock_guard lock(mutex_);
    connections_.insert(connection);
    if (is_stopping_) {
      connection->close_connection();
    }
    asio::post(connection->get_context(), [=, this] {
      asio::co_spawn(connection->get_context(), run_connection(connection, target, handler), asio::detached);
    });
  }

  std::shared_ptr<ConnectionHandler> get_service_handler(Service service) {
    const std::lock_guard lock(mutex_);
    return service_handlers_[service];
  }

  asio::awaitable<void> accept_connections() {
    uint64_t accept_count = 0;
    while (acceptor_.is_open()) {
      boost::system::error_code error;
      const std::shared_ptr<asio::io_context>& context = select_context();
      tcp::socket socket(*context);
      // An asynchronous accept takes a whole round of the event loop, even if a connection is waiting.
      const bool should_yield = ++accept_count % kMaxAcceptsPerRound == 0;
      if (should_yield || acceptor_.accept(socket, error)) {
        co_await acceptor_.async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
      }
      if (!error) {
        set_close_on_exec(socket.native_handle());
        start_connection(std::make_shared<TcpConnection>(context, std::move(socket)), std::nullopt, nullptr);
      } else if (acceptor_.is_open()) {
        spdlog::warn("accept on {} failed: {}", address_, error.message());
        asio::steady_timer timer(acceptor_.get_executor(), kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
      }
    }
    const std::lock_guard lock(mutex_);
    is_accepting_ = false;
    idle_condition_.notify_all();
  }

  // Tries each address of the host.
  asio::awaitable<void> connect_socket(TcpConnection& connection, HostPort address) {
    std::optional<std::vector<std::string>> hosts = poll_host_addresses(address.host);
    // Most lookups end within the first interval.
    for (Duration interval = kLookupPollInterval; !hosts; interval = std::min<Duration>(2 * interval, 50ms)) {
      asio::steady_timer timer(connection.get_context(), interval);
      co_await timer.async_wait(asio::use_awaitable);
      hosts = connection.is_closed() ? std::vector<std::string>() : poll_host_addresses(address.host);
    }
    boost::system::error_code error = asio::error::host_not_found;
    for (const std::string& host : *hosts) {
      const tcp::endpoint endpoint(asio::ip::make_address(host), address.port);
      if (connection.is_closed()) {
        throw boost::system::system_error(asio::error::operation_aborted);
      }
      tcp::socket& socket = connection.get_stream().get_socket();
      socket = tcp::socket(connection.get_context(), endpoint.protocol());
      configure_socket(socket.native_handle());
      // Lets a restarted node listen on a port that an outgoing connection has taken in the meantime.
      socket.set_option(tcp::socket::reuse_address(true));
      co_await socket.async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
      if (!error && socket.local_endpoint() == endpoint) {
        error =
            asio::error::connection_refused;  // TCP connected the socket to itself: nothing listens there.
      }
      if (!error) {
        co_return;
      }
    }
    throw boost::system::system_error(error);
  }

  uint64_t add_pending_handshake(const std::shared_ptr<TcpConnection>& connection) {
    const std::lock_guard lock(mutex_);
    pending_handshakes_.emplace(next_handshake_index_, connection);
    if (pending_handshakes_.size() > kMaxPendingHandshakes) {
      pending_handshakes_.extract(pending_handshakes_.begin()).mapped()->close_connection();
    }
    return next_handshake_index_++;
  }

  // Returns the handler of the service that the peer of an accepted connection asks for, or null.
  asio::awaitable<std::shared_ptr<ConnectionHandler>> authenticate_peer(
      std::shared_ptr<TcpConnection> connection) {
    const uint64_t handshake_index = add_pending_handshake(connection);
    const std::shared_ptr<void> erase_on_exit(nullptr, [=, this](void*) {
      const std::lock_guard lock(mutex_);
      pending_handshakes_.erase(handshake_index);
    });
    const Service service = co_await connection->get_stream().authenticate_as_server(credentials_);
    if (service == Service::kControl) {
      limit_retransmission_backoff(connection->get_stream().get_socket().native_handle());
    }
    co_return get_service_handler(service);
  }

  // The whole life of a connection. An accepted one has neither a target nor a handler yet.
  asio::awaitable<void> run_connection(std::shared_ptr<TcpConnection> connection,
                                       std::optional<Target> target,
                                       std::shared_ptr<ConnectionHandler> handler) {
    std::optional<HandshakeTimer> handshake_timer(std::in_place, *connection, completed_handshake_count_);
    std::mutex& handler_mutex =
        target && target->service == Service::kControl ? control_handler_mutex_ : handler_mutex_;
    CloseReason reason = CloseReason::kBroken;
    try {
      if (target) {
        co_await connect_socket(*connection, parse_address(target->address));
        connection->begin_authentication();
        if (target->service == Service::kProbe) {
          throw boost::system::system_error(asio::error::eof);
        }
        if (target->service == Service::kControl) {
          limit_retransmission_backoff(connection->get_stream().get_socket().native_handle());
        }
        co_await connection->get_stream().authenticate_as_client(credentials_, target->service);
      } else {
        connection->begin_authentication();
        handler = co_await authenticate_peer(connection);
      }
      handshake_timer.reset();
      ++completed_handshake_count_;
      if (handler) {
        co_await connection->transfer_messages(*handler, handler_mutex);
      }
    } catch (const boost::system::system_error& error) {
      if (error.code() == asio::error::connection_refused) {
        reason = CloseReason::kRefused;
      } else if (error.code().category() == asio::error::get_ssl_category()) {
        reason = CloseReason::kRejected;
      }
    } catch (const std::exception& exception) {
      const auto* error = dynamic_cast<const Error*>(&exception);
      if (error != nullptr && error->get_code() == ErrorCode::kPermissionDenied) {
        reason = CloseReason::kRejected;
      }
      // Strangers must not be able to fill the log.
      if (handler) {
        spdlog::warn("closing the connection with {}: {}", target ? target->address : "a peer",
                     exception.what());
      }
    }
    connection->close_connection();
    if (handler) {
      const std::lock_guard handler_lock(handler_mutex);
      handler->handle_close(connection, reason);
    }
    const std::lock_guard lock(mutex_);
    connections_.erase(connection);
    idle_condition_.notify_all();
  }

  StreamCredentials credentials_;
  std::vector<NetworkThread> threads_;  // the last one is for outgoing control connections
  std::atomic<size_t> next_thread_index_ = 0;
  std::atomic<uint64_t> completed_handshake_count_ = 0;
  tcp::acceptor acceptor_;  // used on the first thread only
  std::string address_;
  // One of these is held during every call of a handler.
  std::mutex handler_mutex_;
  std::mutex control_handler_mutex_;

  std::mutex mutex_;
  std::condition_variable idle_condition_;
  bool is_accepting_ = true;
  bool is_stopping_ = false;
  std::map<Service, std::shared_ptr<ConnectionHandler>> service_handlers_;
  std::set<std::shared_ptr<TcpConnection>> connections_;
  std::map<uint64_t, std::shared_ptr<TcpConnection>> pending_handshakes_;
  uint64_t next_handshake_index_ = 0;
};

}  // namespace

std::unique_ptr<Network> make_tcp_network(const TcpNetworkOptions& options) {
  return std::make_unique<TcpNetwork>(options);
}

}  // namespace halograph
