// The flags that describe a new job, for submit and train.
#pragma once

#include <set>
#include <string>

#include "cli/arguments/job_flags.h"
#include "cli/client/submission.h"
#include "dataset/prepare/prepare.h"
#include "model/export.h"

namespace halograph {

// Like JobFlags, it must not move once it has been added to a command.
class SubmissionFlags {
 public:
  void add_to_command(CLI::App& command);

  // Everything that does not depend on the dataset. With --resume-from, the settings and the worker count
  // default to those of the checkpoint. `model_checksum` is that of find_checkpoint_to_resume.
  Submission read_submission(const std::string& model_checksum = "") const;

  // Whether a flag or the --config file has the job setting `name`.
  bool has_setting(const std::string& name) const { return job_flags_.read_settings().contains(name); }

  const std::string& get_initial_weights_path() const { return initial_weights_path_; }
  bool has_initial_weights() const { return !initial_weights_path_.empty(); }

  // The names of the given settings, except the automatic ones. Their values do not depend on the dataset.
  std::set<std::string> list_explicit_settings() const;

  // Throws kConflict if results in `output_directory` could replace or remove a file from which `submission`
  // starts. --initial-weights may be that directory's own model.safetensors, which the new weights replace.
  void check_inputs_are_kept(const Submission& submission, const std::filesystem::path& output_directory,
                             bool writes_checkpoint) const;

  // `options` with the preparation of the model that the job starts from: that of --initial-weights, or that
  // of the RUN_DIR of --resume-from or --replay.
  PrepareOptions adapt_prepare_options(const Submission& submission, PrepareOptions options) const;

  // check_preparation_is_known for --initial-weights and a dataset that was just prepared.
  void check_implied_preparation(const std::string& dataset_location, const PrepareOptions& options) const;

  // Completes the result of read_submission. `is_from_input_files`: this command prepared the dataset.
  void attach_dataset(Submission& submission, const std::string& dataset_location,
                      bool is_from_input_files = false) const;

  // One complete submission per combination of the lists in the TOML file `path`.
  std::vector<Submission> read_sweep(const std::filesystem::path& path,
                                     const std::string& dataset_location) const;

 private:
  // As JobFlags::add_settings, and also for `workers`.
  void add_settings(nlohmann::json settings);

  // The settings with which the job computes on `dataset` what --initial-weights computed on `training`.
  // Replaces the part of `training` that only the replaced layers read by that of `dataset`.
  JobConfig match_initial_weights(const Submission& submission, DatasetInfo& training,
                                  const DatasetInfo& dataset) const;
  void attach_initial_weights(Submission& submission, bool is_from_input_files) const;

  JobFlags job_flags_;
  int worker_count_ = 0;
  std::string name_;
  std::string initial_weights_path_;
  bool has_new_output_layer_ = false;
  bool allows_mismatch_ = false;
  bool allows_foreign_weights_ = false;
  std::string resume_directory_;
  std::string replay_directory_;
};

// If --model is a directory, starts `submission`, which has its dataset and settings, from its weights.
void attach_captured_weights(const JobFlags& flags, Submission& submission);

// Reads a safetensors file. Throws kInvalidArgument, naming it, unless it has exactly the tensors of `spec`.
std::vector<float> read_weights_file(const ModelSpec& spec, const std::filesystem::path& path,
                                     OutputLayer output_layer = OutputLayer::kFromFile);

}  // namespace halograph
