#include "cli/client/job_progress.h"

#include <algorithm>

#include "cli/exit_status.h"
#include "cli/progress_bar.h"
#include "cli/terminal_text.h"

namespace halograph {
namespace {

// The coordinator answers early when the job ends, so this is only the progress bar's refresh interval.
constexpr double kPollSeconds = 0.2;

std::string describe_validation(const nlohmann::json& progress) {
  const nlohmann::json& metrics = progress.at("metrics");
  const std::string key = progress.at("selection_metric");
  if (!metrics.value(key, nlohmann::json()).is_number()) {
    return "";
  }
  const double value = metrics.at(key);
  return key == "validation_accuracy" ? fmt::format(" val_acc {:.1f}%", 100 * value)
                                      : fmt::format(" val{} {:.4g}", key.substr(key.find('_')), value);
}

void throw_unless_succeeded(const std::string& job_id, const nlohmann::json& progress) {
  if (progress.at("state") == "cancelled") {
    throw CommandExit(kExitJobCancelled, fmt::format("job {} was cancelled: {}", job_id,
                                                     escape_for_terminal(progress.value("reason", ""))));
  }
  if (progress.at("state") == "failed") {
    throw CommandExit(kExitJobFailed, fmt::format("job {} failed: {}", job_id,
                                                  escape_for_terminal(progress.value("reason", ""))));
  }
}

// Also the request that begins at the timeout, as with --timeout 0, gets time for a reply.
nlohmann::json fetch_progress(ApiClient& client, const std::string& path, const WaitOptions& options,
                              Instant start_time) {
  constexpr double kReplySeconds = 2;
  constexpr double kMaxTimeoutSeconds = 1e9;
  if (!options.timeout_seconds || !(*options.timeout_seconds < kMaxTimeoutSeconds)) {
    return client.get_json(path);
  }
  try {
    return client.get_json(path, start_time + convert_to_duration(*options.timeout_seconds + kReplySeconds));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kTimeout) {
      throw;
    }
    throw CommandExit(kExitWaitTimeout,
                      fmt::format("{} within --timeout {}", error.what(), *options.timeout_seconds));
  }
}

}  // namespace

bool has_job_ended(const nlohmann::json& progress) {
  const nlohmann::json& state = progress.at("state");
  return state == "succeeded" || state == "failed" || state == "cancelled";
}

std::string get_displayed_state(const nlohmann::json& progress) {
  const std::string state = progress.at("state");
  if (const std::string data_state = progress.value("data_state", "available");
      data_state != "available" && has_job_ended(progress)) {
    return fmt::format("{} (data {})", state, data_state);
  }
  return state == "running" && progress.at("unresponsive_worker_count") > 0 ? "waiting" : state;
}

std::string describe_progress(const nlohmann::json& progress) {
  std::string text = fmt::format("step {}/{}", progress.at("step").dump(), progress.at("total_steps").dump());
  if (progress.at("loss").is_number()) {
    text += fmt::format(" loss {:.3g}", progress.at("loss").get<double>());
  }
  text += describe_validation(progress);
  if (!progress.at("partitions").empty()) {
    int64_t staleness = 0;
    for (const nlohmann::json& partition : progress.at("partitions")) {
      const nlohmann::json& value = partition.at("max_staleness");
      staleness = std::max(staleness, value.is_number() ? value.get<int64_t>() : 0);
    }
    text += fmt::format(" staleness {}", staleness);
  }
  const nlohmann::json& saved_step = progress.at("saved_step");
  return text + fmt::format(" saved {}", saved_step.is_null() ? "-" : saved_step.dump());
}

void wait_for_job(ApiClient& client, const std::string& job_id, const WaitOptions& options) {
  const std::string path = get_job_path(job_id, fmt::format("/progress?wait_seconds={}", kPollSeconds));
  const Instant start_time = get_system_runtime().get_time();
  ProgressBar progress_bar;
  std::string previous_reason;
  bool had_archive_error = false;
  while (true) {
    const nlohmann::json progress = fetch_progress(client, path, options, start_time);
    const std::string state = get_displayed_state(progress);
    const std::string reason = has_job_ended(progress) ? "" : progress.value("reason", "");
    if (options.shows_progress) {
      progress_bar.show_progress(state, progress.at("step"), progress.at("total_steps"),
                                 describe_progress(progress));
      if (!reason.empty() && reason != previous_reason) {
        progress_bar.print_message(fmt::format("{}: {}", state, escape_for_terminal(reason)));
      }
    }
    if (std::exchange(previous_reason, reason) != reason && !reason.empty()) {
      options.handle_stall(reason);
    }
    const std::string archive_error = progress.value("archive_error", "");
    if (!std::exchange(had_archive_error, !archive_error.empty()) && had_archive_error) {
      progress_bar.print_message(fmt::format("warning: the saved step is not archived completely: {}",
                                             escape_for_terminal(archive_error)));
    }
    if (has_job_ended(progress)) {
      throw_unless_succeeded(job_id, progress);
      return;
    }
    const double elapsed_seconds = convert_to_seconds(get_system_runtime().get_time() - start_time);
    if (options.timeout_seconds && elapsed_seconds >= *options.timeout_seconds) {
      throw CommandExit(kExitWaitTimeout, fmt::format("job {} is still {} after --timeout {}", job_id, state,
                                                      *options.timeout_seconds));
    }
  }
}

}  // namespace halograph
