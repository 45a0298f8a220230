#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/arguments/job_flags.h"
#include "common/files.h"

namespace halograph {
namespace {

[[noreturn]] void throw_toml_error(const std::filesystem::path& path, const toml::source_region& source,
                                   std::string_view message) {
  throw_error(ErrorCode::kInvalidArgument, "{}, line {}: {}", path.native(), source.begin.line, message);
}

// Returns null for a value that no setting accepts. An array of numbers becomes their comma-separated list.
nlohmann::json convert_toml_value(const toml::node& node) {
  if (node.is_string()) {
    return *node.value<std::string>();
  }
  if (node.is_boolean()) {
    return *node.value<bool>();
  }
  if (node.is_integer()) {
    return *node.value<int64_t>();
  }
  if (node.is_floating_point() && std::isfinite(*node.value<double>())) {
    return *node.value<double>();
  }
  if (!node.is_array()) {
    return nullptr;
  }
  std::vector<double> numbers;
  for (const toml::node& element : *node.as_array()) {
    const std::optional<double> number = element.value<double>();
    if (!number) {
      return nullptr;
    }
    numbers.push_back(*number);
  }
  return fmt::format("{}", fmt::join(numbers, ","));
}

// An array is a list of values, except that one value of class_weights is itself an array of numbers.
nlohmann::json convert_sweep_value(std::string_view name, const toml::node& node) {
  const toml::array* array = node.as_array();
  if (array == nullptr || (name == "class_weights" && !array->empty() && array->front().is_number())) {
    return convert_toml_value(node);
  }
  nlohmann::json values = nlohmann::json::array();
  for (const toml::node& element : *array) {
    if (values.emplace_back(convert_toml_value(element)).is_null()) {
      return nullptr;
    }
  }
  return values;
}

}  // namespace

nlohmann::json read_toml_settings(const std::filesystem::path& path, bool is_sweep) {
  const Bytes text = read_file(path);
  if (text.empty() && !is_sweep) {
    throw_error(ErrorCode::kInvalidArgument, "{} is empty; omit --config to use the defaults", path.native());
  }
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw_toml_error(path, error.source(), error.description());
  }
  nlohmann::json settings = nlohmann::json::object();
  for (const auto& [key, node] : table) {
    std::string name(key.str());
    std::ranges::replace(name, '-', '_');
    const nlohmann::json value = is_sweep ? convert_sweep_value(name, node) : convert_toml_value(node);
    if (node.is_table()) {
      throw_toml_error(path, key.source(),
                       fmt::format("'{}' is a table; write the settings as top-level keys", key.str()));
    }
    if (value.is_null()) {
      throw_toml_error(path, key.source(),
                       fmt::format("{} must be a string, a boolean, a finite number or an array of {}",
                                   key.str(), is_sweep ? "those" : "numbers"));
    }
    if (!settings.emplace(name, value).second) {
      throw_toml_error(path, key.source(), fmt::format("{} is set twice", name));
    }
  }
  return settings;
}

}  // namespace halograph
