// train: one job on a temporary local cluster, from the input files to the results.
#include "checkpoint/manifest.h"
#include "cli/arguments/common_flags.h"
#include "cli/arguments/graph_input.h"
#include "cli/arguments/submission_flags.h"
#include "cli/client/job_progress.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/temporary_cluster.h"
#include "cli/commands.h"
#include "cli/exit_status.h"
#include "cli/export/best_model.h"
#include "cli/export/job_report.h"
#include "cli/export/staged_results.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/checksum.h"
#include "training/trainer.h"

namespace halograph {
namespace {

struct TrainFlags {
  GraphInput input;
  SubmissionFlags submission;
  ExportOptions export_options;
  bool exports_best = false;
  bool resumes = false;
};

// What must be equal for a second run to continue the first, by the name that a refusal shows. It omits
// the numbers that are automatic, which depend on the dataset.
nlohmann::json describe_settings(const Submission& submission) {
  nlohmann::json settings = {{"--workers", submission.worker_count}};
  const nlohmann::json config = format_job_config(submission.config);
  for (const JobConfigField& field : get_job_config_fields()) {
    const nlohmann::json& value = config.at(std::string(field.name));
    if (!field.is_automatic_by_default || value != "auto") {
      settings[get_flag_name(field.name)] = value;
    }
  }
  return settings;
}

nlohmann::json describe_inputs(const Submission& submission, const DatasetInfo& dataset) {
  const Bytes& initial_state = submission.initial_model_state;
  const auto& checkpoint = submission.checkpoint;
  return {{"the dataset's checksum", dataset.checksum},
          {"the checksum of --initial-weights", initial_state.empty() ? "" : compute_checksum(initial_state)},
          {"the checksum of --resume-from",
           checkpoint ? find_piece(checkpoint->manifest, kModelPieceName)->checksum() : ""}};
}

// RUN_DIR/.halograph holds the settings of the run and, until it has succeeded, its cluster and dataset.
class TrainingRun {
 public:
  explicit TrainingRun(const TrainFlags& flags)
      : flags_(flags),
        run_directory_(flags.export_options.output_directory),
        state_directory_(run_directory_ / ".halograph"),
        lock_(state_directory_) {}

  void run_to_end(Submission submission) {
    const bool overwrites = flags_.export_options.overwrites;
    const bool has_earlier_run = std::filesystem::exists(get_settings_path());
    if (flags_.resumes && (!has_earlier_run || std::filesystem::exists(get_finished_path()))) {
      throw_error(ErrorCode::kConflict, "{} holds no unfinished run, which --resume needs",
                  run_directory_.native());
    }
    if (!has_earlier_run && !overwrites) {
      check_no_other_results(run_directory_);
    }
    // The settings are compared first by themselves, because preparing the input may take minutes.
    nlohmann::json settings = describe_settings(submission);
    bool continues = has_earlier_run && can_continue_run(settings);
    const PrepareOptions prepare_options =
        flags_.input.is_prepared()
            ? PrepareOptions()
            : flags_.submission.adapt_prepare_options(submission, flags_.input.get_prepare_options());
    flags_.submission.attach_dataset(submission,
                                     flags_.input.make_dataset(get_dataset_directory(), prepare_options));
    const DatasetInfo dataset = open_dataset(submission.dataset_location)->get_info();
    submission.config = make_model_spec(submission.config, dataset).config;
    settings = describe_settings(submission);
    settings.update(describe_inputs(submission, dataset));
    continues = continues && can_continue_run(settings);

    const bool is_finished = std::filesystem::exists(get_finished_path()) &&
                             std::filesystem::exists(run_directory_ / kSummaryFileName);
    if (continues && is_finished && !overwrites) {
      print_notice("This run has already finished; pass --overwrite to repeat it.");
    } else {
      std::filesystem::remove(get_finished_path());
      if (!continues || is_finished) {
        remove_cluster();
      }
      write_json_file(get_settings_path(), settings);
      run_job(submission);
      write_file_atomically(get_finished_path(), "");
    }
    if (flags_.exports_best) {
      export_best_results(submission);
    }
    remove_working_files();
    print_result();
  }

  // After a failure: a run with no saved step is forgotten, so that other settings are accepted.
  void remove_unless_resumable() const {
    if (has_nothing_to_resume_) {
      std::filesystem::remove(get_settings_path());
    }
    if (!std::filesystem::exists(get_settings_path())) {
      std::filesystem::remove_all(state_directory_);
    } else if (!std::filesystem::exists(get_cluster_directory())) {
      remove_working_files();
    }
  }

 private:
  std::filesystem::path get_settings_path() const { return state_directory_ / "settings.json"; }
  std::filesystem::path get_finished_path() const { return state_directory_ / "finished"; }
  std::filesystem::path get_cluster_directory() const { return state_directory_ / "cluster"; }
  std::filesystem::path get_dataset_directory() const { return state_directory_ / "dataset"; }

  // The cluster file goes first: a directory without one is never continued.
  void remove_cluster() const {
    std::filesystem::remove(get_cluster_directory() / kClusterFileName);
    std::filesystem::remove_all(get_cluster_directory());
  }

  void remove_working_files() const {
    remove_cluster();
    std::filesystem::remove_all(get_dataset_directory());
  }

  // Whether the earlier run has these settings. Unless it may be overwritten, a difference throws kConflict.
  bool can_continue_run(const nlohmann::json& settings) const {
    nlohmann::json previous = read_json_file(get_settings_path());
    if (flags_.resumes) {
      previous.erase("--learning-rate");
    }
    std::vector<std::string> differences;
    for (const auto& item : settings.items()) {
      if (previous.contains(item.key()) && previous.at(item.key()) != item.value()) {
        differences.push_back(fmt::format("{} was {} and is now {}", item.key(),
                                          previous.at(item.key()).dump(), item.value().dump()));
      }
    }
    if (!differences.empty() && !flags_.export_options.overwrites) {
      throw_error(ErrorCode::kConflict,
                  "{} holds a run with other settings:\n  {}\nRepeat its settings to continue it (--resume "
                  "accepts another --learning-rate), choose "
                  "another --output, or pass --overwrite to discard it",
                  run_directory_.native(), fmt::join(differences, "\n  "));
    }
    return differences.empty();
  }

  // Returns the ID of the cluster's only job, after submitting or resuming it as needed.
  std::string start_job(ApiClient& client, const Submission& submission) {
    const nlohmann::json jobs = client.get_json("/v1/jobs").at("jobs");
    if (jobs.empty()) {
      has_nothing_to_resume_ = true;
      std::string job_id = submit_job(client, submission);
      has_nothing_to_resume_ = false;
      return job_id;
    }
    nlohmann::json job = jobs.front();
    const std::string job_id = job.at("job_id");
    const nlohmann::json description = client.get_json(get_job_path(job_id));
    const std::string dataset_location = description.at("dataset");
    if (dataset_location != submission.dataset_location) {
      throw_error(ErrorCode::kConflict,
                  "the run in {} reads its dataset from {}, not from {}; move it back to continue the run",
                  run_directory_.native(), dataset_location, submission.dataset_location);
    }
    const double learning_rate = submission.config.learning_rate;
    while (description.at("config").at("learning_rate") != learning_rate && !has_job_ended(job)) {
      job = client.send_json("POST", get_job_path(job_id, "/cancel?wait_seconds=2"), {{"save", false}});
    }
    const nlohmann::json& saved_step = job.at("saved_step");
    print_notice("Resuming from step {}.", saved_step.is_null() ? "0" : saved_step.dump());
    if (has_job_ended(job) && job.at("state") != "succeeded") {
      client.send_json("POST", get_job_path(job_id, "/resume"), {{"learning_rate", learning_rate}});
    }
    return job_id;
  }

  // The temporary cluster is the only other way to these weights.
  void export_failed_job(ApiClient& client, const std::string& job_id) {
    const nlohmann::json saved_step = client.get_json(get_job_path(job_id, "/progress")).at("saved_step");
    has_nothing_to_resume_ = saved_step.is_null();
    if (!saved_step.is_null()) {
      const std::filesystem::path directory = run_directory_ / "last-saved";
      export_job(client, job_id, {.output_directory = directory, .has_checkpoint = true, .overwrites = true});
      print_notice("Step {} was saved and is in {}.", saved_step.dump(), directory.native());
    }
  }

  void run_job(const Submission& submission) {
    if (!std::filesystem::exists(get_cluster_directory() / kClusterFileName)) {
      remove_cluster();
    }
    TemporaryCluster cluster(get_cluster_directory(), submission.worker_count, submission.dataset_location);
    const std::string job_id = start_job(cluster.get_client(), submission);
    try {
      wait_for_job(cluster.get_client(), job_id);
    } catch (const CommandExit& error) {
      if (is_interrupted()) {
        print_notice("Saving a checkpoint. Run the same command again to resume.");
        cluster.stop_gracefully();
      } else if (error.get_exit_status() == kExitJobFailed) {
        export_failed_job(cluster.get_client(), job_id);
      }
      throw;
    }
    ExportOptions options = flags_.export_options;
    options.overwrites = true;
    export_job(cluster.get_client(), job_id, options);
  }

  void export_best_results(const Submission& submission) const {
    if (!flags_.export_options.overwrites) {
      check_no_other_results(run_directory_ / kBestDirectoryName,
                             read_json_file(run_directory_ / kSummaryFileName).at("job_id"));
    }
    remove_cluster();
    TemporaryCluster cluster(get_cluster_directory(), submission.worker_count, submission.dataset_location);
    export_best_model(cluster.get_client(), run_directory_, submission.dataset_location);
  }

  void print_result() const {
    const nlohmann::json summary = read_json_file(run_directory_ / kSummaryFileName);
    fmt::print("Trained {} steps in {:.1f} s: {}\nThe results are in {}\n", summary.at("steps").dump(),
               summary.at("job_seconds").get<double>(), describe_metrics(summary), run_directory_.native());
    const std::string better_step = describe_better_step(summary);
    if (!better_step.empty()) {
      fmt::print("{}\n", better_step);
    }
    const std::string best_directory = run_directory_ / kBestDirectoryName;
    if (flags_.exports_best) {
      fmt::print("The results of the best model are in {}\n", best_directory);
    } else if (!better_step.empty()) {
      fmt::print(
          "Repeat this command with --export-best{} to write that model's results to {}; it does not train "
          "again\n",
          flags_.export_options.overwrites ? " and without --overwrite" : "", best_directory);
    }
  }

  const TrainFlags& flags_;
  const std::filesystem::path run_directory_;
  const std::filesystem::path state_directory_;
  const DirectoryLock lock_;
  bool has_nothing_to_resume_ = false;
};

void run_train_command(const TrainFlags& flags) {
  Submission submission = flags.submission.read_submission();
  defer_interruptions();
  TrainingRun run(flags);
  try {
    run.run_to_end(std::move(submission));
  } catch (const std::exception&) {
    run.remove_unless_resumable();
    throw;
  }
}

void add_train_command(CLI::App& app) {
  const auto flags = std::make_shared<TrainFlags>();
  CLI::App* command =
      app.add_subcommand("train", "Train on this host; run it again after an interruption to resume")
          ->callback([flags] { run_train_command(*flags); });
  add_output_flags(*command, flags->export_options);
  command->add_flag("--export-best", flags->exports_best,
                    "Also write RUN_DIR/best, the results of the weights with the best validation metric");
  command
      ->add_flag("--resume", flags->resumes,
                 "Continue the unfinished run in RUN_DIR, even with another --learning-rate")
      ->excludes("--overwrite");
  flags->submission.add_to_command(*command);
  flags->input.add_to_command(*command);
}

const CommandRegistration kRegistration(40, add_train_command);

}  // namespace
}  // namespace halograph
