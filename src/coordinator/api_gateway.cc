#include "coordinator/api_gateway.h"

#include <strings.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include <unistd.h>
#include "checkpoint/transfer_server.h"
#include "common/build_info.h"
#include "common/checksum.h"
#include "common/scope_exit.h"
#include "coordinator/api/tokens.h"
#include "coordinator/etcd/member_process.h"
#include "coordinator/http/coordinator_client.h"
#include "coordinator/http/dashboard.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {
namespace {

// Keeps a request from circling while coordinators disagree about the leader.
const std::string kForwardedHeader = "halograph-forwarded";

constexpr size_t kMaxAnonymousBodyBytes = size_t{64} << 10;
constexpr size_t kMaxJsonBodyBytes = size_t{1} << 20;
constexpr size_t kMaxManifestUploadBytes = size_t{2} << 20;
constexpr size_t kMaxModelUploadBytes = size_t{1} << 30;
constexpr size_t kMaxConnectionCount = 2048;
constexpr Duration kForwardTimeout = std::chrono::minutes(5);

std::string get_header(const HttpServerRequest& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

std::string get_bearer_token(const HttpServerRequest& request) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string value = get_header(request, "authorization");
  return strncasecmp(value.c_str(), kScheme.data(), kScheme.size()) == 0 ? value.substr(kScheme.size()) : "";
}

// Up to release 0.4.0, the user agent has no version, and a client takes a SYNCHRONOUS_MODEL for the last
// model. Only the checkpoint's model piece shows which result a job has.
bool is_download_of_outdated_client(const HttpServerRequest& request) {
  return request.method == "POST" && request.path_segments.size() == 5 &&
         request.path_segments[3] == "downloads" && get_header(request, "user-agent") == "halograph" &&
         !request.headers.contains(kForwardedHeader);
}

// Leaves most descriptors for the connections of workers.
size_t compute_connection_limit() {
  return std::min<size_t>(kMaxConnectionCount, ::sysconf(_SC_OPEN_MAX) / 4);
}

ApiRequest make_api_request(HttpServerRequest& request) {
  std::vector<std::string> segments;
  std::ranges::transform(request.path_segments, std::back_inserter(segments), encode_url_component);
  return {.method = request.method,
          .path = fmt::format("/{}", fmt::join(segments, "/")),
          .query = request.query,
          .token = get_bearer_token(request),
          .idempotency_key = get_header(request, "idempotency-key"),
          .body = std::move(request.body),
          .request_attempt = get_header(request, "halograph-attempt")};
}

HttpResponse make_http_response(int status, const std::string& content_type, Bytes body) {
  HttpResponse response{
      status, {{"content-type", content_type}, {"cache-control", "no-store"}}, std::move(body)};
  if (status == 401) {
    response.headers["www-authenticate"] = "Bearer";
  }
  return response;
}

}  // namespace

ApiGateway::ApiGateway(const CoordinatorOptions& options, Coordinator& coordinator, EtcdStore& store,
                       DatasetProbe& dataset_probe)
    : options_(options),
      coordinator_(coordinator),
      store_(store),
      dataset_probe_(dataset_probe),
      client_(make_coordinator_client_options(options.cluster)),
      max_connection_count_(compute_connection_limit()) {
  const CoordinatorConfig self = get_coordinator_config(options.cluster, options.name);
  HttpServerOptions server_options{
      .host = get_listen_host(self.host),
      .port = self.http_port,
      .get_body_limit = [this](const HttpServerRequest& request) { return get_body_limit(request); },
      .max_connection_count = max_connection_count_,
      .record_progress = [this] { watchdog_.record_progress(); }};
  if (!is_loopback_host(self.host)) {
    const CredentialPaths credentials = get_credential_paths(options.cluster.credentials_directory);
    server_options.certificate_file = credentials.node_certificate;
    server_options.key_file = credentials.node_key;
  }
  server_ = start_http_server(std::move(server_options), [this](HttpServerRequest request) {
    return handle_request(std::move(request));
  });
  if (options.cluster.coordinators.size() > 1) {
    watchdog_.start_watching(kWatchdogTimeout);
  }
}

ApiGateway::~ApiGateway() { client_.abort_requests(); }

HttpResponse ApiGateway::handle_request(HttpServerRequest request) {
  const UrlReplacements replacements = list_replaced_urls(get_coordinator_table(options_.cluster));
  const Dashboard dashboard(replace_urls(options_.cluster.coordinator_urls, replacements));
  std::optional<HttpResponse> response = dashboard.handle_request(request);
  if (!response) {
    response = dataset_probe_.handle_request(request);
  }
  if (!response) {
    response = handle_within_user_limit(request);
  }
  dashboard.add_origin_header(request, *response);
  if (!replacements.empty()) {
    response->headers[kReplacedUrlsHeader] = nlohmann::json(replacements).dump();
  }
  return std::move(*response);
}

HttpResponse ApiGateway::handle_within_user_limit(HttpServerRequest& request) {
  const size_t max_request_count = max_connection_count_ / 2;
  const Bytes token_hash = compute_sha256(get_bearer_token(request));
  std::unique_lock lock(mutex_);
  if (active_request_counts_[token_hash] == max_request_count) {
    return make_error_response(
        503,
        fmt::format("{} requests with this token are in progress, which is the limit", max_request_count));
  }
  ++active_request_counts_[token_hash];
  lock.unlock();
  const ScopeExit finish_request([&] {
    lock.lock();
    if (--active_request_counts_[token_hash] == 0) {
      active_request_counts_.erase(token_hash);
    }
  });
  return handle_api_request(request);
}

HttpResponse ApiGateway::handle_api_request(HttpServerRequest& request) {
  if (is_download_of_outdated_client(request)) {
    return make_error_response(
        400,
        fmt::format("this client is of release 0.4.0 or earlier, and could export other weights than the "
                    "job's result; install release {}",
                    get_version()));
  }
  const std::optional<Leadership> leadership = store_.get_leadership();
  ApiRequest api_request = make_api_request(request);
  ApiResponse response = coordinator_.handle_request(api_request);
  if (response.status != 503 || (leadership && leadership->is_self)) {
    return make_http_response(response.status, response.content_type, std::move(response.body));
  }
  if (!leadership || request.headers.contains(kForwardedHeader)) {
    return make_error_response(503, "no leader is elected: " + store_.get_unavailability_reason());
  }
  request.body = std::move(api_request.body);
  return forward_request(request, *leadership);
}

size_t ApiGateway::get_body_limit(const HttpServerRequest& request) const {
  if (!is_issued_token(options_, get_bearer_token(request))) {
    return kMaxAnonymousBodyBytes;
  }
  if (request.path_segments.size() < 2 || request.path_segments[1] != "uploads") {
    return kMaxJsonBodyBytes;
  }
  if (request.method == "PUT") {
    return kMaxPieceChunkBytes;
  }
  const auto kind = request.query.find("kind");
  return kind == request.query.end() || kind->second == "model" ? kMaxModelUploadBytes
                                                                : kMaxManifestUploadBytes;
}

HttpResponse ApiGateway::forward_request(HttpServerRequest& request, const Leadership& leadership) {
  try {
    const CoordinatorConfig leader = get_coordinator_config(options_.cluster, leadership.leader_name);
    HttpRequest forwarded{.method = request.method,
                          .url = format_coordinator_url(leader, request.target),
                          .headers = {{kForwardedHeader, "1"}},
                          .body = std::move(request.body),
                          .timeout = kForwardTimeout};
    for (const char* name : {"authorization", "idempotency-key", "halograph-attempt", "content-type"}) {
      if (request.headers.contains(name)) {
        forwarded.headers[name] = request.headers.at(name);
      }
    }
    // A leader that is paused or cut off never answers, but it soon loses its lease.
    forwarded.is_cancelled = [&] {
      const std::optional<Leadership> current = store_.get_leadership();
      return !current || current->term != leadership.term;
    };
    HttpResponse response = client_.send_request(forwarded);
    return make_http_response(response.status, response.headers["content-type"], std::move(response.body));
  } catch (const Error& error) {
    return make_error_response(
        503, fmt::format("the leader {} did not answer: {}", leadership.leader_name, error.what()));
  }
}

}  // namespace halograph
