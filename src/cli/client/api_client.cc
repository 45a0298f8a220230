#include "cli/client/api_client.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <sstream>

#include "cli/certificate_validity.h"
#include "cli/client/liveness_monitor.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "cli/terminal_text.h"
#include "common/api_condition.h"
#include "common/backoff.h"
#include "common/checksum.h"
#include "common/coordinator_registry.h"
#include "common/files.h"
#include "dataset/byte_source.h"
#include "net/credentials.h"

namespace halograph {
namespace {

constexpr Duration kMaxAttemptTimeout = std::chrono::seconds(300);
// Enough for a coordinator that is just starting, but a stopped cluster is reported quickly.
constexpr Duration kStoppedClusterTimeout = std::chrono::seconds(3);
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);

ClusterConfig read_client_config(const ClientOptions& options) {
  if (options.cluster_file.empty()) {
    throw CommandExit(kExitUsage, "no cluster is named; pass --cluster FILE or set HALOGRAPH_CLUSTER");
  }
  ClusterConfig config = read_cluster_config(options.cluster_file);
  if (!options.token_file.empty()) {
    config.token_file = options.token_file;
  }
  if (config.token_file.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} has no token_file; add one or pass --token-file",
                options.cluster_file);
  }
  for (std::string& url : config.coordinator_urls) {
    if (!is_http_url(url)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{} has the coordinator URL '{}', expected http:// or https://", options.cluster_file, url);
    }
    url.erase(url.find_last_not_of('/') + 1);
  }
  return config;
}

std::string read_token(const std::filesystem::path& path) {
  std::istringstream contents(read_file(path));
  std::string token;
  std::string extra_word;
  contents >> token >> extra_word;
  const auto is_visible = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (token.empty() || !extra_word.empty() || !std::ranges::all_of(token, is_visible)) {
    throw_error(ErrorCode::kInvalidArgument, "{} must hold one token, in ASCII, and nothing else",
                path.native());
  }
  return token;
}

ErrorCode get_error_code(int http_status) {
  switch (http_status) {
    case 400:
      return ErrorCode::kInvalidArgument;
    case 401:
    case 403:
      return ErrorCode::kPermissionDenied;
    case 404:
      return ErrorCode::kNotFound;
    case 409:
      return ErrorCode::kConflict;
    case 413:
      return ErrorCode::kResourceExhausted;
    default:
      return ErrorCode::kInternal;
  }
}

std::string get_error_message(const HttpResponse& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (body.contains("error") && body["error"].is_string()) {
    return escape_for_terminal(body["error"].get<std::string>());
  }
  return fmt::format("the server answered with HTTP status {}", response.status);
}

std::string get_condition(const HttpResponse& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  return body.contains("condition") && body["condition"].is_string() ? body["condition"].get<std::string>()
                                                                     : "";
}

std::set<std::string> get_upload_ids(const HttpResponse& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  return body.contains("upload_ids") ? body["upload_ids"].get<std::set<std::string>>()
                                     : std::set<std::string>();
}

}  // namespace

// The outcome of one attempt at each coordinator.
struct ApiClient::Round {
  std::optional<HttpResponse> response;
  std::vector<std::string> failures;
  size_t refusal_count = 0;
  size_t untrusted_count = 0;
  bool has_timed_out = false;
};

ApiClient::ApiClient(ClientOptions options)
    : options_(std::move(options)),
      cluster_(read_client_config(options_)),
      token_(read_token(cluster_.token_file)),
      http_client_({.ca_file = cluster_.ca_file,
                    .server_name = cluster_.ca_file.empty() ? "" : kCoordinatorCertificateName}) {
  if (!cluster_.ca_file.empty()) {
    check_certificate_validity(cluster_.ca_file);
  }
}

HttpResponse ApiClient::send_attempt(const std::string& coordinator_url, HttpRequest attempt) {
  attempt.url.insert(0, coordinator_url);
  if (attempt.timeout < kMonitoredRequestTimeout) {
    return http_client_.send_request(attempt);
  }
  const LivenessMonitor monitor(http_client_, coordinator_url);
  bool is_unresponsive = false;
  attempt.is_cancelled = [&] {
    is_unresponsive |= monitor.is_unresponsive();
    return is_unresponsive || is_interrupted();
  };
  try {
    return http_client_.send_request(attempt);
  } catch (const Error&) {
    if (is_unresponsive) {
      throw_error(ErrorCode::kTimeout, "{} {}: the coordinator stopped answering", attempt.method,
                  attempt.url);
    }
    throw;
  }
}

ClusterConfig ApiClient::get_cluster_config() const {
  const std::lock_guard lock(mutex_);
  return cluster_;
}

void ApiClient::update_urls(const HttpResponse& response) {
  const auto header = response.headers.find(kReplacedUrlsHeader);
  if (header == response.headers.end()) {
    return;
  }
  try {
    const UrlReplacements replacements = nlohmann::json::parse(header->second);
    const std::lock_guard lock(mutex_);
    const std::vector<std::string> urls = replace_urls(cluster_.coordinator_urls, replacements);
    if (urls == cluster_.coordinator_urls) {
      return;
    }
    std::ranges::copy(urls, cluster_.coordinator_urls.begin());
    struct stat status{};
    if (::stat(options_.cluster_file.c_str(), &status) != 0 || status.st_uid != ::geteuid() ||
        status.st_gid != ::getegid() || !S_ISREG(status.st_mode) || (status.st_mode & S_IWUSR) == 0) {
      throw_error(ErrorCode::kPermissionDenied, "it is not a writable file of this user and group");
    }
    update_json_file(options_.cluster_file, [&](nlohmann::json& contents) {
      contents["coordinator_urls"] = replace_urls(contents.at("coordinator_urls"), replacements);
    });
  } catch (const std::exception& error) {
    print_notice("warning: {} names a replaced coordinator, and cannot be updated: {}", options_.cluster_file,
                 error.what());
  }
}

ApiClient::Round ApiClient::try_each_coordinator(const std::function<HttpRequest()>& make_attempt,
                                                 bool accepts_unconfirmed) {
  Round round;
  const std::vector<std::string> urls = get_cluster_config().coordinator_urls;
  const size_t first_index = preferred_index_;
  for (size_t offset = 0; offset < urls.size() && !round.response; ++offset) {
    throw_if_interrupted();
    if (options_.check_cluster) {
      options_.check_cluster();
    }
    const size_t index = (first_index + offset) % urls.size();
    HttpRequest attempt = make_attempt();
    try {
      HttpResponse response = send_attempt(urls[index], std::move(attempt));
      has_reached_cluster_ = true;
      if (accepts_unconfirmed && get_condition(response) == kUnconfirmedCondition) {
        response.status = 202;
      }
      // A proxy answers 502 or 504 for a coordinator that is down.
      if (response.status >= 502 && response.status <= 504 &&
          get_condition(response) != kInProgressCondition) {
        round.failures.push_back(fmt::format("{}: {}", urls[index], get_error_message(response)));
      } else {
        preferred_index_ = index;
        update_urls(response);
        round.response = std::move(response);
      }
    } catch (const Error& error) {
      throw_if_interrupted();
      // Certificates are the client's problem only if it trusts no coordinator's.
      const bool is_final =
          error.get_code() == ErrorCode::kPermissionDenied
              ? ++round.untrusted_count == urls.size()
              : error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kTimeout;
      if (is_final) {
        throw;
      }
      round.failures.emplace_back(error.what());
      round.refusal_count += dynamic_cast<const ConnectionRefusedError*>(&error) != nullptr ? 1 : 0;
      round.has_timed_out |= error.get_code() == ErrorCode::kTimeout;
    }
  }
  return round;
}

Bytes ApiClient::send_request(HttpRequest request, Instant deadline, bool accepts_unconfirmed) {
  request.headers["Authorization"] = "Bearer " + token_;
  Runtime& runtime = get_system_runtime();
  Instant start_time = runtime.get_time();
  const std::string request_id = encode_hex(generate_random_bytes(16));
  uint64_t attempt_count = 0;
  const auto make_attempt = [&] {
    const Instant now = runtime.get_time();
    if (now >= deadline) {
      throw_error(ErrorCode::kTimeout, "no coordinator of {} answered", options_.cluster_file);
    }
    HttpRequest attempt = request;
    attempt.timeout = std::min(attempt.timeout, std::max(deadline - now, kMinRetryDelay));
    if (request.method == "POST" || request.method == "DELETE") {
      attempt.headers["Halograph-Attempt"] = fmt::format("{}/{}", request_id, attempt_count++);
    }
    return attempt;
  };
  for (int failure_count = 0;; ++failure_count) {
    Round round = try_each_coordinator(make_attempt, accepts_unconfirmed);
    if (round.response && round.response->status / 100 == 2) {
      return std::move(round.response->body);
    }
    if (round.response) {
      if (const std::string condition = get_condition(*round.response); condition != kInProgressCondition) {
        throw ApiConditionError(get_error_code(round.response->status), condition,
                                get_error_message(*round.response), get_upload_ids(*round.response));
      }
      start_time = runtime.get_time();
    }
    const Duration elapsed = runtime.get_time() - start_time;
    const bool is_stopped = !has_reached_cluster_ && round.refusal_count == cluster_.coordinator_urls.size();
    if (convert_to_seconds(elapsed) >= options_.retry_timeout_seconds ||
        (is_stopped && elapsed >= kStoppedClusterTimeout)) {
      throw CommandExit(kExitUnavailable, fmt::format("no coordinator of {} could answer in {:.0f} s:\n  {}",
                                                      options_.cluster_file, convert_to_seconds(elapsed),
                                                      fmt::join(round.failures, "\n  ")));
    }
    if (round.has_timed_out && request.timeout < kMaxAttemptTimeout) {
      request.timeout = std::min(2 * request.timeout, kMaxAttemptTimeout);
    }
    runtime.sleep_for(compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count));
  }
}

nlohmann::json ApiClient::get_json(const std::string& path, Instant deadline) {
  return nlohmann::json::parse(send_request({.url = path, .timeout = kFirstAttemptTimeout}, deadline));
}

nlohmann::json ApiClient::send_json(const std::string& method, const std::string& path,
                                    const nlohmann::json& body, HttpHeaders headers) {
  headers["Content-Type"] = "application/json";
  const Bytes reply = send_request({.method = method,
                                    .url = path,
                                    .headers = std::move(headers),
                                    .body = body.dump(),
                                    .timeout = 3 * kFirstAttemptTimeout});
  return reply.empty() ? nlohmann::json() : nlohmann::json::parse(reply);
}

std::string get_job_path(const std::string& job_id, std::string_view suffix) {
  if (job_id.empty()) {
    throw CommandExit(kExitUsage, "the job ID is empty");
  }
  return fmt::format("/v1/jobs/{}{}", encode_url_component(job_id), suffix);
}

}  // namespace halograph
