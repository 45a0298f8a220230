#include "training/job_settings.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace halograph {
namespace {

constexpr auto kResettableSettings =
    std::to_array<std::string_view>({"steps", "checkpoint_interval", "recompute_activations"});

}  // namespace

bool is_automatic_value(const JobConfigField& field, const nlohmann::json& value) {
  static const nlohmann::json defaults = format_job_config({});
  if (value == "auto") {
    return field.accepts_auto() || defaults.at(field.name) == "auto";
  }
  return field.is_zero_automatic && value == 0;
}

nlohmann::json merge_job_settings(nlohmann::json inherited, const nlohmann::json& given,
                                  bool is_continuation) {
  const auto fields = get_job_config_fields();
  for (const auto& [name, value] : given.items()) {
    const auto field = std::ranges::find(fields, name, &JobConfigField::name);
    if (field == fields.end() || !is_automatic_value(*field, value) || !inherited.contains(name) ||
        (is_continuation && std::ranges::count(kResettableSettings, name) > 0)) {
      inherited[name] = value;
    }
  }
  return inherited;
}

}  // namespace halograph
