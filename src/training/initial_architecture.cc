#include "training/initial_architecture.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/error.h"
#include "model/architecture.h"
#include "model/architecture_settings.h"
#include "training/job_settings.h"
#include "training/trainer.h"

namespace halograph {
namespace {

using nlohmann::json;

// Nothing if no job could have `settings`.
std::optional<ModelSpec> make_valid_spec(const json& settings, const DatasetInfo& dataset) {
  try {
    ModelSpec spec = make_model_spec(parse_job_config(settings), dataset);
    validate_architecture(spec);
    return spec;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<json> list_setting_values(const JobConfigField& field) {
  if (std::holds_alternative<int64_t JobConfig::*>(field.member)) {
    std::vector<json> values;
    for (auto value = static_cast<int64_t>(field.minimum); value <= static_cast<int64_t>(field.maximum);
         ++value) {
      values.emplace_back(value);
    }
    return values;
  }
  return field.choices.empty() ? std::vector{json("on"), json("off")}
                               : std::vector<json>(field.choices.begin(), field.choices.end());
}

void require_determined_architecture(const json& settings, const ModelSpec& spec,
                                     const DatasetInfo& dataset) {
  const size_t weight_count = get_weight_count(spec);
  std::vector<std::string_view> names;
  std::vector<std::string> flags;
  for (const JobConfigField& field : get_job_config_fields()) {
    const auto fits_weights_too = [&](const json& value) {
      json other_settings = settings;
      other_settings[field.name] = value;
      const std::optional<ModelSpec> other = make_valid_spec(other_settings, dataset);
      return other && get_weight_count(*other) == weight_count &&
             !list_architecture_conflicts(spec, *other).empty();
    };
    // No stock class has pre_norm or node_embeddings, so they are off unless they are given. The windows have
    // their defaults.
    if (is_architecture_setting(field.name) && field.name != "pre_norm" && field.name != "node_embeddings" &&
        !is_window_setting(field.name) && !settings.contains(field.name) &&
        std::ranges::any_of(list_setting_values(field), fits_weights_too)) {
      names.push_back(field.name);
      const bool is_number = std::holds_alternative<int64_t JobConfig::*>(field.member);
      flags.push_back(fmt::format("--{}={}", field.name, is_number ? "N" : "on|off"));
      std::ranges::replace(flags.back(), '_', '-');
    }
  }
  if (!names.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the initial weights do not record {}, so they fit several models; state how they were "
                "trained with {}",
                fmt::join(names, " and "), fmt::join(flags, " and "));
  }
}

}  // namespace

json merge_architecture(const json& architecture, json settings) {
  // Another layer type is a conflict of its own, which an error about its heads would hide.
  if (architecture.contains("model") &&
      settings.value("model", architecture.at("model")) != architecture.at("model")) {
    settings.emplace("heads", 1);
  }
  return merge_job_settings(architecture, settings);
}

ArchitectureMatch match_architecture(const json& architecture, const json& settings,
                                     const DatasetInfo& dataset) {
  json merged = merge_architecture(architecture, settings);
  // The user's module would not apply the dataset's standardization to its inputs. Readings need it.
  if (merged.value("model", json()) == kProgramModel && !dataset.series) {
    merged.emplace("standardize", "off");
  }
  const ModelSpec spec = make_model_spec(parse_job_config(merged), dataset);
  if (!is_captured(spec.config)) {
    require_determined_architecture(merged, spec, dataset);
  }

  json trained_settings = merged;
  trained_settings.update(architecture);
  ModelSpec trained = make_model_spec(parse_job_config(trained_settings), dataset);
  trained.dataset_has_edge_weights |= architecture.contains("edge_weights");
  if (architecture.contains("edge_features")) {
    trained.edge_feature_count = std::max(trained.edge_feature_count, 1U);
  }
  const std::vector<std::string> conflicts = list_architecture_conflicts(trained, spec);

  for (const auto& item : architecture.items()) {
    if (settings.value(item.key(), json("auto")) == "auto") {
      json reduced = merged;
      reduced.erase(item.key());
      const std::optional<ModelSpec> other = make_valid_spec(reduced, dataset);
      if (other && describe_architecture(*other) == describe_architecture(spec)) {
        merged = std::move(reduced);
      }
    }
  }
  return {parse_job_config(merged),
          conflicts.empty()
              ? ""
              : fmt::format("the weights are those of another model: {}", fmt::join(conflicts, "; "))};
}

}  // namespace halograph
