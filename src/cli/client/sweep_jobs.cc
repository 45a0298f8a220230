#include "cli/client/sweep_jobs.h"

#include <algorithm>

#include "cli/exit_status.h"
#include "cli/notice.h"
#include "common/sweep.h"

namespace halograph {
namespace {

nlohmann::json list_sweep_jobs(ApiClient& client, const std::string& sweep_id) {
  nlohmann::json jobs = client.get_json("/v1/jobs?job_ids=" + encode_url_component(sweep_id)).at("jobs");
  if (jobs.empty()) {
    throw_error(ErrorCode::kNotFound, "sweep '{}' does not exist; `halograph list` shows the sweeps",
                sweep_id);
  }
  return jobs;
}

}  // namespace

bool is_sweep_id(std::string_view id) { return id.starts_with(kSweepIdPrefix); }

void wait_for_sweep(ApiClient& client, const std::string& sweep_id, const WaitOptions& options) {
  const Instant start_time = get_system_runtime().get_time();
  const nlohmann::json jobs = list_sweep_jobs(client, sweep_id);
  std::vector<CommandExit> errors;
  const auto make_timeout_error = [&](const std::string& job_id) {
    return CommandExit(kExitWaitTimeout, fmt::format("job {} of sweep {} has not ended after --timeout {}",
                                                     job_id, sweep_id, options.timeout_seconds.value_or(0)));
  };
  bool has_sweep_ended = false;
  for (size_t index = 0; index < jobs.size(); ++index) {
    const std::string job_id = jobs[index].at("job_id");
    WaitOptions job_options = options;
    if (options.timeout_seconds) {
      const double elapsed_seconds = convert_to_seconds(get_system_runtime().get_time() - start_time);
      job_options.timeout_seconds = std::max(0.0, *options.timeout_seconds - elapsed_seconds);
    }
    // Each further poll could see its own job end, so one listing decides at the deadline.
    if (job_options.timeout_seconds == 0.0 && !std::exchange(has_sweep_ended, true)) {
      const nlohmann::json current_jobs = list_sweep_jobs(client, sweep_id);
      if (const auto job = std::ranges::find_if_not(current_jobs, has_job_ended); job != current_jobs.end()) {
        throw make_timeout_error(job->at("job_id"));
      }
    }
    if (options.shows_progress) {
      print_notice("Job {} of {}: {}", index + 1, jobs.size(), job_id);
    }
    try {
      wait_for_job(client, job_id, job_options);
    } catch (const CommandExit& error) {
      if (error.get_exit_status() == kExitWaitTimeout) {
        throw make_timeout_error(job_id);
      }
      if (error.get_exit_status() != kExitJobFailed && error.get_exit_status() != kExitJobCancelled) {
        throw;
      }
      errors.push_back(error);
    }
  }
  if (!errors.empty()) {
    throw CommandExit(
        errors.front().get_exit_status(),
        fmt::format("{} of {} jobs did not succeed; {}", errors.size(), jobs.size(), errors.front().what()));
  }
}

size_t cancel_sweep(ApiClient& client, const std::string& sweep_id, bool saves_first) {
  const std::string path = fmt::format("/v1/sweeps/{}/cancel?wait_seconds=2", encode_url_component(sweep_id));
  while (true) {
    const nlohmann::json reply = client.send_json("POST", path, {{"save", saves_first}});
    if (reply.at("unfinished_job_count") == 0) {
      return reply.at("job_count");
    }
  }
}

void delete_sweep(ApiClient& client, const std::string& sweep_id) {
  const nlohmann::json jobs = list_sweep_jobs(client, sweep_id);
  if (!std::ranges::all_of(jobs, has_job_ended)) {
    throw_error(ErrorCode::kConflict, "sweep {} has unfinished jobs; cancel it before deleting it", sweep_id);
  }
  for (const nlohmann::json& job : jobs) {
    client.send_json("DELETE", get_job_path(job.at("job_id").get<std::string>()));
  }
}

}  // namespace halograph
