// The command-line flags of a job's settings, generated from the fields of JobConfig.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/job_config.h"
#include "common/scheduling_settings.h"

namespace CLI {
class App;
}

namespace halograph {

// Adds one flag per setting, and --config FILE. The command writes into this object while it parses, so the
// object must neither move nor be destroyed before then.
class JobFlags {
 public:
  void add_to_command(CLI::App& command);

  // As if each had been a flag. Throws kInvalidArgument for an unknown setting, or one that has a flag
  // already.
  void add_settings(nlohmann::json settings);

  // Only the settings that the user gave: those of the TOML file, overridden by those of the flags.
  // Throws kInvalidArgument for a malformed file.
  nlohmann::json read_settings() const;

  // The defaults, overridden by read_settings(). Throws kInvalidArgument.
  JobConfig read_config() const;
  // The same from `settings`, which include those of read_settings, and those of a stored job if
  // `is_inherited`.
  JobConfig make_config(nlohmann::json settings, bool is_inherited = false) const;

  // The --config file and the files of a captured model.
  std::vector<std::filesystem::path> list_input_files() const;

  // That of a captured model, or an empty path.
  std::filesystem::path find_model_directory() const;

  // Those of the TOML file, overridden by those of the flags. They are not part of read_settings().
  SchedulingSettings read_scheduling_settings() const;

 private:
  // As read_settings, but `model` may be a directory.
  nlohmann::json read_given_settings() const;
  std::filesystem::path load_model(nlohmann::json& settings) const;

  // Reads the file only once, because it may be a pipe.
  nlohmann::json read_config_file() const;

  SchedulingSettings scheduling_;
  std::string config_path_;
  mutable std::string config_json_;
  std::map<const JobConfigField*, nlohmann::json> flag_values_;
};

// Workers do not share the client's working directory. Throws kInvalidArgument for a URL.
void make_archive_directory_absolute(nlohmann::json& settings, const std::filesystem::path& base_directory);

// "--learning-rate" for "learning_rate".
std::string get_flag_name(std::string_view setting_name);

// Reads the top-level keys of a TOML file as a JSON object. Keys may use hyphens for underscores.
// With `is_sweep`, a list of values becomes a JSON array.
nlohmann::json read_toml_settings(const std::filesystem::path& path, bool is_sweep = false);

}  // namespace halograph
