// The HTTP server and client, against each other and against raw sockets.
#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <latch>

#include "common/files.h"
#include "common/http_client.h"
#include "common/scope_exit.h"
#include "net/credentials.h"
#include "net/http_server.h"
#include "tests/support/error_matchers.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class RawConnection {
 public:
  explicit RawConnection(uint16_t port) : descriptor_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    check_invariant(connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0,
                    "the server listens");
  }
  RawConnection(const RawConnection&) = delete;
  ~RawConnection() { close(descriptor_); }

  // Returns all that arrives until the server closes the connection.
  Bytes exchange_bytes(ByteView request) const {
    send(descriptor_, request.data(), request.size(), MSG_NOSIGNAL);
    Bytes response;
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = recv(descriptor_, buffer.data(), buffer.size(), 0)) > 0;) {
      response.append(buffer.data(), size);
    }
    return response;
  }

 private:
  int descriptor_;
};

HttpResponse echo_request(const HttpServerRequest& request) {
  if (request.query.contains("redirect")) {
    return {.status = 302, .headers = {{"location", request.query.at("redirect")}}};
  }
  if (request.query.contains("fail")) {
    throw std::runtime_error("the handler failed");
  }
  HttpResponse response{.headers = {{"X-Method", request.method}}, .body = request.body};
  response.headers["x-path"] = fmt::format("[{}]", fmt::join(request.path_segments, "|"));
  response.headers["x-range"] = request.headers.contains("range") ? request.headers.at("range") : "none";
  return response;
}

class HttpTest : public testing::Test {
 protected:
  void start_server(HttpServerOptions options = {}, HttpHandler handler = echo_request) {
    const char* scheme = options.certificate_file.empty() ? "http" : "https";
    server_ = start_http_server(std::move(options), std::move(handler));
    url_ = fmt::format("{}://127.0.0.1:{}", scheme, server_->get_port());
  }

  Bytes exchange_bytes(ByteView request) {
    return RawConnection(server_->get_port()).exchange_bytes(request);
  }

  std::unique_ptr<HttpServer> server_;
  std::string url_;
  HttpClient client_;
};

TEST_F(HttpTest, CarriesBinaryBodiesHeadersAndEncodedPaths) {
  start_server({.get_body_limit = [](const HttpServerRequest&) { return 8 << 20; }});
  const Bytes body = Bytes(5 << 20, '\0') + "\xff";
  const HttpResponse response = client_.send_request(
      {.method = "PUT", .url = url_ + "/v1/" + encode_url_component("a/b c?"), .body = body});

  EXPECT_TRUE(response.body == body);
  EXPECT_EQ(response.headers.at("x-method"), "PUT");
  EXPECT_EQ(response.headers.at("x-path"), "[v1|a/b c?]");
  EXPECT_EQ(client_.send_request({.url = url_, .range = {{10, 5}}}).headers.at("x-range"), "bytes=10-14");
  EXPECT_EQ(client_.send_request({.method = "HEAD", .url = url_ + "/?fail"}).status, 500);
  EXPECT_EQ(client_.send_request({.url = url_ + "/?fail"}).body, R"({"error":"the handler failed"})");
}

TEST_F(HttpTest, AnswersSeveralRequestsOnOneConnection) {
  start_server();
  const Bytes response = exchange_bytes(
      "GET /first HTTP/1.1\r\n\r\n"
      "POST /second HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok");
  EXPECT_THAT(response, testing::ContainsRegex("first.*100 Continue.*second.*ok$"));
}

TEST_F(HttpTest, RefusesMalformedAndOversizedRequests) {
  start_server();
  EXPECT_THAT(exchange_bytes("nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\nA: " + Bytes(20'000, 'a') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(exchange_bytes("POST / HTTP/1.1\r\nContent-Length: 1048577\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(exchange_bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n100001\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_EQ(client_.send_request({.method = "POST", .url = url_, .body = Bytes(1 << 20, 'a')}).status, 200);
  EXPECT_THAT(client_.send_request({.method = "POST", .url = url_, .body = Bytes(4 << 20, 'a')}).body,
              HasSubstr("exceeds 1048576 bytes"));
}

TEST_F(HttpTest, ClosesSlowAndIdleConnections) {
  start_server({.transfer_timeout = 500ms, .idle_timeout = 100ms});
  EXPECT_EQ(exchange_bytes("GET / HTT"), "");
  EXPECT_EQ(exchange_bytes("POST / HTTP/1.1\r\nContent-Length: 10\r\n\r\nabc"), "");
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpTest, IdleConnectionsDoNotLockClientsOut) {
  start_server({.max_connection_count = 2, .transfer_timeout = 1h});
  const RawConnection oldest(server_->get_port());
  const RawConnection newer(server_->get_port());

  EXPECT_EQ(client_.send_request({.url = url_}).status, 200);
  EXPECT_EQ(oldest.exchange_bytes(""), "");
}

TEST_F(HttpTest, RunsBlockingHandlersConcurrentlyUpToTheConnectionLimit) {
  std::latch started(4);
  std::latch released(1);
  start_server({.max_connection_count = 4}, [&](const HttpServerRequest&) {
    started.count_down();
    released.wait();
    return HttpResponse{};
  });
  std::vector<std::unique_ptr<Thread>> threads(4);
  for (auto& thread : threads) {
    thread = get_system_runtime().start_thread(
        "client", [&] { EXPECT_EQ(client_.send_request({.url = url_}).status, 200); });
  }
  started.wait();
  EXPECT_EQ(exchange_bytes("GET / HTTP/1.1\r\n\r\n"), "");
  released.count_down();
}

TEST_F(HttpTest, BoundsTheTotalSizeOfLargeBodies) {
  std::latch started(1);
  std::latch released(1);
  start_server(
      {.get_body_limit = [](const HttpServerRequest&) { return 2 << 20; }, .max_total_body_bytes = 3 << 20},
      [&](const HttpServerRequest& request) {
        if (request.target == "/blocking") {
          started.count_down();
          released.wait();
        }
        return HttpResponse{};
      });
  const auto send_body = [&](const char* path, size_t byte_count) {
    return client_.send_request({.method = "PUT", .url = url_ + path, .body = Bytes(byte_count, 'x')}).status;
  };
  std::unique_ptr<Thread> thread =
      get_system_runtime().start_thread("client", [&] { EXPECT_EQ(send_body("/blocking", 2 << 20), 200); });
  started.wait();
  EXPECT_THAT(exchange_bytes("PUT / HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n"),
              StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(send_body("/", 1 << 20), 200);
  released.count_down();
  thread.reset();
  EXPECT_EQ(send_body("/", 2 << 20), 200);
}

TEST_F(HttpTest, FollowsRedirectsOnlyWithinTheOrigin) {
  start_server();
  const auto other_server = start_http_server({}, echo_request);
  const std::string other_url = fmt::format("http://127.0.0.1:{}/", other_server->get_port());

  EXPECT_EQ(client_.send_request({.url = url_ + "/?redirect=/moved"}).headers.at("x-path"), "[moved]");
  EXPECT_EQ(client_.send_request({.url = url_ + "/?redirect=" + encode_url_component(other_url)}).status,
            302);
}

TEST_F(HttpTest, ComparesTheHostOfARedirectInAnyLetterCase) {
  start_server();
  const std::string url =
      fmt::format("http://LocalHost:{0}/?redirect=http://localhost:{0}/", server_->get_port());

  EXPECT_EQ(client_.send_request({.url = url}).status, 200);
}

TEST_F(HttpTest, ClientReportsEachFailureWithItsCode) {
  std::latch released(1);
  start_server({}, [&](const HttpServerRequest& request) {
    if (request.query.contains("block")) {
      released.wait();
    }
    return HttpResponse{.body = "12345"};
  });
  const auto send = [&](const HttpRequest& request) {
    return [this, request] { client_.send_request(request); };
  };

  EXPECT_EQ(client_.send_request({.url = url_, .max_response_bytes = 5}).body, "12345");
  EXPECT_THAT(send({.url = url_, .max_response_bytes = 4}),
              throws_error(ErrorCode::kResourceExhausted, "=4"));
  EXPECT_THAT(send({.url = url_ + "/?block", .timeout = 50ms}), throws_error(ErrorCode::kTimeout, url_));
  EXPECT_THAT(send({.url = url_, .headers = {{"a", "b\r\nc: d"}}}),
              throws_error(ErrorCode::kInvalidArgument, "line break"));
  EXPECT_THAT(send({.url = "no scheme"}), throws_error(ErrorCode::kInvalidArgument, "not a valid URL"));
  released.count_down();
  server_.reset();
  EXPECT_THROW(HttpClient().send_request({.url = url_}), ConnectionRefusedError);
  client_.abort_requests();
  EXPECT_THAT(send({.url = url_}), throws_error(ErrorCode::kAborted, ""));
}

TEST_F(HttpTest, SendsARequestAfterOneThatFailedBeforeConnecting) {
  start_server({});
  const std::string ftp_url = "ftp" + url_.substr(url_.find(':'));
  EXPECT_THAT([&] { client_.send_request({.url = ftp_url}); },
              throws_error(ErrorCode::kInvalidArgument, "ftp"));

  EXPECT_EQ(client_.send_request({.url = url_}).status, 200);
}

TEST_F(HttpTest, DoesNotRepeatAnEarlierRefusalWhenNoSocketCanBeOpened) {
  start_server({});
  server_.reset();
  EXPECT_THROW(client_.send_request({.url = url_}), ConnectionRefusedError);

  const auto send_without_descriptors = [&] {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    const ScopeExit restore_limit([limit] { ::setrlimit(RLIMIT_NOFILE, &limit); });
    limit.rlim_cur = 0;
    ::setrlimit(RLIMIT_NOFILE, &limit);
    client_.send_request({.url = url_});
  };
  EXPECT_THAT(send_without_descriptors, throws_error(ErrorCode::kUnavailable, "connect"));
  EXPECT_THAT(send_without_descriptors, testing::Not(testing::Throws<ConnectionRefusedError>()));
}

TEST_F(HttpTest, VerifiesTheServerAgainstTheAuthorityAndName) {
  const TemporaryDirectory directory;
  create_credentials(directory.get_path() / "own");
  create_credentials(directory.get_path() / "other");
  const CredentialPaths own = get_credential_paths(directory.get_path() / "own");
  const CredentialPaths other = get_credential_paths(directory.get_path() / "other");
  start_server({.certificate_file = own.node_certificate, .key_file = own.node_key});
  const auto get_status = [&](const CredentialPaths& credentials, const std::string& name) {
    HttpClient client({.ca_file = credentials.authority_certificate, .server_name = name});
    return client.send_request({.url = url_ + "/?redirect=/moved"}).status;
  };

  EXPECT_EQ(get_status(own, kCoordinatorCertificateName), 200);
  EXPECT_THAT([&] { get_status(own, "other-name"); }, throws_error(ErrorCode::kPermissionDenied, ""));
  EXPECT_THAT([&] { get_status(other, kCoordinatorCertificateName); },
              throws_error(ErrorCode::kPermissionDenied, ""));
}

TEST_F(HttpTest, RefusesToListenWithoutTlsOffLoopbackOrOnAUsedPort) {
  EXPECT_THAT([&] { start_server({.host = "0.0.0.0"}); },
              throws_error(ErrorCode::kInvalidArgument, "certificate"));
  start_server();
  EXPECT_THAT([&] { start_server({.port = server_->get_port()}); }, throws_error(ErrorCode::kIo, "in use"));
}

}  // namespace
}  // namespace halograph
