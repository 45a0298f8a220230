// The names that a worker and its machine may have.
#pragma once

#include <string_view>

#include "common/error.h"
#include "common/text.h"

namespace halograph {

// Throws kInvalidArgument.
inline void validate_worker_or_machine_name(std::string_view name) {
  constexpr size_t kMaxNameBytes = 253;
  const std::string printable_name = abbreviate_text(name, kMaxNameBytes);
  // HTTP clients remove dot segments from the paths of the API.
  if (name.empty() || name == "." || name == ".." || name != printable_name) {
    throw_error(ErrorCode::kInvalidArgument,
                "worker or machine name '{}' is invalid: expected 1 to {} bytes of UTF-8 without control "
                "characters, other than '.' and '..'",
                printable_name, kMaxNameBytes);
  }
}

}  // namespace halograph
