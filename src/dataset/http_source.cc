#include "dataset/http_source.h"

#include <curl/curl.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <regex>
#include <set>

#include "common/backoff.h"
#include "common/http_client.h"
#include "common/scope_exit.h"
#include "dataset/download_window.h"
#include "dataset/range_cache.h"

namespace halograph {
namespace {

using namespace std::chrono_literals;

// A failed request loses at most one part.
constexpr uint64_t kPartBytes = uint64_t{2} << 20;
constexpr int kMinConnectionCount = 4;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;

HttpClientOptions make_client_options() {
  const char* ca_file = std::getenv("SSL_CERT_FILE");
  return {.ca_file = ca_file != nullptr ? ca_file : "", .use_environment_proxy = true};
}

ErrorCode get_status_error_code(int status) {
  if (status == 408 || status == 429 || status >= 500) {
    return ErrorCode::kUnavailable;
  }
  if (status == 401 || status == 403) {
    return ErrorCode::kPermissionDenied;
  }
  return status == 404 || status == 410 ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument;
}

// The delay that the Retry-After header states, in seconds or as a date. Zero if it is absent or invalid.
std::chrono::seconds parse_retry_after(HttpHeaders& headers) {
  const std::string& text = headers["retry-after"];
  uint32_t second_count = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), second_count).ptr ==
      text.data() + text.size()) {
    return std::chrono::seconds(second_count);
  }
  // The server's clock may differ from this machine's.
  const time_t server_time = curl_getdate(headers["date"].c_str(), nullptr);
  const time_t delay =
      curl_getdate(text.c_str(), nullptr) - (server_time < 0 ? std::time(nullptr) : server_time);
  return std::chrono::seconds(std::clamp<time_t>(delay, 0, UINT32_MAX));
}

[[noreturn]] void throw_range_ignored(const std::string& url) {
  throw_error(
      ErrorCode::kInvalidArgument,
      "GET {}: the server ignores the Range header; serve the dataset with a server that supports range "
      "requests, such as nginx",
      url);
}

// The distinct file sizes in the Content-Range headers of responses.
using FileSizes = std::set<std::string>;

void add_file_size(const std::string& content_range, FileSizes& file_sizes) {
  if (const size_t index = content_range.find('/');
      index != std::string::npos && !content_range.ends_with('*')) {
    file_sizes.insert(content_range.substr(index + 1));
  }
}

class HttpSource final : public ByteSource {
 public:
  HttpSource(const std::string& base_url, const HttpSourceOptions& options)
      : base_url_(base_url.ends_with('/') ? base_url : base_url + '/'),
        idle_timeout_(options.idle_timeout),
        retry_timeout_(options.retry_timeout),
        retry_after_limit_(options.retry_after_limit),
        request_timeout_(options.request_timeout),
        restart_timeout_(options.restart_timeout),
        client_(make_client_options()) {
    if (!options.cache_directory.empty()) {
      cache_.emplace(options.cache_directory, options.max_cache_bytes);
    }
  }

  Bytes read_small_file(const std::string& file_name, uint64_t max_byte_count) const override {
    HttpRequest request = make_request(file_name, max_byte_count);
    // A proxy must not answer with the manifest of an earlier dataset.
    request.headers["Cache-Control"] = "no-cache";
    std::optional<HttpResponse> response = send_with_retries(request);
    if (!response) {
      throw_error(ErrorCode::kCorruption, "{} is longer than {} bytes", request.url, max_byte_count);
    }
    return std::move(response->body);
  }

  void read_range(const RangeRequest& request) const override {
    if (cache_ && cache_->load_range(request)) {
      return;
    }
    FileSizes file_sizes;
    try {
      download_range(request, file_sizes);
      request.verify_output();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kCorruption) {
        check_file_is_served(request.file_name, file_sizes);
      }
      throw;
    }
    if (cache_) {
      cache_->store_range(request);
    }
  }

  uint64_t get_preferred_range_bytes() const override { return kPartBytes; }

  int get_min_concurrency() const override { return kMinConnectionCount; }

 private:
  HttpRequest make_request(const std::string& file_name, uint64_t byte_count) const {
    return {.url = base_url_ + encode_url_component(file_name),
            .headers = {{"Accept-Encoding", "identity"}},
            .timeout = request_timeout_,
            .idle_timeout = idle_timeout_,
            .max_response_bytes = byte_count};
  }

  HttpResponse send_within_window(const HttpRequest& request) const {
    window_.begin_request();
    const Instant start_time = get_system_runtime().get_time();
    uint64_t received_byte_count = 0;
    const ScopeExit end_request(
        [&] { window_.end_request(received_byte_count, get_system_runtime().get_time() - start_time); });
    HttpResponse response = client_.send_request(request);
    received_byte_count = response.body.size();
    return response;
  }

  // On a full link, the server's TCP backs off for up to a minute, also after the link has become idle.
  HttpResponse send_with_restarts(const HttpRequest& request) const {
    HttpRequest attempt = request;
    for (attempt.idle_timeout = restart_timeout_;
         attempt.range && attempt.idle_timeout <= 2 * restart_timeout_ &&
         attempt.idle_timeout < idle_timeout_;
         attempt.idle_timeout *= 2) {
      const Instant deadline = get_system_runtime().get_time() + request.timeout;
      try {
        return send_within_window(attempt);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kTimeout || get_system_runtime().get_time() >= deadline) {
          throw;
        }
      }
    }
    return send_within_window(request);
  }

  // Sets `retry_after` and throws unless the status is 200, or 206 or 416 for a range.
  HttpResponse send_once(const HttpRequest& request, Duration& retry_after) const {
    HttpResponse response = send_with_restarts(request);
    const int status = response.status;
    if (status != 200 && !(request.range && (status == 206 || status == 416))) {
      retry_after = parse_retry_after(response.headers);
      throw_error(
          get_status_error_code(status), "GET {}: HTTP status {}{}", request.url, status,
          status / 100 == 3 ? "; a redirect to another origin is not followed, so use the final URL" : "");
    }
    return response;
  }

  // Returns nothing if the body exceeds request.max_response_bytes.
  std::optional<HttpResponse> send_with_retries(const HttpRequest& request) const {
    Runtime& runtime = get_system_runtime();
    Instant deadline = kNoDeadline;
    Instant retry_after_deadline = kNoDeadline;
    for (int failure_count = 0;; ++failure_count) {
      Duration retry_after{};
      try {
        return send_once(request, retry_after);
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kResourceExhausted) {
          return std::nullopt;
        }
        if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kTimeout) {
          throw;
        }
        deadline = std::min(deadline, runtime.get_time() + retry_timeout_);
        retry_after_deadline = std::min(retry_after_deadline, runtime.get_time() + retry_after_limit_);
        if (retry_after > 0s && retry_after <= retry_after_deadline - runtime.get_time()) {
          runtime.sleep_for(retry_after);
          deadline = kNoDeadline;
        } else if (runtime.get_time() >= deadline) {
          throw_error(ErrorCode::kUnavailable, "{} (retried for {:g} s)", error.what(),
                      convert_to_seconds(retry_timeout_));
        }
      }
      const Duration delay = compute_backoff(kFirstRetryDelay, kMaxRetryDelay, failure_count);
      // The jitter keeps all workers from returning to a restarted server at once.
      runtime.sleep_for(delay / 2 + Duration(runtime.generate_random_number() % (delay.count() / 2)));
    }
  }

  // Throws kNotFound if an invalid range may have come from a maintenance page. One request decides,
  // whichever backend answers it: the response is that page, or it has another file size than the page had.
  void check_file_is_served(const std::string& file_name, FileSizes& file_sizes) const {
    constexpr uint64_t kPrefixBytes = 256;
    static const std::regex kHtmlTag("<(!doctype )?html", std::regex::icase);
    HttpRequest request = make_request(file_name, kPrefixBytes);
    request.range = {0, kPrefixBytes};
    std::optional<HttpResponse> response = send_with_retries(request);
    if (response) {
      add_file_size(response->headers["content-range"], file_sizes);
    }
    if (!response || file_sizes.size() > 1 ||
        (response->status != 416 && std::regex_search(response->body, kHtmlTag))) {
      throw_error(ErrorCode::kNotFound,
                  "GET {}: the server answers with another page than the dataset's file", request.url);
    }
  }

  // Returns the byte count, which is positive. A server may send only the start of a range.
  uint64_t download_part(const std::string& file_name, uint64_t offset, std::span<char> output,
                         FileSizes& file_sizes) const {
    HttpRequest request = make_request(file_name, output.size());
    request.range = {offset, output.size()};
    std::optional<HttpResponse> response = send_with_retries(request);
    // Status 200 has the whole file, which is right for a range that covers it.
    if (!response || (response->status == 200 && (offset != 0 || response->body.size() != output.size()))) {
      throw_range_ignored(request.url);
    }
    const uint64_t byte_count = response->body.size();
    const std::string& content_range = response->headers["content-range"];
    add_file_size(content_range, file_sizes);
    if (response->status == 416 || byte_count == 0 ||
        (response->status == 206 &&
         !boost::istarts_with(content_range, fmt::format("bytes {}-{}/", offset, offset + byte_count - 1)))) {
      throw_error(ErrorCode::kCorruption,
                  "GET {}: expected {} bytes at offset {}, received status {} with Content-Range {:?}: the "
                  "dataset is truncated or has changed since it was opened",
                  request.url, output.size(), offset, response->status, content_range);
    }
    return response->body.copy(output.data(), byte_count);
  }

  void download_range(const RangeRequest& request, FileSizes& file_sizes) const {
    for (uint64_t offset = 0; offset < request.output.size();) {
      offset += download_part(
          request.file_name, request.offset + offset,
          request.output.subspan(offset, std::min(request.output.size() - offset, kPartBytes)), file_sizes);
    }
  }

  const std::string base_url_;
  const std::chrono::seconds idle_timeout_;
  const Duration retry_timeout_;
  const Duration retry_after_limit_;
  const Duration request_timeout_;
  const std::chrono::seconds restart_timeout_;
  mutable HttpClient client_;
  mutable DownloadWindow window_;
  mutable std::optional<RangeCache> cache_;
};

}  // namespace

std::unique_ptr<ByteSource> open_http_source(const std::string& base_url, const HttpSourceOptions& options) {
  // Every user of a cluster sees a job's URL, so the message does not repeat it.
  const std::string authority = base_url.substr(0, base_url.find('/', std::string_view("https://").size()));
  if (base_url.find_first_of("?#") != std::string::npos || authority.find('@') != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument,
                "a dataset URL names a directory and cannot have a user name, password, query or fragment");
  }
  return std::make_unique<HttpSource>(base_url, options);
}

}  // namespace halograph
