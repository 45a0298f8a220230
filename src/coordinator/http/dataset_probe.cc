#include "coordinator/http/dataset_probe.h"

#include "common/checksum.h"
#include "common/hmac.h"
#include "coordinator/api/job_admission.h"
#include "coordinator/http/coordinator_client.h"
#include "coordinator/leader/layout_planner.h"

namespace halograph {
namespace {

const std::string kProbeHeader = "halograph-dataset-probe";
// For all coordinators together. It is below the timeout of a client's first attempt.
constexpr Duration kProbeTimeout = std::chrono::seconds(4);

}  // namespace

// Only coordinators have the key of secret_.
DatasetProbe::DatasetProbe(const CoordinatorOptions& options)
    : options_(options),
      secret_(encode_hex(compute_hmac(options.administrator_token_hash, kProbeHeader))),
      client_(make_coordinator_client_options(options.cluster)) {}

bool DatasetProbe::can_others_read_dataset(const std::string& location,
                                           const std::string& expected_checksum) {
  bool has_reader = false;
  for (const CoordinatorConfig& coordinator : options_.cluster.coordinators) {
    if (coordinator.name == options_.name) {
      continue;
    }
    try {
      const HttpResponse response = client_.send_request(
          {.method = "POST",
           .url = format_coordinator_url(
               coordinator, "/dataset-probe?checksum=" + encode_url_component(expected_checksum)),
           .headers = {{kProbeHeader, secret_}},
           .body = location,
           .timeout = kProbeTimeout / (std::ssize(options_.cluster.coordinators) - 1)});
      if (response.status == 404) {
        return false;
      }
      has_reader |= response.status == 200;
    } catch (const Error&) {
      continue;  // A coordinator that is down is no evidence.
    }
  }
  return has_reader;
}

std::optional<HttpResponse> DatasetProbe::handle_request(const HttpServerRequest& request) {
  const auto header = request.headers.find(kProbeHeader);
  if (header == request.headers.end() || !is_equal_secret(header->second, secret_)) {
    return std::nullopt;
  }
  const DatasetOptions options{.expected_checksum = request.query.at("checksum"),
                               .roots = options_.cluster.dataset_roots,
                               .request_timeout = kProbeTimeout};
  try {
    tasks_.run_task(
        {.subject = "dataset " + request.body,
         .deadline = get_system_runtime().get_time() + kProbeTimeout,
         .compute_result = [location = request.body, options](DatasetTasks::Controls& /*controls*/) {
           verify_planning_files(
               *open_dataset(resolve_allowed_location("dataset", location, options.roots), options));
           return std::any();
         }});
    return HttpResponse();
  } catch (const Error& error) {
    return make_error_response(404, error.what());
  }
}

}  // namespace halograph
