// status and list.
#include <algorithm>

#include "cli/client/job_progress.h"
#include "cli/commands/client_command.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "common/job_config.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedPartitionCount = 32;
constexpr size_t kMaxListedSettingCount = 6;

struct TableFlags {
  std::string job_id;
  bool prints_json = false;

  std::vector<std::string> job_ids;
  int64_t limit = INT64_MAX;
  int64_t before = INT64_MAX;
  std::string owner;
  std::string state;
  std::string sort_key;
};

void print_partition_progress(json partitions) {
  if (partitions.size() > kMaxListedPartitionCount) {
    fmt::print("The {} slowest of {} partitions; --json lists all:\n", kMaxListedPartitionCount,
               partitions.size());
    std::ranges::stable_sort(partitions.get_ref<json::array_t&>(), std::greater(), [](const json& partition) {
      return json::array(
          {partition.at("is_unresponsive"), partition.at("straggler"), partition.at("busy_seconds")});
    });
    partitions.erase(partitions.begin() + kMaxListedPartitionCount, partitions.end());
  }
  print_table(partitions, {"partition", "worker", "machine", "rack", "step", "max_staleness", "busy_seconds",
                           "wait_seconds", "straggler", "report_age_seconds"});
}

std::string describe_early_stopping(const json& progress) {
  const json& limit = progress.at("early_stopping_evaluations");
  const json reason = progress.value("stop_reason", json());
  const std::string prefix = fmt::format("stopped at step {}, ", progress.at("step").dump());
  if (reason == "target_metric") {
    return prefix + "on reaching target_metric";
  }
  if (reason == "replay_end") {
    return prefix + "the end of a replay";
  }
  if (reason == "early_stopping") {
    return prefix + fmt::format("after {} evaluations without improvement", limit.dump());
  }
  return limit == 0 ? "off"
                    : fmt::format("{} of {} evaluations without improvement",
                                  progress.at("evaluations_since_best").dump(), limit.dump());
}

void print_status(ApiClient& client, const TableFlags& flags) {
  json progress = client.get_json(get_job_path(flags.job_id, "/progress"));
  if (flags.prints_json) {
    fmt::print("{}", format_json(progress));
    return;
  }
  const auto print_line = [](std::string_view label, const json& value) {
    fmt::print("{:<17}{}\n", label, format_cell(value));
  };
  progress["state"] = get_displayed_state(progress);
  for (const char* key : {"job_id", "state", "reason", "priority", "generation", "exchange_mode",
                          "exchange_reason", "staleness_bound"}) {
    print_line(key, progress[key]);
  }
  print_line("progress", describe_progress(progress));
  if (!progress.at("best_step").is_null()) {
    print_line("best", fmt::format("{} {} at step {}", format_cell(progress.at("selection_metric")),
                                   format_cell(progress.at("best_metric")), progress.at("best_step").dump()));
  }
  print_line("early_stopping", describe_early_stopping(progress));
  print_line("elapsed", format_seconds(progress.at("elapsed_seconds")));
  if (progress.at("remaining_seconds").is_number()) {
    print_line("remaining", "about " + format_seconds(progress.at("remaining_seconds")));
  }
  if (progress["time_limit_seconds"].is_number()) {
    print_line("time_limit", fmt::format("{} used of {}", format_seconds(progress.at("run_seconds")),
                                         format_seconds(progress.at("time_limit_seconds"))));
  }
  if (progress["preemption_count"] > 0) {
    print_line("preemption_count", progress.at("preemption_count"));
  }
  if (progress.at("archive_error") != "") {
    print_line("archive_error", progress.at("archive_error"));
  }
  if (progress.at("data_error") != "" && progress.at("data_error") != progress.at("reason")) {
    print_line("data_error", progress.at("data_error"));
  }
  if (client.get_cluster_config().is_simulated) {
    print_line("machines", "simulated on one host");
  }
  if (!progress.at("partitions").empty()) {
    fmt::print("\n");
    print_partition_progress(progress.at("partitions"));
  }
}

// Ascending, except that each selection metric's best value is first. Jobs without a value are last.
void sort_jobs(json& jobs, const std::string& key) {
  if (!jobs.empty() && !jobs.front().contains(key) && key != "dataset" &&
      !format_job_config({}).contains(key)) {
    throw_error(ErrorCode::kInvalidArgument,
                "--sort is '{}', expected a column in lower case, such as best_metric or learning_rate", key);
  }
  std::ranges::stable_sort(jobs.get_ref<json::array_t&>(), std::less(), [&](const json& job) {
    const json value = job.value(key, job.at("settings").value(key, json()));
    if (key != "best_metric" || value.is_null()) {
      return json::array({value.is_null(), value});
    }
    // With a rare class, every job may have the accuracy of a constant, and only the loss tells them apart.
    return json::array({false, job.at("selection_metric"), job.value("selection_loss", json()),
                        value.get<double>() * (job.at("is_higher_metric_better") ? -1 : 1)});
  });
}

void list_jobs(ApiClient& client, const TableFlags& flags) {
  json reply = client.get_json(
      fmt::format("/v1/jobs?limit={}&before={}&owner={}&state={}&job_ids={}", flags.limit, flags.before,
                  encode_url_component(flags.owner), encode_url_component(flags.state),
                  encode_url_component(fmt::format("{}", fmt::join(flags.job_ids, ",")))));
  json& jobs = reply.at("jobs");
  if (!flags.sort_key.empty()) {
    sort_jobs(jobs, flags.sort_key);
  }
  if (flags.prints_json) {
    fmt::print("{}", format_json(reply));
    return;
  }
  for (json& job : jobs) {
    job.update(json(job.at("settings")));
    job["state"] = get_displayed_state(job);
  }
  std::vector<std::string> settings = reply.at("differing_settings");
  std::erase(settings, "steps");
  const auto settings_end =
      settings.begin() + static_cast<ptrdiff_t>(std::min(settings.size(), kMaxListedSettingCount));
  std::vector<std::string> columns = {"job_id",  "owner", "state",       "priority",
                                      "workers", "step",  "total_steps", "saved_step"};
  columns.insert(columns.end(), settings.begin(), settings_end);
  columns.insert(columns.end(), {"selection_metric", "best_metric", "best_step", "name"});
  if (flags.job_ids.size() != 1 &&
      std::ranges::any_of(jobs, [](const json& job) { return job.value("sweep_id", json()).is_string(); })) {
    columns.insert(columns.end() - 1, "sweep_id");
  }
  print_table(jobs, columns);
  if (settings_end != settings.end()) {
    print_notice("The jobs also differ in {}; name fewer jobs, or pass --json",
                 fmt::join(settings_end, settings.end(), ", "));
  }
  if (!reply.at("next_before").is_null()) {
    print_notice("{} of {} jobs; add --before {} for the earlier ones", jobs.size(),
                 reply.at("job_count").dump(), reply.at("next_before").dump());
  }
}

void add_table_commands(CLI::App& app) {
  const auto flags = std::make_shared<TableFlags>();
  CLI::App* status = add_client_command(app, "status", "Show the progress of a job and of each partition",
                                        flags, print_status);
  add_job_argument(*status, flags->job_id);
  status->add_flag("--json", flags->prints_json, "Print the reply of the progress endpoint");

  CLI::App* list = add_client_command(
      app, "list", "List jobs, with the settings that differ and their best results", flags, list_jobs);
  list->add_option("JOB", flags->job_ids, "Only these jobs or sweeps")->type_name("");
  list->add_flag("--json", flags->prints_json, "Print JSON");
  list->add_option("--sort", flags->sort_key, "Order by this column, such as best_metric or learning_rate")
      ->type_name("COLUMN");
  list->add_option("--limit", flags->limit, "Only the latest jobs, this many")
      ->check(make_range_validator(1, 1e9));
  list->add_option("--before", flags->before, "Continue with the jobs before an earlier page");
  list->add_option("--owner", flags->owner, "Only this user's jobs");
  list->add_option("--state", flags->state, "Only jobs in this state, or the unfinished ones");
}

const CommandRegistration kJobTablesRegistration(51, add_table_commands);

}  // namespace
}  // namespace halograph
