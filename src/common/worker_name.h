// The names that a worker, its machine and its rack may have.
#pragma once

#include <string_view>

#include "common/error.h"
#include "common/text.h"

namespace halograph {

// These throw kInvalidArgument.
inline void validate_location_name(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxNameBytes = 253;
  const std::string printable_name = abbreviate_text(name, kMaxNameBytes);
  // HTTP clients remove dot segments from the paths of the API.
  if (name.empty() || name == "." || name == ".." || name != printable_name) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} name '{}' is invalid: expected 1 to {} bytes of UTF-8 without control "
                "characters, other than '.' and '..'",
                kind, printable_name, kMaxNameBytes);
  }
}

inline void validate_worker_or_machine_name(std::string_view name) {
  validate_location_name("worker or machine", name);
}

// An empty name means no rack.
inline void validate_rack_name(std::string_view name) {
  if (!name.empty()) {
    validate_location_name("rack", name);
  }
}

}  // namespace halograph
