// The table of the API's routes, from which both dispatch and the OpenAPI description follow.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "coordinator/api/api_call.h"

namespace halograph {

struct RouteField {
  std::string_view name;
  std::string_view type;  // of JSON Schema
  std::string_view description;
  bool is_required = false;
};

struct Route {
  std::string_view method;
  // A segment in braces is a path parameter.
  std::string_view path;
  Access access;
  ApiResponse (*handle_call)(ApiCall& call);
  std::string_view summary;
  std::vector<RouteField> query_fields = {};
  std::vector<RouteField> body_fields = {};
  bool has_binary_body = false;
  std::string_view response_type = "application/json";
};

std::span<const Route> get_routes();

// An OpenAPI 3.0 document.
nlohmann::json make_openapi_description();

// The non-empty parts between slashes.
std::vector<std::string_view> split_path(std::string_view path);

}  // namespace halograph
