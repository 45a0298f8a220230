#include "cli/arguments/submission_flags.h"

#include "cli/arguments/common_flags.h"
#include "cli/exit_status.h"
#include "common/files.h"
#include "model/export.h"
#include "training/trainer.h"

namespace halograph {

void SubmissionFlags::add_to_command(CLI::App& command) {
  add_workers_flag(command, worker_count_);
  command.add_option("--name", name_, "A name for the job in lists and on the dashboard");
  CLI::Option* initial_weights =
      command
          .add_option("--initial-weights", initial_weights_path_,
                      "Start from a safetensors file with PyTorch Geometric's keys")
          ->type_name("FILE");
  command
      .add_option("--resume-from", resume_directory_,
                  "Continue from the output of export --checkpoint or from an --archive-directory; the "
                  "settings and --workers default to the checkpoint's")
      ->type_name("DIR")
      ->excludes(initial_weights);
  job_flags_.add_to_command(command);
}

Submission SubmissionFlags::read_submission() const {
  Submission submission{.worker_count = worker_count_, .name = name_};
  nlohmann::json settings = nlohmann::json::object();
  if (!resume_directory_.empty()) {
    submission.checkpoint = find_stored_checkpoint(get_system_file_system(), resume_directory_);
    const proto::Manifest& manifest = submission.checkpoint->manifest;
    settings = nlohmann::json::parse(manifest.config_json());
    if (worker_count_ == 0) {
      submission.worker_count = static_cast<int>(manifest.partition_map().partition_count());
    }
  }
  if (submission.worker_count == 0) {
    throw CommandExit(kExitUsage, "--workers is required");
  }
  settings.update(job_flags_.read_settings());
  submission.config = parse_job_config(settings);
  return submission;
}

void SubmissionFlags::attach_dataset(Submission& submission, const std::string& dataset_location) const {
  submission.dataset_location = dataset_location;
  if (!initial_weights_path_.empty()) {
    const ModelSpec spec = make_model_spec(submission.config, open_dataset(dataset_location)->get_info());
    validate_model_spec(spec);
    submission.initial_model_state =
        make_initial_model_state(spec, read_weights_file(spec, initial_weights_path_));
  }
}

std::vector<float> read_weights_file(const ModelSpec& spec, const std::filesystem::path& path) {
  const Bytes file = read_file(path);
  try {
    return decode_safetensors(spec, file);
  } catch (const Error& error) {
    throw_error(ErrorCode::kInvalidArgument, "{}: {}", path.native(), error.what());
  }
}

}  // namespace halograph
