// The exception type of every expected failure, and the check for broken invariants.
#pragma once

#include <fmt/format.h>

#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace halograph {

enum class ErrorCode {
  kInvalidArgument,    // The user's input or request is wrong.
  kNotFound,           // A named file, job or worker does not exist.
  kConflict,           // The request contradicts the current state.
  kPermissionDenied,   // Credentials are missing, wrong or insufficient.
  kResourceExhausted,  // A limit on size, memory or disk space is exceeded.
  kCorruption,         // Stored or received bytes fail validation.
  kIo,                 // A system call failed.
  kUnavailable,        // A peer or service cannot be reached now; a retry may succeed.
  kTimeout,            // A deadline passed.
  kAborted,            // Another thread cancelled the operation.
  kNumerical,          // A loss, gradient or weight is not finite.
  kInternal,           // An invariant is broken, which is a bug.
};

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// The message names the operation, the values and, where one exists, the remedy.
template <typename... Arguments>
[[noreturn]] void throw_error(ErrorCode code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw Error(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Throws kIo, kNotFound or kResourceExhausted with the text of `errno` after `operation` and `subject`.
[[noreturn]] void throw_system_error(std::string_view operation, std::string_view subject);

// Throws kInternal unless `condition` holds. Stays enabled in release builds.
inline void check_invariant(bool condition, std::string_view description,
                            std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    throw_error(ErrorCode::kInternal, "{}:{}: invariant violated: {}", location.file_name(), location.line(),
                description);
  }
}

}  // namespace halograph
