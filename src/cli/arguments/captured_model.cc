#include "cli/arguments/captured_model.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/files.h"
#include "model/architecture.h"
#include "model/architecture_settings.h"
#include "program/program.h"

namespace halograph {
namespace {

// The module receives standardized readings, whatever its other inputs are.
bool reads_series(const nlohmann::json& settings) {
  if (!settings.value("program", nlohmann::json()).is_string()) {
    return false;
  }
  const program::Program program = program::parse_program(settings.at("program").get<std::string>());
  for (program::ValueId id = 0; id < program.graph.get_value_count(); ++id) {
    if (program.graph[id].opcode == program::Opcode::kSeries) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::filesystem::path load_captured_model(nlohmann::json& settings,
                                          const std::filesystem::path& base_directory) {
  if (!settings.contains("model") || !settings.at("model").is_string() || settings.contains("program")) {
    return {};
  }
  const std::string name = settings.at("model");
  std::vector<std::string_view> built_in_names;
  std::ranges::transform(list_architectures(), std::back_inserter(built_in_names), &Architecture::name);
  const bool is_built_in = std::ranges::count(built_in_names, name) > 0;
  const std::filesystem::path path = base_directory / name / "program.json";
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    if (!is_built_in) {
      throw_error(ErrorCode::kInvalidArgument,
                  "model is {:?}, expected one of {}, or a directory that halograph.export_model wrote", name,
                  fmt::join(built_in_names, ", "));
    }
    return {};
  }
  if (is_built_in) {
    throw_error(ErrorCode::kInvalidArgument,
                "model {0} is both a built-in model and a directory with a captured one; pass ./{0} for the "
                "latter, or rename the directory",
                name);
  }
  const Bytes text = read_file(path);
  try {
    program::parse_program(text);
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", path.native(), error.what());
  }
  settings.update({{"model", kProgramModel}, {"program", text}});
  return path.parent_path();
}

void complete_program_settings(const nlohmann::json& given_settings, nlohmann::json& settings,
                               bool is_inherited) {
  if (settings.value("model", nlohmann::json()) != kProgramModel) {
    return;
  }
  for (const auto& [name, value] : given_settings.items()) {
    // Settings that were copied from a job have the program's values.
    if (!given_settings.contains("program") && name != "model" && name != "standardize" &&
        name != "decoder" && name != "edge_features" && name != "node_embeddings" &&
        !is_window_setting(name) && (name == "dropout" || is_architecture_setting(name))) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the setting {} does not apply to a captured model; change the module and export it again",
                  name);
    }
  }
  if (!is_inherited && settings.value("standardize", nlohmann::json("auto")) == "auto" &&
      !reads_series(settings)) {
    settings["standardize"] = "off";
  }
}

}  // namespace halograph
