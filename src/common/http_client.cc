#include "common/http_client.h"
#include "common/build_info.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <cerrno>
#include <cstdlib>

#include "common/host_resolver.h"
#include "common/scope_exit.h"

namespace halograph {
namespace {

constexpr int kMaxRedirectCount = 5;
// A request that has lasted long, such as a forwarded long poll, checks less often.
constexpr long kMinAbortCheckMilliseconds = 20;
constexpr long kMaxAbortCheckMilliseconds = 200;

template <typename T, auto kRelease>
using CurlPointer = std::unique_ptr<T, std::integral_constant<decltype(kRelease), kRelease>>;
using CurlList = CurlPointer<curl_slist, curl_slist_free_all>;
using CurlText = CurlPointer<char, curl_free>;

class Url {
 public:
  explicit Url(const std::string& text) : handle_(curl_url()) {
    if (text.find('\0') != std::string::npos ||
        curl_url_set(handle_.get(), CURLUPART_URL, text.c_str(), 0) != CURLUE_OK) {
      throw_error(ErrorCode::kInvalidArgument, "'{}' is not a valid URL", text);
    }
  }

  std::string get_part(CURLUPart part, unsigned flags = 0) const {
    char* text = nullptr;
    curl_url_get(handle_.get(), part, &text, flags);
    const CurlText owner(text);
    return text != nullptr ? text : "";
  }

  std::string get_host_and_port() const {
    return get_part(CURLUPART_HOST) + ":" + get_part(CURLUPART_PORT, CURLU_DEFAULT_PORT);
  }

  std::string get_origin() const {
    return boost::to_lower_copy(get_part(CURLUPART_SCHEME) + "://" + get_host_and_port());
  }

  void set_host(const std::string& host) { curl_url_set(handle_.get(), CURLUPART_HOST, host.c_str(), 0); }

 private:
  CurlPointer<CURLU, curl_url_cleanup> handle_;
};

void append_to_list(CurlList& list, const std::string& item) {
  list.reset(curl_slist_append(list.release(), item.c_str()));
}

CurlList format_headers(const HttpHeaders& headers) {
  CurlList list;
  append_to_list(list, "Expect:");
  for (const auto& [name, value] : headers) {
    const std::string line = fmt::format("{}: {}", name, value);
    if (line.find_first_of(std::string_view("\r\n\0", 3)) != std::string::npos) {
      throw_error(ErrorCode::kInvalidArgument, "HTTP header {} contains a line break or a null byte", name);
    }
    append_to_list(list, line);
  }
  return list;
}

long convert_to_milliseconds(Duration duration) {
  // Zero would disable the timeout.
  return std::max<long>(1, std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

// Those of libcurl-env(3). A proxy may resolve names that this machine cannot.
bool has_proxy_variable() {
  return std::ranges::any_of(std::array{"http_proxy", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"},
                             [](const char* name) { return std::getenv(name) != nullptr; });
}

struct ResponseBody {
  Bytes bytes;
  size_t max_byte_count = 0;
  CURL* transfer = nullptr;
};

size_t append_to_body(char* data, size_t /*item_size*/, size_t byte_count, void* context) {
  auto& body = *static_cast<ResponseBody*>(context);
  // A lower count than byte_count ends the transfer with CURLE_WRITE_ERROR.
  const size_t accepted_count = std::min(byte_count, body.max_byte_count - body.bytes.size());
  body.bytes.append(data, accepted_count);
  // libcurl reports the target of a redirect only after its whole body.
  long status = 0;
  curl_easy_getinfo(body.transfer, CURLINFO_RESPONSE_CODE, &status);
  return status / 100 == 3 ? byte_count : accepted_count;
}

ErrorCode get_error_code(CURLcode result) {
  switch (result) {
    case CURLE_OPERATION_TIMEDOUT:
      return ErrorCode::kTimeout;
    case CURLE_ABORTED_BY_CALLBACK:
      return ErrorCode::kAborted;
    case CURLE_PEER_FAILED_VERIFICATION:
      return ErrorCode::kPermissionDenied;
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_SSL_CERTPROBLEM:
      return ErrorCode::kInvalidArgument;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

// Runs one request at a time, and owns the connections that its requests have opened.
class HttpClient::Session {
 public:
  explicit Session(const HttpClient& client) : client_(client) {}

  HttpResponse send_request(const HttpRequest& request) {
    const Instant deadline = get_system_runtime().get_time() + request.timeout;
    Url url(request.url);
    const CurlList host_addresses = resolve_host(url, request, deadline);
    CurlList connect_targets;
    if (!client_.options_.server_name.empty() && url.get_part(CURLUPART_SCHEME) == "https") {
      append_to_list(connect_targets, "::" + url.get_host_and_port());
      url.set_host(client_.options_.server_name);
    }
    const CurlList headers = format_headers(request.headers);
    // In libcurl 7.88, curl_easy_reset keeps the last errno, and after a failure to set up a connection the
    // handle rejects CURLOPT_BUFFERSIZE for good. Open connections belong to multi_, so they are still
    // reused.
    easy_.reset(curl_easy_init());
    set_client_options();
    set_request_options(request);
    set_option(CURLOPT_RESOLVE, host_addresses.get());
    set_option(CURLOPT_CONNECT_TO, connect_targets.get());
    set_option(CURLOPT_HTTPHEADER, headers.get());
    return follow_redirects(request, url, deadline);
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    check_invariant(curl_easy_setopt(easy_.get(), option, value) == CURLE_OK, "libcurl accepts the option");
  }

  // libcurl's own lookup would count toward connect_timeout, and its result would be lost with the request.
  CurlList resolve_host(const Url& url, const HttpRequest& request, Instant deadline) const {
    const std::string host = url.get_part(CURLUPART_HOST);
    CurlList list;
    if (host.starts_with('[') || is_numeric_host(host) || host == "localhost" ||
        (client_.options_.use_environment_proxy && has_proxy_variable())) {
      return list;
    }
    std::optional<std::vector<std::string>> addresses = poll_host_addresses(host);
    for (; !addresses; addresses = poll_host_addresses(host)) {
      if (client_.is_aborted_ || request.is_cancelled()) {
        throw_error(ErrorCode::kAborted, "{} {}: the request was aborted", request.method, request.url);
      }
      if (get_system_runtime().get_time() >= deadline) {
        throw_error(ErrorCode::kTimeout, "{} {}: the lookup of host {} timed out", request.method,
                    request.url, host);
      }
      get_system_runtime().sleep_for(kLookupPollInterval);
    }
    if (addresses->empty()) {
      throw_error(ErrorCode::kUnavailable, "{} {}: Could not resolve host: {}", request.method, request.url,
                  host);
    }
    for (std::string& address : *addresses) {
      address = address.find(':') == std::string::npos ? address : fmt::format("[{}]", address);
    }
    append_to_list(list, fmt::format("{}:{}", url.get_host_and_port(), fmt::join(*addresses, ",")));
    return list;
  }

  void set_client_options() {
    const HttpClientOptions& options = client_.options_;
    set_option(CURLOPT_NOSIGNAL, 1L);
    // Otherwise a request outlasts its timeout until getaddrinfo returns. The lookup's thread ends by itself.
    set_option(CURLOPT_QUICK_EXIT, 1L);
    set_option(CURLOPT_PROTOCOLS_STR, "http,https");
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_USERAGENT, fmt::format("halograph/{}", get_version()).c_str());
    set_option(CURLOPT_BUFFERSIZE, 256L << 10);
    set_option(CURLOPT_ERRORBUFFER, error_text_.data());
    set_option(CURLOPT_CONNECTTIMEOUT_MS, convert_to_milliseconds(options.connect_timeout));
    if (!options.use_environment_proxy) {
      set_option(CURLOPT_PROXY, "");
    }
    if (!options.ca_file.empty()) {
      set_option(CURLOPT_CAINFO, options.ca_file.c_str());
      set_option(CURLOPT_CAPATH, nullptr);
    }
    if (std::string text = options.ca_text; !text.empty()) {
      curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
      set_option(CURLOPT_CAINFO_BLOB, &blob);
      set_option(CURLOPT_CAPATH, nullptr);
    }
    if (!options.client_certificate_file.empty()) {
      set_option(CURLOPT_SSLCERT, options.client_certificate_file.c_str());
      set_option(CURLOPT_SSLKEY, options.client_key_file.c_str());
    }
  }

  void set_request_options(const HttpRequest& request) {
    set_option(CURLOPT_LOW_SPEED_LIMIT, request.idle_timeout.count() > 0 ? 1L : 0L);
    set_option(CURLOPT_LOW_SPEED_TIME, long{request.idle_timeout.count()});
    if (request.method == "HEAD") {
      set_option(CURLOPT_NOBODY, 1L);
    } else if (request.method != "GET") {
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS, request.body.data());
      set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    }
    if (const auto& range = request.range) {
      check_invariant(range->byte_count > 0, "a range is not empty");
      set_option(CURLOPT_RANGE,
                 fmt::format("{}-{}", range->offset, range->offset + range->byte_count - 1).c_str());
    }
  }

  HttpResponse follow_redirects(const HttpRequest& request, const Url& url, Instant deadline) {
    const bool may_redirect = request.method == "GET" || request.method == "HEAD";
    set_option(CURLOPT_URL, url.get_part(CURLUPART_URL).c_str());
    for (int redirect_count = 0;; ++redirect_count) {
      set_option(CURLOPT_TIMEOUT_MS, convert_to_milliseconds(deadline - get_system_runtime().get_time()));
      HttpResponse response = receive_response(request);
      char* location = nullptr;
      curl_easy_getinfo(easy_.get(), CURLINFO_REDIRECT_URL, &location);
      if (location == nullptr || !may_redirect || redirect_count == kMaxRedirectCount ||
          Url(location).get_origin() != url.get_origin()) {
        return response;
      }
      set_option(CURLOPT_URL, location);
    }
  }

  HttpResponse receive_response(const HttpRequest& request) {
    ResponseBody body{.max_byte_count = request.max_response_bytes, .transfer = easy_.get()};
    set_option(CURLOPT_WRITEFUNCTION, append_to_body);
    set_option(CURLOPT_WRITEDATA, &body);
    const CURLcode result = run_transfer(request);
    long status = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (result != CURLE_WRITE_ERROR || status / 100 == 2) {
      check_result(result, request);
    }
    HttpResponse response{.status = static_cast<int>(status), .body = std::move(body.bytes)};
    for (curl_header* header = nullptr;
         (header = curl_easy_nextheader(easy_.get(), CURLH_HEADER, -1, header)) != nullptr;) {
      response.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
    }
    return response;
  }

  CURLcode run_transfer(const HttpRequest& request) {
    error_text_[0] = '\0';
    check_invariant(curl_multi_add_handle(multi_.get(), easy_.get()) == CURLM_OK, "libcurl adds the handle");
    CURLcode result = CURLE_ABORTED_BY_CALLBACK;
    const Instant start_time = get_system_runtime().get_time();
    while (!client_.is_aborted_ && !request.is_cancelled()) {
      int count = 0;
      curl_multi_perform(multi_.get(), &count);
      if (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
        result = message->data.result;
        break;
      }
      const long elapsed_milliseconds = convert_to_milliseconds(get_system_runtime().get_time() - start_time);
      const long interval =
          std::clamp(elapsed_milliseconds / 10, kMinAbortCheckMilliseconds, kMaxAbortCheckMilliseconds);
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(interval), nullptr);
    }
    curl_multi_remove_handle(multi_.get(), easy_.get());
    return result;
  }

  void check_result(CURLcode result, const HttpRequest& request) {
    if (result == CURLE_OK) {
      return;
    }
    if (result == CURLE_WRITE_ERROR) {
      throw_error(ErrorCode::kResourceExhausted, "{} {}: the response exceeds max_response_bytes={}",
                  request.method, request.url, request.max_response_bytes);
    }
    long system_error = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_OS_ERRNO, &system_error);
    if (result == CURLE_COULDNT_CONNECT && system_error == ECONNREFUSED) {
      throw ConnectionRefusedError(fmt::format("{} {}: connection refused", request.method, request.url));
    }
    throw_error(get_error_code(result), "{} {}: {}", request.method, request.url,
                error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(result));
  }

  const HttpClient& client_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  CurlPointer<CURLM, curl_multi_cleanup> multi_{curl_multi_init()};
  CurlPointer<CURL, curl_easy_cleanup> easy_;
};

HttpClient::HttpClient(HttpClientOptions options) : options_(std::move(options)) {
  static const CURLcode result = curl_global_init(CURL_GLOBAL_DEFAULT);
  check_invariant(result == CURLE_OK, "libcurl initializes");
}

HttpClient::~HttpClient() = default;

std::unique_ptr<HttpClient::Session> HttpClient::acquire_session() {
  const std::lock_guard lock(mutex_);
  if (idle_sessions_.empty()) {
    return std::make_unique<Session>(*this);
  }
  std::unique_ptr<Session> session = std::move(idle_sessions_.back());
  idle_sessions_.pop_back();
  return session;
}

HttpResponse HttpClient::send_request(const HttpRequest& request) {
  std::unique_ptr<Session> session = acquire_session();
  const ScopeExit release_session([&] {
    const std::lock_guard lock(mutex_);
    idle_sessions_.push_back(std::move(session));
  });
  return session->send_request(request);
}

std::string encode_url_component(std::string_view text) {
  // A length of zero would make libcurl call strlen.
  return text.empty() ? "" : CurlText(curl_easy_escape(nullptr, text.data(), text.size())).get();
}

std::string decode_url_component(std::string_view text) {
  if (text.empty()) {
    return "";
  }
  int byte_count = 0;
  const CurlText decoded(curl_easy_unescape(nullptr, text.data(), text.size(), &byte_count));
  return {decoded.get(), static_cast<size_t>(byte_count)};
}

}  // namespace halograph
