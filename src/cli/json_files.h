// JSON files that people may read.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/files.h"

namespace halograph {

// Indented, with a final newline. Bytes that are not UTF-8 become U+FFFD.
inline std::string format_json(const nlohmann::json& value) {
  return value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

inline void write_json_file(const std::filesystem::path& path, const nlohmann::json& value) {
  write_file_atomically(path, format_json(value));
}

inline nlohmann::json read_json_file(const std::filesystem::path& path) {
  try {
    return nlohmann::json::parse(read_file(path));
  } catch (const nlohmann::json::exception& error) {
    throw_error(ErrorCode::kInvalidArgument, "{} is not valid JSON: {}", path.native(), error.what());
  }
}

}  // namespace halograph
