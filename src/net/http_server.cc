#include "net/http_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/address.h"

namespace halograph {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using RequestParser = http::request_parser<http::string_body>;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kHttpReadBufferBytes = 64 << 10;
constexpr size_t kBytesPerIdleTimeout = 64 << 10;
constexpr size_t kMaxUncountedBodyBytes = 1 << 20;
constexpr auto kDrainTimeout = std::chrono::seconds(1);
constexpr auto kAcceptRetryInterval = std::chrono::milliseconds(50);
constexpr auto kProgressInterval = std::chrono::milliseconds(500);

// The nonempty parts of `text`.
std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t begin = 0; begin < text.size();) {
    const size_t end = std::min(text.find(separator, begin), text.size());
    if (end > begin) {
      parts.push_back(text.substr(begin, end - begin));
    }
    begin = end + 1;
  }
  return parts;
}

// The text before and after the first `separator`.
std::pair<std::string_view, std::string_view> split_once(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  return {text.substr(0, index), index == std::string_view::npos ? "" : text.substr(index + 1)};
}

HttpServerRequest convert_header(const http::request_header<>& header) {
  HttpServerRequest request{.method = header.method_string(), .target = header.target()};
  const auto [path, query] = split_once(request.target, '?');
  for (const std::string_view segment : split_text(path, '/')) {
    request.path_segments.push_back(decode_url_component(segment));
  }
  for (const std::string_view parameter : split_text(query, '&')) {
    const auto [name, value] = split_once(parameter, '=');
    request.query[decode_url_component(name)] = decode_url_component(value);
  }
  for (const auto& field : header) {
    std::string name = field.name_string();
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
    request.headers[name] = field.value();
  }
  return request;
}

http::response<http::string_body> convert_response(HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) {
    if (value.find_first_of("\r\n") == std::string::npos) {
      message.set(name, value);
    }
  }
  message.body() = std::move(response.body);
  message.keep_alive(keep_alive);
  message.prepare_payload();
  return message;
}

// The answer to a request that failed to parse; nothing if the connection itself failed.
std::optional<HttpResponse> make_refusal(beast::error_code error, size_t body_limit) {
  if (error == http::error::body_limit) {
    return make_error_response(413, fmt::format("the request body exceeds {} bytes", body_limit));
  }
  if (error == asio::error::no_buffer_space) {
    return make_error_response(503, "other uploads use all of the server's buffers; retry the request");
  }
  if (error == http::error::header_limit) {
    return make_error_response(431, fmt::format("the request headers exceed {} bytes", kMaxHeaderBytes));
  }
  if (error.category() == make_error_code(http::error::bad_method).category() &&
      error != http::error::end_of_stream) {
    return make_error_response(400, "malformed HTTP request: " + error.message());
  }
  return std::nullopt;
}

std::optional<asio::ssl::context> make_tls_context(const HttpServerOptions& options) {
  if (options.certificate_file.empty()) {
    if (!is_loopback_host(options.host)) {
      throw_error(ErrorCode::kInvalidArgument, "an HTTP server at host={} needs a certificate", options.host);
    }
    return std::nullopt;
  }
  try {
    asio::ssl::context context(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    // Connections are kept open, so session resumption would gain nothing.
    SSL_CTX_set_session_cache_mode(context.native_handle(), SSL_SESS_CACHE_OFF);
    SSL_CTX_set_num_tickets(context.native_handle(), 0);
    context.use_certificate_chain_file(options.certificate_file);
    context.use_private_key_file(options.key_file, asio::ssl::context::pem);
    if (!options.client_ca_file.empty()) {
      context.load_verify_file(options.client_ca_file);
      context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    }
    return context;
  } catch (const boost::system::system_error& error) {
    throw_error(ErrorCode::kInvalidArgument, "load certificate {} with key {}: {}",
                options.certificate_file.native(), options.key_file.native(), error.what());
  }
}

// Unlike that of asio::thread_pool, the constructor throws instead of blocking if it cannot start the thread.
class HandlerThread {
 public:
  ~HandlerThread() { join_thread(); }

  asio::io_context& get_context() { return context_; }

  void join_thread() {
    work_.reset();
    thread_.reset();
  }

 private:
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  std::unique_ptr<Thread> thread_ =
      get_system_runtime().start_thread("http-handler", [this] { context_.run(); });
};

struct BodyUsage {
  size_t received_bytes = 0;
  std::map<std::string, size_t> declared_bytes;  // by Authorization header
};

// One large request's part of a BodyUsage. Throws no_buffer_space beyond a limit of `options`.
class BodyReservation {
 public:
  BodyReservation(const HttpServerOptions& options, BodyUsage& usage, std::string client,
                  size_t declared_bytes)
      : options_(options), usage_(usage), client_(std::move(client)), declared_bytes_(declared_bytes) {
    const auto entry = usage_.declared_bytes.find(client_);
    const size_t client_bytes = declared_bytes + (entry == usage_.declared_bytes.end() ? 0 : entry->second);
    if (client_bytes > options.max_client_body_bytes ||
        usage_.received_bytes + declared_bytes > options.max_total_body_bytes) {
      throw boost::system::system_error(asio::error::no_buffer_space);
    }
    usage_.declared_bytes[client_] = client_bytes;
  }
  BodyReservation(const BodyReservation&) = delete;
  BodyReservation& operator=(const BodyReservation&) = delete;

  ~BodyReservation() {
    usage_.received_bytes -= received_bytes_;
    const auto entry = usage_.declared_bytes.find(client_);
    entry->second -= declared_bytes_;
    if (entry->second == 0) {
      usage_.declared_bytes.erase(entry);
    }
  }

  void set_received_bytes(size_t byte_count) {
    usage_.received_bytes += byte_count - std::exchange(received_bytes_, byte_count);
    if (usage_.received_bytes > options_.max_total_body_bytes) {
      throw boost::system::system_error(asio::error::no_buffer_space);
    }
  }

 private:
  const HttpServerOptions& options_;
  BodyUsage& usage_;
  const std::string client_;
  const size_t declared_bytes_;
  size_t received_bytes_ = 0;
};

struct ClientConnection {
  beast::tcp_stream socket;
  beast::flat_buffer buffer;
  // The client's last progress. Empty while the handler runs.
  std::optional<Instant> idle_since;
  // Starts with the first complete request.
  std::shared_ptr<HandlerThread> handler_thread;
};

class BeastServer final : public HttpServer {
 public:
  BeastServer(HttpServerOptions options, HttpHandler handler)
      : options_(std::move(options)), handler_(std::move(handler)), tls_context_(make_tls_context(options_)) {
    open_acceptor();
    asio::co_spawn(io_context_, accept_connections(), asio::detached);
    if (options_.record_progress) {
      asio::co_spawn(io_context_, report_progress(), asio::detached);
    }
    io_thread_ = std::thread([this] { io_context_.run(); });
  }

  ~BeastServer() override {
    io_context_.stop();
    io_thread_.join();
    for (const auto& entry : connections_) {
      if (const auto connection = entry.lock(); connection && connection->handler_thread) {
        connection->handler_thread->join_thread();
        joined_threads_.push_back(connection->handler_thread);
      }
    }
  }

  uint16_t get_port() const override { return port_; }

 private:
  void open_acceptor() {
    try {
      const auto endpoints = tcp::resolver(io_context_).resolve(options_.host, std::to_string(options_.port));
      acceptor_ = tcp::acceptor(io_context_, endpoints.begin()->endpoint());
      port_ = acceptor_.local_endpoint().port();
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::kIo, "listen on {}: {}", format_address({options_.host, options_.port}),
                  error.code().message());
    }
  }

  awaitable<void> report_progress() {
    for (;;) {
      options_.record_progress();
      asio::steady_timer timer(io_context_, kProgressInterval);
      co_await timer.async_wait(use_awaitable);
    }
  }

  awaitable<void> accept_connections() {
    for (;;) {
      beast::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {
        // Such as a process without free file descriptors.
        asio::steady_timer timer(io_context_, kAcceptRetryInterval);
        co_await timer.async_wait(use_awaitable);
      } else if (reserve_connection_slot()) {
        auto connection = std::make_shared<ClientConnection>(beast::tcp_stream(std::move(socket)));
        connection->idle_since = std::chrono::steady_clock::now();
        connections_.push_back(connection);
        asio::co_spawn(io_context_, serve_connection(std::move(connection)), asio::detached);
      }
    }
  }

  bool reserve_connection_slot() {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() < options_.max_connection_count) {
      return true;
    }
    const auto get_idle_since = [](const auto& connection) {
      return connection.lock()->idle_since.value_or(Instant::max());
    };
    const auto longest_idle = std::ranges::min_element(connections_, {}, get_idle_since);
    if (get_idle_since(*longest_idle) == Instant::max()) {
      return false;
    }
    longest_idle->lock()->socket.close();
    connections_.erase(longest_idle);
    return true;
  }

  // An exception, such as a timeout, closes the connection.
  awaitable<void> serve_connection(std::shared_ptr<ClientConnection> connection) {
    connection->socket.socket().set_option(tcp::no_delay(true));
    connection->socket.expires_after(options_.transfer_timeout);
    if (tls_context_) {
      beast::ssl_stream<beast::tcp_stream&> stream(connection->socket, *tls_context_);
      co_await stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
      co_await serve_requests(stream, *connection);
    } else {
      co_await serve_requests(connection->socket, *connection);
    }
    // Closing with unread input would reset the connection before the client has read the response.
    connection->socket.socket().shutdown(tcp::socket::shutdown_send);
    connection->socket.expires_after(kDrainTimeout);
    for (connection->buffer.clear();;) {
      co_await connection->socket.async_read_some(connection->buffer.prepare(kHttpReadBufferBytes),
                                                  use_awaitable);
    }
  }

  template <typename Stream>
  awaitable<void> serve_requests(Stream& stream, ClientConnection& connection) {
    while (co_await serve_request(stream, connection)) {
      connection.idle_since = std::chrono::steady_clock::now();
      if (connection.buffer.size() == 0) {
        connection.socket.expires_after(options_.idle_timeout);
        const auto space = connection.buffer.prepare(kMaxHeaderBytes);
        connection.buffer.commit(co_await stream.async_read_some(space, use_awaitable));
      }
    }
  }

  // Returns whether the connection stays open.
  template <typename Stream>
  awaitable<bool> serve_request(Stream& stream, ClientConnection& connection) {
    RequestParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(std::numeric_limits<uint64_t>::max());
    HttpServerRequest request;
    size_t body_limit = 0;
    std::optional<BodyReservation> reservation;
    std::optional<HttpResponse> response;
    try {
      connection.socket.expires_after(options_.transfer_timeout);
      co_await http::async_read_header(stream, connection.buffer, parser, use_awaitable);
      request = convert_header(parser.get());
      body_limit = options_.get_body_limit(request);
      const size_t declared_byte_count = parser.content_length().value_or(body_limit);
      if (declared_byte_count > body_limit) {
        throw boost::system::system_error(http::error::body_limit);
      }
      if (declared_byte_count > kMaxUncountedBodyBytes) {
        reservation.emplace(options_, body_usage_, parser.get()[http::field::authorization],
                            declared_byte_count);
      }
      request.body = co_await read_body(stream, connection, parser, body_limit, reservation);
    } catch (const boost::system::system_error& error) {
      response = make_refusal(error.code(), body_limit);
      if (!response) {
        throw;
      }
    }
    const bool keep_alive = !response && parser.keep_alive();
    const bool has_response_body = request.method != "HEAD";
    if (!response) {
      if (!connection.handler_thread) {
        connection.handler_thread = std::make_shared<HandlerThread>();
      }
      connection.idle_since.reset();
      response = co_await asio::co_spawn(connection.handler_thread->get_context(), call_handler(request),
                                         use_awaitable);
    }
    auto message = convert_response(std::move(*response), keep_alive);
    if (!has_response_body) {
      message.body().clear();
    }
    co_await write_response(stream, connection, message);
    co_return keep_alive;
  }

  template <typename Stream>
  awaitable<Bytes> read_body(Stream& stream, ClientConnection& connection, RequestParser& parser,
                             size_t body_limit, std::optional<BodyReservation>& reservation) {
    parser.body_limit(body_limit);
    if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const http::response<http::string_body> message(http::status::continue_, 11);
      co_await write_response(stream, connection, message);
    }
    connection.buffer.reserve(kHttpReadBufferBytes);
    while (!parser.is_done()) {
      connection.idle_since = std::chrono::steady_clock::now();
      connection.socket.expires_after(options_.idle_timeout);
      for (size_t byte_count = 0; byte_count < kBytesPerIdleTimeout && !parser.is_done();) {
        byte_count += co_await http::async_read_some(stream, connection.buffer, parser, use_awaitable);
      }
      if (reservation) {
        reservation->set_received_bytes(parser.get().body().size());
      }
    }
    co_return std::move(parser.get().body());
  }

  template <typename Stream>
  awaitable<void> write_response(Stream& stream, ClientConnection& connection,
                                 const http::response<http::string_body>& message) {
    http::response_serializer<http::string_body> serializer(message);
    while (!serializer.is_done()) {
      connection.idle_since = std::chrono::steady_clock::now();
      connection.socket.expires_after(options_.idle_timeout);
      for (size_t byte_count = 0; byte_count < kBytesPerIdleTimeout && !serializer.is_done();) {
        byte_count += co_await http::async_write_some(stream, serializer, use_awaitable);
      }
    }
  }

  awaitable<HttpResponse> call_handler(HttpServerRequest& request) {
    if (io_context_.stopped()) {
      co_return make_error_response(503, "the server is shutting down");
    }
    const std::string request_line = request.method + " " + request.target;
    try {
      co_return handler_(std::move(request));
    } catch (const std::exception& error) {
      spdlog::error("{} failed: {}", request_line, error.what());
      co_return make_error_response(500, error.what());
    }
  }

  const HttpServerOptions options_;
  const HttpHandler handler_;
  std::optional<asio::ssl::context> tls_context_;
  // These precede io_context_, whose pending operations refer to them.
  std::vector<std::shared_ptr<HandlerThread>> joined_threads_;
  BodyUsage body_usage_;
  asio::io_context io_context_{1};
  tcp::acceptor acceptor_{io_context_};
  uint16_t port_ = 0;
  std::list<std::weak_ptr<ClientConnection>> connections_;
  std::thread io_thread_;
};

}  // namespace

std::unique_ptr<HttpServer> start_http_server(HttpServerOptions options, HttpHandler handler) {
  return std::make_unique<BeastServer>(std::move(options), std::move(handler));
}

HttpResponse make_error_response(int status, const std::string& message) {
  const nlohmann::json body = {{"error", message}};
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

}  // namespace halograph
