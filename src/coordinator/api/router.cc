#include "coordinator/api/router.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/api_condition.h"
#include "common/http_client.h"
#include "coordinator/api/routes.h"
#include "coordinator/api/tokens.h"

namespace halograph {
namespace {

constexpr size_t kMaxErrorBytes = 4000;

ApiResponse make_refusal(int status, std::string_view message) {
  return make_json_response({{"error", abbreviate_text(message, kMaxErrorBytes)}}, status);
}

int get_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kCorruption:
      return 400;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kConflict:
      return 409;
    case ErrorCode::kResourceExhausted:
      return 413;
    case ErrorCode::kIo:
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kAborted:
      return 503;
    default:
      return 500;
  }
}

template <typename Function>
ApiResponse catch_errors(const Function& make_response) {
  try {
    return make_response();
  } catch (const AuthenticationError& error) {
    return make_refusal(401, error.what());
  } catch (const ApiConditionError& error) {
    nlohmann::json body = {{"error", abbreviate_text(error.what(), kMaxErrorBytes)},
                           {"condition", error.get_condition()}};
    if (!error.get_upload_ids().empty()) {
      body["upload_ids"] = error.get_upload_ids();
    }
    return make_json_response(body, get_status(error.get_code()));
  } catch (const Error& error) {
    return make_refusal(get_status(error.get_code()), error.what());
  } catch (const std::bad_alloc&) {
    spdlog::error("an API handler is out of memory");
    return make_refusal(503, "this coordinator is out of memory; retry the request, or give it more memory");
  } catch (const std::exception& error) {
    spdlog::error("an API handler failed: {}", error.what());
    return make_refusal(500, error.what());
  }
}

// The path parameters, if `segments` match the route's path.
std::optional<std::vector<std::string>> match_path(const Route& route,
                                                   const std::vector<std::string_view>& segments) {
  const std::vector<std::string_view> pattern = split_path(route.path);
  if (pattern.size() != segments.size()) {
    return std::nullopt;
  }
  std::vector<std::string> parameters;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index].starts_with('{')) {
      parameters.push_back(decode_url_component(segments[index]));
    } else if (pattern[index] != segments[index]) {
      return std::nullopt;
    }
  }
  return parameters;
}

ApiResponse run_route(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
                      DatasetTasks& dataset_tasks, Leader* leader, const ApiRequest& request,
                      const Route& route, std::vector<std::string> parameters) {
  if (route.access != Access::kPublic && !is_issued_token(options, request.token)) {
    throw AuthenticationError(request.token.empty()
                                  ? "the request has no token; send the header Authorization: Bearer TOKEN"
                                  : "the token is not one of this cluster's; ask an administrator for one");
  }
  if (leader == nullptr) {
    throw_error(ErrorCode::kUnavailable, "this coordinator is not the leader; retry the request");
  }
  ApiCall call(options, environment, dataset_tasks, *leader, request, route.access, std::move(parameters));
  ApiResponse response = catch_errors([&] {
    // A revoked token gets 401 before its body is judged.
    if (!request.body.empty()) {
      call.access_unverified_state([](ClusterState& /*state*/) {});
    }
    return route.handle_call(call);
  });
  if (response.status != 503 && !environment.store.confirm_leadership(leader->get_term())) {
    throw_error(ErrorCode::kUnavailable, "this coordinator lost its leadership; retry the request");
  }
  return response;
}

}  // namespace

ApiResponse route_request(const CoordinatorOptions& options, const CoordinatorEnvironment& environment,
                          DatasetTasks& dataset_tasks, const std::shared_ptr<Leader>& leader,
                          const ApiRequest& request) {
  return catch_errors([&] {
    if (request.method == "GET" && request.path == "/openapi.json") {
      return make_json_response(make_openapi_description());
    }
    const std::vector<std::string_view> segments = split_path(request.path);
    std::vector<std::string_view> allowed_methods;
    for (const Route& route : get_routes()) {
      std::optional<std::vector<std::string>> parameters = match_path(route, segments);
      if (parameters && route.method == request.method) {
        return run_route(options, environment, dataset_tasks, leader.get(), request, route,
                         std::move(*parameters));
      }
      if (parameters) {
        allowed_methods.push_back(route.method);
      }
    }
    return allowed_methods.empty()
               ? make_refusal(404, "no route has this path; GET /openapi.json lists the routes")
               : make_refusal(405,
                              fmt::format("this path accepts only {}", fmt::join(allowed_methods, ", ")));
  });
}

}  // namespace halograph
