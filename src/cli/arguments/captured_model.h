// The directory that halograph.export_model writes, as a value of the setting `model`.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

namespace halograph {

constexpr const char* kCapturedWeightsFileName = "initial.safetensors";

// If `model` is such a directory, relative to `base_directory`, replaces it with the settings of its program
// and returns its path. Otherwise returns an empty path.
std::filesystem::path load_captured_model(nlohmann::json& settings,
                                          const std::filesystem::path& base_directory);

// Does nothing unless `settings` have a program. Throws kInvalidArgument if `given_settings`, the user's part
// of them, have one that the program determines. Turns an automatic standardization off, because the user's
// module would not apply it to its inputs, unless `is_inherited`: in a stored job it means the dataset's.
void complete_program_settings(const nlohmann::json& given_settings, nlohmann::json& settings,
                               bool is_inherited);

}  // namespace halograph
