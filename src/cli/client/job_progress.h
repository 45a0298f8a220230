// Follows a job until it ends.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cli/client/api_client.h"

namespace halograph {

struct WaitOptions {
  bool shows_progress = true;
  std::optional<double> timeout_seconds;
  // Called whenever the job reports a new stall reason. An exception ends the wait.
  std::function<void(const std::string& reason)> handle_stall = [](const std::string& /*reason*/) {};
};

// Returns once the job has succeeded. Throws CommandExit, with the job's reason, if it fails or is cancelled,
// or when the timeout passes.
void wait_for_job(ApiClient& client, const std::string& job_id, const WaitOptions& options = {});

// Whether the state in a reply of the progress endpoint is succeeded, failed or cancelled.
bool has_job_ended(const nlohmann::json& progress);

// The state of such a reply, or "waiting" while an unresponsive worker blocks a running job.
std::string get_displayed_state(const nlohmann::json& progress);

// The step, loss, validation metric, staleness and saved step of such a reply, in one line.
std::string describe_progress(const nlohmann::json& progress);

}  // namespace halograph
