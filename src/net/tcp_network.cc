#include "net/tcp_network.h"

#include "net/tcp_connection.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <set>

#include "common/runtime.h"
#include "net/address.h"

namespace halograph {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr auto kHandshakeTimeout = 10s;
constexpr auto kAcceptRetryDelay = 100ms;
// Beyond this count the oldest unauthenticated connection is closed, so idle ones cannot exclude real peers.
constexpr size_t kMaxPendingHandshakes = 4096;

void set_close_on_exec(int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

// A step sends short bursts to peers that are computing and acknowledge late. BBR, the default on some
// systems, takes that for a slow link and paces a frame over a whole step (journal/congestion-control.md).
// Reno is permitted to every user. Accepted sockets inherit the listener's choice.
void select_congestion_control(int descriptor) {
  for (const std::string_view name : {"cubic", "reno"}) {
    if (::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) {
      return;
    }
  }
}

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(const TcpNetworkOptions& options)
      : credentials_(options.credentials_directory), acceptor_(*context_) {
    const HostPort listen_address = parse_address(options.listen_address);
    if (!is_loopback_host(listen_address.host)) {
      credentials_.get_tls_context();  // Reports invalid files at start-up.
    }
    try {
      const tcp::endpoint endpoint =
          *tcp::resolver(*context_)
               .resolve(listen_address.host, std::to_string(listen_address.port), {})
               .begin();
      acceptor_ = tcp::acceptor(*context_, endpoint);
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::kIo, "cannot listen on {}: {}", options.listen_address, error.code().message());
    }
    set_close_on_exec(acceptor_.native_handle());
    select_congestion_control(acceptor_.native_handle());
    address_ =
        format_address({options.advertised_host.empty() ? listen_address.host : options.advertised_host,
                        acceptor_.local_endpoint().port()});
    asio::co_spawn(*context_, accept_connections(), asio::detached);
    thread_ = get_system_runtime().start_thread("network", [this] { context_->run(); });
  }

  ~TcpNetwork() override {
    asio::post(*context_, [this] {
      acceptor_.close();
      for (const auto& connection : connections_) {
        connection->close_connection();
      }
    });
    thread_.reset();
  }

  std::string get_address() const override { return address_; }

  void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) override {
    const std::lock_guard lock(mutex_);
    service_handlers_[service].swap(handler);
  }

  std::shared_ptr<Connection> open_connection(const std::string& address, Service service,
                                              std::shared_ptr<ConnectionHandler> handler) override {
    auto connection = std::make_shared<TcpConnection>(context_, tcp::socket(*context_));
    asio::post(*context_, [=, this] {
      asio::co_spawn(*context_, run_connection(connection, Target{address, service}, handler),
                     asio::detached);
    });
    return connection;
  }

 private:
  struct Target {
    std::string address;
    Service service;
  };

  std::shared_ptr<ConnectionHandler> get_service_handler(Service service) {
    const std::lock_guard lock(mutex_);
    return service_handlers_[service];
  }

  asio::awaitable<void> accept_connections() {
    while (acceptor_.is_open()) {
      boost::system::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        set_close_on_exec(socket.native_handle());
        auto connection = std::make_shared<TcpConnection>(context_, std::move(socket));
        asio::co_spawn(*context_, run_connection(std::move(connection), std::nullopt, nullptr),
                       asio::detached);
      } else if (acceptor_.is_open()) {
        spdlog::warn("accept on {} failed: {}", address_, error.message());
        asio::steady_timer timer(*context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
      }
    }
  }

  // Tries each address of the host. Numeric hosts skip the resolver, which would start a thread.
  asio::awaitable<void> connect_socket(TcpConnection& connection, HostPort address) {
    boost::system::error_code error;
    std::vector<tcp::endpoint> endpoints(1, {asio::ip::make_address(address.host, error), address.port});
    if (error) {
      tcp::resolver resolver(*context_);
      const std::string port = std::to_string(address.port);
      const auto results = co_await resolver.async_resolve(address.host, port, asio::use_awaitable);
      endpoints.assign(results.begin(), results.end());
    }
    for (const tcp::endpoint& endpoint : endpoints) {
      if (connection.is_closed()) {
        throw boost::system::system_error(asio::error::operation_aborted);
      }
      tcp::socket& socket = connection.get_stream().get_socket();
      socket = tcp::socket(*context_, endpoint.protocol());
      set_close_on_exec(socket.native_handle());
      select_congestion_control(socket.native_handle());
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

  // Returns the handler of the service that the peer of an accepted connection asks for, or null.
  asio::awaitable<std::shared_ptr<ConnectionHandler>> authenticate_peer(
      std::shared_ptr<TcpConnection> connection) {
    const uint64_t handshake_index = next_handshake_index_++;
    const std::shared_ptr<void> erase_on_exit(
        nullptr, [=, this](void*) { pending_handshakes_.erase(handshake_index); });
    pending_handshakes_.emplace(handshake_index, connection);
    if (pending_handshakes_.size() > kMaxPendingHandshakes) {
      pending_handshakes_.extract(pending_handshakes_.begin()).mapped()->close_connection();
    }
    const Service service = co_await connection->get_stream().authenticate_as_server(credentials_);
    co_return get_service_handler(service);
  }

  // The whole life of a connection. An accepted one has neither a target nor a handler yet.
  asio::awaitable<void> run_connection(std::shared_ptr<TcpConnection> connection,
                                       std::optional<Target> target,
                                       std::shared_ptr<ConnectionHandler> handler) {
    connections_.insert(connection);
    if (!acceptor_.is_open()) {
      connection->close_connection();
    }
    asio::steady_timer handshake_timer(*context_, kHandshakeTimeout);
    handshake_timer.async_wait([connection](boost::system::error_code error) {
      if (!error) {
        connection->close_connection();
      }
    });
    CloseReason reason = CloseReason::kBroken;
    try {
      if (target) {
        co_await connect_socket(*connection, parse_address(target->address));
        co_await connection->get_stream().authenticate_as_client(credentials_, target->service);
      } else {
        handler = co_await authenticate_peer(connection);
      }
      handshake_timer.cancel();
      if (handler) {
        co_await connection->transfer_messages(*handler);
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
    connections_.erase(connection);
    if (handler) {
      handler->handle_close(connection, reason);
    }
  }

  std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>(1);
  std::string address_;

  std::mutex mutex_;
  std::map<Service, std::shared_ptr<ConnectionHandler>> service_handlers_;

  // Used on the network's thread only.
  StreamCredentials credentials_;
  tcp::acceptor acceptor_;
  std::set<std::shared_ptr<TcpConnection>> connections_;
  std::map<uint64_t, std::shared_ptr<TcpConnection>> pending_handshakes_;
  uint64_t next_handshake_index_ = 0;

  std::unique_ptr<Thread> thread_;
};

}  // namespace

std::unique_ptr<Network> make_tcp_network(const TcpNetworkOptions& options) {
  return std::make_unique<TcpNetwork>(options);
}

}  // namespace halograph
