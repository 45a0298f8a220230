// The settings that train records for a run, and their comparison with those of a later command.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/arguments/submission_flags.h"

namespace halograph {

// Keys of a run's settings.
constexpr const char* kLearningRateKey = "--learning-rate";
constexpr const char* kArchiveDirectoryKey = "--archive-directory";
constexpr const char* kDatasetChecksumKey = "the dataset's checksum";
constexpr const char* kInitialWeightsKey = "the checksum of --initial-weights";
constexpr const char* kResumedChecksumKey = "the checksum of --resume-from";
// Present once --resume has changed the learning rate.
constexpr const char* kChangedRateKey = "has_changed_learning_rate";
// The checksum of the summary.json that the run may replace, because it began with --overwrite.
constexpr const char* kReplacedSummaryKey = "replaced_summary_checksum";
// The name of --initial-weights, if the run's results will replace that file.
constexpr const char* kInitialWeightsPathKey = "initial_weights_path";
// Absent up to release 0.2.0.
constexpr const char* kReleaseKey = "release";

// What must be equal for a second run to continue the first, by the name that a refusal shows. `submission`
// has its dataset.
nlohmann::json describe_settings(const Submission& submission);

// The part of it that needs no dataset.
nlohmann::json describe_known_settings(const Submission& submission, const SubmissionFlags& flags);

// The checksums of the dataset, of its names and of the state from which the job starts.
nlohmann::json describe_inputs(const Submission& submission, const DatasetInfo& dataset);

// Completes the `settings` of a finished run of release 0.4.0, which has its category names only in
// `summary`.
void add_unrecorded_names(const nlohmann::json& summary, nlohmann::json& settings);

// For a run that recorded no job ID.
bool has_settings_of_run(const nlohmann::json& summary, const nlohmann::json& settings);

// The values are JSON text.
struct SettingChange {
  std::string key;
  std::string previous_value;
  std::string value;
};

// Those of `settings` that prevent a command with `flags` from continuing the run of the `recorded` ones.
std::vector<SettingChange> list_changed_settings(const nlohmann::json& recorded,
                                                 const nlohmann::json& settings, const SubmissionFlags& flags,
                                                 bool may_change_learning_rate);

}  // namespace halograph
