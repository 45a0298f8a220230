#include "coordinator/http/dashboard.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "coordinator/http/dashboard_files.h"

namespace halograph {
namespace {

const std::map<std::string, std::string> kContentTypes = {{".html", "text/html; charset=utf-8"},
                                                          {".css", "text/css; charset=utf-8"},
                                                          {".js", "text/javascript; charset=utf-8"},
                                                          {".json", "application/json"},
                                                          {".svg", "image/svg+xml"}};

// Trusted Types without a policy make every assignment of a string to innerHTML throw.
std::string format_security_policy(const std::vector<std::string>& coordinator_urls) {
  return fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self' {}; "
      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
      "require-trusted-types-for 'script'; trusted-types 'none'",
      fmt::join(coordinator_urls, " "));
}

}  // namespace

Dashboard::Dashboard(std::vector<std::string> coordinator_urls)
    : coordinator_urls_(std::move(coordinator_urls)),
      file_headers_{{"content-security-policy", format_security_policy(coordinator_urls_)},
                    {"x-content-type-options", "nosniff"},
                    {"referrer-policy", "no-referrer"},
                    {"cache-control", "no-cache"}} {}

std::optional<HttpResponse> Dashboard::handle_request(const HttpServerRequest& request) const {
  if (request.method == "OPTIONS" && has_coordinator_origin(request)) {
    return HttpResponse{.headers = {{"access-control-allow-headers", "authorization, halograph-attempt"},
                                    {"access-control-max-age", "600"}}};
  }
  if (request.method != "GET" && request.method != "HEAD") {
    return std::nullopt;
  }
  const std::vector<std::string>& segments = request.path_segments;
  if (segments.empty()) {
    return get_file("index.html");
  }
  return segments.size() == 2 && segments[0] == "web" ? get_file(segments[1]) : std::nullopt;
}

void Dashboard::add_origin_header(const HttpServerRequest& request, HttpResponse& response) const {
  if (has_coordinator_origin(request)) {
    response.headers["access-control-allow-origin"] = request.headers.at("origin");
  }
}

bool Dashboard::has_coordinator_origin(const HttpServerRequest& request) const {
  const auto origin = request.headers.find("origin");
  return origin != request.headers.end() && std::ranges::count(coordinator_urls_, origin->second) > 0;
}

std::optional<HttpResponse> Dashboard::get_file(const std::string& name) const {
  HttpResponse response{.headers = file_headers_};
  if (name == "coordinators.json") {
    response.body = nlohmann::json(coordinator_urls_).dump();
  } else if (const auto file = get_dashboard_files().find(name); file != get_dashboard_files().end()) {
    response.body = file->second;
  } else {
    return std::nullopt;
  }
  response.headers["content-type"] = kContentTypes.at(std::filesystem::path(name).extension());
  return response;
}

}  // namespace halograph
