#include "coordinator/api/routes.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "common/build_info.h"
#include "coordinator/api/handlers.h"

namespace halograph {
namespace {

using nlohmann::json;
using enum Access;

constexpr std::string_view kBinaryType = "application/octet-stream";

constexpr RouteField kPriorityField = {"priority", "string", "low, normal or high"};
constexpr RouteField kTimeLimitField = {"time_limit", "number", "Seconds of run time; 0 for no limit"};

json make_config_schema() {
  json schema = {{"type", "object"}, {"additionalProperties", false}};
  const json defaults = format_job_config({});
  for (const JobConfigField& field : get_job_config_fields()) {
    const json& value = defaults.at(field.name);
    json& property = schema["properties"][field.name];
    property = {{"type", value.is_number_integer() ? "integer" : value.type_name()},
                {"default", value},
                {"description", field.description}};
    if (value.is_number() && !field.is_zero_automatic) {
      property.update({{"minimum", field.minimum}, {"maximum", field.maximum}});
    } else if (field.accepts_auto()) {
      property.erase("type");
      property["oneOf"] = {{{"type", "integer"}, {"minimum", field.minimum}, {"maximum", field.maximum}},
                           {{"type", "string"}, {"enum", {"auto"}}}};
    } else if (!field.choices.empty()) {
      property["enum"] = field.choices;
    }
  }
  for (const RouteField& field : {kPriorityField, kTimeLimitField}) {
    schema["properties"][field.name] = {{"type", field.type}, {"description", field.description}};
  }
  return schema;
}

json make_request_body(const Route& route) {
  if (route.has_binary_body) {
    return {{"content", {{kBinaryType, {{"schema", {{"type", "string"}, {"format", "binary"}}}}}}}};
  }
  json schema = {{"type", "object"}, {"additionalProperties", false}};
  for (const RouteField& field : route.body_fields) {
    json& property = schema["properties"][field.name];
    property = field.name == "config" ? make_config_schema() : json{{"type", field.type}};
    property["description"] = field.description;
    if (field.is_required) {
      schema["required"].push_back(field.name);
    }
  }
  return {{"content", {{"application/json", {{"schema", schema}}}}}};
}

json make_parameter(const RouteField& field, std::string_view location) {
  return {{"name", field.name},
          {"in", location},
          {"required", field.is_required},
          {"description", field.description},
          {"schema", {{"type", field.type}}}};
}

json make_operation(const Route& route) {
  json operation = {{"summary", route.summary}, {"parameters", json::array()}};
  for (const std::string_view segment : split_path(route.path)) {
    if (segment.starts_with('{')) {
      operation["parameters"].push_back(
          make_parameter({segment.substr(1, segment.size() - 2), "string", "", true}, "path"));
    }
  }
  for (const RouteField& field : route.query_fields) {
    operation["parameters"].push_back(make_parameter(field, "query"));
  }
  if (route.handle_call == handle_submit_job || route.handle_call == handle_submit_sweep) {
    operation["parameters"].push_back(make_parameter(
        {"Idempotency-Key", "string", "A repeated submission returns the same job"}, "header"));
  }
  if (route.has_binary_body || !route.body_fields.empty()) {
    operation["requestBody"] = make_request_body(route);
  }
  if (route.access == kPublic) {
    operation["security"] = json::array();
  } else if (route.access == kAdministrator) {
    operation["description"] = "Needs an administrator's token.";
  }
  operation["responses"]["200"] = {{"description", "Success"},
                                   {"content", {{route.response_type, json::object()}}}};
  operation["responses"]["default"]["$ref"] = "#/components/responses/Error";
  return operation;
}

}  // namespace

std::span<const Route> get_routes() {
  static const std::vector<Route> routes = {
      {"GET", "/v1/health", kPublic, handle_get_health, "Whether a leader is ready, and its live workers"},
      {"GET",
       "/v1/jobs",
       kUser,
       handle_list_jobs,
       "List the jobs in the order of submission",
       {{"limit", "integer", "Only the latest jobs, this many"},
        {"before", "integer", "The next_before of the previous page"},
        {"job_ids", "string", "Only these jobs or sweeps, separated by commas"},
        {"owner", "string", "Only this user's jobs"},
        {"state", "string", "Only jobs in this state, or the unfinished ones"}}},
      {.method = "POST",
       .path = "/v1/jobs",
       .access = kUser,
       .handle_call = handle_submit_job,
       .summary = "Submit a job",
       .body_fields = {{"dataset", "string", "Absolute path or URL of a prepared dataset", true},
                       {"workers", "integer", "Number of partitions, 1 to 1000", true},
                       {"name", "string", "Free text"},
                       {"config", "object", "Job settings"},
                       kPriorityField,
                       kTimeLimitField,
                       {"initial_state_upload", "string", "Upload to start from"},
                       {"partition_maps", "array",
                        "The partition maps of a replay, each with its first_step"}}},
      {"GET", "/v1/jobs/{job_id}", kUser, handle_get_job, "A job's dataset, settings and statistics"},
      {"DELETE", "/v1/jobs/{job_id}", kUser, handle_delete_job, "Delete a job that has ended, and its files"},
      {"GET",
       "/v1/jobs/{job_id}/progress",
       kUser,
       handle_get_progress,
       "The state of a job and its partitions",
       {{"wait_seconds", "number", "Wait up to this long, at most 20 s, for the job to end"}}},
      {"GET", "/v1/jobs/{job_id}/profile", kUser, handle_get_profile, "Where a job's time went"},
      {"GET",
       "/v1/jobs/{job_id}/history",
       kUser,
       handle_get_history,
       "A sample of the job's steps, for charts",
       {{"from_step", "integer", "First step to return"}}},
      {"GET",
       "/v1/jobs/{job_id}/steps",
       kUser,
       handle_list_steps,
       "The whole history of the job's saved steps, in pages",
       {{"from_step", "integer", "First step to return: the next_step of the previous page"},
        {"limit", "integer", "At most 10,000 steps, the default"}}},
      {"GET",
       "/v1/jobs/{job_id}/logs",
       kUser,
       handle_get_logs,
       "The job's latest events",
       {{"from_index", "integer", "First event to return"}}},
      {"GET", "/v1/jobs/{job_id}/checkpoint", kUser, handle_get_checkpoint, "The latest saved manifest"},
      {.method = "POST",
       .path = "/v1/jobs/{job_id}/checkpoint",
       .access = kUser,
       .handle_call = handle_request_checkpoint,
       .summary = "Request a checkpoint now",
       .body_fields = {{"min_step", "integer",
                        "Request none if this step or a later one is saved or requested"}}},
      {.method = "GET",
       .path = "/v1/jobs/{job_id}/manifest",
       .access = kUser,
       .handle_call = handle_get_manifest,
       .summary = "The latest saved manifest as a serialized halograph.proto.Manifest",
       .response_type = kBinaryType},
      {.method = "GET",
       .path = "/v1/jobs/{job_id}/pieces/{name}",
       .access = kUser,
       .handle_call = handle_get_piece,
       .summary = "Read part of a piece file of a retained checkpoint",
       .query_fields = {{"step", "integer", "Default: the saved step"},
                        {"generation", "integer", "Default: that of the step"},
                        {"offset", "integer", "First byte; default 0"},
                        {"length", "integer", "At most 8 MiB, the default"},
                        {"holder", "integer", "Which replica to try first; raise it after a wrong checksum"}},
       .response_type = kBinaryType},
      {"GET",
       "/v1/jobs/{job_id}/pieces/{name}/urls",
       kUser,
       handle_get_piece_urls,
       "Signed URLs of the piece file on the workers that hold it",
       {{"step", "integer", "Default: the saved step"},
        {"generation", "integer", "Default: that of the step"}}},
      {.method = "POST",
       .path = "/v1/jobs/{job_id}/downloads/{download_id}",
       .access = kUser,
       .handle_call = handle_begin_download,
       .summary = "Lease the latest saved checkpoint, and return its serialized Manifest",
       .response_type = kBinaryType},
      {"PUT", "/v1/jobs/{job_id}/downloads/{download_id}", kUser, handle_renew_download, "Renew the lease"},
      {"DELETE", "/v1/jobs/{job_id}/downloads/{download_id}", kUser, handle_end_download, "End the lease"},
      {"POST",
       "/v1/jobs/{job_id}/cancel",
       kUser,
       handle_cancel_job,
       "Save a checkpoint and stop the job; repeat until the state is cancelled",
       {{"wait_seconds", "number", "Wait up to this long, 20 s by default and at most, for the job to end"}},
       {{"save", "boolean", "Default true; false stops the job at once"}}},
      {.method = "POST",
       .path = "/v1/jobs/{job_id}/resume",
       .access = kUser,
       .handle_call = handle_resume_job,
       .summary = "Continue a job that has ended from its saved step",
       .body_fields = {{"steps", "integer", "New total number of steps"},
                       {"learning_rate", "number", "Learning rate of the remaining steps"},
                       {"workers", "integer", "New number of partitions"},
                       {"dataset", "string", "New location of the same dataset"},
                       {"archive_directory", "string", "New directory for the archive; empty for none"},
                       kPriorityField,
                       kTimeLimitField}},
      {.method = "POST",
       .path = "/v1/jobs/{job_id}/update",
       .access = kUser,
       .handle_call = handle_update_job,
       .summary = "Change a queued or running job",
       .body_fields = {kPriorityField, kTimeLimitField, {"workers", "integer", "New number of partitions"}}},
      {.method = "POST",
       .path = "/v1/sweeps",
       .access = kUser,
       .handle_call = handle_submit_sweep,
       .summary = "Submit a group of jobs, or none if one is invalid",
       .body_fields = {{"dataset", "string", "Absolute path or URL of a prepared dataset", true},
                       {"workers", "integer", "Number of partitions, 1 to 1000"},
                       {"name", "string", "The start of each job's name"},
                       {"config", "object", "Settings of all jobs"},
                       kPriorityField,
                       kTimeLimitField,
                       {"sweep", "object", "A list of values per setting; each combination is a job"},
                       {"jobs", "array", "Instead of sweep: each job's own keys of a submission"}}},
      {"POST",
       "/v1/sweeps/{sweep_id}/cancel",
       kUser,
       handle_cancel_sweep,
       "Cancel the sweep's unfinished jobs; repeat until unfinished_job_count is 0",
       {{"wait_seconds", "number", "Wait up to this long, 20 s by default and at most, for the jobs to end"}},
       {{"save", "boolean", "Default true; false stops the jobs at once"}}},
      {.method = "POST",
       .path = "/v1/uploads",
       .access = kUser,
       .handle_call = handle_create_upload,
       .summary = "Upload a serialized ModelState, or begin to upload a checkpoint with its Manifest",
       .query_fields = {{"kind", "string", "model (default) or checkpoint"}},
       .has_binary_body = true},
      {.method = "PUT",
       .path = "/v1/uploads/{upload_id}/pieces/{name}",
       .access = kUser,
       .handle_call = handle_put_upload_piece,
       .summary = "Upload the next bytes, at most 8 MiB, of a checkpoint's piece file",
       .query_fields = {{"offset", "integer", "Position of the first byte; default 0"}},
       .has_binary_body = true},
      {"GET",
       "/v1/uploads/{upload_id}/pieces/{name}/urls",
       kUser,
       handle_get_upload_urls,
       "Signed URLs of the two workers that must each receive the piece file",
       {{"directory", "string", "Where the workers can read the file themselves"}}},
      {"GET", "/v1/workers", kUser, handle_list_workers, "List the workers"},
      {"POST", "/v1/machines/{machine}/drain", kAdministrator, handle_drain_machine,
       "Move work and replicas off a machine"},
      {"GET", "/v1/machines/{machine}/drain", kAdministrator, handle_get_drain,
       "The progress of a drain; poll until is_drained"},
      {"DELETE", "/v1/machines/{machine}/drain", kAdministrator, handle_undrain_machine,
       "Return a drained machine to service"},
      {"DELETE", "/v1/machines/{machine}", kAdministrator, handle_remove_machine,
       "Forget a machine that is gone for good"},
      {.method = "POST",
       .path = "/v1/bootstrap",
       .access = kAdministrator,
       .handle_call = handle_bootstrap_cluster,
       .summary = "Begin without jobs and users after all directories were lost",
       .body_fields = {{"only_if_new", "boolean",
                        "Not if the leader has used the marker of `cluster init`"}}},
      {.method = "POST",
       .path = "/v1/coordinators/{name}/replace",
       .access = kAdministrator,
       .handle_call = handle_replace_coordinator,
       .summary = "Give a stopped coordinator a new address, which every node then learns",
       .body_fields = {{"host", "string", "A DNS name or an IP address", true},
                       {"port", "integer", "The first of five ports; default: the present ports"}}},
      {"GET", "/v1/user", kUser, handle_get_caller, "The user to whom the token belongs"},
      {"GET", "/v1/users", kAdministrator, handle_list_users, "List the users"},
      {.method = "POST",
       .path = "/v1/users",
       .access = kAdministrator,
       .handle_call = handle_create_user,
       .summary = "Issue a user's token, which revokes that user's previous one",
       .body_fields = {{"name", "string", "Letters, digits and . _ - @", true},
                       {"is_administrator", "boolean", "Default false"},
                       {"may_use_high_priority", "boolean",
                        "Default: the user's present permission, or false"}}},
      {.method = "POST",
       .path = "/v1/users/{name}/update",
       .access = kAdministrator,
       .handle_call = handle_update_user,
       .summary = "Change a user's permission, and keep the token",
       .body_fields = {{"may_use_high_priority", "boolean", "Whether the user may give jobs priority high",
                        true}}},
      {"DELETE", "/v1/users/{name}", kAdministrator, handle_delete_user, "Revoke a user's token"},
      {.method = "GET",
       .path = "/metrics",
       .access = kUser,
       .handle_call = handle_get_metrics,
       .summary = "Metrics in the text format of Prometheus",
       .response_type = "text/plain"},
  };
  return routes;
}

json make_openapi_description() {
  json description = {{"openapi", "3.0.3"}, {"info", {{"title", "Halograph"}, {"version", get_version()}}}};
  description["security"] = json::array({{{"token", json::array()}}});
  description["components"]["securitySchemes"]["token"] = {{"type", "http"}, {"scheme", "bearer"}};
  json& error = description["components"]["responses"]["Error"];
  error["description"] = "A refusal. Status 503 is temporary.";
  error["content"]["application/json"]["schema"] = {{"type", "object"},
                                                    {"properties", {{"error", {{"type", "string"}}}}}};
  for (const Route& route : get_routes()) {
    std::string method(route.method);
    std::ranges::transform(method, method.begin(), [](char letter) { return letter - 'A' + 'a'; });
    description["paths"][route.path][method] = make_operation(route);
  }
  return description;
}

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> segments;
  for (const auto segment : std::views::split(path, '/')) {
    if (!segment.empty()) {
      segments.emplace_back(segment.begin(), segment.end());
    }
  }
  return segments;
}

}  // namespace halograph
