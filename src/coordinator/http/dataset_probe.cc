#include "coordinator/http/dataset_probe.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/hmac.h"
#include "coordinator/api/archive_admission.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/http/coordinator_client.h"
#include "coordinator/leader/layout_planner.h"

namespace halograph {
namespace {

const std::string kProbeHeader = "halograph-dataset-probe";
// For all coordinators together. It is below the timeout of a client's first attempt.
constexpr Duration kProbeTimeout = std::chrono::seconds(4);

bool answer_probe(const HttpServerRequest& request, const std::vector<std::string>& roots) {
  if (request.query.contains("marker_id")) {
    return answer_archive_probe(
        {request.body, request.query.at("marker_id"), request.query.at("creates_marker") == "true"}, roots);
  }
  if (request.query.contains("leader_checksum")) {
    const std::unique_ptr<Dataset> dataset =
        open_dataset(resolve_allowed_location("dataset", request.body, roots), {.roots = roots});
    return dataset->get_info().checksum != request.query.at("leader_checksum") &&
           dataset->read_modification_time() >= std::stod(request.query.at("min_modification_time"));
  }
  const DatasetOptions options{
      .expected_checksum = request.query.at("checksum"), .roots = roots, .request_timeout = kProbeTimeout};
  verify_planning_files(*open_dataset(resolve_allowed_location("dataset", request.body, roots), options));
  return true;
}

}  // namespace

// Only coordinators have the key of secret_.
DatasetProbe::DatasetProbe(const CoordinatorOptions& options)
    : options_(options),
      secret_(encode_hex(compute_hmac(options.administrator_token_hash, kProbeHeader))),
      client_(make_coordinator_client_options(options.cluster)) {}

bool DatasetProbe::can_others_read_dataset(const std::string& location,
                                           const std::string& expected_checksum) {
  const std::vector<bool> answers =
      collect_answers("/dataset-probe?checksum=" + encode_url_component(expected_checksum), location);
  return !answers.empty() && std::ranges::count(answers, false) == 0;
}

bool DatasetProbe::has_other_dataset_version(const std::string& path, const std::string& checksum,
                                             double min_modification_time) {
  const std::string path_and_query =
      fmt::format("/version-probe?leader_checksum={}&min_modification_time={:.9f}",
                  encode_url_component(checksum), min_modification_time);
  return std::ranges::count(collect_answers(path_and_query, path), true) > 0;
}

std::vector<bool> DatasetProbe::probe_archive(const ArchiveProbe& probe) {
  return collect_answers(
      fmt::format("/archive-probe?marker_id={}&creates_marker={}", probe.marker_id, probe.creates_marker),
      probe.directory);
}

std::vector<bool> DatasetProbe::collect_answers(const std::string& path_and_query,
                                                const std::string& location) {
  std::vector<bool> answers;
  for (const CoordinatorConfig& coordinator : list_coordinators(options_.cluster)) {
    if (coordinator.name == options_.name) {
      continue;
    }
    try {
      const HttpResponse response =
          client_.send_request({.method = "POST",
                                .url = format_coordinator_url(coordinator, path_and_query),
                                .headers = {{kProbeHeader, secret_}},
                                .body = location,
                                .timeout = kProbeTimeout / (std::ssize(options_.cluster.coordinators) - 1)});
      if (response.status == 200 || response.status == 404) {
        answers.push_back(response.status == 200);
      }
    } catch (const Error&) {
      continue;  // A coordinator that is down is no evidence.
    }
  }
  return answers;
}

std::optional<HttpResponse> DatasetProbe::handle_request(const HttpServerRequest& request) {
  const auto header = request.headers.find(kProbeHeader);
  if (header == request.headers.end() || !is_equal_secret(header->second, secret_)) {
    return std::nullopt;
  }
  try {
    const std::any answer =
        tasks_.run_task({.subject = "location " + request.body,
                         .deadline = get_system_runtime().get_time() + kProbeTimeout,
                         .compute_result = [request, roots = options_.cluster.dataset_roots](
                                               DatasetTasks::Controls& /*controls*/) {
                           return std::any(answer_probe(request, roots));
                         }});
    return std::any_cast<bool>(answer) ? HttpResponse() : make_error_response(404, "the answer is no");
  } catch (const Error& error) {
    return make_error_response(404, error.what());
  }
}

}  // namespace halograph
