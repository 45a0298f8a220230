#include "cli/commands/run_settings.h"

#include <nlohmann/json.hpp>

#include "cli/arguments/resumed_checkpoint.h"
#include "cli/export/saved_job.h"
#include "common/checksum.h"
#include "training/job_settings.h"

namespace halograph {

namespace {

constexpr const char* kCategoriesKey = "the checksum of the category names";

std::string compute_json_checksum(const nlohmann::json& value) {
  return compute_checksum(value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string compute_category_checksum(const Vocabularies& vocabularies) {
  nlohmann::json categories = nlohmann::json::array();
  for (const auto* table : {&vocabularies.nodes, &vocabularies.edges}) {
    for (const Vocabulary& vocabulary : *table) {
      categories.emplace_back(vocabulary.categories);
    }
  }
  return compute_json_checksum(categories);
}

}  // namespace

nlohmann::json describe_settings(const Submission& submission) {
  nlohmann::json settings = {{"--workers", submission.worker_count}};
  const nlohmann::json config = format_job_config(submission.config);
  for (const auto& [name, value] : config.items()) {
    settings[get_flag_name(name)] = value;
  }
  return settings;
}

nlohmann::json describe_known_settings(const Submission& submission, const SubmissionFlags& flags) {
  nlohmann::json settings = describe_settings(submission);
  // A program or a weights file supplies defaults, which only the dataset resolves.
  const bool has_known_defaults = !is_captured(submission.config) && !flags.has_initial_weights();
  const std::set<std::string> explicit_names = flags.list_explicit_settings();
  for (const JobConfigField& field : get_job_config_fields()) {
    const std::string key = get_flag_name(field.name);
    if (!explicit_names.contains(std::string(field.name)) &&
        (!has_known_defaults || is_automatic_value(field, settings.at(key)))) {
      settings.erase(key);
    }
  }
  return settings;
}

// The dataset's checksum omits these names, by which a model reads its later input.
nlohmann::json describe_inputs(const Submission& submission, const DatasetInfo& dataset) {
  Bytes initial_state = submission.initial_model_state;
  if (submission.initial_embeddings) {
    for (const proto::Piece& piece : submission.initial_embeddings->pieces) {
      initial_state += piece.checksum();
    }
  }
  const auto& checkpoint = submission.checkpoint;
  return {{kDatasetChecksumKey, dataset.checksum},
          {kCategoriesKey, compute_category_checksum(dataset.preparation.vocabularies)},
          {"the checksum of the feature names",
           compute_json_checksum({dataset.feature_name_hashes.ordered, dataset.feature_name_hashes.exact,
                                  dataset.edge_feature_name_hashes.ordered,
                                  dataset.edge_feature_name_hashes.exact})},
          {"the checksum of the label names", compute_json_checksum(dataset.label_names)},
          {kInitialWeightsKey, initial_state.empty() ? "" : compute_checksum(initial_state)},
          {kResumedChecksumKey, checkpoint ? get_model_checksum(*checkpoint) : ""}};
}

void add_unrecorded_names(const nlohmann::json& summary, nlohmann::json& settings) {
  const Vocabularies vocabularies = parse_dataset_info(summary.at("dataset_info")).preparation.vocabularies;
  if (!vocabularies.is_empty()) {
    settings.emplace(kCategoriesKey, compute_category_checksum(vocabularies));
  }
}

bool has_settings_of_run(const nlohmann::json& summary, const nlohmann::json& settings) {
  const nlohmann::json& config = summary.at("config");
  nlohmann::json given;
  for (const auto& [name, value] : config.items()) {
    given[name] = settings.value(get_flag_name(name), value);
  }
  return merge_job_settings(config, given) == config &&
         summary.at("dataset_checksum") == settings.at(kDatasetChecksumKey);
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
  const std::set<std::string> explicit_names = flags.list_explicit_settings();
  for (const JobConfigField& field : get_job_config_fields()) {
    // Neither command chose the value, which a release may record before or after it resolves it.
    if (const auto value = previous.find(get_flag_name(field.name));
        value != previous.end() && is_automatic_value(field, *value) &&
        !explicit_names.contains(std::string(field.name))) {
      previous.erase(value);
    }
  }
  // They follow from the program, which is compared.
  if (previous.value(get_flag_name("model"), "") == kProgramModel) {
    for (const char* name : {"layers", "hidden", "dropout", "edge_weights"}) {
      previous.erase(get_flag_name(name));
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
