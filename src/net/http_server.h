// An HTTP/1.1 and HTTPS server on Boost.Beast.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/http_client.h"

namespace halograph {

struct HttpServerRequest {
  std::string method;
  // The path and query as they were sent.
  std::string target;
  // Percent-decoded: "/v1/jobs/a%2Fb" gives {"v1", "jobs", "a/b"}, and "/" gives none.
  std::vector<std::string> path_segments;
  std::map<std::string, std::string> query;
  HttpHeaders headers;
  Bytes body;
};

// Runs on a thread of the request's connection, so it may block without delaying any other connection. An
// exception gives status 500.
using HttpHandler = std::function<HttpResponse(HttpServerRequest)>;

struct HttpServerOptions {
  // An IP address or a name. Port 0 selects a free port.
  std::string host = "127.0.0.1";
  uint16_t port = 0;
  // With these the server speaks TLS. They are required unless `host` is a loopback address.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // With this, clients need a certificate from that authority.
  std::filesystem::path client_ca_file;

  // The largest body to accept for a request whose headers have arrived, so that only an authorized request
  // can use much memory. It must not block. A larger body gives status 413 without being read.
  std::function<size_t(const HttpServerRequest&)> get_body_limit = [](const HttpServerRequest&) {
    return size_t{1} << 20;
  };
  // Of the received bytes of all requests whose body may exceed 1 MiB, and of the declared bytes of those
  // with one Authorization header. A request beyond either gets status 503.
  size_t max_total_body_bytes = size_t{2} << 30;
  size_t max_client_body_bytes = size_t{1} << 30;
  // At the limit the connection that has waited longest for its client is closed or, if none waits, the new
  // one.
  size_t max_connection_count = 512;
  // For the TLS handshake, and for a request's headers.
  Duration transfer_timeout = std::chrono::seconds(5);
  // Between the requests of a connection, and for each 64 KiB of a body in either direction.
  Duration idle_timeout = std::chrono::seconds(60);
  // If set, the thread that accepts, reads and writes calls it twice per second, even if all handlers are
  // busy.
  std::function<void()> record_progress;
};

// The destructor closes every connection and waits for running handlers.
class HttpServer {
 public:
  virtual ~HttpServer() = default;

  virtual uint16_t get_port() const = 0;
};

// The server's own refusals (400, 413, 431, 500) have the body of make_error_response.
// Throws kIo, naming the address, if it cannot listen there, and kInvalidArgument for a bad certificate.
std::unique_ptr<HttpServer> start_http_server(HttpServerOptions options, HttpHandler handler);

// A response with the JSON body {"error": message}.
HttpResponse make_error_response(int status, const std::string& message);

}  // namespace halograph
