#include "training/job_settings.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace halograph {
namespace {

bool is_resettable(std::string_view name, const nlohmann::json& inherited, const nlohmann::json& given) {
  // This optimizer's default depends on whether steps is automatic, which an inherited number no longer
  // shows.
  if (name == "early_stopping_evaluations") {
    return given.contains("steps") || inherited.value("optimizer", "") != "whitened";
  }
  return name == "steps" || name == "checkpoint_interval" || name == "recompute_activations";
}

}  // namespace

bool is_automatic_value(const JobConfigField& field, const nlohmann::json& value) {
  static const nlohmann::json defaults = format_job_config({});
  if (field.name == "precision" && value.is_string()) {
    return is_automatic_precision(value.get<std::string>());
  }
  if (value == "auto") {
    return field.accepts_auto() || defaults.at(field.name) == "auto";
  }
  return field.is_zero_automatic && value == 0;
}

bool is_int16_replaced(const nlohmann::json& admitted, const nlohmann::json& given) {
  const auto get_setting = [](const nlohmann::json& settings, const char* name) {
    return settings.contains(name) ? settings.at(name) : nlohmann::json("auto");
  };
  return get_setting(given, "precision") == "int16" && get_setting(given, "exchange") == "auto" &&
         get_setting(admitted, "precision") == "fp32" && get_setting(admitted, "exchange") == "exact";
}

nlohmann::json merge_job_settings(nlohmann::json inherited, const nlohmann::json& given,
                                  bool is_continuation) {
  const auto fields = get_job_config_fields();
  const bool keeps_precision = is_int16_replaced(inherited, given);
  for (const auto& [name, value] : given.items()) {
    if (name == "precision" && keeps_precision) {
      continue;
    }
    const auto field = std::ranges::find(fields, name, &JobConfigField::name);
    if (field == fields.end() || !is_automatic_value(*field, value) || !inherited.contains(name) ||
        (is_continuation && is_resettable(name, inherited, given))) {
      inherited[name] = value;
    }
  }
  return inherited;
}

}  // namespace halograph
