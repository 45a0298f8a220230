// train: one job on a temporary local cluster, from the input files to the results.
#include "cli/arguments/common_flags.h"
#include "cli/arguments/graph_input.h"
#include "cli/arguments/submission_flags.h"
#include "cli/client/job_progress.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/temporary_cluster.h"
#include "cli/commands.h"
#include "cli/commands/run_settings.h"
#include "cli/commands/training_state.h"
#include "cli/exit_status.h"
#include "cli/export/best_model.h"
#include "cli/export/job_report.h"
#include "cli/export/node_results.h"
#include "cli/export/staged_results.h"
#include "cli/interruption.h"
#include "cli/json_files.h"
#include "cli/notice.h"
#include "common/build_info.h"
#include "common/checksum.h"
#include "dataset/preparation_migration.h"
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

// A cluster waits without a bound for a dataset that its workers cannot read, but a local run must end.
// A transient error, as of a server that is down, still only stalls it.
void require_readable_shard(const std::string& dataset_location) {
  try {
    ThreadPool pool(1);
    open_dataset(dataset_location)->read_shards(std::vector<ShardId>{0}, pool);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) {
      throw_error(error.get_code(), "{}; restore the dataset and run the same command again", error.what());
    }
  }
}

// Unlike std::filesystem::equivalent, it accepts directories that do not exist.
bool is_same_directory(const std::string& left, const std::string& right) {
  return std::filesystem::weakly_canonical(left) / "" == std::filesystem::weakly_canonical(right) / "";
}

class TrainingRun {
 public:
  explicit TrainingRun(const TrainFlags& flags)
      : flags_(flags),
        run_directory_(flags.export_options.output_directory),
        state_(run_directory_),
        settings_(read_run_settings(run_directory_)) {
    if (flags.input.is_prepared() &&
        is_same_directory(flags.input.get_location(), state_.get_dataset_directory())) {
      state_.keep_dataset();
    }
  }

  void run_to_end(Submission submission) {
    const bool overwrites = flags_.export_options.overwrites;
    if (flags_.resumes && !state_.has_unfinished_job()) {
      throw_error(ErrorCode::kConflict, "{} holds no unfinished run, which --resume needs",
                  run_directory_.native());
    }
    const bool is_finished = has_results_of_run();
    const bool awaits_best_export = is_finished && flags_.exports_best && state_.is_best_export_pending();
    const bool keeps_results = is_finished && (!overwrites || awaits_best_export);
    if (!state_.has_unfinished_job() && !is_finished && !overwrites) {
      check_no_other_results(run_directory_, /*job_id=*/"", flags_.export_options.has_checkpoint);
    }
    if (is_finished) {
      add_unrecorded_names(read_json_file(run_directory_ / kSummaryFileName), settings_);
    }
    check_archive_is_kept(run_directory_, submission.config.archive_directory,
                          flags_.export_options.has_checkpoint);
    // The settings are compared first by themselves, because preparing the input may take minutes.
    bool continues =
        !settings_.empty() && can_continue_run(describe_known_settings(submission, flags_.submission));
    const bool may_continue_run = continues && (state_.has_unfinished_job() || keeps_results);
    const Submission original_submission = submission;
    nlohmann::json settings = attach_dataset(submission, make_dataset(submission, may_continue_run));
    nlohmann::json compared_settings = settings;
    if ((state_.has_unfinished_job() || awaits_best_export) && has_replaced_initial_weights()) {
      compared_settings.erase(kInitialWeightsKey);
    }
    continues = continues && can_continue_run(compared_settings);

    if (continues && keeps_results) {
      if (flags_.export_options.has_checkpoint && !is_result_file(run_directory_ / kExportedCheckpointName)) {
        throw_error(
            ErrorCode::kConflict,
            "the finished run in {} has no checkpoint; omit --checkpoint, or pass --overwrite to train again",
            run_directory_.native());
      }
      print_notice("This run has already finished{}.",
                   overwrites ? ", except for --export-best" : "; pass --overwrite to repeat it");
    } else if (continues && state_.has_unfinished_job() &&
               !(overwrites && settings_.contains(kChangedRateKey))) {
      request_learning_rate(settings.at(kLearningRateKey));
      run_job(submission);
    } else {
      // The dataset may have the input rules of the earlier run, which do not apply to a new one.
      if (may_continue_run && !flags_.input.is_prepared()) {
        submission = original_submission;
        settings = attach_dataset(submission, make_dataset(submission, /*may_continue_run=*/false));
      }
      begin_new_run(settings);
      run_job(submission);
    }
    if (flags_.exports_best) {
      export_best_results(submission);
      state_.set_best_export_pending(false);
    }
    print_result();
  }

 private:
  // Whether the run has finished, and RUN_DIR still holds its results.
  bool has_results_of_run() const {
    const std::optional<std::string> job_id = state_.read_finished_job_id();
    const ResultFiles results = find_result_files(run_directory_);
    if (!job_id || results.job_id.empty()) {
      return false;
    }
    return job_id->empty() ? has_settings_of_run(read_json_file(run_directory_ / kSummaryFileName), settings_)
                           : results.belongs_to_job(*job_id);
  }

  // Null if RUN_DIR has no summary.json.
  nlohmann::json compute_summary_checksum() const {
    const std::filesystem::path path = run_directory_ / kSummaryFileName;
    return std::filesystem::is_regular_file(path) ? nlohmann::json(compute_checksum(read_file(path)))
                                                  : nullptr;
  }

  std::string compute_initial_weights_path() const {
    const std::string& path = flags_.submission.get_initial_weights_path();
    return path.empty() ? "" : std::filesystem::relative(path, run_directory_).native();
  }

  // Whether the run has written one of its results over its own --initial-weights.
  bool has_replaced_initial_weights() const {
    const std::filesystem::path path = compute_initial_weights_path();
    return !path.empty() && path == settings_.value(kInitialWeightsPathKey, "") &&
           settings_.value(kReplacedSummaryKey, compute_summary_checksum()) != compute_summary_checksum();
  }

  bool may_replace_results() const {
    const nlohmann::json checksum = settings_.value(kReplacedSummaryKey, nlohmann::json());
    return flags_.export_options.overwrites ||
           (!checksum.is_null() && checksum == compute_summary_checksum());
  }

  // Prepares the input if it is no dataset, and returns the dataset's location. Work that release 0.2.0 or an
  // earlier one began needs the values that it computed from the input.
  std::string make_dataset(const Submission& submission, bool may_continue_run) const {
    const std::filesystem::path directory = state_.get_new_dataset_directory();
    if (flags_.input.is_prepared()) {
      return flags_.input.make_dataset(directory);
    }
    std::string expected_checksum;
    if (submission.checkpoint) {
      expected_checksum = submission.checkpoint->manifest.dataset_checksum();
    } else if (submission.replay) {
      expected_checksum = submission.replay->dataset_checksum;
    } else if (may_continue_run && !settings_.contains(kReleaseKey)) {
      expected_checksum = settings_.at(kDatasetChecksumKey);
    }
    const PrepareOptions options =
        flags_.submission.adapt_prepare_options(submission, flags_.input.get_prepare_options());
    if (expected_checksum.empty()) {
      std::string location = flags_.input.make_dataset(
          directory, options, may_continue_run ? settings_.value(kDatasetChecksumKey, "") : "",
          /*has_current_rules=*/settings_.value(kReleaseKey, "") == get_version());
      flags_.submission.check_implied_preparation(location, options);
      return location;
    }
    PrepareOptions other_options = options;
    other_options.rules = get_alternative_value_rules(options.rules);
    other_options.is_fine_tuning = false;
    if (!submission.checkpoint && !submission.replay) {
      // Those releases never implied --undirected for --initial-weights.
      other_options.rules = kLegacyValueRules;
      other_options.is_undirected = flags_.input.get_prepare_options().is_undirected;
    }
    std::string location;
    std::exception_ptr input_error;
    for (const PrepareOptions* candidate : {&options, &std::as_const(other_options)}) {
      try {
        location = flags_.input.make_dataset(directory, *candidate, expected_checksum);
        if (open_dataset(location)->get_info().checksum == expected_checksum) {
          return location;
        }
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kInvalidArgument) {
          throw;
        }
        input_error = candidate == &options ? std::current_exception() : input_error;
      }
    }
    if (input_error) {
      std::rethrow_exception(input_error);
    }
    // With another checksum, the command is refused unless it begins a new run.
    return flags_.export_options.overwrites ? flags_.input.make_dataset(directory, options) : location;
  }

  // Completes `submission`, and returns all of its settings.
  nlohmann::json attach_dataset(Submission& submission, const std::string& dataset_location) const {
    flags_.submission.attach_dataset(submission, dataset_location, !flags_.input.is_prepared());
    const DatasetInfo dataset = open_dataset(submission.dataset_location)->get_info();
    submission.config = make_model_spec(submission.config, dataset).config;
    nlohmann::json settings = describe_settings(submission);
    settings.update(describe_inputs(submission, dataset));
    return settings;
  }

  // Whether the earlier run has these settings. Unless it may be overwritten, a difference throws kConflict.
  bool can_continue_run(const nlohmann::json& settings) const {
    std::vector<std::string> differences;
    for (const SettingChange& change :
         list_changed_settings(settings_, settings, flags_.submission, flags_.resumes)) {
      differences.push_back(
          fmt::format("{} was {:.200} and is now {:.200}", change.key, change.previous_value, change.value));
      if (change.key == kDatasetChecksumKey && is_prepared_dataset(state_.get_dataset_directory())) {
        differences.back() +=
            fmt::format("; the run's dataset is {}", state_.get_dataset_directory().native());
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

  // start_job writes it once the coordinator has accepted it.
  void request_learning_rate(const nlohmann::json& learning_rate) {
    if (flags_.submission.has_setting("learning_rate") && settings_.at(kLearningRateKey) != learning_rate) {
      settings_[kChangedRateKey] = true;
      state_.write_settings(settings_);
      settings_[kLearningRateKey] = learning_rate;
    }
  }

  // The settings are written once the coordinator has accepted them.
  void begin_new_run(const nlohmann::json& settings) {
    if (!settings_.value(kResumedChecksumKey, "").empty()) {
      // Throws if only the earlier run made --resume-from unambiguous.
      flags_.submission.read_submission();
    }
    settings_ = settings;
    settings_[kReleaseKey] = get_version();
    if (flags_.export_options.overwrites) {
      settings_[kReplacedSummaryKey] = compute_summary_checksum();
      if (const std::string path = compute_initial_weights_path();
          path == kModelFileName || path == kBestModelFileName) {
        settings_[kInitialWeightsPathKey] = path;
      }
    }
    state_.begin_new_run();
  }

  // Returns the ID of the cluster's only job, after submitting or resuming it as needed.
  std::string start_job(ApiClient& client, const Submission& submission) const {
    const nlohmann::json jobs = client.get_json("/v1/jobs").at("jobs");
    if (jobs.empty()) {
      std::string job_id = submit_job(client, submission);
      state_.write_settings(settings_);
      return job_id;
    }
    nlohmann::json job = jobs.front();
    const std::string job_id = job.at("job_id");
    const nlohmann::json description = client.get_json(get_job_path(job_id));
    const double learning_rate = settings_.at(kLearningRateKey);
    const double time_limit = submission.scheduling.time_limit_seconds.value_or(0);
    nlohmann::json resumption = {{"learning_rate", learning_rate},
                                 {"dataset", submission.dataset_location},
                                 {"time_limit", time_limit}};
    if (const std::string& archive = submission.config.archive_directory;
        !is_same_directory(archive, description.at("config").at("archive_directory"))) {
      resumption["archive_directory"] = archive;
    }
    const bool has_other_rate = description.at("config").at("learning_rate") != learning_rate;
    // A time limit applies to one command.
    const bool has_time_limit = time_limit > 0 || !job.at("time_limit_seconds").is_null();
    const bool has_changed = has_other_rate || description.at("dataset") != submission.dataset_location ||
                             resumption.contains("archive_directory") || has_time_limit;
    while (has_changed && !has_job_ended(job)) {
      job = client.send_json("POST", get_job_path(job_id, "/cancel?wait_seconds=2"), {{"save", false}});
    }
    const nlohmann::json& saved_step = job.at("saved_step");
    print_notice("Resuming from step {}.", saved_step.is_null() ? "0" : saved_step.dump());
    // The leader refuses another rate for a job that has succeeded.
    if (has_job_ended(job) && (job.at("state") != "succeeded" || has_other_rate)) {
      client.send_json("POST", get_job_path(job_id, "/resume"), resumption);
    }
    state_.write_settings(settings_);
    return job_id;
  }

  // The temporary cluster is the only other way to these weights. A run with no saved step is removed, so
  // that other settings are accepted.
  void export_failed_job(ApiClient& client, const std::string& job_id, const Submission& submission) const {
    const nlohmann::json saved_step = client.get_json(get_job_path(job_id, "/progress")).at("saved_step");
    if (saved_step.is_null()) {
      state_.remove_run();
      return;
    }
    const std::filesystem::path directory = run_directory_ / "last-saved";
    try {
      flags_.submission.check_inputs_are_kept(submission, directory, /*writes_checkpoint=*/true);
      export_job(client, job_id,
                 {.output_directory = directory,
                  .has_checkpoint = true,
                  .overwrites = flags_.export_options.overwrites});
      print_notice("Step {} was saved and is in {}.", saved_step.dump(), directory.native());
    } catch (const Error& error) {
      print_notice("warning: step {} stays in {}, but is not exported: {}", saved_step.dump(),
                   state_.get_cluster_directory().native(), error.what());
    }
  }

  // The user may replace a dataset while the job runs, and the results need its node IDs and pairs. Returns
  // the directory of the copies.
  std::filesystem::path save_id_files(const std::string& dataset_location) const {
    write_id_files(*open_dataset(dataset_location, {.expected_checksum = settings_.at(kDatasetChecksumKey)}),
                   state_.get_id_directory());
    return state_.get_id_directory();
  }

  void run_job(Submission& submission) const {
    ExportOptions options = flags_.export_options;
    if (flags_.input.is_prepared()) {
      options.id_directory = save_id_files(submission.dataset_location);
    } else {
      state_.adopt_new_dataset();
      submission.dataset_location = resolve_location(state_.get_dataset_directory());
      // A job that succeeded before RUN_DIR was moved keeps the former location.
      options.dataset_location = submission.dataset_location;
    }
    TemporaryCluster cluster(state_.get_cluster_directory(), submission.worker_count,
                             submission.dataset_location);
    const std::string job_id = start_job(cluster.get_client(), submission);
    check_job_dataset(cluster.get_client(), job_id, settings_.at(kDatasetChecksumKey));
    if (!may_replace_results()) {
      check_no_other_results(run_directory_, job_id, options.has_checkpoint);
    }
    try {
      wait_for_job(cluster.get_client(), job_id, {.handle_stall = [&](const std::string& /*reason*/) {
                     require_readable_shard(submission.dataset_location);
                   }});
    } catch (const CommandExit& error) {
      if (is_interrupted()) {
        print_notice("Saving a checkpoint. Run the same command again to resume.");
        cluster.stop_gracefully();
      } else if (error.get_exit_status() == kExitJobFailed) {
        export_failed_job(cluster.get_client(), job_id, submission);
      }
      throw;
    }
    options.overwrites = may_replace_results();
    export_job(cluster.get_client(), job_id, options);
    state_.set_best_export_pending(flags_.exports_best);
    state_.mark_finished(job_id);
  }

  void export_best_results(const Submission& submission) const {
    state_.remove_cluster();
    TemporaryCluster cluster(state_.get_cluster_directory(), submission.worker_count,
                             submission.dataset_location);
    export_best_model(cluster.get_client(), run_directory_, submission.dataset_location,
                      flags_.export_options.overwrites);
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
          flags_.resumes                     ? " and without --resume"
          : flags_.export_options.overwrites ? " and without --overwrite"
                                             : "",
          best_directory);
    }
  }

  const TrainFlags& flags_;
  const std::filesystem::path run_directory_;
  const TrainingState state_;
  // Those of the earlier run, until a new one begins.
  nlohmann::json settings_;
};

void run_train_command(const TrainFlags& flags) {
  if (flags.resumes && flags.export_options.overwrites) {
    throw CommandExit(kExitUsage, "--resume excludes --overwrite");
  }
  const std::filesystem::path& run_directory = flags.export_options.output_directory;
  restore_interrupted_results(run_directory);
  // A job adds its own checkpoints to the archive from which it began.
  Submission submission =
      flags.submission.read_submission(read_run_settings(run_directory).value(kResumedChecksumKey, ""));
  flags.input.check_files_are_kept(run_directory);
  flags.submission.check_inputs_are_kept(submission, run_directory, flags.export_options.has_checkpoint);
  defer_interruptions();
  TrainingRun(flags).run_to_end(std::move(submission));
}

void add_train_command(CLI::App& app) {
  const auto flags = std::make_shared<TrainFlags>();
  CLI::App* command =
      app.add_subcommand("train", "Train on this host; run it again after an interruption to resume")
          ->callback([flags] { run_train_command(*flags); });
  add_output_flags(*command, flags->export_options);
  command->add_flag("--export-best", flags->exports_best,
                    "Also write RUN_DIR/best, the results of the weights with the best validation metric");
  command->add_flag("--resume", flags->resumes,
                    "Continue the unfinished run in RUN_DIR, even with another --learning-rate");
  flags->submission.add_to_command(*command);
  flags->input.add_to_command(*command);
}

const CommandRegistration kTrainRegistration(40, add_train_command);

}  // namespace
}  // namespace halograph
