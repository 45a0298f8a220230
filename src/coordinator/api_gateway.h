// The HTTP front end of a coordinator: it answers as the leader, or forwards to the leader.
#pragma once

#include <memory>
#include <string>

#include <map>
#include <mutex>
#include "common/http_client.h"
#include "coordinator/coordinator.h"
#include "coordinator/etcd/etcd_store.h"
#include "coordinator/http/dataset_probe.h"
#include "coordinator/leader/control_watchdog.h"
#include "net/http_server.h"

namespace halograph {

// Thread-safe. Serves on the HTTP port of the coordinator options.name until it is destroyed, with TLS unless
// its host is a loopback address. The arguments must outlive it.
class ApiGateway {
 public:
  ApiGateway(const CoordinatorOptions& options, Coordinator& coordinator, EtcdStore& store,
             DatasetProbe& dataset_probe);
  ApiGateway(const ApiGateway&) = delete;
  ApiGateway& operator=(const ApiGateway&) = delete;
  ~ApiGateway();

  HttpResponse handle_request(HttpServerRequest request);

 private:
  // Keeps the long polls of one user from occupying every connection.
  HttpResponse handle_within_user_limit(HttpServerRequest& request);
  // Both consume the request's body.
  HttpResponse handle_api_request(HttpServerRequest& request);
  HttpResponse forward_request(HttpServerRequest& request, const Leadership& leadership);
  size_t get_body_limit(const HttpServerRequest& request) const;

  const CoordinatorOptions& options_;
  Coordinator& coordinator_;
  EtcdStore& store_;
  DatasetProbe& dataset_probe_;
  HttpClient client_;
  const size_t max_connection_count_;
  std::mutex mutex_;
  std::map<Bytes, size_t> active_request_counts_;  // by the hash of the token
  // The kernel accepts connections for a blocked server, so the followers' probes succeed.
  ControlWatchdog watchdog_{get_system_runtime(), store_};
  std::unique_ptr<HttpServer> server_;
};

}  // namespace halograph
