// The HTTP front end of a coordinator: it answers as the leader, or forwards to the leader.
#pragma once

#include <memory>
#include <string>

#include "common/http_client.h"
#include "coordinator/coordinator.h"
#include "coordinator/etcd/etcd_store.h"
#include "coordinator/http/dashboard.h"
#include "coordinator/http/http_server.h"

namespace halograph {

// Thread-safe. Serves on the HTTP port of the coordinator `name` until it is destroyed, with TLS unless its
// host is a loopback address. The arguments must outlive it.
class ApiGateway {
 public:
  ApiGateway(const CoordinatorOptions& options, const std::string& name, Coordinator& coordinator,
             EtcdStore& store);
  ApiGateway(const ApiGateway&) = delete;
  ApiGateway& operator=(const ApiGateway&) = delete;
  ~ApiGateway();

  HttpResponse handle_request(const HttpServerRequest& request);

 private:
  HttpResponse handle_api_request(const HttpServerRequest& request);
  size_t get_body_limit(const HttpServerRequest& request) const;
  HttpResponse forward_request(const HttpServerRequest& request, const Leadership& leadership);

  const CoordinatorOptions& options_;
  Coordinator& coordinator_;
  EtcdStore& store_;
  Dashboard dashboard_;
  HttpClient client_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace halograph
