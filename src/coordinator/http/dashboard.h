// Serves the dashboard, and lets a page that one coordinator served call the API of the others.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/http_server.h"

namespace halograph {

// Thread-safe. Needs no leader and no token: the files hold no job data.
class Dashboard {
 public:
  // `coordinator_urls` have the form of an origin: scheme://host:port.
  explicit Dashboard(std::vector<std::string> coordinator_urls);

  // Answers GET / and /web/NAME, and the CORS preflight requests of coordinators' pages; otherwise empty.
  std::optional<HttpResponse> handle_request(const HttpServerRequest& request) const;

  // Adds the CORS header to `response` if the origin of `request` is a coordinator.
  void add_origin_header(const HttpServerRequest& request, HttpResponse& response) const;

 private:
  bool has_coordinator_origin(const HttpServerRequest& request) const;
  std::optional<HttpResponse> get_file(const std::string& name) const;

  std::vector<std::string> coordinator_urls_;
  HttpHeaders file_headers_;
};

}  // namespace halograph
