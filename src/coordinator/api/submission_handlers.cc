// Submitting a job or a sweep.
#include <algorithm>

#include "common/checksum.h"
#include "common/sweep.h"
#include "coordinator/api/handlers.h"
#include "coordinator/api/job_submission.h"

namespace halograph {
namespace {

using nlohmann::json;

// Each job gets a copy of the body's shared part and of its own values.
constexpr size_t kMaxSharedBytes = size_t{64} << 20;
constexpr size_t kMaxListBytes = size_t{64} << 10;

// The keys of a submission in which the jobs of a sweep may differ.
constexpr auto kOverrideKeys = std::to_array<std::string_view>(
    {"workers", "name", "config", "priority", "time_limit", "initial_state_upload"});

json convert_lists_to_overrides(const json& lists, const std::string& sweep_name) {
  if (lists.dump().size() > kMaxListBytes || lists.size() > get_job_config_fields().size()) {
    throw_error(ErrorCode::kInvalidArgument, "sweep may have at most {} bytes and {} keys", kMaxListBytes,
                get_job_config_fields().size());
  }
  json overrides = json::array();
  for (const json& combination : list_combinations(lists)) {
    json& job = overrides.emplace_back(json{{"name", format_combination_name(sweep_name, combination)}});
    for (const auto& [key, value] : combination.items()) {
      (key != "config" && std::ranges::count(kOverrideKeys, key) > 0 ? job : job["config"])[key] = value;
    }
  }
  return overrides;
}

std::vector<json> expand_sweep(json body) {
  if (body.contains("sweep") == body.contains("jobs")) {
    throw_error(ErrorCode::kInvalidArgument, "a sweep needs exactly one of the keys sweep and jobs");
  }
  const json overrides =
      body.contains("jobs")
          ? body.at("jobs")
          : convert_lists_to_overrides(body.at("sweep"),
                                       get_json_string(body, "name", kMaxListBytes).value_or(""));
  body.erase("sweep");
  body.erase("jobs");
  const size_t max_job_count = std::min(kMaxSweepJobCount, kMaxSharedBytes / body.dump().size());
  if (!overrides.is_array() || overrides.empty() || overrides.size() > max_job_count ||
      !std::ranges::all_of(overrides, &json::is_object)) {
    throw_error(ErrorCode::kInvalidArgument, "expected 1 to {} jobs in this sweep, each an object",
                max_job_count);
  }
  std::vector<json> bodies;
  for (const json& job : overrides) {
    json& merged = bodies.emplace_back(body);
    for (const auto& [key, value] : job.items()) {
      if (std::ranges::count(kOverrideKeys, key) == 0) {
        throw_error(ErrorCode::kInvalidArgument, "an element of jobs has the key {:?}, expected only [{}]",
                    abbreviate_text(key, 100), fmt::join(kOverrideKeys, ", "));
      }
      if (merged[key].is_object() && value.is_object()) {
        merged[key].update(value);
      } else if (key == "config" && !merged[key].is_null()) {
        throw_error(ErrorCode::kInvalidArgument, "config has type {}, expected an object",
                    (value.is_object() ? merged[key] : value).type_name());
      } else {
        merged[key] = value;
      }
    }
  }
  return bodies;
}

// A repetition replaces the lost uploads of the jobs that do not exist yet. Those of the others are compared
// with their jobs.
std::string compute_sweep_checksum(json body) {
  const auto erase_upload_id = [](json& object) {
    if (object.contains("initial_state_upload")) {
      object["initial_state_upload"] =
          object["initial_state_upload"].is_null() || object["initial_state_upload"] == "";
    }
  };
  erase_upload_id(body);
  if (body.contains("jobs")) {
    std::ranges::for_each(body["jobs"], erase_upload_id);
  }
  return compute_checksum(body.dump());
}

ApiResponse make_submission_response(json reply, const SubmissionResult& result) {
  if (!result.notes.empty()) {
    reply["notes"] = result.notes;
  }
  return make_json_response(reply);
}

}  // namespace

ApiResponse handle_submit_job(ApiCall& call) {
  const json body =
      call.parse_json_body({"dataset", "dataset_checksum", "requires_latest_dataset", "workers", "name",
                            "config", "initial_state_upload", "partition_maps", "priority", "time_limit"});
  const SubmissionResult result =
      submit_jobs(call, {std::vector<json>(1, body), compute_checksum(body.dump())});
  return make_submission_response({{"job_id", result.job_ids.front()}}, result);
}

ApiResponse handle_submit_sweep(ApiCall& call) {
  const json body = call.parse_json_body({"dataset", "dataset_checksum", "requires_latest_dataset", "workers",
                                          "name", "config", "initial_state_upload", "partition_maps",
                                          "priority", "time_limit", "sweep", "jobs"});
  SubmissionResult result;
  call.run_sweep([&] {
    result = submit_jobs(
        call, {.bodies = expand_sweep(body), .checksum = compute_sweep_checksum(body), .is_sweep = true});
  });
  return make_submission_response({{"sweep_id", result.sweep_id}, {"job_ids", result.job_ids}}, result);
}

}  // namespace halograph
