// submit, status, wait, logs, list, checkpoint, cancel, resume, delete and export.
#include <fmt/chrono.h>

#include <algorithm>

#include "cli/arguments/submission_flags.h"
#include "cli/client/job_progress.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/commands/client_command.h"
#include "cli/export/job_report.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/table.h"

namespace halograph {
namespace {

constexpr size_t kMaxListedPartitionCount = 32;
// Long enough for every coordinator's machine to reboot.
constexpr double kWaitRetrySeconds = 900;

struct JobCommandFlags {
  std::string job_id;
  bool prints_json = false;
  bool follows = false;
  bool is_quiet = false;
  std::optional<double> timeout_seconds;
  std::optional<int64_t> step_count;
  std::optional<double> learning_rate;
  int worker_count = 0;

  int64_t list_limit = INT64_MAX;
  int64_t list_before = INT64_MAX;
  std::string list_owner;
  std::string list_state;

  std::string dataset;
  SubmissionFlags submission;
  ExportOptions export_options;
};

void submit_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  Submission submission = flags.submission.read_submission();
  flags.submission.attach_dataset(submission, resolve_location(flags.dataset));
  fmt::print("{}\n", submit_job(client, submission));
}

void print_partitions(nlohmann::json partitions) {
  if (partitions.size() > kMaxListedPartitionCount) {
    fmt::print("The {} busiest of {} partitions; --json lists all:\n", kMaxListedPartitionCount,
               partitions.size());
    std::sort(partitions.begin(), partitions.end(), [](const auto& left, const auto& right) {
      return right.at("busy_seconds") < left.at("busy_seconds");
    });
    partitions.erase(partitions.begin() + kMaxListedPartitionCount, partitions.end());
  }
  print_table(partitions, {"partition", "worker", "machine", "step", "max_staleness", "busy_seconds",
                           "wait_seconds", "straggler", "report_age_seconds"});
}

void print_status(ApiClient& client, const JobCommandFlags& flags) {
  const nlohmann::json progress = client.get_json(get_job_path(flags.job_id, "/progress"));
  if (flags.prints_json) {
    fmt::print("{}", format_json(progress));
    return;
  }
  for (const char* key : {"job_id", "state", "reason", "generation", "exchange_mode", "staleness_bound"}) {
    fmt::print("{:<17}{}\n", key, format_cell(progress.at(key)));
  }
  fmt::print("{:<17}{}\n", "progress", describe_progress(progress));
  if (const std::string archive_error = progress.value("archive_error", ""); !archive_error.empty()) {
    fmt::print("{:<17}{}\n", "archive_error", format_cell(archive_error));
  }
  if (client.get_cluster_config().is_simulated) {
    fmt::print("{:<17}simulated on one host\n", "machines");
  }
  if (!progress.at("partitions").empty()) {
    fmt::print("\n");
    print_partitions(progress.at("partitions"));
  }
}

void wait_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  wait_for_job(client, flags.job_id, {!flags.is_quiet, flags.timeout_seconds});
}

void print_events(ApiClient& client, const JobCommandFlags& flags) {
  int64_t next_index = 0;
  for (bool is_last_round = false; !is_last_round;) {
    const char* progress_path = next_index == 0 ? "/progress" : "/progress?wait_seconds=1";
    is_last_round =
        !flags.follows || has_job_ended(client.get_json(get_job_path(flags.job_id, progress_path)));
    const nlohmann::json reply =
        client.get_json(get_job_path(flags.job_id, fmt::format("/logs?from_index={}", next_index)));
    for (const nlohmann::json& event : reply.at("events")) {
      fmt::print("{:%Y-%m-%d %H:%M:%S}  {}\n", fmt::localtime(event.at("time").get<std::time_t>()),
                 format_cell(event.at("message")));
      next_index = event.at("index").get<int64_t>() + 1;
    }
    std::fflush(stdout);
  }
}

void list_jobs(ApiClient& client, const JobCommandFlags& flags) {
  const nlohmann::json reply = client.get_json(
      fmt::format("/v1/jobs?limit={}&before={}&owner={}&state={}", flags.list_limit, flags.list_before,
                  encode_url_component(flags.list_owner), encode_url_component(flags.list_state)));
  if (flags.prints_json) {
    fmt::print("{}", format_json(reply));
    return;
  }
  print_table(reply.at("jobs"),
              {"job_id", "owner", "state", "workers", "step", "total_steps", "saved_step", "name"});
  if (!reply.at("next_before").is_null()) {
    fmt::print(stderr, "{} of {} jobs; add --before {} for the earlier ones\n", reply.at("jobs").size(),
               reply.at("job_count").dump(), reply.at("next_before").dump());
  }
}

void request_checkpoint(ApiClient& client, const JobCommandFlags& flags) {
  const nlohmann::json step = client.get_json(get_job_path(flags.job_id, "/progress")).at("step");
  while (true) {
    const nlohmann::json progress = client.get_json(get_job_path(flags.job_id, "/progress?wait_seconds=0.2"));
    if (progress.at("saved_step").is_number() && progress.at("saved_step") >= step) {
      fmt::print("Step {} of job {} is saved.\n", progress.at("saved_step").dump(), flags.job_id);
      return;
    }
    // Repeated, because a request does not outlast a recovery.
    client.send_json("POST", get_job_path(flags.job_id, "/checkpoint"));
  }
}

void cancel_job(ApiClient& client, const JobCommandFlags& flags) {
  client.send_json("POST", get_job_path(flags.job_id, "/cancel"));
}

void resume_job(ApiClient& client, const JobCommandFlags& flags) {
  nlohmann::json body = nlohmann::json::object();
  if (flags.step_count) {
    body["steps"] = *flags.step_count;
  }
  if (flags.learning_rate) {
    body["learning_rate"] = *flags.learning_rate;
  }
  if (flags.worker_count > 0) {
    body["workers"] = flags.worker_count;
  }
  client.send_json("POST", get_job_path(flags.job_id, "/resume"), body);
}

void delete_job(ApiClient& client, const JobCommandFlags& flags) {
  client.send_json("DELETE", get_job_path(flags.job_id));
}

void export_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  defer_interruptions();
  const nlohmann::json summary = export_job(client, flags.job_id, flags.export_options);
  const bool is_best = summary.at("exported_model") == "best";
  fmt::print("Exported step {} of {}job {} to {}: {}\n", summary.at(is_best ? "best_step" : "steps").dump(),
             summary.at("is_finished") ? "" : "the unfinished ", flags.job_id,
             flags.export_options.output_directory.native(), describe_metrics(summary));
}

void add_export_flags(CLI::App& command, ExportOptions& options) {
  add_output_flags(command, options);
  add_result_flags(command, options.selection);
  command.add_flag("--recent-history", options.has_only_recent_history,
                   "Omit the older steps of a long job from history.jsonl, as when their files are lost");
  command
      .add_option("--dataset", options.dataset_location,
                  "Where this host reads the dataset's node IDs, if not where the workers do")
      ->type_name("LOCATION");
}

void add_job_commands(CLI::App& app) {
  const auto flags = std::make_shared<JobCommandFlags>();
  const auto add_command = [&](const char* name, const char* description, auto run_command,
                               const ClientOptions& defaults = {}) {
    CLI::App* command = add_client_command(app, name, description, flags, run_command, defaults);
    add_job_argument(*command, flags->job_id);
    return command;
  };

  CLI::App* submit = add_client_command(app, "submit", "Queue a job on a cluster and print its ID", flags,
                                        submit_from_flags);
  submit
      ->add_option("DATASET", flags->dataset,
                   "The output of prepare: a path or URL that all workers can read")
      ->type_name("")
      ->required();
  flags->submission.add_to_command(*submit);

  add_command("status", "Show the progress of a job and of each partition", print_status)
      ->add_flag("--json", flags->prints_json, "Print the reply of the progress endpoint");

  CLI::App* wait = add_command("wait", "Wait for a job to end; exit with 0 only if it succeeded",
                               wait_from_flags, {.retry_timeout_seconds = kWaitRetrySeconds});
  wait->add_option("--timeout", flags->timeout_seconds, "Give up after this many seconds; the job continues")
      ->type_name("SECONDS")
      ->check(make_range_validator(0, 1e9));
  wait->add_flag("--quiet", flags->is_quiet, "Show no progress");

  add_export_flags(
      *add_command("export", "Download a job's results, or the latest saved weights", export_from_flags),
      flags->export_options);
  add_command("logs", "Show a job's events: starts, checkpoints, recoveries and errors", print_events)
      ->add_flag("--follow", flags->follows, "Keep printing until the job ends");
  CLI::App* list = add_client_command(app, "list", "List the jobs of a cluster", flags, list_jobs);
  list->add_flag("--json", flags->prints_json, "Print JSON");
  list->add_option("--limit", flags->list_limit, "Only the latest jobs, this many")
      ->check(make_range_validator(1, 1e9));
  list->add_option("--before", flags->list_before, "Continue with the jobs before an earlier page");
  list->add_option("--owner", flags->list_owner, "Only this user's jobs");
  list->add_option("--state", flags->list_state, "Only jobs in this state, or the unfinished ones");
  add_command("checkpoint", "Save a checkpoint of a running job now", request_checkpoint);
  add_command("cancel", "Stop a job and keep its saved checkpoint", cancel_job);

  CLI::App* resume =
      add_command("resume", "Continue a cancelled or failed job, or extend a finished one", resume_job);
  resume->add_option("--steps", flags->step_count, "The new total number of steps");
  resume->add_option("--learning-rate", flags->learning_rate, "The learning rate of the remaining steps");
  add_workers_flag(*resume, flags->worker_count);

  add_command("delete", "Delete a job that has ended, with its checkpoints and results", delete_job);
}

const CommandRegistration kRegistration(50, add_job_commands);

}  // namespace
}  // namespace halograph
