#include "cli/arguments/job_flags.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <cmath>

#include "cli/arguments/captured_model.h"
#include "cli/arguments/scheduling_flags.h"
#include "common/error.h"
#include "common/exchange_scheme.h"
#include "common/local_path.h"

namespace halograph {
namespace {

constexpr const char* kHelpGroup = "Job settings";
constexpr std::string_view kOutputPrefix = "output_";

// Text that is not a number stays a string, which parse_job_config refuses with the expected range.
template <typename Value>
nlohmann::json convert_flag_value(const std::string& text, Value JobConfig::* /*member*/) {
  if constexpr (std::is_same_v<Value, int64_t> || std::is_same_v<Value, double>) {
    Value number{};
    const char* end = text.data() + text.size();
    const auto result = std::from_chars(text.data(), end, number);
    if (result.ec == std::errc() && result.ptr == end && std::isfinite(number)) {
      return number;
    }
  } else if constexpr (std::is_same_v<Value, bool>) {
    if (text == "true" || text == "false") {
      return text == "true";
    }
  }
  return text;
}

nlohmann::json parse_flag_value(const JobConfigField& field, const std::string& text) {
  return std::visit([&](auto member) { return convert_flag_value(text, member); }, field.member);
}

std::string get_type_name(const JobConfigField& field, const nlohmann::json& default_value) {
  if (default_value.is_boolean()) {
    return "on|off";
  }
  if (default_value.is_string()) {
    return field.choices.empty() ? "TEXT" : fmt::format("{}", fmt::join(field.choices, "|"));
  }
  return default_value.is_number_integer() ? "INTEGER" : "NUMBER";
}

std::string format_default(const nlohmann::json& value) {
  if (value.is_boolean()) {
    return value == true ? "on" : "off";
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

void make_archive_directory_absolute(nlohmann::json& settings, const std::filesystem::path& base_directory) {
  const auto value = settings.find("archive_directory");
  if (value != settings.end() && value->is_string() && !value->get<std::string>().empty()) {
    require_local_path("archive_directory", value->get<std::string>());
    *value = (base_directory / value->get<std::string>()).lexically_normal();
  }
}

std::string get_flag_name(std::string_view setting_name) {
  std::string name = fmt::format("--{}", setting_name);
  std::ranges::replace(name, '_', '-');
  return name;
}

void JobFlags::add_to_command(CLI::App& command) {
  command.add_option("--config", config_path_, "Read the job settings from a TOML file; flags override it")
      ->type_name("FILE")
      ->group(kHelpGroup);
  const nlohmann::json defaults = format_job_config({});
  for (const JobConfigField& field : get_job_config_fields()) {
    const nlohmann::json& default_value = defaults.at(std::string(field.name));
    const std::string flag_name = get_flag_name(field.name);
    const std::string description(field.description);
    CLI::Option* option = nullptr;
    if (field.name.starts_with(kOutputPrefix)) {
      // The short form is the flag of export and predict.
      const std::string short_name = get_flag_name(field.name.substr(kOutputPrefix.size()));
      option = command.add_flag(fmt::format("{},{}", short_name, flag_name), description);
    } else if (default_value == false) {
      option = command.add_flag(flag_name, description);
    } else {
      option = command.add_option(flag_name)
                   ->description(description)
                   ->expected(1)
                   ->type_name(get_type_name(field, default_value))
                   ->default_str(field.accepts_auto() ? "auto" : format_default(default_value));
    }
    option->group(kHelpGroup)->take_last()->each([this, &field](const std::string& text) {
      flag_values_[&field] = parse_flag_value(field, text);
    });
  }
  add_scheduling_flags(command, scheduling_);
}

void JobFlags::add_settings(nlohmann::json settings) {
  const auto& fields = get_job_config_fields();
  for (const auto& [name, value] : settings.items()) {
    if (format_scheduling_settings(scheduling_).contains(name) ||
        std::ranges::count(flag_values_, name, [](const auto& flag) { return flag.first->name; }) > 0) {
      throw_error(ErrorCode::kInvalidArgument, "{} is also set by {}; remove one of them", name,
                  get_flag_name(name));
    }
  }
  scheduling_ = extract_scheduling_settings(settings, scheduling_);
  for (const auto& [name, value] : settings.items()) {
    const auto field = std::ranges::find(fields, name, &JobConfigField::name);
    if (field == fields.end()) {
      throw_error(ErrorCode::kInvalidArgument, "{} is no job setting; `halograph submit --help` lists them",
                  name);
    }
    flag_values_[&*field] = value.is_string() ? parse_flag_value(*field, value) : value;
  }
}

SchedulingSettings JobFlags::read_scheduling_settings() const {
  nlohmann::json settings = read_config_file();
  settings.update(format_scheduling_settings(scheduling_));
  return extract_scheduling_settings(settings);
}

nlohmann::json JobFlags::read_config_file() const {
  if (config_json_.empty()) {
    config_json_ = config_path_.empty() ? "{}" : read_toml_settings(config_path_).dump();
  }
  return nlohmann::json::parse(config_json_);
}

nlohmann::json JobFlags::read_given_settings() const {
  nlohmann::json settings = read_config_file();
  if (!config_path_.empty()) {
    extract_scheduling_settings(settings);
    make_archive_directory_absolute(settings, std::filesystem::absolute(config_path_).parent_path());
  }
  for (const auto& flag : flag_values_) {
    settings[std::string(flag.first->name)] = flag.second;
  }
  make_archive_directory_absolute(settings, std::filesystem::current_path());
  return settings;
}

std::filesystem::path JobFlags::load_model(nlohmann::json& settings) const {
  const bool has_flag =
      std::ranges::any_of(flag_values_, [](const auto& flag) { return flag.first->name == "model"; });
  return load_captured_model(settings, has_flag ? "" : std::filesystem::path(config_path_).parent_path());
}

nlohmann::json JobFlags::read_settings() const {
  nlohmann::json settings = read_given_settings();
  load_model(settings);
  return settings;
}

std::filesystem::path JobFlags::find_model_directory() const {
  nlohmann::json settings = read_given_settings();
  return load_model(settings);
}

std::vector<std::filesystem::path> JobFlags::list_input_files() const {
  std::vector<std::filesystem::path> paths = {config_path_};
  if (const std::filesystem::path directory = find_model_directory(); !directory.empty()) {
    paths.push_back(directory / kCapturedWeightsFileName);
  }
  return paths;
}

JobConfig JobFlags::make_config(nlohmann::json settings, bool is_inherited) const {
  complete_program_settings(read_given_settings(), settings, is_inherited);
  JobConfig config = parse_job_config(settings);
  if (!is_inherited) {
    validate_exchange_settings(config);
  }
  return config;
}

JobConfig JobFlags::read_config() const { return make_config(read_settings()); }

}  // namespace halograph
