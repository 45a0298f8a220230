// JSON files that people may read.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "common/files.h"
#include "common/json_parser.h"

namespace halograph {

// Indented, with a final newline. Bytes that are not UTF-8 become U+FFFD.
inline std::string format_json(const nlohmann::json& value) {
  return value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

inline void write_json_file(const std::filesystem::path& path, const nlohmann::json& value) {
  write_file_atomically(path, format_json(value));
}

inline nlohmann::json read_json_file(const std::filesystem::path& path) {
  return parse_json(read_file(path), path.native());
}

// Rewrites the file if `change_value` changes its value. Its mode and any symbolic link to it stay.
inline void update_json_file(const std::filesystem::path& path,
                             const std::function<void(nlohmann::json&)>& change_value) {
  const nlohmann::json previous_value = read_json_file(path);
  nlohmann::json value = previous_value;
  change_value(value);
  if (value != previous_value) {
    const std::filesystem::perms mode = std::filesystem::status(path).permissions();
    write_json_file(std::filesystem::canonical(path), value);
    std::filesystem::permissions(path, mode);
  }
}

}  // namespace halograph
