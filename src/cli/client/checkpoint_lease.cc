#include "cli/client/checkpoint_lease.h"

#include <spdlog/spdlog.h>

#include "checkpoint/manifest.h"
#include "common/checksum.h"

namespace halograph {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(3);
constexpr double kRenewalsPerLease = 6;

}  // namespace

CheckpointLease::CheckpointLease(ApiClient& client, const std::string& job_id)
    : client_(client),
      path_(get_job_path(job_id, "/downloads/" + encode_hex(generate_random_bytes(8)))),
      manifest_(
          parse_manifest(client.send_request({.method = "POST", .url = path_, .timeout = kRequestTimeout}),
                         fmt::format("the manifest of job {}", job_id))),
      loop_(get_system_runtime(), "lease") {
  loop_.start_loop([this] { return renew_lease(); });
}

CheckpointLease::~CheckpointLease() {
  is_ending_ = true;
  loop_.stop_loop();
  const Instant deadline = get_system_runtime().get_time() + kRequestTimeout;
  try {
    client_.send_request({.method = "DELETE", .url = path_, .is_cancelled = [deadline] {
                            return get_system_runtime().get_time() >= deadline;
                          }});
  } catch (const std::exception& error) {
    spdlog::debug("the lease is left to expire: {}", error.what());
  }
}

Instant CheckpointLease::renew_lease() {
  Duration interval = kRequestTimeout;
  try {
    const Bytes reply = client_.send_request(
        {.method = "PUT", .url = path_, .timeout = kRequestTimeout, .is_cancelled = [this] {
           return is_ending_.load();
         }});
    interval = convert_to_duration(nlohmann::json::parse(reply).at("lease_seconds").get<double>() /
                                   kRenewalsPerLease);
  } catch (const std::exception& error) {
    // If this matters, the download fails too, and reports why.
    spdlog::debug("the lease was not renewed: {}", error.what());
  }
  return get_system_runtime().get_time() + interval;
}

}  // namespace halograph
