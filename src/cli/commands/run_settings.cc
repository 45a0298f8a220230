#include "cli/commands/run_settings.h"

#include <nlohmann/json.hpp>

#include "cli/arguments/resumed_checkpoint.h"
#include "common/checksum.h"

namespace halograph {

nlohmann::json describe_settings(const Submission& submission, bool has_dataset) {
  nlohmann::json settings = {{"--workers", submission.worker_count}};
  const nlohmann::json config = format_job_config(submission.config);
  for (const JobConfigField& field : get_job_config_fields()) {
    const nlohmann::json& value = config.at(std::string(field.name));
    if (has_dataset || !field.is_automatic_by_default || value != "auto") {
      settings[get_flag_name(field.name)] = value;
    }
  }
  return settings;
}

nlohmann::json describe_inputs(const Submission& submission, const DatasetInfo& dataset) {
  const Bytes& initial_state = submission.initial_model_state;
  const auto& checkpoint = submission.checkpoint;
  return {{kDatasetChecksumKey, dataset.checksum},
          {"the checksum of --initial-weights", initial_state.empty() ? "" : compute_checksum(initial_state)},
          {kResumedChecksumKey, checkpoint ? get_model_checksum(*checkpoint) : ""}};
}

bool has_settings_of_run(const nlohmann::json& summary, const nlohmann::json& settings) {
  const nlohmann::json& config = summary.at("config");
  for (const auto& [name, value] : config.items()) {
    const nlohmann::json setting = settings.value(get_flag_name(name), value);
    const bool is_automatic =
        setting == "auto" || (setting == 0 && (name == "threads" || name == "wire_bits"));
    if (setting != value && !is_automatic) {
      return false;
    }
  }
  return summary.at("dataset_checksum") == settings.at(kDatasetChecksumKey);
}

std::vector<SettingChange> list_changed_settings(const nlohmann::json& recorded,
                                                 const nlohmann::json& settings, const SubmissionFlags& flags,
                                                 bool may_change_learning_rate) {
  nlohmann::json previous = recorded;
  // A setting that the earlier run's release lacked has its default in that run.
  const nlohmann::json defaults = format_job_config(parse_job_config(nlohmann::json::object()));
  for (const auto& [name, value] : defaults.items()) {
    if (!previous.contains(get_flag_name(name)) && flags.has_setting(name)) {
      previous[get_flag_name(name)] = value;
    }
  }
  if (may_change_learning_rate) {
    previous.erase(kLearningRateKey);
  }
  // It changes no result, and may be what a run that ran out of memory needs.
  previous.erase(get_flag_name("recompute_activations"));
  // Release 0.1.0, which had no --optimizer, had other defaults for these. Its runs keep them.
  for (const char* name : {"learning_rate", "layer_norm"}) {
    if (!recorded.contains("--optimizer") && !flags.has_setting(name)) {
      previous.erase(get_flag_name(name));
    }
  }
  // The archive may have been moved, like the dataset.
  if (!previous.value(kArchiveDirectoryKey, "").empty() &&
      std::filesystem::is_directory(settings.value(kArchiveDirectoryKey, ""))) {
    previous.erase(kArchiveDirectoryKey);
  }
  std::vector<SettingChange> changes;
  for (const auto& item : settings.items()) {
    if (previous.contains(item.key()) && previous.at(item.key()) != item.value()) {
      changes.push_back({item.key(), previous.at(item.key()).dump(), item.value().dump()});
    }
  }
  return changes;
}

}  // namespace halograph
