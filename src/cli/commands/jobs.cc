// submit, wait, logs, checkpoint, update, cancel, resume, delete and export.
#include <fmt/chrono.h>

#include "cli/arguments/scheduling_flags.h"
#include "cli/arguments/submission_flags.h"
#include "cli/client/job_progress.h"
#include "cli/client/sweep_jobs.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/commands/client_command.h"
#include "cli/exit_status.h"
#include "cli/export/best_model.h"
#include "cli/export/job_report.h"
#include "cli/interruption.h"
#include "cli/notice.h"
#include "cli/table.h"

namespace halograph {
namespace {

// Long enough for every coordinator's machine to reboot.
constexpr double kWaitRetrySeconds = 900;

struct JobCommandFlags {
  std::string job_id;
  std::optional<std::string> archive_directory;
  bool skips_save = false;
  bool follows = false;
  bool is_quiet = false;
  std::optional<double> timeout_seconds;
  std::optional<int64_t> step_count;
  std::optional<double> learning_rate;
  int worker_count = 0;
  SchedulingSettings scheduling;

  std::string dataset;
  std::optional<std::string> sweep_path;
  SubmissionFlags submission;
  ExportOptions export_options;
};

void submit_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  if (flags.sweep_path) {
    std::vector<Submission> submissions;
    run_with_delay_warning(flags.dataset, [&] {
      submissions = flags.submission.read_sweep(*flags.sweep_path, resolve_location(flags.dataset));
    });
    const std::string sweep_id = submit_sweep(client, submissions);
    print_notice("Queued {} jobs; `halograph list {} --sort best_metric` compares them.", submissions.size(),
                 sweep_id);
    fmt::print("{}\n", sweep_id);
    return;
  }
  Submission submission = flags.submission.read_submission();
  run_with_delay_warning(
      flags.dataset, [&] { flags.submission.attach_dataset(submission, resolve_location(flags.dataset)); });
  fmt::print("{}\n", submit_job(client, submission));
}

void wait_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  (is_sweep_id(flags.job_id) ? wait_for_sweep : wait_for_job)(client, flags.job_id,
                                                              {!flags.is_quiet, flags.timeout_seconds});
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

void request_checkpoint(ApiClient& client, const JobCommandFlags& flags) {
  const nlohmann::json step = client.get_json(get_job_path(flags.job_id, "/progress")).at("step");
  while (true) {
    const nlohmann::json progress = client.get_json(get_job_path(flags.job_id, "/progress?wait_seconds=0.2"));
    if (progress.at("saved_step").is_number() && progress.at("saved_step") >= step) {
      fmt::print("Step {} of job {} is saved.\n", progress.at("saved_step").dump(), flags.job_id);
      return;
    }
    // Repeated, because a request does not outlast a recovery.
    client.send_json("POST", get_job_path(flags.job_id, "/checkpoint"),
                     {{"min_step", std::max<int64_t>(step.get<int64_t>(), 1)}});
  }
}

void cancel_job(ApiClient& client, const JobCommandFlags& flags) {
  if (is_sweep_id(flags.job_id)) {
    fmt::print("All {} jobs of {} have ended.\n", cancel_sweep(client, flags.job_id, !flags.skips_save),
               flags.job_id);
    return;
  }
  const auto send_cancellation = [&] {
    return client.send_json("POST", get_job_path(flags.job_id, "/cancel?wait_seconds=2"),
                            {{"save", !flags.skips_save}});
  };
  nlohmann::json progress = send_cancellation();
  if (!has_job_ended(progress)) {
    print_notice("Saving a checkpoint first; `halograph cancel {} --no-save` stops the job at once.",
                 flags.job_id);
  }
  while (!has_job_ended(progress)) {
    progress = send_cancellation();
  }
  const nlohmann::json& saved_step = progress.at("saved_step");
  fmt::print(
      "Job {}: {}. {}\n", flags.job_id,
      format_cell(progress.at(progress.at("reason") == "" ? "state" : "reason")),
      saved_step.is_null() ? "It has no checkpoint." : fmt::format("Step {} is saved.", saved_step.dump()));
}

nlohmann::json format_update(const JobCommandFlags& flags) {
  nlohmann::json body = format_scheduling_settings(flags.scheduling);
  if (flags.worker_count > 0) {
    body["workers"] = flags.worker_count;
  }
  return body;
}

void update_job(ApiClient& client, const JobCommandFlags& flags) {
  const nlohmann::json body = format_update(flags);
  if (body.empty()) {
    throw CommandExit(kExitUsage, "--priority, --time-limit or --workers is required");
  }
  client.send_json("POST", get_job_path(flags.job_id, "/update"), body);
}

void resume_job(ApiClient& client, const JobCommandFlags& flags) {
  nlohmann::json body = format_update(flags);
  if (flags.step_count) {
    body["steps"] = *flags.step_count;
  }
  if (flags.learning_rate) {
    body["learning_rate"] = *flags.learning_rate;
  }
  if (flags.archive_directory) {
    body["archive_directory"] = *flags.archive_directory;
    make_archive_directory_absolute(body, std::filesystem::current_path());
  }
  client.send_json("POST", get_job_path(flags.job_id, "/resume"), body);
}

void delete_job(ApiClient& client, const JobCommandFlags& flags) {
  if (is_sweep_id(flags.job_id)) {
    delete_sweep(client, flags.job_id);
  } else {
    client.send_json("DELETE", get_job_path(flags.job_id));
  }
}

void export_from_flags(ApiClient& client, const JobCommandFlags& flags) {
  defer_interruptions();
  const nlohmann::json summary = export_job(client, flags.job_id, flags.export_options);
  const bool is_best = summary.at("exported_model") == "best";
  fmt::print("Exported step {} of {}job {} to {}: {}\n", summary.at(is_best ? "best_step" : "steps").dump(),
             summary.at("is_finished") ? "" : "the unfinished ", flags.job_id,
             flags.export_options.output_directory.native(), describe_metrics(summary));
  if (const std::string better_step = describe_better_step(summary); !better_step.empty()) {
    fmt::print("{}\nAdd --model best to export that model\n", better_step);
  }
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
  submit
      ->add_option_function<std::string>(
          "--sweep", [flags](const std::string& path) { flags->sweep_path = path; },
          "Queue one job per combination of a TOML file's lists, and print an ID for list, wait, cancel and "
          "delete")
      ->type_name("FILE")
      ->excludes("--replay");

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
  add_command("checkpoint", "Save a checkpoint of a running job now", request_checkpoint);
  add_command("cancel", "Save a checkpoint of a job and stop it", cancel_job)
      ->add_flag("--no-save", flags->skips_save, "Stop at once, and lose the steps after the saved one");

  CLI::App* update = add_command(
      "update", "Change the priority, time limit or workers of a queued or running job", update_job);
  add_workers_flag(*update, flags->worker_count);
  add_scheduling_flags(*update, flags->scheduling);

  CLI::App* resume =
      add_command("resume", "Continue a cancelled or failed job, or extend a finished one", resume_job);
  resume->add_option("--steps", flags->step_count, "The new total number of steps");
  resume->add_option("--learning-rate", flags->learning_rate, "The learning rate of the remaining steps");
  add_workers_flag(*resume, flags->worker_count);
  add_scheduling_flags(*resume, flags->scheduling);
  resume
      ->add_option_function<std::string>(
          "--archive-directory",
          [flags](const std::string& directory) { flags->archive_directory = directory; },
          "The directory for the archive from now on, or \"\" for none")
      ->type_name("DIR");

  add_command("delete", "Delete a job that has ended, with its checkpoints and results", delete_job);
}

const CommandRegistration kJobsRegistration(50, add_job_commands);

}  // namespace
}  // namespace halograph
