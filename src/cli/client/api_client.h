// Requests to a cluster's HTTP API that outlast the failure of a coordinator.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

#include "cli/client/chunk_sizer.h"
#include "cli/client/worker_client.h"
#include "common/cluster_config.h"
#include "common/http_client.h"

namespace halograph {

// Short, because a paused coordinator accepts the connection and never answers.
constexpr Duration kFirstAttemptTimeout = std::chrono::seconds(3);

// The timeout of a request that may take as long as its coordinator passes a LivenessMonitor.
constexpr Duration kMonitoredRequestTimeout = std::chrono::hours(24);

struct ClientOptions {
  std::string cluster_file;
  // Overrides the token_file of the cluster file.
  std::string token_file;
  double retry_timeout_seconds = 60;
  // Called before each attempt, from the requesting thread. An exception that it throws ends the request.
  std::function<void()> check_cluster;
};

// Thread-safe.
class ApiClient {
 public:
  explicit ApiClient(ClientOptions options);

  // `request.url` is a path, and `request.timeout` is that of a first attempt. Tries each coordinator in turn
  // until one gives an answer other than 502, 503 or 504. It numbers the attempts of a POST or DELETE, so
  // that the request takes effect once. Returns the body. Throws Error with the coordinator's message,
  // kTimeout at `deadline`, or CommandExit when interrupted or out of retries. With `accepts_unconfirmed`, it
  // also returns for kUnconfirmedCondition.
  Bytes send_request(HttpRequest request, Instant deadline = kNoDeadline, bool accepts_unconfirmed = false);

  nlohmann::json get_json(const std::string& path, Instant deadline = kNoDeadline);

  // Returns null for an empty reply.
  nlohmann::json send_json(const std::string& method, const std::string& path,
                           const nlohmann::json& body = nlohmann::json::object(), HttpHeaders headers = {});

  // With the present coordinator_urls.
  ClusterConfig get_cluster_config() const;
  WorkerClient& get_worker_client() { return worker_client_; }
  ChunkSizer& get_upload_sizer() { return upload_sizer_; }
  ChunkSizer& get_download_sizer() { return download_sizer_; }

 private:
  struct Round;

  HttpResponse send_attempt(const std::string& coordinator_url, HttpRequest attempt);
  Round try_each_coordinator(const std::function<HttpRequest()>& make_attempt, bool accepts_unconfirmed);
  // Applies kReplacedUrlsHeader, also to the cluster file if this user owns it and may write it.
  void update_urls(const HttpResponse& response);

  const ClientOptions options_;
  mutable std::mutex mutex_;  // for cluster_.coordinator_urls, whose number never changes
  ClusterConfig cluster_;
  const std::string token_;
  HttpClient http_client_;
  WorkerClient worker_client_{cluster_.ca_file};
  ChunkSizer upload_sizer_;
  ChunkSizer download_sizer_;
  std::atomic<size_t> preferred_index_ = 0;
  std::atomic<bool> has_reached_cluster_ = false;
};

// "/v1/jobs/{job_id}" followed by `suffix`.
std::string get_job_path(const std::string& job_id, std::string_view suffix = "");

}  // namespace halograph
