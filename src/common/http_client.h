// An HTTP and HTTPS client on libcurl.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/runtime.h"

namespace halograph {

// Received header names are in lower case.
using HttpHeaders = std::map<std::string, std::string>;

struct HttpClientOptions {
  // Trusted certificate authorities in PEM. Empty means those of the system.
  std::filesystem::path ca_file;
  std::string ca_text;  // replaces ca_file
  std::filesystem::path client_certificate_file;
  std::filesystem::path client_key_file;
  // The name that https:// servers must prove instead of the URL's host.
  std::string server_name;
  // Honors http_proxy, https_proxy and no_proxy. Cluster traffic never does.
  bool use_environment_proxy = false;
  Duration connect_timeout = std::chrono::seconds(5);
};

struct HttpByteRange {
  uint64_t offset = 0;
  uint64_t byte_count = 0;  // positive
};

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  HttpHeaders headers;
  Bytes body;
  // A server that honors the range answers 206.
  std::optional<HttpByteRange> range;
  // For the whole request, with connecting and redirects.
  Duration timeout = std::chrono::seconds(30);
  // If not 0, a transfer also times out once it has stayed below a byte per second for this long.
  std::chrono::seconds idle_timeout{0};
  // The longer body of a status other than 2xx is truncated instead of refused.
  size_t max_response_bytes = size_t{64} << 20;
  // Polled during the transfer. Once it returns true, the request throws kAborted.
  std::function<bool()> is_cancelled = [] { return false; };
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  Bytes body;
};

// The host answered that nothing listens at the port. Its code is kUnavailable.
class ConnectionRefusedError : public Error {
 public:
  explicit ConnectionRefusedError(const std::string& message) : Error(ErrorCode::kUnavailable, message) {}
};

// Thread-safe. Keeps connections open for later requests.
class HttpClient {
 public:
  explicit HttpClient(HttpClientOptions options = {});
  ~HttpClient();

  // Returns the response, whatever its status. GET and HEAD follow redirects within the URL's origin; any
  // other redirect is returned as it is. Throws kUnavailable, kTimeout, kPermissionDenied (the server's
  // certificate is not trusted), kResourceExhausted (max_response_bytes), kInvalidArgument or kAborted.
  HttpResponse send_request(const HttpRequest& request);

  // Makes every current and later request throw kAborted.
  void abort_requests() { is_aborted_ = true; }

 private:
  class Session;

  std::unique_ptr<Session> acquire_session();

  const HttpClientOptions options_;
  std::atomic<bool> is_aborted_ = false;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

// Percent-encodes one path segment or query value, and the inverse.
std::string encode_url_component(std::string_view text);
std::string decode_url_component(std::string_view text);

}  // namespace halograph
